import pytest

from tests.support.probe_nodes import ProbeSimulation

ONE_SECOND_WORK = (50e9, 0.0)


@pytest.fixture
def simulation(tiny_model):
    return ProbeSimulation(tiny_model, "board.gflops=50", "board.memory_bandwidth_gb_s=10")


def submit_operation(simulation, name, priority, work=ONE_SECOND_WORK):
    node = simulation.get_node(0)
    node.environment.advance_time(simulation.now)
    return node.environment.run_operation(work, priority, node.record_callback, name)


def get_completions(simulation):
    simulation.run_until(60)
    return [(round(time, 9), name) for time, name in simulation.get_node(0).callbacks]


def test_operation_takes_the_longer_of_compute_and_memory_time(simulation):
    submit_operation(simulation, "compute", 0, (50e9, 5e9))
    submit_operation(simulation, "memory", 0, (50e9, 30e9))
    assert get_completions(simulation) == [(1.0, "compute"), (4.0, "memory")]


def test_lower_priority_value_preempts_and_the_remainder_resumes_first(simulation):
    submit_operation(simulation, "first", 5)
    submit_operation(simulation, "second", 5)
    simulation.run_until(0.25)
    submit_operation(simulation, "urgent", 1)
    assert get_completions(simulation) == [(1.25, "urgent"), (2.0, "first"), (3.0, "second")]


def test_canceled_operations_release_the_board(simulation):
    running, waiting = submit_operation(simulation, "running", 0), submit_operation(simulation, "waiting", 0)
    submit_operation(simulation, "last", 0)
    simulation.call_at(0.5, simulation.call_node, 0, waiting.cancel)
    simulation.call_at(0.5, simulation.call_node, 0, running.cancel)
    assert get_completions(simulation) == [(1.5, "last")]


def test_operation_from_a_callback_waits_behind_a_more_urgent_one(simulation):
    environment = simulation.get_node(0).environment
    environment.run_operation(ONE_SECOND_WORK, 0, submit_operation, simulation, "nested", 2)
    submit_operation(simulation, "waiting", 1)
    assert get_completions(simulation) == [(2.0, "waiting"), (3.0, "nested")]


def test_utilization_follows_the_recent_busy_share(simulation):
    for second in range(0, 60, 2):
        simulation.call_at(second, submit_operation, simulation, "periodic", 0, (25e9, 0.0))
    simulation.run_until(59.25)
    entry = simulation.get_status()["nodes"][0]
    assert (entry["utilization"], entry["busy_s"]) == (pytest.approx(0.25, abs=0.02), pytest.approx(15))
    simulation.run_until(120)
    assert simulation.get_status()["nodes"][0]["utilization"] < 0.001


def test_committed_work_preempts_but_is_not_preempted_and_is_charged(simulation):
    environment = simulation.get_node(0).environment
    submit_operation(simulation, "preempted", 5)
    simulation.run_until(0.25)
    environment.advance_time(simulation.now)
    assert environment.commit_operation(ONE_SECOND_WORK, 3) == pytest.approx(1.25)
    simulation.run_until(0.5)
    submit_operation(simulation, "cancelled", 0).cancel()
    submit_operation(simulation, "urgent", 1)
    assert get_completions(simulation) == [(2.25, "urgent"), (3.0, "preempted")]
    environment.advance_time(60)
    assert environment.commit_operation(ONE_SECOND_WORK, 0) == pytest.approx(61)
    assert environment.commit_operation(ONE_SECOND_WORK, 0) == pytest.approx(62)
    environment.advance_time(70)
    assert environment.get_report().busy_s == pytest.approx(5)


def test_commit_is_refused_behind_an_operation_that_would_run_first(simulation):
    submit_operation(simulation, "running", 2)
    assert simulation.get_node(0).environment.commit_operation(ONE_SECOND_WORK, 2) is None
    assert get_completions(simulation) == [(1.0, "running")]


def test_held_board_suspends_operations_until_its_release_and_the_end_of_its_charge(simulation):
    environment = simulation.get_node(0).environment
    submit_operation(simulation, "suspended", 5)
    simulation.run_until(0.25)
    environment.advance_time(simulation.now)
    assert environment.hold_board() == 0.25
    submit_operation(simulation, "urgent", 0)
    environment.charge_board(3.0)
    simulation.call_at(2.0, simulation.call_node, 0, environment.release_board)
    assert get_completions(simulation) == [(4.0, "urgent"), (4.75, "suspended")]


def test_board_is_held_from_the_end_of_its_committed_work_and_no_charge_is_undone(simulation):
    environment = simulation.get_node(0).environment
    with pytest.raises(ValueError, match="not held"):
        environment.charge_board(1.0)
    environment.commit_operation(ONE_SECOND_WORK, 0)
    assert environment.hold_board() == pytest.approx(1)
    environment.charge_board(2.0)
    with pytest.raises(ValueError, match=r"end_time=1\.5"):
        environment.charge_board(1.5)
    environment.release_board()
    assert environment.hold_board() == 2.0
