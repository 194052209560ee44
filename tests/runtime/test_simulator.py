import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import STORE_TIMEOUT_S, Transaction
from orbitmesh.runtime.simulator.impairments import Impairments
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.scenario.loading import load_scenario
from tests.support.probe_nodes import ProbeSimulation

LINK = ("sat-00-00", "sat-00-01")


@pytest.fixture
def simulation(tiny_model):
    return ProbeSimulation(tiny_model)


def schedule_fault(simulation, time, action, duration_s, **targets):
    simulation.call_at(time, simulation.inject_fault, Fault(action=action, duration_s=duration_s, **targets))


@pytest.mark.parametrize(
    ("action", "targets", "expected_reverse_frames", "is_detected"),
    [
        ("cut", {"links": [LINK]}, [b"after"], True),
        ("drop", {"links": [LINK]}, [b"in flight", b"during", b"after"], False),
        ("isolate", {"nodes": [LINK[1]]}, [b"in flight", b"after"], False),
    ],
)
def test_link_faults_lose_frames_until_they_end(
    simulation, action, targets, expected_reverse_frames, is_detected
):
    schedule_fault(simulation, 1, action, 2, **targets)
    for time, frame in ((0.999, b"in flight"), (2, b"during"), (4, b"after")):
        simulation.send_frame(time, 0, 1, frame)
        simulation.send_frame(time, 1, 0, frame)
    simulation.run_until(5)
    assert simulation.get_frames(1) == [b"after"]
    assert simulation.get_frames(0) == expected_reverse_frames
    changes = [
        (time, is_up) for time, neighbor, is_up in simulation.get_node(0).link_changes if neighbor == 1
    ]
    assert changes == ([(0, True), (1.01, False), (3.01, True)] if is_detected else [(0, True)])


def test_paused_node_handles_its_events_in_order_when_the_last_pause_ends(simulation):
    node = simulation.get_node(1)
    node.environment.call_at(2, node.record_callback, "timer")
    canceled_timer = node.environment.call_at(2.7, node.record_callback, "canceled")
    node.environment.call_at(2.6, canceled_timer.cancel)
    schedule_fault(simulation, 1, "pause", 2, nodes=[LINK[1]])
    schedule_fault(simulation, 2, "pause", 2, nodes=[LINK[1]])
    simulation.send_frame(1.5, 0, 1, b"buffered")
    simulation.call_at(2.5, simulation.call_node, 1, node.record_callback, "call")
    simulation.run_until(5)
    assert node.callbacks == [(4, "timer"), (4, "call")]
    assert node.frames == [(4, 0, b"buffered")]


@pytest.mark.parametrize("action", ["kill", "wipe"])
def test_restarted_node_keeps_only_its_disk(simulation, action):
    node, exits = simulation.get_node(1), []
    node.environment.disk.write_file("name", b"data")
    node.environment.call_at(4, node.record_callback, "timer")
    node.status["migrated_bytes"] = 100
    simulation.subscribe_node_exits(exits.append)
    schedule_fault(simulation, 1, action, 2, nodes=[LINK[1]])
    simulation.send_frame(2, 0, 1, b"lost")
    simulation.run_until(2.5)
    assert (simulation.get_node(1), exits) == (None, [1])
    simulation.run_until(5)
    restarted = simulation.get_node(1)
    restarted.status["migrated_bytes"] = 20
    assert (node.callbacks, restarted.frames) == ([], [])
    assert restarted.environment.disk.read_file("name") == (b"data" if action == "kill" else None)
    assert simulation.get_status()["migrated_bytes"] == 120


@pytest.mark.parametrize(
    ("action", "name"),
    [("kill", "store-0"), ("pause", "store-0"), ("isolate", "store-0"), ("isolate", "station-00")],
)
def test_store_request_times_out_exactly_once(simulation, action, name):
    station = simulation.get_node(simulation.context.nodes.stations[0])
    simulation.inject_fault(Fault(action=action, nodes=[name], duration_s=5))
    station.environment.request_store([Transaction()], station.record_callback)
    simulation.run_until(10)
    assert station.callbacks == [(STORE_TIMEOUT_S, None)]


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        (Fault(action="wipe", nodes=["store-0"]), "no replica"),
        (Fault(action="kill", nodes=["store-1"]), "only the embedded"),
        (Fault(action="kill", nodes=["sat-99-99"]), "does not exist"),
        (Fault(action="cut", links=[("sat-00-00", "sat-00-02")]), "no link ever joins"),
    ],
)
def test_impossible_fault_is_refused(simulation, fault, message):
    with pytest.raises(UsageError, match=message):
        simulation.inject_fault(fault)
    assert simulation.get_status()["faults"] == []


def test_impairments_duplicate_reorder_and_truncate(tiny_model):
    impairments = Impairments(
        duplication_probability=0.2, reordering_probability=0.2, truncation_probability=0.2
    )
    simulation = ProbeSimulation(tiny_model, impairments=impairments)
    for index in range(500):
        simulation.send_frame(index / 1000, 0, 1, b"%03d" % index)
    simulation.run_until(2)
    frames = simulation.get_frames(1)
    complete_frames = [frame for frame in frames if len(frame) == 3]
    assert len(frames) == pytest.approx(600, abs=30)
    assert len(frames) - len(complete_frames) == pytest.approx(100, abs=30)
    first_arrivals = list(dict.fromkeys(complete_frames))
    assert first_arrivals != sorted(first_arrivals)


def test_skewed_clocks_differ_and_their_timers_are_never_early(tiny_model):
    simulation = ProbeSimulation(tiny_model, impairments=Impairments(max_clock_skew_s=100))
    nodes = [simulation.get_node(node) for node in range(48)]
    assert len({node.environment.now for node in nodes}) == 48
    for node in nodes:
        for deadline in (node.environment.now + index * 0.1 for index in range(1, 20)):
            node.environment.call_at(deadline, node.record_callback, deadline)
    simulation.run_until(2)
    errors_s = [time - deadline for node in nodes for time, deadline in node.callbacks]
    assert len(errors_s) == 48 * 19
    assert 0 <= min(errors_s) <= max(errors_s) < 1e-8


def test_one_seed_gives_one_result(tiny_model):
    def run_simulation(seed):
        simulation = Simulation(load_scenario("small"), tiny_model, seed=seed)
        schedule_fault(simulation, 5, "wipe", 1, nodes=[LINK[0]])
        simulation.run_until(20)
        return simulation.get_status(), simulation.get_plans()

    status, plans = run_simulation(1)
    assert (status, plans) == run_simulation(1)
    assert status != run_simulation(2)[0]
    assert sum(node.get("leader", False) for node in status["nodes"]) == 1
    assert status["epoch"] == max(plan["epoch"] for plan in plans if plan["current"])
