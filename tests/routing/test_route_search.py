"""Searches that stop at their destination, and the repair of a route near its remaining hops."""

import math
from itertools import pairwise

import numpy as np
import pytest
from scipy.sparse.csgraph import dijkstra

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.routing.forwarder import Forwarder
from orbitmesh.routing.frames import Packet, encode_packet, get_link_key
from orbitmesh.routing.routes import RouteTable
from orbitmesh.scenario.loading import load_scenario
from tests.support.fake_mesh import FakeMesh

STATION = 128


@pytest.fixture
def searching_nodes(monkeypatch):
    """The node of each search of the interpreter for a packet's route."""
    nodes, assign_route = [], Forwarder._assign_route

    def record_node(forwarder, *arguments):
        nodes.append(forwarder._environment.node_id)
        return assign_route(forwarder, *arguments)

    monkeypatch.setattr(Forwarder, "_assign_route", record_node)
    return nodes


def send_after_cuts(mesh, links, source, destination, **options):
    for a, b in links:
        mesh.set_cut(a, b)
    mesh.run_for(0.1)
    mesh.frames.clear()
    mesh.send(source, destination, **options)
    mesh.run_for(1)
    return [receiver for _, receiver in mesh.get_hops()]


def test_tree_grows_to_each_destination_with_the_shortest_routes():
    plan, source = ContactPlan(load_scenario("lumara")), 16 * 32
    expected_delays = dijkstra(plan.get_graph(0, 5), indices=source)
    tree = RouteTable(source, plan).get_tree(0, plan.get_neighbors(source), ())
    assert tree.get_route(source + 2) == (source + 1, source + 2)
    assert np.isfinite(tree._delays).sum() < 50
    for destination in np.random.default_rng(0).permutation(np.flatnonzero(expected_delays)).tolist():
        route = (source, *tree.get_route(destination))
        delay = sum(plan.get_delay(a, b, 0) for a, b in pairwise(route))
        assert delay == pytest.approx(expected_delays[destination]) == tree.get_delay(destination)


@pytest.mark.parametrize("is_bulk", [False, True])
def test_relay_repairs_a_route_without_a_search_of_the_shell(searching_nodes, is_bulk):
    mesh = FakeMesh()
    receivers = send_after_cuts(mesh, [(34, 35)], 32, 38, is_bulk=is_bulk)
    assert (len(receivers), receivers[-1], searching_nodes) == (6 + 2, 38, [32])
    assert mesh.sum_status("rerouted_packets") == 1
    packets = [frame.packet for _, _, _, frame, _ in mesh.frames if frame.packet]
    assert packets[-1].failed_links == (get_link_key(34, 35),)


def test_repaired_route_keeps_its_downlink(searching_nodes):
    route = [16, *send_after_cuts(FakeMesh(), [], 16, STATION)]
    searching_nodes.clear()
    mesh = FakeMesh()
    receivers = send_after_cuts(mesh, [route[1:3]], 16, STATION)
    assert (receivers[-2:], searching_nodes, mesh.get_delivered_ids()) == (route[-2:], [16], [0])


def test_repair_avoids_lost_satellites_and_the_failed_links_of_earlier_relays(searching_nodes):
    mesh = FakeMesh()
    for network in mesh.networks.values():
        network.avoid_satellites(frozenset(range(32)))
    receivers = send_after_cuts(mesh, [(34, 35), (66, 67)], 32, 36)
    assert (mesh.get_delivered_ids(), searching_nodes) == ([0], [32])
    assert min(receivers) >= 32 and receivers.count(34) <= 1


def test_relay_searches_the_shell_if_no_route_is_near(searching_nodes):
    mesh = FakeMesh()
    send_after_cuts(mesh, [(2 + plane * 32, 3 + plane * 32) for plane in range(4)], 0, 5)
    assert mesh.get_delivered_ids() == [0]
    assert set(searching_nodes) > {0}


@pytest.mark.parametrize("route", [(35, 9999, 38), (35, 34), (35, STATION, 65535), (65535,), (100, 38)])
def test_route_with_invalid_nodes_still_reaches_its_destination(route):
    mesh = FakeMesh()
    send_after_cuts(mesh, [(34, 35)], 32, 33)
    packet = Packet(32, 38, b"", 0, route=route, failed_links=(2**32 - 1, get_link_key(5, 60000)))
    mesh.networks[34].handle_frame(33, b"\x02\0\1\0\0\0" + encode_packet(packet))
    mesh.run_for(1)
    assert mesh.get_hops()[-1][1] == 38
    assert mesh.networks[34].get_route_delay(38) < math.inf
