"""Prompts with one long prefix compute it once, copy it as few times as possible, and go to its holders."""

from collections import Counter
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from orbitmesh.protocol.holder_messages import RELEASE_DELAY_S
from orbitmesh.protocol.kv_messages import (
    MIN_SHARED_TREE_ROW_COUNT,
    MIN_TREE_ROW_COUNT,
    RowsReply,
    RowsRequest,
)
from orbitmesh.protocol.scheduler_messages import SEGMENT_ROW_COUNT, StationRequirements, StreamRequirements
from orbitmesh.satellite.kv.row_transfer import IDLE_TIMEOUT_S
from orbitmesh.satellite.kv.run_lease import SWEEP_INTERVAL_S
from orbitmesh.station.bands.kv.lane_holders import LaneHolders
from orbitmesh.station.bands.kv.replica_set import KvReplicaSet
from orbitmesh.station.bands.prefill.running_prefills import MIN_SHARED_ROW_COUNT
from orbitmesh.station.bands.scheduler import lane_allocator
from orbitmesh.station.bands.scheduler.row_budget import RowBudget, count_member_layers
from tests.support.kv_pages import get_cache
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import start_mesh

PREFIX = create_token_ids(400)
SLOW_COPY = "links.rate_mbit_s=40"
"""A member's rows of PREFIX take 2.6 s on a link."""


def start_bands(tiny_model, *overrides):
    return start_mesh(tiny_model, None, "service.layout=bands", *overrides)


def open_user(cluster, user_index: int, prefix=PREFIX, **fields):
    prompt = (*prefix, *create_token_ids(9, user_index + 1))
    return open_stream(cluster, prompt, 3, user_index % len(cluster.nodes.stations), **fields)


def cache_prefix(cluster, prefix=PREFIX):
    stream = open_user(cluster, 99, prefix)
    stream.wait_for_end()
    cluster.run_for(25)
    return stream


def count_copied_rows(cluster) -> int:
    return cluster.sum_statuses("copied_row_count", cluster.nodes.satellites)


def list_caches(cluster) -> list[int]:
    statuses = cluster.get_statuses(cluster.nodes.satellites)
    return [satellite for satellite, status in statuses.items() if status["kv_cache_bytes"]]


def test_next_turn_after_a_long_context_copies_only_its_new_rows(tiny_model):
    cluster = start_bands(tiny_model, SLOW_COPY)
    cache_prefix(cluster)
    copied_count = count_copied_rows(cluster)
    stream = open_user(cluster, 0)
    stream.check_reply()
    assert stream.cached_count == len(PREFIX)
    assert count_copied_rows(cluster) - copied_count < len(PREFIX)


def test_no_satellite_receives_a_prefix_twice(tiny_model, monkeypatch):
    cluster, sent_counts, received_counts = start_bands(tiny_model), Counter(), Counter()
    prefix = create_token_ids(MIN_TREE_ROW_COUNT)
    cache_prefix(cluster, prefix)
    sources = list_caches(cluster)

    def count_rows(network, destination, message) -> bool:
        if isinstance(message, RowsReply):
            sent_counts[network._node_id] += message.row_count
            received_counts[destination] += message.row_count
        return True

    filter_messages(monkeypatch, count_rows)
    streams = [open_user(cluster, index, prefix) for index in range(9)]
    for stream in streams:
        stream.check_reply()
    ring_row_count = count_member_layers(cluster.initial_plan[0]) * len(prefix)
    assert max(received_counts.values()) < 2 * ring_row_count
    assert max(sent_counts[source] for source in sources) < 5 * ring_row_count, "one copy for each link"


@pytest.mark.parametrize("is_next_turn", [False, True])
def test_only_a_shared_prefix_of_medium_length_is_copied_in_a_tree(tiny_model, monkeypatch, is_next_turn):
    cluster, prefix = start_bands(tiny_model), create_token_ids(MIN_SHARED_TREE_ROW_COUNT)
    first = cache_prefix(cluster, prefix)
    if is_next_turn:
        prefix = (*prefix, *create_token_ids(9, 100), *(token.token_id for token in first.tokens))
    requests = record_messages(monkeypatch, RowsRequest)
    stream = open_user(cluster, 0, prefix)
    stream.check_reply()
    assert stream.cached_count >= MIN_SHARED_TREE_ROW_COUNT
    assert any(item.copied_layers for item in requests) != is_next_turn
    assert any(item.is_multipath for item in requests) != is_next_turn


def test_mirror_that_leaves_the_placement_finishes_its_copy_of_a_prefix(tiny_model, monkeypatch):
    cluster, prefix = start_bands(tiny_model, SLOW_COPY), create_token_ids(MIN_TREE_ROW_COUNT)
    cache_prefix(cluster, prefix)
    monkeypatch.setattr(lane_allocator, "COPY_WAIT_COST_PER_S", -1000.0)  # The slot has none of the rows.
    update_holders, mirrors, released_counts = LaneHolders.update_holders, set(), {}

    def update_without_mirrors(self, placement, *arguments):
        if self.run.holders:
            placement = replace(placement, holders=placement.lane.groups)
        else:
            mirrors.update(set().union(*placement.holders).difference(*placement.lane.groups))
        previous = dict(self.run.holders)
        update_holders(self, placement, *arguments)
        for key in mirrors & previous.keys() - self.run.holders.keys():
            released_counts[key] = previous[key].row_count

    monkeypatch.setattr(LaneHolders, "update_holders", update_without_mirrors)
    stream = open_stream(cluster, (*prefix, *create_token_ids(9, 1)), 20)
    stream.check_reply()
    assert stream.times[0] - stream.open_time > RELEASE_DELAY_S
    assert mirrors and released_counts == dict.fromkeys(mirrors, len(prefix))


@pytest.mark.parametrize("tier", ["priority", "default", "flex"])
def test_simultaneous_prompts_compute_their_prefix_once(tiny_model, tier):
    cluster = start_bands(tiny_model)
    streams = [open_user(cluster, index, service_tier=tier) for index in range(3)]
    other_key = open_user(cluster, 3, scope="other")
    for stream in (*streams, other_key):
        stream.check_reply()
    assert sorted(stream.cached_count for stream in streams) == [0, len(PREFIX), len(PREFIX)]
    assert other_key.cached_count == 0


@pytest.mark.parametrize("tiers", [("default", "priority"), ("flex", "default")])
def test_prompt_continues_the_job_of_a_later_tier_which_then_waits_for_it(tiny_model, tiers):
    cluster, prefix = start_bands(tiny_model, "board.gflops=7.28"), create_token_ids(640)
    first = open_user(cluster, 0, prefix, service_tier=tiers[0])
    cluster.run_for(2)
    second = open_user(cluster, 1, prefix, service_tier=tiers[1])
    for stream in (first, second):
        stream.check_reply()
    assert 0 < second.cached_count < len(prefix) - MIN_SHARED_ROW_COUNT
    assert first.cached_count == len(prefix)


@pytest.mark.parametrize("is_killed", [False, True])
def test_waiting_prompt_continues_without_the_one_that_it_waits_for(tiny_model, is_killed):
    cluster = start_bands(tiny_model, "board.gflops=7.28")
    first = open_user(cluster, 0)
    cluster.run_for(1)
    second = open_user(cluster, 1)
    cluster.run_for(1)
    if is_killed:
        cluster.inject("kill", [first.station])
    else:
        first.disconnect()
    second.check_reply()
    assert not first.tokens and 0 < second.cached_count < len(PREFIX)


def test_shorter_prefix_replaces_one_that_was_evicted(tiny_model, monkeypatch):
    cluster = start_bands(tiny_model)
    cache_prefix(cluster, PREFIX[:96])
    monkeypatch.setattr(lane_allocator, "COPY_COST_PER_ROW_S", -10.0)  # The two have different holders.
    evicted_id = cache_prefix(cluster).stream_id
    for cache in (get_cache(cluster.get_node(satellite)) for satellite in cluster.nodes.satellites):
        if cache.get_stream(evicted_id):
            cache._remove_stream(evicted_id)
    stream = open_user(cluster, 0)
    stream.check_reply()
    assert stream.cached_count == 96


def test_rows_outlast_their_expiry_while_they_are_being_copied(tiny_model, monkeypatch):
    cluster, prefix = start_bands(tiny_model, "links.rate_mbit_s=10"), create_token_ids(896)
    cached_id = cache_prefix(cluster, prefix).stream_id
    monkeypatch.setattr(lane_allocator, "COPY_WAIT_COST_PER_S", -1000.0)  # The slot has none of the rows.
    caches = [get_cache(cluster.get_node(satellite)) for satellite in cluster.nodes.satellites]
    stream = open_user(cluster, 0, prefix)
    for rows in filter(None, (cache.get_stream(cached_id) for cache in caches)):
        rows.expiry_time = cluster.now + 2
    cluster.run_for(3 + SWEEP_INTERVAL_S)
    assert not stream.tokens and any(cache.get_stream(cached_id) for cache in caches)
    stream.check_reply()
    assert stream.cached_count == len(prefix)


def get_first_prefill_count(cluster, monkeypatch) -> int:
    """Return the positions for which the scheduler is asked to admit a new user of PREFIX."""
    reports = record_messages(monkeypatch, StationRequirements)
    open_user(cluster, 0).check_reply()
    return next(item.prefill_count for report in reports for item in report.streams)


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_prefix_whose_holders_were_lost_is_admitted_as_a_long_prompt(tiny_model, monkeypatch, action):
    """A station cannot tell which of the two has happened, and uses the rows if they still exist."""
    cluster = start_bands(tiny_model)
    cache_prefix(cluster)
    cluster.inject(action, list_caches(cluster), 8)
    cluster.run_for(30)
    assert get_first_prefill_count(cluster, monkeypatch) > len(PREFIX)
    hit_count = cluster.sum_statuses("prefix_hit_tokens", cluster.nodes.stations)
    assert hit_count == (len(PREFIX) if action == "pause" else 0)
    assert get_first_prefill_count(cluster, monkeypatch) < len(PREFIX)


def test_prefix_on_a_band_of_another_model_is_no_source(tiny_model, monkeypatch):
    cluster = start_bands(tiny_model)
    stream = cache_prefix(cluster)
    generator = cluster.get_node(cluster.nodes.stations[0])._generator
    band = generator._prefixes.find_prefix(stream.request, PREFIX, bool).location.lane
    owner = Mock(stream_id="new", request=stream.request, token_ids=list(PREFIX), spread_count=0)
    owner.prompt_logprobs.limit_row_count = lambda count: count
    assert KvReplicaSet(generator._backend._services, owner).source
    lanes = generator._directory.lanes
    monkeypatch.setitem(lanes, band, replace(lanes[band], model="other"))
    assert KvReplicaSet(generator._backend._services, owner).source is None


def create_requirements(key: int, segment_digests: tuple[int, ...]) -> StreamRequirements:
    row_count = 3 * SEGMENT_ROW_COUNT
    return StreamRequirements(
        key, row_count, row_count, 0, 0, -1, False, None, None, "", segment_digests=segment_digests
    )


def test_budget_counts_a_shared_segment_once(tiny_model):
    cluster = start_bands(tiny_model, "board.kv_memory_mb=20", "service.context_limit=400")
    budget = RowBudget(cluster.context, cluster.initial_plan[0], 2)
    free_count = budget.count_free_positions()[0]
    first, sharing, other = map(create_requirements, range(3), [(1, 2), (1, 2), (1, 3)])
    budget.set_holders(first, {0})
    assert [budget.find_room(item)[0] for item in (sharing, other)] == [True, False]
    budget.set_holders(sharing, {0})
    assert budget.count_free_positions()[0] == free_count - 4 * SEGMENT_ROW_COUNT
    for key, segment_count in ((first.key, 3), (sharing.key, 0)):
        budget.remove_stream(key)
        budget.advance_time(10 * (key + 1))
        assert budget.count_free_positions()[0] == free_count - segment_count * SEGMENT_ROW_COUNT


def test_dropped_reply_is_requested_again_while_the_others_arrive(tiny_model, monkeypatch):
    cluster, requests, dropped = start_bands(tiny_model), {}, []
    cache_prefix(cluster, create_token_ids(MIN_TREE_ROW_COUNT))
    monkeypatch.setattr(lane_allocator, "COPY_COST_PER_ROW_S", -1.0)  # The slot is far from the rows.

    def drop_one_reply(network, _destination, message) -> bool:
        for part in message.ranges if isinstance(message, RowsRequest) else ():
            requests[part.request_id] = ((network._node_id, part.layer, part.first_row), cluster.now)
        if isinstance(message, RowsReply) and not dropped and requests[message.request_id][0][2]:
            dropped.append(requests[message.request_id])
            return False
        return True

    filter_messages(monkeypatch, drop_one_reply)
    open_user(cluster, 0, create_token_ids(MIN_TREE_ROW_COUNT)).check_reply()
    ((chunk, first_time),) = dropped
    repeat_time = next(time for other, time in requests.values() if other == chunk and time > first_time)
    assert repeat_time - first_time < IDLE_TIMEOUT_S
