"""The division of an `alternate` lane's streams between the members of its stages."""

from collections import Counter

import pytest

from orbitmesh.emulation.faults import Fault
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh

LANE = create_lane(decode_mode="alternate", boundaries=(0, 3, 5, 7, 9, 10))


def test_streams_keep_their_members(tiny_model):
    cluster = start_mesh(tiny_model, (LANE,))
    streams = [open_stream(cluster, create_token_ids(4, seed), 40) for seed in range(3)]
    for stream in streams:
        stream.check_reply()
        assert all(stream.get_satellites(index) == stream.get_satellites(10) for index in range(10, 30))


def test_members_are_balanced_again_after_streams_end(tiny_model):
    cluster = start_mesh(tiny_model, (LANE,))
    streams = [open_stream(cluster, create_token_ids(4, seed), 60) for seed in range(4)]
    for stream in streams:
        stream.wait_for_tokens(10)
    counts = Counter(min(stream.get_satellites()) for stream in streams)
    assert list(counts.values()) == [2, 2]
    remaining_streams = [stream for stream in streams if 0 in stream.get_satellites()]
    for stream in streams:
        if stream not in remaining_streams:
            delete_stream = cluster.get_node(stream.station).streams.delete_stream
            cluster.call_node(stream.station, delete_stream, stream.stream_id, "", lambda _error: None)
    for stream in remaining_streams:
        stream.check_reply()
    assert remaining_streams[0].get_satellites(40).isdisjoint(remaining_streams[1].get_satellites(40))


def test_stream_changes_members_when_its_handoffs_take_a_detour(tiny_model):
    cluster = start_mesh(tiny_model, (LANE,))
    stream = open_stream(cluster, create_token_ids(4), 40)
    stream.wait_for_tokens(10)
    satellites = stream.get_satellites()
    link = tuple(map(cluster.nodes.get_name, sorted(satellites)[:2]))
    cluster.inject_fault(Fault(action="cut", links=(link,)))
    stream.check_reply()
    assert all(stream.get_satellites(index).isdisjoint(satellites) for index in range(20, 40))


@pytest.mark.parametrize("pair_link", [(0, 8), (1, 9)])
def test_streams_share_members_to_avoid_a_detour_if_their_boards_are_idle(tiny_model, pair_link):
    """As on `granite` with the stand-in, propagation is nearly all of the token time."""
    cluster = start_mesh(tiny_model, (create_lane(decode_mode="alternate"),), "cost_model.source=checkpoint")
    streams = [open_stream(cluster, create_token_ids(4, seed), 60) for seed in range(4)]
    for stream in streams:
        stream.wait_for_tokens(10)
    assert sum(0 in stream.get_satellites() for stream in streams) == 2
    links = [tuple(map(cluster.nodes.get_name, link)) for link in ((0, 1), pair_link)]
    cluster.inject_fault(Fault(action="cut", links=links))
    for stream in streams:
        stream.check_reply()
        assert all(stream.get_satellites(index) == {8, 9} for index in range(30, 60))
