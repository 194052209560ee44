"""A fleet with late or lost satellites does no work that would keep its hosts saturated."""

from collections import Counter

import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.holder_messages import HoldRows, RowsHeld, WorkerChain
from orbitmesh.protocol.kv_messages import (
    MAX_PRIORITY_ROW_COUNT,
    RowSource,
    RowsRefusal,
    RowsReply,
    RowsRequest,
)
from orbitmesh.protocol.link_messages import LINK_REPORT_INTERVAL_S, NeighborProbe
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.scheduler_messages import Placements
from orbitmesh.routing.outages import NOTICE_LIFETIME_S
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh

PLANE_SIZE = 8
SOURCE, INSIDE, BEYOND = (4 * PLANE_SIZE + slot for slot in (1, 2, 4))
REGION = [plane * PLANE_SIZE + slot for plane in range(9) for slot in (2, 3)]
"""One band, across all planes. The shortest route from SOURCE to BEYOND crosses it."""


def send_message(cluster, source, destination, message):
    cluster.call_node(source, cluster.get_node(source).network.send, destination, message)


def probe_satellite(cluster, satellite):
    """The link layer finds a silent neighbor only when it sends to it."""
    send_message(cluster, satellite - 1, satellite, NeighborProbe(0))


def is_reachable(cluster, source, destination):
    """Return whether a message arrives. It must not be rerouted."""
    arrivals, satellites = [], cluster.nodes.satellites
    reroute_count = cluster.sum_statuses("rerouted_packets", satellites)
    cluster.get_node(destination).network.subscribe(RowsReply, lambda *arguments: arrivals.append(arguments))
    send_message(cluster, source, destination, RowsReply(0, 0, b""))
    cluster.run_for(0.3)
    assert cluster.sum_statuses("rerouted_packets", satellites) == reroute_count
    return bool(arrivals)


def test_worker_forwards_a_duplicated_chain_once(tiny_model, monkeypatch):
    cluster, leg_counts = start_mesh(tiny_model, None, *BANDS), Counter()

    def duplicate_chain(network, destination, message):
        if isinstance(message, WorkerChain):
            leg_counts[message.request.request_number, len(message.next_workers)] += 1
            send(network, destination, message)
        return True

    send = filter_messages(monkeypatch, duplicate_chain)
    open_stream(cluster, create_token_ids(200), 1).check_reply()
    assert len(leg_counts) >= 8 and set(leg_counts.values()) == {1}


@pytest.mark.parametrize("has_stream", [False, True])
def test_holder_is_not_asked_for_rows_after_those_that_it_refused(tiny_model, monkeypatch, has_stream):
    cluster = start_mesh(tiny_model, None, *BANDS)
    requester, *holders = cluster.initial_plan[0].stages[0].members[:3]
    station, token_ids = cluster.nodes.stations[0], create_token_ids(2001)

    def request_rows(satellite, source):
        request = HoldRows(1, 1, "stream", "", token_ids, 2048, False, False, (0, 1), source, None)
        send_message(cluster, station, satellite, request)
        cluster.run_for(0.5)

    for holder in holders if has_stream else ():
        request_rows(holder, None)
    requests, refusals, replies = (
        record_messages(monkeypatch, message_type) for message_type in (RowsRequest, RowsRefusal, RowsHeld)
    )
    request_rows(requester, RowSource("stream", 2000, dict.fromkeys((0, 1), tuple(holders))))
    assert (replies[-1].row_count, replies[-1].is_copying) == (0, False)
    assert len(requests) == len(refusals) == len(holders) * (2 if has_stream else 1)


def test_cached_prefix_survives_a_congested_route(tiny_model, monkeypatch):
    cluster, token_ids = start_mesh(tiny_model, None, *BANDS), create_token_ids(220)
    open_stream(cluster, token_ids[:200], 1).check_reply()
    end_time = cluster.now + 6

    def drop_bulk_replies(_network, _destination, message):
        is_bulk = isinstance(message, RowsReply) and message.row_count > MAX_PRIORITY_ROW_COUNT
        return not is_bulk or cluster.now > end_time

    filter_messages(monkeypatch, drop_bulk_replies)
    chunks = record_messages(monkeypatch, PrefillChunk)
    open_stream(cluster, token_ids, 1).check_reply()
    assert cluster.now > end_time
    assert min(chunk.position for chunk in chunks) > 180


@pytest.mark.parametrize(("lateness_s", "error_code"), [(0.0, None), (0.1, "overloaded")])
def test_persistent_congestion_refuses_new_prompts_and_ends_no_stream(tiny_model, lateness_s, error_code):
    cluster = start_mesh(tiny_model, None, *BANDS)
    decoding = open_stream(cluster, create_token_ids(2), 900)
    decoding.wait_for_tokens(1)
    prompts = [open_stream(cluster, create_token_ids(1500, seed), 1) for seed in range(6)]
    cluster.run_for(1)
    for satellite in cluster.nodes.satellites:
        cluster._environments[satellite].lateness_s = lateness_s
    cluster.run_for(8)
    assert not any(stream.error for stream in prompts)
    cluster.run_for(5)
    latest = open_stream(cluster, create_token_ids(2, 6), 1)
    cluster.run_for(4)
    assert (latest.error and latest.error.code) == error_code
    assert not any(stream.error for stream in (*prompts, decoding))


def test_routes_avoid_a_silent_region_until_it_returns(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    cluster.inject("isolate", REGION, 2 * NOTICE_LIFETIME_S)
    end_time = cluster.now + 2 * NOTICE_LIFETIME_S
    for satellite in (INSIDE, INSIDE + 3):
        probe_satellite(cluster, satellite)
    cluster.run_for(NOTICE_LIFETIME_S + 3)
    assert is_reachable(cluster, SOURCE - 1, BEYOND)
    assert not is_reachable(cluster, SOURCE - 1, INSIDE)
    cluster.run_until(end_time + 1.5)
    assert is_reachable(cluster, SOURCE - 1, INSIDE)


def test_both_ends_of_a_silent_link_stay_reachable(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    link = tuple(map(cluster.nodes.get_name, (SOURCE, INSIDE)))
    cluster.inject_fault(Fault(action="drop", links=(link, link[::-1])))
    send_message(cluster, INSIDE, SOURCE, NeighborProbe(0))
    probe_satellite(cluster, INSIDE)
    cluster.run_for(2)
    assert is_reachable(cluster, SOURCE - 2 * PLANE_SIZE, SOURCE)
    assert is_reachable(cluster, BEYOND, INSIDE)


def list_lost(placements):
    return set().union(*(message.lost_satellites for message in placements))


def test_satellite_whose_four_links_are_down_counts_as_lost(tiny_model, monkeypatch):
    cluster, placements = start_mesh(tiny_model, None, *BANDS), record_messages(monkeypatch, Placements)
    plan, get_name = cluster.context.contact_plan, cluster.nodes.get_name
    satellite = next(
        key
        for key in cluster.nodes.satellites
        if sum(plan.is_scheduled(key, other, cluster.now) for other in plan.get_neighbors(key)) == 4
    )
    links = tuple((get_name(satellite), get_name(other)) for other in plan.get_neighbors(satellite))
    cluster.inject_fault(Fault(action="cut", links=links))
    cluster.run_for(1)
    assert list_lost(placements) == {satellite}


def test_short_silence_is_no_loss_after_an_earlier_one_was_false(tiny_model, monkeypatch):
    cluster, placements = start_mesh(tiny_model, None, *BANDS), record_messages(monkeypatch, Placements)
    for satellite in (INSIDE, BEYOND):
        cluster.inject("pause", [satellite], 0.7)
        probe_satellite(cluster, satellite)
        cluster.run_for(1)
    assert list_lost(placements) == {INSIDE}
    cluster.inject("kill", [SOURCE])
    probe_satellite(cluster, SOURCE)
    cluster.run_for(2)
    assert list_lost(placements) == {INSIDE, SOURCE}


def test_next_scheduler_learns_of_a_silence_before_its_report_is_repeated(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *BANDS)
    stations = cluster.nodes.stations
    satellite = next(
        key + 1
        for key in cluster.context.contact_plan.get_scheduled_neighbors(stations[0], cluster.now)
        if (key + 1) % PLANE_SIZE
    )
    cluster.inject("kill", [satellite, stations[-1]])
    probe_satellite(cluster, satellite)
    placements = record_messages(monkeypatch, Placements)
    cluster.run_for(LINK_REPORT_INTERVAL_S - 1)
    assert satellite in placements[-1].lost_satellites
