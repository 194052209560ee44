"""What a failed link costs the tokens of a lane that cannot slide away from it."""

from itertools import pairwise
from statistics import median

import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.holder_messages import RowsHeld
from orbitmesh.protocol.kv_messages import Mirror
from orbitmesh.protocol.run_messages import TokenReport
from orbitmesh.station.bands.scheduler.stream_mover import StreamMover
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import PAIR_PRICE, STRIP_SHELL, start_mesh

PAIRS = (*STRIP_SHELL, "service.ring_direction=across_planes", f"service.spare_price={PAIR_PRICE}")
PLANE_SIZE = 32


def cut_links(cluster, links):
    names = [tuple(map(cluster.nodes.get_name, link)) for link in links]
    cluster.inject_fault(Fault(action="cut", links=names + [link[::-1] for link in names]))


def record_token_times(cluster, monkeypatch):
    """Return, by run id and sequence number, when each later token leaves its lane."""
    times = {}

    def record_token(_network, _destination, message):
        if isinstance(message, TokenReport):
            times.setdefault(message.run_id, {}).setdefault(message.token.sequence_number, cluster.now)
        return True

    filter_messages(monkeypatch, record_token)
    return times


def measure_median_gap(cluster, times, duration_s):
    """The first second, in which the lane reacts to a change, is omitted."""
    cluster.run_for(1)
    times.clear()
    cluster.run_for(duration_s)
    return median(b - a for run_times in times.values() for a, b in pairwise(run_times.values()))


def get_groups(stream):
    return [sorted(key for key in stream.get_satellites() if key % 2 == ring) for ring in (0, 1)]


@pytest.mark.parametrize("member", [0, 1])
def test_failed_link_between_the_rings_costs_at_most_one_hop_each_way(tiny_model, monkeypatch, member):
    cluster = start_mesh(tiny_model, None, *PAIRS)
    stream = open_stream(cluster, create_token_ids(10), 80)
    stream.wait_for_tokens(10)
    times, groups = record_token_times(cluster, monkeypatch), get_groups(stream)
    usual_s = measure_median_gap(cluster, times, 1)
    cut_links(cluster, [[group[member] for group in groups]])
    extra_s = measure_median_gap(cluster, times, 1) - usual_s
    assert get_groups(stream) == groups
    assert 0 < extra_s < 2.2 * cluster.context.contact_plan.get_delay(*groups[0], cluster.now)
    stream.check_reply()


def cut_ring(cluster, stream, ring):
    first = get_groups(stream)[ring][0] % PLANE_SIZE
    cut_links(cluster, pairwise(range(first, len(cluster.nodes.satellites), PLANE_SIZE)))


@pytest.mark.parametrize("ring", [0, 1])
def test_two_streams_on_a_detour_take_little_longer_than_one(tiny_model, monkeypatch, ring):
    monkeypatch.setattr(StreamMover, "_try_move", lambda *_: False)
    cluster = start_mesh(tiny_model, None, *PAIRS)
    streams = [open_stream(cluster, create_token_ids(10, count), count) for count in (35, 70)]
    streams[0].wait_for_tokens(5)
    streams[1].wait_for_tokens(5)
    assert get_groups(streams[0]) == get_groups(streams[1])
    times = record_token_times(cluster, monkeypatch)
    cut_ring(cluster, streams[0], ring)
    shared_s = measure_median_gap(cluster, times, 1.5)
    streams[0].check_reply()
    single_s = measure_median_gap(cluster, times, 1)
    assert shared_s < 1.15 * single_s
    streams[1].check_reply()


def test_holders_of_the_next_lane_copy_at_once_and_report_no_missing_row(tiny_model, monkeypatch):
    """Their first mirrors are lost, so the rows that follow the station's copy are missing."""
    cluster = start_mesh(tiny_model, None, *PAIRS, "links.rate_mbit_s=200")
    stream = open_stream(cluster, create_token_ids(400), 30)
    stream.wait_for_tokens(5)
    lane_members, end_time = stream.get_satellites(), cluster.now + 0.6
    reply_times, row_counts, first_positions = {}, {}, {}

    def drop_early_mirrors(network, destination, message):
        if isinstance(message, RowsHeld) and not message.is_copying:
            reply_times.setdefault(network._node_id, cluster.now)
            row_counts.setdefault(network._node_id, message.row_count)
        elif isinstance(message, Mirror):
            if cluster.now < end_time and destination % PLANE_SIZE not in slots:
                return False
            first_positions.setdefault(destination, message.position)
        return True

    slots = {member % PLANE_SIZE for member in lane_members}
    filter_messages(monkeypatch, drop_early_mirrors)
    cut_ring(cluster, stream, 0)
    stream.check_reply()
    assert stream.get_satellites().isdisjoint(lane_members)
    for first, second in get_groups(stream):
        assert abs(reply_times[first] - reply_times[second]) < 0.1  # A copy takes over 1 s.
        assert all(row_counts[member] > first_positions[member] for member in (first, second))
