"""With several cells, a request gets a free slot of any cell, and otherwise preempts where it is placed."""

import pytest

from tests.control.test_drains import set_drained_nodes
from tests.station.test_fair_admission import start_slow_mesh
from tests.station.test_preemption import list_preempted, open_admitted_streams
from tests.support.cell_faults import list_cell_satellites
from tests.support.mesh_client import create_token_ids, open_stream

COLUMN_CELLS = ("constellation.plane_count=8", "constellation.raan_spread_deg=40", "service.cell_size=16")
"""Two by two cells, so a cell's bands stay open when it is drained."""


def test_drained_cells_get_no_request_and_cause_no_preemption(tiny_model):
    cluster = start_slow_mesh(tiny_model, "bands", *COLUMN_CELLS)
    set_drained_nodes(cluster, [*list_cell_satellites(cluster, 1), *list_cell_satellites(cluster, 3)])
    cluster.run_for(2)
    streams = open_admitted_streams(cluster, 2, "")
    for seed, tier in enumerate(["default", "priority"] * 3):
        open_stream(cluster, create_token_ids(1, seed), 1, seed % 3, service_tier=tier).check_reply()
    assert len(streams) == 2 and not list_preempted(streams)
    assert not cluster.sum_statuses("cell_move_total", cluster.nodes.stations)


@pytest.mark.parametrize(("scope", "tier"), [("first", "priority"), ("second", "default")])
def test_request_in_full_cells_ends_one_stream(tiny_model, scope, tier):
    cluster = start_slow_mesh(tiny_model, "bands", "service.cell_size=12")
    streams = open_admitted_streams(cluster, 100, "first")
    for count in range(1, 4):
        assert open_admitted_streams(cluster, 1, scope, tier)
        cluster.run_for(0.2)
        assert len(list_preempted(streams)) == count
