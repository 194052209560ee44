"""The compiled function that computes a stop's tasks for one chunk, and their board time.

It has no I/O, and works on addresses. The interpreter and a lent stop both call it.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.model.kernels.arithmetic import Block, FixedArray, FloatArray, compile_inline, compile_kernel
from orbitmesh.model.kernels.operations import (
    EXPERT_SLICE_COUNT,
    PARAMETER_DTYPE,
    add_group_output,
    attend_groups,
    count_projected_columns,
    project_groups,
    run_expert,
    run_router,
)
from orbitmesh.model.kernels.simd import view_as_readonly
from orbitmesh.model.steps import QUARTER_COUNT
from orbitmesh.placement.bands.pipeline_shape import (
    ATTENTION_TASK,
    OUTPUT_TASK,
    QUARTER_TASK,
    ROWS_TASK,
    TASKS_PER_LAYER,
)
from orbitmesh.pointers import allocate_stack, call_function, copy_memory, get_data_address, view_memory
from orbitmesh.protocol.chunk_format import CHUNK_DTYPE, CHUNK_HEADER_BYTES

COMPUTED, MISSING_BLOCK, ATTENTION_OVERFLOW, ROUTER_OVERFLOW, EXPERT_OVERFLOW = range(5)
"""The function's results."""
ATTENTION_BLOCK: Final = 1 << QUARTER_COUNT
ROUTER_BLOCK: Final = 2 << QUARTER_COUNT
"""In a layer's mask of held blocks. Bit i stands for quarter i."""

WORKER_DTYPE: Final = np.dtype(
    [
        ("function", np.int64),  # compute_float32_stop or compute_bfloat16_stop.
        # Arrays are addresses.
        *[(name, np.int64) for name in ("parameters", "frequencies", "weights", "offsets", "block_masks")],
        ("layer_count", np.int64),
        # The output task has one quarter, and one more for each of these that exceeds the position.
        ("quarter_positions", np.int64, QUARTER_COUNT - 2),
        # The Work of one position, or of one KV row for the core.
        *[
            (f"{name}_work", np.float64, 2)
            for name in ("rows", "query", "core", "output", "router", "expert")
        ],
        *[(name, np.float64) for name in ("flops_per_s", "memory_bytes_per_s", "link_interval_s")],
        # The full and the real size of one position's tensors.
        *[(name, np.int64) for name in ("full_state_bytes", "full_row_bytes", "state_bytes", "row_bytes")],
    ]
)
"""What a satellite's stops share."""
STOP_FIELDS: Final = [
    ("worker", np.int64),
    ("version", np.int64),  # Of the plan.
    ("end_task", np.int64),
    ("run_end_task", np.int64),
    ("receiver", np.int64),  # -1 if the output does not leave the satellite.
    ("rows", np.int64),  # The address of the layer's rows, or 0 if the stop has no ATTENTION_TASK.
    ("page_table", np.int64),  # The address of the layer's page table, or 0 likewise.
    ("output", np.int64),  # The function writes a chunk here.
    ("duration_s", np.float64),  # And its board time here.
]
STOP_DTYPE: Final = np.dtype(STOP_FIELDS)


@compile_inline
def view_worker(address: int) -> Any:
    return view_memory(address, 1, WORKER_DTYPE)[0]


@compile_inline
def view_chunk(address: int) -> Any:
    return view_memory(address, 1, CHUNK_DTYPE)[0]


@compile_inline
def count_full_bytes(worker: Any, chunk: Any) -> int:
    """Return the full size of the chunk's tensors."""
    state_count, row_count = chunk.state_bytes // worker.state_bytes, chunk.row_bytes // worker.row_bytes
    return int(state_count * worker.full_state_bytes + row_count * worker.full_row_bytes)


@compile_inline
def holds_blocks(worker: Any, layer: int, mask: int) -> bool:
    return bool(view_memory(worker.block_masks, worker.layer_count, np.int64)[layer] & mask == mask)


@compile_inline
def get_quarter_mask(first: int, end: int) -> int:
    return (1 << end) - (1 << first)


@compile_inline
def _charge_work(stop: Any, flops: float, byte_count: float) -> None:
    worker = view_worker(stop.worker)
    stop.duration_s += max(flops / worker.flops_per_s, byte_count / worker.memory_bytes_per_s)


@compile_inline
def _view_parameters(worker: Any) -> Any:
    return view_memory(worker.parameters, 1, PARAMETER_DTYPE)


@compile_inline
def _get_block(worker: Any, weights: Block, layer: int, index: int) -> Block:
    """A layer's blocks are attention, router and experts."""
    block_index = 1 + layer * (2 + _view_parameters(worker)[0].expert_count) + index
    return weights[view_memory(worker.offsets, block_index + 1, np.int64)[block_index] :]


@compile_inline
def _view_rows(model: Any, address: int, row_count: int) -> FloatArray:
    rows: FloatArray = view_memory(address, (row_count, 2 * model.head_size, model.group_count), np.float32)
    return rows


@compile_inline
def _view_head_outputs(worker: Any, chunk_address: int, row: int) -> FloatArray:
    """Return those of one position in a chunk before an OUTPUT_TASK."""
    chunk = view_chunk(chunk_address)
    offset = CHUNK_HEADER_BYTES + (chunk.end_position - chunk.position + row) * worker.state_bytes
    values: FloatArray = view_memory(
        chunk_address + offset, _view_parameters(worker)[0].query_size, np.float32
    )
    return values


@compile_kernel
def _project_heads(worker_address: int, block: Block, head_outputs: FloatArray, state: FixedArray) -> bool:
    """Add the output projection of one position to state."""
    model, is_valid = _view_parameters(view_worker(worker_address))[0], True
    for group in range(model.group_count):
        is_valid &= add_group_output(model, block, head_outputs, group, state)
    return is_valid


@compile_kernel
def _run_attention(
    stop: Any, block: Block, states: FixedArray, position: int, rows_address: int, last_kind: int
) -> bool:
    """Compute a layer's tasks up to last_kind, without the experts.

    ROWS_TASK writes the positions' rows. ATTENTION_TASK also writes their head outputs to stop.output, and
    OUTPUT_TASK instead adds the projection of those to states.
    """
    worker = view_worker(stop.worker)
    parameters = _view_parameters(worker)
    model, is_valid = parameters[0], True
    zero: Any = np.int64(0)  # With a literal, Numba would compile the kernels a second time.
    frequencies = view_memory(worker.frequencies, model.head_size // 2, np.float32)
    rows, column_count = (
        _view_rows(model, rows_address, position + len(states)),
        count_projected_columns(model),
    )
    values = view_memory(allocate_stack(4 * column_count), column_count, np.float32)
    for row in range(len(states)):
        state = view_as_readonly(states[row])
        arguments = (parameters, frequencies, block, state, position + row, rows, zero, model.group_count)
        if last_kind == ROWS_TASK:
            project_groups(*arguments, values)
        elif last_kind == ATTENTION_TASK:
            attend_groups(*arguments, _view_head_outputs(worker, stop.output, row), stop.page_table)
        else:
            attend_groups(*arguments, values[: model.query_size], stop.page_table)
            is_valid &= _project_heads(stop.worker, block, values[: model.query_size], states[row])
    return is_valid


@compile_kernel
def _add_quarters(
    stop: Any, weights: Block, layer: int, first: int, end: int, states: FixedArray, totals: FixedArray
) -> int:
    """Add those quarters of the chosen experts to totals, which may be states."""
    worker = view_worker(stop.worker)
    if not holds_blocks(worker, layer, ROUTER_BLOCK | get_quarter_mask(first, end)):
        return MISSING_BLOCK
    parameters, size = _view_parameters(worker), EXPERT_SLICE_COUNT // QUARTER_COUNT
    input_size, expert_count = parameters[0].hidden_size + 1, parameters[0].expert_count
    inputs = view_memory(allocate_stack(4 * input_size), (1, input_size), np.float32)
    gates = view_memory(allocate_stack(4 * expert_count), (1, expert_count), np.float32)
    row_counts = view_memory(allocate_stack(8 * expert_count), expert_count, np.int64)
    row_counts[:] = 0
    for row in range(len(states)):
        state = view_as_readonly(states[row : row + 1])
        if not run_router(parameters, _get_block(worker, weights, layer, 1), state, inputs, gates):
            return ROUTER_OVERFLOW
        for expert in range(expert_count):
            if gates[0, expert] > 0:
                row_counts[expert] += 1
                block = _get_block(worker, weights, layer, 2 + expert)
                arguments = (parameters, block, view_as_readonly(inputs), view_as_readonly(gates), expert)
                if not run_expert(*arguments, first * size, end * size, totals[row : row + 1]):
                    return EXPERT_OVERFLOW
    _charge_work(stop, len(states) * worker.router_work[0], worker.router_work[1])
    share = (end - first) / QUARTER_COUNT
    for row_count in row_counts:
        if row_count:
            _charge_work(stop, row_count * worker.expert_work[0] * share, worker.expert_work[1] * share)
    return COMPUTED


@compile_inline
def _run_rows_task(stop: Any, weights: Block, layer: int, states: FixedArray) -> int:
    """The host projects the keys and values of an ATTENTION_TASK within that task, to the same bits."""
    worker, output = view_worker(stop.worker), view_chunk(stop.output)
    if not holds_blocks(worker, layer, ATTENTION_BLOCK):
        return MISSING_BLOCK
    _charge_work(stop, len(states) * worker.rows_work[0], worker.rows_work[1])
    address = stop.rows
    if not address:
        output.row_bytes = len(states) * worker.row_bytes
        address = stop.output + CHUNK_HEADER_BYTES + output.state_bytes - output.position * worker.row_bytes
    if not stop.rows or TASKS_PER_LAYER * layer + OUTPUT_TASK == stop.run_end_task:
        block = _get_block(worker, weights, layer, 0)
        _run_attention(stop, block, states, output.position, address, np.int64(ROWS_TASK))  # type: ignore[arg-type]
    return COMPUTED


@compile_inline
def _run_attention_task(stop: Any, weights: Block, layer: int, states: FixedArray) -> int:
    """If the stop also has the OUTPUT_TASK, the host computes its projection here."""
    worker, output, count = view_worker(stop.worker), view_chunk(stop.output), len(states)
    if not holds_blocks(worker, layer, ATTENTION_BLOCK):
        return MISSING_BLOCK
    last_kind = min(stop.end_task - 1 - TASKS_PER_LAYER * layer, OUTPUT_TASK)
    if last_kind == ATTENTION_TASK:
        view_memory(stop.output + CHUNK_HEADER_BYTES + output.state_bytes, states.shape, np.int64)[:] = 0
        output.state_bytes *= 2
    if not _run_attention(
        stop, _get_block(worker, weights, layer, 0), states, output.position, stop.rows, last_kind
    ):
        return ATTENTION_OVERFLOW
    row_count = count * (output.position + (count + 1) / 2)
    _charge_work(stop, count * worker.query_work[0], worker.query_work[1])
    _charge_work(stop, row_count * worker.core_work[0], row_count * worker.core_work[1])
    return COMPUTED


@compile_inline
def _run_output_task(stop: Any, weights: Block, layer: int, states: FixedArray, address: int) -> int:
    """address is the input chunk's. If the stop also has the QUARTER_TASK, this includes it."""
    worker, output, count = view_worker(stop.worker), view_chunk(stop.output), len(states)
    if view_chunk(address).task == TASKS_PER_LAYER * layer + OUTPUT_TASK:
        if not holds_blocks(worker, layer, ATTENTION_BLOCK):
            return MISSING_BLOCK
        block = _get_block(worker, weights, layer, 0)
        for row in range(count):
            if not _project_heads(stop.worker, block, _view_head_outputs(worker, address, row), states[row]):
                return ATTENTION_OVERFLOW
    _charge_work(stop, count * worker.output_work[0], worker.output_work[1])
    first, end, totals = 0, QUARTER_COUNT, states
    if stop.end_task == TASKS_PER_LAYER * layer + QUARTER_TASK:
        own_count = 1
        for position in worker.quarter_positions:
            own_count += output.position < position
        if holds_blocks(worker, layer, get_quarter_mask(0, 1)):
            end, output.first_quarter, output.end_quarter = own_count, own_count, QUARTER_COUNT
        else:
            first = output.end_quarter = QUARTER_COUNT - own_count
        totals = view_memory(stop.output + CHUNK_HEADER_BYTES + output.state_bytes, states.shape, np.int64)
        totals[:] = 0
        output.state_bytes *= 2
    return _add_quarters(stop, weights, layer, first, end, states, totals)


@compile_inline
def _run_quarter_task(stop: Any, weights: Block, layer: int, states: FixedArray, address: int) -> int:
    chunk = view_chunk(address)
    status = _add_quarters(stop, weights, layer, chunk.first_quarter, chunk.end_quarter, states, states)
    totals = view_memory(address + CHUNK_HEADER_BYTES + chunk.state_bytes // 2, states.shape, np.int64)
    for row in range(len(states)):
        for index in range(states.shape[1]):
            states[row, index] += totals[row, index]
    return status


@compile_inline
def _compute_stop(stop_address: int, address: int, dtype: Any) -> int:
    stop, chunk = view_memory(stop_address, 1, STOP_DTYPE)[0], view_chunk(address)
    worker, output, count = (
        view_worker(stop.worker),
        view_chunk(stop.output),
        chunk.end_position - chunk.position,
    )
    model = _view_parameters(worker)[0]
    block_count = worker.layer_count * (2 + model.expert_count) + 2
    weight_count = view_memory(worker.offsets, block_count + 1, np.int64)[block_count]
    weights = view_as_readonly(view_memory(worker.weights, weight_count, dtype))
    copy_memory(stop.output, address, CHUNK_HEADER_BYTES + count * worker.state_bytes)
    output.version, output.task, output.state_bytes = stop.version, stop.end_task, count * worker.state_bytes
    output.first_quarter = output.end_quarter = output.return_count = output.row_bytes = 0
    states = view_memory(stop.output + CHUNK_HEADER_BYTES, (count, model.hidden_size), np.int64)
    stop.duration_s, status = 0.0, COMPUTED
    for task in range(chunk.task, stop.end_task):
        layer, kind = divmod(task, TASKS_PER_LAYER)
        if kind == ROWS_TASK:
            status = _run_rows_task(stop, weights, layer, states)
        elif kind == ATTENTION_TASK and task + 1 < stop.run_end_task:
            status = _run_attention_task(stop, weights, layer, states)
        elif kind == OUTPUT_TASK:
            status = _run_output_task(stop, weights, layer, states, address)
        elif kind == QUARTER_TASK and task == chunk.task:
            status = _run_quarter_task(stop, weights, layer, states, address)
        if status != COMPUTED:
            return status
    if stop.receiver >= 0:
        # A link's queue is first in, first out. Paced chunks wait on the board, where prompts take turns.
        stop.duration_s = max(stop.duration_s, count_full_bytes(worker, output) * worker.link_interval_s)
    return COMPUTED


def compute_float32_stop(stop: int, chunk: int, _time: float) -> int:
    """Compute the tasks from chunk.task to stop.end_task. For task 0, the chunk has the embeddings."""
    return _compute_stop(stop, chunk, np.float32)


def compute_bfloat16_stop(stop: int, chunk: int, _time: float) -> int:
    return _compute_stop(stop, chunk, np.uint16)


@compile_kernel
def call_stop_function(stop_address: int, chunk: bytes) -> tuple[int, float]:
    """Return the function's result and stop.duration_s."""
    stop = view_memory(stop_address, 1, STOP_DTYPE)[0]
    status = call_function(view_worker(stop.worker).function, stop_address, get_data_address(chunk), 0.0)
    return status, stop.duration_s
