"""The networks of a station with workers. Its main process has the links, and relays for the workers.

A run id modulo the station's process count is 0 for the main process, and otherwise the worker's number.
"""

from collections.abc import Callable
from typing import Final

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.message import Message
from orbitmesh.protocol.run_messages import TokenReport
from orbitmesh.protocol.worker_messages import (
    ActiveWorkers,
    DownlinkPayload,
    StationLinks,
    UplinkPackets,
    WorkerHeartbeat,
)
from orbitmesh.routing.frames import Packet, decode_packet, encode_packet
from orbitmesh.routing.network import Network

HEARTBEAT_INTERVAL_S: Final = 0.5
MAX_MISSED_HEARTBEAT_COUNT: Final = 4
"""Counted by the receiver's own timer, so that a pause of the whole station misses none."""
NO_LINKS: Final = StationLinks((), "the station's main process does not reply")


def create_network(environment: Environment, context: NodeContext) -> Network:
    """Return the network of a station's main process or of a worker."""
    if environment.node_id in context.nodes.workers:
        return WorkerNetwork(environment, context)
    return (MainProcessNetwork if context.nodes.workers else Network)(environment, context)


class MainProcessNetwork(Network):
    def __init__(self, environment: Environment, context: NodeContext) -> None:
        super().__init__(environment, context)
        self.find_unavailable_reason: Callable[[], str | None] = lambda: None
        self._processes = [environment.node_id, *context.nodes.list_workers(environment.node_id)]
        self._missed_counts: dict[int, int] = {}
        """By active worker, the intervals since its last heartbeat."""
        self.subscribe(WorkerHeartbeat, self._handle_heartbeat)
        self.subscribe(UplinkPackets, self._send_uplink_packets)
        self.subscribe_link_changes(self._announce_links)
        environment.call_at(environment.now, self._expire_workers)

    def create_run_id(self) -> int:
        run_id = super().create_run_id()
        return run_id - run_id % len(self._processes)

    def _receive_message(self, source: int, message: Message, payload: bytes) -> None:
        """A worker's tokens also show this process that the lanes work, and how late their hosts are."""
        run_id: int = getattr(message, "run_id", 0) if source < self._satellite_count else 0
        process = self._processes[run_id % len(self._processes)]
        if process != self._node_id:
            self.send(process, DownlinkPayload(source, payload))
        if process == self._node_id or isinstance(message, TokenReport):
            self._dispatch_message(source, message)

    def _send_uplink_packets(self, _worker: int, message: UplinkPackets) -> None:
        for data in message.packets:
            self._send_packet(decode_packet(data))

    def _handle_heartbeat(self, worker: int, _heartbeat: WorkerHeartbeat) -> None:
        is_new = worker not in self._missed_counts
        self._missed_counts[worker] = 0
        if is_new:
            self._announce_workers()
        self._send_links(worker)

    def _announce_links(self, _neighbor: int, _is_usable: bool) -> None:
        for worker in self._missed_counts:
            self._send_links(worker)

    def _send_links(self, worker: int) -> None:
        self.send(worker, StationLinks(tuple(self.list_usable_neighbors()), self.find_unavailable_reason()))

    def _expire_workers(self) -> None:
        self._environment.call_at(self._environment.now + HEARTBEAT_INTERVAL_S, self._expire_workers)
        self._missed_counts = {
            worker: count + 1
            for worker, count in self._missed_counts.items()
            if count < MAX_MISSED_HEARTBEAT_COUNT
        }
        if self._missed_counts or self._active_workers.get(self._node_id) != ():
            self._announce_workers()

    def _announce_workers(self) -> None:
        """A node that misses the last, empty announcement only keeps sending to stopped workers."""
        message, nodes = ActiveWorkers(tuple(sorted(self._missed_counts))), self._context.nodes
        self._record_active_workers(self._node_id, message)
        self.send_to_nodes([*self.list_stream_processes(), *nodes.schedulers, *nodes.controllers], message)


class WorkerNetwork(Network):
    def __init__(self, environment: Environment, context: NodeContext) -> None:
        super().__init__(environment, context)
        self._worker_number = context.nodes.list_workers(self._source_id).index(environment.node_id) + 1
        self._station_links = NO_LINKS
        self._missed_count = 0
        self._uplink_packets: list[bytes] = []
        self.subscribe(StationLinks, self._record_links)
        self.subscribe(DownlinkPayload, self._deliver_downlink_payload)
        environment.call_at(environment.now, self._send_heartbeat)

    @property
    def has_usable_link(self) -> bool:
        return bool(self._station_links.neighbors)

    def list_usable_neighbors(self) -> list[int]:
        return list(self._station_links.neighbors)

    def find_unavailable_reason(self) -> str | None:
        return self._station_links.unavailable_reason

    def get_route_delay(self, destination: int) -> float:
        if self._is_terrestrial(destination):
            return 0.0
        tree = self._forwarder.routes.get_tree(self._environment.now, self._station_links.neighbors, ())
        return tree.get_delay(destination)

    def create_run_id(self) -> int:
        run_id = super().create_run_id()
        return run_id - run_id % (self._context.nodes.worker_count + 1) + self._worker_number

    def _send_packet(self, packet: Packet) -> None:
        if not self._uplink_packets:
            self._environment.call_at(self._environment.now, self._send_uplink_packets)
        self._uplink_packets.append(encode_packet(packet))

    def _send_uplink_packets(self) -> None:
        packets, self._uplink_packets = self._uplink_packets, []
        self.send(self._source_id, UplinkPackets(packets))

    def _deliver_downlink_payload(self, _station: int, message: DownlinkPayload) -> None:
        self.deliver_payload(message.satellite, message.payload)

    def _record_links(self, _station: int, message: StationLinks) -> None:
        self._station_links, self._missed_count = message, 0

    def _send_heartbeat(self) -> None:
        self._environment.call_at(self._environment.now + HEARTBEAT_INTERVAL_S, self._send_heartbeat)
        self._missed_count += 1
        if self._missed_count > MAX_MISSED_HEARTBEAT_COUNT:
            self._station_links = NO_LINKS
        self.send(self._source_id, WorkerHeartbeat())
