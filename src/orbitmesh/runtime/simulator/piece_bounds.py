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
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.scenario.costs import PIECE_OVERHEAD_S, CostModel

TOLERANCE: Final = 1e-7
"""For rounding, in seconds, bytes or fractions. It is 1% of the smallest charge, PIECE_OVERHEAD_S."""
TIME, FRACTION, OVERHEAD_COUNT = range(3)
_QUARTER_SIZE: Final = EXPERT_SLICE_COUNT // steps.QUARTER_COUNT
_COST_NAMES: Final = (
    *("router_s", "input_s", "preview_s", "row_s", "output_s", "unit_count", "is_experts"),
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
        self.preview_s = self.row_s = self.output_s = self.row_bytes = self.preview_bytes = 0.0
        self.sum_bytes = self.state_bytes = float(costs.state_bytes)
        self.is_experts = kind == "experts"
        if kind == "attention":
            self.unit_count: int = shape.head_group_count
            self.input_s: float = get_duration(costs.get_projection_work("query", "key", "value"))
            self.output_s = get_duration(costs.get_projection_work("output"))
            self.row_s = get_duration(costs.get_attention_core_work(1))
            self.preview_s = get_duration(costs.get_preview_work()) - self.router_s
            self.row_bytes, self.preview_bytes = float(costs.kv_row_bytes), 4.0 * shape.expert_count
            self.block_ids.append(steps.get_preview_block_id(steps.get_step_layer(step)))
        elif kind == "experts":
            matrix_s = shape.top_k * get_duration(costs.get_expert_work(1)) / 3
            self.unit_count, self.input_s, self.output_s = EXPERT_SLICE_COUNT, 2 * matrix_s, matrix_s
            for quarter in range(steps.QUARTER_COUNT):
                self.quarter_block_ids.append(steps.get_quarter_block_id(steps.get_step_layer(step), quarter))
        else:
            self.unit_count, self.input_s = HEAD_SHARD_COUNT, get_duration(costs.get_head_work())
            self.router_s = self.sum_bytes = 0.0


@lru_cache(maxsize=4096)
def list_block_ids(cost: StepCost, unit_mask: int) -> list[str]:
    block_ids = cost.block_ids.copy()
    for block_id in cost.quarter_block_ids:
        if unit_mask % (1 << _QUARTER_SIZE):
            block_ids.append(block_id)
        unit_mask >>= _QUARTER_SIZE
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


@compile_inline
def get_relay_time(arrivals: FloatArray, fraction: float) -> float:
    """Return when a share's first frame and the first fraction of its sum had arrived."""
    time = arrivals[0, TIME] if arrivals[0, FRACTION] else -np.inf
    for index in range(len(arrivals)):
        if arrivals[index, FRACTION] > 1.0 - fraction + TOLERANCE:
            time = max(time, arrivals[index, TIME])
    return float(time)
