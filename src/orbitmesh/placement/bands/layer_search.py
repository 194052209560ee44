"""The search for the units and the pieces with which a group computes a layer or a stage's end soonest."""

from collections.abc import Sequence
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.bands.step_timing import (
    LEADING_FRACTION,
    PIECE_COUNT,
    Steps,
    optimize_last_step,
    optimize_layer,
)
from orbitmesh.placement.bands.units import (
    UnitCounts,
    assign_units,
    get_shares,
    list_deferring_counts,
    list_expert_counts,
    list_unit_counts,
)
from orbitmesh.scenario.costs import ModelShape
from orbitmesh.scenario.settings import ServiceSettings

_GROWTH_FACTORS = (2.0, 1.0, 1.15, 1.3, 1.6, 2.5, 4.0)
"""The candidates for the size of a piece relative to the one before it."""
_GROWTH_EXPONENTS = (0.3, 0.45, 0.6, 0.75)
"""More candidates, in which a piece's size is this power of its number."""
_LEADING_GROWTH_FACTORS = (1.4, 1.0, 5.0)
_TRAILING_GROWTH_FACTORS = (1.0, 1.1)
"""These two replace _GROWTH_FACTORS in a step with deferred units."""


class LayerSolution(NamedTuple):
    time_s: float
    unit_counts: list[UnitCounts]
    """By step kind."""
    steps: Steps
    """[member, step kind]"""


class _Candidates(NamedTuple):
    """For one kind of step."""

    unit_counts: list[UnitCounts]
    shares: FloatArray
    """[index in unit_counts, member, portion]"""
    fractions: FloatArray
    """[candidate, piece]"""


class LayerSearch:
    """Deferred units need other pieces, and a descent changes only one of the two at a time. So there is one
    descent without them, one with them in the experts, and one with them in both steps."""

    def __init__(self, size: int, shape: ModelShape, service: ServiceSettings) -> None:
        attention = list_unit_counts(size, shape.head_group_count, False, service.overlap)
        experts = list_expert_counts(size, shape.top_k, service.overlap)
        fractions = _list_fractions(service.piece_count)
        plain = [_create_candidates(size, counts, fractions) for counts in (attention, experts)]
        self._descents = [plain]
        if size == 2 and service.piece_count > 1:
            fractions = _list_deferring_fractions(service.piece_count)
            deferring = [
                _create_candidates(size, list_deferring_counts(counts), fractions)
                for counts in (attention, experts)
            ]
            descents = ([plain[0], deferring[1]], deferring)
            self._descents += [descent for descent in descents if all(item.unit_counts for item in descent)]
        self._choices: dict[tuple[int, int, int], NDArray[np.int64]] = {}
        """By descent, delay index and context index."""

    def find_solution(
        self, steps: Steps, indexes: tuple[int, int], position: int, delay_s: float
    ) -> LayerSolution:
        """indexes is (delay index, context index), and ascends from call to call.

        A descent from the first candidates often ends in a local minimum, unlike one from a neighbor.
        """
        delay_index, context_index = indexes
        previous = (delay_index, context_index - 1) if context_index else (delay_index - 1, 0)
        solutions = []
        for number, descent in enumerate(self._descents):
            _, shares, fractions = zip(*descent, strict=True)
            start, result = self._choices.get((number, *previous), np.zeros((2, 2), np.int64)), steps.copy()
            time_s, choices = optimize_layer(result, shares, fractions, position, delay_s, start)
            self._choices[number, *indexes] = choices
            unit_counts = [item.unit_counts[index] for item, index in zip(descent, choices[0], strict=True)]
            solutions.append(LayerSolution(time_s, unit_counts, result))
        return min(solutions, key=lambda solution: solution.time_s)


class LastStepSearch:
    """For a step whose result leaves the group, so that no next step hides its exchange."""

    def __init__(self, size: int, unit_counts: list[UnitCounts]) -> None:
        self._candidates = _create_candidates(size, unit_counts, get_fractions([1.0]))

    def find_solution(self, steps: Steps, position: int, delay_s: float) -> tuple[float, UnitCounts]:
        """Return when all members have the result of steps [member, step in order], and the last cut."""
        time_s, index = optimize_last_step(steps.copy(), self._candidates.shares, position, delay_s)
        return time_s, self._candidates.unit_counts[index]


def get_fractions(sizes: Sequence[float]) -> FloatArray:
    """Return the share of each piece, after the unused ones."""
    fractions: FloatArray = np.pad(sizes, (PIECE_COUNT - len(sizes), 0)) / sum(sizes)
    return fractions


def _create_candidates(size: int, unit_counts: list[UnitCounts], fractions: FloatArray) -> _Candidates:
    shares = np.array([get_shares(assign_units(size, counts)) for counts in unit_counts])
    return _Candidates(unit_counts, shares, fractions)


def _list_fractions(piece_count: int) -> FloatArray:
    counts = sorted({piece_count, (piece_count + 1) // 2})
    sizes = [[factor**piece for piece in range(count)] for count, factor in product(counts, _GROWTH_FACTORS)]
    sizes += [
        [(1 + piece) ** exponent for piece in range(count)]
        for count, exponent in product(range(counts[0], piece_count + 1), _GROWTH_EXPONENTS)
    ]
    return np.array([get_fractions(item) for item in sizes])


def _list_deferring_fractions(piece_count: int) -> FloatArray:
    """One piece ends with the leading columns."""
    leading = [
        _divide_columns(LEADING_FRACTION, *item) for item in product((3, 2, 1), _LEADING_GROWTH_FACTORS)
    ]
    trailing = [
        _divide_columns(1 - LEADING_FRACTION, *item)
        for item in product((4, 3, 2, 1), _TRAILING_GROWTH_FACTORS)
    ]
    candidates = dict.fromkeys(first + second for first, second in product(leading, trailing))
    return np.array([get_fractions(sizes) for sizes in candidates if len(sizes) <= piece_count])


def _divide_columns(fraction: float, piece_count: int, growth_factor: float) -> tuple[float, ...]:
    sizes = [growth_factor**piece for piece in range(piece_count)]
    return tuple(fraction * size / sum(sizes) for size in sizes)
