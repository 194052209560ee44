"""Sampled and constrained streams equal the reference on both layouts, whoever computes the head."""

from collections import Counter
from functools import partial
from itertools import pairwise
from statistics import mean

import pytest

from orbitmesh.model.grammar.grammar import GrammarError, GrammarMatcher, create_json_grammar
from orbitmesh.model.sampling_options import GREEDY, SamplingOptions
from orbitmesh.protocol.codec import encode_message
from orbitmesh.protocol.decode_messages import HeadLogits
from orbitmesh.protocol.lane_messages import HeadResult, Partial
from orbitmesh.satellite.bands.decode.pass_memory import SHARE_TIMEOUT_HOP_COUNT
from orbitmesh.satellite.run_sampler import MASK_POLL_INTERVAL_S
from orbitmesh.station.lanes import generation
from orbitmesh.station.lanes.lane_chooser import LaneChooser
from orbitmesh.station.prompt_logprobs import PromptLogprobTable
from tests.support.fault_simulation import SCHEMA
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import (
    PAIR_PRICE,
    RELIABLE_LINKS,
    SLICED_BANDS,
    MeshCluster,
    create_lane,
    start_mesh,
)

NUCLEUS = SamplingOptions(temperature=0.7, top_p=0.9)
PENALIZED = SamplingOptions(temperature=1, frequency_penalty=-1, repetition_penalty=1.3, top_logprob_count=3)
CONSTRAINED = SamplingOptions(temperature=1, grammar=create_json_grammar(SCHEMA))
HEAD_ONLY_STAGE = (0, 5, 9, 10)
LAYOUTS = {
    "pairs": (None, *SLICED_BANDS, f"service.spare_price={PAIR_PRICE}"),
    "triples": (None, *SLICED_BANDS, "service.spare_price=0"),
    "sharded": ((create_lane(),),),
    "alternate": ((create_lane(decode_mode="alternate"),),),
    "head_stage": ((create_lane(boundaries=HEAD_ONLY_STAGE, first_slot=3),),),
}
LOGITS_BYTES = 4 * 64_000


def list_head_members(stream):
    return sorted({entry.satellite for entry in stream.tokens[-1].trace if entry.block == "head"})


def count_restarts(cluster):
    return cluster.sum_statuses("restart_total", cluster.nodes.stations)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_streams_equal_the_reference_across_a_kill_and_a_resume(tiny_model, layout):
    cluster = start_mesh(tiny_model, *LAYOUTS[layout])
    all_options = (NUCLEUS, PENALIZED, CONSTRAINED, SamplingOptions(logit_bias=((700, 5.0),)))
    streams = [open_stream(cluster, create_token_ids(10), 120, sampling=options) for options in all_options]
    for stream in streams:
        stream.wait_for_tokens(3)
    assert count_restarts(cluster) == 0
    cluster.inject("kill", list_head_members(streams[2])[:1], 1)
    streams[2].wait_for_tokens(len(streams[2].tokens) + 20)
    cluster.inject("kill", [streams[0].station])
    cluster.run_for(0.1)
    assert all(len(stream.tokens) < 120 for stream in streams[1:3])
    for stream in streams:
        stream.resume(1).check_reply()


@pytest.mark.parametrize("layout", LAYOUTS)
def test_prompt_logprobs_equal_the_reference_despite_cached_rows_and_a_lost_report(
    tiny_model, monkeypatch, layout
):
    cluster, reports = start_mesh(tiny_model, *LAYOUTS[layout]), []
    record_report = PromptLogprobTable.record_report

    def drop_second_report(table, report):
        reports.append(report)
        return len(reports) != 2 and record_report(table, report)

    monkeypatch.setattr(PromptLogprobTable, "record_report", drop_second_report)
    options = SamplingOptions(top_logprob_count=2, returns_prompt_logprobs=True)
    for prompt_length in (40, 40, 230, 2, 1):
        stream = open_stream(cluster, create_token_ids(prompt_length), 2, sampling=options)
        stream.check_reply()
        assert len(stream.tokens[0].prompt_logprobs) == prompt_length - 1


@pytest.mark.parametrize("placement", ["pipeline", "spacemoe", "random"])
def test_baselines_sample(tiny_model, placement):
    cluster = MeshCluster(tiny_model, RELIABLE_LINKS, placement)
    cluster.run_for(3)
    open_stream(cluster, create_token_ids(10), 20, sampling=PENALIZED).check_reply()


def test_station_draws_a_seed_for_each_request_and_replays_the_logprobs(tiny_model):
    cluster = start_mesh(tiny_model, *LAYOUTS["sharded"])
    first, second = (open_stream(cluster, create_token_ids(10), 20, sampling=PENALIZED) for _ in range(2))
    first.check_reply()
    second.check_reply()
    assert [token.token_id for token in first.tokens] != [token.token_id for token in second.tokens]
    tokens, first.tokens = first.tokens, []
    replay = first.resume(1)
    replay.wait_for_end()
    assert replay.tokens == tokens and replay.request.sampling.seed == first.request.sampling.seed


@pytest.mark.parametrize("layout", ["pairs", "triples", "sharded"])
def test_sampling_adds_only_the_transmission_of_the_logits(tiny_model, layout):
    """All logits take 1 ms on a link."""
    mean_gaps_s = []
    for options in (GREEDY, NUCLEUS):
        stream = open_stream(
            start_mesh(tiny_model, *LAYOUTS[layout]), create_token_ids(10), 40, sampling=options
        )
        stream.check_reply()
        mean_gaps_s.append(mean(later - earlier for earlier, later in pairwise(stream.times[10:])))
    assert 0 < mean_gaps_s[1] - mean_gaps_s[0] < 0.0015


@pytest.mark.parametrize(("layout", "message_type"), [("triples", HeadLogits), ("sharded", Partial)])
def test_logits_are_charged_at_the_cost_models_width(tiny_model, monkeypatch, layout, message_type):
    cluster = start_mesh(
        tiny_model, *LAYOUTS[layout], "cost_model.vocabulary_size=64000", "cost_model.hidden_size=2048"
    )
    messages = record_messages(monkeypatch, message_type)
    open_stream(cluster, create_token_ids(10), 5, sampling=NUCLEUS).check_reply()
    messages = [item for item in messages if message_type is HeadLogits or isinstance(item.value, HeadResult)]
    assert messages
    for message in messages:
        shard_count = message.end_shard - message.first_shard if message_type is HeadLogits else 16
        charged_bytes = len(encode_message(message)) + message.get_extra_bytes(cluster.context.costs)
        assert 0 < charged_bytes - LOGITS_BYTES * shard_count // 32 < 200


def test_first_ring_is_charged_for_logits_that_do_not_arrive(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, *LAYOUTS["pairs"])
    stream = open_stream(cluster, create_token_ids(10), 30, sampling=PENALIZED)
    stream.wait_for_tokens(10)
    assert len(list_head_members(stream)) == 4

    usual_gap_s = stream.times[-1] - stream.times[-2]
    filter_messages(monkeypatch, lambda _network, _destination, message: not isinstance(message, HeadLogits))
    stream.wait_for_tokens(18)
    hop_s = cluster.context.group_model.get_hop_time()
    extra_s = stream.times[-1] - stream.times[-2] - usual_gap_s - SHARE_TIMEOUT_HOP_COUNT * hop_s
    assert 0.036 * 3 / 4 - 2 * hop_s < extra_s < 0.036 * 3 / 4
    stream.check_reply()
    assert len(list_head_members(stream)) == 1 and count_restarts(cluster) == 0


def test_head_stage_without_rows_learns_the_history_in_a_move(tiny_model, monkeypatch):
    monkeypatch.setattr(generation, "MIGRATION_INTERVAL_S", 1)
    monkeypatch.setattr(LaneChooser, "find_better_lane", lambda _chooser, lane, _demand, _share: 1 - lane)
    plan = tuple(create_lane(lane, boundaries=HEAD_ONLY_STAGE) for lane in range(2))
    cluster = start_mesh(tiny_model, plan, "board.gflops=3")
    open_stream(cluster, create_token_ids(2), 60, sampling=PENALIZED).check_reply()
    assert cluster.sum_statuses("stream_migration_total", cluster.nodes.stations) > 1
    assert count_restarts(cluster) == 0


def test_head_member_that_missed_many_tokens_is_repaired(tiny_model):
    cluster = start_mesh(tiny_model, *LAYOUTS["head_stage"])
    stream = open_stream(cluster, create_token_ids(10), 400, sampling=PENALIZED)
    stream.wait_for_tokens(3)
    members = list_head_members(stream)
    cluster.inject("isolate", members[:1], 7)
    cluster.run_for(7)
    assert len(stream.tokens) > 45 and list_head_members(stream) == members[1:]
    stream.check_reply()
    assert list_head_members(stream) == members


@pytest.mark.parametrize("layout", ["pairs", "sharded"])
def test_grammar_that_exceeds_its_limits_ends_the_stream_with_an_error(tiny_model, monkeypatch, layout):
    compute_mask = GrammarMatcher.compute_mask

    def fail_at_fifth_token(matcher, token_ids):
        if len(token_ids) == 4:
            raise GrammarError("the lexer has too many states")
        return compute_mask(matcher, token_ids)

    monkeypatch.setattr(GrammarMatcher, "compute_mask", fail_at_fifth_token)
    cluster = start_mesh(tiny_model, *LAYOUTS[layout])
    stream = open_stream(cluster, create_token_ids(10), 20, sampling=CONSTRAINED)
    stream.wait_for_end()
    assert stream.error.code == "grammar_failed" and "too many states" in stream.error.message
    cluster.wait_until(lambda: not cluster.find_leaks(), 5)


class SlowMatcher(GrammarMatcher):
    """Every fourth mask is late. poll_counts has the number of polls for each of the head's two members."""

    def __init__(self, poll_counts, open_matchers, *arguments):
        super().__init__(*arguments)
        self.poll_count = poll_counts[len(open_matchers) % 2]
        self.open_matchers, self.poll_counts = open_matchers, Counter()
        open_matchers.add(self)

    def prepare_mask(self, token_ids):
        self.poll_counts[len(token_ids)] += 1
        return len(token_ids) % 4 > 0 or self.poll_counts[len(token_ids)] > self.poll_count

    def compute_mask(self, token_ids):
        assert self.prepare_mask(token_ids), "the satellite's event loop would block"
        return super().compute_mask(token_ids)

    def close(self):
        self.open_matchers.remove(self)


@pytest.mark.parametrize("poll_counts", [(200, 200), (200, 0), (0, 200)])
@pytest.mark.parametrize("layout", ["pairs", "sharded"])
def test_late_masks_change_no_token_and_delay_no_other_stream(tiny_model, layout, poll_counts):
    cluster, open_matchers = start_mesh(tiny_model, *LAYOUTS[layout]), set()
    for node in cluster.nodes.satellites:
        environment = cluster._environments[node]
        environment.create_mask_source = partial(SlowMatcher, poll_counts, open_matchers)
    constrained = open_stream(cluster, create_token_ids(10), 14, sampling=CONSTRAINED)
    others = [open_stream(cluster, create_token_ids(10), 20) for _ in range(3)]
    constrained.wait_for_tokens(2)
    assert open_matchers
    for stream in (constrained, *others):
        stream.check_reply()
    gaps_s = [later - earlier for stream in others for earlier, later in pairwise(stream.times[2:])]
    assert max(gaps_s) < 100 * MASK_POLL_INTERVAL_S
    cluster.wait_until(lambda: not open_matchers, 30)
