"""The datagram format between node processes: authentication, arrival times and fragmentation."""

import contextlib
import hmac
import secrets
import socket
import struct
from dataclasses import dataclass, field
from hashlib import blake2b
from typing import Final

from orbitmesh.runtime.host_clock import HostClock

FRAME_KIND, TERRESTRIAL_KIND, FAULT_NOTICE_KIND = range(3)
TAG_BYTES: Final = 16
MAX_FRAGMENT_BYTES: Final = 60_000
MAX_DATAGRAM_BYTES: Final = 65_536
MAX_PARTIAL_PAYLOAD_COUNT: Final = 64
HEADER: Final = struct.Struct(f"<{TAG_BYTES}sBIdIHH")
"""(tag, kind, source, time, payload number, fragment index, fragment count)

Within a host, tag is the host's token and time is the arrival time. Between hosts, tag is a keyed hash
of the destination and the rest of the datagram, and time is the remaining delay.
"""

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
        self._node_id = node_id
        self._book = book
        self._clock = clock
        self._payload_number = secrets.randbits(32)
        self._partial_payloads: dict[tuple[int, int], dict[int, bytes]] = {}

    def send_payload(self, kind: int, destination: int, time: float, payload: bytes) -> None:
        book = self._book
        if len(payload) <= MAX_FRAGMENT_BYTES and destination in book.local_nodes:
            header = HEADER.pack(book.host_token, kind, self._node_id, time, 0, 0, 1)
            try:  # noqa: SIM105 (contextlib.suppress costs a microsecond per frame)
                self.socket.sendto(header + payload, book.addresses[destination])
            except BlockingIOError:
                pass
        else:
            self._send_fragments(kind, destination, time, payload)

    def receive_datagram(self) -> Arrival | None:
        """Read one datagram, and return the payload that it completes. May raise BlockingIOError."""
        datagram = self.socket.recv(MAX_DATAGRAM_BYTES)
        if len(datagram) < HEADER.size:
            return None
        tag, kind, source, time, number, index, count = HEADER.unpack_from(datagram)
        if not hmac.compare_digest(tag, self._book.host_token):
            if not self._book.cluster_key or not hmac.compare_digest(
                tag, self._create_tag(self._node_id, datagram[TAG_BYTES:])
            ):
                return None
            time += self._clock.get_time()
        if count == 1:
            return kind, source, time, datagram[HEADER.size :]
        fragments = self._partial_payloads.setdefault((source, number), {})
        fragments[index] = datagram[HEADER.size :]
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
            header = HEADER.pack(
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
