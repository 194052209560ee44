"""Puts the shares of a step loan on their links. A process's wait loop and the simulator both call this."""

from typing import Any

import numpy as np

from orbitmesh.emulation.burst_timing import time_burst
from orbitmesh.emulation.transmitter import (
    find_idle_period,
    get_link_delay,
    is_link_known,
    view_counts,
    view_transmitter,
)
from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.placement.bands.step_timing import FRAME_COUNT
from orbitmesh.pointers import call_function, copy_memory, get_data_address, view_memory
from orbitmesh.protocol.step_loan import LOAN_HEADER_DTYPE, OUTBOX_SIZE
from orbitmesh.scenario.costs import FRAME_HEADER_BYTES


@compile_inline
def _fit_frames(loan: Any, link: Any, ready_times: Any, byte_counts: Any) -> bool:
    """Delay ready_times to the link's idle periods. Return whether one precedes a frame that was sent."""
    time, first_time = -np.inf, np.inf
    for frame in range(FRAME_COUNT):
        if byte_counts[frame] >= 0:
            byte_count = loan.copy_count * (FRAME_HEADER_BYTES + loan.metadata_bytes + byte_counts[frame])
            duration_s = byte_count * link.seconds_per_byte
            ready_times[frame] = find_idle_period(link, max(time, ready_times[frame]), duration_s)
            time, first_time = ready_times[frame] + duration_s, min(first_time, ready_times[frame])
    return bool(first_time < max(link.idle_time, link.reserved_end_time))


@compile_cached
def reserve_next_burst(
    loan: Any, link_counts: int, transmitter: int, time: float, is_late: bool, skew_s: float, target: int
) -> float:
    """Charge the next unsent share to the link, write its burst to target and return its arrival time.

    time is that of the loan's event. With is_late, the node has already run later events, and the burst uses
    the link's idle periods between their frames.

    Return inf, and leave the share to the satellite, if it would lose a frame or outlast its link's state.
    """
    counts, link = view_counts(link_counts), view_transmitter(transmitter)
    share_bytes = loan.burst_bytes - 8 * FRAME_COUNT
    share = loan.outbox + loan.sent_count % OUTBOX_SIZE * (loan.burst_bytes + 8 * FRAME_COUNT)
    frames = view_memory(share + share_bytes, (2, FRAME_COUNT), np.float64)
    offsets = view_memory(target + share_bytes, FRAME_COUNT, np.float64)
    for frame in range(FRAME_COUNT):
        offsets[frame] = frames[0, frame] - skew_s  # time_burst replaces each ready time by an end time.
    is_inserted = is_late and _fit_frames(loan, link, offsets, frames[1])
    link_times = (link.idle_time, link.reserved_start_time, link.reserved_end_time)
    times, _ = time_burst(
        (-np.inf, np.inf, -np.inf) if is_inserted else link_times,
        time,
        link.seconds_per_byte,
        FRAME_HEADER_BYTES + loan.metadata_bytes,
        offsets,
        frames[1],
        loan.copy_count,
        offsets,
    )
    end_time, frame_count = offsets[-1], 0
    for frame in range(FRAME_COUNT):
        offsets[frame], frame_count = end_time - offsets[frame], frame_count + (frames[1, frame] >= 0)
    if frame_count > counts.lossless_count or not is_link_known(link, end_time, end_time):
        return np.inf
    link.history_start_time = max(link.history_start_time, times[2])
    if is_inserted:
        link.idle_time = max(link.idle_time, times[2])
    else:
        link.idle_time, link.reserved_start_time, link.reserved_end_time = times
    counts.lossless_count -= frame_count
    counts.frame_count += frame_count * loan.copy_count
    copy_memory(target, share, share_bytes)
    loan.sent_count += 1
    return float(max(end_time + get_link_delay(link, end_time), time))


@compile_cached
def run_loan_event(address: int, burst: bytes, now: float) -> tuple[int, int, float]:
    """Call the loan's function. Return its status, the side of the next unsent share or -1, and a timer."""
    loan = view_memory(address, 1, LOAN_HEADER_DTYPE)[0]
    status = call_function(loan.function, address, get_data_address(burst) if len(burst) else 0, now)
    side = loan.outbox_sides[loan.sent_count % OUTBOX_SIZE] if loan.sent_count < loan.written_count else -1
    return status, side, min(loan.wake_time, loan.deadline)


@compile_cached
def send_loan_burst(
    address: int, link_counts: int, transmitter: int, time: float, skew_s: float, target: int
) -> tuple[float, int]:
    """Return reserve_next_burst's result for the loan at address, and the next unsent share's side or -1."""
    loan = view_memory(address, 1, LOAN_HEADER_DTYPE)[0]
    arrival_time = reserve_next_burst(loan, link_counts, transmitter, time, False, skew_s, target)
    side = loan.outbox_sides[loan.sent_count % OUTBOX_SIZE] if loan.sent_count < loan.written_count else -1
    return arrival_time, side
