"""Stops on three satellites with real drivers, whose wait loops run them without the interpreter."""

import numpy as np
import pytest

from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.prefill_messages import PrefillChunk, PrefillPlan, PromptRank
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.satellite.bands.prefill.stop_compute import StopComputer
from orbitmesh.scenario.loading import load_scenario
from tests.support.driver_turns import DriverTurns, remove_nondeterminism
from tests.support.group_steps import BAND_SETTINGS
from tests.support.mesh_cluster import RELIABLE_LINKS

CHUNK_COUNT = 16
RUN_IDS = (1, 2)
FIRST_TASK, END_TASK = 4, 8
DURATION_S = 1.2


def list_events(members):
    """Return (delay, sender, receiver, message). The first stop's output is relayed. Run 2 preempts."""
    first, source, second = members
    workers = (*[source] * FIRST_TASK, first, *[second] * 3, *[source] * 8)
    plan, random, events = PrefillPlan(1, workers, 1, PromptRank()), np.random.default_rng(0), []
    for run_id in RUN_IDS:
        request = HoldRows(run_id, 1, f"stream-{run_id}", "", (300,) * 20, 24, True, False, (), None, plan)
        events += [(0.001, node, node, request) for node in (first, second)]
        for position in range(CHUNK_COUNT):
            states = random.integers(-(2**30), 2**30, 64).tobytes()
            chunk = PrefillChunk(run_id, 1, position, position + 1, FIRST_TASK, 2.0 - run_id, states=states)
            events.append((0.01 + 0.003 * run_id + 0.036 * position, source, first, chunk))
    return events


def record_outputs(node):
    outputs = []

    def record_output(_sender, chunk):
        outputs.append((node.network._environment.now, chunk))

    node.network.subscribe(PrefillChunk, record_output)
    return outputs


def test_loop_runs_stops_at_the_simulated_times_without_the_interpreter(tiny_model, monkeypatch):
    remove_nondeterminism(monkeypatch)
    scenario = load_scenario("small", [*BAND_SETTINGS, *RELIABLE_LINKS])
    deployment = create_deployment(scenario, tiny_model, "mesh")
    members = deployment.initial_plan[0].stages[0].members[:3]
    turns, computed_tasks, sent_tasks = DriverTurns(deployment, members, 0.002), [], []
    nodes = {node: driver.environment.node for node, driver in turns.drivers.items()}
    turns.run_for(0.02)
    start_time, outputs = turns.time, record_outputs(nodes[members[1]])
    for delay_s, sender, receiver, message in list_events(members):
        send = nodes[sender].network.send
        turns.drivers[sender].environment.call_at(start_time + delay_s, send, receiver, message)
    for node in nodes.values():
        node.network.send_observer = lambda _, message: sent_tasks.append(getattr(message, "task", 0))
    compute_stop = StopComputer.compute_stop

    def record_task(computer, run, chunk, end_task):
        computed_tasks.append(chunk.task)
        return compute_stop(computer, run, chunk, end_task)

    with monkeypatch.context() as patch:
        patch.setattr(StopComputer, "compute_stop", record_task)
        turns.run_for(DURATION_S)

    simulation = Simulation(scenario, tiny_model, deployment=deployment, check_pieces=False, take_loans=False)
    expected = record_outputs(simulation.get_node(members[1]))
    for delay_s, sender, receiver, message in list_events(members):
        send = simulation.get_node(sender).network.send
        simulation.call_at(start_time + delay_s, simulation.call_node, sender, send, receiver, message)
    simulation.run_until(start_time + DURATION_S)

    assert [chunk.task for _, chunk in expected] == [END_TASK] * CHUNK_COUNT * len(RUN_IDS)
    assert [chunk for _, chunk in outputs] == [chunk for _, chunk in expected]
    # An acknowledgement or a report ahead of a frame takes a few microseconds.
    assert [time for time, _ in outputs] == pytest.approx([time for time, _ in expected], abs=2e-5)
    assert len(computed_tasks) <= 3 * len(RUN_IDS)
    assert sum(task > FIRST_TASK for task in sent_tasks) < 0.25 * 2 * len(expected)
