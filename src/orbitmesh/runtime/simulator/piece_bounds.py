"""Lower bounds on the times of a step's results, for any schedule on one board (docs/physics.md).

An input is a list of arrivals, with the columns TIME, FRACTION and OVERHEAD_COUNT. Before an arrival's time,
that fraction of the input is unusable, and that many piece overheads cannot be spent. Frames have a value for
the frame of KV rows and preview, then one for each piece. A negative size is no frame.
"""

from functools import lru_cache
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model import steps
from orbitmesh.model.kernels.arithmetic import compile_inline, compile_kernel
from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.bands.step_timing import LEADING_FRACTION, TRAILING_SHIFT
from orbitmesh.placement.bands.units import count_expert_units
from orbitmesh.scenario.costs import PIECE_OVERHEAD_S, CostModel

TOLERANCE: Final = 1e-7
"""For rounding, in seconds, bytes or fractions. It is 1% of the smallest charge, PIECE_OVERHEAD_S."""
TIME, FRACTION, OVERHEAD_COUNT = range(3)
_COST_NAMES: Final = (
    *("router_s", "input_s", "kv_input_s", "preview_s", "row_s", "output_s", "unit_count", "is_experts"),
    *("row_bytes", "preview_bytes", "sum_bytes", "state_bytes"),
)
COST_DTYPE: Final = np.dtype([(name, np.float64) for name in _COST_NAMES])
"""The numbers of a StepCost."""


class StepCost:
    """The full-size cost of one step, for all of its units."""

    def __init__(self, costs: CostModel, step: int) -> None:
        shape, get_duration = costs.shape, costs.get_duration
        kind = steps.get_step_kind(step, shape.layer_count)
        self.block_ids: list[str] = [steps.get_step_block_id(step, shape.layer_count)]
        self.quarter_block_ids: list[str] = []
        self.router_s: float = get_duration(costs.get_router_work(1))
        """Each member spends it in full. In attention, it is the preview's term for the layer's input."""
        self.kv_input_s = self.preview_s = self.row_s = self.output_s = self.row_bytes = (
            self.preview_bytes
        ) = 0.0
        self.sum_bytes = self.state_bytes = float(costs.state_bytes)
        self.is_experts = kind == "experts"
        if kind == "attention":
            self.unit_count: int = shape.head_group_count
            self.input_s: float = get_duration(costs.get_projection_work("query", "key", "value"))
            self.kv_input_s = get_duration(costs.get_projection_work("key", "value"))
            self.output_s = get_duration(costs.get_projection_work("output"))
            self.row_s = get_duration(costs.get_attention_core_work(1))
            self.preview_s = get_duration(costs.get_preview_work()) - self.router_s
            self.row_bytes, self.preview_bytes = float(costs.kv_row_bytes), 4.0 * shape.expert_count
            self.block_ids.append(steps.get_preview_block_id(steps.get_step_layer(step)))
        elif kind == "experts":
            matrix_s = shape.top_k * get_duration(costs.get_expert_work(1)) / 3
            self.unit_count = count_expert_units(shape.top_k)
            self.input_s, self.output_s = 2 * matrix_s, matrix_s
            for quarter in range(steps.QUARTER_COUNT):
                self.quarter_block_ids.append(steps.get_quarter_block_id(steps.get_step_layer(step), quarter))
        else:
            self.unit_count, self.input_s = HEAD_SHARD_COUNT, get_duration(costs.get_head_work())
            self.router_s = self.sum_bytes = 0.0


@lru_cache(maxsize=4096)
def list_block_ids(cost: StepCost, unit_mask: int) -> list[str]:
    block_ids, quarter_size = cost.block_ids.copy(), cost.unit_count // steps.QUARTER_COUNT
    for block_id in cost.quarter_block_ids:
        if unit_mask % (1 << quarter_size):
            block_ids.append(block_id)
        unit_mask >>= quarter_size
    return block_ids


@lru_cache(maxsize=1)
def list_step_costs(costs: CostModel) -> list[StepCost]:
    """Return them by step number. The embedding's entry is not meaningful."""
    return [StepCost(costs, step) for step in range(steps.get_step_count(costs.shape.layer_count))]


@lru_cache(maxsize=1)
def create_cost_table(costs: CostModel) -> NDArray[Any]:
    return np.array(
        [tuple(getattr(cost, name) for name in _COST_NAMES) for cost in list_step_costs(costs)], COST_DTYPE
    )


@compile_inline
def split_unit_mask(cost: Any, unit_mask: int) -> tuple[int, int]:
    """Return the units whose leading columns a sum has, and those whose trailing columns it has."""
    if cost.unit_count > TRAILING_SHIFT:
        return unit_mask, unit_mask
    leading_mask = unit_mask & (1 << TRAILING_SHIFT) - 1
    return leading_mask, leading_mask ^ unit_mask >> TRAILING_SHIFT


@compile_inline
def get_unit_share(cost: Any, unit_mask: int) -> float:
    unit_count = 0
    while unit_mask:
        unit_count, unit_mask = unit_count + 1, unit_mask & unit_mask - 1
    return float(unit_count / cost.unit_count)


@compile_inline
def write_arrival(arrival: FloatArray, time: float, fraction: float, overhead_count: float) -> None:
    arrival[TIME], arrival[FRACTION], arrival[OVERHEAD_COUNT] = time, fraction, overhead_count


@compile_inline
def write_burst_arrivals(
    time: float, offsets: FloatArray, sizes: FloatArray, state_bytes: float, arrivals: FloatArray
) -> int:
    """Convert a burst that was complete at time, and return the count. Frame 0 is an input of all pieces."""
    piece_count = 0
    for frame in range(1, len(sizes)):
        piece_count += sizes[frame] >= 0
    count, fraction, later_count = 0, 1.0, piece_count
    for frame in range(len(sizes)):
        if sizes[frame] >= 0:
            write_arrival(arrivals[count], time - offsets[frame], fraction, min(later_count, piece_count - 1))
            count += 1
            if frame:
                fraction, later_count = fraction - sizes[frame] / state_bytes, later_count - 1
    return count


@compile_inline
def get_input_end_time(arrivals: FloatArray, start_time: float, input_s: float) -> float:
    """Return the earliest end of input_s of projections. Whatever needs a piece follows its arrival."""
    time = start_time + input_s
    for index in range(len(arrivals)):
        overhead_s = arrivals[index, OVERHEAD_COUNT] * PIECE_OVERHEAD_S
        piece_time = arrivals[index, TIME] + arrivals[index, FRACTION] * input_s
        time = max(time, max(start_time + input_s, piece_time) + overhead_s)
    return time


@compile_kernel
def get_core_end_time(
    cost: Any, kv_mask: int, core_mask: int, position: int, arrivals: FloatArray, start_time: float
) -> float:
    """Return the earliest end of the router, of the keys and values of kv_mask, and of all other work of
    core_mask that precedes the output's projection."""
    share = get_unit_share(cost, core_mask)
    input_s = get_unit_share(cost, kv_mask) * cost.kv_input_s + share * (cost.input_s - cost.kv_input_s)
    later_s = cost.router_s + share * (cost.preview_s + cost.row_s * (position + 1))
    return float(get_input_end_time(arrivals, start_time, input_s) + later_s)


@compile_kernel
def get_output_time(
    cost: Any, leading_mask: int, trailing_mask: int, start_fraction: float, end_fraction: float
) -> float:
    """Return the time of the output's projection to the columns between the two fractions."""
    boundary = min(max(LEADING_FRACTION, start_fraction), end_fraction)
    work = get_unit_share(cost, leading_mask) * (boundary - start_fraction)
    work += get_unit_share(cost, trailing_mask) * (end_fraction - boundary)
    return float(work * cost.output_s)


@compile_inline
def get_borrowed_end_time(
    cost: Any, unit_mask: int, position: int, first_arrival: FloatArray, resume_time: float
) -> float:
    """Return the earliest end of the units for which a received share has KV rows but no leading columns.

    resume_time is the end of the board's last work for another pass.
    """
    leading_mask, trailing_mask = split_unit_mask(cost, unit_mask)
    if not (cost.kv_input_s and trailing_mask & ~leading_mask and first_arrival[FRACTION]):
        return -np.inf
    unit_s = cost.preview_s + cost.row_s * (position + 1) + cost.output_s * LEADING_FRACTION
    start_time = max(first_arrival[TIME], resume_time)
    return float(start_time + get_unit_share(cost, trailing_mask & ~leading_mask) * unit_s)


@compile_inline
def get_relay_time(arrivals: FloatArray, fraction: float) -> float:
    """Return when a share's first frame and the first fraction of its sum had arrived."""
    time = arrivals[0, TIME] if arrivals[0, FRACTION] else -np.inf
    for index in range(len(arrivals)):
        if arrivals[index, FRACTION] > 1.0 - fraction + TOLERANCE:
            time = max(time, arrivals[index, TIME])
    return float(time)
