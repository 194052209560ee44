"""The datagram format between node processes: authentication, arrival times and fragmentation."""

import contextlib
import hmac
import secrets
import select
import socket
import struct
from dataclasses import dataclass, field
from hashlib import blake2b
from typing import Final

from orbitmesh.runtime.host_clock import HostClock

FRAME_KIND: Final = 0
TERRESTRIAL_KIND: Final = 1
FAULT_NOTICE_KIND: Final = 2
TAG_BYTES: Final = 16
MAX_FRAGMENT_BYTES: Final = 60_000
MAX_DATAGRAM_BYTES: Final = 65_536
MAX_PARTIAL_PAYLOAD_COUNT: Final = 64
HEADER: Final = struct.Struct(f"<{TAG_BYTES}sBIdIHH")
"""(tag, kind, source, time, payload number, fragment index, fragment count)

Within a host, tag is the host's token and time is the arrival time. Between hosts, tag is a keyed hash
of the destination and the rest of the datagram, and time is the remaining delay.
"""
HEADER_BYTES: Final = HEADER.size
_pack_header: Final = HEADER.pack
_unpack_header: Final = HEADER.unpack_from
_compare_tags: Final = hmac.compare_digest

Address = tuple[str, int]
Arrival = tuple[int, int, float, bytes]
"""(kind, source, arrival time, payload)"""


@dataclass(frozen=True)
class AddressBook:
    addresses: dict[int, Address]
    local_nodes: frozenset[int]
    cluster_key: bytes | None
    host_token: bytes = field(default_factory=lambda: secrets.token_bytes(TAG_BYTES))
    """A secret of this launch that never leaves the host, and so needs no hash per datagram."""


class DatagramEndpoint:
    def __init__(self, node_id: int, udp_socket: socket.socket, book: AddressBook, clock: HostClock) -> None:
        self.socket = udp_socket
        self._poller = select.poll()
        self._poller.register(udp_socket, select.POLLIN)
        self._buffer = memoryview(bytearray(MAX_DATAGRAM_BYTES))
        self._node_id = node_id
        self._book = book
        self._clock = clock
        self._payload_number = secrets.randbits(32)
        self._partial_payloads: dict[tuple[int, int], dict[int, bytes]] = {}

    def send_payload(self, kind: int, destination: int, time: float, payload: bytes) -> None:
        book = self._book
        if len(payload) <= MAX_FRAGMENT_BYTES and destination in book.local_nodes:
            header = _pack_header(book.host_token, kind, self._node_id, time, 0, 0, 1)
            try:  # noqa: SIM105 (contextlib.suppress costs a microsecond per frame)
                self.socket.sendto(header + payload, book.addresses[destination])
            except BlockingIOError:
                pass
        else:
            self._send_fragments(kind, destination, time, payload)

    def has_datagram(self) -> bool:
        """Return whether a datagram is waiting, which costs less than a BlockingIOError."""
        return len(self._poller.poll(0)) > 0

    def receive_datagram(self) -> Arrival | None:
        """Read one datagram, and return the payload that it completes. May raise BlockingIOError."""
        size = self.socket.recv_into(self._buffer)
        if size < HEADER_BYTES:
            return None
        tag, kind, source, time, number, index, count = _unpack_header(self._buffer)
        if not _compare_tags(tag, self._book.host_token):
            if not self._book.cluster_key or not _compare_tags(
                tag, self._create_tag(self._node_id, self._buffer[TAG_BYTES:size].tobytes())
            ):
                return None
            time += self._clock.get_time()
        body = self._buffer[HEADER_BYTES:size].tobytes()
        if count == 1:
            return kind, source, time, body
        fragments = self._partial_payloads.setdefault((source, number), {})
        fragments[index] = body
        if len(fragments) == count:
            del self._partial_payloads[source, number]
            return kind, source, time, b"".join(fragments[index] for index in range(count))
        if len(self._partial_payloads) > MAX_PARTIAL_PAYLOAD_COUNT:
            del self._partial_payloads[next(iter(self._partial_payloads))]
        return None

    def discard_datagrams(self) -> None:
        """Drop what was sent to this node while it had no process."""
        with contextlib.suppress(BlockingIOError):
            while True:
                self.socket.recv(1)

    def _send_fragments(self, kind: int, destination: int, time: float, payload: bytes) -> None:
        is_local = destination in self._book.local_nodes
        self._payload_number = (self._payload_number + 1) % 2**32
        offsets = range(0, len(payload) or 1, MAX_FRAGMENT_BYTES)
        for index, offset in enumerate(offsets):
            header_time = time if is_local else time - self._clock.get_time()
            header = _pack_header(
                b"", kind, self._node_id, header_time, self._payload_number, index, len(offsets)
            )
            body = header[TAG_BYTES:] + payload[offset : offset + MAX_FRAGMENT_BYTES]
            tag = self._book.host_token if is_local else self._create_tag(destination, body)
            # An unreachable host or a full buffer loses the datagram, as the network may.
            with contextlib.suppress(OSError):
                self.socket.sendto(tag + body, self._book.addresses[destination])

    def _create_tag(self, destination: int, body: bytes) -> bytes:
        assert self._book.cluster_key is not None
        salt = destination.to_bytes(4)
        return blake2b(body, key=self._book.cluster_key, salt=salt, digest_size=TAG_BYTES).digest()
