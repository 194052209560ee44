"""The head stage's choice of the member that computes a run's next pass in an `alternate` plan.

Runs with the same turn pass the same boards in a fixed order, so their passes stay apart. Turns that change
with every pass make them queue for whole stages at random (journal/turns.md).
"""

from collections import deque
from math import inf
from typing import Final

from orbitmesh.satellite.lanes.state import Run, Visit

SAMPLE_COUNT: Final = 3
"""A turn's transit time is the least of this many passes, which ignores a pass behind a large frame."""
SAMPLE_TIMEOUT_S: Final = 10.0
DETOUR_PER_RUN_S: Final = 0.008
"""A turn whose transit time is longer by this much counts as having one more run."""


class TurnChooser:
    """Balances the runs between the two turns, and avoids a turn whose handoffs take detours."""

    def __init__(self, runs: dict[int, Run], pass_s: float) -> None:
        """pass_s is the board time of one decode pass through all stages."""
        self._runs = runs
        self._pass_s = pass_s
        self._transit_samples: list[deque[float]] = [deque(maxlen=SAMPLE_COUNT) for _ in range(2)]
        self._sample_times = [-inf, -inf]
        self._min_transit_s = inf

    def choose_turn(self, visit: Visit, now: float) -> int:
        """Return the turn of the pass after visit, which has just reached the head stage."""
        turn = visit.header.turn % 2
        if not visit.header.is_prefill:
            self._record_transit(visit, turn, now)
        capacity = self._get_capacity(visit)
        other_cost = self._get_cost(visit, 1 - turn, now, capacity)
        return 1 - turn if other_cost < self._get_cost(visit, turn, now, capacity) else turn

    def _get_capacity(self, visit: Visit) -> int:
        """Return the number of runs that a turn serves without queueing. A pass in transit needs no board."""
        transit_s = self._min_transit_s if self._min_transit_s < inf else 0.0
        return len(visit.plan.stages) * (1 + int(max(transit_s, 0.0) / self._pass_s))

    def _record_transit(self, visit: Visit, turn: int, now: float) -> None:
        """Record the time that the pass spent between the stages."""
        run, transit_clock = visit.run, now - visit.header.stage_time_s
        if run.transit_clock is not None:
            samples = self._transit_samples[turn]
            if now - self._sample_times[turn] > SAMPLE_TIMEOUT_S:
                samples.clear()
            samples.append(transit_clock - run.transit_clock)
            self._sample_times[turn] = now
        run.transit_clock = transit_clock

    def _get_cost(self, visit: Visit, turn: int, now: float, capacity: int) -> tuple[int, int]:
        """Return a sort key. Detours decide only between turns that have idle boards."""
        run_count = sum(run.turn == turn and run is not visit.run for run in self._runs.values())
        samples, detour_s = self._transit_samples[turn], 0.0
        if len(samples) == SAMPLE_COUNT and now - self._sample_times[turn] <= SAMPLE_TIMEOUT_S:
            self._min_transit_s = min(self._min_transit_s, max(samples))
            detour_s = max(min(samples) - self._min_transit_s, 0.0)
        return max(run_count, capacity - 2), run_count + int(detour_s / DETOUR_PER_RUN_S)
