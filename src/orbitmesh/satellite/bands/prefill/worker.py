"""A satellite's layers of the prompts that are pipelined through it, computed while no decode pass is here.

Layer l has the tasks 3l to 3l + 2. Its first worker makes the KV rows, then computes the rest of attention
and the quarters of the experts that it holds. Its second worker adds the missing quarter, and is usually the
next layer's first. With several pipelines, the workers of a layer exchange their rows before they attend.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from functools import partial
from typing import Final

import numpy as np

from orbitmesh.errors import NumericRangeError
from orbitmesh.model import steps
from orbitmesh.model.kernels.arithmetic import Block, FixedArray
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT
from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.placement.plan import NO_QUARTER
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.holder_messages import HolderAbsent
from orbitmesh.protocol.prefill_messages import MissingChunks, PrefillChunk, PrefillPlan, SentChunks
from orbitmesh.protocol.run_messages import PrefillProgress, PromptLogprobs, RunFailed, RunRejected
from orbitmesh.protocol.streams import StreamError
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.held_runs import HeldRun, HeldRuns
from orbitmesh.satellite.board import get_pacing_delay
from orbitmesh.satellite.kv.kv_cache import LayerRows
from orbitmesh.satellite.kv.run_lease import RUN_LEASE_S
from orbitmesh.satellite.run_sampler import RunSampler
from orbitmesh.satellite.weights.block_store import MissingBlockError
from orbitmesh.satellite.weights.inventory import Inventory

ROWS_TASK: Final = 0
ATTENTION_TASK: Final = 1
QUARTER_TASK: Final = 2
TASKS_PER_LAYER: Final = 3
REPORT_INTERVAL_S: Final = 1.0
REPORTING_LAYER_COUNT: Final = 8
"""The workers of this many evenly spaced layers keep reporting their progress."""
FETCH_DELAY_S: Final = 0.5
"""A chunk that has waited this long for earlier rows, with no work before it, fetches them."""
MAX_EARLY_MESSAGE_COUNT: Final = 1024
MAX_YIELD_S: Final = 2.5
YIELD_SCALE_S: Final = 4.0
"""Operations run in the order of their submission, except that one yields to later ones for up to MAX_YIELD_S
if its prompt arrived with a far deadline. By deadline alone, a prompt could starve behind older ones."""
_POSITION_PRIORITY: Final = 1e-6


@dataclass(eq=False)
class Chunk:
    pipeline: int
    position: int
    end_position: int
    task: int
    state: FixedArray | None
    """None before the embedding. For a QUARTER_TASK, it is followed by the sums of the other quarters."""
    missing_quarter: int = NO_QUARTER
    operation: Cancellable | None = None
    start_time: float = math.inf
    """When its first operation on this worker was submitted. Its later ones keep that priority."""
    logprobs: list[TokenLogprobs] | None = None


@dataclass(eq=False)
class PrefillRun:
    held: HeldRun
    plan: PrefillPlan
    end_task: int
    chunks: list[Chunk] = field(default_factory=list)
    deferred_chunks: list[Chunk] = field(default_factory=list)
    """Resent chunks that the present plan does not need. The loss of a later layer would."""
    seen_tasks: set[tuple[int, int]] = field(default_factory=set)
    """The (position, task) of each chunk that has arrived."""
    report_times: dict[int, float] = field(default_factory=dict)
    """By layer, so that an earlier layer's reports do not suppress those of the last."""
    fetch_timer: Cancellable | None = None
    finished_positions: dict[int, int] = field(default_factory=dict)
    """By layer, the end of the furthest chunk that this worker has finished."""
    sent_chunks: dict[tuple[int, int], tuple[int, PrefillChunk]] = field(default_factory=dict)
    """By (position, task), each chunk's receiver and message. They rebuild the layer of a lost receiver."""

    def get_worker(self, pipeline: int, task: int) -> int:
        layer, kind = divmod(task, TASKS_PER_LAYER)
        return self.plan.workers[pipeline][2 * layer + (kind == QUARTER_TASK)]


def _get_entry_task(task: int) -> int:
    """A new worker makes a chunk's rows again. At the old one they may follow a gap, and cannot be copied."""
    return task - 1 if task % TASKS_PER_LAYER == ATTENTION_TASK else task


class PrefillWorker:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        inventory: Inventory,
        held: HeldRuns,
    ) -> None:
        self.chunk_total = 0
        self._environment = environment
        self._node_id: int = environment.node_id
        self._context = context
        self._kernels = context.kernels
        self._costs = context.costs
        self._network = network
        self._inventory = inventory
        self._held = held
        self._layer_count: int = context.model.shape.layer_count
        self._end_task = TASKS_PER_LAYER * (self._layer_count - 1) + QUARTER_TASK
        """Unless the run needs the prompt's log probabilities, the last layer's attention has no work. A
        chunk still waits there for the earlier rows, because rows that follow a gap cannot be copied."""
        self._runs: dict[int, PrefillRun] = {}
        self._early_messages: deque[PrefillChunk] = deque(maxlen=MAX_EARLY_MESSAGE_COUNT)
        """They have overtaken their PrefillPlan."""
        held.open_handlers.append(self._open_run)
        held.close_handlers.append(self._close_run)
        network.subscribe(PrefillChunk, self._handle_message)
        network.subscribe(SentChunks, self._report_missing_chunks)
        network.subscribe(MissingChunks, self._resend_missing_chunks)

    @property
    def chunk_count(self) -> int:
        return sum(len(run.chunks) for run in self._runs.values())

    def _open_run(self, held: HeldRun) -> None:
        plan = held.request.prefill
        if plan is None:
            return
        if plan.is_repeated and held.run_id not in self._runs:
            # This satellite may have restarted, and lost its chunks and rows, before anyone found it silent.
            self._network.send(held.station, HolderAbsent(held.run_id, self._node_id))
        was_first = held.run_id in self._runs and self._runs[held.run_id].plan.first_worker == self._node_id
        end_task = TASKS_PER_LAYER * self._layer_count if held.request.sampling else self._end_task
        run = self._runs.setdefault(held.run_id, PrefillRun(held, plan, end_task))
        run.plan = plan
        run.chunks += run.deferred_chunks
        run.deferred_chunks.clear()
        for chunk in list(run.chunks):
            if run.get_worker(chunk.pipeline, chunk.task) != self._node_id:
                self._advance_chunk(run, chunk)
        for task in sorted({chunk.task for chunk in run.chunks}):
            self._start_next_chunk(run, task)
        self._resend_lost_chunks(run)
        for layer in run.finished_positions.keys() & {*plan.lost_layers, self._layer_count - 1}:
            self._send_progress(run, layer, run.finished_positions[layer])  # The station may lack it.
        if plan.first_worker == self._node_id and not was_first:
            count = len(held.request.token_ids)
            for index, position in enumerate(range(plan.start_position, count, plan.chunk_size)):
                end_position = min(position + plan.chunk_size, count)
                self._add_chunk(run, Chunk(index % len(plan.workers), position, end_position, 0, None))
        for message in self._take_early_messages(held.run_id):
            self._handle_message(self._node_id, message)

    def _resend_lost_chunks(self, run: PrefillRun) -> None:
        loss_versions = dict(run.plan.losses)
        unconfirmed_keys: dict[int, list[tuple[int, int]]] = {}
        for key in sorted(run.sent_chunks):
            receiver, message = run.sent_chunks[key]
            if message.version < loss_versions.get(receiver, 0):
                self._resend_chunk(run, key)
            elif run.plan.awaited_position >= 0 and message.version < run.plan.version:
                # A relay that link failures cut off loses its packets, and no worker is lost with it.
                unconfirmed_keys.setdefault(receiver, []).append(key)
        for receiver, keys in unconfirmed_keys.items():
            self._network.send(receiver, SentChunks(run.held.run_id, run.plan.version, keys))

    def _resend_chunk(self, run: PrefillRun, key: tuple[int, int]) -> None:
        self._handle_message(self._node_id, run.sent_chunks.pop(key)[1])

    def _report_missing_chunks(self, sender: int, message: SentChunks) -> None:
        """The list takes the route of its chunks, so those that are only late have arrived before it."""
        if run := self._runs.get(message.run_id):
            known = run.seen_tasks | {(position, _get_entry_task(task)) for position, task in run.sent_chunks}
            if keys := [key for key in message.keys if (key[0], _get_entry_task(key[1])) not in known]:
                self._network.send(sender, MissingChunks(message.run_id, message.version, keys))

    def _resend_missing_chunks(self, _sender: int, message: MissingChunks) -> None:
        if run := self._runs.get(message.run_id):
            for key in message.keys:
                if key in run.sent_chunks and run.sent_chunks[key][1].version < message.version:
                    self._resend_chunk(run, key)

    def _close_run(self, held: HeldRun) -> None:
        self._take_early_messages(held.run_id)
        if run := self._runs.pop(held.run_id, None):
            for activity in (run.fetch_timer, *(chunk.operation for chunk in run.chunks)):
                if activity:
                    activity.cancel()
            run.chunks.clear()
            run.deferred_chunks.clear()
            run.sent_chunks.clear()
            run.fetch_timer = None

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
        if run is None or self._needs_later_plan(run, message):
            if run is None and all(other.run_id != message.run_id for other in self._early_messages):
                self._environment.call_at(
                    self._environment.now + RUN_LEASE_S, self._expire_early_messages, message.run_id
                )
            self._early_messages.append(message)
        elif self._is_valid_chunk(run, message):
            state = np.frombuffer(message.states, np.int64).reshape(-1, self._context.model.shape.hidden_size)
            chunk = Chunk(
                message.pipeline,
                message.position,
                message.end_position,
                _get_entry_task(message.task),
                state if message.task else None,
                message.missing_quarter,
            )
            self._add_chunk(run, chunk)
        else:
            self._network.count_malformed_message()

    def _needs_later_plan(self, run: PrefillRun, message: PrefillChunk) -> bool:
        """A new plan goes only to the workers that it concerns, so the others keep an earlier one."""
        if message.version <= run.plan.version:
            return False
        return (
            self._is_valid_chunk(run, message)
            and run.get_worker(message.pipeline, message.task) != self._node_id
        )

    def _is_valid_chunk(self, run: PrefillRun, chunk: PrefillChunk) -> bool:
        state_count = 2 if chunk.task % TASKS_PER_LAYER == QUARTER_TASK else chunk.task > 0
        return (
            0 <= chunk.position < chunk.end_position <= len(run.held.request.token_ids)
            and 0 <= chunk.task < run.end_task
            and 0 <= chunk.pipeline < len(run.plan.workers)
            and (state_count < 2 or 0 <= chunk.missing_quarter < steps.QUARTER_COUNT)
            and len(chunk.states)
            == state_count * (chunk.end_position - chunk.position) * self._held.checks.state_bytes
        )

    def _add_chunk(self, run: PrefillRun, chunk: Chunk) -> None:
        key = (chunk.position, chunk.task)
        if key not in run.seen_tasks:
            run.seen_tasks.add(key)
            run.chunks.append(chunk)
            run.held.activity_time = self._environment.now
            self._advance_chunk(run, chunk)

    def _defer_if_unneeded(self, run: PrefillRun, chunk: Chunk) -> bool:
        if self._is_needed(run, chunk):
            return False
        run.chunks.remove(chunk)
        run.deferred_chunks.append(chunk)
        return True

    def _is_needed(self, run: PrefillRun, chunk: Chunk) -> bool:
        """A finished chunk only makes the rows that a lost layer lacks. The last one also reports its end."""
        if chunk.end_position > run.plan.finished_position:
            return True
        layer, request = (chunk.task + 1) // TASKS_PER_LAYER, run.held.request
        has_rows = layer in request.layers and run.held.get_row_count([layer]) >= chunk.end_position
        if has_rows and chunk.end_position < len(request.token_ids):
            layer += 1
        return any(lost_layer >= layer for lost_layer in run.plan.lost_layers)

    def _advance_chunk(self, run: PrefillRun, chunk: Chunk) -> None:
        """Start the chunk's next tasks, wait for their rows, or send the chunk to their worker."""
        if chunk.operation:
            chunk.operation.cancel()
        chunk.operation = None
        if chunk.task < run.end_task and self._defer_if_unneeded(run, chunk):
            return
        if chunk.task < run.end_task and run.get_worker(chunk.pipeline, chunk.task) == self._node_id:
            try:
                # With one operation per task on the board, a prompt's backlog delays no other prompt.
                if not any(other.operation is not None and other.task == chunk.task for other in run.chunks):
                    self._start_tasks(run, chunk)
                return
            except MissingBlockError:
                self._network.send(run.held.station, RunRejected(run.held.run_id, 0))
            except NumericRangeError as error:
                failure = RunFailed(
                    run.held.run_id, chunk.position, StreamError("numeric_overflow", str(error))
                )
                self._network.send(run.held.station, failure)
        elif chunk.task < run.end_task:
            states = b"" if chunk.state is None or not chunk.task else chunk.state.tobytes()
            message = PrefillChunk(
                run.held.run_id,
                run.plan.version,
                chunk.pipeline,
                chunk.position,
                chunk.end_position,
                chunk.task,
                states,
                chunk.missing_quarter,
            )
            # A later plan may send it back.
            run.seen_tasks.discard((chunk.position, _get_entry_task(chunk.task)))
            receiver = run.get_worker(chunk.pipeline, chunk.task)
            run.sent_chunks[chunk.position, chunk.task] = (receiver, message)
            self._network.send(receiver, message)
        run.chunks.remove(chunk)

    def _start_tasks(self, run: PrefillRun, chunk: Chunk) -> None:
        """Compute this worker's next tasks as one operation, whose result stays private until it ends."""
        result = Chunk(
            chunk.pipeline, chunk.position, chunk.end_position, chunk.task, chunk.state, chunk.missing_quarter
        )
        duration_s, new_layer, has_peers = 0.0, None, len(run.plan.workers) > 1
        if not has_peers and chunk.task % TASKS_PER_LAYER == QUARTER_TASK:
            # One operation then adds the quarter and computes the next layer.
            rows = run.held.stream.layers.get(chunk.task // TASKS_PER_LAYER + 1)
            if (
                rows
                and rows.row_count < chunk.position
                and run.get_worker(0, chunk.task + 1) == self._node_id
            ):
                self._wait_for_rows(run, chunk, rows)
                return
        while result.task < run.end_task and run.get_worker(chunk.pipeline, result.task) == self._node_id:
            layer, kind = divmod(result.task, TASKS_PER_LAYER)
            rows = run.held.stream.layers.get(layer)
            if kind == QUARTER_TASK:
                duration_s += self._add_missing_quarter(result, layer)
                continue
            if rows is None:
                raise MissingBlockError(steps.get_attention_block_id(layer))
            if kind == ROWS_TASK and new_layer is not None:
                break
            # Rows that peers wait for are made at once. Otherwise one operation serves both tasks.
            if rows.row_count < chunk.position and (kind == ATTENTION_TASK or not has_peers):
                if result.task == chunk.task:
                    self._wait_for_rows(run, chunk, rows)
                    return
                break
            if kind == ATTENTION_TASK and result.task + 1 == run.end_task:
                result.task += 1
            elif kind == ATTENTION_TASK:
                duration_s += self._run_layer(run, result, layer)
            else:
                duration_s, new_layer = duration_s + self._make_rows(run, result, layer), layer
                if has_peers or chunk.end_position <= run.plan.finished_position:
                    break
        if result.task == TASKS_PER_LAYER * self._layer_count:
            duration_s += self._score_chunk(run, result)
        link_interval_s = self._get_link_interval(run, result, has_peers and new_layer is not None)
        duration_s = max(duration_s, link_interval_s)
        duration_s += get_pacing_delay(duration_s, self._environment.lateness_s)
        # The station sees no progress while the first chunk waits, or while a lost layer repeats its work.
        is_rebuilt = (chunk.task + 1) // TASKS_PER_LAYER in run.plan.lost_layers
        slack_s = run.plan.slack_s if chunk.position > run.plan.start_position and not is_rebuilt else 0.0
        chunk.start_time = min(chunk.start_time, self._environment.now)
        yield_s = MAX_YIELD_S * math.tanh(slack_s / YIELD_SCALE_S)
        priority = chunk.start_time + yield_s + chunk.position * _POSITION_PRIORITY
        work = (duration_s * self._context.scenario.board.gflops * 1e9, 0.0)
        chunk.operation = self._environment.run_operation(
            work, priority, self._finish_tasks, run, chunk, result, new_layer
        )

    def _get_link_interval(self, run: PrefillRun, result: Chunk, sends_rows: bool) -> float:
        """A link's queue is first in, first out. Paced chunks wait on the board, where prompts take turns."""
        byte_count = sends_rows * (result.end_position - result.position) * self._costs.kv_row_bytes
        if result.task < run.end_task and run.get_worker(result.pipeline, result.task) != self._node_id:
            assert result.state is not None
            byte_count += len(result.state) * self._costs.state_bytes
        return self._costs.get_prefill_interval(byte_count)

    def _wait_for_rows(self, run: PrefillRun, chunk: Chunk, rows: LayerRows) -> None:
        rows.wait_for_rows(chunk.position, partial(self._resume_chunk, run, chunk, chunk.task))
        self._arm_fetch(run)

    def _resume_chunk(self, run: PrefillRun, chunk: Chunk, task: int) -> None:
        if chunk.operation is None and chunk.task == task and chunk in run.chunks:
            self._advance_chunk(run, chunk)

    def _finish_tasks(self, run: PrefillRun, chunk: Chunk, result: Chunk, new_layer: int | None) -> None:
        finished_tasks = range(chunk.task, result.task)
        chunk.task, chunk.state, chunk.missing_quarter = result.task, result.state, result.missing_quarter
        self.chunk_total += 1
        run.held.activity_time = self._environment.now
        if result.logprobs:
            self._network.send(
                run.held.station, PromptLogprobs(run.held.run_id, chunk.position, result.logprobs)
            )
        if new_layer is not None:
            peers = [
                workers[2 * new_layer]
                for workers in run.plan.workers
                if workers[2 * new_layer] != self._node_id
            ]
            self._held.send_mirrors(run.held, chunk.position, chunk.end_position, [new_layer], peers)
            run.held.stream.layers[new_layer].mark_present(
                chunk.position, chunk.end_position - chunk.position
            )
        for task in finished_tasks:
            if task % TASKS_PER_LAYER == ATTENTION_TASK:
                self._report_chunk(run, chunk, task // TASKS_PER_LAYER)
        self._advance_chunk(run, chunk)
        self._start_next_chunk(run, finished_tasks.start)

    def _start_next_chunk(self, run: PrefillRun, task: int) -> None:
        waiting = [chunk for chunk in run.chunks if chunk.task == task and chunk.operation is None]
        if waiting := [chunk for chunk in waiting if not self._defer_if_unneeded(run, chunk)]:
            self._advance_chunk(run, min(waiting, key=lambda chunk: chunk.position))

    def _report_chunk(self, run: PrefillRun, chunk: Chunk, layer: int) -> None:
        """Some layers, and slow ones, report their first chunk, their last, and one in each interval."""
        now, position = self._environment.now, chunk.end_position
        run.finished_positions[layer] = max(position, run.finished_positions.get(layer, 0))
        spacing = -(-self._layer_count // REPORTING_LAYER_COUNT)
        is_reporting = not (self._layer_count - 1 - layer) % spacing or layer in run.plan.lost_layers
        is_slow = now > chunk.start_time + REPORT_INTERVAL_S
        if not (is_reporting or is_slow):
            return
        is_due = (is_slow or not chunk.pipeline) and (
            now >= run.report_times.get(layer, -math.inf) + REPORT_INTERVAL_S
        )
        if is_due or position == len(run.held.request.token_ids):
            run.report_times[layer] = now
            self._send_progress(run, layer, position)

    def _send_progress(self, run: PrefillRun, layer: int, position: int) -> None:
        row_count = position if layer == self._layer_count - 1 else 0
        step, lateness_s = steps.get_attention_step(layer), self._environment.lateness_s
        report = PrefillProgress(run.held.run_id, row_count, lateness_s, position, step)
        self._network.send(run.held.station, report)

    def _arm_fetch(self, run: PrefillRun) -> None:
        if run.fetch_timer is None:
            time = self._environment.now + FETCH_DELAY_S
            run.fetch_timer = self._environment.call_at(time, self._fetch_missing_rows, run)

    def _fetch_missing_rows(self, run: PrefillRun) -> None:
        """Rows are missing after a lost mirror, or where this worker has replaced one that was ahead."""
        run.fetch_timer = None
        waiting = [chunk for chunk in run.chunks if chunk.operation is None]
        if waiting and len(waiting) == len(run.chunks):
            chunk = min(waiting, key=lambda item: (item.task, -item.position))
            layer = (chunk.task + 1) // TASKS_PER_LAYER
            self._held.fetch_rows(run.held, chunk.position, [layer], run.plan.list_holders(layer))
        if waiting:
            self._arm_fetch(run)

    def _make_rows(self, run: PrefillRun, chunk: Chunk, layer: int) -> float:
        count, work_s = chunk.end_position - chunk.position, 0.0
        if chunk.state is None:
            token_ids = run.held.request.token_ids[chunk.position : chunk.end_position]
            chunk.state = self._kernels.embed_tokens(self._get_block("embedding"), token_ids)
            work_s = self._costs.get_duration(self._costs.get_embedding_work(count))
        block = self._get_block(steps.get_attention_block_id(layer))
        self._kernels.write_rows(block, chunk.state, chunk.position, run.held.stream.layers[layer].rows)
        chunk.task += 1
        return work_s + self._get_rows_time(chunk)

    def _get_rows_time(self, chunk: Chunk) -> float:
        count = chunk.end_position - chunk.position
        return self._costs.get_duration(self._costs.get_projection_work("key", "value", count=count))

    def _run_layer(self, run: PrefillRun, chunk: Chunk, layer: int) -> float:
        """The host projects the keys and values again, to the bits that the board has from ROWS_TASK."""
        assert chunk.state is not None
        costs, count = self._costs, len(chunk.state)
        block, rows = self._get_block(steps.get_attention_block_id(layer)), run.held.stream.layers[layer].rows
        group_count = self._context.model.shape.head_group_count
        state = chunk.state + self._kernels.run_attention(
            block, chunk.state, chunk.position, rows, 0, group_count
        )
        quarters = [q for q in range(steps.QUARTER_COUNT) if self._holds_quarter(layer, q)]
        missing = set(range(steps.QUARTER_COUNT)).difference(quarters)
        if len(missing) > 1 or not missing <= {0, steps.QUARTER_COUNT - 1}:
            raise MissingBlockError(steps.get_quarter_block_id(layer, min(missing)))
        total, experts_s = self._run_quarters(state, layer, quarters[0], quarters[-1] + 1)
        if missing:
            chunk.state, chunk.missing_quarter, chunk.task = (
                np.concatenate([state, total]),
                min(missing),
                chunk.task + 1,
            )
        else:
            chunk.state, chunk.task = state + total, chunk.task + 2
        core_work = costs.get_attention_core_work(count * (chunk.position + (count + 1) / 2))
        return (
            experts_s
            + costs.get_duration(costs.get_projection_work("query", "output", count=count))
            + costs.get_duration(core_work)
        )

    def _add_missing_quarter(self, chunk: Chunk, layer: int) -> float:
        assert chunk.state is not None
        count, quarter = len(chunk.state) // 2, chunk.missing_quarter
        if not self._holds_quarter(layer, quarter):
            raise MissingBlockError(steps.get_quarter_block_id(layer, quarter))
        total, duration_s = self._run_quarters(chunk.state[:count], layer, quarter, quarter + 1)
        chunk.state, chunk.task = chunk.state[:count] + chunk.state[count:] + total, chunk.task + 1
        return duration_s

    def _score_chunk(self, run: PrefillRun, chunk: Chunk) -> float:
        request = run.held.request
        assert chunk.state is not None and request.sampling is not None
        token_ids = (*request.token_ids[1:], run.plan.next_token_id)[chunk.position : chunk.end_position]
        sampler = RunSampler(self._environment, self._context, request.sampling, run.held.stream)
        chunk.logprobs = sampler.score_tokens(self._get_block("head"), chunk.state, token_ids)
        return self._costs.get_duration(self._costs.get_head_work(1.0, len(token_ids)))

    def _run_quarters(self, state: FixedArray, layer: int, first: int, end: int) -> tuple[FixedArray, float]:
        """Return the sum of those quarters of the chosen experts, and its board time."""
        kernels, costs, size = self._kernels, self._costs, EXPERT_SLICE_COUNT // steps.QUARTER_COUNT
        normalized, gates = kernels.run_router(self._get_block(steps.get_router_block_id(layer)), state)
        total, duration_s = (
            kernels.allocate_partial(len(state)),
            costs.get_duration(costs.get_router_work(len(state))),
        )
        catalog = self._inventory.catalog
        assert catalog is not None
        for expert, row_count in enumerate(kernels.count_expert_rows(gates)):
            if row_count:
                block = catalog.get_block(steps.get_expert_block_id(layer, expert))
                kernels.run_expert(block, normalized, gates, expert, first * size, end * size, total)
                duration_s += costs.get_duration(
                    costs.get_expert_work(row_count, (end - first) / steps.QUARTER_COUNT)
                )
        return total, duration_s

    def _holds_quarter(self, layer: int, quarter: int) -> bool:
        return self._inventory.get_block(steps.get_quarter_block_id(layer, quarter)) is not None

    def _get_block(self, block_id: str) -> Block:
        block = self._inventory.get_block(block_id)
        if block is None:
            raise MissingBlockError(block_id)
        return block
