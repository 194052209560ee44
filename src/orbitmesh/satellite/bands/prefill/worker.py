"""A satellite's part in the prompts that are pipelined through it: their plans, and their arriving chunks."""

from collections import deque
from collections.abc import Callable
from itertools import pairwise
from typing import Final

from orbitmesh.model import steps
from orbitmesh.placement.bands.pipeline_shape import (
    ATTENTION_TASK,
    OUTPUT_TASK,
    QUARTER_TASK,
    TASKS_PER_LAYER,
)
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.holder_messages import HolderAbsent
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.held_runs import HeldRun, HeldRuns
from orbitmesh.satellite.bands.prefill.prefill_run import PrefillRun
from orbitmesh.satellite.bands.prefill.prompt_order import MAX_YIELD_S
from orbitmesh.satellite.bands.prefill.stop_lender import StopLender
from orbitmesh.satellite.bands.prefill.stops import StopRunner
from orbitmesh.satellite.kv.run_lease import RUN_LEASE_S
from orbitmesh.satellite.weights.inventory import Inventory

MAX_EARLY_MESSAGE_COUNT: Final = 1024


class PrefillWorker:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        inventory: Inventory,
        held: HeldRuns,
        handle_urgency_change: Callable[[], None],
    ) -> None:
        """handle_urgency_change is called whenever the result of has_urgent_operation may have changed."""
        self._environment = environment
        self._node_id: int = environment.node_id
        self._network = network
        self._checks = held.checks
        self._layer_count: int = context.model.shape.layer_count
        self._runs: dict[int, PrefillRun] = {}
        self._stops = StopRunner(
            environment, context, network, inventory, held, self._runs, handle_urgency_change
        )
        self.lender = StopLender(environment, network, self._runs, self._stops)
        self._early_messages: deque[PrefillChunk] = deque(maxlen=MAX_EARLY_MESSAGE_COUNT)
        """They have overtaken their PrefillPlan."""
        held.open_handlers.append(self._open_run)
        held.close_handlers.append(self._close_run)
        network.subscribe(PrefillChunk, self._handle_message)

    @property
    def chunk_count(self) -> int:
        stops = [stop for run in self._runs.values() for stop in run.stops.values()]
        return sum(len(stop.chunks) + (stop.running_chunk is not None) for stop in stops)

    @property
    def chunk_total(self) -> int:
        return self._stops.operation_total + self.lender.operation_total

    def has_urgent_operation(self) -> bool:
        return any(run.has_urgent_operation() for run in self._runs.values())

    def _open_run(self, held: HeldRun) -> None:
        plan, run = held.request.prefill, self._runs.get(held.run_id)
        if plan is None:
            return
        was_first = run is not None and run.plan.first_worker == self._node_id
        if run is None:
            run = self._runs[held.run_id] = PrefillRun(held, plan, self._layer_count)
            if plan.is_repeated:
                # This satellite may have restarted, and lost its chunks and rows, before it was found silent.
                self._network.send(held.station, HolderAbsent(held.run_id, self._node_id))
        run.plan = plan
        self._stops.follow_plan(run)
        if plan.first_worker == self._node_id and not was_first:
            self._stops.add_chunks(run, _cut_chunks(run, plan.start_position, len(held.request.token_ids)))
        for message in self._take_early_messages(held.run_id):
            self._handle_message(self._node_id, message)

    def _close_run(self, held: HeldRun) -> None:
        self._take_early_messages(held.run_id)
        if run := self._runs.pop(held.run_id, None):
            self._stops.close_run(run)

    def _take_early_messages(self, run_id: int) -> list[PrefillChunk]:
        messages = [message for message in self._early_messages if message.run_id == run_id]
        for message in messages:
            self._early_messages.remove(message)
        return messages

    def _expire_early_messages(self, run_id: int) -> None:
        """No plan follows the chunks that were in flight when their run closed."""
        if run_id not in self._runs:
            self._take_early_messages(run_id)

    def _handle_message(self, _sender: int, message: PrefillChunk) -> None:
        run = self._runs.get(message.run_id)
        if run is None:
            if all(other.run_id != message.run_id for other in self._early_messages):
                time = self._environment.now + RUN_LEASE_S
                self._environment.call_at(time, self._expire_early_messages, message.run_id)
            self._early_messages.append(message)
        elif not self._is_valid_chunk(run, message):
            self._network.count_malformed_message()
        elif message.version > run.plan.version and run.get_worker(message) != self._node_id:
            # A new plan goes only to the workers that it concerns, so the others keep an earlier one.
            self._early_messages.append(message)
        elif message.task:
            self._stops.add_chunks(run, [message])
        else:
            self._stops.add_chunks(run, _cut_chunks(run, message.position, message.end_position))

    def _is_valid_chunk(self, run: PrefillRun, chunk: PrefillChunk) -> bool:
        count, kind = chunk.end_position - chunk.position, chunk.task % TASKS_PER_LAYER
        if kind == QUARTER_TASK:
            state_count, is_valid = (
                2 * count,
                0 <= chunk.first_quarter < chunk.end_quarter <= steps.QUARTER_COUNT,
            )
        else:
            state_count = 2 * count if kind == OUTPUT_TASK else count if chunk.task else 0
            is_valid = chunk.first_quarter == chunk.end_quarter == chunk.return_count == 0
        return (
            is_valid
            and (kind != OUTPUT_TASK or self._checks.can_send_head_outputs)
            and 0 <= chunk.position < chunk.end_position <= len(run.held.request.token_ids)
            and 0 <= chunk.task < run.end_task
            and 0 <= chunk.yield_s <= MAX_YIELD_S
            and len(chunk.states) == state_count * self._checks.state_bytes
            and len(chunk.rows) == (count * self._checks.row_bytes if kind == ATTENTION_TASK else 0)
        )


def _cut_chunks(run: PrefillRun, first_position: int, end_position: int) -> list[PrefillChunk]:
    """Return the unstarted chunks of those positions.

    The job's first chunk yields to none, so it has one position. A larger one would slow those behind it.
    """
    plan, start = run.plan, run.plan.start_position
    ends = [start + 1, *range(start + plan.chunk_size, end_position, plan.chunk_size)]
    positions = sorted(
        {first_position, end_position, *(end for end in ends if first_position < end < end_position)}
    )
    return [PrefillChunk(run.held.run_id, plan.version, first, end) for first, end in pairwise(positions)]
