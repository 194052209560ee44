"""What the processes of a host's stations share, and the tasks of one that serves streams."""

import asyncio
import socket
import time
from collections.abc import Collection, Coroutine, Sequence
from typing import Any

from orbitmesh.api.background_positions import SLOT_BYTES, SLOT_COUNT, Position
from orbitmesh.api.http.connection import EnterNode
from orbitmesh.api.http.server import serve_api
from orbitmesh.api.http.socket_sharing import SocketChannel, SocketDispatcher, SocketReceiver, SocketSharing
from orbitmesh.api.shared_metrics import SLOTS_PER_PROCESS, MetricSnapshot, SharedMetrics
from orbitmesh.runtime.host.shared_memory import SharedSlots
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.station.node import Station

MIN_START_S = 0.75
"""In emulated time. A new worker has then heard the keys' usage, the claims and the schedulers' offers."""
READINESS_INTERVAL_S = 0.05
READINESS_TIMEOUT_S = 3.0
"""A worker then serves its sockets in any state. A client resumes elsewhere after 5 s of silence."""


class StationProcesses:
    """Created before the fork."""

    def __init__(self, nodes: NodeDirectory, local_nodes: Collection[int]) -> None:
        self._nodes = nodes
        self._channels = {worker: SocketChannel() for worker in nodes.workers if worker in local_nodes}
        self._metric_slots = {
            station: SharedSlots(SLOTS_PER_PROCESS * (nodes.worker_count + 1), MetricSnapshot)
            for station in {nodes.get_station(worker) for worker in self._channels}
        }
        self._position_slots = {
            station: SharedSlots(SLOT_COUNT, Position, SLOT_BYTES) for station in self._metric_slots
        }

    def wait_until_needed(self, worker: int) -> None:
        self._channels[worker].wait_for_message()

    async def serve_clients(
        self,
        station: Station,
        listening_socket: socket.socket | None,
        enter_node: EnterNode,
        allowed_origins: Sequence[str] = (),
    ) -> None:
        """Return only in a worker that is no longer used."""
        node, scenario = station.environment.node_id, station.context.scenario
        main_node = self._nodes.get_station(node)
        sharing: SocketSharing | None = None
        metrics, coroutines = None, list[Coroutine[Any, Any, None]]()
        if workers := self._nodes.list_workers(main_node):
            index = [main_node, *workers].index(node)
            metrics = SharedMetrics(self._metric_slots[main_node], len(workers) + 1, index)
            if station.is_worker:
                sharing = SocketReceiver(self._channels[node])
                coroutines.append(_report_readiness(station, enter_node, sharing))
            else:
                channels = {worker: self._channels[worker] for worker in workers}
                sharing = SocketDispatcher(node, channels, scenario.service.connections_per_process)
        time_scale, position_slots = scenario.emulation.time_scale, self._position_slots.get(main_node)
        server = serve_api(
            station,
            listening_socket,
            enter_node,
            time_scale,
            allowed_origins,
            sharing,
            metrics,
            position_slots,
        )
        await asyncio.gather(server, *coroutines)


async def _report_readiness(station: Station, enter_node: EnterNode, receiver: SocketReceiver) -> None:
    deadline = time.monotonic() + READINESS_TIMEOUT_S
    await asyncio.sleep(MIN_START_S * station.context.scenario.emulation.time_scale)
    while time.monotonic() < deadline and not (enter_node(station.can_serve) and station.has_prefix_index):
        await asyncio.sleep(READINESS_INTERVAL_S)
    receiver.set_ready()
