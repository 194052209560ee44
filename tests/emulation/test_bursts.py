"""A burst is one real payload, whose frames each have their own time, charge and loss draw."""

import ctypes
from array import array
from itertools import pairwise
from random import Random

import numpy as np
import pytest

from orbitmesh.placement.bands.step_timing import FRAME_COUNT
from orbitmesh.protocol.step_loan import LOAN_HEADER_DTYPE
from orbitmesh.runtime.common.loan_bursts import reserve_next_burst
from tests.support.probe_nodes import ProbeSimulation

MILLISECOND_BYTES = 125_000 - 64 - 36
"""The tensor of a frame that takes 1 ms with 36 bytes of metadata."""


def list_arrival_times(simulation):
    """Return, for each payload that node 1 got, the times at which its frames' last bits left node 0."""
    delay_s = simulation.context.contact_plan.get_delay(0, 1, 0)
    return [
        [time - delay_s - offset for offset in array("d", frame[1:]) or [0.0]]
        for time, _, frame in simulation.get_node(1).frames
    ]


def reserve_burst(simulation, ready_times, byte_counts=None, copy_count=1):
    byte_counts = byte_counts or (MILLISECOND_BYTES,) * len(ready_times)
    arguments = (tuple(map(float, ready_times)), tuple(map(float, byte_counts)), copy_count)
    simulation.get_node(0).environment.reserve_burst(1, b"b", 36, *arguments)


@pytest.mark.parametrize(("copy_count", "expected"), [(1, [11, 12, 12, 21]), (2, [11, 13, 13, 21])])
def test_each_copy_of_each_frame_is_charged_from_its_ready_time(tiny_model, copy_count, expected):
    simulation = ProbeSimulation(tiny_model)
    sizes = (MILLISECOND_BYTES, MILLISECOND_BYTES, -1, MILLISECOND_BYTES)
    reserve_burst(simulation, (0.010, 0.010, 0.5, 0.020), sizes, copy_count)
    simulation.run_until(1)
    assert list_arrival_times(simulation) == [pytest.approx([time / 1000 for time in expected], abs=1e-9)]
    assert simulation.get_node(0).environment.get_report().frame_count == 3 * copy_count


@pytest.mark.parametrize("copy_count", [1, 2])
def test_burst_is_lost_if_all_copies_of_any_frame_are(tiny_model, copy_count):
    simulation = ProbeSimulation(tiny_model, "links.frame_loss_probability=0.2")
    for index in range(3000):
        reserve_burst(simulation, [index / 100] * 3, copy_count=copy_count)
    simulation.run_until(31)
    bursts = list_arrival_times(simulation)
    assert len(bursts) / 3000 == pytest.approx((1 - 0.2**copy_count) ** 3, abs=0.03)
    second_copy_count = sum(round(times[0] * 1000) % 10 == 2 for times in bursts)
    assert second_copy_count / len(bursts) == pytest.approx((copy_count - 1) * 0.16 / 0.96, abs=0.03)


def test_burst_is_lost_if_the_link_fails_before_its_last_frame_arrives(tiny_model):
    simulation = ProbeSimulation(tiny_model, "links.failure_probability=0.3")
    is_failed = simulation.deployment.failure_draw.is_failed
    boundary = next(
        t for t in range(10, 900, 10) if not is_failed(0, 1, t - 1, t - 1) and is_failed(0, 1, t, t)
    )
    for ready_times in ((boundary - 0.5, boundary - 0.4), (boundary - 0.3, boundary - 0.002)):
        simulation.call_at(boundary - 0.5, simulation.call_node, 0, reserve_burst, simulation, ready_times)
    simulation.run_until(boundary + 1)
    assert len(simulation.get_frames(1)) == 1


@pytest.mark.parametrize("seed", range(3))
def test_frames_never_overlap_among_bursts_that_start_in_the_past_or_the_future(tiny_model, seed):
    simulation, random = ProbeSimulation(tiny_model), Random(seed)
    environment, frame_count = simulation.get_node(0).environment, 0
    for _ in range(300):
        simulation.run_until(simulation.now + random.uniform(0, 0.012))
        environment.advance_time(simulation.now)
        times = sorted([simulation.now, *(simulation.now + random.uniform(-0.004, 0.008) for _ in range(2))])
        kind = random.choice(["burst", "reserved", "queued"])
        if kind == "burst":
            reserve_burst(simulation, times)
        elif kind == "reserved":
            environment.reserve_frame(1, b"r", MILLISECOND_BYTES + 35, times[-1])
        else:
            environment.transmit_frame(1, b"q", MILLISECOND_BYTES + 35)
        frame_count += 3 if kind == "burst" else 1
    simulation.run_until(10)
    end_times = sorted(time for times in list_arrival_times(simulation) for time in times)
    assert len(end_times) == frame_count
    assert all(second - first > 0.001 - 1e-9 for first, second in pairwise(end_times))


def reserve_late_burst(simulation, ready_times):
    """Return the times at which the frames' last bits leave node 0, for a loan at the first ready time."""
    links, frames = simulation.get_node(0).environment.links, np.full((2, FRAME_COUNT), -1.0)
    frames[:, : len(ready_times)] = ready_times, [MILLISECOND_BYTES] * len(ready_times)
    loans, offsets = np.zeros(1, LOAN_HEADER_DTYPE), np.empty(FRAME_COUNT)
    loans[["burst_bytes", "metadata_bytes", "copy_count", "outbox"]] = (
        offsets.nbytes,
        36,
        1,
        frames.ctypes.data,
    )
    addresses = ctypes.addressof(links.counts), links.get_transmitter(1).address
    arrival_time = reserve_next_burst(loans[0], *addresses, ready_times[0], True, 0.0, offsets.ctypes.data)
    return list(
        arrival_time - simulation.context.contact_plan.get_delay(0, 1, 0) - offsets[: len(ready_times)]
    )


@pytest.mark.parametrize("seed", range(3))
def test_late_bursts_use_only_the_idle_periods_between_earlier_frames(tiny_model, seed):
    simulation, random = ProbeSimulation(tiny_model), Random(seed)
    environment, end_times, past_count = simulation.get_node(0).environment, [], 0
    environment.transmit_frame(1, b"q", MILLISECOND_BYTES + 35)
    for _ in range(600):
        simulation.run_until(simulation.now + random.uniform(0, 0.006))
        environment.advance_time(simulation.now)
        kind = random.choices(["late burst", "burst", "reserved", "queued"], [2, 1, 2, 12])[0]
        if kind == "late burst":
            ready_times = sorted(simulation.now + random.uniform(-0.08, 0.008) for _ in range(3))
            times = reserve_late_burst(simulation, ready_times)
            assert all(end > ready + 0.001 - 1e-9 for ready, end in zip(ready_times, times, strict=True))
            end_times += times
            past_count += times[-1] < simulation.now
        elif kind == "burst":
            reserve_burst(simulation, [simulation.now + random.uniform(-0.004, 0.008)])
        elif kind == "reserved":
            environment.reserve_frame(
                1, b"r", MILLISECOND_BYTES + 35, simulation.now + random.uniform(0, 0.008)
            )
        else:
            environment.transmit_frame(1, b"q", MILLISECOND_BYTES + 35)
    simulation.run_until(10)
    end_times += [time for times in list_arrival_times(simulation) for time in times]
    assert past_count > 5 and min(end_times) > 0.001 - 1e-9
    assert all(second - first > 0.001 - 1e-9 for first, second in pairwise(sorted(end_times)))
