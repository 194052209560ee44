"""Takes the batches that no station runs, and deletes what has expired."""

import asyncio
import random
import secrets
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from msgspec.structs import replace

from orbitmesh.api.batch.line_streams import release_abandoned_streams
from orbitmesh.api.batch.record_store import STATION_CLIENT
from orbitmesh.api.batch.records import BatchRecord, Lease, create_lease, encode_entries
from orbitmesh.api.batch.run import BatchRun, BatchServices, LeaseLostError
from orbitmesh.api.errors import ApiError
from orbitmesh.api.openai.choices import cancel_tasks
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.station.streams.errors import report_exception

POLL_INTERVAL_S = 1.0
LEASE_TIMEOUT_S = 8.0
"""A lease that has not changed for this long, by the observer's own clock, may be taken."""
SWEEP_INTERVAL_S = 300.0

Sweep = Callable[[], Awaitable[None]]


class BatchRunner:
    """Every station has one. Two runs of a batch are harmless: they share its streams, and only one saves."""

    def __init__(self, services: BatchServices, station_count: int) -> None:
        self._station_count = station_count
        self._services = services
        self._id = secrets.token_hex(8)
        self._runs: dict[str, asyncio.Task[None]] = {}
        """By batch id."""
        self._first_seen_times: dict[Lease, float] = {}
        self.is_poll_due = asyncio.Event()
        self._is_sweep_due = asyncio.Event()
        self._was_store_full: bool | None = None

    async def run_batches(self) -> None:
        """Run until canceled."""
        sweeper = asyncio.create_task(self._sweep_periodically())
        try:
            while True:
                await wait_until_due(self.is_poll_due, POLL_INTERVAL_S)
                with _contain_exceptions():
                    await self._poll_leases()
        finally:
            await cancel_tasks([sweeper, *self._runs.values()])

    async def _poll_leases(self) -> None:
        leases = [lease async for lease in self._services.store.iterate_records(Lease)]
        now = time.monotonic()
        self._first_seen_times = {lease: self._first_seen_times.get(lease, now) for lease in leases}
        if self._services.store.is_full != self._was_store_full:
            self._was_store_full = self._services.store.is_full
            self._is_sweep_due.set()
        # A run whose lease is gone has just finished, or notices at its next write.
        revoked = (each for each in leases if each.owner != self._id or not self._services.is_permitted(each))
        await cancel_tasks([self._runs[each.id] for each in revoked if each.id in self._runs])
        self._runs = {batch_id: task for batch_id, task in self._runs.items() if not task.done()}
        for lease in leases:
            is_free = lease.owner in ("", self._id) or now - self._first_seen_times[lease] >= LEASE_TIMEOUT_S
            with _contain_exceptions():
                if not lease.is_stopped and self._services.store.has_passed(lease.expires_at):
                    await self._services.batches.stop_batch(lease.scope, lease.id, "expired")
                elif is_free and lease.id not in self._runs and self._services.can_run(lease):
                    await self._take_lease(lease)

    async def _take_lease(self, previous: Lease) -> None:
        store = self._services.store
        if (
            store.is_full
            or (batch := await store.read_record(BatchRecord, previous.scope, previous.id)) is None
        ):
            return
        lease = create_lease(batch, self._id)
        output_file, error_file = (replace(file, nonce=lease.nonce) for file in batch.result_files)
        batch = replace(batch, output_file=output_file, error_file=error_file)
        writes = encode_entries(lease, *batch.result_files)
        transaction = Transaction(conditions=previous.get_conditions(), writes=writes)
        if (await store.execute(transaction, STATION_CLIENT)).succeeded:
            self._runs[batch.id] = asyncio.create_task(self._finish_run(batch, lease))

    async def _finish_run(self, batch: BatchRecord, lease: Lease) -> None:
        with _contain_exceptions():
            if (await BatchRun(self._services, batch, lease).run_batch()).stop_reason:
                self._is_sweep_due.set()

    async def _sweep_periodically(self) -> None:
        while True:
            await wait_until_due(self._is_sweep_due, SWEEP_INTERVAL_S * random.uniform(0.5, 1.0))
            batches, files = self._services.batches, self._services.files
            release = partial(release_abandoned_streams, self._services.store, self._services.generator)
            sweeps: list[Sweep] = [batches.sweep_batches, files.delete_expired_files, release]
            # This search takes a request per file, so one station runs it per interval, on average.
            if random.randrange(self._station_count) == 0:
                sweeps.append(files.content.delete_orphaned_content)
            for sweep in sweeps:
                with _contain_exceptions():
                    await sweep()


async def wait_until_due(is_due: asyncio.Event, timeout_s: float) -> None:
    """Python 3.11's asyncio.wait_for discards a cancellation that arrives together with the event."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await is_due.wait()
    is_due.clear()


@contextmanager
def _contain_exceptions() -> Iterator[None]:
    """Log what is unexpected. All state is in the store, so a later poll or sweep repeats the work."""
    try:
        yield
    except* (ApiError, LeaseLostError):
        pass
    except* Exception as group:
        for exception in group.exceptions:
            report_exception(exception)
