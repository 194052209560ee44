"""One member's work in a step of a decode pass, as compiled functions that fill the slots of step.py."""

from typing import Any

import numpy as np

from orbitmesh.model.kernels.arithmetic import (
    FIXED_POINT_SCALE,
    Block,
    FixedArray,
    FloatArray,
    compile_inline,
    compile_kernel,
)
from orbitmesh.model.kernels.operations import (
    EXPERT_SLICE_COUNT,
    HEAD_SHARD_COUNT,
    Parameters,
    add_group_output,
    attend_groups,
    attend_queries,
    count_projected_columns,
    project_groups,
    run_expert,
    run_head,
    run_router,
)
from orbitmesh.model.kernels.simd import view_as_readonly
from orbitmesh.placement.bands.group_model import ATTENTION, EXPERTS, LAST_EXPERTS
from orbitmesh.placement.bands.step_timing import (
    DEFERRED,
    FRAME_COUNT,
    KEPT,
    LEADING_FRACTION,
    PIECE_COUNT,
    PORTION_COUNT,
    SHARED,
    Steps,
    schedule_step,
)
from orbitmesh.pointers import allocate_stack, view_memory
from orbitmesh.satellite.bands.decode.step import (
    HEADER_WORD_COUNT,
    LAYER_INPUT_SLOT,
    MIXED_LAYOUT,
    NO_FRAME,
    PIECE_LAYOUT,
    POSITION,
    STATE_SLOT,
    STEP,
    UNIT_MASK,
    copy_groups,
    get_preview,
    get_row,
    get_sum,
    get_sum_matrix,
    get_times,
    offer_token,
)
from orbitmesh.scenario.costs import PIECE_OVERHEAD_S


@compile_inline
def _find_range_end(step: Any, unit: int, is_one_portion: bool) -> int:
    """Return the end of the member's consecutive units from unit on."""
    end = unit + 1
    while step.portions[end] >= 0 and (not is_one_portion or step.portions[end] == step.portions[unit]):
        end += 1
    return end


@compile_inline
def _hash_fractions(step: Any) -> int:
    total = 0.0
    for piece in range(PIECE_COUNT):
        total += (1 + piece) * step.fractions[piece] ** 2
    return int(total * FIXED_POINT_SCALE)


@compile_inline
def _find_groups(step: Any, is_borrowed: bool) -> tuple[int, int]:
    """Return the range of a pair's own or borrowed groups in a step with deferred units."""
    first = 0
    while step.portions[first] < 0 or (step.portions[first] == KEPT) != is_borrowed:
        first += 1
    end = first + 1
    while step.portions[end] >= 0 and (step.portions[end] == KEPT) == is_borrowed:
        end += 1
    return first, end


@compile_inline
def _get_trailing_columns(model: Any, total: FixedArray) -> FixedArray:
    return total[int(model.hidden_size * LEADING_FRACTION) :]


@compile_inline
def _move_trailing_columns(model: Any, source: FixedArray, target: FixedArray) -> None:
    source, target = _get_trailing_columns(model, source), _get_trailing_columns(model, target)
    for column in range(len(source)):
        target[column], source[column] = target[column] + source[column], 0


@compile_kernel
def _add_group_outputs(
    parameters: Parameters,
    block: Block,
    previews: FloatArray,
    step: Any,
    slots: FixedArray,
    attended: FloatArray,
    first: int,
    end: int,
) -> bool:
    model, is_valid = parameters[0], True
    width = model.query_size // model.group_count
    for group in range(first, end):
        slot = slots[KEPT if step.portions[group] == DEFERRED else step.portions[group]]
        is_valid &= add_group_output(model, block, attended, group, get_sum(model, slot))
        preview = get_preview(model, slot)
        for index in range(group * width, (group + 1) * width):
            for expert in range(len(preview)):
                preview[expert] += attended[index] * previews[model.hidden_size + index, expert]
    return is_valid


@compile_inline
def _compute_attention(
    parameters: Parameters,
    frequencies: FloatArray,
    block: Block,
    previews: FloatArray,
    step: Any,
    slots: FixedArray,
    rows: FloatArray,
    page_table: int,
) -> bool:
    """The borrowed groups are left to compute_borrowed_groups."""
    model, is_valid, position = parameters[0], True, slots[STATE_SLOT, POSITION]
    state, preview = get_sum(model, slots[STATE_SLOT]), get_preview(model, slots[STATE_SLOT])
    preview[:] = 0
    for index in range(len(state)):
        for expert in range(len(preview)):
            preview[expert] += np.float32(state[index] / FIXED_POINT_SCALE) * previews[index, expert]
    attended = view_memory(allocate_stack(4 * model.query_size), model.query_size, np.float32)
    for unit in range(model.group_count):
        if step.portions[unit] < 0 or (unit and step.portions[unit - 1] >= 0):
            continue
        first, end = (
            _find_groups(step, False) if step.deferred_share else (unit, _find_range_end(step, unit, False))
        )
        attend_groups(
            parameters,
            frequencies,
            block,
            view_as_readonly(state),
            position,
            rows,
            first,
            end,
            attended,
            page_table,
        )
        is_valid &= _add_group_outputs(parameters, block, previews, step, slots, attended, first, end)
    if step.deferred_share:
        _move_trailing_columns(model, get_sum(model, slots[KEPT]), get_sum(model, slots[SHARED]))
    for portion in range(KEPT):
        copy_groups(rows[position], slots[portion, UNIT_MASK], get_row(model, slots[portion]))
    return is_valid


@compile_kernel
def compute_borrowed_groups(
    parameters: Parameters,
    frequencies: FloatArray,
    block: Block,
    previews: FloatArray,
    step: Any,
    slots: FixedArray,
    rows: FloatArray,
    page_table: int,
    share: FixedArray,
) -> None:
    """Add their leading columns to the kept sum, with the keys and values of the other member's share.

    That member has computed the same numbers, and would have sent no share if one were out of range.
    """
    model, position = parameters[0], slots[STATE_SLOT, POSITION]
    state, column_count = view_as_readonly(get_sum(model, slots[STATE_SLOT])), count_projected_columns(model)
    projected = view_memory(allocate_stack(4 * column_count), column_count, np.float32)
    attended = view_memory(allocate_stack(4 * model.query_size), model.query_size, np.float32)
    first, end = _find_groups(step, True)
    # The host's tiles mix queries with keys and values. The received ones replace the latter two.
    project_groups(parameters, frequencies, block, state, position, rows, first, end, projected)
    copy_groups(get_row(model, share), share[UNIT_MASK], rows[position])
    attend_queries(parameters, projected, position, rows, first, end, attended, page_table)
    _add_group_outputs(parameters, block, previews, step, slots, attended, first, end)
    _get_trailing_columns(model, get_sum(model, slots[KEPT]))[:] = 0


@compile_inline
def _compute_experts(
    parameters: Parameters,
    weights: Block,
    offsets: FixedArray,
    step: Any,
    slots: FixedArray,
    gates: FloatArray,
) -> bool:
    """offsets starts with the router's. After a wrong preview, the step starts with its whole input."""
    model = parameters[0]
    state = view_as_readonly(get_sum_matrix(model, slots[STATE_SLOT]))
    inputs = view_memory(allocate_stack(4 * (model.hidden_size + 1)), (1, model.hidden_size + 1), np.float32)
    is_valid = run_router(parameters, weights[offsets[0] :], state, inputs, gates)
    preview, lowest_chosen, highest_other = get_preview(model, slots[STATE_SLOT]), np.inf, -np.inf
    deferred_sum = view_memory(allocate_stack(8 * model.hidden_size), (1, model.hidden_size), np.int64)
    deferred_sum[:] = 0
    rank = 0
    for expert in range(model.expert_count if is_valid else 0):
        if gates[0, expert] > 0:
            if expert < model.expert_count - model.shared_expert_count:
                lowest_chosen = min(lowest_chosen, preview[expert])
            first, rank = 0, rank + 1
            portions = step.portions[rank % step.slice_unit_count :: step.slice_unit_count]
            for end in range(1, EXPERT_SLICE_COUNT + 1):
                portion = portions[first]
                if portions[end] == portion:
                    continue
                if portion >= 0:
                    is_valid &= run_expert(
                        parameters,
                        weights[offsets[1 + expert] :],
                        view_as_readonly(inputs),
                        view_as_readonly(gates),
                        expert,
                        first,
                        end,
                        deferred_sum if portion == DEFERRED else get_sum_matrix(model, slots[portion]),
                    )
                first = end
        else:
            highest_other = max(highest_other, preview[expert])
    if step.deferred_share:
        kept_sum = get_sum(model, slots[KEPT])
        _move_trailing_columns(model, deferred_sum[0], get_sum(model, slots[SHARED]))
        _get_trailing_columns(model, kept_sum)[:] = 0
        for column in range(len(kept_sum)):
            kept_sum[column] += deferred_sum[0, column]
    if not lowest_chosen > highest_other:
        input_times = get_times(slots[STATE_SLOT])
        input_times[:] = input_times.max()
    return is_valid


@compile_inline
def _compute_head(parameters: Parameters, block: Block, step: Any, slots: FixedArray) -> bool:
    state = view_as_readonly(get_sum_matrix(parameters[0], slots[STATE_SLOT]))
    is_valid = True
    for first in range(HEAD_SHARD_COUNT):
        portion = step.portions[first]
        if portion >= 0 and not (first and step.portions[first - 1] == portion):
            logit, token_id = run_head(parameters, block, state, first, _find_range_end(step, first, True))
            offer_token(slots[portion], logit, token_id)
            is_valid &= token_id >= 0
    return is_valid


@compile_kernel
def run_step(
    parameters: Parameters,
    frequencies: FloatArray,
    weights: Block,
    offsets: FixedArray,
    previews: FloatArray,
    steps: Steps,
    slots: FixedArray,
    rows: FloatArray,
    page_table: int,
    gates: FloatArray,
    step_number: int,
    kind: int,
    free_time: float,
) -> float:
    """Fill the portions' slots, and return when the board is free again, or NaN if a value is out of range.

    rows, page_table and gates are those of the step's layer. free_time ends the board's previous work.
    """
    model, step = parameters[0], steps[kind]
    state, layer = slots[STATE_SLOT], (step_number - 1) // 2
    if state[PIECE_LAYOUT] == MIXED_LAYOUT:
        # The input's piece count is unknown, so the step is charged the overheads of the highest.
        input_time = get_times(state)[:PIECE_COUNT].max()
        free_time = max(free_time, input_time) + (PIECE_COUNT - 1) * PIECE_OVERHEAD_S
    state[STEP], state[PIECE_LAYOUT] = step_number, _hash_fractions(step)
    for portion in range(PORTION_COUNT):
        for index in range(len(state) if step.unit_masks[portion] else 0):
            slots[portion, index] = state[index] if index < HEADER_WORD_COUNT else 0
        slots[portion, UNIT_MASK] = step.unit_masks[portion]
    is_experts = kind in (EXPERTS, LAST_EXPERTS)
    if not is_experts:
        for index in range(len(state)):
            slots[LAYER_INPUT_SLOT, index] = state[index]
    block_index = 1 + layer * (2 + model.expert_count)
    block = weights[offsets[block_index] :]
    if kind == ATTENTION:
        is_valid = _compute_attention(
            parameters, frequencies, block, previews[layer], step, slots, rows, page_table
        )
    elif is_experts:
        is_valid = _compute_experts(parameters, weights, offsets[block_index + 1 :], step, slots, gates)
    else:
        is_valid = _compute_head(parameters, block, step, slots)
    input_fractions = steps[
        ATTENTION if is_experts else EXPERTS if kind == ATTENTION else LAST_EXPERTS
    ].fractions[:]
    ready_times = view_memory(allocate_stack(8 * KEPT * FRAME_COUNT), (KEPT, FRAME_COUNT), np.float64)
    end_time = schedule_step(step, state[POSITION], free_time, get_times(state), input_fractions, ready_times)
    for portion in range(KEPT):
        times = get_times(slots[portion])
        first_bytes = step.row_bytes * (step.shares[portion] + step.deferred_share) + step.preview_bytes
        for frame in range(FRAME_COUNT):
            times[frame] = ready_times[portion, frame]
            if frame == 0:
                times[FRAME_COUNT] = first_bytes if kind == ATTENTION else NO_FRAME
            else:
                fraction = step.fractions[frame - 1]
                times[FRAME_COUNT + frame] = step.state_bytes * fraction if fraction else NO_FRAME
    return end_time if is_valid else np.nan
