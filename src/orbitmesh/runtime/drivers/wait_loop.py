"""A satellite's wait for its next event, as a compiled loop that also relays and runs what the node has lent.

All processes share this code, and it touches a few kilobytes of their own memory. An interpreted event
touches hundreds of objects, of which every process has a private copy (journal/step-loop.md).

A lent pass holds the board, so its steps depend only on its shares. One from a late process keeps its
arrival time, although this node may have run later events, and the pass catches up (journal/late-shares.md).
"""

import select
from typing import Any, Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import allocate_stack, call_function, copy_memory, view_memory
from orbitmesh.protocol.chunk_format import CHUNK_MARKER
from orbitmesh.protocol.step_loan import CONTINUE, LOAN_HEADER_DTYPE, OUTBOX_SIZE, REJECT
from orbitmesh.protocol.stop_loan import call_stop_loan, view_stop_loan
from orbitmesh.routing.route_cache import MAX_TEMPLATE_BYTES, write_routed_packet
from orbitmesh.runtime.common.loan_bursts import reserve_next_burst
from orbitmesh.runtime.drivers.loop_prefetch import prefetch_addresses, record_addresses
from orbitmesh.runtime.drivers.loop_relay import (
    FRAME_REJECTED,
    handle_deadline,
    handle_frame,
    may_lose_frame,
    send_early_acknowledgements,
    send_packet,
)
from orbitmesh.runtime.drivers.loop_remote import receive_remote_frames
from orbitmesh.runtime.drivers.loop_slack import update_deadline
from orbitmesh.runtime.drivers.loop_state import (
    DATAGRAM_HEADER_BYTES,
    find_port,
    get_max_frame_bytes,
    get_wake_time,
    list_ports,
    read_present,
    send_buffer,
    view_loop,
)
from orbitmesh.runtime.host.lateness import count_lateness, update_average_lateness
from orbitmesh.runtime.transport.datagram_format import FRAME_KIND, MAX_FRAGMENT_BYTES, PASSIVE_FRAME_KIND
from orbitmesh.runtime.transport.host_packets import view_transport
from orbitmesh.runtime.transport.inbox_memory import (
    get_datagram_bytes,
    get_filled_slots,
    locate_datagram,
    read_socket,
    release_slots,
    set_wake_time,
    view_header,
    view_inbox,
)
from orbitmesh.runtime.transport.system_calls import poll_descriptors, read_descriptor

TIMER_DUE: Final = 0
"""Or a loan must be returned. A positive result is the size of the buffer's datagram or payload."""
PACKET_RECEIVED: Final = -1
"""The transport's buffer has a packet from another host that the interpreter must decode."""
DEADLINE_DUE: Final = -2
"""The link layer must handle its deadline in the interpreter."""
_POLLIN: Final = select.POLLIN


@compile_inline
def _find_first_frame(inbox: int) -> tuple[int, float, float]:
    """Return the slot and arrival time of the first frame, and the earliest due time of all frames.

    Frames stay in their slots until then, so that the interpreter need not see them.
    """
    slot_bits, slot, first_slot, first_time, due_time = get_filled_slots(inbox), 0, 0, np.inf, np.inf
    while slot_bits >> slot:
        if slot_bits >> slot & 1:
            header = view_header(locate_datagram(inbox, slot))
            if header.time < first_time:
                first_slot, first_time = slot, header.time
            due_time = min(due_time, header.time + header.slack_s)
        slot += 1
    return first_slot, first_time, due_time


@compile_cached
def _send_outbox(address: int, time: float) -> bool:
    """Send the loan's new shares, and return False at the first that the interpreter must send.

    That one would lose a frame, outlast its link's state, or need several datagrams. time is the loan's.
    """
    loop = view_loop(address)
    loan, target = view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0], loop.buffer + DATAGRAM_HEADER_BYTES
    while loan.sent_count < loan.written_count:
        index = loan.sent_count % OUTBOX_SIZE
        port_index = find_port(loop, loop.loan_neighbors[loan.outbox_sides[index]])
        if port_index < 0 or loan.burst_bytes > get_max_frame_bytes(list_ports(loop)[port_index]):
            return False
        port = list_ports(loop)[port_index]
        arrival_time = reserve_next_burst(
            loan, loop.link_counts, port.transmitter, time, time < loop.time, 0.0, target
        )
        if arrival_time == np.inf:
            return False
        send_buffer(loop, port, FRAME_KIND, loan.burst_bytes, arrival_time)
    return True


@compile_cached
def send_loan_shares(address: int, loan: int, lower: int, upper: int, now: float) -> int:
    """Implements Environment.send_loan_shares."""
    loop, header = view_loop(address), view_memory(loan, 1, LOAN_HEADER_DTYPE)[0]
    loop.loan, loop.loan_neighbors[0], loop.loan_neighbors[1], loop.time = loan, lower, upper, now
    sent_count = header.sent_count
    _send_outbox(address, now)
    return int(header.sent_count - sent_count)


@compile_cached
def _send_stop_output(address: int) -> bool:
    """Return False if the stop loan has an output that the interpreter must send."""
    loop = view_loop(address)
    loan = view_stop_loan(loop.stop_loan)
    if loan.output and loan.output_bytes <= MAX_FRAGMENT_BYTES:
        packet = allocate_stack(MAX_TEMPLATE_BYTES + loan.output_bytes)
        channel, size = write_routed_packet(
            loop.route_cache,
            loan.receiver,
            loan.output,
            loan.output_bytes,
            loan.extra_bytes,
            loop.time,
            packet,
        )
        if not channel:
            loop.unrouted_receiver = loan.receiver
        elif send_packet(address, channel, view_memory(packet, size, np.uint8), loop.time):
            loan.output = 0
            update_deadline(loop)
    return not loan.output


@compile_inline
def _wait_for_timer(loop: Any) -> bool:
    """Sleep, and return whether a packet from another host has ended the sleep."""
    loop.armed_time, timer = np.nan, view_inbox(loop.inbox).timer
    memory = allocate_stack(16)
    if not loop.transport:
        read_descriptor(timer, memory, 8)
        return False
    requests = view_memory(memory, (2, 2), np.int32)  # struct pollfd
    requests[0, 0], requests[1, 0], requests[:, 1] = timer, view_transport(loop.transport).descriptor, _POLLIN
    poll_descriptors(memory, 2, -1)
    return bool(requests[1, 1] != _POLLIN)


@compile_inline
def _is_burst(loop: Any, datagram: int) -> bool:
    loan = view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0]
    if not loop.loan or may_lose_frame(loop, view_header(datagram).source):
        return False
    frame, size = datagram + DATAGRAM_HEADER_BYTES, get_datagram_bytes(datagram) - DATAGRAM_HEADER_BYTES
    return bool(size == loan.burst_bytes and view_memory(frame, 1, np.uint8)[0] == loan.marker)


@compile_inline
def _run_pass(loop: Any, burst: int, time: float, present: float) -> int:
    """Call the loan's function. The timeout of a step that starts late counts from the present."""
    loan = view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0]
    previous_deadline = loan.deadline
    status = call_function(loan.function, loop.loan, burst, time)
    if loan.deadline != previous_deadline:
        loan.deadline += present - time
    return status


@compile_inline
def _get_limit_time(loop: Any) -> float:
    return float(min(_find_first_frame(loop.inbox)[1], loop.deadline))


@compile_inline
def _run_frame(address: int, datagram: int, time: float) -> tuple[int, int]:
    """Return the loan function's status or its equivalent, and the size of a payload for the node or 0."""
    loop = view_loop(address)
    frame, size = datagram + DATAGRAM_HEADER_BYTES, get_datagram_bytes(datagram) - DATAGRAM_HEADER_BYTES
    result = handle_frame(address, view_header(datagram).source, frame, size, time)
    if result == FRAME_REJECTED:
        return REJECT, 0
    update_deadline(loop)
    if result > 0 and loop.stop_loan and view_memory(loop.buffer, 1, np.uint8)[0] == CHUNK_MARKER:
        status = call_stop_loan(loop.stop_loan, loop.buffer, result, time)
        if status != REJECT:
            loop.payload_source = -1
            return status, 0
    return CONTINUE, max(result, 0)


@compile_inline
def _run_events(address: int, timer_time: float, resume_time: float) -> int:
    loop = view_loop(address)
    loan = view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0]
    update_deadline(loop)
    is_remote_readable = loop.transport != 0
    while True:
        if is_remote_readable and not receive_remote_frames(address):
            loop.limit_time = -np.inf
            return PACKET_RECEIVED
        is_remote_readable = False
        size = read_socket(loop.inbox, loop.buffer)
        if size:
            loop.limit_time = -np.inf
            return size
        step_time = loan.wake_time if loop.loan else np.inf
        if loop.stop_loan:
            step_time = view_stop_loan(loop.stop_loan).wake_time
        return_time = min(timer_time, loan.deadline) if loop.loan else timer_time
        present = read_present(loop)
        slot, frame_time, frame_due_time = _find_first_frame(loop.inbox)
        due_time = min(frame_due_time, step_time, loop.deadline_due_time, return_time)
        if min(due_time, frame_time, loop.deadline) > present:
            wake_time = get_wake_time(loop, due_time)
            if wake_time == loop.armed_time:
                record_addresses(loop)
                is_remote_readable = _wait_for_timer(loop)
                prefetch_addresses(loop)
            elif loop.deadline < np.inf and send_early_acknowledgements(address, loop.time):
                update_deadline(loop)
            else:
                loop.armed_time = wake_time
                set_wake_time(loop.inbox, wake_time)
            continue
        loop.limit_time = min(frame_time, loop.deadline)
        event_time, datagram = min(loop.limit_time, step_time), locate_datagram(loop.inbox, slot)
        if return_time <= event_time:
            return TIMER_DUE
        is_frame = frame_time == event_time != loop.deadline
        is_passive = is_frame and view_header(datagram).kind == PASSIVE_FRAME_KIND
        is_pass = _is_burst(loop, datagram) if is_frame else loop.loan != 0 and event_time != loop.deadline
        time = max(resume_time if is_pass else loop.time, event_time)
        lateness_s = present - max(due_time, resume_time)  # Negative within the event's slack.
        host_delay_s = lateness_s - max(loop.time - time, 0.0)  # Without the backlog of a late pass.
        is_paused, status, payload_bytes = host_delay_s > loop.pause_threshold_s, CONTINUE, 0
        if is_frame:
            size = get_datagram_bytes(datagram)
            if is_paused:
                status = REJECT
            elif is_pass:
                status = _run_pass(loop, datagram + DATAGRAM_HEADER_BYTES, time, present)
            else:
                status, payload_bytes = _run_frame(address, datagram, time)
            if status == REJECT:
                copy_memory(loop.buffer, datagram, size)
            release_slots(loop.inbox, 1 << slot)
            if status == REJECT:
                if is_passive:  # The interpreter would count the time since its arrival as lateness.
                    view_header(loop.buffer).time = event_time = min(due_time, present)
                loop.limit_time = max(_get_limit_time(loop), event_time)
                return size
            if is_passive and loop.payload_source < 0:
                continue
        elif event_time == loop.deadline:
            if is_paused or not handle_deadline(address, loop.deadline_channel, time):
                loop.limit_time = frame_time
                return DEADLINE_DUE
            update_deadline(loop)
        elif is_paused:
            return TIMER_DUE
        elif loop.stop_loan:
            status = call_stop_loan(loop.stop_loan, 0, 0, time)
        else:
            status = _run_pass(loop, 0, time, present)
        loop.time = max(loop.time, time)
        if lateness_s >= 0:
            count_lateness(loop.lateness_counts, lateness_s)
            loop.lateness_s = update_average_lateness(loop.lateness_s, max(host_delay_s, 0.0))
        is_sent = (
            _send_outbox(address, time) if loop.loan else not loop.stop_loan or _send_stop_output(address)
        )
        if loop.payload_source >= 0 or not is_sent or status != CONTINUE:
            loop.limit_time = _get_limit_time(loop)
            return payload_bytes or TIMER_DUE


@compile_cached
def wait_for_event(
    address: int,
    loan: tuple[int, int, int],
    stop_loan: int,
    timer_time: float,
    time: float,
    resume_time: float,
    lateness_s: float,
) -> tuple[int, int, float, float, float]:
    """Run the loop's own events before timer_time, and return when the interpreter has something to do.

    loan is the result of lend_pass, or has the address 0, and stop_loan is that of lend_stops.

    Returns the reason, payload_source, the node's new time and lateness_s, and the time up to which the
    interpreter may run. That is -inf if it only has to read datagrams, which may not have arrived yet.
    """
    loop = view_loop(address)
    loop.loan, loop.loan_neighbors[0], loop.loan_neighbors[1] = loan
    loop.stop_loan = stop_loan
    loop.time, loop.lateness_s, loop.payload_source = time, lateness_s, -1
    result = _run_events(address, timer_time, resume_time)
    return result, loop.payload_source, loop.time, loop.lateness_s, loop.limit_time
