"""Cells: the division of a shell, each cell's scheduler, a station's choice, and moves between cells."""

from dataclasses import replace
from itertools import chain

import pytest

from orbitmesh.protocol.link_messages import LinkReport, OutageNotice
from orbitmesh.protocol.scheduler_messages import CompleteListRequest, Placements
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.station.bands.generation import cell_chooser
from orbitmesh.station.bands.scheduler.cell_map import divide_bands, list_candidate_groups
from tests.control.test_drains import set_drained_nodes
from tests.faults.test_replicas import list_holders, list_replica, wait_for_replica
from tests.support.cell_faults import create_cell_map, list_cell_satellites
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh

CELLS = (*BANDS, "service.cell_size=18", "service.ring_count=2")
"""Four cells of two bands, with 4 or 5 columns."""


@pytest.fixture
def cluster(tiny_model):
    cluster = start_mesh(tiny_model, None, *CELLS)
    cluster.run_for(3)
    return cluster


def get_backend(cluster, station):
    return cluster.get_node(station)._generator._backend


def list_schedulers(cluster, cell):
    stations = filter(cluster.get_node, cluster.nodes.stations)
    return list(filter(None, (get_backend(cluster, key)._hosts[cell]._scheduler for key in stations)))


def get_cell(cluster, stream, index=-1):
    (cell,) = create_cell_map(cluster).list_cells(stream.get_satellites(index))
    return cell


def list_slot_cells(cluster):
    """Return the cell of each stream that a scheduler knows."""
    schedulers = ((cell, item) for cell in range(4) for item in list_schedulers(cluster, cell))
    return [cell for cell, item in schedulers for streams in item._streams.values() for _ in streams]


@pytest.mark.parametrize(
    ("band_count", "column_count", "expected_count"), [(16, 33, 1), (11, 72, 1), (32, 66, 4), (50, 100, 9)]
)
def test_cells_cover_the_bands_once_and_resemble_lumara(band_count, column_count, expected_count):
    cells = divide_bands(band_count, 2, column_count, load_scenario("lumara", ()).service.cell_size)
    indexes = [(band, column) for bands, columns in cells for band in bands for column in columns]
    assert len(cells) == expected_count
    assert len(indexes) == len(set(indexes)) == band_count * column_count
    if expected_count > 1:
        assert {(len(bands), len(columns)) for bands, columns in cells} <= {
            (16, 33),
            (16, 34),
            (17, 33),
            (17, 34),
        }


def test_tiny_cell_size_leaves_each_cell_two_bands_and_three_columns():
    assert {(len(bands), len(columns)) for bands, columns in divide_bands(4, 2, 9, 1)} == {(2, 3)}


def test_cells_have_different_first_candidates_and_standbys_on_other_hosts(cluster):
    nodes = NodeDirectory(load_scenario("lumara-10x", ()))
    hosts = {station: index % 18 for index, station in enumerate(nodes.stations)}
    context = replace(cluster.context, nodes=nodes, station_host_indexes=hosts)
    rankings = [list_candidate_groups(context, cell, 9) for cell in range(9)]
    assert [groups[0][0] for groups in rankings] == list(nodes.stations[:-10:-1])
    for groups in rankings:
        assert sorted(chain(*groups)) == list(nodes.stations)
        first, *standbys = (hosts[station] for station in groups[0])
        assert len(standbys) == 4 and first not in standbys


def test_only_the_first_group_of_standbys_replaces_a_lost_scheduler(cluster, monkeypatch):
    (first, standby), _ = list_candidate_groups(cluster.context, 0, 4)
    senders = set()

    def record_sender(network, _destination, message):
        if isinstance(message, CompleteListRequest) and message.cell == 0:
            senders.add(network._node_id)
        return True

    filter_messages(monkeypatch, record_sender)
    cluster.inject("kill", [first])
    cluster.run_for(5)
    assert senders == {standby}
    assert [len(list_schedulers(cluster, cell)) for cell in range(4)] == [1] * 4


def test_streams_spread_over_the_cells_and_stay_inside_them(cluster, monkeypatch):
    monkeypatch.setattr(cell_chooser, "LOAD_SLACK", 0)
    messages, cell_map = record_messages(monkeypatch, Placements), create_cell_map(cluster)
    streams = [open_stream(cluster, create_token_ids(20, seed), 20) for seed in range(8)]
    for stream in streams:
        stream.check_reply()
    assert {get_cell(cluster, stream) for stream in streams} == {0, 1, 2, 3}
    placements = [(item.cell, placement) for item in messages for placement in item.placements.values()]
    assert any(placement.workers for _, placement in placements)
    for cell, placement in placements:
        assert cell_map.list_cells(chain(*placement.holders, placement.workers)) == [cell]
    cluster.wait_until(lambda: not list_slot_cells(cluster), 5)


def test_next_turn_takes_the_cell_of_its_prefix_at_any_station(cluster):
    """Another stream makes that cell the most loaded one."""
    prompt = create_token_ids(100)
    first = open_stream(cluster, prompt, 300)
    first.wait_for_tokens(10)
    turns = [open_stream(cluster, (*prompt, 400 + index), 5, index) for index in range(3)]
    other = open_stream(cluster, create_token_ids(100, seed=1), 5)
    for stream in (*turns, other):
        stream.check_reply()
    assert {get_cell(cluster, turn) for turn in turns} == {get_cell(cluster, first)}
    assert get_cell(cluster, other) != get_cell(cluster, first)


def test_prompt_that_follows_an_outdated_offer_moves_to_a_cell_with_room(cluster, monkeypatch):
    prompt = create_token_ids(100)
    first = open_stream(cluster, prompt, 300)
    first.wait_for_tokens(10)
    (scheduler,) = list_schedulers(cluster, get_cell(cluster, first))
    monkeypatch.setattr(scheduler._admission, "_has_prompt_room", lambda _stream, _now: False)
    turn = open_stream(cluster, (*prompt, *create_token_ids(20, seed=1)), 5)
    turn.check_reply()
    assert get_cell(cluster, turn) != get_cell(cluster, first)


def test_stream_of_a_drained_cell_holds_two_slots_while_it_moves_without_a_restart(cluster):
    stream = open_stream(cluster, create_token_ids(300), 120)
    stream.wait_for_tokens(5)
    cell = get_cell(cluster, stream)
    set_drained_nodes(cluster, list_cell_satellites(cluster, cell))
    cluster.wait_until(lambda: len(list_slot_cells(cluster)) == 2, 10)
    assert get_cell(cluster, stream) == cell
    cluster.wait_until(lambda: get_cell(cluster, stream) != cell, 10)
    cluster.run_for(0.5)
    assert list_slot_cells(cluster) == [get_cell(cluster, stream)]
    stream.check_reply()
    assert stream.get_max_gap() < 1 and not cluster.sum_statuses("restart_total", cluster.nodes.stations)
    cluster.wait_until(lambda: not (cluster.find_leaks() or list_slot_cells(cluster)), 20)


def test_stream_of_a_lost_cell_continues_in_another(cluster):
    stream = open_stream(cluster, create_token_ids(20), 60)
    stream.wait_for_tokens(5)
    cell = get_cell(cluster, stream)
    cluster.inject("kill", list_cell_satellites(cluster, cell))
    stream.check_reply()
    assert get_cell(cluster, stream) != cell


def test_link_report_reaches_only_the_cells_of_its_satellite_and_its_neighbors(cluster):
    cell_map, plan, station = (
        create_cell_map(cluster),
        cluster.context.contact_plan,
        cluster.nodes.stations[0],
    )
    cells = {key: cell_map.list_cells((key, *plan.get_neighbors(key))) for key in cluster.nodes.satellites}
    for cell_count in (1, 2):
        satellite = next(key for key, items in cells.items() if len(items) == cell_count)
        report = LinkReport(satellite, cluster.now, plan.get_neighbors(satellite)[:1], ())
        cluster.call_node(satellite, cluster.get_node(satellite).network.send, station, report)
        cluster.run_for(1)
        views = (list_schedulers(cluster, cell)[0].view for cell in range(4))
        assert [cell for cell, view in enumerate(views) if satellite in view._reports] == cells[satellite]


def test_outage_notice_has_the_silent_satellites_of_all_cells(cluster, monkeypatch):
    notices, plan = record_messages(monkeypatch, OutageNotice), cluster.context.contact_plan
    satellites = {list_cell_satellites(cluster, cell)[5] for cell in (1, 2)}
    cluster.inject("kill", satellites)
    for satellite in satellites:
        neighbor = plan.get_scheduled_neighbors(satellite, cluster.now)[0]
        cluster.call_node(neighbor, cluster.get_node(neighbor).network.send, satellite, CompleteListRequest())
    cluster.run_for(5)
    assert notices[-1].satellites == satellites
    assert get_backend(cluster, cluster.nodes.stations[0]).get_lost_satellites() >= satellites


def test_stream_fails_over_to_its_replica_in_a_cell_of_later_bands(tiny_model):
    cluster = start_mesh(tiny_model, None, *CELLS, "service.kv_replica=true")
    set_drained_nodes(cluster, [key for cell in range(3) for key in list_cell_satellites(cluster, cell)])
    cluster.run_for(3)
    stream = open_stream(cluster, create_token_ids(40), 80)
    generation = wait_for_replica(cluster)
    replica = list_replica(generation)
    assert create_cell_map(cluster).list_cells(replica) == [3]
    stream.wait_for_tokens(len(stream.tokens) + 5)
    cluster.inject("kill", list_holders(generation))
    cluster.run_for(0.3)
    token_count = len(stream.tokens)
    stream.check_reply()
    assert stream.get_satellites(token_count) == set(replica)


def test_status_names_the_cells_their_schedulers_and_a_replica(cluster):
    stream = open_stream(cluster, create_token_ids(10), 60)
    generation = wait_for_replica(cluster)
    (status,) = cluster.get_node(stream.station).get_status()["streams"]
    assert sorted(chain(*status["replica"])) == sorted(list_replica(generation))
    cells = cluster.get_status()["cells"]
    areas = [(list(area.bands), list(area.columns)) for area in create_cell_map(cluster).areas]
    assert [(cell["bands"], cell["columns"]) for cell in cells] == areas
    (name,) = cells[0]["schedulers"]
    cluster.inject("kill", {cluster.nodes.get_id(name)}, 60)
    assert cluster.get_status()["cells"][0]["schedulers"] == []
    cluster.run_for(5)
    assert all(len(cell["schedulers"]) == 1 for cell in cluster.get_status()["cells"])
