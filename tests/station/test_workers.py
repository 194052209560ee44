"""A station's workers and its scheduler process, in the simulator."""

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.accounts import Account
from orbitmesh.protocol.run_messages import TokenReport
from orbitmesh.protocol.stream_messages import GenerationOfferQuery
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.worker_messages import StationLinks
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import get_worker_count
from orbitmesh.station.process_choice import ProcessLoads
from tests.control.test_drains import set_drained_nodes
from tests.support.mesh_client import MeshConnection, create_token_ids, filter_messages, record_messages
from tests.support.mesh_cluster import BANDS, MeshCluster, start_mesh


@pytest.fixture
def cluster(tiny_model):
    """The first station has two running workers."""
    cluster = start_mesh(tiny_model, None, *BANDS, "service.station_worker_count=2")
    for worker in list_processes(cluster)[1:]:
        cluster.start_worker(worker)
    cluster.run_for(2)
    return cluster


def list_processes(cluster):
    return [cluster.nodes.stations[0], *cluster.nodes.list_workers(cluster.nodes.stations[0])]


def get_details(cluster):
    return next(node for node in cluster.get_status()["nodes"] if node["name"] == "station-00")["details"]


def open_stream_at(cluster, process, max_tokens, scope=""):
    request = StreamRequest(
        prompt_token_ids=create_token_ids(20, process), max_tokens=max_tokens, ignore_eos=True, scope=scope
    )
    connection = MeshConnection(cluster, request, 0)
    connection.station, create_stream = process, cluster.get_node(process).streams.create_stream
    cluster.call_node(process, connection.open_connection, create_stream, request, connection)
    return connection


@pytest.mark.parametrize(("name", "expected_count"), [("lumara", 0), ("lumara-4x", 4), ("lumara-10x", 8)])
def test_default_worker_count_follows_the_fleet(name, expected_count):
    assert get_worker_count(load_scenario(name)) == expected_count


def test_fixed_lanes_refuse_workers(tiny_model):
    with pytest.raises(UsageError, match="station_worker_count = 1 needs bands"):
        MeshCluster(tiny_model, ["service.layout=lanes", "service.station_worker_count=1"])


@pytest.mark.parametrize(
    ("counts", "ready_workers", "expected_workers", "expected_process"),
    [
        ([100, 0, 0], [1, 2], [], 0),
        ([101, 0, 0], [], [1], 0),
        ([101, 0, 0], [1], [1], 1),
        ([125, 0, 0], [], [1], 1),
        ([40, 90, 80], [1, 2], [1, 2], 2),
        ([10, 20, 20], [1, 2], [], 0),
    ],
)
def test_connections_go_to_the_least_loaded_needed_process(
    counts, ready_workers, expected_workers, expected_process
):
    loads = ProcessLoads(0, dict(enumerate(counts)), limit=100)
    assert (loads.needed_workers, loads.choose_process(ready_workers)) == (expected_workers, expected_process)


def test_every_process_gets_its_tokens_through_the_stations_links(cluster, monkeypatch):
    destinations = set()

    def record_destination(_network, destination, message):
        if isinstance(message, TokenReport):
            destinations.add(destination)
        return True

    filter_messages(monkeypatch, record_destination)
    for stream in [open_stream_at(cluster, process, 6) for process in list_processes(cluster)]:
        stream.check_reply()
    assert destinations == {cluster.nodes.stations[0]}
    assert get_details(cluster)["saved_token_count"] == 18
    assert not any(
        node._generator._backend._hosts[0].has_scheduler
        for node in map(cluster.get_node, cluster.nodes.stations)
    )


def test_resume_at_another_process_follows_the_worker_and_outlasts_it(cluster):
    worker = list_processes(cluster)[1]
    first = open_stream_at(cluster, worker, 30)
    first.wait_for_tokens(3)
    second = first.resume(0)
    second.wait_for_tokens(8)
    assert cluster.sum_statuses("running_count", list_processes(cluster)) == 1
    saved_count = get_details(cluster)["saved_token_count"]
    cluster.inject("kill", [worker])
    assert get_details(cluster)["saved_token_count"] == saved_count
    second.check_reply()


def test_burst_over_all_processes_keeps_max_streams(cluster):
    for process in list_processes(cluster):
        cluster.get_node(process).accounts.accounts = {"key": Account("key", max_streams=2)}
    streams = [open_stream_at(cluster, process, 200, "key") for process in list_processes(cluster) * 2]
    cluster.run_for(4)
    assert sorted(stream.error.code for stream in streams if stream.error) == ["rate_limit_exceeded"] * 4


def test_workers_delegate_when_their_station_loses_its_links(cluster):
    stream = open_stream_at(cluster, list_processes(cluster)[2], 20)
    stream.wait_for_tokens(3)
    cluster.inject("cut", cluster.nodes.stations[:1])
    stream.check_reply()
    assert cluster.sum_statuses("saved_token_count", cluster.nodes.stations[1:]) > 0


def test_drain_of_a_station_waits_for_its_workers_streams(cluster):
    worker = list_processes(cluster)[1]
    open_stream_at(cluster, worker, 200).wait_for_tokens(1)
    set_drained_nodes(cluster, cluster.nodes.stations[:1])
    cluster.run_for(1)
    assert get_details(cluster)["draining_stream_count"] == 1
    assert cluster.get_node(worker).find_unavailable_reason() == "the station is drained"


def test_another_stations_scheduler_process_replaces_a_lost_one(cluster):
    cluster.inject("kill", cluster.nodes.stations[-1:])
    open_stream_at(cluster, list_processes(cluster)[1], 4).check_reply()
    statuses = cluster.get_statuses(cluster.nodes.schedulers)
    assert [status["scheduled_cells"] for status in statuses.values()] == [[], [0]]


def test_stopped_worker_does_not_delay_retention(cluster):
    """A stream expires by the earliest of the wall times."""
    cluster.inject("kill", [list_processes(cluster)[1]])
    cluster.run_for(10)
    for station in map(cluster.get_node, cluster.nodes.stations):
        assert min(station.clocks.list_wall_times()) > station.environment.wall_time - 2


def test_workers_keep_their_streams_while_the_main_process_falls_behind(cluster, monkeypatch):
    """Its answers to their heartbeats then arrive late, but without a gap."""
    streams = [open_stream_at(cluster, process, 300) for process in list_processes(cluster)[1:]]
    queries, start_time = record_messages(monkeypatch, GenerationOfferQuery), cluster.now

    def delay_links(network, destination, message):
        if isinstance(message, StationLinks):
            delay_s = min((cluster.now - start_time) / 2, 4.0)
            cluster.call_at(
                cluster.now + delay_s,
                cluster.call_node,
                network._node_id,
                send,
                network,
                destination,
                message,
            )
        return not isinstance(message, StationLinks)

    send = filter_messages(monkeypatch, delay_links)
    for stream in streams:
        stream.check_reply()
    assert cluster.now > start_time + 12 and not queries


def test_workers_delegate_while_the_main_process_is_stopped(cluster, monkeypatch):
    stream = open_stream_at(cluster, list_processes(cluster)[1], 300)
    stream.wait_for_tokens(1)
    filter_messages(monkeypatch, lambda network, *_: network._node_id != cluster.nodes.stations[0])
    stream.check_reply()
    assert stream.get_max_gap() < 5
