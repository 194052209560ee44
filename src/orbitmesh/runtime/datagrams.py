"""The datagram format between node processes: authentication, arrival times and fragmentation."""

import contextlib
import hmac
import mmap
import secrets
import select
import socket
import struct
from collections.abc import Callable
from dataclasses import dataclass
from hashlib import blake2b
from typing import Final

from orbitmesh.runtime.host_clock import HostClock
from orbitmesh.runtime.inbox import Inbox

FRAME_KIND: Final = 0
TERRESTRIAL_KIND: Final = 1
FAULT_NOTICE_KIND: Final = 2
COALESCING_DELAY_S: Final = 0.0007
"""Real time by which a wake-up is postponed, so that nearby events share it. It counts as lateness."""
TAG_BYTES: Final = 16
MAX_FRAGMENT_BYTES: Final = 60_000
MAX_DATAGRAM_BYTES: Final = 65_536
MAX_PARTIAL_PAYLOAD_COUNT: Final = 64
HEADER: Final = struct.Struct(f"<{TAG_BYTES}sBIdIHH")
"""(tag, kind, source, time, payload number, fragment index, fragment count)

Within a host, tag is unused and time is the arrival time. Between hosts, tag is a keyed hash of the
destination and the rest of the datagram, and time is the remaining delay.
"""
HEADER_BYTES: Final = HEADER.size
_pack_header: Final = HEADER.pack
_unpack_header: Final = HEADER.unpack_from

Address = tuple[str, int]
Arrival = tuple[int, int, float, bytes]
"""(kind, source, arrival time, payload)"""


@dataclass(frozen=True)
class AddressBook:
    inboxes: dict[int, Inbox]
    """The nodes of this host."""
    addresses: dict[int, Address]
    """The UDP address of every node, if the cluster has a cluster_key."""
    cluster_key: bytes | None


def send_fault_notice(inbox: Inbox, time: float) -> None:
    inbox.add_datagram(_pack_header(b"", FAULT_NOTICE_KIND, 0, time, 0, 0, 1), 0.0)


class DatagramEndpoint:
    def __init__(
        self, node_id: int, udp_socket: socket.socket | None, book: AddressBook, clock: HostClock
    ) -> None:
        """udp_socket is non-blocking, and carries the traffic with other hosts."""
        self._inbox = book.inboxes[node_id]
        self._inbox_descriptor = self._inbox.socket.fileno()
        self._read_inbox = self._inbox.socket.recv_into
        self._udp_socket = udp_socket
        self.sockets = {each.fileno(): each for each in (self._inbox.socket, udp_socket) if each}
        socket_poller, wake_poller = select.poll(), select.poll()
        for descriptor in self.sockets:
            socket_poller.register(descriptor, select.POLLIN)
        wake_poller.register(self._inbox.timer_descriptor, select.POLLIN)
        if udp_socket:
            wake_poller.register(udp_socket, select.POLLIN)
        self._poll_sockets: Callable[[int], list[tuple[int, int]]] = socket_poller.poll
        self.wait_for_wake: Callable[[], object] = wake_poller.poll
        """Blocks until the wake time, or until a datagram from another host, which is timed from then."""
        self._buffer = mmap.mmap(-1, MAX_DATAGRAM_BYTES, mmap.MAP_PRIVATE)
        self._node_id = node_id
        self._book = book
        self._inboxes = book.inboxes
        self._clock = clock
        self._payload_number = secrets.randbits(32)
        self._partial_payloads: dict[tuple[int, int], dict[int, bytes]] = {}

    def send_payload(self, kind: int, destination: int, time: float, payload: bytes) -> None:
        inbox = self._inboxes.get(destination)
        if inbox is not None and len(payload) <= MAX_FRAGMENT_BYTES:
            header = _pack_header(b"", kind, self._node_id, time, 0, 0, 1)
            inbox.add_datagram(header + payload, self._get_wake_time(time))
        else:
            self._send_fragments(kind, destination, time, payload)

    def set_next_time(self, time: float) -> None:
        """Set the wake time for the node's next event. The waiting datagrams must be read afterwards."""
        self._inbox.set_wake_time(self._get_wake_time(time))

    def list_readable_sockets(self) -> list[tuple[int, int]]:
        """Return (descriptor, events) pairs, which costs less than a BlockingIOError."""
        return self._poll_sockets(0)

    def receive_datagram(self, descriptor: int) -> Arrival | None:
        """Read one datagram if there is one, and return the payload that it completes."""
        is_local = descriptor == self._inbox_descriptor
        try:
            size = (self._read_inbox if is_local else self.sockets[descriptor].recv_into)(self._buffer)
        except BlockingIOError:
            return None
        if size < HEADER_BYTES:
            return None
        header: tuple[bytes, int, int, float, int, int, int] = _unpack_header(self._buffer)
        tag, kind, source, time, number, index, count = header
        if not is_local:
            expected_tag = self._create_tag(self._node_id, self._buffer[TAG_BYTES:size])
            if not hmac.compare_digest(tag, expected_tag):
                return None
            time += self._clock.get_time()
        body = self._buffer[HEADER_BYTES:size]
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
        for receiver in self.sockets.values():
            with contextlib.suppress(BlockingIOError):
                while True:
                    receiver.recv(1)

    def _get_wake_time(self, time: float) -> float:
        return self._clock.get_monotonic_time(time) + COALESCING_DELAY_S

    def _send_fragments(self, kind: int, destination: int, time: float, payload: bytes) -> None:
        inbox = self._inboxes.get(destination)
        self._payload_number = (self._payload_number + 1) % 2**32
        offsets = range(0, len(payload) or 1, MAX_FRAGMENT_BYTES)
        for index, offset in enumerate(offsets):
            header_time = time if inbox else time - self._clock.get_time()
            header = _pack_header(
                b"", kind, self._node_id, header_time, self._payload_number, index, len(offsets)
            )
            datagram = header + payload[offset : offset + MAX_FRAGMENT_BYTES]
            if inbox:
                inbox.add_datagram(datagram, 0.0)  # The queue may be smaller than the payload.
            elif self._udp_socket:
                body = datagram[TAG_BYTES:]
                # An unreachable host or a full buffer loses the datagram, as the network may.
                with contextlib.suppress(OSError):
                    self._udp_socket.sendto(
                        self._create_tag(destination, body) + body, self._book.addresses[destination]
                    )

    def _create_tag(self, destination: int, body: bytes) -> bytes:
        assert self._book.cluster_key is not None
        salt = destination.to_bytes(4)
        return blake2b(body, key=self._book.cluster_key, salt=salt, digest_size=TAG_BYTES).digest()
