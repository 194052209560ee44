"""A pair with real drivers, one of whose processes is late while the other runs further events."""

import pytest

from orbitmesh.protocol.decode_messages import GroupHandoff, Lane, Route
from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.scenario.loading import load_scenario
from tests.support.driver_turns import DriverTurns, remove_nondeterminism
from tests.support.group_steps import BAND_SETTINGS
from tests.support.mesh_cluster import RELIABLE_LINKS

TURN_S = 0.001


@pytest.fixture
def deployment(tiny_model, monkeypatch):
    remove_nondeterminism(monkeypatch)
    return create_deployment(load_scenario("small", [*BAND_SETTINGS, *RELIABLE_LINKS]), tiny_model, "mesh")


def run_first_stage(deployment, stall_s, frame_count=0):
    """Return the stage's duration and its output state.

    In the second step, the upper member stalls for stall_s, and the lower one sends it frame_count frames.
    """
    plan = deployment.initial_plan[0]
    groups = tuple(stage.members[:2] for stage in plan.stages)
    lower, upper = groups[0]
    turns, handoffs = DriverTurns(deployment, groups[0], TURN_S), []
    route = Route(0, 0, Lane(1, 0, groups, ((), ()), (0, 0)), plan.epoch, plan.digest, groups, 0.0)
    layers = tuple(plan.get_attention_layers(plan.stages[0]))
    turns.run_for(0.02)
    start_time = turns.time
    for node, driver in turns.drivers.items():
        environment, network = driver.environment, driver.environment.node.network

        def record_message(_receiver, message, environment=environment):
            if isinstance(message, GroupHandoff) and message.step:
                handoffs.append((environment.now - start_time, message.state))

        network.send_observer = record_message
        request = HoldRows(1, 1, "stream", "", (300,), 8, True, False, layers, None, None)
        handoff = GroupHandoff(1, route, 1, 0, 300, 0, b"", 0.0, None)
        environment.call_at(start_time + 0.001, network.send, node, request)
        environment.call_at(start_time + 0.002, network.send, node, handoff)
    turns.run_for(0.015)
    environment = turns.drivers[lower].environment
    for index in range(frame_count):
        time = turns.time + stall_s * (index + 0.5) / frame_count
        environment.call_at(time, environment.node.network.send, upper, RowsReply(index, 0, b""))
    turns.run_for(stall_s, [lower])
    for _ in range(4):  # Each turn allows one more step.
        for node in (upper, lower):
            turns.run_turn(node, turns.time)
    turns.run_for(0.15)
    assert len(handoffs) == 2 and handoffs[0][1] == handoffs[1][1]
    return max(handoffs)


@pytest.mark.parametrize("frame_count", [0, 5])
def test_pass_catches_up_after_a_stall_within_its_stage(deployment, frame_count):
    expected_s, expected_state = run_first_stage(deployment, 0.0)
    duration_s, state = run_first_stage(deployment, expected_s - 0.018, frame_count)
    assert state == expected_state
    assert duration_s == pytest.approx(expected_s, abs=2e-5)


def test_stage_that_ends_during_a_stall_is_handed_off_after_it(deployment):
    expected_s, expected_state = run_first_stage(deployment, 0.0)
    duration_s, state = run_first_stage(deployment, expected_s)
    assert state == expected_state
    assert duration_s == pytest.approx(0.015 + expected_s, abs=TURN_S)
