"""The simulator's check that no stop of a prefill pipeline is charged too little or too early.

It shares no code with the stops, and sees only a satellite's messages and when decoding holds its board. A
message proves that some tasks are complete. Their work, by the formulas of docs/physics.md, must fit into
board time that nothing else has used, between the arrival of their input and the message.
"""

from contextlib import suppress
from math import inf
from typing import Any, Final

from orbitmesh.emulation.environment import EmulatedEnvironment
from orbitmesh.model import steps
from orbitmesh.protocol.chunk_format import decode_chunk, is_chunk
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.message import Message
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.run_messages import PrefillProgress, PromptLogprobs
from orbitmesh.routing.network import DECODE_ERRORS
from orbitmesh.runtime.simulator.piece_check import TOLERANCE, PhysicsViolationError
from orbitmesh.satellite.bands.held_runs import HeldRun
from orbitmesh.satellite.bands.node import BandSatellite

MAX_INTERVAL_COUNT: Final = 256
UNOPENED_RUN_TIMEOUT_S: Final = 120.0
"""Exceeds the time for which a worker keeps the chunks of a run without a plan."""
_QUARTERS: Final = range(steps.QUARTER_COUNT)


class FreeTime:
    """The intervals in which a board can still have worked, oldest first."""

    def __init__(self, start_time: float) -> None:
        self._intervals = [(start_time, inf)]

    def suspend(self, time: float) -> None:
        start, end = self._intervals[-1]
        self._intervals[-1] = (min(start, time), min(end, time))

    def resume(self, time: float) -> None:
        self._intervals.append((time, inf))
        self._limit_length()

    def spend_time(self, start_time: float, duration_s: float) -> float:
        """Take duration_s as early as possible from start_time on, and return when it ends, or inf.

        Calls are in the order of their deadlines, so one is late only if no preemptive schedule exists.
        """
        intervals, index = self._intervals, len(self._intervals)
        while index and intervals[index - 1][1] > start_time:
            index -= 1
        if index < len(intervals) and intervals[index][0] < start_time:
            intervals[index : index + 1] = [
                (intervals[index][0], start_time),
                (start_time, intervals[index][1]),
            ]
            index += 1
        while index < len(intervals):
            start, end = intervals[index]
            if start + duration_s <= end + TOLERANCE:
                intervals[index] = (min(start + duration_s, end), end)
                self._limit_length()
                return start + duration_s
            duration_s -= end - start
            del intervals[index]
        return inf

    def _limit_length(self) -> None:
        """The oldest interval moves up to the next, which only makes the check more lenient."""
        if len(self._intervals) > MAX_INTERVAL_COUNT:
            (first_start, first_end), (start, end) = self._intervals[:2]
            self._intervals[:2] = [(start - (first_end - first_start), end)]


class TaskInput:
    """A chunk that the satellite has had since time."""

    def __init__(self, time: float, block_change_count: int) -> None:
        self.quarters: list[int] = []
        """Those that it lacks. Of the chunks of two attention workers, the satellite may hold only one's."""
        self.time: Final = time
        self.block_change_count: Final = block_change_count
        self.byte_count = 0
        """The charge for its tensors. A damaged copy may have preceded the intact one."""
        self.is_used = False
        self.plan_count = -1
        """If the satellite has sent it, that of its run then. Only a later plan can bring it back unseen."""


class RunInputs:
    def __init__(self, time: float) -> None:
        self.start_time: Final = time
        self.is_open = False
        self.is_scored = False
        self.plan_count = 0
        self.chunks: dict[int, dict[int, TaskInput]] = {}
        """By position and task."""
        self.positions: dict[int, int] = {}
        """By end position."""
        self.checked_positions: set[int] = set()
        """Those of the last stop."""


class StopCheck:
    def __init__(self, environment: EmulatedEnvironment, context: NodeContext) -> None:
        """Construct it before the node, which binds the environment's methods."""
        self.chunk_count = 0
        """The results that it has checked."""
        self._environment = environment
        self._costs = context.costs
        self._shape = context.costs.charged_shape
        self._max_position_count: int = context.model.max_position_count
        self._settings = context.scenario.cost_model
        self._board = context.scenario.board
        self._free_time = FreeTime(environment.time)
        self._runs: dict[int, RunInputs] = {}
        self._hold_board: Any = environment.hold_board
        self._release_board: Any = environment.release_board
        hooks: Any = environment
        hooks.hold_board, hooks.release_board = self._handle_hold, self._handle_release

    def attach_node(self, node: BandSatellite) -> None:
        self._inventory = node.inventory
        node.network.send_observer = self._check_message
        node.network.intercept_payload = self.record_payload
        node.held.open_handlers.insert(0, self._open_run)
        node.held.close_handlers.append(self._close_run)

    def record_payload(self, payload: bytes) -> bool:
        """Implements Network.intercept_payload, and takes none."""
        if is_chunk(payload):
            with suppress(*DECODE_ERRORS):
                self._record_chunk(decode_chunk(payload))
        return False

    def _handle_hold(self) -> float:
        self._free_time.suspend(self._environment.time)
        free_time: float = self._hold_board()
        return free_time

    def _handle_release(self) -> None:
        self._free_time.resume(self._environment.time)
        self._release_board()

    def _get_run(self, run_id: int) -> RunInputs:
        if run_id not in self._runs:
            time = self._environment.time
            self._runs = {
                key: run
                for key, run in self._runs.items()
                if run.is_open or time < run.start_time + UNOPENED_RUN_TIMEOUT_S
            }
            self._runs[run_id] = RunInputs(time)
        return self._runs[run_id]

    def _open_run(self, held: HeldRun) -> None:
        if (plan := held.request.prefill) is not None:
            run = self._get_run(held.run_id)
            run.plan_count += 1
            run.is_open, run.is_scored = True, held.request.sampling is not None
            if plan.first_worker == self._environment.node_id:
                self._record_unstarted(run, plan.start_position, len(held.request.token_ids), is_sent=False)

    def _close_run(self, held: HeldRun) -> None:
        self._runs.pop(held.run_id, None)

    def _record_unstarted(self, run: RunInputs, position: int, end_position: int, is_sent: bool) -> None:
        """The worker cuts the range into chunks, so each position may be an input of task 0."""
        for index in range(position, min(end_position, self._max_position_count)):
            inputs = run.chunks.setdefault(index, {})
            if 0 not in inputs:
                inputs[0] = TaskInput(self._environment.time, self._inventory.block_change_count)
            inputs[0].plan_count = run.plan_count if is_sent else -1

    def _record_chunk(self, chunk: PrefillChunk, is_sent: bool = False) -> None:
        run = self._get_run(chunk.run_id)
        if not chunk.task:
            self._record_unstarted(run, chunk.position, chunk.end_position, is_sent)
            return
        inputs = run.chunks.setdefault(chunk.position, {})
        if chunk.task not in inputs:
            inputs[chunk.task] = TaskInput(self._environment.time, self._inventory.block_change_count)
            run.positions[chunk.end_position] = chunk.position
        known = inputs[chunk.task]
        byte_count = len(chunk.states) + len(chunk.rows) + chunk.get_extra_bytes(self._costs)
        known.plan_count = run.plan_count if is_sent else -1
        known.byte_count = max(known.byte_count, byte_count)
        quarters = [index for index in _QUARTERS if chunk.first_quarter <= index < chunk.end_quarter]
        block_ids = [steps.get_quarter_block_id(chunk.task // 4, index) for index in quarters]
        if not known.quarters or all(self._inventory.get_block(key) is not None for key in block_ids):
            known.quarters = quarters

    def _check_message(self, destination: int, message: Message) -> None:
        last_layer = self._shape.layer_count - 1
        if isinstance(message, PrefillChunk):
            if message.task and destination != self._environment.node_id:
                self._check_result(message)
            self._record_chunk(message, is_sent=destination != self._environment.node_id)
        elif isinstance(message, PromptLogprobs):
            end_position = message.position + len(message.logprobs)
            self._check_last_stop(message.run_id, message.position, end_position, 4 * last_layer + 4)
        elif isinstance(message, PrefillProgress) and message.row_count:
            run = self._get_run(message.run_id)
            position = run.positions.get(message.row_count)
            if position is not None and not run.is_scored:
                self._check_last_stop(message.run_id, position, message.row_count, 4 * last_layer + 1)

    def _check_last_stop(self, run_id: int, position: int, end_position: int, task: int) -> None:
        """The last stop sends no chunk, so only those that it reports are checked."""
        result = PrefillChunk(run_id, 0, position, end_position, task)
        run = self._get_run(run_id)
        if position not in run.checked_positions and max(run.chunks.get(position, {}), default=0) < task:
            self._check_result(result)
            run.checked_positions.add(position)

    def _check_size(self, result: PrefillChunk, task: int, byte_count: int) -> None:
        """task needs the states, and also the keys and values, the head outputs or the sums of quarters."""
        hidden_size, count = self._shape.hidden_size, result.end_position - result.position
        width = hidden_size + (0, 2 * self._shape.kv_size, self._shape.query_size, hidden_size)[task % 4]
        expected_bytes = count * width * self._settings.activation_bytes
        if byte_count < expected_bytes:
            raise self._create_error(
                result, f"has an input of {byte_count} bytes instead of {expected_bytes}"
            )

    def _check_result(self, result: PrefillChunk) -> None:
        """Of several inputs, assume the one that leaves the least work, at the time of the earliest."""
        run = self._get_run(result.run_id)
        inputs = run.chunks.get(result.position, {})
        if result.task in inputs:
            return  # It is forwarded, or sent again.
        first_task = max([task for task in inputs if task < result.task], default=0)
        start_time, quarters, has_same_blocks = run.start_time, list(_QUARTERS), False
        if first_task:
            chosen = inputs[first_task]
            self._check_size(result, first_task, chosen.byte_count)
            times = [
                other.time
                for task, other in inputs.items()
                if task < first_task and not other.is_used and other.plan_count < run.plan_count
            ]
            start_time, quarters, chosen.is_used = min([chosen.time, *times]), chosen.quarters, True
            has_same_blocks = chosen.block_change_count == self._inventory.block_change_count
        elif 0 in inputs:
            inputs[0].is_used = True
        duration_s, block_ids = self._sum_tasks(result, first_task, quarters)
        for block_id in block_ids if has_same_blocks else ():
            if self._inventory.get_block(block_id) is None:
                raise self._create_error(result, f"needs {block_id}, which the satellite does not hold")
        early_s = self._free_time.spend_time(start_time, duration_s) - self._environment.time
        if early_s > TOLERANCE:
            raise self._create_error(result, f"is complete {early_s * 1e3:.4f} ms too early")
        self.chunk_count += 1

    def _sum_tasks(
        self, result: PrefillChunk, first_task: int, quarters: list[int]
    ) -> tuple[float, list[str]]:
        """Return the least board time from first_task to result.task, and the blocks that it reads.

        quarters are those that the input lacks, if first_task is the last of a layer.
        """
        shape, count = self._shape, result.end_position - result.position
        hidden_size, duration_s, block_ids = shape.hidden_size, 0.0, []
        for task in range(first_task, result.task):
            layer, kind = divmod(task, 4)
            if kind == 0:
                duration_s += self._get_matrix_time(2 * hidden_size * shape.kv_size, count)
            elif kind == 1:
                row_count = sum(range(result.position + 1, result.end_position + 1))
                byte_count = row_count * 2 * shape.kv_size * self._settings.activation_bytes
                duration_s += self._get_matrix_time(hidden_size * shape.query_size, count)
                duration_s += self._get_time(4 * shape.query_size * row_count, byte_count)
            elif kind == 2:
                duration_s += self._get_matrix_time(hidden_size * shape.query_size, count)
                left = range(result.first_quarter, result.end_quarter) if task + 1 == result.task else ()
                quarters = [index for index in _QUARTERS if index not in left]
            if kind < 3:
                block_ids.append(steps.get_attention_block_id(layer))
            if kind == 2 or (kind == 3 and task == first_task):
                expert_size = 3 * hidden_size * shape.expert_size * len(quarters) / len(_QUARTERS)
                duration_s += self._get_matrix_time(hidden_size * shape.expert_count, count)
                duration_s += self._get_matrix_time(shape.top_k * expert_size, count)
                block_ids += [steps.get_quarter_block_id(layer, index) for index in quarters]
                block_ids.append(steps.get_router_block_id(layer))
        if result.task == 4 * shape.layer_count:
            duration_s += self._get_matrix_time(hidden_size * shape.vocabulary_size, count)
        return duration_s, block_ids

    def _get_matrix_time(self, weight_count: float, position_count: int) -> float:
        return self._get_time(2 * weight_count * position_count, weight_count * self._settings.weight_bytes)

    def _get_time(self, flops: float, byte_count: float) -> float:
        time: float = max(flops / self._board.gflops, byte_count / self._board.memory_bandwidth_gb_s) / 1e9
        return time

    def _create_error(self, chunk: PrefillChunk, problem: str) -> PhysicsViolationError:
        return PhysicsViolationError(
            f"node {self._environment.node_id} at {self._environment.now:.6f} s: "
            f"the chunk of position {chunk.position} before task {chunk.task} {problem}"
        )
