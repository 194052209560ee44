"""Stage boundaries that balance occupancy within the memory limits."""

import math

import numpy as np

from orbitmesh.model import steps
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.lanes.grid import ShellGrid
from orbitmesh.placement.memory import get_kv_layer_limit
from orbitmesh.placement.plan import DecodeMode
from orbitmesh.placement.step_times import StepTimes, get_exchange_wait
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import Scenario

_BALANCE_EXPONENT = 6
"""Minimizing the sum of this power of the stage times shortens the longest stage and evens out the rest."""


def get_stage_times(scenario: Scenario, costs: CostModel, grid: ShellGrid, mode: DecodeMode) -> FloatArray:
    """Return [first_step, end_step], the typical time of that stage; inf if it does not fit in memory.

    A stage fits if its members together hold its experts. A lone experts step always fits, because
    the experts that its members cannot hold go to further satellites.
    """
    shape, times = costs.shape, StepTimes(costs)
    all_steps = range(steps.get_step_count(shape.layer_count))
    kinds = [steps.get_step_kind(step, shape.layer_count) for step in all_steps]

    def sum_ranges(step_values: list[float]) -> FloatArray:
        totals = np.cumsum([0.0, *step_values])
        differences: FloatArray = totals - totals[:, None]
        return differences

    work = {
        "embedding": 0.0,
        "attention": times.attention_s,
        "experts": shape.top_k * times.expert_s,
        "head": times.head_s,
    }
    if mode == "sharded":
        delay_s = np.array(grid.cross_plane_delay_s)
        work["head"] = times.head_s / 2 + grid.cross_plane_delay_s
        for kind in ("attention", "experts"):
            work[kind] = work[kind] / 2 + float(
                get_exchange_wait(work[kind], delay_s, scenario.service.overlap)
            )
    step_counts = sum_ranges([1.0] * len(kinds))
    router_counts = sum_ranges([kind == "experts" for kind in kinds])
    free_bytes = costs.weight_capacity_bytes - sum_ranges(
        [costs.get_block_bytes(steps.get_step_block_id(step, shape.layer_count)) for step in all_steps]
    )
    held_counts, expert_counts = free_bytes // costs.expert_bytes, router_counts * shape.expert_count
    split_penalty_s = router_counts * (held_counts < expert_counts) * 2 * grid.cross_plane_delay_s
    is_feasible = (
        (step_counts > 0)
        & ((held_counts * grid.member_count >= expert_counts) | (step_counts == 1))
        & (sum_ranges([kind == "attention" for kind in kinds]) <= get_kv_layer_limit(scenario, costs))
    )
    return np.where(is_feasible, sum_ranges([work[kind] for kind in kinds]) + split_penalty_s, np.inf)


def find_partitions(stage_times: FloatArray) -> dict[int, list[int]]:
    """Return the balanced step boundaries, from 0 to the step count, for each feasible stage count."""
    weights = (stage_times / stage_times[np.isfinite(stage_times)].max()) ** _BALANCE_EXPONENT
    step_count = len(weights) - 1
    totals = np.array([0.0] + [math.inf] * step_count)
    first_steps = []
    partitions = {}
    for stage_count in range(1, step_count + 1):
        candidates = totals[:, None] + weights
        first_steps.append(candidates.argmin(axis=0))
        totals = candidates.min(axis=0)
        if math.isfinite(totals[-1]):
            boundaries = [step_count]
            for choices in reversed(first_steps):
                boundaries.append(int(choices[boundaries[-1]]))
            partitions[stage_count] = boundaries[::-1]
    return partitions
