"""The link layer's state for one neighbor, and the compiled functions that every frame passes through.

Channel calls them from the interpreter, and a satellite's wait loop calls them for the packets that it relays
(journal/compiled-relay.md). They perform no I/O. A parameter named channel is the address of a ChannelState.
"""

import ctypes
import math
from ctypes import c_double, c_int64
from typing import Any, Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import allocate_memory, copy_memory, free_memory, get_data_address, view_memory
from orbitmesh.routing.frame_format import (
    ACKNOWLEDGEMENT_KIND,
    DATA_KIND,
    FRAME_HEADER_DTYPE,
    FRAME_HEADER_SIZE,
    LAZY_FLAG,
    REPEATED_FLAG,
    view_packet,
)

ACKNOWLEDGEMENT_DELAY_S: Final = 0.015
MAX_PENDING_ACKNOWLEDGEMENTS: Final = 64
MAX_HEADER_BYTES: Final = FRAME_HEADER_SIZE + 4 * MAX_PENDING_ACKNOWLEDGEMENTS
WINDOW_SIZE: Final = 1024
"""The most unacknowledged frames, and the range of sequence numbers in which duplicates are recognized."""
MAX_FALSE_SILENCE_S: Final = 2.0
"""A longer silence was an outage and not a slow host, so it must not delay the next detection."""
MIN_EXCESS_DELAY_S: Final = 0.003
MAX_EXCESS_DELAY_S: Final = 1.0
EXCESS_DELAY_DECAY_S: Final = 4.0
"""Timeouts grow by the longest recent wait for an overdue acknowledgement. With fixed timeouts, a slow
host makes live neighbors look silent, and the rerouted duplicates keep it slow (journal/host-cost.md)."""
_free: Final = ctypes.CDLL(None).free


class Transmission(ctypes.Structure):
    """An unacknowledged frame or a queued bulk packet, in memory from malloc. Its packet follows it."""

    _fields_ = (
        ("next", c_int64),
        ("sequence", c_int64),
        ("packet_bytes", c_int64),
        ("attempt_count", c_int64),  # 0 once it is given up.
        ("ready_time", c_double),  # The packet must not enter any link before this time.
        ("start_time", c_double),
        ("deadline", c_double),
    )


class ChannelState(ctypes.Structure):
    _fields_ = (
        ("acknowledgement_deadline", c_double),
        ("retry_deadline", c_double),  # Of the next retransmission or, while is_silent, of the next probe.
        ("neighbor", c_int64),
        ("idle_time", c_double),  # When the last queued frame has left, not counting a reserved one.
        ("is_silent", c_int64),
        ("is_usable", c_int64),
        # Sending.
        ("sequence", c_int64),
        ("first_transmission", c_int64),
        ("last_transmission", c_int64),
        ("transmission_count", c_int64),
        ("timeout_s", c_double),
        ("timeout_expiry_time", c_double),  # timeout_s follows the link's delay, so it must be renewed.
        ("lazy_delay_s", c_double),
        ("excess_delay_s", c_double),
        ("excess_time", c_double),
        ("last_acknowledged_time", c_double),
        ("silence_start_time", c_double),
        # Bulk packets.
        ("first_bulk_packet", c_int64),
        ("last_bulk_packet", c_int64),
        ("bulk_packet_count", c_int64),
        ("queued_bulk_bytes", c_int64),
        ("seconds_per_byte", c_double),
        ("closing_time", c_double),  # A lower bound of the time from which the link takes no new packet.
        # Counters.
        ("sent_frames", c_int64),
        ("acknowledgement_frames", c_int64),
        ("duplicate_frames", c_int64),
        ("relayed_packets", c_int64),
        ("rerouted_packets", c_int64),
        # Receiving.
        ("highest_sequence", c_int64),
        ("pending_count", c_int64),
        ("received_bits", ctypes.c_uint8 * (WINDOW_SIZE // 8)),  # By sequence number modulo WINDOW_SIZE.
        ("pending_acknowledgements", ctypes.c_uint32 * MAX_PENDING_ACKNOWLEDGEMENTS),
    )

    first_transmission: int
    first_bulk_packet: int

    def __del__(self) -> None:
        for address in (self.first_transmission, self.first_bulk_packet):
            while address:
                next_address = Transmission.from_address(address).next
                _free(ctypes.c_void_p(address))
                address = next_address


_CHANNEL_DTYPE: Final = np.dtype(ChannelState)
_TRANSMISSION_DTYPE: Final = np.dtype(Transmission)
TRANSMISSION_SIZE: Final = ctypes.sizeof(Transmission)


def read_packet(address: int) -> bytes:
    """address is that of a Transmission."""
    return ctypes.string_at(address + TRANSMISSION_SIZE, Transmission.from_address(address).packet_bytes)


@compile_inline
def view_channel(channel: int) -> Any:
    return view_memory(channel, 1, _CHANNEL_DTYPE)[0]


@compile_inline
def view_transmission(address: int) -> Any:
    return view_memory(address, 1, _TRANSMISSION_DTYPE)[0]


@compile_inline
def store_packet(packet: Any) -> int:
    """Return the address of a new Transmission that has the packet and no successor."""
    address = allocate_memory(TRANSMISSION_SIZE + len(packet))
    if not address:
        raise MemoryError("no memory for a packet of the link layer")
    copy_memory(address + TRANSMISSION_SIZE, get_data_address(packet), len(packet))
    view_transmission(address).next, view_transmission(address).packet_bytes = 0, len(packet)
    return address


@compile_cached
def get_excess_delay(channel: int, now: float) -> float:
    state = view_channel(channel)
    if state.excess_delay_s == 0:
        return 0.0
    excess_s: float = state.excess_delay_s * math.exp((state.excess_time - now) / EXCESS_DELAY_DECAY_S)
    if excess_s < MIN_EXCESS_DELAY_S:
        state.excess_delay_s = 0.0
    return excess_s


@compile_inline
def _record_overdue_wait(channel: int, start_time: float, now: float) -> None:
    state = view_channel(channel)
    state.excess_delay_s = max(get_excess_delay(channel, now), min(now - start_time, MAX_EXCESS_DELAY_S))
    state.excess_time = now


@compile_cached
def remove_finished(channel: int) -> None:
    """Free the transmissions whose attempt_count is 0, and set retry_deadline from the others."""
    state = view_channel(channel)
    address = state.first_transmission
    state.first_transmission = state.last_transmission = state.transmission_count = 0
    state.retry_deadline = np.inf
    while address:
        next_address = view_transmission(address).next
        if view_transmission(address).attempt_count:
            _append_transmission(state, address)
        else:
            free_memory(address)
        address = next_address


@compile_inline
def _append_transmission(state: Any, address: int) -> None:
    if state.last_transmission:
        view_transmission(state.last_transmission).next = address
    else:
        state.first_transmission = address
    view_transmission(address).next = 0
    state.last_transmission = address
    state.transmission_count += 1
    state.retry_deadline = min(state.retry_deadline, view_transmission(address).deadline)


@compile_inline
def _apply_acknowledgements(channel: int, sequences: Any, now: float) -> None:
    """A frame before an acknowledged one was probably lost, so its retransmission waits for no slow host."""
    state = view_channel(channel)
    address = skipped_address = state.first_transmission
    while address:
        transmission = view_transmission(address)
        if transmission.sequence in sequences:
            if transmission.attempt_count > 1:
                _record_overdue_wait(channel, transmission.start_time, now)
            transmission.attempt_count = 0
            while skipped_address != address:
                skipped = view_transmission(skipped_address)
                skipped.deadline = min(skipped.deadline, max(skipped.start_time, now) + state.timeout_s)
                skipped_address = skipped.next
        address = transmission.next
    if state.is_silent and now - state.silence_start_time < MAX_FALSE_SILENCE_S:
        _record_overdue_wait(channel, state.silence_start_time, now)
    state.last_acknowledged_time, state.is_silent = now, 0
    remove_finished(channel)


@compile_inline
def _add_sequence(state: Any, sequence: int) -> bool:
    """Return whether sequence is new. Senders start at random, so one outside the window is a restart."""
    bits, advance = state.received_bits, sequence - state.highest_sequence
    if not -WINDOW_SIZE < advance <= 0:
        for number in range(sequence - (advance if 0 < advance < WINDOW_SIZE else WINDOW_SIZE), sequence):
            bits[(number + 1) % WINDOW_SIZE // 8] &= ~(1 << (number + 1) % 8)
        state.highest_sequence = sequence
    index, bit = sequence % WINDOW_SIZE // 8, 1 << sequence % 8
    is_new = bits[index] & bit == 0
    bits[index] |= bit
    return bool(is_new)


@compile_cached
def accept_frame(channel: int, frame: Any, packet_offset: int, now: float) -> bool:
    """Apply a frame's acknowledgements and schedule its own. Return whether it has a new packet.

    packet_offset is the result of locate_packet, and not MALFORMED.
    """
    state, address = view_channel(channel), get_data_address(frame)
    header = view_memory(address, 1, FRAME_HEADER_DTYPE)[0]
    if header.acknowledgement_count:
        sequences = view_memory(address + FRAME_HEADER_SIZE, header.acknowledgement_count, np.uint32)
        _apply_acknowledgements(channel, sequences, now)
    if header.kind == ACKNOWLEDGEMENT_KIND:
        return False
    is_new = _add_sequence(state, header.sequence)
    state.duplicate_frames += not is_new
    if state.pending_count < MAX_PENDING_ACKNOWLEDGEMENTS:
        state.pending_acknowledgements[state.pending_count] = header.sequence
        state.pending_count += 1
    deadline = now
    if packet_offset and state.pending_count < MAX_PENDING_ACKNOWLEDGEMENTS and not state.is_silent:
        flags = view_packet(address + packet_offset).flags
        if is_new or flags & REPEATED_FLAG:
            deadline += ACKNOWLEDGEMENT_DELAY_S + (state.lazy_delay_s if flags & LAZY_FLAG else 0.0)
    state.acknowledgement_deadline = min(state.acknowledgement_deadline, deadline)
    return is_new and packet_offset > 0


@compile_cached
def write_header(channel: int, target: int, kind: int, sequence: int) -> int:
    """Write a frame's header with all pending acknowledgements, and return its size.

    A negative sequence stands for the next number.
    """
    state, header = view_channel(channel), view_memory(target, 1, FRAME_HEADER_DTYPE)[0]
    if sequence < 0:
        sequence = state.sequence = (state.sequence + (kind != ACKNOWLEDGEMENT_KIND)) % 2**32
    state.sent_frames += kind == DATA_KIND
    state.acknowledgement_frames += kind == ACKNOWLEDGEMENT_KIND
    count: int = state.pending_count
    header.kind, header.acknowledgement_count, header.sequence = kind, count, sequence
    sequences = view_memory(target + FRAME_HEADER_SIZE, count, np.uint32)
    for index in range(count):
        sequences[index] = state.pending_acknowledgements[index]
    state.pending_count, state.acknowledgement_deadline = 0, np.inf
    return FRAME_HEADER_SIZE + 4 * count


@compile_cached
def add_transmission(channel: int, packet: Any, ready_time: float, end_time: float, now: float) -> None:
    """Keep the packet of the newest frame, whose last bit leaves at end_time, until it is acknowledged."""
    state, address = view_channel(channel), store_packet(packet)
    is_lazy = view_packet(address + TRANSMISSION_SIZE).flags & LAZY_FLAG
    transmission = view_transmission(address)
    transmission.sequence = state.sequence
    transmission.attempt_count, transmission.ready_time = 1, ready_time
    transmission.start_time = end_time + (state.lazy_delay_s if is_lazy else 0.0)
    transmission.deadline = transmission.start_time + state.timeout_s + get_excess_delay(channel, now)
    _append_transmission(state, address)
