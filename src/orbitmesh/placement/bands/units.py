"""Which member of a group computes which unit of a step.

The units are cut into consecutive classes, and each member puts a class into one of its portions or skips it.
The member that computes the first class holds the first three quarters of each expert, and the adjacent
members hold the last three. Where it is the other way round, the units are reversed.

A unit of the experts is one slice of every second chosen expert, or of all of them if their count is odd.
"""

from functools import lru_cache
from itertools import product

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT
from orbitmesh.model.steps import QUARTER_COUNT
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.bands.step_timing import DEFERRED, FOR_HUB, KEPT, SHARED, TRAILING_SHIFT

SKIPPED = -1
CLASS_PORTIONS = {
    (2, 3): np.array([[SHARED, KEPT, SKIPPED], [SKIPPED, KEPT, SHARED]], np.int8),
    (2, 4): np.array([[SHARED, DEFERRED, KEPT, SKIPPED], [SKIPPED, KEPT, DEFERRED, SHARED]], np.int8),
    (3, 6): np.array(
        [
            [SKIPPED, KEPT, SHARED, FOR_HUB, KEPT, SKIPPED],
            [SHARED, KEPT, SKIPPED, SKIPPED, SKIPPED, SKIPPED],
            [SKIPPED, KEPT, SKIPPED, KEPT, FOR_HUB, SHARED],
        ],
        np.int8,
    ),
}
"""By group size and class count, [member, class]."""
FIRST_CLASS_MEMBERS = {2: 0, 3: 1}

UnitCounts = tuple[int, ...]
"""The number of units in each class."""


def list_unit_counts(size: int, unit_count: int, is_sliced: bool, has_overlap: bool) -> list[UnitCounts]:
    """Return the ways to cut a step, the most even first. is_sliced is true for the experts."""
    candidates: list[UnitCounts] = []
    quarter = unit_count // QUARTER_COUNT if is_sliced else 0
    common_counts = range(unit_count // 3 + 1 if has_overlap else 1)
    for first, common in product(range(max(quarter, 1), unit_count + 1), common_counts):
        rest = unit_count - first - common
        if rest >= max(quarter, 1) and size == 2:
            candidates.append((first, common, rest))
        elif rest >= max(quarter, 1) and first <= 2 * unit_count // 3:
            for own in range(0 if has_overlap else rest // 2, rest // 2 + 1):
                lower = rest // 2 - own
                candidates.append((first, common, own, lower, rest - 2 * own - lower, own))
    return sorted(candidates, key=lambda counts: (assign_units(size, counts) != SKIPPED).sum(axis=1).max())


def count_expert_units(top_k: int) -> int:
    return EXPERT_SLICE_COUNT * (1 if top_k % 2 else 2)


def list_expert_counts(size: int, top_k: int, has_overlap: bool) -> list[UnitCounts]:
    """Three members divide whole slices, because finer units would multiply their candidates by eight."""
    if size == 2:
        return list_unit_counts(size, count_expert_units(top_k), True, has_overlap)
    factor = count_expert_units(top_k) // EXPERT_SLICE_COUNT
    candidates = list_unit_counts(size, EXPERT_SLICE_COUNT, True, has_overlap)
    return [tuple(factor * count for count in counts) for counts in candidates]


def list_deferring_counts(pair_counts: list[UnitCounts]) -> list[UnitCounts]:
    """Return the variants of a pair's cuts in which each member defers half of the kept units."""
    return [
        (first, common // 2, common // 2, rest)
        for first, common, rest in pair_counts
        if common and not common % 2 and first + common + rest <= TRAILING_SHIFT
    ]


def assign_units(size: int, counts: UnitCounts) -> NDArray[np.int8]:
    """Return the portion of each unit, [member, unit]."""
    return np.repeat(CLASS_PORTIONS[size, len(counts)], counts, axis=1)


def get_shares(portions: NDArray[np.int8]) -> FloatArray:
    """Return the share of the units in each portion and then of the deferred ones, for the last axis."""
    shares: FloatArray = (portions[..., None] == np.arange(DEFERRED + 1)).mean(axis=-2)
    shares[..., KEPT] += shares[..., DEFERRED]
    return shares


@lru_cache(maxsize=1024)
def _find_label(labels: bytes, label: int) -> int:
    """Return the bit mask of the indexes at which labels has label."""
    return sum(1 << index for index, value in enumerate(labels) if value == label)


def get_unit_mask(portions: NDArray[np.int8], portion: int) -> int:
    """Return the bit mask of the units that a member has in the sum of portion. See TRAILING_SHIFT."""
    labels = portions.tobytes()
    mask, deferred_mask = _find_label(labels, portion), _find_label(labels, DEFERRED)
    if deferred_mask and portion == KEPT:
        return mask | deferred_mask | (mask | deferred_mask) << TRAILING_SHIFT
    return mask | deferred_mask << TRAILING_SHIFT if portion == SHARED else mask
