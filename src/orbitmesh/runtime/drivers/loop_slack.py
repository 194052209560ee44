"""How long after its emulated time a satellite's process may relay a packet that no token waits for.

The only result of a relay is the frame at the next hop, so the host's work may overlap that link's delay. It
then mostly runs in a wake-up that happens anyway (journal/relay-slack.md). The relay keeps its emulated time
and its order among the satellite's events. Its *due time* is that time plus the slack.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import view_memory
from orbitmesh.routing.bulk_state import count_charged_bytes
from orbitmesh.routing.channel_state import ACKNOWLEDGEMENT_DELAY_S, TRANSMISSION_SIZE, view_channel
from orbitmesh.routing.frame_format import LAZY_FLAG, REPEATED_FLAG, locate_packet, view_packet
from orbitmesh.routing.relay import list_channels
from orbitmesh.runtime.transport.inbox_memory import (
    SLOT_COUNT,
    WAKE_INTERVAL_S,
    get_filled_slots,
    list_links,
)

_MAX_SLACK_SLOT_COUNT: Final = SLOT_COUNT // 2
"""Frames keep their slots until they are handled, so a fuller inbox gives no slack."""


@compile_inline
def publish_link(inbox: int, index: int, neighbor: int, delay_s: float, seconds_per_byte: float) -> None:
    """Tell the node's senders about one of its links. Links whose indexes collide replace each other."""
    links = list_links(inbox)
    link = links[index % len(links)]
    if link.neighbor != neighbor or link.delay_s != np.float32(delay_s):
        link.neighbor, link.delay_s, link.seconds_per_byte = neighbor, delay_s, seconds_per_byte


@compile_inline
def _get_packet_slack(inbox: int, neighbor: int, packet: int, time_scale: float) -> float:
    """Return the packet's time from the node of inbox to neighbor, less the rounding of a wake time.

    It is 0 for an unpublished link, and ends before the packet's acknowledgement is due.
    """
    for link in list_links(inbox):
        if link.neighbor == neighbor:
            transit_s = link.delay_s + count_charged_bytes(packet) * link.seconds_per_byte
            slack_s = min(transit_s, ACKNOWLEDGEMENT_DELAY_S) - WAKE_INTERVAL_S / time_scale
            return float(max(slack_s, 0.0))
    return 0.0


@compile_inline
def get_frame_slack(inbox: int, address: int, size: int, time_scale: float) -> float:
    """Return the slack of the frame at address, which is about to enter inbox."""
    offset = locate_packet(view_memory(address, size, np.uint8))
    if offset <= 0 or get_filled_slots(inbox) >> _MAX_SLACK_SLOT_COUNT:
        return 0.0
    packet = view_packet(address + offset)
    if not packet.route_length or packet.flags & (LAZY_FLAG | REPEATED_FLAG) != LAZY_FLAG:
        return 0.0
    next_hop = view_memory(address + size - 2, 1, np.uint16)[0]
    return _get_packet_slack(inbox, next_hop, address + offset, time_scale)


@compile_inline
def update_deadline(loop: Any) -> None:
    """Find the link layer's next acknowledgement, retry or bulk packet, and the earliest due time."""
    loop.deadline = loop.deadline_due_time = np.inf
    for channel in list_channels(loop.channel_table):
        state = view_channel(channel)
        deadline = due_time = min(state.acknowledgement_deadline, state.retry_deadline)
        if state.first_bulk_packet:
            packet = state.first_bulk_packet + TRANSMISSION_SIZE
            slack_s = _get_packet_slack(loop.inbox, state.neighbor, packet, loop.time_scale)
            deadline, due_time = min(deadline, state.idle_time), min(due_time, state.idle_time + slack_s)
        if deadline < loop.deadline:
            loop.deadline, loop.deadline_channel = deadline, channel
        loop.deadline_due_time = min(loop.deadline_due_time, due_time)
