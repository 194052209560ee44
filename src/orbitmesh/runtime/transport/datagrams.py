"""Carries payloads between node processes: through inboxes within a host, else through its transport."""

import contextlib
import mmap
import secrets
import select
import socket
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from orbitmesh.pointers import get_address
from orbitmesh.runtime.common.host_clock import HostClock
from orbitmesh.runtime.transport.datagram_format import (
    FAULT_NOTICE_KIND,
    HEADER,
    MAX_DATAGRAM_BYTES,
    MAX_FRAGMENT_BYTES,
)
from orbitmesh.runtime.transport.host_transport import Address, HostTransport
from orbitmesh.runtime.transport.host_transport import Arrival as Arrival
from orbitmesh.runtime.transport.inbox import Inbox

MAX_PARTIAL_PAYLOAD_COUNT: Final = 64
HEADER_BYTES: Final = HEADER.size
_pack_header: Final = HEADER.pack
_unpack_header: Final = HEADER.unpack_from


@dataclass(frozen=True)
class AddressBook:
    inboxes: dict[int, Inbox]
    """The nodes of this host."""
    addresses: dict[int, Address]
    """The UDP address of every node, if the cluster has a cluster_key."""
    cluster_key: bytes | None


def send_fault_notice(inbox: Inbox, time: float) -> None:
    inbox.add_datagram(_pack_header(FAULT_NOTICE_KIND, 0, time, 0.0, 0, 0, 1), 0.0)


class DatagramEndpoint:
    def __init__(
        self, node_id: int, udp_socket: socket.socket | None, book: AddressBook, clock: HostClock
    ) -> None:
        """udp_socket is non-blocking, and carries the traffic with other hosts."""
        self._inbox = book.inboxes[node_id]
        self._inbox_descriptor = self._inbox.socket.fileno()
        self._read_inbox = self._inbox.socket.recv_into
        self._transport: HostTransport | None = None
        if udp_socket and book.cluster_key:
            self._transport = HostTransport(node_id, udp_socket, book.addresses, book.cluster_key, clock)
        self.sockets = {each.fileno(): each for each in (self._inbox.socket, udp_socket) if each}
        self._remote_descriptor = udp_socket.fileno() if udp_socket and self._transport else -1
        poller = select.poll()
        for descriptor in self.sockets:
            poller.register(descriptor, select.POLLIN)
        self._poll_sockets: Callable[[int], list[tuple[int, int]]] = poller.poll
        self._buffer = mmap.mmap(-1, MAX_DATAGRAM_BYTES, mmap.MAP_PRIVATE)
        self._node_id = node_id
        self._inboxes = book.inboxes
        self._clock = clock
        self._payload_number = secrets.randbits(32)
        self._partial_payloads: dict[tuple[int, int], dict[int, bytes]] = {}

    def send_payload(self, kind: int, destination: int, time: float, payload: bytes) -> None:
        inbox = self._inboxes.get(destination)
        if inbox is not None and len(payload) <= MAX_FRAGMENT_BYTES:
            header = _pack_header(kind, self._node_id, time, 0.0, 0, 0, 1)
            inbox.add_datagram(header + payload, self._clock.get_monotonic_time(time))
        elif inbox is not None:
            self._send_fragments(kind, inbox, time, payload)
        elif self._transport is not None:
            self._transport.send_payload(kind, destination, time, payload)

    def delegate_inbox(self) -> dict[str, int]:
        """Leave the reading of this node's inbox to wait_loop, and return the LoopState fields for that."""
        self._inbox.open_slots()
        return {
            "inbox": self._inbox.address,
            "transport": 0 if self._transport is None else self._transport.address,
            "buffer": get_address(self._buffer),
        }

    def list_wake_descriptors(self) -> list[int]:
        """Return the descriptors on which an event loop waits."""
        return [each for each in (self._inbox.timer_descriptor, self._remote_descriptor) if each >= 0]

    def set_wake_time(self, time: float) -> None:
        """As Inbox.set_wake_time, in emulated time."""
        self._inbox.set_wake_time(self._clock.get_monotonic_time(time))

    def get_port_addresses(self, node: int) -> tuple[int, int]:
        """Return the address of node's inbox and that of its Peer. One is 0, or both if it has no process."""
        if node in self._inboxes:
            return self._inboxes[node].address, 0
        return 0, 0 if self._transport is None else self._transport.get_peer_address(node)

    def decode_remote_packet(self) -> Arrival | None:
        """Return the payload that is completed by the packet that the wait loop has received."""
        assert self._transport is not None
        return self._transport.decode_packet()

    def list_readable_sockets(self) -> list[tuple[int, int]]:
        """Return (descriptor, events) pairs, which costs less than a BlockingIOError."""
        return self._poll_sockets(0)

    def receive_datagram(self, descriptor: int) -> Arrival | None:
        """Read one datagram if there is one, and return the payload that it completes."""
        if descriptor != self._inbox_descriptor and self._transport is not None:
            return self._transport.receive_packet()
        try:
            return self.decode_datagram(self._read_inbox(self._buffer))
        except BlockingIOError:
            return None

    def copy_buffer(self, size: int) -> bytes:
        return self._buffer[:size]

    def decode_datagram(self, size: int) -> Arrival | None:
        """Return the payload that the datagram in the buffer completes."""
        header: tuple[int, int, float, float, int, int, int] = _unpack_header(self._buffer)
        kind, source, time, _, number, index, count = header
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

    def _send_fragments(self, kind: int, inbox: Inbox, time: float, payload: bytes) -> None:
        self._payload_number = (self._payload_number + 1) % 2**32
        offsets = range(0, len(payload), MAX_FRAGMENT_BYTES)
        for index, offset in enumerate(offsets):
            header = _pack_header(kind, self._node_id, time, 0.0, self._payload_number, index, len(offsets))
            # The node is woken at once, because its queue may be smaller than the payload.
            inbox.add_datagram(header + payload[offset : offset + MAX_FRAGMENT_BYTES], 0.0)
