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
from orbitmesh.runtime.datagram_format import FRAME_KIND, HEADER_DTYPE, MAX_DATAGRAM_BYTES
from orbitmesh.runtime.lateness import record_lateness
from orbitmesh.runtime.loan_bursts import reserve_next_burst
from orbitmesh.runtime.loop_relay import handle_frame, send_acknowledgements
from orbitmesh.runtime.loop_state import (
    DATAGRAM_HEADER_BYTES,
    SLOT_BYTES,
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
        if not (has_slot and header.kind == FRAME_KIND and header.fragment_count == 1):
            copy_memory(loop.buffer, target, size)
            return size
        loop.slot_times[index], loop.slot_sizes[index] = header.time, size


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
        send_buffer(loop, port, loan.burst_bytes, arrival_time)
    return True


@compile_inline
def _wait_for_timer(loop: Any) -> bool:
    """Sleep, and return whether a packet from another host has ended the sleep."""
    requests = view_memory(loop.buffer, (2, 2), np.int32)  # struct pollfd
    requests[0, 0], requests[1, 0], requests[:, 1] = loop.timer_descriptor, loop.remote_descriptor, _POLLIN
    poll_descriptors(loop.buffer, 2, -1)
    loop.armed_time = np.nan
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
def _run_events(address: int, timer_time: float, resume_time: float) -> int:
    loop = view_loop(address)
    loan = view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0]
    loop.deadline, channel = find_next_deadline(loop.channel_table)
    while True:
        size = _read_inbox(loop)
        if size:
            loop.limit_time = -np.inf
            return size
        index = loop.slot_times.argmin()
        frame_time, step_time = loop.slot_times[index], loan.wake_time if loop.loan else np.inf
        event_time = min(frame_time, step_time, loop.deadline)
        return_time = min(timer_time, loan.deadline) if loop.loan else timer_time
        origin = view_memory(loop.clock_origin, 1, np.float64)[0]
        present = (read_monotonic_clock() - origin) / loop.time_scale
        if min(event_time, return_time) > present:
            wake_time = get_wake_time(loop, min(event_time, return_time))
            if wake_time != loop.armed_time:
                loop.armed_time = wake_time
                set_wake_time((0, loop.timer_descriptor, loop.wake_address), wake_time)
            elif _wait_for_timer(loop):
                loop.limit_time = -np.inf
                return REMOTE_READABLE
            continue
        loop.limit_time = _get_limit_time(loop)
        if return_time <= event_time:
            return TIMER_DUE
        time, lateness_s = max(loop.time, event_time), present - max(event_time, resume_time)
        is_paused, status = lateness_s > loop.pause_threshold_s, CONTINUE
        if event_time == loop.deadline:
            if is_paused or not send_acknowledgements(address, channel, time):
                loop.limit_time = frame_time
                return DEADLINE_DUE
            loop.deadline, channel = find_next_deadline(loop.channel_table)
        elif event_time == frame_time:
            loop.slot_times[index] = np.inf
            slot, size = loop.slots + index * SLOT_BYTES, loop.slot_sizes[index]
            frame, frame_bytes = slot + DATAGRAM_HEADER_BYTES, size - DATAGRAM_HEADER_BYTES
            if is_paused:
                status = REJECT
            elif _is_burst(loop, frame, frame_bytes):
                status = call_function(loan.function, loop.loan, frame, time)
            elif handle_frame(
                address, view_memory(slot, 1, HEADER_DTYPE)[0].source, frame, frame_bytes, time
            ):
                loop.deadline, channel = find_next_deadline(loop.channel_table)
            else:
                status = REJECT
            if status == REJECT:
                copy_memory(loop.buffer, slot, size)
                loop.limit_time = _get_limit_time(loop)
                return int(size)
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
