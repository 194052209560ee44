"""The process driver on asyncio, for stations and controllers, which also do HTTP and store I/O."""

import asyncio
import logging
from collections.abc import Callable
from typing import Any, TypeVar

from orbitmesh.protocol.environment import Disk
from orbitmesh.protocol.transactions import StoreCallback, Transaction
from orbitmesh.runtime.datagrams import DatagramEndpoint
from orbitmesh.runtime.deployment import Deployment
from orbitmesh.runtime.process_driver import ProcessDriver
from orbitmesh.runtime.shared_memory import SharedMemory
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
        self._wake_handle = self._loop.call_later(0, self._handle_wake)
        self._wake_time: float | None = self.get_next_time()
        for descriptor in endpoint.sockets:
            self._loop.add_reader(descriptor, self._run_events)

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
        task.add_done_callback(self._store_tasks.discard)

    def is_node_ready(self) -> bool:
        node = self.environment.node
        return not isinstance(node, Station) or node.can_serve()

    async def _request_store(self, transactions: list[Transaction], callback: StoreCallback) -> None:
        try:
            results = await self._store.execute(transactions)
            if any(transaction.writes for transaction in transactions):
                self.environment.store_refusal = None
        except StoreUnavailableError as error:
            logger.debug("store request failed: %s", error)
            if isinstance(error, StoreRefusedError):
                self.environment.store_refusal = str(error)
            results = None
        self.enter_node(callback, results)

    def _run_events(self) -> None:
        if self.failure.done():
            return
        self._is_in_node = True
        try:
            self.receive_datagrams()
            self._events_end_time = self.run_due_timers()
            self._schedule_wake()
        except Exception as error:
            self.failure.set_exception(error)
        finally:
            self._is_in_node = False

    def _handle_wake(self) -> None:
        self._wake_time = None
        self._run_events()

    def _schedule_wake(self) -> None:
        wait_s = self.get_wait_time()
        if self.get_next_time() != self._wake_time:
            self._wake_handle.cancel()
            self._wake_time = self.get_next_time()
            self._wake_handle = self._loop.call_later(wait_s, self._handle_wake)
