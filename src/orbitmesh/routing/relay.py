"""The ordinary case of relaying, compiled: the next link of a packet's route can take the packet.

Network and a satellite's wait loop both call these functions. Forwarder handles every other case.
"""

import ctypes
from ctypes import c_int64
from typing import Any, Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import copy_memory, get_data_address, view_memory
from orbitmesh.routing.bulk_state import MAX_QUEUED_PACKETS, count_charged_bytes
from orbitmesh.routing.channel_state import WINDOW_SIZE, view_channel
from orbitmesh.routing.frame_format import BULK_FLAG, MULTIPATH_FLAG, view_packet

MAX_FAILED_LINKS: Final = 48
CONGESTED_PACKET_COUNT: Final = 16
"""A link whose bulk queue has this many packets is congested. The window of one copy between neighbors is
smaller (journal/kv-pages.md)."""
BULK_GAP_BYTES: Final = 1024
"""A link stays free for the time of this size before each bulk frame. A small frame that arrives right after
the bulk frame then overtakes it. Without the gap, it would wait for the same frame at every hop."""


class ChannelTable(ctypes.Structure):
    """The channels of a node. A parameter named table is its address."""

    _fields_ = (
        ("node_id", c_int64),
        ("node_count", c_int64),
        ("max_hop_count", c_int64),
        ("channel_count", c_int64),
        ("channels", c_int64),  # The address of the channels' addresses.
        ("search", c_int64),  # The address of the node's SearchState.
    )


_TABLE_DTYPE: Final = np.dtype(ChannelTable)


@compile_inline
def view_table(table: int) -> Any:
    return view_memory(table, 1, _TABLE_DTYPE)[0]


@compile_inline
def list_channels(table: int) -> Any:
    node = view_table(table)
    return view_memory(node.channels, node.channel_count, np.int64)


@compile_inline
def find_channel(table: int, neighbor: int) -> int:
    """Return the address of the channel to neighbor, or 0."""
    for channel in list_channels(table):
        if view_channel(channel).neighbor == neighbor:
            return int(channel)
    return 0


@compile_inline
def is_own_packet(table: int, packet: Any) -> bool:
    node = view_table(table)
    return bool(packet.destination == node.node_id and packet.source < node.node_count)


@compile_inline
def may_relay_packet(table: int, packet: Any) -> bool:
    node = view_table(table)
    return bool(
        packet.destination != node.node_id
        and max(packet.source, packet.destination) < node.node_count
        and packet.hop_count < node.max_hop_count
        and packet.failed_link_count <= MAX_FAILED_LINKS
        and packet.route_length
    )


@compile_inline
def find_usable_channel(table: int, neighbor: int) -> int:
    channel = find_channel(table, neighbor)
    return channel if channel and view_channel(channel).is_usable else 0


@compile_inline
def can_take_packet(state: Any, now: float) -> bool:
    return bool(
        state.is_usable and state.transmission_count < WINDOW_SIZE and now < state.timeout_expiry_time
    )


@compile_cached
def choose_next_channel(table: int, frame: Any, packet_offset: int, now: float) -> int:
    """Return the address of the channel that can send or queue the frame's packet, or 0. Changes nothing."""
    address = get_data_address(frame)
    packet = view_packet(address + packet_offset)
    if not may_relay_packet(table, packet):
        return 0
    channel = find_usable_channel(table, packet.destination)
    if not channel:
        channel = find_channel(table, view_memory(address + len(frame) - 2, 1, np.uint16)[0])
    if not channel:
        return 0
    state = view_channel(channel)
    is_free = can_take_packet(state, now)
    if packet.flags & BULK_FLAG:
        gap_bytes = (state.bulk_packet_count + 1) * BULK_GAP_BYTES
        byte_count = gap_bytes + state.queued_bulk_bytes + count_charged_bytes(address + packet_offset)
        end_time = max(now, state.idle_time) + byte_count * state.seconds_per_byte
        max_count = CONGESTED_PACKET_COUNT if packet.flags & MULTIPATH_FLAG else MAX_QUEUED_PACKETS
        is_free = is_free and state.bulk_packet_count < max_count and end_time <= state.closing_time
    return channel if is_free else 0


@compile_cached
def write_relayed_packet(channel: int, frame: Any, packet_offset: int, target: int) -> int:
    """Write the frame's packet as it leaves on the result of choose_next_channel, and return its size."""
    state, source = view_channel(channel), get_data_address(frame) + packet_offset
    packet = view_packet(source)
    removed_count = packet.route_length if state.neighbor == packet.destination else 1
    size: int = len(frame) - packet_offset - 2 * removed_count
    copy_memory(target, source, size)
    view_packet(target).route_length -= removed_count
    view_packet(target).hop_count += 1
    state.relayed_packets += 1
    return size
