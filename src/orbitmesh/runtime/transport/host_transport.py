"""Carries payloads between the nodes of different hosts, as authenticated UDP packets that fit the MTU.

A payload that needs several packets is RaptorQ-coded (RFC 6330), so that it survives the loss of a few.
There are no connections, acknowledgements or ordering: a lost packet delays no other payload, and the
nodes' own protocols recover a lost payload (journal/host-transport.md).
"""

import contextlib
import hmac
import secrets
import socket
import struct
import time
from hashlib import blake2b
from typing import Final

from raptorq import Decoder, Encoder  # type: ignore[import-untyped]

from orbitmesh.runtime.common.host_clock import HostClock

TAG_BYTES: Final = 16
"""Each packet starts with a keyed hash of its destination and of the rest of the packet."""
HEADER: Final = struct.Struct("<BIddIIH")
"""(kind, source, arrival time, remaining delay, payload number, payload bytes, symbol bytes)

symbol bytes is 0 if the packet holds the whole payload.
"""
IP_AND_UDP_HEADER_BYTES: Final = 28
SYMBOL_ID_BYTES: Final = 4
SYMBOL_ALIGNMENT: Final = 8
OVERHEAD_BYTES: Final = IP_AND_UDP_HEADER_BYTES + TAG_BYTES + HEADER.size + SYMBOL_ID_BYTES
MIN_MTU: Final = 1280
"""Smaller packets are sent without a lookup of the path's MTU, and IP fragments them if it must."""
MAX_MTU: Final = 65_535
SYMBOLS_PER_REPAIR_SYMBOL: Final = 16
MIN_REPAIR_SYMBOL_COUNT: Final = 2
MAX_DECODER_COUNT: Final = 64
IP_MTU: Final = 14
SO_TIMESTAMPNS: Final = 35
TIMESPEC: Final = struct.Struct("ll")
ANCILLARY_BYTES: Final = socket.CMSG_SPACE(TIMESPEC.size)

Address = tuple[str, int]
Arrival = tuple[int, int, float, bytes]
"""(kind, source, arrival time, payload)"""


def get_path_mtu(address: Address) -> int:
    """Return the MTU of the route to address, or the smaller one that the kernel has discovered."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect(address)
        return min(max(probe.getsockopt(socket.IPPROTO_IP, IP_MTU), MIN_MTU), MAX_MTU)


def encode_payload(payload: bytes, mtu: int) -> tuple[int, list[bytes]]:
    """Return the symbol size, which is 0 if payload fits one packet, and the body of each packet."""
    max_symbol_bytes = (mtu - OVERHEAD_BYTES) // SYMBOL_ALIGNMENT * SYMBOL_ALIGNMENT
    if len(payload) <= max_symbol_bytes:
        return 0, [payload]
    symbol_count = -(-len(payload) // max_symbol_bytes)
    symbol_bytes = -(-len(payload) // (symbol_count * SYMBOL_ALIGNMENT)) * SYMBOL_ALIGNMENT
    repair_count = MIN_REPAIR_SYMBOL_COUNT + symbol_count // SYMBOLS_PER_REPAIR_SYMBOL
    return symbol_bytes, Encoder.with_defaults(payload, symbol_bytes).get_encoded_packets(repair_count)


class HostTransport:
    def __init__(
        self,
        node_id: int,
        udp_socket: socket.socket,
        addresses: dict[int, Address],
        cluster_key: bytes,
        clock: HostClock,
    ) -> None:
        """udp_socket is non-blocking, and bound to addresses[node_id]."""
        udp_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket = udp_socket
        self._node_id = node_id
        self._addresses = addresses
        self._cluster_key = cluster_key
        self._clock = clock
        self._payload_number = secrets.randbits(32)
        self._decoders: dict[tuple[int, int], Decoder | None] = {}
        """By (source, payload number), oldest first. None marks a payload that is already complete."""

    def send_payload(self, kind: int, destination: int, arrival_time: float, payload: bytes) -> None:
        address = self._addresses[destination]
        number = self._payload_number = (self._payload_number + 1) % 2**32
        # An unreachable host or a full buffer loses the payload, as the network may.
        with contextlib.suppress(OSError):
            mtu = MIN_MTU if len(payload) + OVERHEAD_BYTES <= MIN_MTU else get_path_mtu(address)
            symbol_bytes, bodies = encode_payload(payload, mtu)
            for body in bodies:
                delay_s = arrival_time - self._clock.get_time()
                header = (kind, self._node_id, arrival_time, delay_s, number, len(payload), symbol_bytes)
                message = HEADER.pack(*header) + body
                self.socket.sendto(self._create_tag(destination, message) + message, address)

    def receive_packet(self) -> Arrival | None:
        """Read one packet if there is one, and return the payload that it completes."""
        try:
            packet, ancillary_data, _, _ = self.socket.recvmsg(MAX_MTU, ANCILLARY_BYTES)
        except BlockingIOError:
            return None
        message = packet[TAG_BYTES:]
        if not hmac.compare_digest(packet[:TAG_BYTES], self._create_tag(self._node_id, message)):
            return None
        header: tuple[int, int, float, float, int, int, int] = HEADER.unpack_from(message)
        kind, source, arrival_time, delay_s, number, payload_bytes, symbol_bytes = header
        payload: bytes | None = message[HEADER.size :]
        if symbol_bytes:
            payload = self._add_symbol((source, number), payload_bytes, symbol_bytes, message[HEADER.size :])
        if payload is None:
            return None
        receive_time = self._get_receive_time(ancillary_data[0][2])
        # The timestamp is wall time, so arrival_time bounds the effect of a step of the wall clock.
        return kind, source, max(receive_time + delay_s, arrival_time), payload

    def _get_receive_time(self, timestamp: bytes) -> float:
        """Return the emulated time at which the kernel queued the packet that has this timestamp."""
        timespec: tuple[int, int] = TIMESPEC.unpack(timestamp)
        age_s = max(time.time() - timespec[0] - timespec[1] * 1e-9, 0.0)
        return self._clock.get_time() - age_s / self._clock.time_scale

    def _add_symbol(
        self, key: tuple[int, int], payload_bytes: int, symbol_bytes: int, symbol: bytes
    ) -> bytes | None:
        if key not in self._decoders:
            if len(self._decoders) >= MAX_DECODER_COUNT:
                del self._decoders[next(iter(self._decoders))]
            self._decoders[key] = Decoder.with_defaults(payload_bytes, symbol_bytes)
        decoder = self._decoders[key]
        payload: bytes | None = None if decoder is None else decoder.decode(symbol)
        if payload is not None:
            self._decoders[key] = None
        return payload

    def _create_tag(self, destination: int, message: bytes) -> bytes:
        salt = destination.to_bytes(4)
        return blake2b(message, key=self._cluster_key, salt=salt, digest_size=TAG_BYTES).digest()
