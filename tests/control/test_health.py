"""Reports: failure detection, activation counts, and the plans that follow from them."""

from unittest.mock import Mock

import numpy as np
import pytest

from orbitmesh.controller.activations import HALF_LIFE_S, MIN_POSITION_COUNT, ActivationHistory
from orbitmesh.controller.fleet import OUTAGE_TIMEOUT_S, SATELLITE_TIMEOUT_S, Fleet
from orbitmesh.protocol.control_messages import SatelliteReport, StationReport
from orbitmesh.satellite.weights.activations import MAX_REPORT_BYTES, ActivationCounter
from tests.support.control_cluster import ControlCluster


def create_gates(experts: list[int], position_count: int) -> np.ndarray:
    gates = np.zeros((position_count, 8), np.float32)
    gates[:, experts] = 0.5
    return gates


def test_only_a_long_silence_fails_a_satellite(cluster):
    cluster.inject("kill", [16], 60)
    cluster.inject("kill", cluster.nodes.stations[:1])
    cluster.call_at(cluster.now + 14, cluster.inject, "isolate", range(32, 40), 10)
    failed_names = set()
    for _ in range(58):
        cluster.run_for(1)
        failed_names.update(cluster.get_leader_status()["failed_satellites"])
    assert failed_names == {cluster.nodes.get_name(16)}
    cluster.wait_until(lambda: not cluster.get_leader_status()["failed_satellites"], 20)


def test_outage_of_all_stations_fails_no_satellite(cluster):
    cluster.inject("kill", cluster.nodes.stations, 50)
    for _ in range(60):
        cluster.run_for(1)
        assert not cluster.get_leader_status()["failed_satellites"]


def test_activation_counts_reach_every_controller_once(cluster):
    cluster.get_inventory(16).count_activations(1, create_gates([2, 5], 3))
    cluster.get_inventory(18).count_activations(1, create_gates([2, 7], 1))
    cluster.run_for(35)
    for controller in cluster.nodes.controllers:
        activations = cluster.get_node(controller).get_status()["activations"]
        assert activations[:2] == [[0] * 8, [0, 0, 4, 0, 0, 3, 0, 1]]


def test_old_counts_decay_to_a_usable_sample(tiny_model):
    counter, history = ActivationCounter(), ActivationHistory(tiny_model.config.shape)
    counter.count_activations(0, create_gates([1, 4], 100_000))
    history.add_counts(counter.flush_counts())
    history.decay_counts(HALF_LIFE_S)
    assert history.get_counts()[0, 1, 4] == 50_000
    for _ in range(1000):
        history.decay_counts(1)
    assert 0.9 * MIN_POSITION_COUNT < history.get_counts()[0, 1, 4] <= MIN_POSITION_COUNT


def test_planner_replaces_a_failed_member_and_leaves_other_lanes(tiny_model):
    cluster = ControlCluster(tiny_model, is_planned=True)
    member = cluster.initial_plan[0].stages[0].members[0]
    cluster.inject("kill", [member])
    cluster.wait_until(lambda: member not in cluster.get_record().plan.satellite_blocks, 120)
    assert cluster.is_lane_ready(cluster.get_record().plan)


def test_outage_of_several_planes_starts_no_repair_for_minutes(tiny_model):
    cluster = ControlCluster(tiny_model, is_planned=True)
    cluster.inject("isolate", range(16), 70)
    cluster.run_for(100)
    assert cluster.get_leader_status()["epoch"] == 1
    cluster.inject("kill", range(16))
    cluster.run_for(OUTAGE_TIMEOUT_S + 5)
    assert len(cluster.get_leader_status()["failed_satellites"]) >= 16


def find_failed_satellites(context, lost_satellites, report_times):
    """Run until the first timeout. Satellites outside report_times report every second."""
    fleet = Fleet(context, None)
    for second in range(int(SATELLITE_TIMEOUT_S)):
        for satellite in set(context.nodes.satellites) - set(lost_satellites):
            if second in report_times.get(satellite, [second]):
                fleet.record_satellite_report(Mock(SatelliteReport, satellite=satellite, lanes={}))
        fleet.record_station_report(context.nodes.stations[0], Mock(StationReport, has_uplink=True))
        fleet.advance_time(1)
    return fleet.failed_satellites


@pytest.mark.parametrize(
    "report_times", [{8: (0, 15, 43)}, {8: (0, 5, 43)}, dict.fromkeys([*range(8, 15), 40], (0, 5))]
)
def test_late_reports_do_not_postpone_the_failure_of_a_lost_plane(cluster, report_times):
    assert find_failed_satellites(cluster.context, range(8), report_times) == set(range(8))


@pytest.mark.parametrize("satellites", [range(16), range(4, 13), [*range(15), 20, 21]])
def test_silence_beyond_one_plane_is_an_outage(cluster, satellites):
    assert not find_failed_satellites(cluster.context, satellites, {})


def test_reports_of_activations_are_bounded_and_checked(tiny_model):
    counter, history = ActivationCounter(), ActivationHistory(tiny_model.config.shape)
    for layer in range(4):
        counter.count_activations(layer, create_gates([1, 4], 100_000))
    choices = counter.flush_counts()
    assert sum(map(len, choices.values())) == MAX_REPORT_BYTES
    assert not history.add_counts(choices | {3: b"\xff"})
    assert not history.add_counts(choices | {4: choices[0]})
    assert not history.get_counts().any()
