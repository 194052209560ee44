import math
from collections import Counter

import pytest
from scipy.sparse.csgraph import dijkstra

from orbitmesh.routing.routes import RouteTable
from tests.support.fake_mesh import FakeMesh

A, B = 32, 64
STATION, ANTARCTIC_STATION = 128, 130


@pytest.fixture
def mesh():
    return FakeMesh()


def test_route_is_the_shortest_path(mesh):
    expected_delay = dijkstra(mesh.plan.get_graph(0), indices=0)[100]
    assert mesh.networks[0].get_route_delay(100) == pytest.approx(expected_delay, rel=0.01)
    mesh.send(0, 100)
    mesh.run_for(1)
    assert mesh.deliveries == [(pytest.approx(expected_delay, rel=0.01), 0, 100, 0)]
    assert len(mesh.get_hops()) == 3 + 4


def test_messages_to_self_and_between_ground_nodes_use_no_link(mesh):
    controller = mesh.nodes.controllers[0]
    mesh.send(A, A, 1)
    mesh.send(STATION, controller, 2)
    mesh.send(STATION, ANTARCTIC_STATION, 3)
    assert not mesh.deliveries
    mesh.run_for(1)
    assert mesh.get_delivered_ids() == [1, 2, 3]
    assert not mesh.frames
    assert mesh.networks[A].get_route_delay(controller) == math.inf


def test_frame_lost_on_a_failing_link_takes_a_detour_after_detection(mesh):
    mesh.send(A, B)
    mesh.set_cut(A, B)
    mesh.run_for(1)
    detour_delay = mesh.networks[A].get_route_delay(B)
    assert mesh.deliveries == [(pytest.approx(0.01 + detour_delay, abs=0.0002), A, B, 0)]
    assert len(mesh.get_hops()) == 1 + 3
    assert not mesh.networks[A].is_neighbor_silent(B)


def test_queued_bulk_packets_are_rerouted(mesh):
    for index in range(50):
        mesh.send(A, B, index, row_count=16, is_bulk=True)
    mesh.set_cut(A, B)
    mesh.run_for(1)
    assert sorted(mesh.get_delivered_ids()) == list(range(50))


def test_packet_finds_the_only_link_between_two_planes(mesh):
    for slot in set(range(32)) - {16}:
        mesh.set_cut(A + slot, B + slot)
    mesh.run_for(0.1)
    mesh.send(A, B)
    mesh.run_for(1)
    assert mesh.get_delivered_ids() == [0]
    assert (A + 16, B + 16) in mesh.get_hops()


@pytest.mark.parametrize("seed", range(3))
def test_every_reachable_destination_is_reached_with_15_percent_of_links_cut(seed):
    mesh = FakeMesh(seed=seed)
    graph = mesh.plan.get_graph(0, 10).tolil()
    for a, b in mesh.random.sample(mesh.plan.links.tolist(), 34):
        mesh.set_cut(a, b)
        graph[a, b] = graph[b, a] = 0
    mesh.run_for(0.1)
    delays = dijkstra(graph.tocsr())
    pairs = [mesh.random.sample(range(128), 2) for _ in range(100)]
    for index, (source, destination) in enumerate(pairs):
        mesh.send(source, destination, index)
    mesh.run_for(2)
    expected_ids = [index for index, (a, b) in enumerate(pairs) if delays[a, b] < math.inf]
    assert sorted(mesh.get_delivered_ids()) == expected_ids
    assert mesh.sum_status("rerouted_packets") > 0


def test_unreachable_destination_costs_a_bounded_number_of_frames(mesh):
    for neighbor in mesh.plan.get_neighbors(B):
        mesh.set_cut(B, neighbor)
    mesh.run_for(0.1)
    mesh.send(0, B)
    mesh.run_for(2)
    assert not mesh.networks[B].has_usable_link
    assert (mesh.sum_status("dropped_packets"), mesh.sum_status("held_packet_count")) == (1, 0)
    assert len(mesh.get_hops()) < 2 * 12


def test_held_packet_leaves_when_a_link_returns(mesh):
    for neighbor in mesh.plan.get_neighbors(A):
        mesh.set_cut(A, neighbor)
    mesh.run_for(0.1)
    mesh.send(A, 100)
    mesh.run_for(0.2)
    assert mesh.networks[A].get_route_delay(100) == math.inf
    mesh.set_cut(A, B, is_cut=False)
    mesh.run_for(0.1)
    assert mesh.get_delivered_ids() == [0]


def test_station_is_never_a_relay(mesh):
    source, destination = mesh.plan.get_scheduled_neighbors(STATION, 0)[:2]
    for neighbor in mesh.plan.get_neighbors(source):
        mesh.set_cut(source, neighbor)
    mesh.run_for(0.1)
    mesh.send(source, destination)
    mesh.run_for(1)
    assert mesh.networks[source].is_link_usable(STATION)
    assert not mesh.frames


def test_no_frame_is_lost_to_a_scheduled_link_end():
    end_time = FakeMesh().plan.get_contact_end(A, B, 0)
    mesh = FakeMesh(start_time=end_time - 1)
    for index in range(400):
        mesh.send(A, B, index)
        mesh.send(0, 96, 400 + index)
        mesh.run_for(0.005)
    mesh.run_for(0.2)
    assert sorted(mesh.get_delivered_ids()) == list(range(800))
    assert all(mesh.plan.is_scheduled(a, b, time + 0.005) for time, a, b, _, _ in mesh.frames)


def test_bulk_packets_beyond_the_contact_volume_take_another_link():
    end_time = FakeMesh().plan.get_contact_end(A, B, 0)
    mesh = FakeMesh(start_time=end_time - 0.3)
    for index in range(150):
        mesh.send(A, B, index, row_count=16, is_bulk=True)
    mesh.run_for(1)
    assert sorted(mesh.get_delivered_ids()) == list(range(150))
    assert 90 <= mesh.get_hops().count((A, B)) < 100
    assert mesh.sum_status("rerouted_packets") == 0


@pytest.mark.parametrize("is_multipath", [False, True])
def test_multipath_packets_go_around_a_relay_s_congested_link(mesh, is_multipath):
    """The routes of both sources are unique, and share the link from A + 1 to A + 2."""
    packet_count, packet_s = 200, mesh.costs.get_transmission_time(16 * 16_384)
    for index in range(packet_count):
        for source in (A, A + 1):
            mesh.send(source, A + 3, 2 * index + source - A, 16, True, is_multipath=is_multipath)
        mesh.run_for(packet_s)
    mesh.run_for(1)
    assert sorted(mesh.get_delivered_ids()) == list(range(2 * packet_count))
    assert (mesh.deliveries[-1][0] < 1.4 * packet_count * packet_s) == is_multipath


def test_multipath_packets_wait_if_every_route_is_congested(mesh):
    for index in range(200):
        mesh.send(A, B, index, 16, True, is_multipath=True)
    mesh.run_for(1)
    assert sorted(mesh.get_delivered_ids()) == list(range(200))
    assert max(len(frame.packet.failed_links) for *_, frame, _ in mesh.frames if frame.packet) < 12


@pytest.mark.parametrize("antenna_count", [1, 4])
def test_traffic_continues_through_ground_handovers(antenna_count):
    mesh = FakeMesh(overrides=[f"ground.antenna_count={antenna_count}"])
    for index in range(0, 1200, 2):
        mesh.send(STATION, 39, index)
        mesh.send(39, STATION, index + 1)
        mesh.run_for(0.2499)
    mesh.run_for(1)
    assert sorted(mesh.get_delivered_ids()) == list(range(1200))
    assert any(node == STATION and not is_usable for _, node, _, is_usable in mesh.link_changes)


@pytest.mark.parametrize("skew_s", [-120, 120])
def test_station_with_a_wrong_clock_still_uses_its_links(mesh, skew_s):
    mesh.restart_node(STATION, skew_s)
    mesh.send(STATION, A)
    mesh.run_for(1)
    assert mesh.get_delivered_ids() == [0]


def test_route_trees_are_cached_and_expire_at_different_times(mesh):
    expiry_steps = set()
    for source in range(4):
        table = RouteTable(source, mesh.plan)
        trees = [table.get_tree(step / 10, (source + 32,), ()) for step in range(1, 41)]
        assert len({id(tree) for tree in trees}) == 2
        expiry_steps.add(sum(tree is trees[0] for tree in trees))
    assert len(expiry_steps) == 4


def test_routes_avoid_the_satellites_that_are_dead_from_the_start(mesh):
    def get_route(dead_satellites):
        return RouteTable(0, mesh.plan, dead_satellites).get_tree(0, (1, 32), ()).get_route(4)

    assert get_route(()) == (1, 2, 3, 4)
    assert get_route({1, 3})[-1] == 4 and {1, 3}.isdisjoint(get_route({1, 3}))


def test_search_for_an_avoided_satellite_leaves_the_other_routes_intact(mesh):
    tree = RouteTable(0, mesh.plan, {9}).get_tree(0, (1, 32), ())
    assert tree.get_route(9) == ()
    assert tree.get_route(4) == (1, 2, 3, 4)


def test_packet_returns_to_its_station_from_a_gateway_that_is_cut_off(mesh):
    mesh.send(STATION, 20)
    mesh.run_for(1)
    gateway = mesh.get_hops()[0][1]
    for neighbor in mesh.plan.get_neighbors(gateway):
        mesh.set_cut(gateway, neighbor)
    mesh.run_for(0.1)
    mesh.send(STATION, 20, 1)
    mesh.run_for(0.3)
    assert (gateway, STATION) in mesh.get_hops()
    assert mesh.get_delivered_ids() == [0, 1]


def test_detour_avoids_every_link_of_a_silent_relay(mesh):
    relay = B + 16
    mesh.muted_directions = {(neighbor, relay) for neighbor in mesh.plan.get_neighbors(relay)}
    for neighbor in (relay - 32, relay + 32):
        mesh.set_cut(neighbor, neighbor + 1)
    mesh.run_for(0.1)
    mesh.send(relay - 1, relay + 1)
    mesh.run_for(2)
    assert mesh.get_delivered_ids() == [0]
    assert len({sender for sender, receiver in mesh.get_hops() if receiver == relay}) == 1


def test_packet_leaves_a_dead_end_on_a_link_that_ends_soon():
    end_time = FakeMesh().plan.get_contact_end(A, B, 0)
    mesh = FakeMesh(start_time=end_time - 0.8)
    for neighbor in set(mesh.plan.get_neighbors(A + 1)) - {A}:
        mesh.set_cut(A + 1, neighbor)
    for neighbor in set(mesh.plan.get_neighbors(A)) - {A + 1, B}:
        mesh.set_cut(A, neighbor)
    mesh.run_for(0.1)
    mesh.send(A, A + 4)
    mesh.run_for(0.3)
    assert mesh.get_delivered_ids() == [0]


def test_bulk_routes_have_the_fewest_hops_and_share_fewer_links():
    mesh, sources = FakeMesh("lumara"), range(24)
    offset = 20 * 32 + 8
    hop_counts = dijkstra(mesh.plan.get_graph(0, 5), indices=sources, unweighted=True)

    def count_link_uses(is_bulk):
        mesh.frames.clear()
        for source in sources:
            mesh.send(source, source + offset, is_bulk=is_bulk)
        mesh.run_for(0.5)
        return Counter(mesh.get_hops())

    bulk_uses, other_uses = count_link_uses(is_bulk=True), count_link_uses(is_bulk=False)
    assert bulk_uses.total() == hop_counts.trace(offset)
    assert len(bulk_uses) > 1.2 * len(other_uses)
