"""Remote KV replicas: where they are, and what the loss of a lane, a replica or both costs a stream."""

from dataclasses import replace
from itertools import chain

import pytest
from msgspec import structs

from orbitmesh.model.sampling_options import SamplingOptions
from orbitmesh.protocol.decode_messages import GroupHandoff
from orbitmesh.protocol.holder_messages import HoldRows, ReplicaWrite
from orbitmesh.protocol.link_messages import NeighborProbe
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.run_messages import RunRejected
from orbitmesh.protocol.scheduler_messages import StationRequirements
from orbitmesh.protocol.timeouts import MEMBER_TIMEOUT_S
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.station.admission.congestion_window import MAX_HOST_DELAY_S
from orbitmesh.station.bands.kv.replica_set import MAX_REPLAY_COUNT
from orbitmesh.station.prompt_logprobs import PromptLogprobTable
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import RELIABLE_LINKS, SLICED_BANDS, STRIP_SHELL, LoanCluster, start_mesh
from tests.support.replica_faults import (
    WRITE_DROPPING_LATENESS_S,
    list_replicated_generations,
    set_lateness,
)

REPLICAS = (*SLICED_BANDS, "service.kv_replica=true")
SAMPLING = SamplingOptions(temperature=1.0, seed=3, repetition_penalty=1.3)


def wait_for_replica(cluster, timeout_s=10):
    cluster.wait_until(lambda: list_replicated_generations(cluster), timeout_s)
    return list_replicated_generations(cluster)[0]


def start_stream(checkpoint, *overrides, max_tokens=200, **options):
    cluster = start_mesh(checkpoint, None, *REPLICAS, *overrides)
    stream = open_stream(cluster, create_token_ids(40), max_tokens, **options)
    generation = wait_for_replica(cluster)
    stream.wait_for_tokens(len(stream.tokens) + 12)
    return cluster, stream, generation


def list_holders(generation):
    return list(chain(*generation.routes.route.holders))


def list_replica(generation):
    return list(chain(*generation._replicas.remote.lane.groups))


def lag_replica(cluster, stream, generation, token_count):
    replica = list_replica(generation)
    set_lateness(cluster, replica, WRITE_DROPPING_LATENESS_S)
    stream.wait_for_tokens(len(stream.tokens) + token_count)
    set_lateness(cluster, replica, 0.0)


def test_stream_of_a_lost_lane_decodes_on_its_replica_then_moves_and_gets_another(tiny_model, monkeypatch):
    cluster, stream, generation = start_stream(tiny_model)
    chunks, replica = record_messages(monkeypatch, PrefillChunk), list_replica(generation)
    cluster.inject("kill", list_holders(generation))
    cluster.run_for(0.3)
    token_count = len(stream.tokens)
    stream.wait_for_tokens(token_count + 1)
    assert stream.get_satellites(token_count) == set(replica)
    wait_for_replica(cluster)
    assert not generation._placement.is_failover
    stream.check_reply()
    assert not chunks and stream.get_max_gap() < 3
    cluster.wait_until(lambda: not cluster.find_leaks(), 20)


@pytest.mark.parametrize("lag_count", [0, MAX_REPLAY_COUNT - 3])
def test_congested_station_fails_over(tiny_model, monkeypatch, lag_count):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=80)
    lag_replica(cluster, stream, generation, lag_count)
    window = generation._services.window
    monkeypatch.setattr(window, "update_size", lambda _running_count: None)
    monkeypatch.setattr(window, "should_shed", lambda _running_count: True)
    window.host_delay_s = MAX_HOST_DELAY_S
    cluster.inject("kill", list_holders(generation))
    stream.check_reply()
    assert stream.get_max_gap() < 3


@pytest.mark.parametrize("max_tokens", [36, 100], ids=["finished", "unfinished"])
def test_resume_takes_the_tokens_of_a_lost_stations_run_and_closes_it(tiny_model, monkeypatch, max_tokens):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=max_tokens, sampling=SAMPLING)
    run_id, holders = generation._replicas.run_id, list_holders(generation)
    cluster.inject("kill", [stream.station])
    cluster.run_for(3)
    handoffs, chunks = (record_messages(monkeypatch, kind) for kind in (GroupHandoff, PrefillChunk))
    stream.resume(1).check_reply()
    assert all(handoff.position >= generation.routes.end_position for handoff in handoffs) and not chunks
    assert bool(handoffs) == (max_tokens == 100)
    cluster.run_for(0.5)
    assert not any(run_id in cluster.get_node(key).held.runs for key in holders)


def test_failover_needs_no_scheduler(tiny_model, monkeypatch):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=60)
    filter_messages(monkeypatch, lambda _network, _to, message: not isinstance(message, StationRequirements))
    monkeypatch.setattr(generation, "handle_losses", lambda _satellites: None)
    monkeypatch.setattr(generation, "handle_placement", lambda _placement: None)
    monkeypatch.setattr(
        cluster.get_node(stream.station)._generator._backend, "_send_requirements", lambda: None
    )
    replica = list_replica(generation)
    cluster.inject("kill", [*cluster.nodes.stations[1:], *list_holders(generation)])
    stream.check_reply()
    assert stream.get_satellites() == set(replica) and stream.get_max_gap() < 6


@pytest.mark.parametrize("lag_count", [MAX_REPLAY_COUNT - 3, MAX_REPLAY_COUNT + 3])
def test_short_tail_is_decoded_again_and_long_tail_is_prefilled(tiny_model, monkeypatch, lag_count):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=80, sampling=SAMPLING)
    chunks, row_count = record_messages(monkeypatch, PrefillChunk), len(generation.token_ids) - 2
    lag_replica(cluster, stream, generation, lag_count)
    cluster.inject("kill", list_holders(generation))
    stream.check_reply()
    assert bool(chunks) == (lag_count > MAX_REPLAY_COUNT)
    assert all(chunk.position >= row_count for chunk in chunks)


def test_replayed_token_that_differs_is_an_error(tiny_model):
    cluster, stream, generation = start_stream(tiny_model)
    lag_replica(cluster, stream, generation, 4)
    generation.token_ids[-2] += 1
    cluster.inject("kill", list_holders(generation))
    stream.wait_for_end()
    assert stream.error.code == "token_conflict"


def test_replica_catches_up_after_dropped_writes(tiny_model, monkeypatch):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=100)
    chunks, writes = record_messages(monkeypatch, PrefillChunk), record_messages(monkeypatch, ReplicaWrite)
    holders = list_holders(generation)
    set_lateness(cluster, holders, WRITE_DROPPING_LATENESS_S)
    cluster.run_for(0.3)
    writes.clear()
    stream.wait_for_tokens(len(stream.tokens) + 2 * MAX_REPLAY_COUNT)
    assert not writes
    set_lateness(cluster, holders, 0.0)
    stream.wait_for_tokens(len(stream.tokens) + 12)
    cluster.inject("kill", holders)
    stream.check_reply()
    assert not chunks


@pytest.mark.parametrize("duration_s", [0.01, None])
def test_lost_replica_costs_no_token_and_is_replaced(tiny_model, duration_s):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=300)
    lane = generation._replicas.remote.lane
    cluster.inject("kill", list_replica(generation)[:1], duration_s)
    cluster.wait_until(lambda: generation._replicas.remote.get_complete_lane() not in (lane, None), 10)
    stream.check_reply()
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


@pytest.mark.parametrize("lost_count", [1, 4])
def test_lane_and_replica_lost_together(tiny_model, monkeypatch, lost_count):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=60)
    chunks = record_messages(monkeypatch, PrefillChunk)
    cluster.inject("kill", [*list_holders(generation), *list_replica(generation)[:lost_count]])
    stream.check_reply()
    assert bool(chunks) == (lost_count == 4)


def test_failover_outlasts_lost_requests_to_the_replica(tiny_model, monkeypatch):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=60)
    chunks, replica, request_times = record_messages(monkeypatch, PrefillChunk), list_replica(generation), []

    def should_send(_network, destination, message):
        if not (isinstance(message, HoldRows) and destination in replica):
            return True
        request_times.append(cluster.now)
        return cluster.now > request_times[0] + MEMBER_TIMEOUT_S + 0.3

    filter_messages(monkeypatch, should_send)
    cluster.inject("kill", list_holders(generation))
    stream.check_reply()
    assert request_times and not chunks


def test_resume_finds_the_replica_after_the_loss_of_lane_and_station(tiny_model, monkeypatch):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=60)
    chunks = record_messages(monkeypatch, PrefillChunk)
    cluster.inject("kill", [stream.station, *list_holders(generation)])
    stream.resume(1).check_reply()
    assert not chunks


@pytest.mark.parametrize("is_replica", [False, True])
def test_replica_yields_its_memory_only_to_other_kinds_of_runs(tiny_model, monkeypatch, is_replica):
    """Each satellite has room for one stream."""
    requests = record_messages(monkeypatch, HoldRows)
    cluster, stream, generation = start_stream(
        tiny_model, "board.kv_memory_mb=14", "service.context_limit=256"
    )
    rejections, satellite = record_messages(monkeypatch, RunRejected), list_replica(generation)[0]
    request = next(item for item in requests if item.is_replica and 0 in item.layers)
    request = structs.replace(
        request, run_id=1, stream_id="other", scope="other", source=None, is_replica=is_replica
    )
    cluster.call_node(stream.station, generation._services.network.send, satellite, request)
    cluster.run_for(1)
    assert bool(rejections) == is_replica == bool(list_replicated_generations(cluster))
    stream.check_reply()


def test_replica_outlasts_a_request_that_would_not_fit_without_it(tiny_model, monkeypatch):
    requests = record_messages(monkeypatch, HoldRows)
    cluster, stream, generation = start_stream(
        tiny_model, "board.kv_memory_mb=14", "service.context_limit=256"
    )
    satellite = list_replica(generation)[0]
    request = next(item for item in requests if item.is_replica and 0 in item.layers)
    request = structs.replace(request, run_id=1, stream_id="other", source=None, is_replica=False)
    request.row_capacity = 2 * request.row_capacity
    held = cluster.get_node(satellite).held
    runs = dict(held.runs)
    assert held._open_run(stream.station, request).is_memory_full
    assert runs and held.runs == runs
    stream.check_reply()


@pytest.mark.parametrize("host_count", [1, 2])
def test_replicas_avoid_the_lanes_region_columns_and_host(tiny_model, host_count):
    overrides = (
        *STRIP_SHELL,
        *RELIABLE_LINKS,
        "service.ring_direction=across_planes",
        "service.ring_count=2",
    )
    shell = ("constellation.plane_count=8", "constellation.raan_spread_deg=43", "service.kv_replica=true")
    deployment = create_deployment(load_scenario("small", [*overrides, *shell]), tiny_model, "mesh")
    hosts = tuple(slot * host_count // 32 for _, slot in deployment.context.nodes.coordinates)
    cluster = LoanCluster(replace(deployment, context=replace(deployment.context, host_indexes=hosts)), None)
    cluster.run_for(2)
    for index in range(6):
        open_stream(cluster, create_token_ids(4, index), 200, index % 3)
    cluster.wait_until(lambda: len(list_replicated_generations(cluster)) == 6, 10)
    for generation in list_replicated_generations(cluster):
        lanes = (generation.routes.route.lane, generation._replicas.remote.lane)
        members, replica = (set(chain(*lane.groups)) for lane in lanes)
        assert (lanes[0].band - lanes[1].band) % 16 not in (15, 0, 1)
        assert {key // 32 for key in members}.isdisjoint(key // 32 for key in replica)
        assert {hosts[key] for key in members}.isdisjoint(hosts[key] for key in replica) == (host_count > 1)


@pytest.mark.parametrize(
    "override", ["service.ring_count=4 constellation.satellites_per_plane=7", "links.rate_mbit_s=8"]
)
def test_one_band_or_slow_links_serve_without_replicas(tiny_model, monkeypatch, override):
    cluster = start_mesh(tiny_model, None, *REPLICAS, *override.split())
    requests = record_messages(monkeypatch, HoldRows)
    open_stream(cluster, create_token_ids(4), 20).check_reply()
    assert requests and not any(request.is_replica for request in requests)


def test_next_turn_copies_only_new_rows_to_the_previous_replica(tiny_model):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=120)
    replica = list_replica(generation)
    stream.check_reply()
    cluster.run_for(20)
    copied_count = cluster.sum_statuses("copied_row_count", replica)
    history = (*stream.request.prompt_token_ids, *(token.token_id for token in stream.tokens))
    next_stream = open_stream(cluster, history, 40, station_index=1)
    assert list_replica(wait_for_replica(cluster)) == replica
    layer_count = 2 * tiny_model.config.shape.layer_count
    assert cluster.sum_statuses("copied_row_count", replica) - copied_count < layer_count * len(history) / 4
    next_stream.check_reply()


def test_next_turn_finds_its_prefix_on_the_replica_of_a_lost_lane(tiny_model):
    cluster, stream, generation = start_stream(tiny_model, max_tokens=60)
    holders = list_holders(generation)
    stream.check_reply()
    cluster.inject("kill", holders)
    neighbor = next(
        key for key in cluster.context.contact_plan.get_neighbors(holders[0]) if key not in holders
    )
    cluster.call_node(neighbor, cluster.get_node(neighbor).network.send, holders[0], NeighborProbe(0))
    cluster.run_for(3)
    history = (*stream.request.prompt_token_ids, *(token.token_id for token in stream.tokens))
    next_stream = open_stream(cluster, history, 5, station_index=1)
    next_stream.check_reply()
    assert next_stream.cached_count >= len(history) - 2


@pytest.mark.parametrize("missing_count", [0, 1])
def test_generation_fails_over_only_with_its_prompts_log_probabilities(tiny_model, missing_count):
    """A generation lacks them if an earlier one completed the replica, and saved no token."""
    _, _, generation = start_stream(tiny_model)
    generation.prompt_logprobs = PromptLogprobTable(missing_count)
    assert (generation._replicas.switch_to_replica() is None) == bool(missing_count)
