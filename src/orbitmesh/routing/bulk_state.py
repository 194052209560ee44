"""The compiled functions of a channel's queue of bulk packets. BulkQueue and a wait loop both call them."""

from typing import Any, Final

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import free_memory, get_data_address
from orbitmesh.routing.channel_state import TRANSMISSION_SIZE, store_packet, view_channel, view_transmission
from orbitmesh.routing.frame_format import view_packet

MAX_QUEUED_PACKETS: Final = 256
MAX_BULK_BACKLOG_S: Final = 0.0005
"""A relayed bulk packet skips the queue if the link is idle within this time. Consecutive bulk frames
arrive back to back, so without it one small frame between them would queue all that follow."""


@compile_inline
def count_charged_bytes(packet_address: int) -> int:
    packet = view_packet(packet_address)
    return int(packet.payload_bytes + packet.extra_bytes)


@compile_cached
def can_skip_bulk_queue(channel: int, now: float) -> bool:
    state = view_channel(channel)
    return bool(state.idle_time <= now + MAX_BULK_BACKLOG_S and not state.first_bulk_packet)


@compile_cached
def queue_bulk_packet(channel: int, packet: Any) -> bool:
    """Return False if the queue is full."""
    state = view_channel(channel)
    if state.bulk_packet_count >= MAX_QUEUED_PACKETS:
        return False
    address = store_packet(packet)
    if state.first_bulk_packet:
        view_transmission(state.last_bulk_packet).next = address
    else:
        state.first_bulk_packet = address
    state.last_bulk_packet = address
    state.bulk_packet_count += 1
    state.queued_bulk_bytes += count_charged_bytes(get_data_address(packet))
    return True


@compile_cached
def remove_bulk_packet(channel: int) -> None:
    """Free the first packet, which must exist."""
    state = view_channel(channel)
    address = state.first_bulk_packet
    state.first_bulk_packet = view_transmission(address).next
    state.bulk_packet_count -= 1
    state.queued_bulk_bytes -= count_charged_bytes(address + TRANSMISSION_SIZE)
    free_memory(address)
