"""The wire format of frames, and of the routed packets that they carry."""

from typing import Annotated, Final

import msgspec

NodeId = Annotated[int, msgspec.Meta(ge=0, lt=1 << 16)]
LinkKey = Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]
NonNegative = Annotated[int, msgspec.Meta(ge=0)]
PacketFields = tuple[
    NodeId, NodeId, bytes, int, bool, bool, bool, tuple[NodeId, ...], NonNegative, tuple[LinkKey, ...], bool
]
FrameFields = tuple[list[int], NonNegative | None, PacketFields | None]

DECODE_ERRORS: Final = (msgspec.DecodeError, UnicodeDecodeError)
_encode_fields: Final = msgspec.msgpack.Encoder().encode
_decode_fields: Final = msgspec.msgpack.Decoder(FrameFields).decode


class Packet:
    """Not a msgspec struct, whose fields compiled code could read only by name."""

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

    def get_charged_bytes(self) -> int:
        return len(self.payload) + self.extra_bytes

    def get_fields(self) -> PacketFields:
        return (
            self.source,
            self.destination,
            self.payload,
            self.extra_bytes,
            self.is_bulk,
            self.is_lazy,
            self.is_repeated,
            self.route,
            self.hop_count,
            self.failed_links,
            self.is_second_attempt,
        )


class Frame:
    """A data frame, a probe (no packet) or a standalone acknowledgement (no sequence number)."""

    def __init__(self, acknowledgements: list[int], sequence: int | None, packet: Packet | None) -> None:
        self.acknowledgements = acknowledgements
        self.sequence = sequence
        self.packet = packet


def encode_frame(acknowledgements: list[int], sequence: int | None, packet: Packet | None) -> bytes:
    return _encode_fields((acknowledgements, sequence, None if packet is None else packet.get_fields()))


def decode_frame(data: bytes) -> Frame:
    """Raises one of DECODE_ERRORS for malformed data."""
    frame_fields: FrameFields = _decode_fields(data)
    acknowledgements, sequence, fields = frame_fields
    if fields is None:
        return Frame(acknowledgements, sequence, None)
    source, target, payload, extra_bytes, is_bulk, is_lazy, is_repeated, route, hops, links, is_second = (
        fields
    )
    packet = Packet(
        source, target, payload, extra_bytes, is_bulk, is_lazy, is_repeated, route, hops, links, is_second
    )
    return Frame(acknowledgements, sequence, packet)


def get_link_key(a: int, b: int) -> int:
    return a << 16 | b if a < b else b << 16 | a


def get_link_ends(key: int) -> tuple[int, int]:
    return key >> 16, key & 0xFFFF
