"""The timeline of one member's step, whose input arrives and whose output leaves in pieces.

The executor times its board with schedule_step, and the planner predicts a layer's time with it.

A member's units form three portions, which it computes in this order. The middle member of three is the hub.

    SHARED    sent to the adjacent members. The hub sends each end the sum of its own and the other end's
    FOR_HUB   sent to the hub, and computed again by the other end
    KEPT      not sent, because the members that need them compute them too

The next step can start on the leading columns of the output, so a pair may compute only those twice. Half
of a member's kept units are then DEFERRED: it computes them after its leading pieces have left, and adds
their trailing columns to its other pieces. The others are *borrowed*, and it omits their trailing columns.
In attention, the keys and values of deferred units leave with those of the shared units, and are not computed
twice. So the core of a borrowed unit follows the arrival of the other member's first frame.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.pointers import allocate_stack, view_memory
from orbitmesh.scenario.costs import PIECE_OVERHEAD_S

SHARED: Final = 0
FOR_HUB: Final = 1
KEPT: Final = 2
PORTION_COUNT: Final = 3
DEFERRED: Final = 3
"""A label of units in the portion KEPT."""
LEADING_FRACTION: Final = 0.5
"""The share of the output's columns that are leading."""
TRAILING_SHIFT: Final = 32
"""In a step of at most this many units, bit u + TRAILING_SHIFT of a mask is set if the sum has only one
column range of unit u: the leading one if bit u is set, and otherwise the trailing one."""
PIECE_COUNT: Final = 7
FRAME_COUNT: Final = 1 + PIECE_COUNT
"""A burst has a frame with KV rows and the router's preview, then the pieces of the partial sum."""
COPY_COUNT: Final = 2
"""Each frame of a burst is sent twice, which costs microseconds. A retransmission would cost a timeout."""
MAX_UNIT_COUNT: Final = 62
"""A set of units is a bit mask in an int64."""

Steps = NDArray[Any]
STEP_DTYPE: Final = np.dtype(
    [
        ("input_s", np.float64),  # The projections of the input, for all units.
        ("kv_input_s", np.float64),  # The part of input_s that makes keys and values.
        ("row_s", np.float64),  # The attention core for one KV row, for all units.
        ("output_s", np.float64),  # The projection to the output, for all units.
        ("router_s", np.float64),  # What every member computes in full.
        ("shares", np.float64, PORTION_COUNT),  # The share of all units in each portion.
        ("deferred_share", np.float64),
        ("fractions", np.float64, PIECE_COUNT),  # The share of the output in each piece. Unused ones are 0.
        ("state_bytes", np.float64),
        ("row_bytes", np.float64),
        ("preview_bytes", np.float64),
        ("unit_masks", np.int64, PORTION_COUNT),
        ("slice_unit_count", np.int64),  # The units into which a slice of the chosen experts is cut.
        ("portions", np.int8, MAX_UNIT_COUNT + 2),  # By unit: its portion, DEFERRED, or -1 if it is skipped.
    ],
    align=True,
)
_FRACTION_TOLERANCE: Final = 1e-9
_TIME_TOLERANCE_S: Final = 1e-7
_WARM_UP_LAYER_COUNT = 3
_TIMED_LAYER_COUNT = 4


@compile_inline
def _get_input_time(step: Any, portion: int) -> float:
    """Return the time of the input's projections that precede the portion's output."""
    time_s: float = step.shares[portion] * step.input_s
    if step.deferred_share and portion == SHARED:
        time_s += step.deferred_share * step.kv_input_s
    elif step.deferred_share:
        time_s -= step.shares[portion] * step.kv_input_s
    return time_s


@compile_inline
def get_borrowed_time(step: Any, position: int) -> float:
    """Return the part of the step's work that needs the keys and values of the other member's share."""
    if not (step.deferred_share and step.kv_input_s):
        return 0.0
    unit_s = step.row_s * (position + 1) + step.router_s + step.output_s * LEADING_FRACTION
    return float((step.shares[KEPT] - step.deferred_share) * unit_s)


@compile_cached
def schedule_step(
    step: Any,
    position: int,
    free_time: float,
    input_times: FloatArray,
    input_fractions: FloatArray,
    ready_times: FloatArray,
) -> float:
    """Return the step's end, and write when each frame of the two sent portions is ready to ready_times.

    The board always works on the first portion for which a piece of the input has arrived and is unprocessed.
    """
    time, backlog_s = free_time, view_memory(allocate_stack(8 * PORTION_COUNT), PORTION_COUNT, np.float64)
    backlog_s[:] = 0
    deferred_share, core_s = step.deferred_share, step.row_s * (position + 1)
    for piece in range(PIECE_COUNT):
        idle_s = max(input_times[piece] - time, 0.0) if input_fractions[piece] else 0.0
        time += idle_s + (PIECE_OVERHEAD_S if input_fractions[piece] and backlog_s.any() else 0.0)
        for portion in range(PORTION_COUNT):
            processed_s = min(idle_s, backlog_s[portion])
            idle_s -= processed_s
            backlog_s[portion] += _get_input_time(step, portion) * input_fractions[piece] - processed_s
    time, overhead_s, deferred_s = time + step.router_s, 0.0, 0.0
    if deferred_share:
        deferred_s = (backlog_s[KEPT] / step.shares[KEPT] + core_s) * deferred_share
        backlog_s[KEPT] += PIECE_OVERHEAD_S - deferred_s  # The kept leading columns are one more piece.
    for portion in range(PORTION_COUNT):
        share, trailing_fraction = step.shares[portion], -LEADING_FRACTION
        time += backlog_s[portion] + share * core_s
        if portion == KEPT:
            time += share * step.output_s * (LEADING_FRACTION if deferred_share else 1.0)
        elif share:
            ready_times[portion, 0] = time
            for piece in range(PIECE_COUNT):
                fraction = step.fractions[piece]
                if fraction:
                    time += overhead_s + share * step.output_s * fraction
                    overhead_s, trailing_fraction = PIECE_OVERHEAD_S, trailing_fraction + fraction
                    if trailing_fraction > _FRACTION_TOLERANCE:
                        time += deferred_s + deferred_share * step.output_s * min(fraction, trailing_fraction)
                        deferred_s = 0.0
                ready_times[portion, 1 + piece] = time
        else:
            ready_times[portion, :FRAME_COUNT] = -np.inf
    return float(time)


@compile_cached
def _advance_group(
    steps: Steps, kind: int, position: int, delay_s: float, free_times: FloatArray, input_times: FloatArray
) -> None:
    """Advance each member's free time and the arrival times of its input by one step.

    steps is [member, kind], and the input has the pieces of the kind before, in a cycle.
    """
    size = len(steps)
    ready_times = view_memory(
        allocate_stack(8 * size * KEPT * FRAME_COUNT), (size, KEPT, FRAME_COUNT), np.float64
    )
    for member in range(size):
        free_times[member] = schedule_step(
            steps[member, kind],
            position,
            free_times[member],
            input_times[member],
            steps[member, kind - 1].fractions[:],
            ready_times[member],
        )
    for member in range(size):
        borrowed_s = get_borrowed_time(steps[member, kind], position)
        start_time = ready_times[1 - member, SHARED, 0] + delay_s + borrowed_s if borrowed_s else -np.inf
        for piece in range(PIECE_COUNT):
            time = start_time
            for source in range(size):
                hop_count = abs(source - member)
                if hop_count:
                    time = max(time, ready_times[source, SHARED, 1 + piece] + hop_count * delay_s)
                if hop_count == 1:
                    time = max(time, ready_times[source, FOR_HUB, 1 + piece] + delay_s)
            input_times[member, piece] = time


@compile_cached
def estimate_layer_time(steps: Steps, position: int, delay_s: float) -> float:
    """Return the steady time of a layer. steps is [member, attention then experts]."""
    start_time, free_times, input_times = 0.0, np.zeros(len(steps)), np.zeros((len(steps), PIECE_COUNT))
    for layer in range(_WARM_UP_LAYER_COUNT + _TIMED_LAYER_COUNT):
        if layer == _WARM_UP_LAYER_COUNT:
            start_time = free_times.mean()
        for kind in range(2):
            _advance_group(steps, kind, position, delay_s, free_times, input_times)
    return float(free_times.mean() - start_time) / _TIMED_LAYER_COUNT


@compile_cached
def optimize_last_step(steps: Steps, shares: FloatArray, position: int, delay_s: float) -> tuple[float, int]:
    """Return the earliest time at which all members have the result of steps, and the last one's candidate.

    steps is [member, step in order], and shares is [candidate, member, portion].
    """
    last, best = steps.shape[1] - 1, (np.inf, 0)
    free_times, input_times = np.zeros(len(steps)), np.zeros((len(steps), PIECE_COUNT))
    for kind in range(last):
        _advance_group(steps, kind, position, delay_s, free_times, input_times)
    for index in range(len(shares)):
        for member in range(len(steps)):
            steps[member, last].shares[:] = shares[index, member, :PORTION_COUNT]
        end_times, arrival_times = free_times.copy(), input_times.copy()
        _advance_group(steps, last, position, delay_s, end_times, arrival_times)
        time = max(end_times.max(), arrival_times.max())
        if time < best[0] - _TIME_TOLERANCE_S:
            best = (time, index)
    return best


@compile_cached
def optimize_layer(
    steps: Steps,
    shares: tuple[FloatArray, ...],
    fractions: tuple[FloatArray, ...],
    position: int,
    delay_s: float,
    choices: NDArray[np.int64],
) -> tuple[float, NDArray[np.int64]]:
    """Write the best shares and fractions to steps, by coordinate descent from choices.

    By step kind, shares is [candidate, member, portions then DEFERRED], and fractions is [candidate, piece].
    choices has their indexes, [shares then fractions, step kind]. Return the layer's time and its choices.
    """
    best_s, is_improved = np.inf, True
    while is_improved:
        is_improved = False
        for kind in range(2):
            for axis in range(2):
                for index in range(len(fractions[kind]) if axis else len(shares[kind])):
                    trial = choices.copy()
                    trial[axis, kind] = index
                    _apply_choices(steps, shares, fractions, trial)
                    if _get_longest_work_time(steps, position) >= best_s:
                        continue
                    time_s = estimate_layer_time(steps, position, delay_s)
                    if time_s < best_s - _TIME_TOLERANCE_S:
                        choices, best_s, is_improved = trial, time_s, True
    _apply_choices(steps, shares, fractions, choices)
    return best_s, choices


@compile_cached
def _get_longest_work_time(steps: Steps, position: int) -> float:
    """Return a lower bound of the busiest member's work. It excludes most candidates without a timeline."""
    longest_s = 0.0
    for member_steps in steps:
        work_s = 0.0
        for step in member_steps:
            for portion in range(PORTION_COUNT):
                output_s = step.output_s * (LEADING_FRACTION if portion == KEPT else 1.0)
                work_s += _get_input_time(step, portion) + step.shares[portion] * (
                    step.row_s * position + output_s
                )
        longest_s = max(longest_s, work_s)
    return longest_s


@compile_cached
def _apply_choices(
    steps: Steps,
    shares: tuple[FloatArray, ...],
    fractions: tuple[FloatArray, ...],
    choices: NDArray[np.int64],
) -> None:
    for member in range(len(steps)):
        for kind in range(2):
            for portion in range(PORTION_COUNT):
                steps[member, kind].shares[portion] = shares[kind][choices[0, kind], member, portion]
            steps[member, kind].deferred_share = shares[kind][choices[0, kind], member, DEFERRED]
            for piece in range(PIECE_COUNT):
                steps[member, kind].fractions[piece] = fractions[kind][choices[1, kind], piece]
