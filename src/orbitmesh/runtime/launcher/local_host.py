"""The launcher's view of its own host: starts nodes, applies faults to them and reads their status."""

import asyncio
import logging
import math
import os
import socket
import time
from collections import OrderedDict

import msgspec

from orbitmesh.emulation.faults import (
    MAX_ACTIVE_FAULT_COUNT,
    ActiveFaults,
    FaultRecord,
    NodeState,
    list_affected_nodes,
)
from orbitmesh.emulation.node_report import NodeReport
from orbitmesh.runtime.common.station_status import StationStatuses
from orbitmesh.runtime.common.status import NodeStatus
from orbitmesh.runtime.host.forking import fork_process
from orbitmesh.runtime.launcher.cpu_meter import CpuMeter, CpuUsage
from orbitmesh.runtime.launcher.memory_meter import estimate_memory
from orbitmesh.runtime.launcher.node_programs import NodePrograms
from orbitmesh.runtime.launcher.supervisor import NodeCommand, Supervisor
from orbitmesh.runtime.transport.datagrams import send_fault_notice

logger = logging.getLogger(__name__)

FAULT_RETENTION_S = 5.0
"""Other hosts still learn of a fault for this long after its end, so that they miss no short one."""
STATUS_TIMEOUT_S = 10.0
"""A running node that has been silent for this long is unresponsive."""


class HostReport(msgspec.Struct, frozen=True):
    statuses: dict[int, NodeStatus]
    station_urls: dict[int, str]
    lateness_counts: list[int]
    cpu_usage: CpuUsage
    model_error: str | None
    is_starved: bool


class LocalHost:
    def __init__(self, programs: NodePrograms) -> None:
        """Fork the supervisor. The calling process must not have started a thread or an event loop."""
        self.faults = ActiveFaults(programs.deployment.context.nodes)
        self.recent_faults: dict[str, FaultRecord] = {}
        self.cleared_fault_ids: OrderedDict[str, None] = OrderedDict()
        """The latest ones, so that a host that was unreachable does not bring a cleared fault back."""
        self.has_started_nodes = False
        self._has_started_satellites = False
        self.model_error: str | None = None
        """Why this host lacks a deployed model."""
        self._join_time = math.inf
        """The emulated time at which this launch first had one."""
        self._end_timers: dict[str, asyncio.TimerHandle] = {}
        self._programs = programs
        self._shared = programs.shared
        self._book = programs.ports.address_book
        self._local_nodes = programs.ports.local_nodes
        self._stores = programs.deployment.context.nodes.stores
        self._cpu_meter = CpuMeter()
        self._station_statuses = StationStatuses(programs.deployment.context.nodes)
        self._connection, supervisor_connection = socket.socketpair(type=socket.SOCK_SEQPACKET)

        def run_supervisor() -> None:
            self._connection.close()
            Supervisor(programs, self._shared.pids, supervisor_connection).run_commands()

        self._supervisor_pid = fork_process(run_supervisor)
        supervisor_connection.close()
        self._connection.setblocking(False)
        self._commands: asyncio.Queue[NodeCommand] = asyncio.Queue()

    async def send_commands(self) -> None:
        while True:
            data = msgspec.msgpack.encode(await self._commands.get())
            await asyncio.get_running_loop().sock_sendall(self._connection, data)

    async def watch_supervisor(self) -> None:
        await asyncio.get_running_loop().sock_recv(self._connection, 1)
        raise RuntimeError(f"the supervisor (pid {self._supervisor_pid}) exited, and all nodes with it")

    def start_stores(self) -> None:
        """Start only the store's nodes. A later start_nodes leaves them running."""
        self.has_started_nodes = True
        for node in self._local_nodes.intersection(self._stores):
            self._commands.put_nowait(NodeCommand(node, self.faults.get_node_state(node)))

    def start_nodes(self, should_preload: bool) -> None:
        self.has_started_nodes = self._has_started_satellites = True
        for node in sorted(self._local_nodes, reverse=True):
            state = self.faults.get_node_state(node)
            self._commands.put_nowait(NodeCommand(node, state, should_preload=should_preload))

    def set_dead_satellites(self, satellites: frozenset[int]) -> None:
        """Start the local satellites that are no longer dead, and stop and wipe those that now are."""
        changed, self.faults.dead_satellites = satellites ^ self.faults.dead_satellites, satellites
        for node in sorted(changed & self._local_nodes):
            if node in satellites or self._has_started_satellites:
                state = self.faults.get_node_state(node)
                self._commands.put_nowait(NodeCommand(node, state, should_wipe=node in satellites))

    def wipe_dead_satellites(self, satellites: frozenset[int]) -> None:
        for node in sorted(satellites & self._local_nodes):
            self._commands.put_nowait(NodeCommand(node, "killed", should_wipe=True))

    def stop_stores(self) -> None:
        for node in self._local_nodes.intersection(self._stores):
            self._commands.put_nowait(NodeCommand(node, "killed"))

    def stop_nodes(self) -> None:
        """Return once every process has exited."""
        self._connection.close()
        os.waitpid(self._supervisor_pid, 0)

    def advance_time(self, emulated_time: float) -> None:
        self._shared.clock.advance_time(emulated_time)
        if math.isfinite(emulated_time):
            self._join_time = min(self._join_time, emulated_time)

    def add_fault(self, record: FaultRecord) -> None:
        """Apply a fault of this or another host to the local nodes, unless it has ended."""
        if record.fault_id in self.faults.records:
            self.intersect_fault(record)
            return
        clock = self._shared.clock
        remaining_s = (record.end_time - clock.get_time()) * clock.time_scale
        is_known = record.fault_id in self.recent_faults or record.fault_id in self.cleared_fault_ids
        if is_known or remaining_s < -FAULT_RETENTION_S:
            return
        self.faults.add_record(record)
        self.recent_faults[record.fault_id] = record
        logger.info("fault %s began: %s on %d nodes", record.fault_id, record.action, len(record.nodes))
        # An earlier launch may have applied the wipe, and its end, of which the sender need not know.
        should_wipe = record.action == "wipe" and record.start_time > self._join_time
        self._apply_faults(record, should_wipe)
        timer = asyncio.get_running_loop().call_later(remaining_s, self._end_fault, record)
        self._end_timers[record.fault_id] = timer

    def intersect_fault(self, record: FaultRecord) -> None:
        """End the active fault with the id of record on the targets that record lacks.

        Targets are only ever removed, so all hosts reach the same result in any order of clears.
        """
        active = self.faults.records[record.fault_id]
        links = active.links & record.links
        nodes = frozenset().union(*links) if active.links else active.nodes & record.nodes
        remaining = msgspec.structs.replace(active, nodes=nodes, links=links)
        if not nodes:
            self.clear_fault(record.fault_id)
        elif remaining != active:
            self.faults.records[record.fault_id] = self.recent_faults[record.fault_id] = remaining
            logger.info("fault %s continues on %d nodes", record.fault_id, len(nodes))
            self._apply_faults(active, should_wipe=False)

    def clear_fault(self, fault_id: str) -> None:
        """End a fault early, also one that this host has not received yet."""
        self.cleared_fault_ids[fault_id] = None
        if len(self.cleared_fault_ids) > MAX_ACTIVE_FAULT_COUNT:
            self.cleared_fault_ids.popitem(last=False)
        if record := self.faults.records.get(fault_id):
            self._end_fault(record)

    def get_node_status(self, node: int) -> NodeStatus:
        state = self.faults.get_node_state(node)
        pid = self._shared.pids[node] or None
        status = self._shared.statuses.read_value(node)
        if state == "killed":
            return NodeStatus(state)
        if status is None or status.pid != pid:
            return NodeStatus("starting" if state == "running" else state, pid)
        if state == status.state == "running" and self._is_member_behind(node, status):
            report = NodeReport(details={"waiting_reason": "it has yet to catch up with a quorum of members"})
            return msgspec.structs.replace(status, state="starting", is_ready=False, report=report)
        if state == status.state == "running" and self._get_silence_duration(node, status) > STATUS_TIMEOUT_S:
            return msgspec.structs.replace(status, state="unresponsive")
        return status if state == "running" else msgspec.structs.replace(status, state=state, is_ready=False)

    def have_nodes_prepared(self) -> bool:
        """Return whether every local node except the store has written its disk and awaits the clock.

        A host that rejoins adopts the running faults, and does not await the nodes that they stop.
        """
        nodes = self._local_nodes.difference(self._stores)
        return all(
            self._shared.statuses.read_value(node) or self.faults.get_node_state(node) != "running"
            for node in nodes
        )

    def get_station_urls(self) -> dict[int, str]:
        return {
            node: f"http://{self._book.addresses[node][0] if address == '0.0.0.0' else address}:{port}"
            for node, (address, port) in self._programs.ports.listen_addresses.items()
            if node not in self._stores
        }

    def get_report(self) -> HostReport:
        starvation = self._shared.starvation.read_value(0)
        return HostReport(
            statuses=self._get_statuses(self._local_nodes),
            station_urls=self.get_station_urls(),
            lateness_counts=self._shared.get_lateness_histogram().tolist(),
            cpu_usage=self._cpu_meter.usage,
            model_error=self.model_error,
            is_starved=bool(starvation and starvation.satellites),
        )

    def sample_counters(self) -> None:
        """Read those that the exit of a process would lose."""
        self._cpu_meter.sample_processes(self._get_roles_by_pid())
        nodes = self._programs.deployment.context.nodes
        if nodes.workers:
            self._get_statuses(self._local_nodes.intersection([*nodes.stations, *nodes.subprocesses]))

    def measure_memory(self) -> int:
        """Return the proportional set size of all local processes in bytes."""
        return estimate_memory(self._get_roles_by_pid())

    def _get_statuses(self, nodes: frozenset[int]) -> dict[int, NodeStatus]:
        return self._station_statuses.merge_statuses({node: self.get_node_status(node) for node in nodes})

    def _is_member_behind(self, node: int, status: NodeStatus) -> bool:
        """An etcd member publishes its status before it starts, and may then copy the store for minutes."""
        if node not in self._stores:
            return False
        maintainer = self._programs.store.maintainers.get(self._programs.get_name(node))
        return maintainer is not None and maintainer.current_time < status.creation_time

    def _get_silence_duration(self, node: int, status: NodeStatus) -> float:
        """A store publishes only one status. A hung embedded store appears in store_error instead."""
        if node not in self._stores:
            return time.monotonic() - status.creation_time
        maintainer = self._programs.store.maintainers.get(self._programs.get_name(node))
        return time.monotonic() - max(status.creation_time, maintainer.reply_time) if maintainer else 0.0

    def _get_roles_by_pid(self) -> dict[int, str]:
        get_role = self._programs.deployment.context.nodes.get_role
        roles: dict[int, str] = {pid: get_role(node) for node, pid in enumerate(self._shared.pids) if pid}
        return roles | {os.getpid(): "launcher", self._supervisor_pid: "launcher"}

    def _end_fault(self, record: FaultRecord) -> None:
        self.faults.remove_record(record)
        self._end_timers.pop(record.fault_id).cancel()
        logger.info("fault %s ended", record.fault_id)
        self._apply_faults(record, should_wipe=False)
        asyncio.get_running_loop().call_later(2 * FAULT_RETENTION_S, self.recent_faults.pop, record.fault_id)

    def _apply_faults(self, record: FaultRecord, should_wipe: bool) -> None:
        nodes = list_affected_nodes(record, self._programs.deployment.context)
        for node in sorted(self._local_nodes.intersection(nodes)):
            state: NodeState = self.faults.get_node_state(node)
            link_faults = self.faults.get_link_faults(node)
            if node not in self._stores:
                self._shared.link_faults.write_value(node, link_faults)
                send_fault_notice(self._book.inboxes[node], self._shared.clock.get_time())
            elif link_faults.is_isolated and state == "running":
                state = "paused"  # A store has no clients of its own, and etcd's traffic cannot be filtered.
            self._commands.put_nowait(NodeCommand(node, state, should_wipe))
