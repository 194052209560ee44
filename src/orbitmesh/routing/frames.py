"""The wire format of frames, and of the routed packets that they carry."""

from typing import Annotated

import msgspec

NodeId = Annotated[int, msgspec.Meta(ge=0, lt=1 << 16)]
LinkKey = Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]
NonNegative = Annotated[int, msgspec.Meta(ge=0)]


class Packet(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    source: NodeId
    destination: NodeId
    payload: bytes
    """An encoded message. Only the destination decodes it."""
    extra_bytes: int
    is_bulk: bool = False
    is_lazy: bool = False
    is_repeated: bool = False
    """Whether each hop sends the frame twice, so that one loss needs no retransmission timeout."""
    route: tuple[NodeId, ...] = ()
    """The nodes after the receiver of this frame, ending with the destination."""
    hop_count: NonNegative = 0
    failed_links: tuple[LinkKey, ...] = ()
    """The unusable links of the nodes that have chosen a route for this packet.
    The key of a link from a node to itself stands for all links of that node."""
    is_second_attempt: bool = False

    def get_charged_bytes(self) -> int:
        return len(self.payload) + self.extra_bytes


class Frame(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """A data frame, a probe (no packet) or a standalone acknowledgement (no sequence number)."""

    acknowledgements: list[int]
    sequence: NonNegative | None = None
    packet: Packet | None = None


def get_link_key(a: int, b: int) -> int:
    return a << 16 | b if a < b else b << 16 | a


def get_link_ends(key: int) -> tuple[int, int]:
    return key >> 16, key & 0xFFFF


encode_frame = msgspec.msgpack.Encoder().encode
decode_frame = msgspec.msgpack.Decoder(Frame).decode
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError)
