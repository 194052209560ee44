"""A stream that has its rows does not wait for a seat that a failed link blocks, if its copy is short."""

import itertools
from random import Random

import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.holder_messages import RowsHeld
from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.protocol.link_messages import LinkReport
from orbitmesh.protocol.scheduler_messages import StationRequirements, StreamRequirements
from orbitmesh.protocol.tiers import DEFAULT_TIER, PRIORITY_TIER
from orbitmesh.protocol.timeouts import PROMISED_GAP_S
from orbitmesh.satellite.bands import link_reporter
from orbitmesh.satellite.kv.row_transfer import RowTransfers
from orbitmesh.station.bands.kv import replica_set
from orbitmesh.station.bands.scheduler import lane_allocator
from orbitmesh.station.bands.scheduler.band_lanes import BandLanes
from orbitmesh.station.bands.scheduler.fleet_view import FleetView
from orbitmesh.station.bands.scheduler.scheduler import BandScheduler
from orbitmesh.station.bands.scheduler.stream_mover import StreamMover
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh


def count_moved_streams(checkpoint, stream_count, prefill_count=0, tier=DEFAULT_TIER):
    """Seat the streams in band 0, then open the other bands and fail every link of its first ring."""
    cluster = start_mesh(checkpoint, None, *BANDS)
    plans, station = dict(enumerate(cluster.get_current_plan())), cluster.nodes.stations[0]
    closed_bands = set(plans) - {0}
    scheduler = BandScheduler(cluster.context, plans, closed_bands, Random(0), 0.0)
    streams = [
        StreamRequirements(key, 20, 64, prefill_count, 0, -1, False, None, None, "", tier=tier)
        for key in range(stream_count)
    ]
    scheduler.record_requirements(station, StationRequirements(streams, ()), 0.0)
    list(scheduler.schedule(0.0))
    assert len(scheduler.get_placements(station)) == stream_count
    closed_bands.clear()
    for satellite, neighbor in itertools.pairwise(scheduler.view.members[0, 0].tolist()):
        scheduler.record_links(LinkReport(satellite, 0.1, (neighbor,), ()), 0.1)
    for now in (0.1, 0.2, 0.3, 0.4):
        list(scheduler.schedule(now))
    return sum(placement.lane.band != 0 for placement in scheduler.get_placements(station).values())


def test_stream_with_rows_leaves_a_lane_without_a_link(tiny_model):
    assert count_moved_streams(tiny_model, 1) == 1


@pytest.mark.parametrize(("tier", "expected_count"), [(DEFAULT_TIER, 0), (PRIORITY_TIER, 1)])
def test_only_an_urgent_prompt_leaves_such_a_lane_during_its_prefill(tiny_model, tier, expected_count):
    assert count_moved_streams(tiny_model, 1, 19, tier) == expected_count


def test_further_streams_wait_until_the_moved_ones_decode(tiny_model):
    assert count_moved_streams(tiny_model, 6) == 4


def cut_links(cluster, links, duration_s):
    names = [tuple(map(cluster.nodes.get_name, link)) for link in links]
    cluster.inject_fault(Fault(action="cut", links=names, duration_s=duration_s))


@pytest.fixture
def ignore_holders(monkeypatch):
    """Have a cached prompt copy its rows to a new slot, as when its holders have no free one."""
    monkeypatch.setattr(lane_allocator, "estimate_copy_times", lambda *_: None)
    monkeypatch.setattr(replica_set, "is_copy_hidden", lambda *_: True)


@pytest.mark.usefixtures("ignore_holders")
def test_stream_keeps_a_blocked_seat_near_the_end_of_a_long_copy(tiny_model, monkeypatch):
    """The copy of its cached prompt to another seat would repeat over 8.5 s of work."""
    cluster = start_mesh(tiny_model, None, *BANDS, "links.rate_mbit_s=10")
    token_ids = create_token_ids(500)
    open_stream(cluster, token_ids, 1, return_trace=False).check_reply()
    cluster.run_for(20)
    replies, messages = (
        record_messages(monkeypatch, RowsHeld),
        record_messages(monkeypatch, StationRequirements),
    )
    stream = open_stream(cluster, token_ids, 1, return_trace=False)
    cluster.wait_until(lambda: any(reply.is_copying and reply.total_row_count > 900 for reply in replies), 60)
    placement = [item.placement for message in messages for item in message.streams][-1]
    ring = cluster.get_current_plan()[placement.lane.band].stages[0].members
    cut_links(cluster, itertools.pairwise(ring), 10)
    stream.check_reply()


def test_repeated_report_does_not_replace_a_change_of_the_same_instant(tiny_model, monkeypatch):
    """Without its spread, a report is repeated every 5 s, which divides a snapshot."""
    monkeypatch.setattr(link_reporter, "REPEAT_SPREAD", 0.0)
    cluster = start_mesh(tiny_model, None, *BANDS)
    messages = record_messages(monkeypatch, LinkReport)
    cut_links(cluster, [(18, 26)], 10)
    cluster.run_for(11)
    repeat, change = (
        next(item for item in reversed(messages) if (item.satellite, item.failed_neighbors) == (18, failed))
        for failed in [(26,), ()]
    )
    assert change.time - repeat.time < 1e-9
    view = FleetView(
        cluster.context.contact_plan, dict(enumerate(cluster.get_current_plan())), frozenset(), 0.0
    )
    for report in (change, repeat):
        view.record_report(report, cluster.now)
    assert view.get_link_delays()[cluster.context.contact_plan.get_link_index(18, 26)] < 1


def test_members_first_copy_is_progress_after_a_complete_mirror_leaves(tiny_model, monkeypatch):
    """One member copies for over 14 s. The sum of its ring's rows stays below its earlier maximum."""
    cluster, list_window = start_mesh(tiny_model, None, *BANDS), BandLanes.list_window
    messages = record_messages(monkeypatch, StationRequirements)
    monkeypatch.setattr(RowTransfers, "get_window_size", lambda *_: 1)
    stream = open_stream(cluster, create_token_ids(321), 1)
    cluster.wait_until(lambda: messages and any(item.placement for item in messages[-1].streams), 5)
    groups = next(item.placement.lane.groups for item in messages[-1].streams)

    def delay_rows(network, destination, message):
        is_delayed = isinstance(message, RowsReply) and destination == groups[1][1]
        if is_delayed:
            cluster.call_at(
                cluster.now + 0.9, cluster.call_node, network._node_id, send, network, destination, message
            )
        return not is_delayed

    def list_members(band, lane):
        return list_window(band, lane)[: sum(end - first for first, end in lane.spans)]

    send = filter_messages(monkeypatch, delay_rows)
    monkeypatch.setattr(StreamMover, "_try_move", lambda *_: False)
    cluster.wait_until(lambda: any(not item.prefill_count for item in messages[-1].streams), 30)
    cluster.run_for(1)
    monkeypatch.setattr(BandLanes, "list_window", list_members)
    stream.check_reply()


@pytest.mark.parametrize("is_failed", [False, True])
def test_link_is_reported_if_it_is_down_when_its_contact_starts(tiny_model, monkeypatch, is_failed):
    """Otherwise a lane on that link slides, and keeps a board busy that the scheduler gives to prompts."""
    cluster = start_mesh(tiny_model, None, *BANDS, "emulation.start_time_s=70")
    messages, contact_plan = record_messages(monkeypatch, LinkReport), cluster.context.contact_plan
    assert not contact_plan.is_scheduled(10, 18, cluster.now)
    if is_failed:
        cut_links(cluster, [(10, 18)], 30)
    cluster.wait_until(lambda: contact_plan.is_scheduled(10, 18, cluster.now), 10)
    cluster.run_for(0.2)
    reports = {(item.satellite, item.failed_neighbors) for item in messages}
    assert reports == ({(10, (18,)), (18, (10,))} if is_failed else set())


@pytest.mark.usefixtures("ignore_holders")
def test_long_copy_to_a_new_seat_is_progress(tiny_model, monkeypatch):
    """The stream loses its seat near the end of the copy of its cached prompt, which takes over 8.5 s."""
    cluster = start_mesh(tiny_model, None, *BANDS, "links.rate_mbit_s=10")
    token_ids, lost_bands = create_token_ids(500), set()
    open_stream(cluster, token_ids, 1, return_trace=False).check_reply()
    cluster.run_for(20)

    def has_unusable_slot(mover, stream, _route_delays):
        if lost_bands or not any(item.is_copying and item.total_row_count > 900 for item in replies):
            return False
        lost_bands.add(stream.lane.band)
        monkeypatch.setattr(mover._cell, "closed_bands", lost_bands)
        return True

    replies = record_messages(monkeypatch, RowsHeld)
    monkeypatch.setattr(StreamMover, "_has_unusable_slot", has_unusable_slot)
    open_stream(cluster, token_ids, 1, return_trace=False).check_reply()
    assert lost_bands


@pytest.mark.usefixtures("ignore_holders")
def test_prompt_that_keeps_losing_its_slot_gets_an_error(tiny_model, monkeypatch):
    """Each slot is lost after 4 s of a copy that takes over 8.5 s, and the next one has other satellites."""
    cluster = start_mesh(
        tiny_model, None, *BANDS, "constellation.satellites_per_plane=20", "links.rate_mbit_s=10"
    )
    token_ids, lost_bands = create_token_ids(500), set()
    open_stream(cluster, token_ids, 1, return_trace=False).check_reply()
    cluster.run_for(20)

    def has_unusable_slot(mover, stream, _route_delays):
        if cluster.now < start_time + 4 * (len(lost_bands) + 1):
            return False
        lost_bands.add(stream.lane.band)
        monkeypatch.setattr(mover._cell, "closed_bands", lost_bands)
        return True

    monkeypatch.setattr(StreamMover, "_has_unusable_slot", has_unusable_slot)
    start_time, stream = cluster.now, open_stream(cluster, token_ids, 1, return_trace=False)
    stream.wait_for_end(4 * replica_set.MAX_COPY_COUNT + PROMISED_GAP_S)
    assert (stream.tokens, stream.error.code) == ([], "generation_stalled")
    assert len(lost_bands) >= replica_set.MAX_COPY_COUNT
