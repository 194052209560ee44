"""One of several hosts stays short of CPU time, which must cost no more than its loss."""

import math

import pytest

from orbitmesh.protocol.decode_messages import GroupHandoff
from orbitmesh.protocol.link_messages import Starvation
from orbitmesh.protocol.scheduler_messages import Placements
from orbitmesh.runtime.host.starvation import MIN_HOLD_S
from orbitmesh.station.bands.restart_limit import MAX_RESTART_COUNT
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
