"""The compiled part of the piece check: a wrapper of the pass function, and one record for each satellite.

A function here cannot raise. It stores the first violation in the record, and PieceCheck raises it.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import FixedArray, compile_inline
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.bands.step_timing import FRAME_COUNT, KEPT, LEADING_FRACTION, PORTION_COUNT, SHARED
from orbitmesh.pointers import call_function, get_data_address, view_memory
from orbitmesh.protocol.step_loan import OUTBOX_SIZE
from orbitmesh.runtime.simulator.piece_bounds import (
    COST_DTYPE,
    TIME,
    TOLERANCE,
    get_borrowed_end_time,
    get_core_end_time,
    get_output_time,
    get_relay_time,
    get_unit_share,
    split_unit_mask,
    write_arrival,
    write_burst_arrivals,
)
from orbitmesh.satellite.bands.decode.pass_function import (
    INBOX_SIZE,
    view_gates,
    view_inbox,
    view_model,
    view_outbox,
    view_pass,
    view_slots,
)
from orbitmesh.satellite.bands.decode.step import (
    HEADER_WORD_COUNT,
    POSITION,
    RELAYED_AUTHOR,
    STATE_SLOT,
    UNIT_MASK,
)
from orbitmesh.scenario.costs import PIECE_OVERHEAD_S

VIOLATIONS: Final = (
    "",
    "a step runs on a board that is not held",
    "a step runs {milliseconds} too early",
    "a step's result is used {milliseconds} too early",
    "a frame is ready {milliseconds} too early",
    "a step ends {milliseconds} too early",
    "a relayed frame is ready {milliseconds} too early",
    "a frame is sent {milliseconds} too early",
    "a routed share arrives {milliseconds} too early",
    "the KV rows and the preview are charged only {amount} bytes",
    "a partial sum is charged only {amount} bytes",
    "a burst has a share that no step computed",
    "a burst is charged {amount} bytes less than its share has",
    "a join adds some units twice",
    "a join has only one column range of some units",
)
(
    NOT_HELD,
    EARLY_START,
    EARLY_JOIN,
    EARLY_FRAME,
    EARLY_END,
    EARLY_RELAY,
    EARLY_SEND,
    EARLY_ROUTED_SHARE,
    SMALL_ROWS,
    SMALL_SUM,
    UNKNOWN_SHARE,
    SMALL_BURST,
    DOUBLE_UNITS,
    MISSING_COLUMNS,
) = range(1, len(VIOLATIONS))
ENTRY_COUNT: Final = 64
"""The size of each table of one satellite, which keeps fewer shares than this."""
CHECK_DTYPE: Final = np.dtype(
    [
        # PieceCheck reads or writes these. Times are the node's own.
        ("violation", np.int64),
        ("amount", np.float64),
        ("first_unchecked_step", np.int64),  # The steps in unit_masks whose blocks PieceCheck must look up.
        ("end_unchecked_step", np.int64),
        ("work_end_time", np.float64),
        ("is_held", np.int64),
        ("step_count", np.int64),
        ("function", np.int64),
        ("costs", np.int64),
        ("unit_masks", np.int64),  # The address of the units that each step has computed.
        ("skew_s", np.float64),
        ("burst_time", np.float64),
        ("last_pass", np.int64),  # The address of the pass whose step ends at work_end_time.
        # The satellite's latest shares, in a ring. A key is a hash of a header.
        ("share_count", np.int64),
        ("share_keys", np.int64, ENTRY_COUNT),
        ("ready_times", np.float64, (ENTRY_COUNT, FRAME_COUNT)),
        ("sizes", np.float64, (ENTRY_COUNT, FRAME_COUNT)),
        ("completion_times", np.float64, ENTRY_COUNT),  # True time, of the first of a step's repetitions.
        # The shares that the links have delivered and no step has used. A free entry's key and number are 0.
        ("delivery_count", np.int64),
        ("delivery_keys", np.int64, ENTRY_COUNT),
        ("delivery_numbers", np.int64, ENTRY_COUNT),
        ("copy_counts", np.int64, ENTRY_COUNT),  # A repeated step may use a share's duplicate.
        ("arrival_counts", np.int64, ENTRY_COUNT),
        ("arrivals", np.float64, (ENTRY_COUNT, FRAME_COUNT, 3)),
    ]
)


@compile_inline
def _view_check(address: int) -> Any:
    return view_memory(address, 1, CHECK_DTYPE)[0]


@compile_inline
def _report_violation(check: Any, violation: int, amount: float) -> None:
    if not check.violation:
        check.violation, check.amount = violation, amount


@compile_inline
def _check_time(check: Any, violation: int, time: float, earliest_time: float) -> None:
    if time < earliest_time - TOLERANCE:
        _report_violation(check, violation, earliest_time - time)


@compile_inline
def _hash_header(share: FixedArray) -> int:
    key = 0
    for word in range(HEADER_WORD_COUNT):
        key = (key ^ key >> 29 ^ share[word]) * 0x2545F4914F6CDD1D
    return key | 1


@compile_inline
def _find_key(keys: FixedArray, key: int) -> int:
    index = -1
    for entry in range(ENTRY_COUNT):
        index = entry if keys[entry] == key else index
    return index


@compile_inline
def _view_frames(slot: FixedArray) -> FloatArray:
    """Return [ready times then sizes, frame]."""
    frames: FloatArray = view_memory(get_data_address(slot[-2 * FRAME_COUNT :]), (2, FRAME_COUNT), np.float64)
    return frames


@compile_cached
def _record_share(check: Any, cost: Any, slot: FixedArray) -> None:
    """Check the sizes of the slot's frames, and keep them."""
    frames, key = _view_frames(slot), _hash_header(slot)
    leading_mask, trailing_mask = split_unit_mask(cost, slot[UNIT_MASK])
    row_bytes = cost.row_bytes * get_unit_share(cost, leading_mask | trailing_mask)
    if max(frames[1, 0], 0.0) < row_bytes + cost.preview_bytes - TOLERANCE:
        _report_violation(check, SMALL_ROWS, frames[1, 0])
    sum_bytes = 0.0
    for frame in range(1, FRAME_COUNT):
        sum_bytes += max(frames[1, frame], 0.0)
    if sum_bytes < cost.sum_bytes - TOLERANCE:
        _report_violation(check, SMALL_SUM, sum_bytes)
    previous, index = _find_key(check.share_keys, key), check.share_count % ENTRY_COUNT
    completion_time = frames[0, -1] - check.skew_s
    if previous >= 0:
        completion_time, check.share_keys[previous] = check.completion_times[previous], 0
    check.share_keys[index], check.completion_times[index] = key, completion_time
    check.share_count += 1
    for frame in range(FRAME_COUNT):
        check.ready_times[index, frame], check.sizes[index, frame] = frames[0, frame], frames[1, frame]


@compile_cached
def _check_sent_share(check: Any, slot: FixedArray, metadata_bytes: int) -> None:
    frames, index = _view_frames(slot), _find_key(check.share_keys, _hash_header(slot))
    if index < 0:
        _report_violation(check, UNKNOWN_SHARE, 0.0)
        return
    if metadata_bytes < 8 * HEADER_WORD_COUNT:
        _report_violation(check, SMALL_BURST, 8.0 * HEADER_WORD_COUNT - metadata_bytes)
    for frame in range(FRAME_COUNT):
        if frames[1, frame] != check.sizes[index, frame]:
            _report_violation(check, SMALL_BURST, check.sizes[index, frame] - frames[1, frame])
        _check_time(check, EARLY_SEND, frames[0, frame], check.ready_times[index, frame])


@compile_cached
def check_sent_burst(address: int, slot: bytes, metadata_bytes: int) -> None:
    """Check a burst that the node itself gives to a link. slot is a header, the ready times and the sizes."""
    words = view_memory(get_data_address(slot), len(slot) // 8, np.int64)
    _check_sent_share(_view_check(address), words, metadata_bytes)


@compile_cached
def record_delivery(address: int, sender_address: int, burst: bytes, now: float, is_routed: bool) -> None:
    """Record that a link, or else a route, has delivered a share. A routed one is one piece."""
    check, sender = _view_check(address), _view_check(sender_address)
    words = view_memory(get_data_address(burst), len(burst) // 8, np.int64)
    key = _hash_header(words)
    source = _find_key(sender.share_keys, key)
    if not is_routed:
        check.burst_time = now
    elif source >= 0:
        _check_time(check, EARLY_ROUTED_SHARE, now - check.skew_s, sender.completion_times[source])
    index = _find_key(check.delivery_keys, key)
    check.delivery_count += 1
    if index >= 0:
        check.copy_counts[index] += 1
        check.delivery_numbers[index] = check.delivery_count
        return
    index = check.delivery_numbers.argmin()
    check.copy_counts[index] = 1
    check.delivery_keys[index], check.delivery_numbers[index] = key, check.delivery_count
    if is_routed or source < 0:
        # If the sender has restarted or moved on, only the last piece's time is known.
        write_arrival(check.arrivals[index, 0], now, 1.0 if is_routed else 0.0, 0.0)
        check.arrival_counts[index] = 1
    else:
        offsets, cost = words[-FRAME_COUNT:].view(np.float64), view_memory(check.costs, 1, COST_DTYPE)[0]
        check.arrival_counts[index] = write_burst_arrivals(
            now, offsets, sender.sizes[source], cost.state_bytes, check.arrivals[index]
        )


@compile_cached
def _copy_arrivals(check: Any, share: FixedArray, now: float, is_used: Any, target: FloatArray) -> int:
    """Return their count. The node handles a routed share, which is one piece, before record_delivery."""
    index = _find_key(check.delivery_keys, _hash_header(share))
    if index < 0:
        write_arrival(target[0], now, 1.0, 0.0)
        return 1
    for arrival in range(check.arrival_counts[index]):
        for column in range(3):
            target[arrival, column] = check.arrivals[index, arrival, column]
    check.copy_counts[index] -= int(is_used)
    if not check.copy_counts[index]:
        check.delivery_keys[index] = check.delivery_numbers[index] = 0
    return int(check.arrival_counts[index])


@compile_inline
def _is_preview_right(record: Any) -> bool:
    model, gates = view_model(record), view_gates(record)
    preview = view_slots(record)[STATE_SLOT, HEADER_WORD_COUNT + model.hidden_size :].view(np.float32)
    lowest_chosen, highest_other = np.inf, -np.inf
    for expert in range(model.expert_count - model.shared_expert_count):
        if gates[0, expert] > 0:
            lowest_chosen = min(lowest_chosen, preview[expert])
        else:
            highest_other = max(highest_other, preview[expert])
    return lowest_chosen > highest_other


@compile_cached
def _check_join(check: Any, cost: Any, unit_masks: FixedArray) -> None:
    leading_total = trailing_total = 0
    for unit_mask in unit_masks:
        leading_mask, trailing_mask = split_unit_mask(cost, unit_mask)
        if leading_mask & leading_total or trailing_mask & trailing_total:
            _report_violation(check, DOUBLE_UNITS, 0.0)
        leading_total, trailing_total = leading_total | leading_mask, trailing_total | trailing_mask
    if leading_total != trailing_total:
        _report_violation(check, MISSING_COLUMNS, 0.0)


@compile_cached
def _check_start(
    check: Any, record: Any, position: int, arrivals: FloatArray, borrowed_end_time: float, now: float
) -> None:
    """Accumulate the step's work in the order of its results, each of which needs all the work before it."""
    cost, slots = view_memory(check.costs, record.step + 1, COST_DTYPE)[record.step], view_slots(record)
    if not check.is_held:
        _report_violation(check, NOT_HELD, 0.0)
    _check_time(check, EARLY_START, now, check.work_end_time)
    # Only the wake-up for a burst may time work from the arrival of an earlier frame.
    start_time = max(check.work_end_time if check.burst_time == now else now, borrowed_end_time)
    if cost.is_experts and not _is_preview_right(record):
        for index in range(len(arrivals)):
            start_time = max(start_time, arrivals[index, TIME])
    # The units whose keys and values, and whose other input projections and core, the results so far need.
    kv_mask = core_mask = 0
    output_s = overhead_s = 0.0
    for portion in range(PORTION_COUNT):
        leading_mask, trailing_mask = split_unit_mask(cost, slots[portion, UNIT_MASK])
        # A share has the KV rows of the units whose trailing columns it has. _check_join finds all of them.
        kv_mask, core_mask = kv_mask | trailing_mask, core_mask | leading_mask
        if portion == KEPT:
            core_mask |= trailing_mask
            output_s += get_output_time(cost, leading_mask, trailing_mask, 0.0, 1.0)
            output_s += PIECE_OVERHEAD_S if leading_mask != trailing_mask else 0.0
            end_time = get_core_end_time(cost, kv_mask, core_mask, position, arrivals, start_time)
            _check_time(check, EARLY_END, record.free_time, end_time + output_s)
        elif slots[portion, UNIT_MASK]:
            kv_mask |= leading_mask  # Only kept units can wait for another member's keys and values.
            _record_share(check, cost, slots[portion])
            frames, fraction = _view_frames(slots[portion]), 0.0
            end_time = get_core_end_time(cost, kv_mask, core_mask, position, arrivals, start_time)
            for frame in range(FRAME_COUNT):
                if frame and frames[1, frame] >= 0:
                    previous, fraction = fraction, fraction + frames[1, frame] / cost.state_bytes
                    output_s += get_output_time(cost, leading_mask, trailing_mask, previous, fraction)
                    output_s, overhead_s = output_s + overhead_s, PIECE_OVERHEAD_S
                if fraction > LEADING_FRACTION + TOLERANCE and trailing_mask & ~core_mask:
                    core_mask |= trailing_mask
                    end_time = get_core_end_time(cost, kv_mask, core_mask, position, arrivals, start_time)
                if frames[1, frame] >= 0:
                    _check_time(check, EARLY_FRAME, frames[0, frame], end_time + output_s)
    view_memory(check.unit_masks, record.step + 1, np.int64)[record.step] |= core_mask
    check.work_end_time, check.step_count = record.free_time, check.step_count + 1
    check.first_unchecked_step = min(check.first_unchecked_step, record.step)
    check.end_unchecked_step = max(check.end_unchecked_step, record.step + 1)


@compile_cached
def _check_relay(
    check: Any, cost: Any, slot: FixedArray, own_times: FloatArray, arrivals: FloatArray
) -> None:
    _record_share(check, cost, slot)
    frames, fraction = _view_frames(slot), 0.0
    for frame in range(FRAME_COUNT):
        if frames[1, frame] >= 0:
            fraction += frames[1, frame] / cost.state_bytes if frame else 0.0
            earliest_time = max(own_times[frame], get_relay_time(arrivals, fraction))
            _check_time(check, EARLY_RELAY, frames[0, frame], earliest_time)


def advance_checked_pass(address: int, burst: int, now: float) -> int:
    """Call the pass function, and check the relay, the join and the start that it may have done."""
    record = view_pass(address)
    check, slots, inbox = _view_check(record.wrapper_data), view_slots(record), view_inbox(record)
    step, was_started, written_count = record.step, record.is_step_started, record.written_count
    received_flags, unit_masks = record.received_flags, np.zeros(PORTION_COUNT + INBOX_SIZE, np.int64)
    arrivals = np.empty((INBOX_SIZE * FRAME_COUNT, 3))
    own_times = _view_frames(slots[SHARED])[0].copy()
    for portion in range(PORTION_COUNT):
        unit_masks[portion] = slots[portion, UNIT_MASK]
    status = call_function(check.function, address, burst, now)

    outbox, end_count = view_outbox(record), record.written_count
    if burst and written_count < end_count and outbox[written_count % OUTBOX_SIZE, RELAYED_AUTHOR] >= 0:
        count = _copy_arrivals(
            check, view_memory(burst, HEADER_WORD_COUNT, np.int64), now, np.bool_(False), arrivals
        )
        cost = view_memory(check.costs, step + 1, COST_DTYPE)[step]
        _check_relay(check, cost, outbox[written_count % OUTBOX_SIZE], own_times, arrivals[:count])
    # A join needs all shares. If a burst has come with this call, it was the only missing one.
    is_joined, share_count = record.step > step, int(burst != 0)
    for index in range(INBOX_SIZE):
        share_count += received_flags >> index & 1
    if is_joined:
        _check_time(check, EARLY_JOIN, now, check.work_end_time)
        for index in range(share_count):
            unit_masks[PORTION_COUNT + index] = inbox[index, UNIT_MASK]
            # No step uses a stage's last shares. They must not displace those of a suspended pass.
            entry = _find_key(check.delivery_keys, _hash_header(inbox[index]))
            if entry >= 0 and check.copy_counts[entry] == 1:
                check.delivery_numbers[entry] = 1
        _check_join(check, view_memory(check.costs, step + 1, COST_DTYPE)[step], unit_masks)
    if record.is_step_started and (is_joined or not was_started):
        write_arrival(arrivals[0], now, 1.0, 0.0)  # The input of a pass's first step.
        count, position, end_time = 0, slots[STATE_SLOT, POSITION], -np.inf
        cost = view_memory(check.costs, record.step, COST_DTYPE)[record.step - 1]
        resume_time = -np.inf if check.last_pass == address else check.work_end_time
        for index in range(share_count):
            first, mask = count, inbox[index, UNIT_MASK]
            count += _copy_arrivals(check, inbox[index], now, np.bool_(True), arrivals[count:])
            end_time = max(
                end_time, get_borrowed_end_time(cost, mask, position, arrivals[first], resume_time)
            )
        _check_start(check, record, position, arrivals[: max(count, 1)], end_time, now)
        check.last_pass = address
    for number in range(written_count, end_count):
        _check_sent_share(check, outbox[number % OUTBOX_SIZE], record.metadata_bytes)
    return status
