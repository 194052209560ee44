"""Which member of a group computes which unit of a step.

The units are cut into consecutive classes, and each member puts a class into one of its portions or skips it.
The member that computes the first class holds the first three quarters of each expert, and the adjacent
members hold the last three. Where it is the other way round, the units are reversed.
"""

from itertools import product

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.steps import QUARTER_COUNT
from orbitmesh.placement.bands.step_timing import FOR_HUB, KEPT, SHARED

SKIPPED = -1
CLASS_PORTIONS = {
    2: np.array([[SHARED, KEPT, SKIPPED], [SKIPPED, KEPT, SHARED]], np.int8),
    3: np.array(
        [
            [SKIPPED, KEPT, SHARED, FOR_HUB, KEPT, SKIPPED],
            [SHARED, KEPT, SKIPPED, SKIPPED, SKIPPED, SKIPPED],
            [SKIPPED, KEPT, SKIPPED, KEPT, FOR_HUB, SHARED],
        ],
        np.int8,
    ),
}
"""By group size, [member, class]."""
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


def assign_units(size: int, counts: UnitCounts) -> NDArray[np.int8]:
    """Return the portion of each unit, [member, unit]."""
    return np.repeat(CLASS_PORTIONS[size], counts, axis=1)


def get_unit_mask(portions: NDArray[np.int8], portion: int) -> int:
    """Return the bit mask of the units that a member has in portion."""
    return sum(1 << unit for unit in np.flatnonzero(portions == portion).tolist())
