"""Which host runs each node, and at which ports."""

import hashlib
import socket
from bisect import bisect_right
from dataclasses import dataclass
from functools import cached_property
from itertools import cycle, product
from math import ceil, floor

from orbitmesh.errors import UsageError
from orbitmesh.placement.plan import Plan
from orbitmesh.runtime.host.cluster_file import MAX_FIXED_PORT, Host, is_loopback, load_hosts
from orbitmesh.runtime.host.options import EMBEDDED_STORE, LOOPBACK_ADDRESS, MANAGED_ETCD_STORE, LaunchOptions
from orbitmesh.runtime.transport.host_transport import Address
from orbitmesh.scenario.nodes import STORE_COUNT, NodeDirectory, Role
from orbitmesh.scenario.settings import Scenario
from orbitmesh.station.bands.scheduler.cell_map import divide_bands

STORE_PORT_OFFSET = 1
"""Each store member has two ports from base_port + 1. The launcher itself listens on base_port."""
NODE_PORT_OFFSET = STORE_PORT_OFFSET + 2 * STORE_COUNT
MIN_CLUSTER_KEY_LENGTH = 16


@dataclass(frozen=True)
class Layout:
    hosts: tuple[Host, ...]
    local_host: Host
    node_hosts: dict[int, Host]
    """Every node that has a process."""
    store: str
    """The value of --store, with its default resolved."""
    api_address: str
    cluster_key: bytes | None
    """None without a cluster file, in which case the kernel chooses the internal ports."""

    @cached_property
    def local_nodes(self) -> frozenset[int]:
        return frozenset(node for node, host in self.node_hosts.items() if host == self.local_host)

    def get_preload_digest(self, deployment_digest: str) -> str:
        """Identify what the local satellites' disks receive, which depends on the division among hosts."""
        if len(self.hosts) == 1:
            return deployment_digest
        return hashlib.sha256(repr((deployment_digest, sorted(self.local_nodes))).encode()).hexdigest()

    def get_node_addresses(self) -> dict[int, Address]:
        """Return the fixed UDP address of every node."""
        next_ports = {host.name: host.base_port + NODE_PORT_OFFSET for host in self.hosts}
        addresses = {}
        for node, host in self.node_hosts.items():
            addresses[node] = (host.address, next_ports[host.name])
            if next_ports[host.name] > MAX_FIXED_PORT:
                raise UsageError(
                    f"hosts.base_port is {host.base_port}: the ports of {host.name} would exceed "
                    f"{MAX_FIXED_PORT}; lower it or add hosts"
                )
            next_ports[host.name] += 1
        return addresses


def create_layout(scenario: Scenario, plan: Plan, options: LaunchOptions, store: str) -> Layout:
    if options.cluster_file is None:
        if options.host_name is not None:
            raise UsageError(f"--host is {options.host_name!r} without a cluster file; add --cluster FILE")
        local_host = Host(name="local", address=LOOPBACK_ADDRESS)
        hosts: tuple[Host, ...] = (local_host,)
        cluster_key = None
    else:
        hosts = tuple(
            host.model_copy(update={"address": resolve_address("hosts.address", host.address)})
            for host in load_hosts(options.cluster_file)
        )
        local_host = find_host(hosts, options.host_name)
        cluster_key = derive_cluster_key(options.cluster_key)
    api_address = resolve_address("--bind", options.bind_address or local_host.address)
    if not is_loopback(api_address) and not (options.api_keys or options.api_keys_file):
        raise UsageError(
            f"the API address is {api_address}, which is not loopback; "
            "set --api-key, --api-keys or ORBITMESH_API_KEY"
        )
    return Layout(
        hosts, local_host, assign_nodes(scenario, plan, hosts, store), store, api_address, cluster_key
    )


def assign_nodes(scenario: Scenario, plan: Plan, hosts: tuple[Host, ...], store: str) -> dict[int, Host]:
    """Divide the satellites, and spread each kind of ground node, among the hosts that have their role."""
    nodes = NodeDirectory(scenario)
    satellite_hosts = list_role_hosts(hosts, "satellite")
    host_indices = divide_satellites(scenario, plan, len(satellite_hosts))
    node_hosts = {node: satellite_hosts[index] for node, index in enumerate(host_indices)}
    store_count = {EMBEDDED_STORE: 1, MANAGED_ETCD_STORE: STORE_COUNT}.get(store, 0)
    for group, host_order in (
        (nodes.stations, hosts),
        (nodes.controllers, hosts[::-1]),
        (nodes.stores[:store_count], hosts),
    ):
        if group:
            node_hosts.update(zip(group, cycle(list_role_hosts(host_order, nodes.get_role(group[0])))))
    node_hosts.update((node, node_hosts[nodes.get_station(node)]) for node in nodes.subprocesses)
    return node_hosts


def list_role_hosts(hosts: tuple[Host, ...], role: Role) -> list[Host]:
    if role_hosts := [host for host in hosts if role in host.roles]:
        return role_hosts
    raise UsageError(f'no host of --cluster has "{role}" in hosts.roles; add it to at least one')


def divide_satellites(scenario: Scenario, plan: Plan, host_count: int) -> list[int]:
    """Return each satellite's host index. More hosts than bands also cut these, between the cells."""
    parts = _list_cell_columns(scenario, plan) if host_count > len(plan) else []
    if not parts or host_count % len(parts):
        return _divide_shell(scenario, plan, host_count)
    host_indices = [index * len(parts) for index in _divide_shell(scenario, plan, host_count // len(parts))]
    for (offset, columns), lane in product(enumerate(parts), plan):
        for stage in lane.stages:
            for member in stage.members[columns.start : columns.stop]:
                host_indices[member] += offset
    return host_indices


def _list_cell_columns(scenario: Scenario, plan: Plan) -> list[range]:
    """Return the ranges of columns that no lane of a band leaves. Fixed lanes have none."""
    if not plan or plan[0].decode_mode != "band":
        return []
    rings = plan[0].stages
    cells = divide_bands(len(plan), len(rings), len(rings[0].members), scenario.service.cell_size)
    return list(dict.fromkeys(columns for _, columns in cells))


def _divide_shell(scenario: Scenario, plan: Plan, host_count: int) -> list[int]:
    """Give each host consecutive slots of all planes, or consecutive planes.

    The division separates the fewest stages, whose members would pay the real network's delay twice per
    layer, and then the fewest lanes (journal/host-transport.md).
    """
    positions = scenario.constellation.list_coordinates()
    stages = [stage.members for lane in plan for stage in lane.stages]
    lanes = [tuple(member for stage in lane.stages for member in stage.members) for lane in plan]

    def count_split_groups(host_indices: list[int]) -> list[int]:
        return [
            sum(len({host_indices[member] for member in group}) > 1 for group in groups)
            for groups in (stages, lanes)
        ]

    def divide_axis(coordinates: list[int]) -> list[int]:
        def choose_boundary(ideal: float) -> int:
            return min(
                range(ceil(ideal - 1), floor(ideal + 1) + 1),
                key=lambda boundary: (
                    count_split_groups([coordinate >= boundary for coordinate in coordinates]),
                    abs(boundary - ideal),
                ),
            )

        length = max(coordinates) + 1
        boundaries = sorted(choose_boundary(length * index / host_count) for index in range(1, host_count))
        return [bisect_right(boundaries, coordinate) for coordinate in coordinates]

    by_slot = divide_axis([slot for _, slot in positions])
    by_plane = divide_axis([plane for plane, _ in positions])
    return min(by_slot, by_plane, key=count_split_groups)


def find_host(hosts: tuple[Host, ...], name: str | None) -> Host:
    for host in hosts:
        if host.name == name:
            return host
    raise UsageError(f"--host is {name!r}; use one of {', '.join(host.name for host in hosts)}")


def resolve_address(key: str, address: str) -> str:
    try:
        return socket.gethostbyname(address)
    except (OSError, UnicodeError) as error:
        raise UsageError(f"{key} is {address!r}: {error}; use an IPv4 address or a known name") from error


def derive_cluster_key(secret: str | None) -> bytes:
    if secret is None or len(secret) < MIN_CLUSTER_KEY_LENGTH:
        raise UsageError(
            f"--cluster needs a cluster key of at least {MIN_CLUSTER_KEY_LENGTH} characters; "
            "set the same ORBITMESH_CLUSTER_KEY on every host"
        )
    return hashlib.sha256(secret.encode()).digest()
