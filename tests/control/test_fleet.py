"""The nodes follow the record of added and retired satellites, in virtual time."""

import msgspec
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.fleet import FLEET_KEY, FleetRecord
from orbitmesh.protocol.lane_records import LaneRecord, add_checksums
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.launcher.admin.retirement_check import check_retirement
from tests.control.test_drains import LANES, count_draining_streams, set_drained_nodes
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import SLICED_BANDS, start_mesh

LAYOUTS = pytest.mark.parametrize("overrides", [LANES, SLICED_BANDS], ids=["lanes", "bands"])


def set_membership(cluster, revision, membership, satellites):
    """Do what the launchers do, and return once the stations have read the record."""
    record = FleetRecord(revision, dict.fromkeys(map(cluster.nodes.get_name, satellites), membership))
    cluster.store.execute([Transaction(writes=add_checksums({FLEET_KEY: msgspec.msgpack.encode(record)}))])
    stations = cluster.nodes.stations
    cluster.wait_until(
        lambda: cluster.sum_statuses("fleet_revision", stations) == revision * len(stations), 3
    )


def start_dead_satellites(cluster, satellites):
    cluster._faults.dead_satellites = frozenset()
    cluster.inject("wipe", satellites, 0.1)


def has_all_blocks(cluster, satellites):
    statuses = cluster.get_statuses(satellites).values()
    named = set().union(*(plan.satellite_blocks for plan in cluster.get_current_plan()))
    is_complete = all(item["epochs"] and not item["incomplete_epochs"] for item in statuses)
    return len(statuses) == len(satellites) and named.issuperset(satellites) and is_complete


def list_unaware_satellites(cluster, revision):
    statuses = cluster.get_statuses(cluster.nodes.satellites)
    return [node for node, status in statuses.items() if status["fleet_revision"] != revision]


@LAYOUTS
def test_added_satellite_fetches_its_blocks_and_then_serves(tiny_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides, 'constellation.dead_satellites=["sat-00-01"]')
    set_membership(cluster, 1, "joining", [1])
    start_dead_satellites(cluster, [1])
    stream = open_stream(cluster, create_token_ids(5), 20)
    cluster.wait_until(lambda: has_all_blocks(cluster, [1]), 60)
    stream.check_reply()
    status = cluster.get_node(1).get_status()
    assert status["migrated_bytes"] >= status["weight_bytes"] > 0
    assert not list_unaware_satellites(cluster, 1)

    (plan,) = (plan for plan in cluster.get_current_plan() if 1 in plan.stage_indexes)
    kept = set(plan.satellite_blocks)
    if plan.decode_mode == "band":
        kept = {member for stage in plan.stages for member in stage.members[:2]}
    set_membership(cluster, 2, "added", [1])
    set_drained_nodes(cluster, set(cluster.nodes.satellites) - kept)
    cluster.run_for(1)
    stream = open_stream(cluster, create_token_ids(5, 1), 3)
    stream.check_reply()
    assert 1 in stream.get_satellites()

    cluster.inject("kill", [1, 20], 0.1)
    cluster.run_for(2)
    assert not list_unaware_satellites(cluster, 2)


def test_band_gives_a_joining_satellite_no_stream(tiny_model):
    cluster = start_mesh(tiny_model, None, *SLICED_BANDS)
    stream = open_stream(cluster, create_token_ids(5), 3)
    stream.check_reply()
    set_membership(cluster, 1, "joining", joining := stream.get_satellites())
    cluster.run_for(1)
    stream = open_stream(cluster, create_token_ids(5), 3)
    stream.check_reply()
    assert joining.isdisjoint(stream.get_satellites())


@LAYOUTS
def test_retired_satellite_stops_without_a_loss_and_its_lane_returns(tiny_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides)
    stream = open_stream(cluster, create_token_ids(20), 150)
    stream.wait_for_tokens(3)
    satellite = min(stream.get_satellites())
    set_membership(cluster, 1, "retiring", [satellite])
    cluster.wait_until(lambda: not count_draining_streams(cluster), 10)
    set_membership(cluster, 2, "retired", [satellite])
    cluster.run_for(1)
    cluster.inject("kill", [satellite])
    assert stream.end_time is None and not list_unaware_satellites(cluster, 2)
    stream.check_reply()
    assert stream.get_max_gap() < 1
    station = cluster.get_node(cluster.nodes.stations[0])
    cluster.wait_until(lambda: not station.get_status()["draining_lanes"], 20)
    if cluster.initial_plan[0].decode_mode == "band":
        assert cluster.sum_statuses("silent_neighbor_count", cluster.nodes.satellites) == 0
    else:
        assert all(satellite not in plan.satellite_blocks for plan in cluster.get_current_plan())


def test_retirement_that_cuts_the_lanes_off_from_the_stations_is_refused(tiny_model):
    cluster = start_mesh(tiny_model, None, *SLICED_BANDS)
    records = list(map(LaneRecord, cluster.initial_plan))
    fleet, none = FleetRecord().get_state(cluster.nodes), frozenset()

    def check_leaving(satellites):
        check_retirement(records, cluster.context, cluster.now, fleet, none, none, frozenset(satellites))

    check_leaving(range(8, 16))
    kept = {member for stage in cluster.initial_plan[0].stages for member in stage.members[:2]}
    with pytest.raises(UsageError, match="no station a route to a lane"):
        check_leaving(set(cluster.nodes.satellites) - kept)
    with pytest.raises(UsageError, match="no lane in service"):
        check_leaving(cluster.nodes.satellites)
