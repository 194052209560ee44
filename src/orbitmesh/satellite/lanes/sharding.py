"""How the two members of a stage divide a step. Both evaluate these functions and must agree."""

from collections.abc import Sequence

from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT
from orbitmesh.satellite.lanes.compute import ExpertJob


class UnitSplit:
    """Three ranges of unit_count equal units, with about exchange_delay worth of them in common.

    Both members compute the common units while their own shares are in flight, and never send them.
    """

    def __init__(
        self, unit_count: int, member_index: int, step_duration: float, exchange_delay: float
    ) -> None:
        middle = unit_count // 2
        half_width = max(0, min(int(exchange_delay * unit_count / step_duration / 2 + 0.5), middle - 1))
        self.first_common = middle - half_width
        self.end_common = middle + half_width
        lower, upper = (0, self.first_common), (self.end_common, unit_count)
        self.first_own, self.end_own = upper if member_index else lower
        self.first_partner, self.end_partner = lower if member_index else upper


def get_slice_jobs(experts: list[int], first_unit: int, end_unit: int) -> list[ExpertJob]:
    """Translate units, which number the slices of all chosen experts consecutively, into jobs."""
    jobs = []
    for index, expert in enumerate(experts):
        first_slice = max(first_unit - index * EXPERT_SLICE_COUNT, 0)
        end_slice = min(end_unit - index * EXPERT_SLICE_COUNT, EXPERT_SLICE_COUNT)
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
