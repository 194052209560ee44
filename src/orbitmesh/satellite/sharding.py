"""How the two members of a stage divide a step. Both evaluate these functions and must agree."""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

from orbitmesh.model.kernels import EXPERT_SLICE_COUNT
from orbitmesh.satellite.compute import ExpertJob


class UnitSplit(NamedTuple):
    own: range
    common: range
    """Computed by both members while their own shares are in flight, and never sent."""
    partner: range


@cache
def split_units(unit_count: int, member_index: int, step_duration: float, exchange_delay: float) -> UnitSplit:
    """Divide unit_count equal units, with about exchange_delay worth of them in common."""
    middle = unit_count // 2
    half_width = max(0, min(round(exchange_delay * unit_count / step_duration / 2), middle - 1))
    lower, upper = range(middle - half_width), range(middle + half_width, unit_count)
    common = range(lower.stop, upper.start)
    return UnitSplit(upper, common, lower) if member_index else UnitSplit(lower, common, upper)


def get_slice_jobs(experts: Sequence[int], units: range) -> list[ExpertJob]:
    """Translate units, which number the slices of all chosen experts consecutively, into jobs."""
    jobs = []
    for index, expert in enumerate(experts):
        first_slice = max(units.start - index * EXPERT_SLICE_COUNT, 0)
        end_slice = min(units.stop - index * EXPERT_SLICE_COUNT, EXPERT_SLICE_COUNT)
        if first_slice < end_slice:
            jobs.append((expert, first_slice, end_slice))
    return jobs


def assign_experts(
    experts: Sequence[int], hosts: Sequence[Sequence[int]], members: Sequence[int]
) -> tuple[list[int], list[int]]:
    """Give each expert to a member that holds it, evenly. Either member may dispatch the others."""
    holders = {
        expert: [index for index, member in enumerate(members) if member in hosts[expert]] or [0, 1]
        for expert in experts
    }
    shares: tuple[list[int], list[int]] = ([], [])
    for expert in sorted(experts, key=lambda expert: len(holders[expert])):
        shares[min(holders[expert], key=lambda index: len(shares[index]))].append(expert)
    return shares
