"""The function of a step loan: a pass's ordinary layer steps, from one share's arrival to the next.

It calls the kernels in the order in which GroupPass does, and leaves every other case to GroupPass.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.model.arithmetic import Block, FixedArray, compile_inline, compile_kernel
from orbitmesh.model.operations import PARAMETER_DTYPE
from orbitmesh.model.simd import view_as_readonly
from orbitmesh.placement.bands.group_model import ATTENTION, EXPERTS
from orbitmesh.placement.bands.step_timing import FRAME_COUNT, STEP_DTYPE
from orbitmesh.pointers import view_memory
from orbitmesh.protocol.step_loan import CONTINUE, LOAN_HEADER_FIELDS, OUTBOX_SIZE, REJECT, STOP
from orbitmesh.satellite.bands.step import (
    RELAY_SLOT,
    RUN_ID,
    SLOT_COUNT,
    STATE_SLOT,
    STEP,
    UNIT_MASK,
    join_step,
    relay_share,
    run_step,
)

MAX_SHARE_COUNT: Final = 4
MAX_TRANSFER_COUNT: Final = 2
LOAN_DTYPE: Final = np.dtype(
    [
        *LOAN_HEADER_FIELDS,
        # What changes with each step.
        ("free_time", np.float64),
        ("step", np.int64),
        ("is_step_started", np.int64),
        ("received_flags", np.int64),  # Bit i is set if the inbox has the step's share i.
        ("relay_flags", np.int64),  # Bit i is set if the step's transfer i waits for the other end's share.
        # The pass. Arrays are addresses.
        ("stop_step", np.int64),  # The step after whose start the pass is returned.
        ("memory", np.int64),
        ("layer_rows", np.int64),  # The address of each layer's rows.
        ("row_capacity", np.int64),
        ("steps", np.int64),
        ("expected_masks", np.int64, (2, MAX_SHARE_COUNT)),  # By step kind, padded with 0.
        ("transfers", np.int64, (2, MAX_TRANSFER_COUNT, 3)),  # Portion or -1, side, relayed mask.
        # The satellite.
        ("timeout_s", np.float64),
        ("inbox", np.int64),
        ("parameters", np.int64),
        ("frequencies", np.int64),
        ("weights", np.int64),
        ("offsets", np.int64),
        ("previews", np.int64),
        ("layer_count", np.int64),
    ]
)


@compile_inline
def _view_bytes(array: FixedArray) -> Any:
    return array.reshape(-1).view(np.uint8)


@compile_inline
def _post_share(loan: Any, slot: FixedArray, side: int) -> None:
    index = loan.written_count % OUTBOX_SIZE
    outbox = view_memory(loan.outbox, (OUTBOX_SIZE, len(slot)), np.int64)
    for word in range(len(slot)):
        outbox[index, word] = slot[word]
    loan.outbox_sides[index] = side
    loan.written_count += 1


@compile_inline
def _accept_share(
    loan: Any, kind: int, state: FixedArray, share: FixedArray, inbox: FixedArray, now: float
) -> bool:
    for field in range(RUN_ID, STEP + 1):
        if share[field] != state[field]:
            return False
    for index in range(MAX_SHARE_COUNT):
        if share[UNIT_MASK] == loan.expected_masks[kind, index] != 0 and not loan.received_flags >> index & 1:
            for word in range(len(share)):
                inbox[index, word] = share[word]
            inbox[index].view(np.float64)[-1] = now
            loan.received_flags |= 1 << index
            return True
    return False


@compile_kernel
def _advance_pass(loan: Any, weights: Block, burst: int, now: float) -> int:
    parameters = view_memory(loan.parameters, 1, PARAMETER_DTYPE)
    model, word_count = parameters[0], loan.burst_bytes // 8
    slots = view_memory(loan.memory, (SLOT_COUNT, word_count + FRAME_COUNT), np.int64)
    inbox = view_memory(loan.inbox, (MAX_SHARE_COUNT, word_count + 1), np.int64)
    memory, kind = _view_bytes(slots), ATTENTION if loan.step % 2 else EXPERTS
    if burst and not _accept_share(
        loan, kind, slots[STATE_SLOT], view_memory(burst, word_count, np.int64), inbox, now
    ):
        return REJECT
    share_count = 0
    for index in range(MAX_SHARE_COUNT):
        share_count += loan.expected_masks[kind, index] != 0
        for transfer in range(MAX_TRANSFER_COUNT):
            is_needed = loan.transfers[kind, transfer, 2] == loan.expected_masks[kind, index]
            if is_needed and loan.relay_flags >> transfer & loan.received_flags >> index & 1:
                relay_share(parameters, memory, view_as_readonly(_view_bytes(inbox[index])))
                _post_share(loan, slots[RELAY_SLOT], loan.transfers[kind, transfer, 1])
                loan.relay_flags &= ~(1 << transfer)
    is_complete = loan.received_flags == (1 << share_count) - 1
    loan.wake_time = loan.free_time if is_complete else np.inf
    if not is_complete or now < loan.free_time:
        return CONTINUE

    layer_rows = view_memory(loan.layer_rows, loan.layer_count, np.int64)
    row_shape = (loan.row_capacity, 2 * model.head_size, model.group_count)
    rows = view_memory(layer_rows[(loan.step - 1) // 2], row_shape, np.float32)
    join_step(parameters, memory, rows, kind, view_as_readonly(_view_bytes(inbox[:share_count])))
    loan.step, loan.received_flags, loan.is_step_started, loan.wake_time = loan.step + 1, 0, 0, np.inf
    kind = ATTENTION if loan.step % 2 else EXPERTS
    end_time = run_step(
        parameters,
        view_memory(loan.frequencies, model.head_size // 2, np.float32),
        weights,
        view_memory(loan.offsets, loan.layer_count * (2 + model.expert_count) + 3, np.int64),
        view_memory(
            loan.previews,
            (loan.layer_count, model.hidden_size + model.query_size, model.expert_count),
            np.float32,
        ),
        view_memory(loan.steps, 2, STEP_DTYPE),
        memory,
        view_memory(layer_rows[(loan.step - 1) // 2], row_shape, np.float32),
        loan.step,
        kind,
        loan.free_time,
    )
    if np.isnan(end_time):
        return STOP
    loan.is_step_started, loan.free_time, loan.deadline = 1, end_time, max(end_time, now) + loan.timeout_s
    for transfer in range(MAX_TRANSFER_COUNT):
        if loan.transfers[kind, transfer, 2]:
            loan.relay_flags |= 1 << transfer
        elif loan.transfers[kind, transfer, 0] >= 0:
            _post_share(loan, slots[loan.transfers[kind, transfer, 0]], loan.transfers[kind, transfer, 1])
    return STOP if loan.step >= loan.stop_step else CONTINUE


@compile_inline
def _advance_loan(address: int, burst: int, now: float, dtype: Any) -> int:
    loan = view_memory(address, 1, LOAN_DTYPE)[0]
    block_count = (
        loan.layer_count * (2 + view_memory(loan.parameters, 1, PARAMETER_DTYPE)[0].expert_count) + 2
    )
    weight_count = view_memory(loan.offsets, block_count + 1, np.int64)[block_count]
    return _advance_pass(loan, view_as_readonly(view_memory(loan.weights, weight_count, dtype)), burst, now)


def advance_float32_loan(address: int, burst: int, now: float) -> int:
    return _advance_loan(address, burst, now, np.float32)


def advance_bfloat16_loan(address: int, burst: int, now: float) -> int:
    return _advance_loan(address, burst, now, np.uint16)
