"""The compiled steps of a pass. They read the block layouts that packing.py writes.

`parameters` is an array of one PARAMETER_DTYPE record, which Numba unboxes faster than a tuple.
Every row of a batch is computed by itself, so batching cannot change a result.
Each step reports whether its numbers were finite and in range. It cannot raise, because Numba would then leak
its arrays.
"""

import math
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.kernels.arithmetic import (
    Block,
    FixedArray,
    FloatArray,
    add_fixed_point,
    add_unit,
    apply_gains,
    compile_inline,
    compile_kernel,
    compute_cosine_and_sine,
    compute_exp,
    multiply_columns,
    multiply_tile,
    pad_to_tiles,
)
from orbitmesh.model.kernels.simd import LANE_COUNT, broadcast_scalar, load_lanes, load_vector, store_vector
from orbitmesh.pointers import allocate_stack, prefetch_range, view_memory

EXPERT_SLICE_COUNT: Final = 16
"""Each slice is rounded to fixed point by itself, so this number is part of the arithmetic."""
HEAD_SHARD_COUNT: Final = 32
PAGE_ROW_COUNT: Final = 16
"""The positions of a page, the unit in which streams share KV rows."""
MAX_PREFETCH_BYTES: Final = 256
"""Of each KV row. The CPU prefetches the rest of a longer row by itself."""
MAX_STACK_SCORE_COUNT: Final = 4096
"""Temporary arrays are on the stack, because malloc misses the caches in a process that has just woken up.
The scores of a longer context could overflow it."""

Parameters = NDArray[Any]
PARAMETER_DTYPE = np.dtype(
    [
        ("hidden_size", np.int64),
        ("head_size", np.int64),
        ("query_size", np.int64),
        ("group_count", np.int64),
        ("expert_size", np.int64),
        ("expert_count", np.int64),
        ("top_k", np.int64),
        ("vocabulary_size", np.int64),
        ("norm_epsilon", np.float64),
        ("embedding_scale", np.float64),
        ("attention_scale", np.float64),
        ("residual_scale", np.float64),
        ("logit_divisor", np.float64),
        ("shared_expert_count", np.int32),
        ("has_input_bias", np.bool_),
        ("has_output_bias", np.bool_),
        ("has_head_norms", np.bool_),
        ("has_normalized_gates", np.bool_),
    ]
)


@compile_kernel
def embed_tokens(parameters: Parameters, block: Block, token_ids: FixedArray) -> tuple[FixedArray, bool]:
    model, is_valid = parameters[0], True
    state = np.zeros((len(token_ids), model.hidden_size), np.int64)
    for row, token_id in enumerate(token_ids):
        if not 0 <= token_id < model.vocabulary_size:
            raise ValueError("token_ids has an id outside the vocabulary")
        for column in range(0, model.hidden_size, LANE_COUNT):
            values = load_vector(block, token_id * model.hidden_size + column)
            is_valid &= add_fixed_point(state[row], column, values * model.embedding_scale)
    return state, is_valid


@compile_inline
def count_projected_columns(model: Any) -> int:
    """Return the width of the query, key and value projections together, with its padding."""
    return pad_to_tiles(model.query_size + 2 * model.head_size * model.group_count)


@compile_inline
def get_vectors_offset(model: Any) -> int:
    """Return the offset of the optional vectors in an attention block, which follow its matrices."""
    offset: int = model.hidden_size * (1 + count_projected_columns(model) + model.query_size)
    return offset


@compile_kernel
def adjust_heads(model: Any, block: Block, projected: FloatArray, first: int, end: int) -> None:
    """Add the biases of the groups first to end, and then apply RMSNorm to their queries and keys."""
    head_size, query_width = model.head_size, model.query_size // model.group_count
    group_width = query_width + 2 * head_size
    offset = get_vectors_offset(model) + model.has_output_bias * model.hidden_size
    if model.has_input_bias:
        for column in range(first * group_width // LANE_COUNT * LANE_COUNT, end * group_width, LANE_COUNT):
            store_vector(
                projected, column, load_vector(projected, column) + load_vector(block, offset + column)
            )
        offset += len(projected)
    if model.has_head_norms:
        gains = np.empty(pad_to_tiles(2 * head_size), np.float32)
        for index in range(0, len(gains), LANE_COUNT):
            store_vector(gains, index, load_vector(block, offset + index))
        for group in range(first, end):
            for column in range(0, query_width + head_size, head_size):
                start, square_sum = group * group_width + column, 0.0
                for index in range(start, start + head_size):
                    square_sum += np.float64(projected[index]) * np.float64(projected[index])
                scale = np.float32(1.0 / math.sqrt(square_sum / head_size + model.norm_epsilon))
                first_gain = head_size if column == query_width else 0
                for index in range(head_size):
                    projected[start + index] = projected[start + index] * scale * gains[first_gain + index]


@compile_inline
def rotate_heads(
    projected: FloatArray, frequencies: FloatArray, position: int, first: int, end: int, group_width: int
) -> None:
    """Apply the rotary embedding to the queries and keys of the groups first to end."""
    half_size = len(frequencies)
    for index in range(half_size):
        cosine, sine = compute_cosine_and_sine(np.float64(np.float32(position) * frequencies[index]))
        for group in range(first, end):
            value_column = (group + 1) * group_width - 2 * half_size
            for column in range(group * group_width + index, value_column, 2 * half_size):
                lower, upper = projected[column], projected[column + half_size]
                projected[column] = lower * cosine - upper * sine
                projected[column + half_size] = upper * cosine + lower * sine


@compile_inline
def _view_page_owner(rows: FloatArray, page_table: int, position: int) -> FloatArray:
    """Return the array that has the page of position, at the same indexes as rows."""
    page = position // PAGE_ROW_COUNT
    address: Any = np.int64(rows.ctypes.data)
    if page_table:
        address = view_memory(page_table, page + 1, np.int64)[page]
    owner: FloatArray = view_memory(address, rows.shape, np.float32)
    return owner


@compile_inline
def _prefetch_row(rows: FloatArray, page_table: int, position: int, row_bytes: int) -> None:
    """After a sleep, no row is in the caches, and the CPU does not foresee reads of only the keys."""
    address = np.int64(_view_page_owner(rows, page_table, position).ctypes.data) + position * row_bytes
    prefetch_range(int(address), min(row_bytes, MAX_PREFETCH_BYTES))


@compile_inline
def attend_head(
    head: FloatArray,
    rows: FloatArray,
    page_table: int,
    first_group: int,
    lane_count: int,
    scale: float,
    scores: FloatArray,
) -> None:
    """Replace the queries in head [head_size, lanes] by their attention outputs, one group per lane.

    The context is the first len(scores) rows.
    """
    head_size, group_count = len(head), rows.shape[2]
    stride = 2 * head_size * group_count
    maximum, weight_sum = broadcast_scalar(-np.inf), broadcast_scalar(0.0)
    for position in range(len(scores)):
        owner, offset = _view_page_owner(rows, page_table, position), position * stride + first_group
        _prefetch_row(rows, page_table, min(position + PAGE_ROW_COUNT, len(scores) - 1), 4 * stride)
        score = broadcast_scalar(0.0)
        for index in range(0, head_size, 2):
            first_key = load_lanes(owner, offset + index * group_count, lane_count)
            second_key = load_lanes(owner, offset + (index + 1) * group_count, lane_count)
            first_term = first_key * load_vector(head, index * LANE_COUNT)
            score = score + (first_term + second_key * load_vector(head, (index + 1) * LANE_COUNT))
        score = score * scale
        maximum = max(score, maximum)
        weight_sum = weight_sum + score * 0.0  # NaN if the score is not finite, which compute_exp would hide.
        store_vector(scores, position * LANE_COUNT, score)
    for position in range(len(scores)):
        weight = compute_exp(load_vector(scores, position * LANE_COUNT) - maximum)
        weight_sum = weight_sum + weight
        store_vector(scores, position * LANE_COUNT, weight)
    for index in range(0, head_size, 2):
        first_total = second_total = broadcast_scalar(0.0)
        for position in range(len(scores)):
            offset = position * stride + (head_size + index) * group_count + first_group
            owner = _view_page_owner(rows, page_table, position)
            weight = load_vector(scores, position * LANE_COUNT)
            first_total = first_total + weight * load_lanes(owner, offset, lane_count)
            second_total = second_total + weight * load_lanes(owner, offset + group_count, lane_count)
        store_vector(head, index * LANE_COUNT, first_total / weight_sum)
        store_vector(head, (index + 1) * LANE_COUNT, second_total / weight_sum)


@compile_kernel
def project_groups(
    parameters: Parameters,
    frequencies: FloatArray,
    block: Block,
    state_row: FixedArray,
    position: int,
    rows: FloatArray,
    first_group: int,
    end_group: int,
    projected: FloatArray,
) -> None:
    """Write the groups' queries, keys and values to projected, and the last two also to rows[position]."""
    model = parameters[0]
    query_width = model.query_size // model.group_count
    group_width = query_width + 2 * model.head_size
    inputs = view_memory(allocate_stack(4 * model.hidden_size), model.hidden_size, np.float32)
    scale = apply_gains(block, state_row, model.norm_epsilon, inputs)
    multiply_columns(block, inputs, scale, first_group * group_width, end_group * group_width, projected)
    if model.has_input_bias or model.has_head_norms:
        adjust_heads(model, block, projected, first_group, end_group)
    rotate_heads(projected, frequencies, position, first_group, end_group, group_width)
    for group in range(first_group, end_group):
        for index in range(2 * model.head_size):
            rows[position, index, group] = projected[group * group_width + query_width + index]


@compile_kernel
def attend_groups(
    parameters: Parameters,
    frequencies: FloatArray,
    block: Block,
    state_row: FixedArray,
    position: int,
    rows: FloatArray,
    first_group: int,
    end_group: int,
    attended: FloatArray,
    page_table: int,
) -> None:
    """Write the groups' part of rows[position], and their heads' outputs to attended [query_size].

    page_table is 0 if rows has the whole context. Otherwise it is the address of an int64 for each page: the
    address of the array from which that page is read, which is rows unless the page is shared.
    """
    column_count = count_projected_columns(parameters[0])
    projected = view_memory(allocate_stack(4 * column_count), column_count, np.float32)
    project_groups(
        parameters, frequencies, block, state_row, position, rows, first_group, end_group, projected
    )
    attend_queries(parameters, projected, position, rows, first_group, end_group, attended, page_table)


@compile_kernel
def attend_queries(
    parameters: Parameters,
    projected: FloatArray,
    position: int,
    rows: FloatArray,
    first_group: int,
    end_group: int,
    attended: FloatArray,
    page_table: int,
) -> None:
    """The second part of attend_groups. It reads only the queries in projected, and all else from rows."""
    model, score_shape = parameters[0], (position + 1, LANE_COUNT)
    head_size, query_width = model.head_size, model.query_size // model.group_count
    group_width = query_width + 2 * head_size
    head = view_memory(allocate_stack(4 * head_size * LANE_COUNT), (head_size, LANE_COUNT), np.float32)
    head[:] = 0
    if position < MAX_STACK_SCORE_COUNT:
        scores = view_memory(allocate_stack(4 * (position + 1) * LANE_COUNT), score_shape, np.float32)
    else:
        scores = np.empty(score_shape, np.float32)
    for group in range(first_group, end_group, LANE_COUNT):
        lane_count = min(LANE_COUNT, end_group - group)
        for column in range(0, query_width, head_size):
            for index in range(head_size):
                for lane in range(lane_count):
                    head[index, lane] = projected[(group + lane) * group_width + column + index]
            attend_head(head, rows, page_table, group, lane_count, model.attention_scale, scores)
            for index in range(head_size):
                for lane in range(lane_count):
                    attended[(group + lane) * query_width + column + index] = head[index, lane]


@compile_inline
def add_group_output(model: Any, block: Block, attended: FloatArray, group: int, output: FixedArray) -> bool:
    """Add the output projection of one group's heads to output. The bias belongs to the first group."""
    width, scale = model.query_size // model.group_count, model.residual_scale
    offset = model.hidden_size * (1 + count_projected_columns(model))
    is_valid = add_unit(block, offset, attended, group * width, (group + 1) * width, scale, output)
    if model.has_output_bias and group == 0:
        for column in range(0, len(output), LANE_COUNT):
            bias = load_vector(block, get_vectors_offset(model) + column)
            is_valid &= add_fixed_point(output, column, bias * scale)
    return is_valid


@compile_inline
def check_attention_arguments(model: Any, state: FixedArray, position: int, rows: FloatArray) -> None:
    if position < 0 or position + len(state) > len(rows):
        raise ValueError("position + count exceeds the capacity of rows")
    if state.shape[1] != model.hidden_size:
        raise ValueError("the width of state does not match the model")


@compile_kernel
def write_rows(
    parameters: Parameters,
    frequencies: FloatArray,
    block: Block,
    state: FixedArray,
    position: int,
    rows: FloatArray,
) -> None:
    """Write the keys and values that run_attention would, which need no earlier row."""
    model = parameters[0]
    check_attention_arguments(model, state, position, rows)
    zero: Any = np.int64(0)  # With a literal, Numba would compile project_groups a second time.
    projected = np.empty(count_projected_columns(model), np.float32)
    for row in range(len(state)):
        project_groups(
            parameters,
            frequencies,
            block,
            state[row],
            position + row,
            rows,
            zero,
            model.group_count,
            projected,
        )


@compile_kernel
def run_attention(
    parameters: Parameters,
    frequencies: FloatArray,
    block: Block,
    state: FixedArray,
    position: int,
    rows: FloatArray,
    first_group: int,
    end_group: int,
    partial: FixedArray,
    page_table: int,
) -> bool:
    model, is_valid = parameters[0], True
    check_attention_arguments(model, state, position, rows)
    if not 0 <= first_group <= end_group <= model.group_count:
        raise ValueError("the range first_group:end_group does not match the model")
    attended = view_memory(allocate_stack(4 * model.query_size), model.query_size, np.float32)
    for row in range(len(state)):
        attend_groups(
            parameters,
            frequencies,
            block,
            state[row],
            position + row,
            rows,
            first_group,
            end_group,
            attended,
            page_table,
        )
        for group in range(first_group, end_group):
            is_valid &= add_group_output(model, block, attended, group, partial[row])
    return is_valid


@compile_kernel
def run_router(
    parameters: Parameters, block: Block, state: FixedArray, normalized: FloatArray, gates: FloatArray
) -> bool:
    """Overwrite normalized and gates, which are positive for top_k experts.

    A chosen expert's gate is its softmax among the chosen or all routed experts. A shared one's is a sigmoid.
    A row of normalized is the state times the gains, followed by RMSNorm's scalar.
    """
    model = parameters[0]
    if state.shape[1] != model.hidden_size:
        raise ValueError("the width of state does not match the model")
    logit_count, chosen_count = pad_to_tiles(model.expert_count), model.top_k - model.shared_expert_count
    logits = view_memory(allocate_stack(4 * logit_count), logit_count, np.float32)
    routed_count = model.expert_count - model.shared_expert_count
    chosen = view_memory(allocate_stack(8 * chosen_count), chosen_count, np.int64)
    for row in range(len(state)):
        inputs = normalized[row, : model.hidden_size]
        scale = normalized[row, -1] = apply_gains(block, state[row], model.norm_epsilon, inputs)
        multiply_columns(block, inputs, scale, 0, model.expert_count, logits)
        for expert in range(model.expert_count):
            if not np.isfinite(logits[expert]):
                return False
            gates[row, expert] = 0
        for rank in range(len(chosen)):
            best = -1
            for expert in range(routed_count):
                if gates[row, expert] == 0 and (best < 0 or logits[expert] > logits[best]):
                    best = expert
            chosen[rank] = best
            gates[row, best] = 1
        maximum, shared_logit = logits[chosen[0]], logits[model.expert_count - 1]
        for column in range(0, len(logits), LANE_COUNT):
            store_vector(logits, column, compute_exp(load_vector(logits, column) - maximum))
        total = np.float32(0)
        for index in range(len(chosen) if model.has_normalized_gates else routed_count):
            total += logits[chosen[index] if model.has_normalized_gates else index]
        for expert in chosen:
            gates[row, expert] = logits[expert] / total
        for expert in range(routed_count, model.expert_count):
            store_vector(
                logits, 0, broadcast_scalar(1.0) / (compute_exp(broadcast_scalar(-shared_logit)) + 1.0)
            )
            gates[row, expert] = logits[0]
    return True


@compile_kernel
def run_expert(
    parameters: Parameters,
    block: Block,
    normalized: FloatArray,
    gates: FloatArray,
    expert: int,
    first_slice: int,
    end_slice: int,
    partial: FixedArray,
) -> bool:
    model, is_valid = parameters[0], True
    hidden_size, slice_size = model.hidden_size, model.expert_size // EXPERT_SLICE_COUNT
    has_shapes = partial.shape == (len(gates), hidden_size) == (len(normalized), normalized.shape[1] - 1)
    if not (has_shapes and 0 <= expert < gates.shape[1]):
        raise ValueError("the shapes of normalized, gates and partial do not match each other or expert")
    if not 0 <= first_slice <= end_slice <= EXPERT_SLICE_COUNT:
        raise ValueError("the range first_slice:end_slice exceeds EXPERT_SLICE_COUNT")
    matrix_size = hidden_size * model.expert_size
    first_column, end_column = first_slice * slice_size, end_slice * slice_size
    activations = view_memory(allocate_stack(4 * model.expert_size), model.expert_size, np.float32)
    for row in range(len(gates)):
        if gates[row, expert] > 0:
            inputs, norm_scale = normalized[row, :hidden_size], normalized[row, -1]
            for column in range(first_column - first_column % LANE_COUNT, end_column, LANE_COUNT):
                gate = multiply_tile(block, 0, inputs, column, 0, hidden_size) * norm_scale
                up = multiply_tile(block, matrix_size, inputs, column, 0, hidden_size) * norm_scale
                store_vector(activations, column, gate / (compute_exp(gate * -1.0) + 1.0) * up)
            scale = gates[row, expert] * model.residual_scale
            for first in range(first_column, end_column, slice_size):
                is_valid &= add_unit(
                    block, 2 * matrix_size, activations, first, first + slice_size, scale, partial[row]
                )
    return is_valid


@compile_kernel
def compute_logits(
    parameters: Parameters, block: Block, state: FixedArray, first_shard: int, end_shard: int
) -> FloatArray:
    """Return the last row's logits in the shards, before their division by logit_divisor."""
    model = parameters[0]
    if len(state) == 0 or state.shape[1] != model.hidden_size:
        raise ValueError("state is empty or its width does not match the model")
    if not 0 <= first_shard < end_shard <= HEAD_SHARD_COUNT:
        raise ValueError("the range first_shard:end_shard is empty or exceeds HEAD_SHARD_COUNT")
    first_id = model.vocabulary_size * first_shard // HEAD_SHARD_COUNT
    end_id = model.vocabulary_size * end_shard // HEAD_SHARD_COUNT
    inputs = view_memory(allocate_stack(4 * model.hidden_size), model.hidden_size, np.float32)
    logits = np.empty(pad_to_tiles(model.vocabulary_size), np.float32)
    scale = apply_gains(block, state[-1], model.norm_epsilon, inputs)
    multiply_columns(block, inputs, scale, first_id, end_id, logits)
    return logits[first_id:end_id]


@compile_kernel
def run_head(
    parameters: Parameters, block: Block, state: FixedArray, first_shard: int, end_shard: int
) -> tuple[float, int]:
    """Return the highest logit and its token id, which is -1 if any logit is not finite."""
    model, logits = parameters[0], compute_logits(parameters, block, state, first_shard, end_shard)
    best_index, best_logit = 0, -np.inf
    for index in range(len(logits)):
        if not np.isfinite(logits[index]):
            return np.nan, -1
        if logits[index] > best_logit:
            best_index, best_logit = index, logits[index]
    first_id = model.vocabulary_size * first_shard // HEAD_SHARD_COUNT
    return best_logit / model.logit_divisor, first_id + best_index


@compile_kernel
def add_share(total: FixedArray, state: FixedArray, data: bytes) -> None:
    if total.shape != state.shape or len(data) not in (0, total.size * total.itemsize):
        raise ValueError("the sizes of total, state and data do not match")
    totals, states, share = total.ravel(), state.ravel(), np.frombuffer(data, np.int64)
    for index in range(len(totals)):
        totals[index] += states[index] + (share[index] if len(share) else 0)


@compile_inline
def get_groups(rows: FloatArray, position: int, first_group: int, end_group: int, size: int) -> FloatArray:
    """Return a view of the groups of one row, after checking that it has size values."""
    if not 0 <= position < len(rows):
        raise ValueError("position exceeds the capacity of rows")
    groups = rows[position, :, first_group:end_group]
    if groups.size != size:
        raise ValueError("the size of data does not match the range first_group:end_group")
    return groups


@compile_kernel
def read_groups(rows: FloatArray, position: int, first_group: int, end_group: int, data: bytearray) -> None:
    values = np.frombuffer(data, np.float32)
    groups = get_groups(rows, position, first_group, end_group, len(values))
    for index in range(len(groups)):
        for group in range(groups.shape[1]):
            values[index * groups.shape[1] + group] = groups[index, group]


@compile_kernel
def write_groups(rows: FloatArray, position: int, first_group: int, end_group: int, data: bytes) -> None:
    values = np.frombuffer(data, np.float32)
    groups = get_groups(rows, position, first_group, end_group, len(values))
    for index in range(len(groups)):
        for group in range(groups.shape[1]):
            groups[index, group] = values[index * groups.shape[1] + group]
