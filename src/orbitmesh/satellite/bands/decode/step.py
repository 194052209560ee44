"""One member's step of a decode pass, as compiled functions without I/O.

A pass's memory has equal slots. A slot is a share, which is also what a burst carries,
followed by the time at which each of its frames is ready and the frames' full sizes:

    int64     the header, with the fields below
    int64     the partial sum [hidden_size]
    float32   the router's preview [expert_count, padded to an even number]
    float32   the KV row [2 * head_size, group], which is zero outside the share's units

A received share is followed by how long before the last frame each frame arrived, then by that arrival time.
"""

from typing import Any, Final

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
    Parameters,
    add_group_output,
    attend_groups,
    run_expert,
    run_head,
    run_router,
)
from orbitmesh.model.kernels.simd import view_as_readonly
from orbitmesh.placement.bands.group_model import ATTENTION, EXPERTS
from orbitmesh.placement.bands.step_timing import (
    FRAME_COUNT,
    KEPT,
    PIECE_COUNT,
    PORTION_COUNT,
    SHARED,
    Steps,
    schedule_step,
)
from orbitmesh.pointers import allocate_stack, view_memory
from orbitmesh.scenario.costs import PIECE_OVERHEAD_S

MARKER, RUN_ID, POSITION, EPOCH, STEP, UNIT_MASK, AUTHOR, RELAYED_AUTHOR, TOKEN_ID, LOGIT, PIECE_LAYOUT = (
    range(11)
)
"""PIECE_LAYOUT is the last piece's fraction in fixed point, which identifies the sizes of all pieces."""
MIXED_LAYOUT: Final = -1
"""The state's PIECE_LAYOUT after a join of a share with other pieces than the member's own."""
HEADER_WORD_COUNT: Final = 11
SHARE_MARKER: Final = 0xC1
"""MessagePack never uses this byte, so it tells a share from the link layer's frames."""
NO_FRAME: Final = -1.0

# The first slots are the portions. The state's slot has the header of the pass, the whole preview and the
# arrival times of its pieces.
STATE_SLOT: Final = PORTION_COUNT
LAYER_INPUT_SLOT: Final = PORTION_COUNT + 1
RELAY_SLOT: Final = PORTION_COUNT + 2
SLOT_COUNT: Final = PORTION_COUNT + 3


def count_share_words(hidden_size: int, expert_count: int, kv_size: int) -> int:
    return HEADER_WORD_COUNT + hidden_size + (expert_count + 1) // 2 + kv_size


@compile_inline
def _get_sum(model: Any, slot: FixedArray) -> FixedArray:
    return slot[HEADER_WORD_COUNT : HEADER_WORD_COUNT + model.hidden_size]


@compile_inline
def _get_sum_matrix(model: Any, slot: FixedArray) -> FixedArray:
    """Return the sum as [1, hidden_size]. Numba's reshape would call a C library."""
    matrix: FixedArray = view_memory(_get_sum(model, slot).ctypes.data, (1, model.hidden_size), np.int64)
    return matrix


@compile_inline
def _get_preview(model: Any, slot: FixedArray) -> FloatArray:
    return slot[HEADER_WORD_COUNT + model.hidden_size :].view(np.float32)[: model.expert_count]


@compile_inline
def _get_row(model: Any, slot: FixedArray) -> FloatArray:
    start = HEADER_WORD_COUNT + model.hidden_size + (model.expert_count + 1) // 2
    row: FloatArray = view_memory(
        slot[start:].ctypes.data, (2 * model.head_size, model.group_count), np.float32
    )
    return row


@compile_inline
def _get_times(slot: FixedArray) -> Any:
    return slot[-2 * FRAME_COUNT :].view(np.float64)


@compile_inline
def _get_arrival_time(share: FixedArray, frame: int, slot: FixedArray) -> float:
    """A share from before a change of group may have other pieces than slot, and then counts as one."""
    times = share[-FRAME_COUNT - 1 :].view(np.float64)
    return float(times[FRAME_COUNT] - (times[frame] if share[PIECE_LAYOUT] == slot[PIECE_LAYOUT] else 0.0))


@compile_inline
def _copy_groups(source: FloatArray, unit_mask: int, target: FloatArray) -> None:
    for group in range(source.shape[1]):
        if unit_mask >> group & 1:
            for index in range(len(source)):
                target[index, group] = source[index, group]


@compile_inline
def _offer_token(slot: FixedArray, logit: float, token_id: int) -> None:
    """Keep the candidate if it has the highest logit so far, or the same logit and a lower id."""
    best_logit = slot[LOGIT : LOGIT + 1].view(np.float64)
    if slot[TOKEN_ID] < 0 or (logit, -token_id) > (best_logit[0], -slot[TOKEN_ID]):
        best_logit[0], slot[TOKEN_ID] = logit, token_id


@compile_kernel
def _add_share(parameters: Parameters, share: FixedArray, slot: FixedArray) -> None:
    model = parameters[0]
    total, term = _get_sum(model, slot), _get_sum(model, share)
    for index in range(len(total)):
        total[index] += term[index]
    preview, preview_term = _get_preview(model, slot), _get_preview(model, share)
    for expert in range(len(preview)):
        preview[expert] += preview_term[expert]
    if share[TOKEN_ID] >= 0:
        _offer_token(slot, share[LOGIT : LOGIT + 1].view(np.float64)[0], share[TOKEN_ID])


@compile_inline
def _find_range_end(step: Any, unit: int, is_one_portion: bool) -> int:
    """Return the end of the member's consecutive units from unit on."""
    end = unit + 1
    while step.portions[end] >= 0 and (not is_one_portion or step.portions[end] == step.portions[unit]):
        end += 1
    return end


@compile_kernel
def join_step(
    parameters: Parameters, slots: FixedArray, rows: FloatArray, kind: int, shares: FixedArray
) -> None:
    """Add the member's portions and the shares, which must cover every unit once, to the state."""
    model = parameters[0]
    state, input_times = slots[STATE_SLOT], _get_times(slots[STATE_SLOT])
    for portion in range(PORTION_COUNT):
        _add_share(parameters, slots[portion], state)
    input_times[:] = -np.inf
    for index in range(len(shares)):
        share = shares[index]
        _add_share(parameters, share, state)
        if kind == ATTENTION:
            _copy_groups(_get_row(model, share), share[UNIT_MASK], rows[state[POSITION]])
        for piece in range(PIECE_COUNT):
            input_times[piece] = max(input_times[piece], _get_arrival_time(share, 1 + piece, state))
    for index in range(len(shares)):
        if shares[index, PIECE_LAYOUT] != state[PIECE_LAYOUT]:
            state[PIECE_LAYOUT] = MIXED_LAYOUT


@compile_kernel
def relay_share(parameters: Parameters, slots: FixedArray, share: FixedArray) -> None:
    """Write the sum of the hub's shared portion and one end's to RELAY_SLOT."""
    model = parameters[0]
    slot, times = slots[RELAY_SLOT], _get_times(slots[RELAY_SLOT])
    for index in range(len(slot)):
        slot[index] = slots[SHARED, index]
    _add_share(parameters, share, slot)
    _copy_groups(_get_row(model, share), share[UNIT_MASK], _get_row(model, slot))
    own_count = total_count = 0
    for unit in range(63):
        own_count += slot[UNIT_MASK] >> unit & 1
        total_count += (slot[UNIT_MASK] | share[UNIT_MASK]) >> unit & 1
    slot[UNIT_MASK] |= share[UNIT_MASK]
    slot[RELAYED_AUTHOR] = share[AUTHOR]
    if times[FRAME_COUNT] != NO_FRAME:
        times[FRAME_COUNT] *= total_count / own_count
    for frame in range(FRAME_COUNT):
        times[frame] = max(times[frame], _get_arrival_time(share, frame, slot))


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
    model, is_valid, position = parameters[0], True, slots[STATE_SLOT, POSITION]
    state, preview = _get_sum(model, slots[STATE_SLOT]), _get_preview(model, slots[STATE_SLOT])
    preview[:] = 0
    for index in range(len(state)):
        for expert in range(len(preview)):
            preview[expert] += np.float32(state[index] / FIXED_POINT_SCALE) * previews[index, expert]
    width = model.query_size // model.group_count
    attended = view_memory(allocate_stack(4 * model.query_size), model.query_size, np.float32)
    for first in range(model.group_count):
        if step.portions[first] < 0 or (first and step.portions[first - 1] >= 0):
            continue
        end = _find_range_end(step, first, False)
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
        for group in range(first, end):
            slot = slots[step.portions[group]]
            is_valid &= add_group_output(model, block, attended, group, _get_sum(model, slot))
            preview = _get_preview(model, slot)
            for index in range(group * width, (group + 1) * width):
                for expert in range(len(preview)):
                    preview[expert] += attended[index] * previews[len(state) + index, expert]
    for portion in range(KEPT):
        _copy_groups(rows[position], slots[portion, UNIT_MASK], _get_row(model, slots[portion]))
    return is_valid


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
    state = view_as_readonly(_get_sum_matrix(model, slots[STATE_SLOT]))
    inputs = view_memory(allocate_stack(4 * (model.hidden_size + 1)), (1, model.hidden_size + 1), np.float32)
    is_valid = run_router(parameters, weights[offsets[0] :], state, inputs, gates)
    preview, lowest_chosen, highest_other = _get_preview(model, slots[STATE_SLOT]), np.inf, -np.inf
    for expert in range(model.expert_count if is_valid else 0):
        if gates[0, expert] > 0:
            if expert < model.expert_count - model.shared_expert_count:
                lowest_chosen = min(lowest_chosen, preview[expert])
            for first in range(len(step.portions) - 1):
                portion = step.portions[first]
                if portion >= 0 and not (first and step.portions[first - 1] == portion):
                    is_valid &= run_expert(
                        parameters,
                        weights[offsets[1 + expert] :],
                        view_as_readonly(inputs),
                        view_as_readonly(gates),
                        expert,
                        first,
                        _find_range_end(step, first, True),
                        _get_sum_matrix(model, slots[portion]),
                    )
        else:
            highest_other = max(highest_other, preview[expert])
    if not lowest_chosen > highest_other:
        input_times = _get_times(slots[STATE_SLOT])
        input_times[:] = input_times.max()
    return is_valid


@compile_inline
def _compute_head(parameters: Parameters, block: Block, step: Any, slots: FixedArray) -> bool:
    state = view_as_readonly(_get_sum_matrix(parameters[0], slots[STATE_SLOT]))
    first = 0
    while step.portions[first] < 0:
        first += 1
    logit, token_id = run_head(parameters, block, state, first, _find_range_end(step, first, True))
    _offer_token(slots[SHARED], logit, token_id)
    return token_id >= 0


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
        input_time = _get_times(state)[:PIECE_COUNT].max()
        free_time = max(free_time, input_time) + (PIECE_COUNT - 1) * PIECE_OVERHEAD_S
    state[STEP], state[PIECE_LAYOUT] = step_number, int(step.fractions[PIECE_COUNT - 1] * FIXED_POINT_SCALE)
    for portion in range(PORTION_COUNT):
        for index in range(len(state)):
            slots[portion, index] = state[index] if index < HEADER_WORD_COUNT else 0
    for unit in range(len(step.portions)):
        if step.portions[unit] >= 0:
            slots[step.portions[unit], UNIT_MASK] |= 1 << unit
    if kind != EXPERTS:
        for index in range(len(state)):
            slots[LAYER_INPUT_SLOT, index] = state[index]
    block_index = 1 + layer * (2 + model.expert_count)
    block = weights[offsets[block_index] :]
    if kind == ATTENTION:
        is_valid = _compute_attention(
            parameters, frequencies, block, previews[layer], step, slots, rows, page_table
        )
    elif kind == EXPERTS:
        is_valid = _compute_experts(parameters, weights, offsets[block_index + 1 :], step, slots, gates)
    else:
        is_valid = _compute_head(parameters, block, step, slots)
    input_fractions = steps[ATTENTION if kind == EXPERTS else EXPERTS].fractions[:]
    ready_times = view_memory(allocate_stack(8 * KEPT * FRAME_COUNT), (KEPT, FRAME_COUNT), np.float64)
    end_time = schedule_step(
        step, state[POSITION], free_time, _get_times(state), input_fractions, ready_times
    )
    for portion in range(KEPT):
        times = _get_times(slots[portion])
        first_bytes = step.row_bytes * step.shares[portion] + step.preview_bytes
        for frame in range(FRAME_COUNT):
            times[frame] = ready_times[portion, frame]
            if frame == 0:
                times[FRAME_COUNT] = first_bytes if kind == ATTENTION else NO_FRAME
            else:
                fraction = step.fractions[frame - 1]
                times[FRAME_COUNT + frame] = step.state_bytes * fraction if fraction else NO_FRAME
    return end_time if is_valid else np.nan
