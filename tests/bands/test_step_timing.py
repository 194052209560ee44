"""schedule_step against explicit timelines, and against a work-conserving board."""

from random import Random

import numpy as np
import pytest

from orbitmesh.placement.bands.step_timing import FRAME_COUNT, KEPT, PIECE_COUNT, STEP_DTYPE, schedule_step
from orbitmesh.scenario.costs import PIECE_OVERHEAD_S

WHOLE = (0, 0, 0, 1)
HALVES = (0, 0, 0.5, 0.5)


def pad_pieces(values):
    return np.pad(np.array(values, float), (PIECE_COUNT - len(values), 0))


def run_schedule(input_times, input_fractions=WHOLE, free_time=0.0, position=0, **fields):
    steps, ready_times = np.zeros(1, STEP_DTYPE), np.empty((KEPT, FRAME_COUNT))
    for name, value in ({"fractions": WHOLE} | fields).items():
        steps[name] = pad_pieces(value) if name == "fractions" else value
    arrays = pad_pieces(input_times), pad_pieces(input_fractions)
    return schedule_step(steps[0], position, free_time, *arrays, ready_times), ready_times


def approximate(value):
    return pytest.approx(value, abs=PIECE_OVERHEAD_S / 100)


@pytest.mark.parametrize(("free_time", "start_time"), [(1.0, 5.0), (7.0, 7.0)])
def test_whole_step_costs_its_share_from_the_later_of_input_and_board(free_time, start_time):
    costs = {"input_s": 6, "row_s": 0.1, "output_s": 2, "router_s": 0.25}
    end_time, ready_times = run_schedule([5] * 4, WHOLE, free_time, 9, shares=(0.5, 0, 0.25), **costs)
    assert ready_times[0, [0, -1]] - start_time == approximate([3.75, 4.75])
    assert end_time - start_time == approximate(0.25 + 0.75 * 9)
    assert (ready_times[1] == -np.inf).all()


def test_first_piece_is_projected_while_the_second_is_in_flight():
    end_time, _ = run_schedule([0, 0, 1, 9], HALVES, shares=(1, 0, 0), input_s=4)
    assert end_time == approximate(9 + 2 + PIECE_OVERHEAD_S)


def test_kept_units_fill_the_wait_but_never_delay_a_sent_frame():
    end_time, ready_times = run_schedule([0, 0, 0, 3], HALVES, shares=(0.5, 0, 0.5), input_s=8)
    assert (ready_times[0, -1], end_time) == approximate((5 + PIECE_OVERHEAD_S, 8 + PIECE_OVERHEAD_S))


def test_each_sent_piece_after_the_first_costs_the_overhead():
    end_time, ready_times = run_schedule([0] * 4, shares=(0.5, 0.25, 0), output_s=8, fractions=HALVES)
    assert ready_times[:, -2:].ravel() == approximate([2, 4, 5, 6] + np.arange(4) * PIECE_OVERHEAD_S)
    assert end_time == ready_times[1, -1]


@pytest.mark.parametrize(("kv_input_s", "row_s", "early_s"), [(0, 0, 6), (8, 8, 10)])
def test_deferred_units_follow_the_leading_pieces(kv_input_s, row_s, early_s):
    """Of eight units, three are shared, one is deferred and one is borrowed."""
    costs = {"input_s": 16, "kv_input_s": kv_input_s, "row_s": row_s, "output_s": 32}
    end_time, ready_times = run_schedule(
        [0] * 4, shares=(3 / 8, 0, 2 / 8), deferred_share=1 / 8, fractions=(0, 0.5, 0.25, 0.25), **costs
    )
    expected_times = np.cumsum([early_s + 6, 2 + 4 + PIECE_OVERHEAD_S, 4 + PIECE_OVERHEAD_S])
    assert ready_times[0, [0, -3, -2, -1]] == approximate([early_s, *expected_times])
    assert end_time == approximate(expected_times[-1] + 2 + 4 + PIECE_OVERHEAD_S)


@pytest.mark.parametrize("seed", range(30))
def test_step_ends_when_a_board_that_is_never_idle_with_work_would(seed):
    """Each piece's overhead and projections are one job, which is released at the piece's arrival."""
    random = Random(seed)
    input_times = sorted(random.uniform(0, 0.01) for _ in range(4))
    fractions, shares = np.random.default_rng(seed).dirichlet([1] * 4, 2)
    free_time, input_s = random.uniform(0, 0.01), random.uniform(0, 0.02)
    end_time, _ = run_schedule(input_times, fractions, free_time, shares=shares[:3], input_s=input_s)
    time = free_time
    for index, (input_time, fraction) in enumerate(zip(input_times, fractions, strict=True)):
        time = max(time, input_time) + fraction * shares[:3].sum() * input_s + bool(index) * PIECE_OVERHEAD_S
    assert end_time == approximate(time + PIECE_OVERHEAD_S)  # The second sent portion is a second piece.
