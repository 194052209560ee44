"""A satellite's wait for its next event, as a compiled loop that also relays and runs a lent pass's steps.

All processes share this code, and it touches a few kilobytes of their own memory. An interpreted event
touches hundreds of objects, of which every process has a private copy (journal/step-loop.md).
"""

import select
from typing import Any, Final

import numpy as np

from orbitmesh.emulation.transmitter import view_counts
from orbitmesh.jit import compile_cached
from orbitmesh.model.arithmetic import compile_inline
from orbitmesh.pointers import call_function, copy_memory, view_memory
from orbitmesh.protocol.step_loan import CONTINUE, LOAN_HEADER_DTYPE, OUTBOX_SIZE, REJECT
from orbitmesh.routing.relay import find_next_deadline
from orbitmesh.runtime.datagram_format import FRAME_KIND, HEADER_DTYPE, MAX_DATAGRAM_BYTES, PASSIVE_FRAME_KIND
from orbitmesh.runtime.lateness import record_lateness
from orbitmesh.runtime.loan_bursts import reserve_next_burst
from orbitmesh.runtime.loop_relay import handle_frame, send_acknowledgements, send_early_acknowledgements
from orbitmesh.runtime.loop_state import (
    DATAGRAM_HEADER_BYTES,
    SLOT_BYTES,
    SLOT_COUNT,
    find_port,
    get_wake_time,
    list_ports,
    send_buffer,
    view_loop,
)
from orbitmesh.runtime.system_calls import (
    poll_descriptors,
    read_descriptor,
    read_monotonic_clock,
    set_wake_time,
)

TIMER_DUE: Final = 0
"""Or the lent pass must be returned. A positive result is the size of a datagram in the buffer."""
REMOTE_READABLE: Final = -1
DEADLINE_DUE: Final = -2
"""The link layer must handle its deadline in the interpreter."""
_POLLIN: Final = select.POLLIN


@compile_inline
def _read_inbox(loop: Any) -> int:
    """Move waiting frames to slots. Return the size of any other datagram, which is in the buffer, or 0."""
    while True:
        index = loop.slot_times.argmax()
        has_slot = loop.slot_times[index] == np.inf
        target = loop.slots + index * SLOT_BYTES if has_slot else loop.buffer
        size: int = read_descriptor(loop.read_descriptor, target, MAX_DATAGRAM_BYTES)
        if size <= 0:
            return 0
        header = view_memory(target, 1, HEADER_DTYPE)[0]
        is_passive = header.kind == PASSIVE_FRAME_KIND
        if not (has_slot and (header.kind == FRAME_KIND or is_passive) and header.fragment_count == 1):
            copy_memory(loop.buffer, target, size)
            return size
        loop.slot_times[index], loop.slot_sizes[index] = header.time, size
        loop.passive_flags = loop.passive_flags & ~(1 << index) | is_passive << index


@compile_cached
def _send_outbox(address: int) -> bool:
    """Send the loan's new shares. Return False at one that would lose a frame or outlast its link's state."""
    loop = view_loop(address)
    loan, target = view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0], loop.buffer + DATAGRAM_HEADER_BYTES
    while loan.sent_count < loan.written_count:
        index = loan.sent_count % OUTBOX_SIZE
        port_index = find_port(loop, loop.loan_neighbors[loan.outbox_sides[index]])
        if port_index < 0:
            return False
        port = list_ports(loop)[port_index]
        arrival_time = reserve_next_burst(loan, loop.link_counts, port.transmitter, loop.time, 0.0, target)
        if arrival_time == np.inf:
            return False
        send_buffer(loop, port, FRAME_KIND, loan.burst_bytes, arrival_time)
    return True


@compile_inline
def _wait_for_timer(loop: Any) -> bool:
    """Sleep, and return whether a packet from another host has ended the sleep."""
    loop.armed_time = np.nan
    if loop.remote_descriptor < 0:
        read_descriptor(loop.timer_descriptor, loop.buffer, 8)
        return False
    requests = view_memory(loop.buffer, (2, 2), np.int32)  # struct pollfd
    requests[0, 0], requests[1, 0], requests[:, 1] = loop.timer_descriptor, loop.remote_descriptor, _POLLIN
    poll_descriptors(loop.buffer, 2, -1)
    return bool(requests[1, 1] != _POLLIN)


@compile_inline
def _is_burst(loop: Any, frame: int, size: int) -> bool:
    loan = view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0]
    if not loop.loan or view_counts(loop.link_counts).has_faults:
        return False
    return bool(size == loan.burst_bytes and view_memory(frame, 1, np.uint8)[0] == loan.marker)


@compile_inline
def _get_limit_time(loop: Any) -> float:
    return float(min(loop.slot_times[loop.slot_times.argmin()], loop.deadline))


@compile_inline
def _get_next_arrival(loop: Any) -> float:
    """Return the first arrival time of a frame that is not passive."""
    time = np.inf
    for index in range(SLOT_COUNT):
        if not loop.passive_flags >> index & 1:
            time = min(time, loop.slot_times[index])
    return time


@compile_inline
def _run_frame(address: int, index: int, time: float) -> int:
    """Return the status of the loan's function, or the same for a frame of the link layer."""
    loop = view_loop(address)
    slot = loop.slots + index * SLOT_BYTES
    frame, size = slot + DATAGRAM_HEADER_BYTES, loop.slot_sizes[index] - DATAGRAM_HEADER_BYTES
    if _is_burst(loop, frame, size):
        return call_function(view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0].function, loop.loan, frame, time)
    if not handle_frame(address, view_memory(slot, 1, HEADER_DTYPE)[0].source, frame, size, time):
        return REJECT
    loop.deadline, loop.deadline_channel = find_next_deadline(loop.channel_table)
    return CONTINUE


@compile_inline
def _run_events(address: int, timer_time: float, resume_time: float) -> int:
    loop = view_loop(address)
    loan = view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0]
    loop.deadline, loop.deadline_channel = find_next_deadline(loop.channel_table)
    while True:
        size = _read_inbox(loop)
        if size:
            loop.limit_time = -np.inf
            return size
        step_time = loan.wake_time if loop.loan else np.inf
        return_time = min(timer_time, loan.deadline) if loop.loan else timer_time
        origin = view_memory(loop.clock_origin, 1, np.float64)[0]
        present = (read_monotonic_clock() - origin) / loop.time_scale
        next_time = min(_get_next_arrival(loop), step_time, loop.deadline, return_time)
        index = loop.slot_times.argmin()
        frame_time = loop.slot_times[index]
        if min(next_time, frame_time) > present:
            wake_time = get_wake_time(loop, next_time)
            if wake_time == loop.armed_time:
                if _wait_for_timer(loop):
                    loop.limit_time = -np.inf
                    return REMOTE_READABLE
            elif loop.deadline < np.inf and send_early_acknowledgements(address, loop.time):
                loop.deadline, loop.deadline_channel = find_next_deadline(loop.channel_table)
            else:
                loop.armed_time = wake_time
                set_wake_time((0, loop.timer_descriptor, loop.wake_address), wake_time)
            continue
        event_time, loop.limit_time = min(frame_time, step_time, loop.deadline), _get_limit_time(loop)
        if return_time <= event_time:
            return TIMER_DUE
        is_frame = frame_time == event_time != loop.deadline
        is_passive = is_frame and loop.passive_flags >> index & 1 != 0
        time = max(loop.time, event_time)
        if is_passive:
            event_time = min(next_time, present)  # It is not late until it delays another event.
        lateness_s = present - max(event_time, resume_time)
        is_paused, status = lateness_s > loop.pause_threshold_s, CONTINUE
        if is_frame:
            loop.slot_times[index] = np.inf
            status = REJECT if is_paused else _run_frame(address, index, time)
            if status == REJECT:
                copy_memory(loop.buffer, loop.slots + index * SLOT_BYTES, loop.slot_sizes[index])
                view_memory(loop.buffer, 1, HEADER_DTYPE)[0].time = event_time
                loop.limit_time = max(_get_limit_time(loop), event_time)
                return int(loop.slot_sizes[index])
            if is_passive:
                continue
        elif event_time == loop.deadline:
            if is_paused or not send_acknowledgements(address, loop.deadline_channel, time):
                loop.limit_time = frame_time
                return DEADLINE_DUE
            loop.deadline, loop.deadline_channel = find_next_deadline(loop.channel_table)
        elif is_paused:
            return TIMER_DUE
        else:
            status = call_function(loan.function, loop.loan, 0, time)
        loop.time = time
        loop.lateness_s = record_lateness(loop.lateness_counts, loop.lateness_s, lateness_s)
        if loop.loan and (not _send_outbox(address) or status != CONTINUE):
            loop.limit_time = _get_limit_time(loop)
            return TIMER_DUE


@compile_cached
def wait_for_event(
    address: int, timer_time: float, time: float, resume_time: float, lateness_s: float
) -> tuple[int, float, float, float]:
    """Run the loop's own events before timer_time, and return when the interpreter has something to do.

    Returns the reason, the node's new time and lateness_s, and the time up to which the interpreter may run.
    That time is -inf if the interpreter only has to read datagrams, which may not have arrived yet.
    """
    loop = view_loop(address)
    loop.time, loop.lateness_s = time, lateness_s
    result = _run_events(address, timer_time, resume_time)
    return result, loop.time, loop.lateness_s, loop.limit_time
