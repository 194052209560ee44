"""The process driver on asyncio, for stations and controllers, which also do HTTP and store I/O."""

import asyncio
import heapq
import logging
from collections.abc import Callable
from typing import Any, TypeVar

from orbitmesh.protocol.environment import Disk
from orbitmesh.protocol.transactions import StoreCallback, Transaction
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.drivers.process_driver import ProcessDriver
from orbitmesh.runtime.host.shared_memory import SharedMemory
from orbitmesh.runtime.transport.datagram_format import PASSIVE_FRAME_KIND
from orbitmesh.runtime.transport.datagrams import Arrival, DatagramEndpoint
from orbitmesh.station.node import Station
from orbitmesh.store.interface import StoreClient, StoreRefusedError, StoreUnavailableError

logger = logging.getLogger(__name__)
Result = TypeVar("Result")


class GroundDriver(ProcessDriver):
    status_interval_s = 0.5

    def __init__(
        self,
        node_id: int,
        deployment: Deployment,
        shared: SharedMemory,
        endpoint: DatagramEndpoint,
        disk: Disk,
        store: StoreClient,
    ) -> None:
        super().__init__(node_id, deployment, shared, endpoint, disk)
        self._store = store
        self._loop = asyncio.get_running_loop()
        self.failure: asyncio.Future[None] = self._loop.create_future()
        """Receives the first exception of an event, after which the node's state cannot be trusted."""
        self._store_tasks: set[asyncio.Task[None]] = set()
        self._events_end_time = self.environment.time
        self._is_in_node = False
        self._passive_frames: list[tuple[float, int, bytes]] = []
        """A heap of (arrival time, source, payload). As timers, they would each cost a wake-up."""
        self._wake_time: float | None = None
        self.environment.call_after_events = lambda callback: self._loop.call_soon(
            self._run_callback, callback
        )
        self._loop.call_soon(self._handle_wake)
        for descriptor in endpoint.list_wake_descriptors():
            self._loop.add_reader(descriptor, self._handle_wake)

    def enter_node(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """Call into the node from the event loop, with its clock at the present."""
        if self._is_in_node:
            return function(*arguments)
        self._run_events()
        self._is_in_node = True
        try:
            self.environment.advance_time(self._events_end_time)
            return function(*arguments)
        finally:
            self._is_in_node = False
            self._schedule_wake()

    def execute_transactions(
        self, source: int, transactions: list[Transaction], callback: StoreCallback
    ) -> None:
        task = self._loop.create_task(self._request_store(transactions, callback))
        self._store_tasks.add(task)
        task.add_done_callback(self._finish_store_task)

    def is_node_ready(self) -> bool:
        node = self.environment.node
        return not isinstance(node, Station) or node.can_serve()

    async def _request_store(self, transactions: list[Transaction], callback: StoreCallback) -> None:
        try:
            results = await self._store.execute(transactions)
            # A transaction that lacks space is answered without an attempt to write.
            if any(
                transaction.writes and (result.space is None or result.space.can_hold(transaction))
                for transaction, result in zip(transactions, results, strict=True)
            ):
                self.environment.store_refusal = None
        except StoreUnavailableError as error:
            logger.debug("store request failed: %s", error)
            if isinstance(error, StoreRefusedError):
                self.environment.store_refusal = str(error)
            results = None
        self.enter_node(callback, results)

    def _finish_store_task(self, task: asyncio.Task[None]) -> None:
        """The result of a request is an event like any other, so its exception stops the node."""
        self._store_tasks.discard(task)
        if not (task.cancelled() or self.failure.done()) and (error := task.exception()):
            self.failure.set_exception(error)

    def _run_callback(self, callback: Callable[[], None]) -> None:
        self.enter_node(self.environment.call_now, callback)
        self._run_events()

    def _run_events(self) -> None:
        if self.failure.done():
            return
        self._is_in_node = True
        try:
            self.receive_datagrams()
            self._deliver_passive_frames()
            self._events_end_time = self.run_due_timers()
            self._schedule_wake()
        except Exception as error:
            self.failure.set_exception(error)
        finally:
            self._is_in_node = False

    def _schedule_arrival(self, arrival: Arrival | None) -> None:
        if arrival is not None and arrival[0] == PASSIVE_FRAME_KIND:
            _, source, time, payload = arrival
            heapq.heappush(self._passive_frames, (time, source, payload))
        else:
            super()._schedule_arrival(arrival)

    def _deliver_passive_frames(self) -> None:
        """One that arrived before every due timer has delayed nothing, and does not count as late."""
        frames, environment = self._passive_frames, self.environment
        while frames and frames[0][0] <= self._clock.get_time():
            time, source, payload = heapq.heappop(frames)
            if time <= self.get_next_time():
                environment.advance_time(time)
                environment.receive_frame(source, payload)
            else:
                super()._schedule_arrival((PASSIVE_FRAME_KIND, source, time, payload))

    def _handle_wake(self) -> None:
        self._wake_time = None
        self._run_events()

    def _schedule_wake(self) -> None:
        while (time := self.get_next_time()) != self._wake_time:
            self._wake_time = time
            self._endpoint.set_wake_time(time)
            self.receive_datagrams()
