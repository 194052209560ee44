"""Lower bounds on the times of a step's results, for any schedule on one board (docs/physics.md)."""

from functools import lru_cache
from math import inf
from typing import Final

from orbitmesh.model import steps
from orbitmesh.model.kernels import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT
from orbitmesh.scenario.costs import PIECE_OVERHEAD_S, CostModel

TOLERANCE: Final = 1e-7
"""For rounding, in seconds, bytes or fractions. It is 1% of the smallest charge, PIECE_OVERHEAD_S."""
_QUARTER_SIZE: Final = EXPERT_SLICE_COUNT // steps.QUARTER_COUNT

Frames = tuple[float, ...]
"""A value for the frame of KV rows and preview, then one for each piece. A negative size is no frame."""


class Arrival:
    """Before time, fraction of the input is unusable, and overhead_count piece overheads cannot be spent."""

    def __init__(self, time: float, fraction: float, overhead_count: int) -> None:
        self.time = time
        self.fraction = fraction
        self.overhead_count = overhead_count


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
        self.sum_bytes = float(costs.state_bytes)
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

    def get_share(self, unit_mask: int) -> float:
        return unit_mask.bit_count() / self.unit_count

    def list_block_ids(self, unit_mask: int) -> list[str]:
        block_ids = self.block_ids.copy()
        for block_id in self.quarter_block_ids:
            if unit_mask % (1 << _QUARTER_SIZE):
                block_ids.append(block_id)
            unit_mask >>= _QUARTER_SIZE
        return block_ids


@lru_cache(maxsize=1)
def list_step_costs(costs: CostModel) -> list[StepCost]:
    """Return them by step number. The embedding's entry is not meaningful."""
    return [StepCost(costs, step) for step in range(steps.get_step_count(costs.shape.layer_count))]


class StepBounds:
    """Accumulates a step's work in the order of its results, each of which needs all the work before it."""

    def __init__(self, cost: StepCost, position: int, start_time: float, arrivals: list[Arrival]) -> None:
        overhead_count = 0
        for arrival in arrivals:
            overhead_count = max(overhead_count, arrival.overhead_count)
        self._arrivals = [Arrival(start_time, 1.0, overhead_count), *arrivals]
        self._cost = cost
        self._core_s = cost.preview_s + cost.row_s * (position + 1)
        self._share = 0.0
        self._input_s = 0.0
        self._later_s = cost.router_s
        """The work that needs the whole input."""
        self._overhead_s = 0.0

    def add_units(self, unit_mask: int) -> None:
        """Add their work, except for the output projection."""
        self._share = self._cost.get_share(unit_mask)
        self._input_s += self._share * self._cost.input_s
        self._later_s += self._share * self._core_s

    def add_output(self, fraction: float) -> None:
        """Add that fraction of the output columns, for the units that were added last."""
        self._later_s += self._share * self._cost.output_s * fraction

    def add_piece(self, fraction: float) -> None:
        """Like add_output, for a piece that is sent."""
        self.add_output(fraction)
        self._later_s += self._overhead_s
        self._overhead_s = PIECE_OVERHEAD_S

    def get_time(self) -> float:
        """Return the earliest end of the work so far. Whatever needs a piece follows that piece's arrival."""
        time = self._arrivals[0].time
        for arrival in self._arrivals:
            remaining_s = arrival.fraction * self._input_s + arrival.overhead_count * PIECE_OVERHEAD_S
            time = max(time, arrival.time + remaining_s)
        return time + self._later_s


def list_arrivals(time: float, offsets: Frames, sizes: Frames, costs: CostModel) -> list[Arrival]:
    """Convert a burst that was complete at time. The preview, in frame 0, is an input of all pieces."""
    piece_count = 0
    for frame in range(1, len(sizes)):
        piece_count += sizes[frame] >= 0
    arrivals: list[Arrival] = []
    fraction, later_count = 1.0, piece_count
    for frame in range(len(sizes)):
        if sizes[frame] >= 0:
            arrivals.append(Arrival(time - offsets[frame], fraction, min(later_count, piece_count - 1)))
            if frame:
                fraction, later_count = fraction - sizes[frame] / costs.state_bytes, later_count - 1
    return arrivals


def get_relay_time(arrivals: list[Arrival], fraction: float) -> float:
    """Return when a share's first frame and the first fraction of its sum had arrived."""
    time = arrivals[0].time if arrivals[0].fraction else -inf
    for arrival in arrivals:
        if arrival.fraction > 1.0 - fraction + TOLERANCE:
            time = max(time, arrival.time)
    return time
