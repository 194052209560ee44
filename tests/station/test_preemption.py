"""A stream ends only for a request that is then admitted, and no more end than that request needs."""

from collections import Counter

import pytest
from msgspec.structs import replace

from orbitmesh.protocol.accounts import Account
from orbitmesh.protocol.public_prefixes import PUBLIC_SCOPE
from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER, PRIORITY_TIER
from orbitmesh.station.admission.preemption import SHARE_ERROR, TIER_ERROR, Contender, VictimSearch
from orbitmesh.station.admission.queue import MAX_QUEUE_TIME_S
from tests.bands.test_seating import SchedulerDriver, create_requirements
from tests.station.test_admission_queue import SlotMesh
from tests.station.test_fair_admission import start_slow_mesh
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh

SMALL_BANDS = ("constellation.plane_count=4", "constellation.raan_spread_deg=20")


def list_preempted(streams):
    return [stream for stream in streams if stream.error in (TIER_ERROR, SHARE_ERROR)]


def open_admitted_streams(cluster, max_count, scope, tier="default"):
    """Open one stream after another, until one is refused."""
    streams = []
    while len(streams) < max_count:
        stream = open_stream(cluster, create_token_ids(1), 500, len(streams) % 3, scope, service_tier=tier)
        cluster.wait_until(lambda stream=stream: stream.stream_id or stream.error, 10)
        if stream.error:
            break
        streams.append(stream)
    return streams


def test_search_prefers_the_lowest_tier_and_then_the_fewest_streams():
    sizes = {"flex": 1, "other flex": 1, "old": 3, "new": 1}
    streams = {
        name: Contender("a", FLEX_TIER if "flex" in name else DEFAULT_TIER, 1, time)
        for time, name in enumerate(sizes)
    }
    search = VictimSearch(Contender("a", PRIORITY_TIER, 1), DEFAULT_TIER, streams, Counter())
    victims = [
        set(search.choose_victims(lambda keys, size=size: sum(map(sizes.get, keys)) >= size, lambda *_: True))
        for size in (1, 2, 3, 4, 7)
    ]
    assert victims == [{"other flex"}, {"flex", "other flex"}, {"old"}, {"other flex", "old"}, set()]


@pytest.mark.parametrize("tier", ["default", "priority"])
def test_long_prompt_ends_only_the_streams_whose_memory_it_gets_on_bands(tiny_model, tier):
    cluster = start_slow_mesh(
        tiny_model, "bands", *SMALL_BANDS, "board.kv_memory_mb=48", "service.context_limit=1024"
    )
    streams = open_admitted_streams(cluster, 8, "first")
    cluster.run_for(2)
    request = open_stream(cluster, create_token_ids(700), 300, 0, "second", service_tier=tier)
    cluster.run_for(8)
    assert len(streams) == 8 and request.stream_id and request.error is None
    assert 1 <= len(list_preempted(streams)) <= 2
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


@pytest.mark.parametrize("tier", ["default", "priority"])
def test_long_prompt_ends_streams_of_one_fixed_lane(tiny_model, tier):
    plans = tuple(map(create_lane, range(3)))
    cluster = start_mesh(
        tiny_model, plans, "board.gflops=2", "board.kv_memory_mb=40", "service.context_limit=1024"
    )
    streams = open_admitted_streams(cluster, 6, "first")
    cluster.run_for(2)
    request = open_stream(cluster, create_token_ids(700), 300, 0, "second", service_tier=tier)
    cluster.run_for(8)
    assert len(streams) == 6 and request.stream_id and request.error is None
    (lane,) = {min(stream.get_satellites()) // 16 for stream in list_preempted(streams)}
    assert all(min(item.get_satellites()) // 16 != lane for item in streams if item.error is None)


def test_request_that_needs_more_than_its_share_ends_nothing(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(),), "board.kv_memory_mb=40", "service.context_limit=1024")
    streams = open_admitted_streams(cluster, 2, "first")
    cluster.run_for(1)
    request = open_stream(cluster, create_token_ids(700), 300, 0, "second")
    request.wait_for_end(5)
    assert request.error.code == "overloaded" and [stream.error for stream in streams] == [None] * 2


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_priority_streams_and_prefix_refreshes_do_not_change_the_shares_of_a_tier(tiny_model, layout):
    cluster = start_slow_mesh(tiny_model, layout, *SMALL_BANDS)
    heavy = open_admitted_streams(cluster, 3, "heavy")
    vip = open_admitted_streams(cluster, 4, "vip", "priority")
    for index in range(100):
        if not (streams := open_admitted_streams(cluster, 1, f"key-{index}")):
            break
        cluster.run_for(0.2)
        if list_preempted(heavy):
            break
        vip += streams
    assert len(list_preempted(heavy)) == 1 and not list_preempted(vip)
    refresh = open_stream(cluster, create_token_ids(2), 1, 0, PUBLIC_SCOPE)
    refresh.wait_for_end(10)
    assert len(list_preempted(heavy)) == 1


class FullCell(SchedulerDriver):
    def __init__(self, checkpoint):
        super().__init__(checkpoint)
        streams = [replace(create_requirements(key), stream_digest=key) for key in range(100)]
        placements = self.place_streams(streams)
        self.streams = [replace(streams[key], placement=item) for key, item in placements.items()]

    def place_priority_stream(self, **fields):
        """Return whether it has a placement, and the keys of its victims."""
        request = replace(
            create_requirements(100), tier=PRIORITY_TIER, preemptible_tier=DEFAULT_TIER, **fields
        )
        placements = self.place_streams([*self.streams, request])
        message = self.scheduler.create_message(self.cluster.nodes.stations[0], {})
        return request.key in placements, list(message.preemptor_tiers)


def test_request_ends_no_stream_of_another_model(tiny_model):
    cell = FullCell(tiny_model)
    assert cell.place_priority_stream(model="other") == (False, [])


def test_request_ends_no_stream_whose_slot_is_lost_at_a_pole(tiny_model):
    cell = FullCell(tiny_model)
    bands = {stream.key: stream.placement.lane.band for stream in cell.streams}
    polar_band = bands[cell.streams[-1].key]
    cell.scheduler.view.link_ends_s[polar_band] = 0
    is_placed, (victim,) = cell.place_priority_stream()
    assert is_placed and bands[victim] != polar_band


def test_delegated_stream_takes_the_slot_of_its_earlier_generation(tiny_model):
    cell = FullCell(tiny_model)
    cell.streams[3] = replace(cell.streams[3], tier=PRIORITY_TIER)
    assert cell.place_priority_stream(stream_digest=cell.streams[3].key) == (True, [cell.streams[3].key])


@pytest.mark.parametrize("station", [0, 1])
@pytest.mark.parametrize("tier", ["default", "priority"])
def test_flex_streams_yield_their_keys_max_streams(station, tier):
    mesh = SlotMesh(100, Account("a", max_streams=3))
    flex = mesh.submit_requests("a", 2, tier="flex")
    mesh.run_for(1)
    (oversized,) = mesh.submit_requests("a", 1, station, slot_count=101, tier=tier)
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    counts = []
    for _ in range(4):
        mesh.submit_requests("a", 1, station, tier=tier)
        mesh.run_for(1)
        counts.append(sum(item.state == "running" for item in flex))
        mesh.run_for(MAX_QUEUE_TIME_S - 0.8)
    assert oversized.state == "refused" and counts == [2, 1, 0, 0]
    assert (mesh.count_scopes("running"), mesh.count_scopes("rate_limit_exceeded")) == ({"a": 3}, {"a": 1})


def test_finished_stream_of_another_station_ends_no_flex_stream():
    mesh = SlotMesh(100, Account("a", max_streams=2))
    (flex,) = mesh.submit_requests("a", 1, tier="flex")
    for station in (1, 2, 1):
        (request,) = mesh.submit_requests("a", 1, station)
        mesh.run_for(2)
        assert (flex.state, request.state) == ("running", "running")
        request.state = "finished"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A closed congestion window exchanges no stream"
)
def test_request_replaces_a_flex_stream_while_the_hosts_are_short_of_cpu(tiny_model, monkeypatch):
    cluster = start_slow_mesh(tiny_model, "bands", *SMALL_BANDS)
    open_admitted_streams(cluster, 1, "first", "flex")
    window = cluster.get_node(cluster.nodes.stations[0])._generator._window
    monkeypatch.setattr(type(window), "is_closed", True)
    monkeypatch.setattr(window, "has_room", lambda *_: False)
    assert open_admitted_streams(cluster, 1, "second")


def test_full_congestion_window_is_shared_only_with_a_request_that_gets_a_slot():
    mesh = SlotMesh(100)
    mesh.window_size = 4
    streams = mesh.submit_requests("a", 4)
    requests = mesh.submit_requests("b", 1, slot_count=101) + mesh.submit_requests("c", 1)
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    assert [item.state for item in streams + requests] == [
        *["running"] * 3,
        "preempted",
        "refused",
        "running",
    ]
