"""One of several hosts stays short of CPU time, which must cost no more than its loss."""

import math

import pytest

from orbitmesh.protocol.decode_messages import GroupHandoff
from orbitmesh.protocol.holder_messages import TokenLogRequest
from orbitmesh.protocol.link_messages import Starvation
from orbitmesh.protocol.scheduler_messages import Placements
from orbitmesh.runtime.host.starvation import MIN_HOLD_S
from orbitmesh.station.bands.restart_limit import MAX_RESTART_COUNT
from orbitmesh.station.bands.scheduler.fleet_view import MAX_STARVED_HOST_COUNT, RECOVERY_S
from tests.faults.test_lost_region import RINGS, SLOT_COUNT
from tests.faults.test_starved_hosts import set_lateness
from tests.support.host_cpus import HostCpus
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, STRIP_SHELL, start_mesh

HOST_COUNT = 8


def start_hosts(checkpoint, check_pieces=True):
    """Return a cluster with six decoding streams, and its hosts' satellites by their share of the streams."""
    cluster = start_mesh(checkpoint, None, *STRIP_SHELL, *RINGS, check_pieces=check_pieces)
    streams = [open_stream(cluster, create_token_ids(2, seed), 2000, seed % 3) for seed in range(6)]
    cluster.wait_until(lambda: all(stream.tokens for stream in streams), 10)
    groups = [
        [node for node in cluster.nodes.satellites if node % SLOT_COUNT * HOST_COUNT // SLOT_COUNT == index]
        for index in range(HOST_COUNT)
    ]
    groups.sort(key=lambda group: -sum(not item.get_satellites().isdisjoint(group) for item in streams))
    return cluster, streams, groups


def test_starved_host_counts_as_lost_until_its_next_trial(tiny_model, monkeypatch):
    cluster, streams, groups = start_hosts(tiny_model, check_pieces=False)
    host, messages = HostCpus(cluster, groups[:1]).hosts[0], record_messages(monkeypatch, Placements)
    cluster.run_for(1)
    host.core_count = 0.5 * host.cpu_time_s
    cluster.run_for(10)
    assert messages[-1].lost_satellites == set(host.satellites)
    start_time = cluster.now
    cluster.run_for(2)
    for stream in streams:
        assert stream.error is None and stream.times[-1] > start_time
        assert stream.get_satellites().isdisjoint(host.satellites)
        stream.disconnect()
    host.core_count = math.inf
    cluster.run_for(MIN_HOLD_S - 10)
    assert messages[-1].lost_satellites == set(host.satellites)
    cluster.wait_until(lambda: not messages[-1].lost_satellites, 20)


def test_no_host_counts_as_lost_while_most_are_late(tiny_model, monkeypatch):
    cluster, _, groups = start_hosts(tiny_model)
    messages = record_messages(monkeypatch, Placements)

    def report_starvation(host_groups, is_late):
        for group in host_groups:
            environment = cluster._environments[group[0]]
            cluster.call_node(group[0], environment.set_starvation, Starvation(tuple(group), is_late))
        cluster.run_for(1)
        return messages[-1].lost_satellites

    set_lateness(cluster, 0.02)
    cluster.run_for(2)
    assert not report_starvation(groups[-1:], is_late=True)
    assert not report_starvation(groups[-1:], is_late=False)
    set_lateness(cluster, 0.0)
    cluster.run_for(7)
    assert not any(message.lost_satellites for message in messages)
    assert report_starvation(groups[-1:], is_late=True) == set(groups[-1])
    assert not report_starvation(groups[HOST_COUNT // 2 :], is_late=True)
    report_starvation(groups[HOST_COUNT // 2 : HOST_COUNT // 2 + 1], is_late=False)
    assert not report_starvation(groups[-MAX_STARVED_HOST_COUNT - 1 :], is_late=True)


@pytest.mark.parametrize("has_lost_passes", [False, True])
def test_streams_that_stall_together_restart_only_a_few_at_a_time(tiny_model, monkeypatch, has_lost_passes):
    """Either nothing reaches the station for 3 s, or every lane has lost its passes."""
    cluster = start_mesh(tiny_model, None, *BANDS)
    streams = [open_stream(cluster, create_token_ids(2, seed), 40, return_trace=False) for seed in range(20)]
    cluster.wait_until(lambda: all(stream.tokens for stream in streams), 10)

    def is_delivered(network, destination, message):
        if has_lost_passes:
            return not isinstance(message, GroupHandoff)
        return destination != streams[0].station or network._node_id not in cluster.nodes.satellites

    with monkeypatch.context() as patch:
        filter_messages(patch, is_delivered)
        cluster.run_for(0.5 if has_lost_passes else 3)
    for stream in streams:
        stream.check_reply()
    restart_count = cluster.sum_statuses("restart_total", cluster.nodes.stations)
    assert restart_count == len(streams) if has_lost_passes else restart_count < 2 * MAX_RESTART_COUNT
    assert max(stream.get_max_gap() for stream in streams) < 5


@pytest.mark.parametrize("is_adjacent", [True, False])
def test_second_host_is_taken_out_after_the_recovery_and_keeps_the_shell_connected(
    tiny_model, monkeypatch, is_adjacent
):
    """Each host has whole rings, so the loss of two that are not adjacent would cut the shell in two."""
    cluster, streams, groups = start_hosts(tiny_model)
    lost = groups[0]
    groups.sort()
    late = groups[(groups.index(lost) + (1 if is_adjacent else HOST_COUNT // 2)) % HOST_COUNT]
    messages = record_messages(monkeypatch, Placements)
    cluster.inject("kill", lost)
    cluster.wait_until(lambda: messages and messages[-1].lost_satellites >= set(lost), 10)
    for stream in streams:
        stream.disconnect()
    cluster.call_node(late[0], cluster._environments[late[0]].set_starvation, Starvation(tuple(late), True))
    view = cluster.get_node(cluster.nodes.stations[-1])._generator._backend._hosts[0]._scheduler.view
    cluster.run_for(RECOVERY_S - 5)
    assert view.get_usable()[late].all()
    cluster.wait_until(lambda: not view.get_usable()[late].any(), 10)
    cluster.run_for(1)
    assert messages[-1].lost_satellites == {*lost, *(late if is_adjacent else ())}


def test_burst_of_unexplained_stalls_is_congestion_and_causes_few_requests(tiny_model, monkeypatch):
    """As with saturated relays, no report arrives, and the last ones came from punctual satellites."""
    cluster = start_mesh(tiny_model, None, *BANDS, check_pieces=False)
    streams = [open_stream(cluster, create_token_ids(2, seed), 50, return_trace=False) for seed in range(26)]
    cluster.wait_until(lambda: all(stream.tokens for stream in streams), 10)
    station = streams[0].station
    window = cluster.get_node(station)._generator._window
    with monkeypatch.context() as patch:
        satellites = cluster.nodes.satellites
        filter_messages(patch, lambda network, node, _: node != station or network._node_id not in satellites)
        cluster.wait_until(lambda: window.is_congested, 2)
        cluster.run_for(0.2)
        requests = record_messages(patch, TokenLogRequest)
        cluster.run_for(1.8)
    assert not requests
    for stream in streams:
        stream.check_reply()


@pytest.mark.xfail(strict=True, reason="journal/bugs/several-starved-hosts.md")
def test_streams_leave_three_starved_hosts(tiny_model):
    cluster, streams, groups = start_hosts(tiny_model, check_pieces=False)
    hosts, start_time = HostCpus(cluster, groups[:3]).hosts, cluster.now
    cluster.run_for(1)
    normal_count = sum(time > start_time for stream in streams for time in stream.times)
    for host in hosts:
        host.core_count = 0.1 * host.cpu_time_s
    cluster.run_for(16)
    assert sum(time > cluster.now - 1 for stream in streams for time in stream.times) > 0.85 * normal_count
