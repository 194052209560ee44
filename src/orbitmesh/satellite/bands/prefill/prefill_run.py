"""A prompt's state on one satellite of its pipeline."""

from typing import Final

from orbitmesh.placement.bands.pipeline_shape import ATTENTION_TASK, TASKS_PER_LAYER, get_end_task
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.prefill_messages import PrefillChunk, PrefillPlan
from orbitmesh.protocol.tiers import is_prefill_urgent
from orbitmesh.satellite.bands.held_runs import HeldRun

ChunkKey = tuple[int, int]
"""(position, task)"""


def get_next_layer(task: int) -> int:
    """Return the layer of the first attention task from task on."""
    return (task + TASKS_PER_LAYER - ATTENTION_TASK - 1) // TASKS_PER_LAYER


def get_attention_task(layer: int) -> int:
    return TASKS_PER_LAYER * layer + ATTENTION_TASK


class Stop:
    """A run's chunks before one task. Only the first is on the board, so a backlog delays no other prompt."""

    def __init__(self, task: int) -> None:
        self.task: Final = task
        self.layer: Final = get_next_layer(task)
        self.chunks: list[PrefillChunk] = []
        """The waiting ones, by position."""
        self.running_chunk: PrefillChunk | None = None
        self.operation: Cancellable | None = None
        self.start_time = 0.0
        """When operation was submitted."""
        self.version = 0
        """That of the plan under which it was submitted."""
        self.end_position = 0
        """The furthest of all chunks that it has had."""
        self.awaited_count = 0
        """The number of rows for which it last registered a callback."""
        self.fetch_timer: Cancellable | None = None

    def cancel_operation(self) -> None:
        """Return the running chunk to the waiting ones."""
        if self.operation is not None and self.running_chunk is not None:
            self.operation.cancel()
            self.add_chunk(self.running_chunk)
        self.operation = self.running_chunk = None

    def add_chunk(self, chunk: PrefillChunk) -> None:
        index = len(self.chunks)
        while index and self.chunks[index - 1].position > chunk.position:
            index -= 1
        self.chunks.insert(index, chunk)
        self.end_position = max(self.end_position, chunk.end_position)


class PrefillRun:
    def __init__(self, held: HeldRun, plan: PrefillPlan, layer_count: int) -> None:
        self.held: Final = held
        self.plan = plan
        self.end_task: Final = get_end_task(layer_count, held.request.sampling is not None)
        self.stops: dict[int, Stop] = {}
        """By first task."""
        self.deferred_chunks: list[PrefillChunk] = []
        """Resent chunks that the present plan does not need. The loss of a later layer would."""
        self.seen_keys: set[ChunkKey] = set()
        """The chunks that are here, or whose result was computed here."""
        self.sent_chunks: dict[ChunkKey, tuple[int, PrefillChunk]] = {}
        """Each chunk's receiver and message. They rebuild the layer of a lost receiver."""
        self.report_times: dict[int, float] = {}
        """By layer, so that an earlier layer's reports do not suppress those of the last."""
        self.finished_positions: dict[int, int] = {}
        """By layer, the end of the furthest chunk that this satellite has finished."""

    def has_urgent_operation(self) -> bool:
        tier, position_count = self.plan.rank.tier, len(self.held.request.token_ids)
        for stop in self.stops.values():
            chunk = stop.running_chunk
            if chunk is not None and is_prefill_urgent(tier, position_count - chunk.position):
                return True
        return False

    def get_worker(self, chunk: PrefillChunk) -> int:
        worker: int = self.plan.workers[chunk.task - chunk.return_count % 2]
        return worker

    def find_end_task(self, chunk: PrefillChunk, satellite: int) -> int:
        """Return the end of the tasks that satellite computes in one operation, within one layer's rows."""
        attention_task = get_attention_task(get_next_layer(chunk.task))
        end_task = self.find_ordinary_end_task(chunk.task, satellite)
        if chunk.task < attention_task and chunk.end_position <= self.plan.finished_position:
            return min(end_task, attention_task)  # Its rows may be all that is needed.
        return end_task

    def find_ordinary_end_task(self, first_task: int, satellite: int) -> int:
        limit, task = min(TASKS_PER_LAYER * (get_next_layer(first_task) + 1), self.end_task), first_task + 1
        while task < limit and self.plan.workers[task] == satellite:
            task += 1
        return task

    def record_finished_position(self, layer: int, end_position: int) -> None:
        self.finished_positions[layer] = max(end_position, self.finished_positions.get(layer, 0))

    def is_needed(self, chunk: PrefillChunk) -> bool:
        """A finished chunk only makes the rows that a lost layer lacks. The last one also reports its end."""
        if chunk.end_position > self.plan.finished_position:
            return True
        layer, request = get_next_layer(chunk.task), self.held.request
        if chunk.end_position == len(request.token_ids):
            return any(lost_layer >= layer for lost_layer in self.plan.lost_layers)
        if layer in request.layers and self.held.get_row_count([layer]) >= chunk.end_position:
            layer += 1
        return any(
            lost_layer >= layer and chunk.end_position > position
            for lost_layer, position in enumerate(self.plan.rebuilt_positions)
            if lost_layer in self.plan.lost_layers
        )
