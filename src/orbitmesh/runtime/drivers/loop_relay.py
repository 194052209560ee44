"""The wait loop's share of the link layer: packets and acknowledgements whose frames are routine.

These functions only connect the compiled link layer to the compiled physics, as Network and Links do in the
interpreter. Each either handles its event completely, or changes nothing and reports that.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.emulation.transmitter import (
    get_link_delay,
    is_routine_frame,
    reserve_routine_frame,
    send_routine_frame,
    view_counts,
    view_transmitter,
)
from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import allocate_stack, copy_memory, get_data_address, view_memory
from orbitmesh.routing.bulk_state import can_skip_bulk_queue, queue_bulk_packet, remove_bulk_packet
from orbitmesh.routing.channel_state import (
    MAX_HEADER_BYTES,
    TRANSMISSION_SIZE,
    accept_frame,
    add_transmission,
    view_channel,
    view_transmission,
    write_header,
)
from orbitmesh.routing.frame_format import (
    ACKNOWLEDGEMENT_KIND,
    BULK_FLAG,
    DATA_KIND,
    MALFORMED,
    count_copies,
    locate_packet,
    locate_payload,
    view_packet,
)
from orbitmesh.routing.relay import (
    BULK_GAP_BYTES,
    can_take_packet,
    choose_next_channel,
    find_channel,
    is_own_packet,
    list_channels,
    write_relayed_packet,
)
from orbitmesh.routing.route_repair import MAX_GROWTH_BYTES, repair_route
from orbitmesh.runtime.drivers.loop_slack import publish_link
from orbitmesh.runtime.drivers.loop_state import (
    DATAGRAM_HEADER_BYTES,
    find_port,
    get_max_frame_bytes,
    list_ports,
    send_buffer,
    view_loop,
)
from orbitmesh.runtime.transport.datagram_format import FRAME_KIND, PASSIVE_FRAME_KIND
from orbitmesh.scenario.costs import FRAME_HEADER_BYTES

FRAME_HANDLED: Final = -1
FRAME_REJECTED: Final = -2
EARLY_ACKNOWLEDGEMENT_IDLE_S: Final = 0.05
"""On a link that has sent nothing for this long, a satellite that is awake acknowledges at once.
The deadline would cost a wake-up, and the neighbor has more time to read the frame in one of its own."""


@compile_inline
def may_lose_frame(loop: Any, neighbor: int) -> bool:
    """Return whether Links must check a frame from neighbor against this node's faults."""
    if not view_counts(loop.link_counts).has_faults:
        return False
    index = find_port(loop, neighbor)
    return bool(index < 0 or view_transmitter(list_ports(loop)[index].transmitter).live_end_time == -np.inf)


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
    state = view_channel(channel)
    state.idle_time = max(state.idle_time, view_transmitter(port.transmitter).idle_time)
    send_buffer(loop, port, kind, frame_bytes, arrival_time)


@compile_inline
def _get_ready_time(state: Any, packet: Any, now: float) -> float:
    gap_s = BULK_GAP_BYTES * state.seconds_per_byte
    return float(max(now, state.idle_time) + gap_s) if packet.flags & BULK_FLAG else now


@compile_inline
def _find_packet_port(loop: Any, channel: int, packet: int, size: int, now: float) -> int:
    """As _find_routine_port, for the packet at an address."""
    header = view_packet(packet)
    ready_time = _get_ready_time(view_channel(channel), header, now)
    index = _find_routine_port(loop, channel, ready_time, size + header.extra_bytes, count_copies(header))
    return (
        index
        if index >= 0 and size + MAX_HEADER_BYTES <= get_max_frame_bytes(list_ports(loop)[index])
        else -1
    )


@compile_cached
def _transmit_packet(
    address: int, channel: int, port_index: int, header_bytes: int, size: int, now: float
) -> None:
    """The loop's buffer has the frame."""
    loop = view_loop(address)
    data = loop.buffer + DATAGRAM_HEADER_BYTES + header_bytes
    packet, port = view_packet(data), list_ports(loop)[port_index]
    state, link, frame_bytes = view_channel(channel), view_transmitter(port.transmitter), header_bytes + size
    if packet.flags & BULK_FLAG:
        byte_count = FRAME_HEADER_BYTES + frame_bytes + packet.extra_bytes
        ready_time = _get_ready_time(state, packet, now)
        end_time, arrival_time = reserve_routine_frame(
            loop.link_counts, port.transmitter, ready_time, byte_count
        )
        state.idle_time = end_time
        send_buffer(loop, port, FRAME_KIND, frame_bytes, arrival_time)
    else:
        _transmit_buffer(
            loop, channel, port, now, FRAME_KIND, frame_bytes, packet.extra_bytes, count_copies(packet)
        )
        end_time = link.idle_time
    publish_link(loop.inbox, port_index, port.neighbor, get_link_delay(link, end_time), link.seconds_per_byte)
    add_transmission(channel, view_memory(data, size, np.uint8), -np.inf, end_time, now)


@compile_cached
def send_packet(address: int, channel: int, packet: Any, now: float) -> bool:
    """Send an encoded packet. For the interpreter, this is one call instead of one for each layer."""
    loop, data = view_loop(address), get_data_address(packet)
    index = _find_packet_port(loop, channel, data, len(packet), now)
    if index < 0 or not can_take_packet(view_channel(channel), now):
        return False
    target = loop.buffer + DATAGRAM_HEADER_BYTES
    header_bytes = write_header(channel, target, DATA_KIND, -1)
    copy_memory(target + header_bytes, data, len(packet))
    _transmit_packet(address, channel, index, header_bytes, len(packet), now)
    return True


@compile_cached
def _relay_packet(
    address: int, inbound: int, outbound: int, frame: Any, offset: int, now: float, is_rerouted: bool
) -> int:
    """Return FRAME_HANDLED or FRAME_REJECTED."""
    loop, data = view_loop(address), get_data_address(frame) + offset
    index = _find_packet_port(loop, outbound, data, len(frame), now)
    if index < 0:
        return FRAME_REJECTED
    if accept_frame(inbound, frame, offset, now):
        view_channel(outbound).rerouted_packets += is_rerouted
        if view_packet(data).flags & BULK_FLAG and not can_skip_bulk_queue(outbound, now):
            packet_bytes = write_relayed_packet(outbound, frame, offset, loop.buffer)
            queue_bulk_packet(outbound, view_memory(loop.buffer, packet_bytes, np.uint8))
            return FRAME_HANDLED
        target = loop.buffer + DATAGRAM_HEADER_BYTES
        header_bytes = write_header(outbound, target, DATA_KIND, -1)
        packet_bytes = write_relayed_packet(outbound, frame, offset, target + header_bytes)
        _transmit_packet(address, outbound, index, header_bytes, packet_bytes, now)
    return FRAME_HANDLED


@compile_cached
def _relay_repaired_packet(address: int, inbound: int, frame: Any, offset: int, now: float) -> int:
    table, target = view_loop(address).channel_table, allocate_stack(len(frame) + MAX_GROWTH_BYTES)
    copy = view_memory(target, repair_route(table, frame, offset, now, target), np.uint8)
    outbound = choose_next_channel(table, copy, offset, now) if len(copy) else 0
    return _relay_packet(address, inbound, outbound, copy, offset, now, True) if outbound else FRAME_REJECTED


@compile_cached
def handle_frame(address: int, neighbor: int, frame_address: int, size: int, now: float) -> int:
    """Return FRAME_HANDLED, FRAME_REJECTED or the size of a payload for this node.

    That payload is then in the loop's buffer, and its sender in payload_source.
    """
    loop, frame = view_loop(address), view_memory(frame_address, size, np.uint8)
    inbound, offset = find_channel(loop.channel_table, neighbor), locate_packet(frame)
    if offset == MALFORMED or not inbound or view_channel(inbound).is_silent:
        return FRAME_REJECTED
    if may_lose_frame(loop, neighbor):
        return FRAME_REJECTED
    if not offset:
        if frame[0] != ACKNOWLEDGEMENT_KIND:
            return FRAME_REJECTED  # The reply to a probe must wake its receiver.
        accept_frame(inbound, frame, offset, now)
        return FRAME_HANDLED
    packet = view_packet(frame_address + offset)
    if is_own_packet(loop.channel_table, packet):
        if not accept_frame(inbound, frame, offset, now):
            return FRAME_HANDLED
        loop.payload_source = packet.source
        copy_memory(loop.buffer, locate_payload(frame_address + offset), packet.payload_bytes)
        return int(packet.payload_bytes)
    outbound = choose_next_channel(loop.channel_table, frame, offset, now)
    if outbound:
        return _relay_packet(address, inbound, outbound, frame, offset, now, False)
    return _relay_repaired_packet(address, inbound, frame, offset, now)


@compile_cached
def _send_acknowledgements(address: int, channel: int, now: float) -> bool:
    """Do nothing if a retransmission or probe is due."""
    loop = view_loop(address)
    index = _find_routine_port(loop, channel, now, 0, 1)
    if index < 0 or view_channel(channel).retry_deadline <= now:
        return False
    frame_bytes = write_header(channel, loop.buffer + DATAGRAM_HEADER_BYTES, ACKNOWLEDGEMENT_KIND, -1)
    _transmit_buffer(loop, channel, list_ports(loop)[index], now, PASSIVE_FRAME_KIND, frame_bytes, 0, 1)
    return True


@compile_cached
def handle_deadline(address: int, channel: int, now: float) -> bool:
    """Send the channel's next bulk packet if that is due, or else its acknowledgements."""
    state = view_channel(channel)
    if not (state.first_bulk_packet and state.idle_time <= now):
        return _send_acknowledgements(address, channel, now)
    size = view_transmission(state.first_bulk_packet).packet_bytes
    is_sent = send_packet(
        address, channel, view_memory(state.first_bulk_packet + TRANSMISSION_SIZE, size, np.uint8), now
    )
    if is_sent:
        remove_bulk_packet(channel)
    return is_sent


@compile_inline
def send_early_acknowledgements(address: int, now: float) -> bool:
    """Return whether any were sent."""
    has_sent = False
    for channel in list_channels(view_loop(address).channel_table):
        state = view_channel(channel)
        if state.acknowledgement_deadline < np.inf and now >= state.idle_time + EARLY_ACKNOWLEDGEMENT_IDLE_S:
            has_sent |= _send_acknowledgements(address, channel, now)
    return has_sent
