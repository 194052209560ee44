"""Moves the frames from other hosts to the inbox, where the wait loop handles them like local ones."""

from typing import Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.runtime.drivers.loop_state import (
    DATAGRAM_HEADER_BYTES,
    read_present,
    view_loop,
    write_datagram,
)
from orbitmesh.runtime.transport.datagram_format import MAX_FRAGMENT_BYTES
from orbitmesh.runtime.transport.host_packets import (
    INVALID_PACKET,
    NO_PACKET,
    PACKET_HEADER_BYTES,
    get_arrival_time,
    receive_packet,
    view_packet_header,
    view_transport,
)
from orbitmesh.runtime.transport.inbox_memory import add_datagram
from orbitmesh.runtime.transport.system_calls import WALL_CLOCK, read_clock

MAX_PACKET_COUNT: Final = 256
"""The loop runs its due events after this many, so that a flood of packets cannot stop it."""


@compile_cached
def receive_remote_frames(address: int) -> bool:
    """Return False at the first packet that is coded or too large, which stays in the transport's buffer."""
    loop = view_loop(address)
    for _ in range(MAX_PACKET_COUNT):
        size = receive_packet(loop.transport)
        if size == NO_PACKET:
            break
        if size == INVALID_PACKET:
            continue
        packet = view_packet_header(loop.transport)
        if packet.symbol_bytes or size > MAX_FRAGMENT_BYTES:
            return False
        kind, source = packet.kind, packet.source
        time = get_arrival_time(loop.transport, read_clock(WALL_CLOCK), read_present(loop), loop.time_scale)
        # The datagram's header replaces the end of the packet's.
        start = view_transport(loop.transport).buffer + PACKET_HEADER_BYTES - DATAGRAM_HEADER_BYTES
        add_datagram(loop.inbox, write_datagram(loop, loop.inbox, start, kind, source, size, time), np.inf)
    return True
