"""The body of each kind of process that the supervisor forks."""

import asyncio
import os
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import closing
from dataclasses import dataclass, replace
from functools import partial

from orbitmesh.emulation.node_report import NodeReport
from orbitmesh.model.checkpoint.loading import LARGE_MODEL_BYTES
from orbitmesh.protocol.version import PROTOCOL_VERSION
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.common.disks import DeduplicatingDisk, DirectoryDisk
from orbitmesh.runtime.common.status import NodeStatus
from orbitmesh.runtime.drivers.ground_driver import GroundDriver
from orbitmesh.runtime.drivers.satellite_driver import SatelliteDriver
from orbitmesh.runtime.host.api_keys import follow_accounts
from orbitmesh.runtime.host.collection_pacer import pace_collections
from orbitmesh.runtime.host.disk_errors import DiskErrors, Result
from orbitmesh.runtime.host.forking import fork_process
from orbitmesh.runtime.host.logs import configure_logging, execute_with_json_logs
from orbitmesh.runtime.host.options import EMBEDDED_STORE, LaunchOptions
from orbitmesh.runtime.host.ports import HostPorts
from orbitmesh.runtime.host.shared_memory import SharedMemory
from orbitmesh.runtime.host.shared_timelines import SharedTimelines
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.runtime.host.station_processes import StationProcesses
from orbitmesh.runtime.launcher.store.host_store import HostStore
from orbitmesh.runtime.transport.datagrams import DatagramEndpoint
from orbitmesh.station.node import Station
from orbitmesh.store.embedded.server import serve_store
from orbitmesh.store.etcd.members import create_environment
from orbitmesh.store.witness import Witness

START_POLL_INTERVAL_S = 0.25
LISTEN_BACKLOG = 2048


@dataclass(frozen=True)
class NodePrograms:
    deployment: Deployment
    options: LaunchOptions
    ports: HostPorts
    state: StateDirectory
    shared: SharedMemory
    store: HostStore
    disk_errors: DiskErrors
    timelines: SharedTimelines
    stations: StationProcesses
    has_foreign_rollout: bool
    """Whether the disks may hold the blocks of another deployment's rollout."""

    def get_name(self, node: int) -> str:
        return self.deployment.context.nodes.get_name(node)

    def wipe_disk(self, node: int) -> None:
        is_store = node in self.deployment.context.nodes.stores
        self.state.wipe_node_directory(self.get_name(node), self.store.get_store_id() if is_store else "")

    def run_node(self, node: int, should_preload: bool) -> None:
        configure_logging(self.get_name(node), self.options.log_level)
        nodes = self.deployment.context.nodes
        if node in nodes.stores:
            self._retry_call(node, lambda: self._run_store(node))
            return
        if node in nodes.workers:
            self.shared.statuses.write_value(node, NodeStatus("idle", os.getpid()))
            self.stations.wait_until_needed(node)
        udp_socket = self.ports.udp_sockets.get(node)
        # Nodes of another protocol version then discard these datagrams, and never decode them.
        key = self.store.derive_key(f"datagrams of version {PROTOCOL_VERSION}")
        book = replace(self.ports.address_book, cluster_key=key)
        endpoint = DatagramEndpoint(node, udp_socket, book, self.shared.clock)
        disk = self._retry_call(node, lambda: self._create_disk(node))
        if should_preload and node in nodes.satellites:
            # This reads every lane's plan. A temporary child keeps the copied pages out of the node.
            snapshot = self.state.read_manifest().rollout_snapshot  # It is saved after the fork.
            preload_disk = partial(
                self.deployment.preload_satellite, node, disk, not self.has_foreign_rollout, snapshot
            )
            os.waitpid(fork_process(lambda: self.disk_errors.retry_call(preload_disk)), 0)
        disk.guard_write = self.disk_errors.suppress_full_disk  # A running node can fetch its files again.
        endpoint.discard_datagrams()
        self.shared.statuses.write_value(node, NodeStatus("starting", os.getpid()))
        self._wait_for_start()
        if node in nodes.satellites:
            driver = SatelliteDriver(node, self.deployment, self.shared, endpoint, disk)
            driver.run_event_loop()
        else:
            asyncio.run(self._run_ground_node(node, endpoint, disk))

    def _retry_call(self, node: int, function: Callable[[], Result]) -> Result:
        return self.disk_errors.retry_call(function, partial(self._report_reason, node))

    def _report_reason(self, node: int, reason: str) -> None:
        report = NodeReport(details={"waiting_reason": reason})
        self.shared.statuses.write_value(node, NodeStatus("starting", os.getpid(), report=report))

    def _create_disk(self, node: int) -> DirectoryDisk:
        """A subprocess reads its station's files. Its own directory has only its store witness."""
        context = self.deployment.context
        self.state.get_node_directory(self.get_name(node)).mkdir(parents=True, exist_ok=True)
        directory = self.state.get_node_directory(self.get_name(context.nodes.get_station(node)))
        # Each satellite of a band holds half of the model.
        if context.catalog.weights.nbytes < LARGE_MODEL_BYTES and context.group_model is None:
            return DirectoryDisk(directory)
        return DeduplicatingDisk(directory, self.state.get_shared_block_directory())

    def _wait_for_start(self) -> None:
        clock = self.shared.clock
        while (remaining_s := self.deployment.scenario.emulation.start_time_s - clock.get_time()) > 0:
            time.sleep(min(remaining_s * clock.time_scale, START_POLL_INTERVAL_S))

    async def _run_ground_node(self, node: int, endpoint: DatagramEndpoint, disk: DirectoryDisk) -> None:
        client = self._retry_call(node, lambda: self.store.create_client(node))
        driver = GroundDriver(node, self.deployment, self.shared, endpoint, disk, client)
        tasks: list[Awaitable[None]] = [driver.failure]
        if isinstance(station := driver.environment.node, Station):
            station.accounts.accounts = self.shared.accounts.read_value(0)
            server_socket = None if station.is_worker else self._create_server_socket(node)
            origins = self.options.allowed_origins
            tasks += [
                self.stations.serve_clients(station, server_socket, driver.enter_node, origins),
                pace_collections(),
                self.timelines.publish_changes(station.changed_recorders),
                follow_accounts(self.shared.accounts, station.accounts),
            ]
        await next(asyncio.as_completed(tasks))

    def _run_store(self, node: int) -> None:
        status = NodeStatus("running", os.getpid(), time.time_ns(), is_ready=True)
        if self.ports.etcd_members:
            command = self.store.wait_for_member_start(node, partial(self._report_reason, node))
            self.shared.statuses.write_value(node, status)
            os.environ.update(create_environment())
            execute_with_json_logs(command)
        with closing(self.store.open_embedded_store(node, partial(self._report_reason, node))) as store:
            server_socket = self._create_server_socket(node)
            self.shared.statuses.write_value(node, status)
            key, witness = self.store.derive_key(EMBEDDED_STORE), Witness(self.store.commit_evidence)
            asyncio.run(serve_store(store, server_socket, key, witness))

    def _create_server_socket(self, node: int) -> socket.socket:
        return socket.create_server(self.ports.listen_addresses[node], backlog=LISTEN_BACKLOG)
