"""A standing pipeline, and the stops that it has at each depth."""

from dataclasses import dataclass

import numpy as np

from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.pipeline_shape import (
    ATTENTION_TASK,
    STANDING_DEPTH,
    TASKS_PER_LAYER,
    PipelineShape,
    StopTime,
    can_send_head_outputs,
    create_pipeline_shape,
)
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.station.bands.prefill.boards import Region
from orbitmesh.station.bands.prefill.layout_search import (
    STOP_DTYPE,
)
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.lane_search import Records

OWNER_MOVE_COST_S = 0.008
STOP_MOVE_COST_S = 0.0024
"""Moving a stop with rows, or one without, costs as much as this hop delay."""
TYPICAL_POSITION_COUNT = 64
"""Weighs a pipeline's stop time against its hops."""


@dataclass(eq=False)
class Pipeline:
    region: Region
    depth: int
    """Its boards per layer. At 0 it is shared: a board may have several stops, or belong to a lane."""
    workers: Workers = ()
    slowdown: float = 1.0
    """Its stop time, relative to that of the full depth."""
    backlog_s: float = 0.0
    """The time that the full depth would need for its prompts. PrefillScheduler writes it, and copy_s."""
    copy_s: float = 0.0
    """The link time of the rows that one of its owners holds."""


class PipelineDepths:
    """Every list is by depth."""

    def __init__(self, cell: Cell, has_whole_experts: bool) -> None:
        assert cell.context.group_model is not None
        self.hop_s = 2 * cell.context.group_model.get_hop_time()
        max_depth = TASKS_PER_LAYER - (not can_send_head_outputs(cell.context.costs))
        rings, depths = cell.plans[0].layer_stage_indexes, range(max_depth + 1)
        self.shapes = [create_pipeline_shape(rings, max(n, 1), has_whole_experts) for n in depths]
        stop_times = [StopTime(cell.context.costs, shape.task_stops) for shape in self.shapes]
        self.intervals = [stop_time.get_interval(0, 1) for stop_time in stop_times]
        self.full_depth = min(
            depths[1 : STANDING_DEPTH + 1], key=lambda n: self.get_duration(n, TYPICAL_POSITION_COUNT)
        )
        """On fast boards or slow links, a second stop per layer costs more than it saves."""
        self.stop_time = stop_times[self.full_depth]
        """That of the full depth."""
        self._stop_tasks = [_list_stop_tasks(shape) for shape in self.shapes]
        self.ring_stops = [
            [_describe_ring(shape, ring) for ring in range(cell.ring_count)] for shape in self.shapes
        ]
        """Then by ring."""

    def get_duration(self, depth: int, position_count: float) -> float:
        """Return the part of a prompt's time that depends on depth: its stop times and its hops."""
        return position_count * self.intervals[depth] + self.hop_s * len(self.shapes[depth].stop_rings)

    def list_stops(self, pipeline: Pipeline) -> IntArray:
        """Return the present satellite of each stop at the pipeline's depth, or -1."""
        tasks = self._stop_tasks[pipeline.depth]
        return np.array(pipeline.workers)[tasks] if pipeline.workers else np.full(len(tasks), -1)

    def set_stops(self, pipeline: Pipeline, stops: IntArray) -> None:
        pipeline.workers = self.shapes[pipeline.depth].list_workers(stops.tolist())
        pipeline.slowdown = self.intervals[pipeline.depth] / self.intervals[self.full_depth]


def _list_stop_tasks(shape: PipelineShape) -> IntArray:
    """Return a task of each stop, which is its attention task if it has one."""
    return np.array(
        [
            TASKS_PER_LAYER * layer + ATTENTION_TASK if layer >= 0 else shape.task_stops.index(stop)
            for stop, layer in enumerate(shape.stop_layers)
        ]
    )


def _describe_ring(shape: PipelineShape, ring: int) -> tuple[IntArray, Records]:
    """Return the ring's stops in the order of the spares, and their records.

    Every second ring runs backwards, so that each starts where the previous one ends.
    """
    indexes = np.flatnonzero(np.array(shape.stop_rings) == ring)
    records = np.zeros(len(indexes), STOP_DTYPE)
    records["move_cost_s"] = np.where(
        np.array(shape.stop_layers)[indexes] >= 0, OWNER_MOVE_COST_S, STOP_MOVE_COST_S
    )
    records["entry_index"][bool(ring) :] = -1
    needs_other_kind = np.array(shape.needs_other_quarter)[indexes[1:]]
    if ring % 2:
        indexes, records, needs_other_kind = indexes[::-1], records[::-1].copy(), needs_other_kind[::-1]
    records["needs_other_kind"][1:], records["is_first"][0] = needs_other_kind, True
    return indexes, records
