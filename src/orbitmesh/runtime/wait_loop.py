"""A satellite's wait for its next event, as a compiled loop that also runs the steps of a lent pass.

All processes share this code, and it touches a few kilobytes of their own memory. An interpreted step touches
hundreds of objects, of which every process has a private copy (journal/step-loop.md).
"""

import select
from typing import Any, Final

import numpy as np

from orbitmesh.emulation.burst_timing import time_burst
from orbitmesh.jit import compile_cached
from orbitmesh.model.arithmetic import compile_inline
from orbitmesh.placement.bands.step_timing import FRAME_COUNT
from orbitmesh.pointers import call_function, view_memory
from orbitmesh.protocol.step_loan import CONTINUE, LOAN_HEADER_DTYPE, OUTBOX_SIZE, REJECT
from orbitmesh.runtime.datagram_format import COALESCING_DELAY_S, FRAME_KIND, HEADER_DTYPE, MAX_DATAGRAM_BYTES
from orbitmesh.runtime.lateness import record_lateness
from orbitmesh.runtime.system_calls import (
    add_datagram,
    poll_descriptors,
    read_descriptor,
    read_monotonic_clock,
    set_wake_time,
)
from orbitmesh.scenario.costs import FRAME_HEADER_BYTES

TIMER_DUE: Final = 0
"""Or the lent pass must be returned. A positive result is the size of a datagram in the buffer."""
REMOTE_READABLE: Final = -1
PENDING_COUNT: Final = 8
_HEADER_BYTES: Final = HEADER_DTYPE.itemsize
_POLLIN: Final = select.POLLIN

LINK_DTYPE: Final = np.dtype(
    [
        ("idle_time", np.float64),
        ("reserved_start_time", np.float64),
        ("reserved_end_time", np.float64),
        ("seconds_per_byte", np.float64),
        ("delay_s", np.float64),
        ("expiry_time", np.float64),  # The link is live, with this delay, for frames that arrive before it.
        ("write_descriptor", np.int64),
        ("timer_descriptor", np.int64),
        ("wake_address", np.int64),
    ]
)
LOOP_DTYPE: Final = np.dtype(
    [
        # While a pass is lent, the node's own state. The loan's two links follow the record.
        ("loan", np.int64),
        ("time", np.float64),
        ("lateness_s", np.float64),
        ("lossless_count", np.int64),  # The next frames of bursts that are not lost.
        ("frame_count", np.int64),
        # The process.
        ("node_id", np.int64),
        ("read_descriptor", np.int64),
        ("timer_descriptor", np.int64),
        ("wake_address", np.int64),
        ("remote_descriptor", np.int64),  # -1 on a single host.
        ("clock_origin", np.int64),
        ("time_scale", np.float64),
        ("pause_threshold_s", np.float64),
        ("lateness_counts", np.int64),
        ("buffer", np.int64),
        ("armed_time", np.float64),
        # The bursts that have not arrived yet stay here, so that the interpreter need not see them.
        ("marker", np.int64),
        ("burst_bytes", np.int64),
        ("pending", np.int64),
        ("pending_times", np.float64, PENDING_COUNT),  # inf for a free entry.
    ]
)
_LINKS_OFFSET: Final = LOOP_DTYPE.itemsize


@compile_inline
def _get_wake_time(loop: Any, time: float) -> float:
    origin = view_memory(loop.clock_origin, 1, np.float64)[0]
    return float(origin + time * loop.time_scale + COALESCING_DELAY_S)


@compile_inline
def _copy_words(source: int, target: int, byte_count: int) -> None:
    source_words = view_memory(source, byte_count // 8, np.int64)
    target_words = view_memory(target, byte_count // 8, np.int64)
    for index in range(len(source_words)):
        target_words[index] = source_words[index]


@compile_inline
def _keep_burst(loop: Any, size: int) -> bool:
    """Move the buffer's datagram to a free pending entry if it is a burst."""
    header = view_memory(loop.buffer, 1, HEADER_DTYPE)[0]
    marker = view_memory(loop.buffer + _HEADER_BYTES, 1, np.uint8)[0]
    index = loop.pending_times.argmax()
    is_burst = (
        size == _HEADER_BYTES + loop.burst_bytes and marker == loop.marker and header.kind == FRAME_KIND
    )
    if not (is_burst and header.fragment_count == 1 and loop.pending_times[index] == np.inf):
        return False
    _copy_words(loop.buffer, loop.pending + index * size, size)
    loop.pending_times[index] = header.time
    return True


@compile_cached
def _send_outbox(address: int) -> bool:
    """Send the loan's new shares. Return False at one that would lose a frame or outlast its link's state."""
    loop, links = view_memory(address, 1, LOOP_DTYPE)[0], view_memory(address + _LINKS_OFFSET, 2, LINK_DTYPE)
    loan = view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0]
    share_bytes = loan.burst_bytes - 8 * FRAME_COUNT
    offsets = view_memory(loop.buffer + _HEADER_BYTES + share_bytes, FRAME_COUNT, np.float64)
    while loan.sent_count < loan.written_count:
        index = loan.sent_count % OUTBOX_SIZE
        link, share = (
            links[loan.outbox_sides[index]],
            loan.outbox + index * (loan.burst_bytes + 8 * FRAME_COUNT),
        )
        frames = view_memory(share + share_bytes, (2, FRAME_COUNT), np.float64)
        times, _ = time_burst(
            (link.idle_time, link.reserved_start_time, link.reserved_end_time),
            loop.time,
            link.seconds_per_byte,
            FRAME_HEADER_BYTES + loan.metadata_bytes,
            frames[0],
            frames[1],
            loan.copy_count,
            offsets,
        )
        end_time, frame_count = offsets[-1], 0
        for frame in range(FRAME_COUNT):
            offsets[frame], frame_count = end_time - offsets[frame], frame_count + (frames[1, frame] >= 0)
        if frame_count > loop.lossless_count or end_time + link.delay_s >= link.expiry_time:
            return False
        link.idle_time, link.reserved_start_time, link.reserved_end_time = times
        loop.lossless_count -= frame_count
        loop.frame_count += frame_count * loan.copy_count
        header = view_memory(loop.buffer, 1, HEADER_DTYPE)[0]
        header.kind, header.source, header.fragment_count = FRAME_KIND, loop.node_id, 1
        header.time = max(end_time + link.delay_s, loop.time)
        _copy_words(share, loop.buffer + _HEADER_BYTES, share_bytes)
        datagram = view_memory(loop.buffer, _HEADER_BYTES + loan.burst_bytes, np.uint8)
        inbox = (link.write_descriptor, link.timer_descriptor, link.wake_address)
        add_datagram(inbox, datagram, _get_wake_time(loop, header.time))
        loan.sent_count += 1
    return True


@compile_inline
def _wait_for_timer(loop: Any) -> bool:
    """Sleep, and return whether a packet from another host has ended the sleep."""
    requests = view_memory(loop.buffer, (2, 2), np.int32)  # struct pollfd
    requests[0, 0], requests[1, 0], requests[:, 1] = loop.timer_descriptor, loop.remote_descriptor, _POLLIN
    poll_descriptors(loop.buffer, 2, -1)
    loop.armed_time = np.nan
    return bool(requests[1, 1] != _POLLIN)


@compile_cached
def wait_for_event(address: int, timer_time: float) -> int:
    """Run the lent pass's events before timer_time, and return when the interpreter has something to do."""
    loop = view_memory(address, 1, LOOP_DTYPE)[0]
    loan = view_memory(loop.loan, 1, LOAN_HEADER_DTYPE)[0]
    size = _HEADER_BYTES + loop.burst_bytes
    while True:
        byte_count = read_descriptor(loop.read_descriptor, loop.buffer, MAX_DATAGRAM_BYTES)
        if byte_count > 0:
            if _keep_burst(loop, byte_count):
                continue
            return int(byte_count)
        index = loop.pending_times.argmin()
        burst_time, burst = loop.pending_times[index], loop.pending + index * size
        event_time = min(burst_time, loan.wake_time) if loop.loan else burst_time
        return_time = min(timer_time, loan.deadline) if loop.loan else timer_time
        origin = view_memory(loop.clock_origin, 1, np.float64)[0]
        present = (read_monotonic_clock() - origin) / loop.time_scale
        if min(event_time, return_time) > present:
            wake_time = _get_wake_time(loop, min(event_time, return_time))
            if wake_time != loop.armed_time:
                loop.armed_time = wake_time
                set_wake_time((0, loop.timer_descriptor, loop.wake_address), wake_time)
            elif _wait_for_timer(loop):
                return REMOTE_READABLE
            continue
        is_burst = event_time == burst_time
        is_lent = loop.loan != 0 and present - event_time < loop.pause_threshold_s
        if return_time <= event_time or not (is_lent or is_burst):
            return TIMER_DUE
        time, status = max(loop.time, event_time), REJECT
        if is_burst:
            loop.pending_times[index] = np.inf
        if is_lent:
            status = call_function(loan.function, loop.loan, burst + _HEADER_BYTES if is_burst else 0, time)
        if status == REJECT:
            _copy_words(burst, loop.buffer, size)
            return int(size)
        loop.time, loop.lateness_s = (
            time,
            record_lateness(loop.lateness_counts, loop.lateness_s, present - event_time),
        )
        if not _send_outbox(address) or status != CONTINUE:
            return TIMER_DUE
