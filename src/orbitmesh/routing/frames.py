"""Routed packets, as objects and as the bytes of frame_format."""

import struct
from array import array
from typing import Final

from orbitmesh.routing import frame_format

BULK_FLAG: Final = frame_format.BULK_FLAG
LAZY_FLAG: Final = frame_format.LAZY_FLAG
REPEATED_FLAG: Final = frame_format.REPEATED_FLAG
SECOND_ATTEMPT_FLAG: Final = frame_format.SECOND_ATTEMPT_FLAG
MULTIPATH_FLAG: Final = frame_format.MULTIPATH_FLAG
HEADER_SIZE: Final[int] = frame_format.PACKET_HEADER_SIZE
PacketHeader = tuple[int, int, int, int, int, int, int, int]
_HEADER: Final = struct.Struct(
    "<" + "".join(field[0].char for field in (frame_format.PACKET_HEADER_DTYPE.fields or {}).values())
)
_pack_header: Final = _HEADER.pack
_unpack_header: Final = _HEADER.unpack_from


class Packet:
    def __init__(
        self,
        source: int,
        destination: int,
        payload: bytes,
        extra_bytes: int,
        is_bulk: bool = False,
        is_lazy: bool = False,
        is_repeated: bool = False,
        route: tuple[int, ...] = (),
        hop_count: int = 0,
        failed_links: tuple[int, ...] = (),
        is_second_attempt: bool = False,
        is_multipath: bool = False,
    ) -> None:
        self.source = source
        self.destination = destination
        self.payload = payload
        """An encoded message. Only the destination decodes it."""
        self.extra_bytes = extra_bytes
        self.is_bulk = is_bulk
        self.is_lazy = is_lazy
        self.is_repeated = is_repeated
        """Whether each hop sends the frame twice, so that one loss needs no retransmission timeout."""
        self.route = route
        """The nodes after the receiver of this frame, ending with the destination."""
        self.hop_count = hop_count
        self.failed_links = failed_links
        """The unusable links of the nodes that have chosen a route for this packet.
        The key of a link from a node to itself stands for all links of that node."""
        self.is_second_attempt = is_second_attempt
        self.is_multipath = is_multipath
        """Whether this bulk packet leaves its route at a congested link, which then counts as failed."""

    def get_charged_bytes(self) -> int:
        return len(self.payload) + self.extra_bytes


def encode_packet(packet: Packet) -> bytes:
    flags = (
        BULK_FLAG * packet.is_bulk
        + LAZY_FLAG * packet.is_lazy
        + REPEATED_FLAG * packet.is_repeated
        + SECOND_ATTEMPT_FLAG * packet.is_second_attempt
        + MULTIPATH_FLAG * packet.is_multipath
    )
    payload, route, links = packet.payload, packet.route, packet.failed_links
    data: bytes = _pack_header(
        packet.source,
        packet.destination,
        len(payload),
        packet.extra_bytes,
        flags,
        packet.hop_count,
        len(route),
        len(links),
    )
    if route or links:
        return b"".join([data, array("I", links).tobytes(), payload, array("H", route[::-1]).tobytes()])
    return data + payload


def decode_packet(data: bytes, offset: int = 0) -> Packet:
    """offset is the result of locate_packet, if data is a frame."""
    header: PacketHeader = _unpack_header(data, offset)
    source, destination, payload_bytes, extra_bytes, flags, hop_count, route_length, link_count = header
    start = offset + HEADER_SIZE + 4 * link_count
    return Packet(
        source,
        destination,
        data[start : start + payload_bytes],
        extra_bytes,
        flags & BULK_FLAG != 0,
        flags & LAZY_FLAG != 0,
        flags & REPEATED_FLAG != 0,
        tuple(array("H", data[start + payload_bytes :]))[::-1] if route_length else (),
        hop_count,
        tuple(array("I", data[offset + HEADER_SIZE : start])) if link_count else (),
        flags & SECOND_ATTEMPT_FLAG != 0,
        flags & MULTIPATH_FLAG != 0,
    )


def get_link_key(a: int, b: int) -> int:
    return a << 16 | b if a < b else b << 16 | a


def get_link_ends(key: int) -> tuple[int, int]:
    return key >> 16, key & 0xFFFF
