"""Repairs, drains and rollouts count failed, drained and switching satellites before they close a lane."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace

from orbitmesh.controller.rollout import RESUME_GRACE_PERIOD_S
from orbitmesh.emulation.faults import FaultRecord
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.protocol.lane_records import LaneRecord
from orbitmesh.runtime.launcher.admin import drains
from tests.control.test_drains import set_drained_nodes
from tests.control.test_rollouts import LAYOUTS, SMALL_BLOCKS, get_progress, wait_for_end, wait_for_phase
from tests.support.control_cluster import SPARE, ControlCluster, create_lane_plan, replace_satellite
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import RELIABLE_LINKS, start_mesh

FOUR_PLANES = ("constellation.plane_count=4", "constellation.raan_spread_deg=20")


def start_control_plane(checkpoint, *overrides):
    return ControlCluster(checkpoint, [*FOUR_PLANES, *RELIABLE_LINKS, *(overrides or SMALL_BLOCKS)])


def list_idle_satellites(cluster):
    return set(cluster.nodes.satellites).difference(*(plan.satellite_blocks for plan in cluster.initial_plan))


def assert_lane_stays_open(cluster, lane, duration_s):
    for _ in range(2 * duration_s):
        cluster.run_for(0.5)
        assert cluster.get_record(lane).phase in ("serving", "preparing", "retiring")


@pytest.mark.parametrize("failure_delay_s", [0, 6], ids=["before", "while emptying"])
def test_rollout_keeps_the_only_working_lane(tiny_model, next_model, failure_delay_s):
    cluster = start_control_plane(tiny_model)
    epochs_in_use = cluster.deployment.epochs_in_use[cluster.nodes.stations[0]]
    epochs_in_use.add((0, 1))
    cluster.deploy_model(next_model)
    cluster.run_for(failure_delay_s)
    cluster.inject("kill", cluster.initial_plan[1].stages[0].members)
    cluster.run_for(failure_delay_s)
    epochs_in_use.clear()
    cluster.wait_for_phase("switching", 150)
    other = cluster.get_record(1).plan
    assert other.model != FIRST_MODEL and cluster.is_lane_ready(other)
    wait_for_end(cluster)


def test_lane_returns_home_during_a_rollout_that_needs_it(tiny_model, next_model):
    cluster = start_control_plane(tiny_model)
    set_drained_nodes(cluster, list_idle_satellites(cluster))
    cluster.inject("kill", [16], 60)
    cluster.wait_for_phase("preparing", 55)
    cluster.deploy_model(next_model)
    cluster.wait_for_phase("retiring", 30)
    assert cluster.get_record().plan.stage_indexes.keys() & cluster.initial_plan[1].stage_indexes.keys()
    wait_for_end(cluster)


def test_repair_during_a_rollout_gives_no_satellite_two_models(tiny_model, next_model):
    cluster = start_control_plane(tiny_model)
    set_drained_nodes(cluster, list_idle_satellites(cluster))
    cluster.deployment.epochs_in_use[cluster.nodes.stations[0]].add((1, 1))
    cluster.deploy_model(next_model)
    cluster.wait_for_phase("emptying", 60, lane=1)
    cluster.inject("kill", [16])
    cluster.wait_until(lambda: 16 not in cluster.get_record().plan.satellite_blocks, 70)
    assert cluster.get_record().plan.satellite_blocks.keys() == {8, 9, 17}


def test_repair_avoids_drained_satellites(tiny_model):
    cluster = start_control_plane(tiny_model)
    drained = set(cluster.nodes.satellites).difference(cluster.initial_plan[0].satellite_blocks, [SPARE + 4])
    set_drained_nodes(cluster, drained)
    cluster.inject("kill", [16])
    cluster.wait_until(lambda: 16 not in cluster.get_record().plan.satellite_blocks, 70)
    assert cluster.get_record().plan.stages[0].members == (8, SPARE + 4)


def test_migration_that_does_not_fit_keeps_the_only_open_lane(tiny_model):
    cluster = start_control_plane(tiny_model, "cost_model.hidden_size=1024", "board.weight_memory_mb=120")
    set_drained_nodes(cluster, [10])
    cluster.propose_lane(create_lane_plan(0, [(9, 16), (8, 17)]))
    assert_lane_stays_open(cluster, 0, 5)
    set_drained_nodes(cluster, [], revision=2)
    cluster.wait_for_phase("draining", 4)


def test_drain_is_refused_if_no_other_lane_or_station_works(tiny_model):
    cluster = start_control_plane(tiny_model)
    (first, second), stations = cluster.initial_plan, cluster.nodes.stations

    def check_drain(record, failed, drained):
        records = [record, LaneRecord(second)]
        drains.check_drain(records, cluster.nodes, frozenset(failed), frozenset(), frozenset(drained))

    check_drain(LaneRecord(first), [8], [10])
    check_drain(LaneRecord(first), [8, 16, 10, 18], [10])
    for record, failed, drained in [
        (LaneRecord(first, "switching", replace(first, model="next")), [], [10]),
        (LaneRecord(first, "replacing", first), [], [10]),
        (LaneRecord(first, "preparing", replace_satellite(first, 16, SPARE)), [], [10, SPARE]),
        (LaneRecord(first), [8, 16], [10]),
        (LaneRecord(first), stations[1:], stations[:1]),
    ]:
        with pytest.raises(UsageError, match="the drain would leave no"):
            check_drain(record, failed, drained)


def test_drain_counts_a_fetching_satellite_as_failed_only_if_its_committed_plan_lacks_blocks(tiny_model):
    cluster = start_control_plane(tiny_model)
    members = [stage.members for stage in cluster.initial_plan[0].stages]
    cluster.propose_lane(create_lane_plan(0, members[::-1]))
    satellites = cluster.initial_plan[0].satellite_blocks
    cluster.wait_until(
        lambda: all(cluster.get_inventory(node).get_status()["missing_block_count"] for node in satellites),
        10,
    )
    host = MagicMock()
    host.deployment.context, host.get_time.return_value = cluster.context, cluster.now
    host.get_node_statuses.return_value = {
        node: MagicMock(state="running", report=MagicMock(details=cluster.get_inventory(node).get_status()))
        for node in satellites
    }
    store = AsyncMock(**{"execute.return_value": [MagicMock(values={})]})

    def drain_other_lane(record):
        host.plans.keys.decode_records.return_value = {0: record, 1: cluster.get_record(1)}
        check_service = drains.Drains(host, MagicMock(), store)._check_remaining_service
        asyncio.run(check_service(frozenset(), frozenset([10]), is_shutdown=False))

    record = cluster.get_record(0)
    assert record.phase == "preparing"
    drain_other_lane(record)
    with pytest.raises(UsageError, match="no lane in service"):
        drain_other_lane(LaneRecord(max(record.live_plans, key=lambda plan: plan.epoch)))


@pytest.mark.parametrize("case", ["nodes", "links", "drop", "station", "partition"])
def test_drain_counts_nodes_without_a_route_as_failed(tiny_model, case):
    """Lane 0 has the satellites 8, 9, 16 and 17, and lane 1 has 10."""
    cluster = start_control_plane(tiny_model)
    context, (first_station, *other_stations) = cluster.context, cluster.nodes.stations
    scheduled = list(map(tuple, context.contact_plan.list_scheduled_links(cluster.now).tolist()))
    stage_links = [link for link in scheduled if {8, 16}.intersection(link)]
    uplink = next(satellite for station, satellite in scheduled if station == first_station)
    uplink_links = [link for link in scheduled if uplink in link and first_station not in link]
    action, nodes, links, drained = {
        "nodes": ("cut", [8, 16], [], [10]),
        "links": ("cut", [], stage_links, [10]),
        "drop": ("drop", [], stage_links, [10]),
        "station": ("cut", [first_station], [], other_stations),
        "partition": ("cut", [], uplink_links, other_stations),
    }[case]
    if case == "partition":
        links += [link for link in scheduled if link[0] == first_station and link[1] != uplink]
    host = MagicMock(**{"get_time.return_value": cluster.now, "deployment.context": context})
    host.get_node_statuses.return_value = {}
    host.plans.keys.decode_records.return_value = {lane: cluster.get_record(lane) for lane in range(2)}
    store = AsyncMock(**{"execute.return_value": [MagicMock(values={})]})
    check_service = drains.Drains(host, MagicMock(), store)._check_remaining_service
    asyncio.run(check_service(frozenset(), frozenset(drained), is_shutdown=False))
    fault = FaultRecord("id", action, frozenset(nodes).union(*links), frozenset(links), 0.0, 1e9)
    host.local_host.faults.records = {"id": fault}
    with pytest.raises(UsageError, match="no station" if case == "station" else "no lane"):
        asyncio.run(check_service(frozenset(), frozenset(drained), is_shutdown=False))


def test_grace_period_restarts_when_a_leader_regains_its_lease(tiny_model, next_model):
    cluster = start_control_plane(tiny_model)
    cluster.deploy_model(next_model)
    cluster.wait_for_phase("emptying", 60, lane=1)
    cluster.run_for(5)
    cluster.inject("kill", set(cluster.nodes.controllers).difference(cluster.get_leaders()))
    cluster.inject("kill", cluster.nodes.stores[:1], RESUME_GRACE_PERIOD_S)
    cluster.run_for(10)
    epochs_in_use = cluster.deployment.epochs_in_use[cluster.nodes.stations[0]]
    epochs_in_use.add((1, 1))
    cluster.run_for(RESUME_GRACE_PERIOD_S - 12)
    epochs_in_use.clear()
    cluster.run_for(RESUME_GRACE_PERIOD_S - 1)
    assert cluster.get_record(1).phase == "emptying"
    wait_for_end(cluster)


@LAYOUTS
def test_stream_keeps_its_model_beside_a_drained_lane(tiny_model, next_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides, *FOUR_PLANES)
    stream = open_stream(cluster, create_token_ids(5), 2000, return_trace=False)
    stream.wait_for_tokens(1)
    cluster.inject("kill", [stream.station], 1)
    set_drained_nodes(cluster, cluster.initial_plan[-1].satellite_blocks)
    cluster.deploy_model(next_model)
    last_lane = cluster.initial_plan[-2]
    station = cluster.get_node(cluster.nodes.stations[1])
    cluster.wait_until(lambda: last_lane.lane in station._generator._directory.rollout_phases, 200)
    cluster.run_for(5)
    stream = stream.resume(1)
    cluster.run_for(3)
    assert stream.error is None and len(stream.tokens) > 3

    # A drain of that lane refuses the resumes, which still count as use of the model.
    cluster.inject("kill", [stream.station], 1)
    set_drained_nodes(cluster, last_lane.satellite_blocks, revision=2)
    for _ in range(4):
        stream = stream.resume(0)
        cluster.run_for(RESUME_GRACE_PERIOD_S / 2)
        assert stream.error.code == "no_lane_available"


@LAYOUTS
def test_new_streams_avoid_the_model_whose_lanes_are_lost(tiny_model, next_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides, *FOUR_PLANES)
    cluster.deploy_model(next_model)
    wait_for_phase(cluster, "switching")
    first, second = cluster.initial_plan[:2]
    cluster.inject("kill", [*first.stages[0].members, second.stages[0].members[0]])
    cluster.run_for(22)
    assert get_progress(cluster)["switched_lane_count"] == 1
    streams = []
    for index in range(len(cluster.initial_plan)):
        streams.append(open_stream(cluster, create_token_ids(5, index), 25, 1))
        cluster.run_for(0.2)
    for stream in streams:
        stream.check_reply()
        assert stream.request.model == FIRST_MODEL


@LAYOUTS
def test_rollout_replaces_a_lost_model(tiny_model, next_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides, *FOUR_PLANES)
    cluster.deploy_model(next_model)
    wait_for_end(cluster)
    del cluster.context.models._catalogs[next_model.identity.weights_digest]
    cluster.inject("kill", range(cluster.nodes.stores.start), 1)
    cluster.run_for(20)
    cluster.deploy_model(tiny_model)
    wait_for_end(cluster)
    stream = open_stream(cluster, create_token_ids(5), 5)
    stream.check_reply()
    assert stream.request.model == FIRST_MODEL


def test_drain_is_refused_if_it_closes_the_last_lane_of_a_model(tiny_model):
    cluster = start_control_plane(tiny_model)
    first, second = cluster.initial_plan
    switched = LaneRecord(replace(first, model="next"))

    def check_drain(record, failed, drained, **options):
        records = [switched, record]
        drains.check_drain(
            records, cluster.nodes, frozenset(failed), frozenset(), frozenset(drained), **options
        )

    for record in (LaneRecord(second), LaneRecord(second, "emptying", replace(second, model="next"))):
        for satellite in (10, 8):
            with pytest.raises(UsageError, match=r"the drain would (close the last|leave no) lane"):
                check_drain(record, [], [satellite])
        check_drain(record, [], cluster.nodes.stations[:1])
        check_drain(record, [10, 18], [10])
        check_drain(record, [], [10], is_shutdown=True)
    check_drain(LaneRecord(second, "switching", replace(second, model="next")), [], [10])
