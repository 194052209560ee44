"""The messages that failed links cause. At a snapshot, a third of the satellites send them at once."""

from itertools import pairwise

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.link_messages import LINK_REPORT_INTERVAL_S, LinkNotice, LinkReport, NeighborProbe
from tests.support.mesh_client import filter_messages, record_messages
from tests.support.mesh_cluster import STRIP_SHELL, start_mesh

RINGS = (*STRIP_SHELL, "service.ring_direction=across_planes")


def cut_link(cluster, a, b, duration_s):
    a, b = map(cluster.nodes.get_name, (a, b))
    cluster.inject_fault(Fault(action="cut", links=[(a, b), (b, a)], duration_s=duration_s))


def test_only_a_link_between_rings_is_announced_and_only_within_them(tiny_model, monkeypatch):
    cluster, notices = start_mesh(tiny_model, None, *RINGS), []
    first, last = (stage.members for stage in cluster.initial_plan[0].stages)

    def record_notice(_network, destination, message):
        if isinstance(message, LinkNotice):
            notices.append((destination, message.failed_neighbors))
        return True

    filter_messages(monkeypatch, record_notice)
    cut_link(cluster, last[1], cluster.initial_plan[1].stages[0].members[1], 3)
    cut_link(cluster, first[0], first[1], 1)
    cluster.run_for(0.2)
    assert notices == []

    cut_link(cluster, first[1], last[1], 1.5)
    cluster.run_for(0.2)
    expected = {(first[2], (last[1],)), (last[0], (first[1],)), (last[2], (first[1],))}
    assert sorted(notices) == sorted(expected)
    cluster.run_for(1)
    assert notices[3:] == [(first[0], (last[1],))]
    cluster.run_for(1)
    assert sorted(notices[4:]) == sorted((ring[column], ()) for ring in (first, last) for column in (0, 2))


def test_reports_of_one_instant_are_repeated_at_different_times_within_the_interval(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *RINGS)
    reports = record_messages(monkeypatch, LinkReport)
    for plan in cluster.initial_plan[:2]:
        cut_link(cluster, *plan.stages[0].members[1:3], 60)
    cluster.run_for(LINK_REPORT_INTERVAL_S + 0.1)
    times = sorted(time for time, _ in {(report.time, report.satellite) for report in reports})
    assert len(times) == 8 and times[3] == times[0]
    assert all(later > earlier + 0.01 for earlier, later in pairwise(times[3:]))
    assert times[-1] <= times[0] + LINK_REPORT_INTERVAL_S


def test_report_of_a_silence_passes_two_lost_stations_in_one_timeout(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *RINGS)
    reporter, silent = cluster.initial_plan[0].stages[0].members[:2]
    network, destinations = cluster.get_node(reporter).network, []
    *lost_stations, live_station = sorted(cluster.nodes.stations, key=network.get_route_delay)

    def record_destination(sender, destination, message):
        if sender is network and isinstance(message, LinkReport):
            destinations.append(destination)
        return not (isinstance(message, LinkReport) and destination in lost_stations)

    filter_messages(monkeypatch, record_destination)
    cluster.inject("kill", [silent])
    cluster.call_node(reporter, network.send, silent, NeighborProbe(0))
    cluster.run_for(0.9)
    assert destinations == lost_stations[:1]
    cluster.run_for(0.6)
    assert live_station in destinations
    destinations.clear()
    cluster.run_for(3)
    assert not destinations
