"""Repeated work ends in an error, and finished work outlasts a connection."""

from itertools import count

import pytest
from msgspec.structs import replace

from orbitmesh.emulation.faults import Fault
from orbitmesh.model.sampling_options import GREEDY, SamplingOptions
from orbitmesh.placement.plan import Stage
from orbitmesh.protocol.accounts import Account
from orbitmesh.protocol.holder_messages import HoldRows, WorkerChain
from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.protocol.link_messages import NeighborProbe
from orbitmesh.protocol.run_messages import CloseRun, PrefillProgress, TokenReport
from orbitmesh.protocol.scheduler_messages import Placements
from orbitmesh.station.lanes.lane_prober import LaneProber
from tests.support.fault_simulation import DRAIN_TIMEOUT_S
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import create_lane, start_mesh
from tests.support.pipelines import disable_deepening

LAYOUTS = ["lanes", "bands"]
SLOW_BOARD = "board.gflops=1.5"


def start_cluster(checkpoint, layout, *overrides):
    return start_mesh(checkpoint, None, f"service.layout={layout}", *overrides)


def partition_shell(cluster, plane, duration_s=None):
    """Cut every link between plane and the one before it."""
    links = [(f"sat-{plane - 1:02}-{slot:02}", f"sat-{plane:02}-{slot:02}") for slot in range(8)]
    cluster.inject_fault(Fault(action="cut", links=links, duration_s=duration_s))


@pytest.mark.parametrize(
    ("layout", "token_count", "may_deepen"),
    [("lanes", 250, True), ("bands", 250, False), ("bands", 350, True)],
)
def test_resumes_of_a_long_rebuild_are_refused_in_time_and_finish(
    tiny_model, monkeypatch, layout, token_count, may_deepen
):
    """With four stops per layer, a rebuild of 250 tokens would end before the second refusal."""
    if not may_deepen:
        disable_deepening(monkeypatch)
    cluster = start_cluster(tiny_model, layout, SLOW_BOARD, "service.prefix_cache_s=0")
    stream = open_stream(cluster, create_token_ids(token_count), 8)
    stream.wait_for_tokens(2)
    stream.disconnect()
    cluster.inject("kill", cluster.nodes.satellites, 0.1)
    cluster.run_for(3)
    start_time, stream = cluster.now, stream.resume_until_token(max_refusal_count=6)
    assert stream.times[0] - start_time > 16
    stream.check_reply()


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("outage_s", [0, 25])
def test_prompt_keeps_its_prefill_across_disconnects(tiny_model, layout, outage_s):
    cluster = start_cluster(tiny_model, layout, SLOW_BOARD)
    stream = open_stream(cluster, create_token_ids(250), 2)
    for disconnect_count in count():
        cluster.run_for(6)
        if stream.tokens:
            break
        assert disconnect_count < 8
        stream.disconnect()
        cluster.run_for(outage_s)
        stream = stream.resume(disconnect_count % 3)
    assert disconnect_count >= 2
    stream.check_reply()
    assert stream.cached_count == 0


def test_longer_shared_prefix_does_not_restart_a_resumed_prefill(tiny_model, monkeypatch):
    cluster, token_ids = start_cluster(tiny_model, "bands", SLOW_BOARD), create_token_ids(250)
    stream = open_stream(cluster, token_ids, 2)
    cluster.run_for(4)
    stream.disconnect()
    cluster.run_for(3)
    open_stream(cluster, token_ids[:225], 1).check_reply()
    chains = record_messages(monkeypatch, WorkerChain)
    stream.resume(1).check_reply()
    assert len({chain.request.run_id for chain in chains if isinstance(chain.request, HoldRows)}) == 1


def test_abandoned_prefill_ends_within_the_leak_check_of_the_seeds(stand_in):
    """The first token takes over 60 s."""
    cluster = start_cluster(stand_in, "bands", "board.gflops=0.7")
    stream = open_stream(cluster, create_token_ids(120), 1)
    cluster.run_for(1)
    stream.disconnect()
    stream = stream.resume(0)
    cluster.run_for(1)
    stream.disconnect()
    cluster.run_for(DRAIN_TIMEOUT_S)
    assert cluster.sum_statuses("running_count", cluster.nodes.stations) == 0


def test_runs_whose_close_is_lost_end_before_their_lease(tiny_model, monkeypatch):
    """As for a satellite that is cut off at that moment. Both workers and holders have a run."""
    cluster = start_cluster(tiny_model, "bands", SLOW_BOARD)
    stream = open_stream(cluster, create_token_ids(250), 2)
    cluster.run_for(6)
    stream.disconnect()
    end_time = cluster.now + 3

    def drop_closes(_network, _destination, message):
        request = message.request if isinstance(message, WorkerChain) else message
        is_progress = isinstance(message, PrefillProgress)
        return not (is_progress or (isinstance(request, CloseRun) and cluster.now < end_time))

    filter_messages(monkeypatch, drop_closes)
    cluster.run_for(3)
    assert cluster.sum_statuses("run_count", cluster.nodes.satellites) > 0
    cluster.wait_until(lambda: not cluster.find_leaks(), 25)


@pytest.mark.parametrize(("layout", "capacity", "length"), [("lanes", 1, 250), ("bands", 4, 4)])
@pytest.mark.parametrize(("is_abandoned", "station_index"), [(False, 0), (True, 0), (True, 1)])
def test_only_an_abandoned_prefill_yields_to_a_request_that_lacks_capacity(
    tiny_model, layout, capacity, length, is_abandoned, station_index
):
    """On bands the request lacks only a slot. A long one would also be refused for its predicted wait."""
    shell = ("constellation.plane_count=2", "constellation.raan_spread_deg=10")
    cluster = start_cluster(tiny_model, layout, SLOW_BOARD, *shell)
    streams = [open_stream(cluster, create_token_ids(250, seed), 2) for seed in range(capacity)]
    cluster.run_for(1)
    streams[0].disconnect()
    stream = streams[0].resume(0)
    cluster.run_for(1)
    if is_abandoned:
        stream.disconnect()
    cluster.run_for(1)
    other = open_stream(cluster, create_token_ids(length, capacity), 1, station_index)
    cluster.wait_until(lambda: other.stream_id or other.error, 4)
    assert (other.error and other.error.code) == (None if is_abandoned else "overloaded")


@pytest.mark.parametrize("layout", LAYOUTS)
def test_prompt_logprobs_finish_although_each_outage_yields_to_the_same_key(tiny_model, layout):
    """The key's other client leaves again once it is admitted."""
    cluster = start_cluster(tiny_model, layout, "board.gflops=0.7")
    for station in cluster.nodes.stations:
        cluster.get_node(station).accounts.accounts = {"a": Account("a", max_streams=1)}
    sampling = SamplingOptions(top_logprob_count=1, returns_prompt_logprobs=True)
    stream = open_stream(cluster, create_token_ids(30), 1, scope="a", sampling=sampling)
    for index in count(1):
        cluster.run_for(4)
        if stream.tokens:
            break
        assert index < 6 and stream.error is None
        stream.disconnect()
        other = open_stream(cluster, create_token_ids(30, index), 1, scope="a")
        cluster.run_for(3.5)
        other.disconnect()
        stream = stream.resume(index % 3)
    assert index > 2
    stream.check_reply()


def test_prefill_on_slow_bands_keeps_its_progress_across_a_long_outage(stand_in):
    """The first token takes 46 s, of which 35 s are in the second outage."""
    cluster = start_cluster(stand_in, "bands", "board.gflops=0.7")
    stream = open_stream(cluster, create_token_ids(48), 1)
    for connection_s, outage_s in [(1, 0), (3, 35)]:
        cluster.run_for(connection_s)
        stream.disconnect()
        cluster.run_for(outage_s)
        stream = stream.resume(0)
    cluster.run_for(20)
    assert stream.tokens, stream.error


@pytest.mark.parametrize(
    "sampling", [GREEDY, SamplingOptions(top_logprob_count=1, returns_prompt_logprobs=True)]
)
def test_connections_shorter_than_the_last_prefill_pass_get_a_token(stand_in, sampling):
    """The first token takes 46 s, and 5.3 s after a resume of the finished prefill."""
    cluster = start_cluster(stand_in, "bands", "board.gflops=0.7")
    stream = open_stream(cluster, create_token_ids(48), 1, sampling=sampling)
    for outage_s in (0, 25, 25, 25, 25):
        cluster.run_for(3)
        if stream.tokens:
            break
        stream.disconnect()
        cluster.run_for(outage_s)
        stream = stream.resume(0)
    assert stream.tokens, stream.error


@pytest.mark.parametrize(
    ("layout", "lost_type"), [("bands", TokenReport), ("bands", RowsReply), ("lanes", TokenReport)]
)
def test_repeated_work_ends_in_an_error(tiny_model, monkeypatch, layout, lost_type):
    """The prompt's first prefill takes under 1.5 s."""
    cluster = start_cluster(tiny_model, layout)
    filter_messages(monkeypatch, lambda _network, _destination, message: not isinstance(message, lost_type))
    stream = open_stream(cluster, create_token_ids(100), 5)
    stream.wait_for_end(11.5)
    assert stream.error.code == "generation_stalled"


def test_workers_are_on_the_members_side_of_a_partition(tiny_model):
    cluster = start_cluster(tiny_model, "bands", "emulation.start_time_s=600")
    partition_shell(cluster, 3)
    cluster.run_for(3)
    streams = [open_stream(cluster, create_token_ids(20, index), 10, index) for index in range(3)]
    cluster.wait_until(lambda: all(stream.tokens for stream in streams), 4)
    for stream in streams:
        stream.check_reply()


def start_wide_lanes(checkpoint, lane_count):
    """Lane i crosses into plane 2 * i + 2. Each station has a link to every plane, so all members answer."""
    plan = []
    for lane, (first, last) in enumerate([((0, 8), (16, 24)), ((17, 25), (33, 41))][:lane_count]):
        stages, expert_hosts = (
            (Stage(0, 5, first), Stage(5, 10, last)),
            ((first,) * 8,) * 2 + ((last,) * 8,) * 2,
        )
        plan.append(replace(create_lane(lane), stages=stages, expert_hosts=expert_hosts))
    return start_mesh(checkpoint, tuple(plan), "ground.antenna_count=12")


def test_resume_leaves_a_partitioned_fixed_lane(tiny_model, monkeypatch):
    """Without probes, only the stream's list of stalled lanes tells the next station."""
    monkeypatch.setattr(LaneProber, "probe_lane", lambda _prober, _lane: None)
    cluster = start_wide_lanes(tiny_model, 2)
    stream = open_stream(cluster, create_token_ids(40), 60)
    stream.wait_for_tokens(3)
    partition_shell(cluster, 2 if 0 in stream.get_satellites() else 4)
    stream.wait_for_end(10)
    stream.resume_until_token(max_refusal_count=1).check_reply()


def test_stream_leaves_a_partitioned_fixed_lane_without_an_error(tiny_model):
    cluster = start_wide_lanes(tiny_model, 2)
    stream = open_stream(cluster, create_token_ids(10), 60)
    stream.wait_for_tokens(3)
    partition_shell(cluster, 2 if 0 in stream.get_satellites() else 4)
    stream.check_reply()


def test_station_is_healthy_only_if_it_serves_when_every_fixed_lane_is_partitioned(tiny_model):
    cluster = start_wide_lanes(tiny_model, 1)
    partition_shell(cluster, 2)
    cluster.run_for(10)
    stream = open_stream(cluster, create_token_ids(3), 2)
    stream.wait_for_end()
    is_healthy = cluster.get_node(stream.station).find_unavailable_reason() is None
    assert is_healthy == bool(stream.tokens), stream.error


@pytest.mark.parametrize("layout", LAYOUTS)
def test_health_follows_a_partition_between_the_stages(tiny_model, layout):
    """In both layouts, every lane has its stages in planes 0 and 1 or 2, and the partition separates them."""
    if layout == "lanes":
        cluster, plane = start_wide_lanes(tiny_model, 1), 2
    else:
        shell = ("constellation.plane_count=2", "constellation.raan_spread_deg=10", "ground.antenna_count=12")
        cluster, plane = start_cluster(tiny_model, layout, *shell, "service.ring_direction=along_planes"), 1
    stations = [cluster.get_node(station) for station in cluster.nodes.stations]
    partition_shell(cluster, plane, duration_s=10)
    cluster.run_for(7)
    assert all("does not reply" in str(station.find_unavailable_reason()) for station in stations)
    cluster.wait_until(lambda: all(station.can_serve() for station in stations), 6)


@pytest.mark.parametrize("member", [0, 8])
def test_health_holds_without_one_member_of_the_first_stage(tiny_model, member):
    cluster = start_wide_lanes(tiny_model, 1)
    cluster.inject("kill", [member])
    for _ in range(30):
        cluster.run_for(0.5)
        assert all(cluster.get_node(station).can_serve() for station in cluster.nodes.stations)


def test_scheduler_learns_of_a_dead_satellite_whose_nearest_stations_are_down(tiny_model, monkeypatch):
    cluster = start_cluster(tiny_model, "bands")
    messages = record_messages(monkeypatch, Placements)
    cluster.inject("kill", [*cluster.nodes.stations[:2], 18])
    for neighbor in cluster.context.contact_plan.get_neighbors(18):
        cluster.call_node(neighbor, cluster.get_node(neighbor).network.send, 18, NeighborProbe(0))
    cluster.wait_until(lambda: messages and 18 in messages[-1].lost_satellites, 5)
    messages.clear()
    cluster.run_for(40)
    assert all(18 in message.lost_satellites for message in messages)
    open_stream(cluster, create_token_ids(700), 2, 2).check_reply()


def test_slow_pass_over_a_detour_is_not_restarted(stand_in):
    """Each ring has one pair, and every band loses a link, so no other seat is better."""
    shell = ("constellation.plane_count=2", "constellation.raan_spread_deg=10")
    cluster = start_cluster(stand_in, "bands", *shell, "service.ring_direction=across_planes")
    stream = open_stream(cluster, create_token_ids(3), 8)
    stream.wait_for_tokens(2)
    links = [(f"sat-00-{slot:02}", f"sat-01-{slot:02}") for slot in range(0, 8, 2)]
    cluster.inject_fault(Fault(action="cut", links=links))
    stream.check_reply()
    assert stream.get_max_gap() > 1
    assert cluster.sum_statuses("restart_total", cluster.nodes.stations) == 0


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("station_index", [0, 1])
@pytest.mark.parametrize("is_abandoned", [False, True])
def test_only_an_abandoned_prefill_yields_to_a_request_at_max_streams(
    tiny_model, layout, station_index, is_abandoned
):
    cluster = start_cluster(tiny_model, layout, SLOW_BOARD)
    for station in cluster.nodes.stations:
        cluster.get_node(station).accounts.accounts = {"a": Account("a", max_streams=1)}
    stream = open_stream(cluster, create_token_ids(250), 2, scope="a")
    cluster.run_for(1)
    stream.disconnect()
    stream = stream.resume(0)
    cluster.run_for(1)
    if is_abandoned:
        stream.disconnect()
    other = open_stream(cluster, create_token_ids(4, seed=1), 1, station_index, scope="a")
    other.wait_for_end()
    assert (other.error and other.error.code) == (None if is_abandoned else "rate_limit_exceeded")
    cluster.run_for(1)
    (stream.resume(0) if is_abandoned else stream).check_reply()
