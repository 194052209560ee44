"""The compiled function that advances a member's pass by one event: a share's arrival, or the board's timer.

It has no I/O. All its state is a PASS_DTYPE record, which is also the pass's step loan. So the decoder, a
process's wait loop and the simulator call the same function, and can take turns at any event.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.model.kernels.arithmetic import Block, FixedArray, FloatArray, compile_inline, compile_kernel
from orbitmesh.model.kernels.operations import PARAMETER_DTYPE
from orbitmesh.model.kernels.simd import view_as_readonly
from orbitmesh.placement.bands.group_model import ATTENTION, EXPERTS, KIND_COUNT, LAST_EXPERTS
from orbitmesh.placement.bands.step_timing import FRAME_COUNT, STEP_DTYPE, get_borrowed_time
from orbitmesh.pointers import prefetch_line, prefetch_range, view_memory
from orbitmesh.protocol.step_loan import CONTINUE, LOAN_HEADER_FIELDS, OUTBOX_SIZE, REJECT, STOP
from orbitmesh.satellite.bands.decode.step import (
    POSITION,
    RELAY_SLOT,
    RUN_ID,
    SLOT_COUNT,
    STATE_SLOT,
    STEP,
    UNIT_MASK,
    join_step,
    relay_share,
)
from orbitmesh.satellite.bands.decode.step_compute import compute_borrowed_groups, run_step

INBOX_SIZE: Final = 4
"""The hub of three members gets two shares from each end."""
MAX_TRANSFER_COUNT: Final = 2
SCHEDULE_DTYPE: Final = np.dtype(
    [
        ("steps", np.int64),  # The address of MemberSchedule.steps.
        ("expected_masks", np.int64, (KIND_COUNT, INBOX_SIZE)),  # By step kind, padded with 0.
        ("transfers", np.int64, (KIND_COUNT, MAX_TRANSFER_COUNT, 3)),  # Portion or -1, side, relayed mask.
    ]
)
_SCHEDULE_BYTES: Final = SCHEDULE_DTYPE.itemsize
PASS_DTYPE: Final = np.dtype(
    [
        *LOAN_HEADER_FIELDS,
        # The progress. The decoder also writes wake_time, deadline and the first two fields here.
        ("free_time", np.float64),  # The end of the board's work.
        ("stop_step", np.int64),  # The function neither starts nor joins this step or a later one.
        ("step", np.int64),
        ("is_step_started", np.int64),
        ("has_overflowed", np.int64),
        ("received_flags", np.int64),  # Bit i is set if the inbox has share i of the last started step.
        ("last_share_time", np.float64),
        ("resume_time", np.float64),  # When the pass last got the board. The decoder writes it.
        # The pass. Arrays are addresses.
        ("head_kind", np.int64),
        ("end_step", np.int64),  # One after the stage's last step, which may be the head.
        ("row_capacity", np.int64),
        ("schedule", np.int64),
        ("layer_rows", np.int64),  # For each layer, the addresses of its rows and of its page table.
        ("gates", np.int64),  # The router's result in each layer.
        ("slots", np.int64),
        ("inbox", np.int64),
        # The satellite.
        ("timeout_s", np.float64),
        ("layer_count", np.int64),
        ("parameters", np.int64),
        ("frequencies", np.int64),
        ("weights", np.int64),
        ("offsets", np.int64),
        ("previews", np.int64),
        ("wrapper_data", np.int64),  # For a function that wraps this one.
    ]
)


@compile_inline
def view_pass(address: int) -> Any:
    return view_memory(address, 1, PASS_DTYPE)[0]


@compile_inline
def view_model(record: Any) -> Any:
    return view_memory(record.parameters, 1, PARAMETER_DTYPE)[0]


@compile_inline
def view_slots(record: Any) -> FixedArray:
    slots: FixedArray = view_memory(
        record.slots, (SLOT_COUNT, record.burst_bytes // 8 + FRAME_COUNT), np.int64
    )
    return slots


@compile_inline
def view_inbox(record: Any) -> FixedArray:
    inbox: FixedArray = view_memory(record.inbox, (INBOX_SIZE, record.burst_bytes // 8 + 1), np.int64)
    return inbox


@compile_inline
def view_outbox(record: Any) -> FixedArray:
    outbox: FixedArray = view_memory(
        record.outbox, (OUTBOX_SIZE, record.burst_bytes // 8 + FRAME_COUNT), np.int64
    )
    return outbox


@compile_inline
def view_gates(record: Any) -> FloatArray:
    """Return the gates of the step's layer, [1, expert]. The head has an entry that it does not use."""
    shape = (record.layer_count + 1, 1, view_model(record).expert_count)
    gates: FloatArray = view_memory(record.gates, shape, np.float32)[(record.step - 1) // 2]
    return gates


@compile_inline
def _get_layer_address(record: Any, index: int) -> int:
    """Return the address of the rows of the step's layer for index 0, and of its page table for 1."""
    addresses = view_memory(record.layer_rows, (record.layer_count + 1, 2), np.int64)
    address: int = addresses[(record.step - 1) // 2, index]
    return address


@compile_inline
def _view_rows(record: Any) -> FloatArray:
    model, address = view_model(record), _get_layer_address(record, 0)
    rows: FloatArray = view_memory(
        address, (record.row_capacity, 2 * model.head_size, model.group_count), np.float32
    )
    return rows


@compile_inline
def _view_offsets(record: Any) -> FixedArray:
    count = record.layer_count * (2 + view_model(record).expert_count) + 3
    offsets: FixedArray = view_memory(record.offsets, count, np.int64)
    return offsets


@compile_inline
def _view_previews(record: Any) -> FloatArray:
    model = view_model(record)
    shape = (record.layer_count, model.hidden_size + model.query_size, model.expert_count)
    previews: FloatArray = view_memory(record.previews, shape, np.float32)
    return previews


@compile_inline
def _get_kind(record: Any) -> int:
    if record.step > 2 * record.layer_count:
        return int(record.head_kind)
    if record.step % 2:
        return ATTENTION
    return LAST_EXPERTS if record.step + 2 >= record.end_step else EXPERTS


@compile_inline
def _post_share(record: Any, slot: FixedArray, side: int) -> None:
    index, outbox = record.written_count % OUTBOX_SIZE, view_outbox(record)
    for word in range(len(slot)):
        outbox[index, word] = slot[word]
    record.outbox_sides[index] = side
    record.written_count += 1


@compile_inline
def _accept_share(record: Any, schedule: Any, share: FixedArray, now: float) -> bool:
    """Keep the share if the started step lacks it. As the hub, relay it to the other end."""
    slots, inbox, kind = view_slots(record), view_inbox(record), _get_kind(record)
    if not record.is_step_started:
        return False
    for field in range(RUN_ID, STEP + 1):
        if share[field] != slots[STATE_SLOT, field]:
            return False
    for index in range(INBOX_SIZE):
        mask = schedule.expected_masks[kind, index]
        if mask and mask == share[UNIT_MASK] and not record.received_flags >> index & 1:
            for word in range(len(share)):
                inbox[index, word] = share[word]
            inbox[index].view(np.float64)[-1] = record.last_share_time = now
            record.received_flags |= 1 << index
            for transfer in range(MAX_TRANSFER_COUNT):
                if schedule.transfers[kind, transfer, 2] == mask:
                    relay_share(view_memory(record.parameters, 1, PARAMETER_DTYPE), slots, inbox[index])
                    _post_share(record, slots[RELAY_SLOT], schedule.transfers[kind, transfer, 1])
            return True
    return False


@compile_inline
def _start_step(record: Any, schedule: Any, weights: Block, now: float) -> bool:
    """Compute the member's units and post its shares. Return False if a value is out of range."""
    model, slots, kind = view_model(record), view_slots(record), _get_kind(record)
    if record.last_share_time < now:
        # Only the arrival of the last share may start work in the past, on the pieces that came before it.
        record.free_time = max(record.free_time, now)
    end_time = run_step(
        view_memory(record.parameters, 1, PARAMETER_DTYPE),
        view_memory(record.frequencies, model.head_size // 2, np.float32),
        weights,
        _view_offsets(record),
        _view_previews(record),
        view_memory(schedule.steps, KIND_COUNT, STEP_DTYPE),
        slots,
        _view_rows(record),
        _get_layer_address(record, 1),
        view_gates(record),
        record.step,
        kind,
        record.free_time,
    )
    if np.isnan(end_time):
        record.has_overflowed = 1
        return False
    record.is_step_started, record.received_flags = 1, 0
    record.free_time, record.deadline = end_time, max(end_time, now) + record.timeout_s
    for transfer in range(MAX_TRANSFER_COUNT):
        portion, side = schedule.transfers[kind, transfer, 0], schedule.transfers[kind, transfer, 1]
        if portion >= 0 and not schedule.transfers[kind, transfer, 2]:
            _post_share(record, slots[portion], side)
    return True


@compile_inline
def _join_step(record: Any, schedule: Any, weights: Block, shares: FixedArray) -> None:
    parameters, slots, kind = (
        view_memory(record.parameters, 1, PARAMETER_DTYPE),
        view_slots(record),
        _get_kind(record),
    )
    step, layer = view_memory(schedule.steps, KIND_COUNT, STEP_DTYPE)[kind], (record.step - 1) // 2
    borrowed_s = get_borrowed_time(step, slots[STATE_SLOT, POSITION])
    if borrowed_s:
        compute_borrowed_groups(
            parameters,
            view_memory(record.frequencies, parameters[0].head_size // 2, np.float32),
            weights[_view_offsets(record)[1 + layer * (2 + parameters[0].expert_count)] :],
            _view_previews(record)[layer],
            step,
            slots,
            _view_rows(record),
            _get_layer_address(record, 1),
            shares[0],
        )
    join_step(parameters, slots, _view_rows(record), kind, shares, borrowed_s, record.resume_time)


@compile_inline
def _prefetch_pass(record: Any) -> None:
    """A process that has just woken up would otherwise miss the caches for each of these in turn."""
    for address in (record.parameters, record.frequencies, record.offsets, record.layer_rows, record.gates):
        prefetch_line(address)
    prefetch_range(record.schedule, _SCHEDULE_BYTES)
    prefetch_range(record.slots, SLOT_COUNT * (record.burst_bytes + 8 * FRAME_COUNT))
    prefetch_range(record.inbox, record.burst_bytes)


@compile_kernel
def _advance_pass(record: Any, weights: Block, burst: int, now: float) -> int:
    schedule, kind = view_memory(record.schedule, 1, SCHEDULE_DTYPE)[0], _get_kind(record)
    if burst and not _accept_share(
        record, schedule, view_memory(burst, record.burst_bytes // 8, np.int64), now
    ):
        return REJECT
    if record.is_step_started:
        share_count = 0
        for index in range(INBOX_SIZE):
            share_count += schedule.expected_masks[kind, index] != 0
        if record.received_flags != (1 << share_count) - 1:
            return CONTINUE
        record.wake_time, record.deadline = record.free_time, np.inf
        if now < record.free_time or record.step >= record.stop_step:
            return CONTINUE
        _join_step(record, schedule, weights, view_inbox(record)[:share_count])
        record.step, record.is_step_started, record.wake_time = record.step + 1, 0, np.inf
    return (
        CONTINUE if record.step < record.stop_step and _start_step(record, schedule, weights, now) else STOP
    )


@compile_inline
def _advance_typed_pass(address: int, burst: int, now: float, dtype: Any) -> int:
    record = view_pass(address)
    _prefetch_pass(record)
    weights = view_as_readonly(view_memory(record.weights, _view_offsets(record)[-1], dtype))
    return _advance_pass(record, weights, burst, now)


def advance_float32_pass(address: int, burst: int, now: float) -> int:
    return _advance_typed_pass(address, burst, now, np.float32)


def advance_bfloat16_pass(address: int, burst: int, now: float) -> int:
    return _advance_typed_pass(address, burst, now, np.uint16)
