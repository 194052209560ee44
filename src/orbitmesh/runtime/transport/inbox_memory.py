"""The shared memory of an inbox, and the compiled functions with which senders and the receiver use it.

A frame for a satellite goes into one of its slots, which takes no system call (journal/shared-inboxes.md).
Any other datagram, and a frame that finds no free slot, goes through the inbox's socket. Nobody holds a
lock, because a process may be paused or killed at any instruction. At worst, a killed sender leaks a slot.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import CACHE_LINE_BYTES, copy_memory, get_data_address, view_memory
from orbitmesh.runtime.transport.atomics import fetch_and, fetch_or, load_atomic
from orbitmesh.runtime.transport.datagram_format import (
    FRAME_KIND,
    HEADER_DTYPE,
    MAX_DATAGRAM_BYTES,
    PASSIVE_FRAME_KIND,
)
from orbitmesh.runtime.transport.system_calls import arm_timer, read_descriptor, write_descriptor

WAKE_INTERVAL_S: Final = 2.0**-10
"""Wake times are rounded up to a multiple of this, which counts as lateness. Nearby events of one process
then share a wake-up, and those of all processes a timer interrupt. A power of two is rounded exactly."""
STALE_WAKE_TIME_S: Final = 0.05
"""A sender sets the timer again to a wake time this much earlier than its own, in case the process that
published that time was stopped before it set the timer."""
SLOT_COUNT: Final = 31
"""The flags have two bits for each slot and one for the socket."""
_ALL_SLOTS: Final = (1 << SLOT_COUNT) - 1
_SOCKET_FLAG: Final = 1 << 2 * SLOT_COUNT
_SLOT_BYTES: Final = MAX_DATAGRAM_BYTES + CACHE_LINE_BYTES
"""Not a multiple of the page size, so that the slots' headers use different cache sets."""
_LINK_DTYPE: Final = np.dtype(
    [("neighbor", np.int32), ("delay_s", np.float32), ("seconds_per_byte", np.float32)]
)
_LINK_COUNT: Final = CACHE_LINE_BYTES // _LINK_DTYPE.itemsize
_SLOTS_OFFSET: Final = 2 * CACHE_LINE_BYTES
"""The first cache line has INBOX_DTYPE, and the second the links."""
INBOX_BYTES: Final = _SLOTS_OFFSET + SLOT_COUNT * _SLOT_BYTES
"""Senders take the lowest free slot, so few of these pages ever use memory."""
INBOX_DTYPE: Final = np.dtype(
    [
        # Bit i is set once slot i is filled, and bit SLOT_COUNT + i as soon as a sender has claimed it.
        # _SOCKET_FLAG is set if the socket may have a datagram.
        ("flags", np.int64),
        ("wake_time", np.float64),  # Monotonic. Senders leave the timer alone while it is negative.
        ("uses_slots", np.int64),
        # The descriptors, which all processes inherit.
        ("reader", np.int64),
        ("writer", np.int64),
        ("timer", np.int64),
    ]
)


@compile_inline
def view_inbox(inbox: int) -> Any:
    return view_memory(inbox, 1, INBOX_DTYPE)[0]


@compile_inline
def list_links(inbox: int) -> Any:
    """Return the outgoing links that the receiver has published."""
    return view_memory(inbox + CACHE_LINE_BYTES, _LINK_COUNT, _LINK_DTYPE)


@compile_inline
def locate_datagram(inbox: int, slot: int) -> int:
    """Return the address of the slot's datagram, which follows its size."""
    return inbox + _SLOTS_OFFSET + slot * _SLOT_BYTES + 8


@compile_inline
def get_datagram_bytes(datagram: int) -> int:
    """datagram is a result of locate_datagram."""
    return int(view_memory(datagram - 8, 1, np.int64)[0])


@compile_inline
def view_header(datagram: int) -> Any:
    return view_memory(datagram, 1, HEADER_DTYPE)[0]


@compile_inline
def get_filled_slots(inbox: int) -> int:
    """Return one bit for each slot."""
    return load_atomic(inbox) & _ALL_SLOTS


@compile_inline
def release_slots(inbox: int, slot_bits: int) -> None:
    fetch_and(inbox, ~(slot_bits | slot_bits << SLOT_COUNT))


@compile_cached
def open_slots(inbox: int) -> None:
    """Drop the frames for an earlier process, and have senders use the slots."""
    release_slots(inbox, get_filled_slots(inbox))
    view_inbox(inbox).uses_slots = 1


@compile_inline
def read_socket(inbox: int, target: int) -> int:
    """Move the socket's next datagram to target and return its size, or 0."""
    if not load_atomic(inbox) & _SOCKET_FLAG:
        return 0
    fetch_and(inbox, ~_SOCKET_FLAG)
    size: int = read_descriptor(view_inbox(inbox).reader, target, MAX_DATAGRAM_BYTES)
    if size <= 0:
        return 0
    fetch_or(inbox, _SOCKET_FLAG)
    return size


@compile_inline
def round_wake_time(time: float) -> float:
    return float(np.ceil(time / WAKE_INTERVAL_S) * WAKE_INTERVAL_S)


@compile_cached
def set_wake_time(inbox: int, wake_time: float) -> None:
    """Make the timer readable from wake_time, and not before.

    This overwrites the times of earlier datagrams, so the node must read its inbox afterwards.
    """
    wake_time = view_inbox(inbox).wake_time = round_wake_time(wake_time)
    arm_timer(view_inbox(inbox).timer, wake_time)


@compile_inline
def _fill_slot(inbox: int, datagram: int, size: int) -> bool:
    """Return False if no slot is free."""
    flags = load_atomic(inbox)
    for slot in range(SLOT_COUNT):
        claim = 1 << SLOT_COUNT + slot
        if not flags & claim and not fetch_or(inbox, claim) & claim:
            target = locate_datagram(inbox, slot)
            view_memory(target - 8, 1, np.int64)[0] = size
            copy_memory(target, datagram, size)
            fetch_or(inbox, 1 << slot)
            return True
    return False


@compile_cached
def add_datagram(inbox: int, datagram: bytes, wake_time: float) -> None:
    """Queue datagram unless the inbox is full, and have the node awake at wake_time, unless that is inf."""
    if len(datagram) > MAX_DATAGRAM_BYTES:
        raise ValueError("the size of datagram exceeds MAX_DATAGRAM_BYTES")
    state, address = view_inbox(inbox), get_data_address(datagram)
    header = view_header(address)
    is_frame = (header.kind == FRAME_KIND or header.kind == PASSIVE_FRAME_KIND) and header.fragment_count == 1
    is_queued = is_frame and state.uses_slots != 0 and _fill_slot(inbox, address, len(datagram))
    if not is_queued:
        is_queued = write_descriptor(state.writer, address, len(datagram)) >= 0
        fetch_or(inbox, _SOCKET_FLAG)
    wake_time, published_time = round_wake_time(max(wake_time, 0.0)) if is_queued else 0.0, state.wake_time
    if wake_time < published_time:
        set_wake_time(inbox, wake_time)
    elif 0.0 <= published_time < wake_time - STALE_WAKE_TIME_S < np.inf:
        arm_timer(state.timer, published_time)
