"""Binds every port of a host before any node starts, so that a conflict is one clear error."""

import contextlib
import random
import resource
import socket
from collections import deque

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.host_assignment import STORE_PORT_OFFSET, Layout
from orbitmesh.runtime.host.options import EMBEDDED_STORE, LOOPBACK_ADDRESS, MANAGED_ETCD_STORE, LaunchOptions
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.runtime.transport.datagrams import AddressBook
from orbitmesh.runtime.transport.host_transport import Address
from orbitmesh.runtime.transport.inbox import DESCRIPTORS_PER_INBOX, SOCKET_BUFFER_BYTES, create_inboxes
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd.members import EtcdMember, find_etcd_program, get_etcd_url, get_quota_bytes

SPARE_DESCRIPTOR_COUNT = 128
NON_EPHEMERAL_PORTS = range(20_000, 32_000)
PORT_ATTEMPT_COUNT = 100
MAX_RESERVED_RANGE_COUNT = 8

_reserved_ranges: deque[contextlib.ExitStack] = deque()


class HostPorts:
    """The launcher keeps each port bound while its node is down, so that no other program takes it.

    A TCP port is bound without listening: connections are refused until its node binds it too and listens.
    """

    def __init__(
        self, nodes: NodeDirectory, layout: Layout, options: LaunchOptions, state: StateDirectory
    ) -> None:
        node_descriptor_count = len(layout.local_nodes) * (DESCRIPTORS_PER_INBOX + bool(layout.cluster_key))
        node_descriptor_count += 2 * len(layout.local_nodes.intersection(nodes.workers))  # SocketChannel.
        raise_descriptor_limit(node_descriptor_count + len(nodes.stations) + SPARE_DESCRIPTOR_COUNT)
        self._nodes = nodes
        self._layout = layout
        self.local_nodes = layout.local_nodes
        self._reservations: list[socket.socket] = []
        self.admin_address = self._reserve_port("--admin-port", (LOOPBACK_ADDRESS, options.admin_port))
        station_ports = range(options.port, options.port + len(nodes.stations))
        if options.admin_port in station_ports:
            raise UsageError(
                f"--admin-port is {options.admin_port}, which is a station's port; "
                f"use one outside {station_ports[0]} to {station_ports[-1]}"
            )
        self.listen_addresses = {
            station: self._reserve_port("--port", (layout.api_address, port))
            for station, port in zip(nodes.stations, station_ports, strict=True)
            if station in layout.local_nodes
        }
        """The TCP address of each local station, and of the embedded store if it is local."""
        self.etcd_members: dict[int, EtcdMember] = {}
        self.store_url = self._reserve_store_ports(options, state)
        self.udp_sockets: dict[int, socket.socket] = {}
        self.address_book = self._bind_node_sockets()
        if layout.cluster_key:
            self._reserve_port("hosts.base_port", (layout.local_host.address, layout.local_host.base_port))

    def _reserve_port(self, key: str, address: Address) -> Address:
        reservation = bind_socket(key, socket.SOCK_STREAM, address)
        self._reservations.append(reservation)
        return address[0], reservation.getsockname()[1]

    def _reserve_store_ports(self, options: LaunchOptions, state: StateDirectory) -> str:
        layout, stores, store = self._layout, self._nodes.stores, self._layout.store
        if options.store_tls and not store.startswith("etcds://"):
            raise UsageError(
                f"--store is {store!r}, which does not use --store-ca, --store-certificate or --store-key; "
                "use etcds://HOST:PORT,... or omit them"
            )
        if store == EMBEDDED_STORE:
            host = layout.node_hosts[stores[0]]
            address = (host.address, host.base_port + STORE_PORT_OFFSET if layout.cluster_key else 0)
            if host == layout.local_host:
                address = self.listen_addresses[stores[0]] = self._reserve_port("hosts.base_port", address)
            return f"embedded://{address[0]}:{address[1]}"
        if store != MANAGED_ETCD_STORE:
            if not store.startswith(("etcd://", "etcds://")):
                raise UsageError(
                    f"--store is {store!r}; use embedded, etcd, etcds://HOST:PORT,... or etcd://HOST:PORT,..."
                )
            create_store_client(store, None, options.store_tls)  # Validates the options without connecting.
            return store
        find_etcd_program()
        get_quota_bytes()
        if not layout.cluster_key and not state.manifest.etcd_port:
            state.manifest.etcd_port = find_free_ports(2 * len(stores))
            state.save_manifest()
        for index, node in enumerate(stores):
            host = layout.node_hosts[node]
            first_port = (
                host.base_port + STORE_PORT_OFFSET if layout.cluster_key else state.manifest.etcd_port
            )
            ports = (first_port + 2 * index, first_port + 2 * index + 1)
            self.etcd_members[node] = EtcdMember(self._nodes.get_name(node), host.address, *ports)
            if host == layout.local_host:
                for port in ports:
                    self._reserve_port("--store etcd", (host.address, port))
        return get_etcd_url(list(self.etcd_members.values()))

    def _bind_node_sockets(self) -> AddressBook:
        layout = self._layout
        local_nodes = sorted(layout.local_nodes.difference(self._nodes.stores))
        addresses = layout.get_node_addresses() if layout.cluster_key else {}
        for node in local_nodes if addresses else ():
            udp_socket = bind_socket("hosts.base_port", socket.SOCK_DGRAM, addresses[node])
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            udp_socket.setblocking(False)
            self.udp_sockets[node] = udp_socket
        return AddressBook(create_inboxes(local_nodes), addresses, layout.cluster_key)


def check_member_addresses(members: list[EtcdMember], recorded_port: int) -> None:
    """Raise UsageError if no member is at its recorded loopback address. Those begin at recorded_port."""
    if recorded_port and not any(
        (member.host, member.client_port) == (LOOPBACK_ADDRESS, recorded_port + 2 * index)
        for index, member in enumerate(members)
    ):
        raise UsageError(
            f"--cluster moves all three etcd members from {LOOPBACK_ADDRESS}:{recorded_port}, so they could "
            "not reach each other; start with the previous options, make a backup and restore it"
        )


def bind_socket(key: str, kind: socket.SocketKind, address: Address) -> socket.socket:
    """Raises UsageError, naming the option key, if address is not available."""
    bound_socket = socket.socket(socket.AF_INET, kind)
    if kind == socket.SOCK_STREAM:
        bound_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    try:
        bound_socket.bind(address)
    except (OSError, OverflowError) as error:
        bound_socket.close()
        raise UsageError(
            f"{key}: cannot bind {address[0]}:{address[1]} ({error}); "
            "stop the program that uses it, or choose another port or address"
        ) from error
    return bound_socket


def find_free_ports(count: int, candidates: range = NON_EPHEMERAL_PORTS) -> int:
    """Return the first of count consecutive TCP ports that are free on loopback.

    The latest results stay bound, so no other search finds them. A server with SO_REUSEADDR can bind them.
    """
    for first_port in random.SystemRandom().sample(candidates, PORT_ATTEMPT_COUNT):
        with contextlib.suppress(OSError), contextlib.ExitStack() as probes:
            for port in range(first_port, first_port + count):
                probe = probes.enter_context(socket.socket())
                probe.bind((LOOPBACK_ADDRESS, port))
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            _reserved_ranges.append(probes.pop_all())
            if len(_reserved_ranges) > MAX_RESERVED_RANGE_COUNT:
                _reserved_ranges.popleft().close()
            return first_port
    raise UsageError(f"ports: no {count} consecutive ones are free in {candidates}; stop other servers")


def raise_descriptor_limit(required_count: int) -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < required_count:
        raise UsageError(
            f"the open-file limit is {hard_limit}, and this host needs {required_count}; "
            f"raise the hard limit (ulimit -Hn) or use a smaller scenario"
        )
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
