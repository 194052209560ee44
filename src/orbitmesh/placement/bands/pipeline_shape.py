"""A prefill pipeline's tasks, their division into stops, and their board time.

Layer l has the tasks 4l to 4l + 3. Consecutive tasks on one satellite are a stop, and one board operation.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Final

from orbitmesh.model.steps import QUARTER_COUNT
from orbitmesh.scenario.costs import CostModel

ROWS_TASK: Final = 0
"""Projects K and V."""
ATTENTION_TASK: Final = 1
"""Stores the layer's rows, and computes Q and the core."""
OUTPUT_TASK: Final = 2
"""Computes the output projection, and some quarters of the experts."""
QUARTER_TASK: Final = 3
"""Adds the other quarters."""
TASKS_PER_LAYER: Final = 4
STANDING_DEPTH: Final = 2
"""The most stops per layer, unless a pipeline has a long backlog. It may then have one for each task."""


@dataclass(frozen=True)
class PipelineShape:
    task_stops: tuple[int, ...]
    """By task, the index of its stop."""
    stop_rings: tuple[int, ...]
    stop_layers: tuple[int, ...]
    """By stop, the layer whose rows it holds, or -1."""
    needs_other_quarter: tuple[bool, ...]
    """By stop, whether its satellite must hold the quarter that the previous stop's satellite lacks."""

    def list_workers(self, stops: Sequence[int]) -> tuple[int, ...]:
        """Return the satellite of each task, given that of each stop."""
        return tuple(stops[stop] for stop in self.task_stops)


def create_pipeline_shape(layer_rings: Sequence[int], depth: int, has_whole_experts: bool) -> PipelineShape:
    """Return the shape with depth stops per layer. layer_rings has the ring of each layer.

    The last layer only stores its rows, unless a prompt needs log probabilities. It therefore has no
    attention stop of its own, and its other quarters go back to the previous stop if that holds them.
    """
    task_stops: list[int] = []
    rings: list[int] = []
    layers: list[int] = []
    needs_other_quarter: list[bool] = []
    splits_experts = depth > 1 or not has_whole_experts
    for layer, ring in enumerate(layer_rings):
        is_last = layer == len(layer_rings) - 1
        has_rows_stop = depth > 2 or not layer or layer_rings[layer - 1] != ring
        starts_stop = (
            has_rows_stop or not splits_experts,
            depth > 1 and not is_last,
            depth > 3 and not is_last,
            has_rows_stop and not has_whole_experts if is_last else splits_experts,
        )
        for kind in range(TASKS_PER_LAYER):
            if starts_stop[kind]:
                rings.append(ring)
                layers.append(-1)
                needs_other_quarter.append(kind == QUARTER_TASK and not has_whole_experts)
            if kind == ATTENTION_TASK:
                layers[-1] = layer
            task_stops.append(len(rings) - 1)
        if is_last and not (has_rows_stop or has_whole_experts):
            task_stops[-1] -= 1
    return PipelineShape(tuple(task_stops), tuple(rings), tuple(layers), tuple(needs_other_quarter))


def get_end_task(layer_count: int, scores_prompt: bool) -> int:
    """Return the end of a prompt's tasks. Without scores_prompt, the last attention task only stores rows."""
    return TASKS_PER_LAYER * layer_count - (0 if scores_prompt else TASKS_PER_LAYER - OUTPUT_TASK)


def can_send_head_outputs(costs: CostModel) -> bool:
    """Return whether an OUTPUT_TASK may start a stop. Its head outputs travel in the size of one state."""
    return all(shape.query_size <= shape.hidden_size for shape in (costs.shape, costs.charged_shape))


class TaskTimes:
    """The expected board time of a chunk's tasks, which are the same in every layer."""

    def __init__(self, costs: CostModel) -> None:
        self._costs = costs
        self._projection_s = costs.get_duration(costs.get_projection_work("key", "value"))
        self._attention_s = costs.get_duration(costs.get_projection_work("query", "output"))
        self._row_s = costs.get_duration(costs.get_attention_core_work(1))
        self._quarter_s = costs.shape.top_k * costs.get_duration(costs.get_expert_work(1, 1 / QUARTER_COUNT))

    def count_attention_quarters(self, position: int) -> int:
        """Return the output task's share of the quarters, which evens out a layer's two stops."""
        excess_s = self._attention_s + position * self._row_s - self._projection_s
        return min(max(round((QUARTER_COUNT - excess_s / self._quarter_s) / 2), 1), QUARTER_COUNT - 1)

    def list_task_times(self, position: int, count: int) -> tuple[float, float, float, float]:
        """Return the time of each kind of task for count positions from position."""
        costs, shape = self._costs, self._costs.shape
        expert_count = min(count * shape.top_k, shape.expert_count)
        flops, _ = costs.get_expert_work(count * shape.top_k)
        experts_s = costs.get_duration((flops, expert_count * costs.expert_bytes))
        router_s = costs.get_duration(costs.get_router_work(count))
        share = self.count_attention_quarters(position) / QUARTER_COUNT
        core_s = self._row_s * count * (position + (count + 1) / 2)
        return (
            costs.get_duration(costs.get_projection_work("key", "value", count=count)),
            costs.get_duration(costs.get_projection_work("query", count=count)) + core_s,
            costs.get_duration(costs.get_projection_work("output", count=count))
            + router_s
            + share * experts_s,
            router_s + (1 - share) * experts_s,
        )


class StopTime:
    """The time between a pipeline's chunks, which is that of its busiest board or link."""

    def __init__(self, costs: CostModel, workers: Sequence[int], scores_prompt: bool = False) -> None:
        """workers has the satellite of each task. PipelineShape.task_stops gives a board to each stop."""
        self._costs = costs
        self._task_times = TaskTimes(costs)
        task_count = len(workers) if scores_prompt else len(workers) - TASKS_PER_LAYER + ATTENTION_TASK
        counts = {worker: [0] * (TASKS_PER_LAYER + 2) for worker in workers}
        state_bytes = costs.state_bytes
        sizes = (state_bytes + costs.kv_row_bytes, 2 * state_bytes, 2 * state_bytes, state_bytes)
        for task, worker in enumerate(workers[:task_count]):
            counts[worker][task % TASKS_PER_LAYER] += 1
            if task + 1 < len(workers) and workers[task + 1] != worker:
                counts[worker][-1] += sizes[task % TASKS_PER_LAYER]
        counts[workers[-1]][-2] = scores_prompt
        self._loads = set(map(tuple, counts.values()))
        """For each kind of board: its tasks of each kind, its heads, and the bytes that it sends."""

    def get_interval(self, position: int, count: int) -> float:
        """Return the stop time of count positions from position."""
        costs = self._costs
        rows_s, core_s, output_s, quarter_s = self._task_times.list_task_times(position, count)
        head_s = costs.get_duration(costs.get_head_work(1.0, count))
        return max(
            max(
                rows * rows_s + cores * core_s + outputs * output_s + quarters * quarter_s + heads * head_s,
                costs.get_prefill_interval(count * byte_count),
            )
            for rows, cores, outputs, quarters, heads, byte_count in self._loads
        )
