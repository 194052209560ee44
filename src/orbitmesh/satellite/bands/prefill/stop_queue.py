"""The compiled function of a stop loan, which queues ordinary chunks and runs their operations on the board.

A chunk is ordinary if it follows its stop's earlier ones, has the rows that it needs, and wakes no waiter for
rows. The loan's memory is a LOAN_DTYPE record, the stops, and then the entries in the order of their arrival.
An entry is an ENTRY_DTYPE record, a chunk and the room for its output. They last until the loan's return.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.model.kernels.arithmetic import compile_inline, compile_kernel
from orbitmesh.model.steps import QUARTER_COUNT
from orbitmesh.placement.bands.pipeline_shape import (
    ATTENTION_TASK,
    OUTPUT_TASK,
    QUARTER_TASK,
    TASKS_PER_LAYER,
)
from orbitmesh.pointers import call_function, copy_memory, view_memory
from orbitmesh.protocol.chunk_format import CHUNK_HEADER_BYTES
from orbitmesh.protocol.step_loan import CONTINUE, REJECT, STOP
from orbitmesh.protocol.stop_loan import STOP_LOAN_HEADER_FIELDS
from orbitmesh.satellite.bands.prefill.progress import REPORT_INTERVAL_S
from orbitmesh.satellite.bands.prefill.prompt_order import MAX_YIELD_S
from orbitmesh.satellite.bands.prefill.stop_function import (
    COMPUTED,
    STOP_FIELDS,
    count_full_bytes,
    get_quarter_mask,
    holds_blocks,
    view_chunk,
    view_worker,
)

LOAN_DTYPE: Final = np.dtype(
    [
        *STOP_LOAN_HEADER_FIELDS,
        ("running_stop", np.int64),  # The address of the stop whose operation ends at wake_time, or 0.
        ("busy_time", np.float64),  # Since when the board has worked without finishing an operation.
        ("sequence_number", np.int64),  # Of the last submitted operation.
        ("free_address", np.int64),  # The end of the entries.
        ("end_address", np.int64),
        ("stop_count", np.int64),
        ("skew_s", np.float64),  # The node's clock minus the board's.
    ]
)
LENT_STOP_DTYPE: Final = np.dtype(
    [
        *STOP_FIELDS,
        ("run_id", np.int64),
        ("task", np.int64),
        ("position_count", np.int64),  # Of the prompt.
        # An ordinary chunk starts between the first two, and ends before the third.
        ("min_position", np.int64),
        ("max_position", np.int64),
        ("awaited_count", np.int64),
        ("report_time", np.float64),  # When the layer's next report is due.
        ("is_reporting", np.int64),  # Otherwise only a slow operation is reported.
        ("first_entry", np.int64),  # 0 if the stop has no unfinished chunk.
        ("last_entry", np.int64),
        # The operation of the first entry.
        ("sequence_number", np.int64),  # 0 if there is none.
        ("start_time", np.float64),
        ("priority", np.float64),
        ("remaining_s", np.float64),  # While it is not running.
    ]
)
ENTRY_DTYPE: Final = np.dtype(
    [
        ("stop", np.int64),
        ("next_entry", np.int64),  # Of the same stop.
        ("chunk_bytes", np.int64),  # The room for the chunk, and also that for its output.
        ("busy_time", np.float64),  # That of the loan when the operation ended.
        ("end_time", np.float64),  # inf until then.
    ]
)
LOAN_BYTES: Final = LOAN_DTYPE.itemsize
LENT_STOP_BYTES: Final = LENT_STOP_DTYPE.itemsize
ENTRY_BYTES: Final = ENTRY_DTYPE.itemsize


@compile_inline
def _view_stop(address: int) -> Any:
    return view_memory(address, 1, LENT_STOP_DTYPE)[0]


@compile_inline
def _view_entry(address: int) -> Any:
    return view_memory(address, 1, ENTRY_DTYPE)[0]


@compile_inline
def _list_stops(address: int) -> range:
    count = view_memory(address, 1, LOAN_DTYPE)[0].stop_count
    return range(address + LOAN_BYTES, address + LOAN_BYTES + count * LENT_STOP_BYTES, LENT_STOP_BYTES)


@compile_inline
def _is_ordinary(stop: Any, chunk: Any, size: int) -> bool:
    worker, count = view_worker(stop.worker), chunk.end_position - chunk.position
    (layer, kind), first, end = divmod(stop.task, TASKS_PER_LAYER), chunk.first_quarter, chunk.end_quarter
    if kind == QUARTER_TASK:
        has_quarters = 0 <= first < end <= QUARTER_COUNT and holds_blocks(
            worker, layer, get_quarter_mask(first, end)
        )
    else:
        has_quarters = first == end == 0
    return bool(
        has_quarters
        and stop.min_position <= chunk.position <= stop.max_position
        and chunk.position < chunk.end_position <= min(stop.position_count, stop.awaited_count - 1)
        and 0 <= chunk.yield_s <= MAX_YIELD_S
        and not chunk.return_count
        and chunk.state_bytes == count * worker.state_bytes * (2 if kind >= OUTPUT_TASK else 1)
        and chunk.row_bytes == (count * worker.row_bytes if kind == ATTENTION_TASK else 0)
        and size == CHUNK_HEADER_BYTES + chunk.state_bytes + chunk.row_bytes
    )


@compile_inline
def _queue_chunk(loan: Any, stop_address: int, address: int) -> bool:
    """Return False, and change nothing, if the chunk at address is not ordinary or does not fit."""
    stop, chunk = _view_stop(stop_address), view_chunk(address)
    if not _is_ordinary(stop, chunk, loan.input_bytes):
        return False
    worker, entry_address = view_worker(stop.worker), loan.free_address
    position_bytes = worker.state_bytes + max(worker.state_bytes, worker.row_bytes)
    chunk_bytes = CHUNK_HEADER_BYTES + (chunk.end_position - chunk.position) * position_bytes
    if entry_address + ENTRY_BYTES + 2 * chunk_bytes > loan.end_address:
        return False
    loan.free_address += ENTRY_BYTES + 2 * chunk_bytes
    entry = _view_entry(entry_address)
    entry.stop, entry.next_entry, entry.chunk_bytes, entry.end_time = stop_address, 0, chunk_bytes, np.inf
    copy_memory(entry_address + ENTRY_BYTES, address, loan.input_bytes)
    if stop.first_entry:
        _view_entry(stop.last_entry).next_entry = entry_address
    else:
        stop.first_entry = entry_address
    stop.last_entry, stop.min_position = entry_address, chunk.end_position
    stop.max_position = max(stop.max_position, chunk.end_position)
    if chunk.row_bytes:
        rows = address + CHUNK_HEADER_BYTES + chunk.state_bytes
        copy_memory(stop.rows + chunk.position * worker.row_bytes, rows, chunk.row_bytes)
    return True


@compile_kernel
def _submit_operation(loan: Any, stop_address: int, time: float) -> int:
    """Compute the stop's first chunk. If that fails, the interpreter repeats it and reports the error."""
    stop = _view_stop(stop_address)
    worker, chunk = view_worker(stop.worker), stop.first_entry + ENTRY_BYTES
    stop.output = chunk + _view_entry(stop.first_entry).chunk_bytes
    if call_function(worker.function, stop_address, chunk, time) != COMPUTED:
        return STOP
    loan.sequence_number += 1
    stop.sequence_number, stop.start_time = loan.sequence_number, time + loan.skew_s
    stop.priority = stop.start_time + view_chunk(chunk).yield_s
    stop.remaining_s = stop.duration_s * worker.flops_per_s / worker.flops_per_s  # As the board rounds it.
    return CONTINUE


@compile_inline
def _finish_operation(loan: Any, time: float) -> int:
    """Leave the operation to the interpreter if its end must be reported."""
    stop_address, now = loan.running_stop, time + loan.skew_s
    stop = _view_stop(stop_address)
    entry, address = _view_entry(stop.first_entry), stop.output
    output = view_chunk(address)
    is_due = now >= stop.report_time or output.end_position == stop.position_count
    if stop.rows and is_due and (stop.is_reporting or now > stop.start_time + REPORT_INTERVAL_S):
        return STOP
    entry.busy_time, entry.end_time = loan.busy_time, time
    loan.running_stop, loan.busy_time, loan.wake_time = 0, time, np.inf
    stop.first_entry, stop.sequence_number = entry.next_entry, 0
    if stop.receiver >= 0:
        tensor_bytes = output.state_bytes + output.row_bytes
        loan.output, loan.output_bytes, loan.receiver = (
            address,
            CHUNK_HEADER_BYTES + tensor_bytes,
            stop.receiver,
        )
        loan.extra_bytes = count_full_bytes(view_worker(stop.worker), output) - tensor_bytes
    return _submit_operation(loan, stop_address, time) if stop.first_entry else CONTINUE


@compile_inline
def _schedule_board(address: int, time: float) -> None:
    """As on emulation's Board, the lowest priority value preempts, and equal ones run in submission order."""
    loan, best_address, best_key = view_memory(address, 1, LOAN_DTYPE)[0], 0, (np.inf, 0)
    for stop_address in _list_stops(address):
        stop = _view_stop(stop_address)
        if stop.sequence_number and (stop.priority, stop.sequence_number) < best_key:
            best_address, best_key = stop_address, (stop.priority, stop.sequence_number)
    is_ending = loan.running_stop and loan.wake_time <= time
    if best_address != loan.running_stop and not is_ending:
        if loan.running_stop:
            _view_stop(loan.running_stop).remaining_s = loan.wake_time - time
        else:
            loan.busy_time = time
        loan.running_stop, loan.wake_time = best_address, time + _view_stop(best_address).remaining_s


@compile_inline
def _accept_chunk(address: int, chunk_address: int, time: float) -> int:
    loan, chunk = view_memory(address, 1, LOAN_DTYPE)[0], view_chunk(chunk_address)
    if loan.input_bytes < CHUNK_HEADER_BYTES:
        return REJECT
    for stop_address in _list_stops(address):
        stop = _view_stop(stop_address)
        if stop.run_id == chunk.run_id and stop.task == chunk.task:
            if not _queue_chunk(loan, stop_address, chunk_address):
                return REJECT
            return CONTINUE if stop.sequence_number else _submit_operation(loan, stop_address, time)
    return REJECT


def advance_stops(address: int, chunk: int, time: float) -> int:
    loan = view_memory(address, 1, LOAN_DTYPE)[0]
    status = _accept_chunk(address, chunk, time) if chunk else _finish_operation(loan, time)
    _schedule_board(address, time)
    return status
