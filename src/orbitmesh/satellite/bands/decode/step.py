"""The shares of a decode pass's step, with their join and relay, as compiled functions without I/O.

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
    FixedArray,
    FloatArray,
    compile_inline,
    compile_kernel,
)
from orbitmesh.model.kernels.operations import (
    Parameters,
)
from orbitmesh.placement.bands.group_model import ATTENTION
from orbitmesh.placement.bands.step_timing import (
    FRAME_COUNT,
    PIECE_COUNT,
    PORTION_COUNT,
    SHARED,
    TRAILING_SHIFT,
)
from orbitmesh.pointers import view_memory

MARKER, RUN_ID, POSITION, EPOCH, STEP, UNIT_MASK, AUTHOR, RELAYED_AUTHOR, TOKEN_ID, LOGIT, PIECE_LAYOUT = (
    range(11)
)
"""PIECE_LAYOUT identifies the sizes of all pieces. UNIT_MASK identifies the terms of the sum."""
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
def get_sum(model: Any, slot: FixedArray) -> FixedArray:
    return slot[HEADER_WORD_COUNT : HEADER_WORD_COUNT + model.hidden_size]


@compile_inline
def get_sum_matrix(model: Any, slot: FixedArray) -> FixedArray:
    """Return the sum as [1, hidden_size]. Numba's reshape would call a C library."""
    matrix: FixedArray = view_memory(get_sum(model, slot).ctypes.data, (1, model.hidden_size), np.int64)
    return matrix


@compile_inline
def get_preview(model: Any, slot: FixedArray) -> FloatArray:
    return slot[HEADER_WORD_COUNT + model.hidden_size :].view(np.float32)[: model.expert_count]


@compile_inline
def get_row(model: Any, slot: FixedArray) -> FloatArray:
    start = HEADER_WORD_COUNT + model.hidden_size + (model.expert_count + 1) // 2
    row: FloatArray = view_memory(
        slot[start:].ctypes.data, (2 * model.head_size, model.group_count), np.float32
    )
    return row


@compile_inline
def get_times(slot: FixedArray) -> Any:
    return slot[-2 * FRAME_COUNT :].view(np.float64)


@compile_inline
def _get_arrival_time(share: FixedArray, frame: int, slot: FixedArray) -> float:
    """A share from before a change of group may have other pieces than slot, and then counts as one."""
    times = share[-FRAME_COUNT - 1 :].view(np.float64)
    return float(times[FRAME_COUNT] - (times[frame] if share[PIECE_LAYOUT] == slot[PIECE_LAYOUT] else 0.0))


@compile_inline
def copy_groups(source: FloatArray, unit_mask: int, target: FloatArray) -> None:
    if source.shape[1] <= TRAILING_SHIFT:
        unit_mask |= unit_mask >> TRAILING_SHIFT
    for group in range(source.shape[1]):
        if unit_mask >> group & 1:
            for index in range(len(source)):
                target[index, group] = source[index, group]


@compile_inline
def offer_token(slot: FixedArray, logit: float, token_id: int) -> None:
    """Keep the candidate if it has the highest logit so far, or the same logit and a lower id."""
    best_logit = slot[LOGIT : LOGIT + 1].view(np.float64)
    if slot[TOKEN_ID] < 0 or (logit, -token_id) > (best_logit[0], -slot[TOKEN_ID]):
        best_logit[0], slot[TOKEN_ID] = logit, token_id


@compile_kernel
def _add_share(parameters: Parameters, share: FixedArray, slot: FixedArray) -> None:
    model = parameters[0]
    total, term = get_sum(model, slot), get_sum(model, share)
    for index in range(len(total)):
        total[index] += term[index]
    preview, preview_term = get_preview(model, slot), get_preview(model, share)
    for expert in range(len(preview)):
        preview[expert] += preview_term[expert]
    if share[TOKEN_ID] >= 0:
        offer_token(slot, share[LOGIT : LOGIT + 1].view(np.float64)[0], share[TOKEN_ID])


@compile_kernel
def join_step(
    parameters: Parameters,
    slots: FixedArray,
    rows: FloatArray,
    kind: int,
    shares: FixedArray,
    borrowed_s: float,
    resume_time: float,
) -> None:
    """Add the member's portions and the shares, which must cover every unit once, to the state.

    The next step starts at least borrowed_s after both the arrival of the KV rows and resume_time.
    """
    model = parameters[0]
    state, input_times = slots[STATE_SLOT], get_times(slots[STATE_SLOT])
    for portion in range(PORTION_COUNT):
        if slots[portion, UNIT_MASK]:
            _add_share(parameters, slots[portion], state)
    input_times[:] = -np.inf
    for index in range(len(shares)):
        share = shares[index]
        _add_share(parameters, share, state)
        if kind == ATTENTION:
            copy_groups(get_row(model, share), share[UNIT_MASK], rows[state[POSITION]])
        start_time = (
            max(_get_arrival_time(share, 0, state), resume_time) + borrowed_s if borrowed_s else -np.inf
        )
        for piece in range(PIECE_COUNT):
            arrival_time = _get_arrival_time(share, 1 + piece, state)
            input_times[piece] = max(input_times[piece], arrival_time, start_time)
    for index in range(len(shares)):
        if shares[index, PIECE_LAYOUT] != state[PIECE_LAYOUT]:
            state[PIECE_LAYOUT] = MIXED_LAYOUT


@compile_kernel
def relay_share(parameters: Parameters, slots: FixedArray, share: FixedArray) -> None:
    """Write the sum of the hub's shared portion and one end's to RELAY_SLOT."""
    model = parameters[0]
    slot, times = slots[RELAY_SLOT], get_times(slots[RELAY_SLOT])
    for index in range(len(slot)):
        slot[index] = slots[SHARED, index]
    _add_share(parameters, share, slot)
    copy_groups(get_row(model, share), share[UNIT_MASK], get_row(model, slot))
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
