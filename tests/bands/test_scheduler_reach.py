"""A cell's scheduler runs at a station that exchanges messages with the others."""

import pytest

from orbitmesh.emulation.terrestrial import TerrestrialNetwork
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh


def drop_payloads(cluster, monkeypatch, directions):
    """directions has (sender, receiver) pairs of station indexes. Return the live set of them."""
    dropped, send_payload, nodes = set(directions), TerrestrialNetwork.send_payload, cluster.nodes

    def send_filtered(network, destination, payload):
        pair = tuple(nodes.get_station(node) - nodes.stations[0] for node in (network._node_id, destination))
        if pair not in dropped:
            send_payload(network, destination, payload)

    monkeypatch.setattr(TerrestrialNetwork, "send_payload", send_filtered)
    return dropped


def list_scheduler_indexes(cluster):
    stations = [node for node in cluster.get_status()["nodes"] if node["role"] == "station"]
    return [index for index, node in enumerate(stations) if node["details"].get("scheduled_cells")]


@pytest.mark.parametrize(
    ("directions", "expected_indexes", "worker_count"),
    [
        ([(0, 2), (1, 2)], [1, 2], 0),
        ([(2, 0), (2, 1)], [1, 2], 1),
        ([(0, 2), (2, 0)], [1], 0),
        ([(1, 2), (2, 1)], [0], 1),
        ([(1, 2)], [0], 0),
        ([(2, 0)], [1], 1),
        ([(0, 1), (1, 0)], [2], 0),
    ],
    ids=str,
)
def test_every_station_admits_during_a_one_way_or_partial_partition(
    tiny_model, monkeypatch, directions, expected_indexes, worker_count
):
    cluster = start_mesh(tiny_model, None, *BANDS, f"service.station_worker_count={worker_count}")
    running = open_stream(cluster, create_token_ids(5), 180)
    running.wait_for_tokens(1)
    dropped = drop_payloads(cluster, monkeypatch, directions)
    cluster.run_for(4)
    streams = []
    for seed in range(12):
        streams.append(open_stream(cluster, create_token_ids(2, seed), 2, seed % 3))
        cluster.run_for(0.5)
    assert list_scheduler_indexes(cluster) == expected_indexes
    for stream in streams:
        stream.check_reply()
    dropped.clear()
    cluster.run_for(2)
    assert len(list_scheduler_indexes(cluster)) == 1
    running.check_reply()


@pytest.mark.parametrize("action", ["kill", "pause", "isolate"])
def test_scheduler_stays_when_another_station_leaves_and_returns(tiny_model, action):
    cluster = start_mesh(tiny_model, None, *BANDS)
    cluster.run_for(1)
    (host,) = cluster.get_node(cluster.nodes.stations[2])._generator._backend._hosts
    scheduler = host._scheduler
    cluster.inject(action, cluster.nodes.stations[:1], 8.2)
    cluster.run_for(14)
    assert host._scheduler is scheduler and list_scheduler_indexes(cluster) == [2]
