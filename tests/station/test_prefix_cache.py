"""Any station finds a cached prefix, in both layouts, and one that is gone costs only a prefill."""

import pytest

from orbitmesh.protocol.holder_messages import WorkerChain
from orbitmesh.protocol.prefix_messages import CachedPrefixes
from orbitmesh.satellite.kv.run_lease import HANDOVER_CACHE_S, SWEEP_INTERVAL_S
from orbitmesh.station import prefix_index
from tests.support.mesh_client import create_token_ids, delay_messages, open_stream, record_messages
from tests.support.mesh_cluster import start_mesh

PROMPT = create_token_ids(70)
COPY_COUNTS = {"lanes": 1, "bands": 2}
"""After a long pause."""
RECENT_COPY_COUNTS = {"lanes": 2, "bands": 4}
"""Soon after a turn. On bands, two of them are on the replica."""


@pytest.fixture(params=COPY_COUNTS)
def cluster(request, tiny_model):
    return start_mesh(tiny_model, None, f"service.layout={request.param}")


def run_turn(cluster, prompt, station_index=0, **fields):
    stream = open_stream(cluster, prompt, 10, station_index, **fields)
    stream.check_reply()
    cluster.run_for(1)
    return stream


def create_next_prompt(stream) -> list[int]:
    reply = [token.token_id for token in stream.tokens]
    return [*stream.request.prompt_token_ids, *reply, *create_token_ids(9, 1)]


def count_cached_rows(cluster) -> float:
    byte_count = cluster.sum_statuses("kv_cache_bytes", cluster.nodes.satellites)
    return byte_count / cluster.context.costs.kv_row_bytes / cluster.context.model.shape.layer_count


def list_caching_satellites(cluster) -> list[int]:
    statuses = cluster.get_statuses(cluster.nodes.satellites)
    return [satellite for satellite, status in statuses.items() if status["kv_cache_bytes"]]


def test_second_turn_hits_at_another_station_after_a_pause(cluster):
    first = run_turn(cluster, PROMPT)
    cluster.run_for(120)
    assert count_cached_rows(cluster) == 79 * COPY_COUNTS[cluster.context.scenario.service.layout]
    second = run_turn(cluster, create_next_prompt(first), 1)
    assert first.cached_count == 0
    assert second.cached_count in (78, 79), "a lane's member may close before the last row's mirror"
    cluster.run_for(HANDOVER_CACHE_S + SWEEP_INTERVAL_S)
    copy_count = RECENT_COPY_COUNTS[cluster.context.scenario.service.layout]
    assert count_cached_rows(cluster) == copy_count * 98, "the first turn's rows are superseded"
    assert run_turn(cluster, create_next_prompt(second), 2).cached_count == 98


def test_running_stream_shares_its_system_prompt_within_its_key_and_salt(cluster, monkeypatch):
    announcements = record_messages(monkeypatch, CachedPrefixes)
    running = open_stream(cluster, PROMPT, 2000, scope="a", cache_salt="x")
    running.wait_for_tokens(10)
    prompt = [*PROMPT[:66], *create_token_ids(5, 1)]
    for scope, cache_salt, expected_count in [("b", "x", 0), ("a", "y", 0), ("a", "", 0), ("a", "x", 64)]:
        assert run_turn(cluster, prompt, 1, scope=scope, cache_salt=cache_salt).cached_count == expected_count
    assert running.end_time is None
    assert len({message.digests[0] for message in announcements}) == 4


@pytest.mark.parametrize("duration_s", [0.5, None], ids=["restarted", "dead"])
@pytest.mark.parametrize("is_repeated", [False, True], ids=["next turn", "same prompt"])
def test_lost_prefix_costs_only_a_prefill(cluster, duration_s, is_repeated):
    first = run_turn(cluster, PROMPT)
    cluster.run_for(HANDOVER_CACHE_S + SWEEP_INTERVAL_S)
    cluster.inject("kill", list_caching_satellites(cluster), duration_s)
    cluster.run_for(5)
    assert run_turn(cluster, PROMPT if is_repeated else create_next_prompt(first), 1).cached_count == 0


def test_cached_count_survives_a_resume_and_a_replay(cluster):
    stream = open_stream(cluster, create_next_prompt(run_turn(cluster, PROMPT)), 40, 1)
    stream.wait_for_tokens(5)
    cluster.inject("kill", [stream.station])
    resumed = stream.resume(0)
    resumed.check_reply()
    replay = resumed.resume(2)
    replay.check_reply()
    assert {resumed.cached_count, replay.cached_count, *(token.cached_count for token in replay.tokens)} == {
        79
    }


def test_rows_of_a_streams_own_interrupted_prefill_do_not_count_as_cached(cluster):
    run_turn(cluster, PROMPT)
    stream = open_stream(cluster, [*PROMPT[:32], *create_token_ids(800, 2)], 2, 1)
    cluster.run_for(2)
    assert stream.stream_id and not stream.tokens
    cluster.inject("kill", [stream.station])
    resumed = stream.resume(0)
    resumed.check_reply()
    assert resumed.cached_count == 32


@pytest.mark.parametrize("station_index", [0, 1])
def test_cached_count_survives_a_first_token_that_is_not_saved(cluster, monkeypatch, station_index):
    prompt = create_next_prompt(run_turn(cluster, PROMPT))
    announcements = record_messages(monkeypatch, CachedPrefixes)
    stream = open_stream(cluster, prompt, 4)
    cluster.wait_until(lambda: stream.stream_id, 5)
    stream.disconnect()
    cluster.run_for(3)
    assert announcements[0].superseded_ids and not stream.tokens
    resumed = stream.resume(station_index)
    resumed.check_reply()
    assert resumed.cached_count == 79


def test_repeated_prompt_hits_after_its_next_turn(cluster):
    run_turn(cluster, create_next_prompt(run_turn(cluster, PROMPT)))
    cluster.run_for(HANDOVER_CACHE_S + SWEEP_INTERVAL_S)
    assert run_turn(cluster, PROMPT).cached_count == 69


def test_restarted_station_reads_the_other_stations_indexes(cluster, monkeypatch):
    monkeypatch.setattr(prefix_index, "PAGE_DIGEST_COUNT", 1, raising=False)
    prompts = [create_token_ids(20, seed) for seed in range(2)]
    for prompt in prompts:
        run_turn(cluster, prompt, 1)
    cluster.inject("kill", cluster.nodes.stations[1:2], 1)
    cluster.run_for(3)
    assert [run_turn(cluster, prompt, 1).cached_count for prompt in prompts] == [19, 19]


def test_rows_stay_cached_if_the_prefill_job_closes_after_the_lane(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, "service.layout=bands")
    delay_messages(monkeypatch, cluster, WorkerChain, 0.2)
    prompt = create_token_ids(700)
    open_stream(cluster, prompt, 1).check_reply()
    cluster.run_for(2 * HANDOVER_CACHE_S + SWEEP_INTERVAL_S)
    assert count_cached_rows(cluster) == 700 * COPY_COUNTS["bands"]
    assert run_turn(cluster, prompt).cached_count == 699


@pytest.mark.parametrize(("layout", "running_s"), [("bands", 1), ("bands", 7), ("lanes", 7)])
def test_prefix_of_a_running_stream_is_reused(tiny_model, layout, running_s):
    cluster = start_mesh(tiny_model, None, f"service.layout={layout}", "service.prefix_cache_s=5")
    open_stream(cluster, PROMPT, 1500, return_trace=False).wait_for_tokens(1)
    cluster.run_for(running_s)
    assert run_turn(cluster, [*PROMPT[:64], *create_token_ids(9, 1)], 1).cached_count == 64
