"""A pipeline for one short prompt, whose attention stops are the satellites that hold its long prefix."""

from typing import NamedTuple

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.pipeline_shape import TaskTimes
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.station.bands.prefill.boards import MIN_IDLE_SHARE, Boards, Region
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledStream

MAX_MISSING_S = 0.5
"""A holder may lack rows of this copy time, as the scheduler knows only whole segments."""
NEARBY_COUNT = 12
"""The satellites of each ring that are considered, by their route delay from the rows."""


class HolderPipeline(NamedTuple):
    workers: Workers
    duration_s: float
    """Without the time that one position needs on idle boards, which is the same in every pipeline."""


class _BoardLoads:
    """Gives each task to the board that would end its share of the prompt first."""

    def __init__(self, boards: Boards, shares: FloatArray, position_count: int, layer_count: int) -> None:
        self._boards, self._shares = boards, shares
        self._position_count, self._layer_count = position_count, layer_count
        self._loads_s = np.zeros(len(shares))
        self._slowdown_s = 0.0

    def assign_task(self, candidates: IntArray, task_s: float, neighbor: int) -> int:
        """neighbor computes an adjacent task. Its delay counts for all layers, as each makes this choice."""
        costs = self._position_count * (self._loads_s[candidates] + task_s) / self._shares[candidates]
        costs += self._layer_count * self._boards.get_delays(neighbor)[candidates]
        satellite = int(candidates[costs.argmin()])
        self._loads_s[satellite] += task_s
        self._slowdown_s += task_s * (1 / self._shares[satellite] - 1)
        return satellite

    def get_duration(self) -> float:
        return self._position_count * float((self._loads_s / self._shares).max()) + self._slowdown_s


def plan_holder_pipeline(
    cell: Cell, boards: Boards, stream: ScheduledStream, region: Region, prompt_counts: IntArray
) -> HolderPipeline | None:
    """Return None unless each ring has a holder near the rows, and a satellite with its missing quarter.

    prompt_counts has, by satellite, the other prompts that use it in such a pipeline.
    """
    assert stream.copy_times is not None and stream.placement is not None
    requirements, is_holder = stream.requirements, stream.copy_times <= MAX_MISSING_S
    center = stream.placement.lane.groups[0][0]
    if not is_holder[center] and requirements.anchor in cell.view.coordinates:
        center = requirements.anchor
    # Another prompt on a board counts twice: it delays this one, and is delayed by it.
    shares = boards.idle_shares / (1 + 2 * prompt_counts + boards.is_pinned)
    shares[(boards.get_penalties(region) > 0) | (boards.idle_shares <= MIN_IDLE_SHARE)] = 0
    shares[list(requirements.full_satellites)] = 0
    layer_rings, count = cell.plans[0].layer_stage_indexes, requirements.prefill_count
    rows_s, attention_s, output_s, quarter_s = TaskTimes(cell.context.costs).list_task_times(
        requirements.context_length - count // 2, 1
    )
    order = boards.get_delays(center).argsort(kind="stable")
    nearby = [
        order[(boards.rings[order] == ring) & (shares[order] > 0)][:NEARBY_COUNT]
        for ring in range(cell.ring_count)
    ]
    holders = [keys[is_holder[keys]] for keys in nearby]
    has_quarters = boards.has_whole_experts or all(len(set(boards.kinds[keys])) == 2 for keys in nearby)
    if not (has_quarters and all(map(len, holders))):
        return None
    loads = _BoardLoads(boards, np.maximum(shares, 1e-9), count, len(layer_rings) // cell.ring_count)
    owners = [loads.assign_task(holders[ring], attention_s + output_s, center) for ring in layer_rings]
    workers: list[int] = []
    for layer, (ring, owner) in enumerate(zip(layer_rings, owners, strict=True)):
        # The stop that adds a layer's other quarters also projects the next layer's K and V.
        starts_ring = not layer or layer_rings[layer - 1] != ring
        projector = loads.assign_task(nearby[ring], rows_s, owner) if starts_ring else workers[-1]
        helpers = nearby[ring][boards.has_whole_experts | (boards.kinds[nearby[ring]] != boards.kinds[owner])]
        workers += [projector, owner, owner, loads.assign_task(helpers, quarter_s + rows_s, owner)]
    return HolderPipeline(tuple(workers), loads.get_duration())
