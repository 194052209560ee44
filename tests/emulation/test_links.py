import itertools
from random import Random

import pytest

from orbitmesh.emulation.failure_draw import FailureDraw
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.scenario.loading import load_scenario
from tests.support.probe_nodes import ProbeSimulation


@pytest.fixture
def simulation(tiny_model):
    return ProbeSimulation(tiny_model)


def test_frames_are_serialized_and_then_propagate(simulation):
    simulation.send_frame(1, 0, 1, b"a" * 36, 999_900)
    simulation.send_frame(1, 0, 1, b"b" * 36, 124_900)
    simulation.send_frame(1, 1, 0, b"c" * 36, 124_900)
    simulation.run_until(2)
    delay_s = simulation.context.contact_plan.get_delay(0, 1, 1)
    arrivals = [time - delay_s for node in (1, 0) for time, _, _ in simulation.get_node(node).frames]
    assert arrivals == pytest.approx([1.008, 1.009, 1.001], abs=1e-9)


def test_ground_frame_uses_the_ground_rate_and_is_never_early(simulation):
    plan = simulation.context.contact_plan
    station, satellite, _ = plan.get_ground_links(0, 5)[0]
    send_times = [index * 0.13 for index in range(30)]
    for time in send_times:
        simulation.send_frame(time, station, satellite, b"", 249_936)
    simulation.run_until(5)
    for send_time, (time, _, _) in zip(send_times, simulation.get_node(satellite).frames, strict=True):
        assert (
            -1e-12 <= time - (send_time + 0.01 + plan.get_delay(station, satellite, send_time + 0.01)) < 3e-5
        )


def test_only_current_neighbors_and_bounded_frames_are_accepted(simulation):
    environment = simulation.get_node(0).environment
    with pytest.raises(ValueError, match="never a neighbor"):
        environment.transmit_frame(2, b"", 0)
    with pytest.raises(ValueError, match="max_frame_bytes"):
        environment.transmit_frame(1, b"x", 2**20 - 64)
    with pytest.raises(ValueError, match="terrestrial"):
        environment.send_terrestrial(simulation.context.nodes.stations[0], b"")
    station = simulation.context.nodes.stations[0]
    hidden = next(
        node for node in range(48) if not simulation.context.contact_plan.is_scheduled(station, node, 1)
    )
    simulation.send_frame(1, station, hidden, b"lost")
    simulation.run_until(2)
    assert simulation.get_frames(hidden) == []


def test_frame_loss_has_the_configured_probability(tiny_model):
    simulation = ProbeSimulation(tiny_model, "links.frame_loss_probability=0.2")
    for _ in range(5000):
        simulation.send_frame(1, 0, 1, b"")
    simulation.run_until(2)
    assert len(simulation.get_frames(1)) == pytest.approx(4000, abs=100)


def test_failure_draw_is_symmetric_seeded_and_independent_between_snapshots():
    scenario = load_scenario("lumara")
    draw, other_draw = FailureDraw(scenario, 0), FailureDraw(scenario, 1)
    failures = [draw.is_failed(3, 4, time, time) for time in range(0, 200_000, 10)]
    assert sum(failures) == pytest.approx(1000, abs=100)
    assert sum(a and b for a, b in itertools.pairwise(failures)) == pytest.approx(50, abs=25)
    times = range(9, 5000, 10)
    assert [draw.is_failed(4, 3, time, time) for time in times] == failures[:500]
    assert [other_draw.is_failed(3, 4, time, time) for time in times] != failures[:500]
    assert not draw.is_failed(3, 1056, 0, 10_000)


def test_node_code_cannot_read_the_seed(tiny_model):
    assert ProbeSimulation(tiny_model, "emulation.seed=7").context.scenario.emulation.seed != 7


def test_frames_in_flight_are_lost_and_both_ends_learn_after_the_detection_delay(tiny_model):
    simulation = ProbeSimulation(tiny_model, "links.failure_probability=0.3")
    is_failed = simulation.deployment.failure_draw.is_failed
    boundary = next(
        t for t in range(10, 900, 10) if not is_failed(0, 1, t - 1, t - 1) and is_failed(0, 1, t, t)
    )
    delay_s = simulation.context.contact_plan.get_delay(0, 1, boundary)
    simulation.send_frame(boundary - delay_s - 1e-4, 0, 1, b"before")
    simulation.send_frame(boundary - delay_s + 1e-4, 0, 1, b"in flight")
    simulation.send_frame(boundary + 1, 0, 1, b"after")
    simulation.run_until(boundary + 2)
    assert simulation.get_frames(1) == [b"before"]
    for node, neighbor in ((0, 1), (1, 0)):
        assert (pytest.approx(boundary + 0.01), neighbor, False) in simulation.get_node(node).link_changes


def test_reported_links_equal_the_schedule_minus_the_failures(tiny_model):
    simulation = ProbeSimulation(tiny_model, "links.failure_probability=0.2")
    nodes = simulation.context.nodes
    for time in range(1, 900, 37):
        simulation.run_until(time + 0.5)
        reported = {
            (nodes.get_name(node), nodes.get_name(neighbor))
            for node in range(nodes.stations.stop)
            for neighbor, is_up in {n: up for _, n, up in simulation.get_node(node).link_changes}.items()
            if is_up
        }
        links = [(link["a"], link["b"]) for link in simulation.get_status()["links"] if link["up"]]
        assert reported == {*links, *(link[::-1] for link in links)}


def test_terrestrial_delay_and_store_round_trip(simulation):
    first, second = (simulation.get_node(node) for node in simulation.context.nodes.stations[:2])
    first.environment.send_terrestrial(second.environment.node_id, b"hello")
    first.environment.request_store([Transaction(writes={"a": b"1"})], first.record_callback)
    first.environment.request_store([Transaction(read_prefixes=("a",))], first.record_callback)
    simulation.run_until(10)
    assert second.payloads == [(0.025, first.environment.node_id, b"hello")]
    assert [(time, results[0].values) for time, results in first.callbacks] == [
        (0.05, {}),
        (0.05, {"a": b"1"}),
    ]


def test_reserved_frame_arrives_with_one_that_is_sent_at_its_ready_time(simulation):
    simulation.get_node(0).environment.reserve_frame(1, b"a", 20_000, 0.5)
    simulation.send_frame(0.5, 1, 0, b"a", 20_000)
    simulation.run_until(1)
    assert simulation.get_node(1).frames[0][0] == pytest.approx(simulation.get_node(0).frames[0][0], abs=1e-9)


@pytest.mark.parametrize("is_reserved", [False, True])
def test_frame_goes_before_a_reservation_only_if_it_fits(simulation, is_reserved):
    environment = simulation.get_node(0).environment
    environment.reserve_frame(1, b"r", 124_935, 0.01)
    for frame in (b"a", b"b"):
        if is_reserved:
            environment.reserve_frame(1, frame, 999_935, 0)
        else:
            simulation.send_frame(0, 0, 1, frame, 999_935)
    simulation.run_until(1)
    delay_s = simulation.context.contact_plan.get_delay(0, 1, 0)
    arrivals = {frame: time - delay_s for time, _, frame in simulation.get_node(1).frames}
    assert arrivals == pytest.approx({b"a": 0.008, b"r": 0.011, b"b": 0.019}, abs=1e-9)


@pytest.mark.parametrize("seed", range(3))
def test_frames_never_overlap_or_leave_early_among_reservations(simulation, seed):
    random, environment = Random(seed), simulation.get_node(0).environment
    frames = {}
    for index in range(500):
        simulation.run_until(simulation.now + random.uniform(0, 0.012))
        environment.advance_time(simulation.now)
        frame, byte_count, ready_time = b"%04d" % index, random.randrange(100, 600_000), simulation.now
        if random.random() < 0.5:
            ready_time += random.uniform(0, 0.01)
            environment.reserve_frame(1, frame, byte_count - 68, ready_time)
        else:
            environment.transmit_frame(1, frame, byte_count - 68)
        frames[frame] = (ready_time, byte_count * 8e-9)
    simulation.run_until(60)
    delay_s, previous_end_time = simulation.context.contact_plan.get_delay(0, 1, 0), 0
    for time, _, frame in simulation.get_node(1).frames:
        ready_time, duration_s = frames.pop(frame)
        assert time - delay_s - duration_s >= max(ready_time, previous_end_time) - 1e-9
        previous_end_time = time - delay_s
    assert not frames
