"""Carries payloads between the nodes of different hosts, as authenticated UDP packets that fit the MTU.

A payload that needs several packets is RaptorQ-coded (RFC 6330), so that it survives the loss of a few.
There are no connections, acknowledgements or ordering: a lost packet delays no other payload, and the
nodes' own protocols recover a lost payload (journal/host-transport.md).
"""

import contextlib
import ctypes
import mmap
import secrets
import socket
import struct
import time
from functools import cache
from typing import Any, Final

import nacl.bindings
import numba
from nacl import _sodium
from raptorq import Decoder, Encoder  # type: ignore[import-untyped]

from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.pointers import get_address
from orbitmesh.runtime.common.host_clock import HostClock
from orbitmesh.runtime.transport import host_packets

HEADER_BYTES: Final[int] = host_packets.PACKET_HEADER_BYTES
_FIELDS: Final[Any] = host_packets.PACKET_HEADER_DTYPE.fields
_HEADER: Final = struct.Struct(
    f"<{host_packets.TAG_BYTES}x" + "".join(field[0].char for field in list(_FIELDS.values())[1:])
)
IP_AND_UDP_HEADER_BYTES: Final = 28
SYMBOL_ID_BYTES: Final = 4
SYMBOL_ALIGNMENT: Final = 8
OVERHEAD_BYTES: Final = IP_AND_UDP_HEADER_BYTES + HEADER_BYTES + SYMBOL_ID_BYTES
MIN_MTU: Final = 1280
"""Smaller packets are sent without a lookup of the path's MTU, and IP fragments them if it must."""
MAX_MTU: Final = 65_535
SYMBOLS_PER_REPAIR_SYMBOL: Final = 16
MIN_REPAIR_SYMBOL_COUNT: Final = 2
MAX_DECODER_COUNT: Final = 64
IP_MTU: Final = 14
SO_TIMESTAMPNS: Final = 35

Address = tuple[str, int]
Arrival = tuple[int, int, float, bytes]
"""(kind, source, arrival time, payload)"""


def get_path_mtu(address: Address) -> int:
    """Return the MTU of the route to address, or the smaller one that the kernel has discovered."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect(address)
        return min(max(probe.getsockopt(socket.IPPROTO_IP, IP_MTU), MIN_MTU), MAX_MTU)


def get_max_body_bytes(mtu: int) -> int:
    return (mtu - OVERHEAD_BYTES) // SYMBOL_ALIGNMENT * SYMBOL_ALIGNMENT


@cache
def compile_packet_functions() -> tuple[Any, Any, Any]:
    """Return the interpreter's entry points. A launcher calls this before it forks."""
    integer, number = numba.int64, numba.float64
    coding, data = numba.typeof((0, 0, 0)), numba.typeof(b"")  # type: ignore[no-untyped-call]
    return (
        specialize_operation(host_packets.write_packet, *[integer] * 3, number, number, coding, data),
        specialize_operation(host_packets.receive_packet, integer),
        specialize_operation(host_packets.get_arrival_time, integer, number, number, number),
    )


def get_hash_address() -> int:
    """hashlib has no function that compiled code could call."""
    nacl.bindings.sodium_init()
    function = _sodium.ffi.addressof(_sodium.lib, "crypto_generichash_blake2b_salt_personal")
    return int(_sodium.ffi.cast("uintptr_t", function))


def encode_payload(payload: bytes, max_symbol_bytes: int) -> tuple[int, list[bytes]]:
    """Return the symbol size, which is 0 if payload fits one packet, and the body of each packet."""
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
        self._addresses = addresses
        self._key = bytearray(cluster_key)
        self._buffer = mmap.mmap(-1, host_packets.MAX_PACKET_BYTES, mmap.MAP_PRIVATE)
        self._state: Any = host_packets.TransportState(
            udp_socket.fileno(),
            node_id,
            get_hash_address(),
            get_address(self._key),
            len(self._key),
            get_address(self._buffer),
        )
        self.address: Final[int] = ctypes.addressof(self._state)
        self._write_packet, self._receive_packet, self._get_arrival_time = compile_packet_functions()
        self._peers: dict[int, Any] = {}
        self._clock = clock
        self._payload_number = secrets.randbits(32)
        self._decoders: dict[tuple[int, int], Decoder | None] = {}
        """By (source, payload number), oldest first. None marks a payload that is already complete."""

    def get_peer_address(self, node: int) -> int:
        """Return the address of a Peer. Its limit follows the MTU that send_payload last looked up."""
        if node not in self._peers:
            host, port = self._addresses[node]
            address = struct.pack("H", socket.AF_INET) + struct.pack("!H4s8x", port, socket.inet_aton(host))
            self._peers[node] = host_packets.Peer(node, get_max_body_bytes(MIN_MTU), tuple(address))
        return ctypes.addressof(self._peers[node])

    def send_payload(self, kind: int, destination: int, arrival_time: float, payload: bytes) -> None:
        address = self._addresses[destination]
        number = self._payload_number = (self._payload_number + 1) % 2**32
        # An unreachable host or a full buffer loses the payload, as the network may.
        with contextlib.suppress(OSError):
            max_body_bytes = get_max_body_bytes(MIN_MTU)
            if len(payload) > max_body_bytes:
                max_body_bytes = get_max_body_bytes(get_path_mtu(address))
                if destination in self._peers:
                    self._peers[destination].max_payload_bytes = max_body_bytes
            symbol_bytes, bodies = encode_payload(payload, max_body_bytes)
            for body in bodies:
                coding, now = (number, len(payload), symbol_bytes), self._clock.get_time()
                size: int = self._write_packet(
                    self.address, destination, kind, arrival_time, now, coding, body
                )
                self.socket.sendto(self._buffer[:size], address)

    def receive_packet(self) -> Arrival | None:
        """Read one packet if there is one, and return the payload that it completes."""
        body_bytes: int = self._receive_packet(self.address)
        return self.decode_packet() if body_bytes >= 0 else None

    def decode_packet(self) -> Arrival | None:
        """Return the payload that the authenticated packet in the buffer completes."""
        header: tuple[int, int, float, float, int, int, int] = _HEADER.unpack_from(self._buffer)
        kind, source, _, _, number, payload_bytes, symbol_bytes = header
        body = self._buffer[HEADER_BYTES : HEADER_BYTES + self._state.body_bytes]
        payload = (
            self._add_symbol((source, number), payload_bytes, symbol_bytes, body) if symbol_bytes else body
        )
        if payload is None:
            return None
        clock = self._clock
        arrival_time: float = self._get_arrival_time(
            self.address, time.time(), clock.get_time(), clock.time_scale
        )
        return kind, source, arrival_time, payload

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
