"""Division of a station's CPU time and memory between clients (journal/fair-sharing.md).

A client is the scope of an API key, or a class of requests without one, so there are few of them.
"""

import asyncio
import contextlib
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Generic, TypeVar

from orbitmesh.api.errors import ApiError

Item = TypeVar("Item")
Result = TypeVar("Result")


class FairQueue(Generic[Item]):
    """Start-time fair queuing: the waiting client that has used the least time is served next."""

    def __init__(self) -> None:
        self._queues: dict[str, deque[Item]] = {}
        self._used_times: dict[str, float] = {}
        self._virtual_time = 0.0

    def __bool__(self) -> bool:
        return bool(self._queues)

    def push_item(self, client: str, item: Item) -> None:
        if client not in self._queues:
            self._queues[client] = deque()
            # An idle client accumulates no credit.
            self._used_times[client] = max(self._used_times.get(client, 0.0), self._virtual_time)
        self._queues[client].append(item)

    def pop_item(self) -> tuple[str, Item]:
        client = min(self._queues, key=self._used_times.__getitem__)
        self._virtual_time = self._used_times[client]
        item = self._queues[client][0]
        self.remove_item(client, item)
        return client, item

    def remove_item(self, client: str, item: Item) -> None:
        self._queues[client].remove(item)
        if not self._queues[client]:
            del self._queues[client]

    def charge_time(self, client: str, duration_s: float) -> None:
        self._used_times[client] += duration_s


class LoopScheduler:
    """Runs one callback per iteration of the event loop, so that a backlog of them delays no token."""

    def __init__(self) -> None:
        self._queue: FairQueue[Callable[[], None]] = FairQueue()
        self._is_scheduled = False

    def schedule_callback(self, client: str, callback: Callable[[], None]) -> None:
        self._queue.push_item(client, callback)
        if not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_callback)

    async def wait_for_turn(self, client: str) -> None:
        turn = asyncio.Event()
        self.schedule_callback(client, turn.set)
        await turn.wait()

    def _run_callback(self) -> None:
        client, callback = self._queue.pop_item()
        start_time = time.perf_counter()
        try:
            callback()
        finally:
            # The tasks that callback started or woke run before _finish_turn, so they are charged too.
            asyncio.get_running_loop().call_soon(self._finish_turn, client, start_time)

    def _finish_turn(self, client: str, start_time: float) -> None:
        self._queue.charge_time(client, time.perf_counter() - start_time)
        self._is_scheduled = bool(self._queue)
        if self._is_scheduled:
            self._run_callback()


class FairWorker:
    """One thread for work that would block the event loop."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="worker")
        self._queue: FairQueue[Callable[[], None]] = FairQueue()
        self._is_busy = False

    async def run_function(
        self, client: str, function: Callable[..., Result], *arguments: Any, deadline: float | None = None
    ) -> Result:
        """Raise ApiError if function has not started at deadline, which is a value of time.monotonic()."""
        loop = asyncio.get_running_loop()
        started: asyncio.Future[asyncio.Future[Result]] = loop.create_future()

        def start_job() -> None:
            start_time = time.perf_counter()
            job = loop.run_in_executor(self._executor, function, *arguments)
            job.add_done_callback(lambda _: self._finish_job(client, start_time))
            started.set_result(job)

        self._queue.push_item(client, start_job)
        self._start_next_job()
        try:
            await asyncio.wait([started], timeout=None if deadline is None else deadline - time.monotonic())
        except asyncio.CancelledError:
            if started.done():
                started.result().cancel()
            else:
                self._queue.remove_item(client, start_job)
            raise
        if not started.done():
            self._queue.remove_item(client, start_job)
            message = "Too many requests await parsing at this station; retry later or use another station."
            raise ApiError("too_many_connections", message)
        return await started.result()

    def _finish_job(self, client: str, start_time: float) -> None:
        self._queue.charge_time(client, time.perf_counter() - start_time)
        self._is_busy = False
        self._start_next_job()

    def _start_next_job(self) -> None:
        if self._queue and not self._is_busy:
            self._is_busy = True
            _, start_job = self._queue.pop_item()
            start_job()


def exceeds_fair_share(held_amount: int, added_amount: int, free_amount: int) -> bool:
    """A client may grow only while it holds less than remains free, so there is always room for another.

    One client gets half of the capacity, and each of n greedy clients converges to 1 / (n + 1) of it.
    """
    return held_amount + added_amount > free_amount


class FairPool:
    """A resource of one station, of which each client may reserve its fair share."""

    def __init__(self, capacity: int, unit: str) -> None:
        self.used_amount = 0
        self._capacity = capacity
        self._unit = unit
        self._amounts: Counter[str] = Counter()

    @contextlib.contextmanager
    def reserve_amount(self, client: str, amount: int) -> Iterator[None]:
        if amount and exceeds_fair_share(self._amounts[client], amount, self._capacity - self.used_amount):
            message = (
                f"This client holds {self._amounts[client]} {self._unit} at this station, and {amount} more "
                "would exceed its share; retry later or use another station."
            )
            raise ApiError("too_many_connections", message)
        self._amounts[client] += amount
        self.used_amount += amount
        try:
            yield
        finally:
            self._amounts[client] -= amount
            self.used_amount -= amount
