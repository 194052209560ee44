"""The wait loop's share of the link layer: relayed packets and acknowledgements, if their frames are routine.

These functions only connect the compiled link layer to the compiled physics, as Network and Links do in the
interpreter. Each either handles its event completely, or changes nothing and returns False.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.emulation.transmitter import (
    is_routine_frame,
    send_routine_frame,
    view_counts,
    view_transmitter,
)
from orbitmesh.jit import compile_cached
from orbitmesh.model.arithmetic import compile_inline
from orbitmesh.pointers import view_memory
from orbitmesh.routing.channel_state import (
    MAX_HEADER_BYTES,
    accept_frame,
    add_transmission,
    view_channel,
    write_header,
)
from orbitmesh.routing.frame_format import (
    ACKNOWLEDGEMENT_KIND,
    DATA_KIND,
    MALFORMED,
    REPEATED_FLAG,
    locate_packet,
    view_packet,
)
from orbitmesh.routing.relay import choose_next_channel, find_channel, list_channels, write_relayed_packet
from orbitmesh.runtime.datagram_format import FRAME_KIND, MAX_FRAGMENT_BYTES, PASSIVE_FRAME_KIND
from orbitmesh.runtime.loop_state import DATAGRAM_HEADER_BYTES, find_port, list_ports, send_buffer, view_loop
from orbitmesh.scenario.costs import FRAME_HEADER_BYTES

EARLY_ACKNOWLEDGEMENT_IDLE_S: Final = 0.05
"""On a link that has sent nothing for this long, a satellite that is awake acknowledges at once.
The deadline would cost a wake-up, and the neighbor has more time to read the frame in one of its own."""


@compile_inline
def _find_routine_port(loop: Any, channel: int, now: float, packet_bytes: int, copy_count: int) -> int:
    """Return the index of the channel's port if a frame of packet_bytes charged bytes is routine, or -1."""
    index = find_port(loop, view_channel(channel).neighbor)
    byte_count = FRAME_HEADER_BYTES + MAX_HEADER_BYTES + packet_bytes
    is_routine = index >= 0 and is_routine_frame(
        loop.link_counts, list_ports(loop)[index].transmitter, now, byte_count, copy_count
    )
    return index if is_routine else -1


@compile_inline
def _transmit_buffer(
    loop: Any,
    channel: int,
    port: Any,
    now: float,
    kind: int,
    frame_bytes: int,
    extra_bytes: int,
    copy_count: int,
) -> None:
    byte_count = FRAME_HEADER_BYTES + frame_bytes + extra_bytes
    arrival_time = send_routine_frame(loop.link_counts, port.transmitter, now, byte_count, copy_count)
    view_channel(channel).idle_time = view_transmitter(port.transmitter).idle_time
    send_buffer(loop, port, kind, frame_bytes, arrival_time)


@compile_cached
def handle_frame(address: int, neighbor: int, frame_address: int, size: int, now: float) -> bool:
    """Handle a frame that has only acknowledgements, or a packet to relay."""
    loop, frame = view_loop(address), view_memory(frame_address, size, np.uint8)
    inbound, offset = find_channel(loop.channel_table, neighbor), locate_packet(frame)
    if offset == MALFORMED or not inbound or view_channel(inbound).is_silent:
        return False
    if view_counts(loop.link_counts).has_faults or size + MAX_HEADER_BYTES > MAX_FRAGMENT_BYTES:
        return False
    if not offset:
        if frame[0] != ACKNOWLEDGEMENT_KIND:
            return False  # The reply to a probe must wake its receiver.
        accept_frame(inbound, frame, offset, now)
        return True
    outbound = choose_next_channel(loop.channel_table, frame, offset, now)
    if not outbound:
        return False
    packet = view_packet(frame_address + offset)
    copy_count = 2 if packet.flags & REPEATED_FLAG else 1
    index = _find_routine_port(loop, outbound, now, size + packet.extra_bytes, copy_count)
    if index >= 0 and accept_frame(inbound, frame, offset, now):
        target = loop.buffer + DATAGRAM_HEADER_BYTES
        header_bytes = write_header(outbound, target, DATA_KIND, -1)
        packet_bytes = write_relayed_packet(outbound, frame, offset, target + header_bytes)
        port, frame_bytes = list_ports(loop)[index], header_bytes + packet_bytes
        _transmit_buffer(loop, outbound, port, now, FRAME_KIND, frame_bytes, packet.extra_bytes, copy_count)
        data = view_memory(target + header_bytes, packet_bytes, np.uint8)
        add_transmission(outbound, data, -np.inf, view_channel(outbound).idle_time, now)
    return index >= 0


@compile_cached
def send_acknowledgements(address: int, channel: int, now: float) -> bool:
    """Handle a channel's deadline, unless a retransmission or probe is due."""
    loop = view_loop(address)
    index = _find_routine_port(loop, channel, now, 0, 1)
    if index < 0 or view_channel(channel).retry_deadline <= now:
        return False
    frame_bytes = write_header(channel, loop.buffer + DATAGRAM_HEADER_BYTES, ACKNOWLEDGEMENT_KIND, -1)
    _transmit_buffer(loop, channel, list_ports(loop)[index], now, PASSIVE_FRAME_KIND, frame_bytes, 0, 1)
    return True


@compile_inline
def send_early_acknowledgements(address: int, now: float) -> bool:
    """Return whether any were sent."""
    has_sent = False
    for channel in list_channels(view_loop(address).channel_table):
        state = view_channel(channel)
        if state.acknowledgement_deadline < np.inf and now >= state.idle_time + EARLY_ACKNOWLEDGEMENT_IDLE_S:
            has_sent |= send_acknowledgements(address, channel, now)
    return has_sent
