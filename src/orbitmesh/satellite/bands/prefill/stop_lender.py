"""Writes a satellite's stops and board into a stop loan, and applies what has happened in it."""

from collections.abc import Callable
from functools import cache
from math import inf
from typing import Any, Final

import numpy as np

from orbitmesh.placement.bands.pipeline_shape import TASKS_PER_LAYER
from orbitmesh.pointers import create_struct, get_address
from orbitmesh.protocol.chunk_format import CHUNK_HEADER_BYTES, encode_chunk, read_chunk
from orbitmesh.protocol.environment import BoardLoan, Environment, OperationState
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.step_loan import compile_loan_function
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.prefill import stop_function, stop_queue
from orbitmesh.satellite.bands.prefill.prefill_run import PrefillRun, Stop, get_attention_task
from orbitmesh.satellite.bands.prefill.stop_compute import StopResult
from orbitmesh.satellite.bands.prefill.stops import StopRunner

LOAN_POSITION_COUNT: Final = 128
"""A loan has room for about this many positions. When they are used up, it is returned and lent again."""
MAX_LENT_CHUNK_COUNT: Final = 16
"""A stop with a longer queue is not lent, because each loan copies the queue twice."""
_LOAN_BYTES: Final[int] = stop_queue.LOAN_BYTES
_STOP_BYTES: Final[int] = stop_queue.LENT_STOP_BYTES
_ENTRY_BYTES: Final[int] = stop_queue.ENTRY_BYTES
_LOAN: Final = create_struct(stop_queue.LOAN_DTYPE)
_ENTRY: Final = create_struct(stop_queue.ENTRY_DTYPE)
_STOP_NAMES: Final = stop_queue.LENT_STOP_DTYPE.names or ()
_QUEUE: Final = create_struct(stop_queue.LENT_STOP_DTYPE, *_STOP_NAMES[len(stop_function.STOP_FIELDS) :])
_OPERATION: Final = create_struct(
    stop_queue.LENT_STOP_DTYPE, "sequence_number", "start_time", "priority", "remaining_s"
)
_QUEUE_OFFSET: Final[int] = _STOP_BYTES - _QUEUE.size
_OPERATION_OFFSET: Final[int] = _STOP_BYTES - _OPERATION.size


@cache
def compile_queue_function() -> Any:
    """A launcher calls this before it forks."""
    return compile_loan_function(stop_queue.advance_stops)


class LentStop:
    def __init__(self, run: PrefillRun, stop: Stop, end_task: int) -> None:
        self.run: Final = run
        self.stop: Final = stop
        self.end_task: Final = end_task
        self.has_rows: Final = end_task > get_attention_task(stop.layer)
        self.max_position = len(run.held.request.token_ids)
        self.awaited_count = self.max_position + 1
        self.chunks: Final = stop.chunks if stop.running_chunk is None else [stop.running_chunk, *stop.chunks]
        """The unfinished ones."""
        self.operation: OperationState | None = None
        self.output: PrefillChunk | None = None
        """That of operation."""
        self.output_offset = 0
        """At the return, that of the first unfinished chunk's output."""


class StopLender:
    def __init__(
        self, environment: Environment, network: Network, runs: dict[int, PrefillRun], runner: StopRunner
    ) -> None:
        self.operation_total = 0
        """The operations that have ended in a loan."""
        self._environment = environment
        self._node_id: int = environment.node_id
        self._network = network
        self._runs = runs
        self._runner = runner
        self._finish_operation: Callable[..., None] = runner.finish_operation
        self._function: int = compile_queue_function().address
        self._position_bytes = runner.computer.position_bytes
        size = LOAN_POSITION_COUNT * (_ENTRY_BYTES + 2 * (CHUNK_HEADER_BYTES + self._position_bytes))
        self._memory: Any = np.empty(size, np.uint8).data
        self._address: int = get_address(self._memory)
        self._size = size
        self._stops: list[LentStop] = []

    def lend_stops(self) -> int:
        """Return the address of a stop loan, or 0 unless all operations on the board are ordinary."""
        stops = self._list_lendable_stops() if self._runs else []
        offset = _LOAN_BYTES + len(stops) * _STOP_BYTES
        byte_count = offset
        for lent in stops:
            for chunk in lent.chunks:
                byte_count += _ENTRY_BYTES + 2 * self._count_chunk_bytes(chunk)
        board = self._environment.lend_board() if stops and byte_count <= self._size else None
        if board is None:
            return 0
        self._stops, running_address, sequence_number = stops, 0, 0
        for index, lent in enumerate(stops):
            stop_offset = _LOAN_BYTES + index * _STOP_BYTES
            for operation in board.operations:
                if operation.arguments[1] is lent.stop:
                    lent.operation, lent.output = operation, operation.arguments[3].output
                    sequence_number = max(sequence_number, operation.sequence_number)
                    if operation is board.running:
                        running_address = self._address + stop_offset
            offset = self._write_stop(lent, stop_offset, offset)
        _LOAN.pack_into(
            self._memory,
            0,
            *(self._function, 0, board.end_time, 0, 0, 0, 0, running_address, board.time, sequence_number),
            *(self._address + offset, self._address + self._size, len(stops), board.skew_s),
        )
        return self._address

    def return_stops(self) -> None:
        """Take the loan back. The node's clock is at the loan's last event or later."""
        stops, self._stops = self._stops, []
        header: tuple[int, int, float, int, int, int, int, int, float, int, int, int, int, float] = (
            _LOAN.unpack_from(self._memory)
        )
        _, _, wake_time, unsent_address, _, _, receiver, running_address, busy_time, _, end, _, _, _ = header
        board = BoardLoan(busy_time, wake_time, 0.0)
        for lent in stops:
            lent.stop.chunks, lent.stop.running_chunk, lent.stop.operation = [], None, None
        offset = _LOAN_BYTES + len(stops) * _STOP_BYTES
        while offset < end - self._address:
            offset = self._read_entry(stops, offset, board)
        operation_stops: list[Stop] = []
        for index, lent in enumerate(stops):
            offset = _LOAN_BYTES + index * _STOP_BYTES
            if (operation := self._read_operation(lent, offset)) is not None:
                board.operations.append(operation)
                operation_stops.append(lent.stop)
                if self._address + offset == running_address:
                    board.running = operation
        for index, handle in enumerate(self._environment.return_board(board)):
            operation_stops[index].operation = handle
        if unsent_address:
            self._network.send(receiver, read_chunk(self._memory, unsent_address - self._address))
        for lent in stops:
            if lent.stop.chunks and lent.stop.operation is None:
                self._runner.advance_stop(lent.run, lent.stop)

    def _count_chunk_bytes(self, chunk: PrefillChunk) -> int:
        count: int = chunk.end_position - chunk.position
        return CHUNK_HEADER_BYTES + count * self._position_bytes

    def _list_lendable_stops(self) -> list[LentStop]:
        stops: list[LentStop] = []
        for run in self._runs.values():
            position_count = len(run.held.request.token_ids)
            for stop in run.stops.values():
                if stop.operation is None and (stop.chunks or stop.end_position == position_count):
                    continue
                lent = self._create_lent_stop(run, stop)
                if lent is not None:
                    stops.append(lent)
                elif stop.operation is not None:
                    return []
        return stops

    def _create_lent_stop(self, run: PrefillRun, stop: Stop) -> LentStop | None:
        """Return None unless the stop's chunks need only the board, and their outputs only a link."""
        plan, task = run.plan, stop.task
        if not task or plan.workers[task] != self._node_id or stop.layer in plan.lost_layers:
            return None
        if stop.fetch_timer is not None or len(stop.chunks) > MAX_LENT_CHUNK_COUNT:
            return None
        end_task = run.find_ordinary_end_task(task, self._node_id)
        if end_task == run.end_task:
            if not end_task % TASKS_PER_LAYER:
                return None  # The head scores the prompt.
        elif plan.workers[end_task] == self._node_id or end_task in run.stops:
            return None
        if stop.running_chunk is not None and stop.version != plan.version:
            return None
        lent = LentStop(run, stop, end_task)
        if lent.has_rows:
            rows = run.held.stream.layers[stop.layer]
            lent.max_position, lent.awaited_count = rows.row_count, rows.get_next_event_count()
        for chunk in lent.chunks:
            if chunk.return_count or not plan.finished_position <= chunk.position <= lent.max_position:
                return None
            if chunk.end_position >= lent.awaited_count:
                return None
            lent.max_position = max(lent.max_position, chunk.end_position)
        return lent

    def _write_stop(self, lent: LentStop, stop_offset: int, offset: int) -> int:
        """Write the stop, and its entries from offset on. Return their end."""
        run, stop, memory, address = lent.run, lent.stop, self._memory, self._address
        first_entry = last_entry = output_address = 0
        for chunk in lent.chunks:
            chunk_bytes, start, last_entry = (
                self._count_chunk_bytes(chunk),
                offset + _ENTRY_BYTES,
                address + offset,
            )
            end = start + 2 * chunk_bytes
            next_entry = 0 if chunk is lent.chunks[-1] else address + end
            _ENTRY.pack_into(memory, offset, address + stop_offset, next_entry, chunk_bytes, 0.0, inf)
            self._write_chunk(start, chunk)
            if not first_entry and lent.output is not None:
                first_entry, output_address = last_entry, address + start + chunk_bytes
                self._write_chunk(start + chunk_bytes, lent.output)
            offset = end
        self._runner.computer.write_stop(memory, stop_offset, run, stop.task, lent.end_task, output_address)
        operation, reporter = lent.operation, self._runner.reporter
        _QUEUE.pack_into(
            memory,
            stop_offset + _QUEUE_OFFSET,
            run.held.run_id,
            stop.task,
            len(run.held.request.token_ids),
            max(stop.end_position, run.plan.finished_position),
            lent.max_position,
            lent.awaited_count,
            reporter.get_report_time(run, stop.layer),
            reporter.is_reporting(stop.layer),
            first_entry,
            last_entry,
            0 if operation is None else operation.sequence_number,
            stop.start_time,
            0.0 if operation is None else operation.priority,
            0.0 if operation is None else operation.remaining_s,
        )
        return offset

    def _write_chunk(self, offset: int, chunk: PrefillChunk) -> None:
        data = encode_chunk(chunk)
        self._memory[offset : offset + len(data)] = data

    def _read_entry(self, stops: list[LentStop], offset: int, board: BoardLoan) -> int:
        """Apply the arrival of the entry's chunk, and its end if it is finished. Return the next offset."""
        entry: tuple[int, int, int, float, float] = _ENTRY.unpack_from(self._memory, offset)
        stop_address, _, chunk_bytes, busy_time, end_time = entry
        lent, start = (
            stops[(stop_address - self._address - _LOAN_BYTES) // _STOP_BYTES],
            offset + _ENTRY_BYTES,
        )
        run, stop, is_finished = lent.run, lent.stop, end_time < inf
        chunk = read_chunk(self._memory, start + chunk_bytes if is_finished else start)
        position, end_position = chunk.position, chunk.end_position
        run.seen_keys.add((position, stop.task))
        stop.end_position = max(stop.end_position, end_position)
        if lent.has_rows and (is_finished or chunk.rows):
            run.held.stream.layers[stop.layer].mark_present(position, end_position - position)
        if is_finished:
            self.operation_total += 1
            board.busy_periods.append((busy_time, end_time))
            if lent.has_rows:
                run.record_finished_position(stop.layer, end_position)
            if lent.end_task < run.end_task:
                run.sent_chunks[position, lent.end_task] = (run.plan.workers[lent.end_task], chunk)
        else:
            if not stop.chunks:
                lent.output_offset = start + chunk_bytes
            stop.chunks.append(chunk)
        return start + 2 * chunk_bytes

    def _read_operation(self, lent: LentStop, stop_offset: int) -> OperationState | None:
        values: tuple[int, float, float, float] = _OPERATION.unpack_from(
            self._memory, stop_offset + _OPERATION_OFFSET
        )
        sequence_number, start_time, priority, remaining_s = values
        if not sequence_number:
            return None
        run, stop, chunk = lent.run, lent.stop, lent.stop.chunks.pop(0)
        stop.running_chunk, stop.start_time, stop.version = chunk, start_time, run.plan.version
        arguments = (run, stop, chunk, StopResult(read_chunk(self._memory, lent.output_offset), remaining_s))
        return OperationState(remaining_s, priority, sequence_number, self._finish_operation, arguments)
