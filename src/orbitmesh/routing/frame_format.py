"""The layout of a frame, and the compiled functions that read it.

A frame is a FRAME_HEADER, its acknowledged sequence numbers as uint32 and, in a data frame, a packet.
A packet is a PACKET_HEADER, its failed links as uint32, its payload and its route as uint16. The route is
reversed, so a relay removes the next hop by shortening the packet. Numbers are little-endian and unaligned.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import get_data_address, view_memory

ACKNOWLEDGEMENT_KIND: Final = 0
PROBE_KIND: Final = 1
DATA_KIND: Final = 2
FRAME_HEADER_DTYPE: Final = np.dtype([("kind", "<u1"), ("acknowledgement_count", "<u1"), ("sequence", "<u4")])
FRAME_HEADER_SIZE: Final[int] = FRAME_HEADER_DTYPE.itemsize

BULK_FLAG: Final = 1
LAZY_FLAG: Final = 2
REPEATED_FLAG: Final = 4
SECOND_ATTEMPT_FLAG: Final = 8
MULTIPATH_FLAG: Final = 16
PACKET_HEADER_DTYPE: Final = np.dtype(
    [
        ("source", "<u2"),
        ("destination", "<u2"),
        ("payload_bytes", "<u4"),
        ("extra_bytes", "<i4"),
        ("flags", "<u2"),
        ("hop_count", "<u2"),
        ("route_length", "<u2"),
        ("failed_link_count", "<u2"),
    ]
)
PACKET_HEADER_SIZE: Final[int] = PACKET_HEADER_DTYPE.itemsize
MALFORMED: Final = -1


@compile_inline
def view_packet(address: int) -> Any:
    return view_memory(address, 1, PACKET_HEADER_DTYPE)[0]


@compile_inline
def count_copies(packet: Any) -> int:
    return 2 if packet.flags & REPEATED_FLAG else 1


@compile_inline
def locate_payload(packet_address: int) -> int:
    return int(packet_address + PACKET_HEADER_SIZE + 4 * view_packet(packet_address).failed_link_count)


@compile_cached
def locate_packet(frame: Any) -> int:
    """Return the packet's offset, 0 for a frame without a packet, or MALFORMED if a size is wrong."""
    if len(frame) < FRAME_HEADER_SIZE:
        return MALFORMED
    header = view_memory(get_data_address(frame), 1, FRAME_HEADER_DTYPE)[0]
    offset: int = FRAME_HEADER_SIZE + 4 * header.acknowledgement_count
    if header.kind < DATA_KIND:
        return 0 if len(frame) == offset else MALFORMED
    if header.kind > DATA_KIND or len(frame) < offset + PACKET_HEADER_SIZE:
        return MALFORMED
    packet = view_packet(get_data_address(frame) + offset)
    body_bytes = 4 * packet.failed_link_count + packet.payload_bytes + 2 * packet.route_length
    return offset if len(frame) == offset + PACKET_HEADER_SIZE + body_bytes else MALFORMED
