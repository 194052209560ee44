"""While no satellite can compute some block, a prefill is refused in time and no station is healthy."""

import pytest

from orbitmesh.protocol.control_messages import ChunkRequest, ReadinessRequest
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import BANDS, RELIABLE_LINKS, MeshCluster, start_mesh

HEALTH_TIMEOUT_S = 10
EVIDENCE_LIFETIME_S = 7
"""The documented lifetime for a lane of all 48 satellites."""


def count_healthy_stations(cluster):
    return sum(cluster.get_node(station).can_serve() for station in cluster.nodes.stations)


def start_cluster(checkpoint, placement, *overrides):
    """placement may also be `bands`, the `mesh` placement with that layout."""
    if placement == "bands":
        placement, overrides = "mesh", (*overrides, "service.layout=bands")
    cluster = MeshCluster(checkpoint, [*RELIABLE_LINKS, *overrides], placement)
    cluster.wait_until(lambda: count_healthy_stations(cluster) == 3, HEALTH_TIMEOUT_S)
    return cluster


def get_expert_hosts(cluster, layer):
    return {host for plan in cluster.initial_plan for host in plan.get_replicas(layer, 0)}


@pytest.mark.parametrize(
    ("placement", "layer", "prompt_length"),
    [
        ("mesh", 3, 200),
        ("mesh", 3, 2000),
        ("mesh", 0, 200),
        ("bands", 3, 200),
        ("bands", 3, 2000),
        ("bands", 0, 200),
        ("spacemoe", 3, 200),
        ("spacemoe", 3, 2000),
        ("spacemoe", 2, 200),
        ("spacemoe", 2, 2000),
    ],
)
def test_stalled_prefill_is_refused(tiny_model, placement, layer, prompt_length):
    stages = "service.ring_count=4" if placement == "bands" else "service.stage_count=4"
    cluster = start_cluster(tiny_model, placement, "board.gflops=7.28", stages)
    stream = open_stream(cluster, create_token_ids(prompt_length), 10)
    cluster.run_for(1)
    assert not stream.tokens
    cluster.inject("kill", get_expert_hosts(cluster, layer))
    stream.wait_for_end(10)
    assert stream.error.code == "generation_stalled"
    assert count_healthy_stations(cluster) == 0


@pytest.mark.parametrize("placement", ["mesh", "bands", "spacemoe"])
def test_health_names_the_missing_block(tiny_model, placement):
    cluster = start_cluster(tiny_model, placement)
    hosts = get_expert_hosts(cluster, 3)
    cluster.inject("kill", hosts, 15)
    cluster.wait_until(lambda: count_healthy_stations(cluster) == 0, EVIDENCE_LIFETIME_S)
    reasons = [cluster.get_node(station).find_unavailable_reason() for station in cluster.nodes.stations]
    assert any("lacks" in reason and "does not reply" in reason for reason in reasons)
    cluster.wait_until(lambda: count_healthy_stations(cluster) == 3, 15 + HEALTH_TIMEOUT_S)
    open_stream(cluster, create_token_ids(5), 3).check_reply()


@pytest.mark.parametrize("placement", ["mesh", "bands"])
def test_health_fails_after_every_block_is_destroyed(tiny_model, placement):
    cluster = start_cluster(tiny_model, placement)
    cluster.inject("wipe", cluster.nodes.satellites, 0.1)
    cluster.wait_until(lambda: count_healthy_stations(cluster) == 0, HEALTH_TIMEOUT_S)
    cluster.run_for(2)
    assert "lacks blocks" in cluster.get_node(cluster.nodes.stations[0]).find_unavailable_reason()


@pytest.mark.parametrize("placement", ["mesh", "bands"])
def test_health_holds_while_one_lane_is_lost(tiny_model, placement):
    cluster = start_cluster(tiny_model, placement)
    for plan in cluster.initial_plan:
        cluster.inject("kill", plan.stages[0].members, 8)
        for _ in range(16):
            cluster.run_for(0.5)
            assert count_healthy_stations(cluster) == 3


def test_idle_stations_ask_only_one_pair_in_each_ring(tiny_model):
    cluster, requests = start_cluster(tiny_model, "bands"), set()
    cluster.run_for(2)
    for satellite in cluster.nodes.satellites:
        cluster.get_node(satellite).network.subscribe(
            ReadinessRequest,
            lambda _, request, satellite=satellite: requests.add((request.station, satellite)),
        )
    cluster.run_for(HEALTH_TIMEOUT_S)
    assert count_healthy_stations(cluster) == 3
    assert len(requests) == 3 * 2 * len(cluster.initial_plan[0].stages)


def test_wiped_satellite_leaves_the_ground_link_when_its_holders_answer_again(tiny_model, monkeypatch):
    cluster, sources = start_mesh(tiny_model, None, *BANDS), []

    def drop_requests_until_a_station_is_asked(_network, destination, message):
        if not isinstance(message, ChunkRequest):
            return True
        sources.append(cluster.nodes.get_role(destination))
        return "station" in sources

    filter_messages(monkeypatch, drop_requests_until_a_station_is_asked)
    cluster.inject("wipe", [8], 0.1)
    cluster.wait_until(lambda: "station" in sources and sources[-1] == "satellite", 20)
