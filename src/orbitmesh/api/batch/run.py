"""Runs one batch while this station holds its lease."""

import asyncio
import io
import logging
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from functools import reduce

from msgspec.structs import replace

from orbitmesh.api.batch import limits
from orbitmesh.api.batch.batches import BatchStore
from orbitmesh.api.batch.files import FileStore
from orbitmesh.api.batch.line_generator import LineGenerator
from orbitmesh.api.batch.lines import InputLine, InputParser, LineResult, create_failure
from orbitmesh.api.batch.record_store import RecordStore
from orbitmesh.api.batch.records import (
    BatchRecord,
    FileRecord,
    Lease,
    StopReason,
    TokenCounts,
    create_lease,
    encode_entries,
)
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.responses import ResponseContext
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.transactions import Transaction

SAVE_INTERVAL_S = 0.2
RENEWAL_INTERVAL_S = 2.0
MAX_PENDING_COUNT = 1024
"""The lines that have started and have no saved result."""
QUOTA_CHECK_BYTES = 4 * 2**20
"""The API key's storage is checked each time that the results have grown by this much."""

STOP_ERRORS: dict[StopReason, ApiError] = {
    "cancelled": ApiError("batch_cancelled", "The batch was cancelled before this request had finished."),
    "expired": ApiError("batch_expired", "The completion_window ended before this request had finished."),
    "storage_limit_exceeded": ApiError(
        "storage_limit_exceeded",
        "The batch stopped, because its results filled the API key's storage; delete files.",
    ),
    "file_damaged": ApiError("file_damaged", "The saved input file is damaged; upload it again."),
}

_logger = logging.getLogger(__name__)


class LeaseLostError(Exception):
    """Another station has taken the batch, or the batch was stopped."""


@dataclass(frozen=True)
class BatchServices:
    context: ResponseContext
    store: RecordStore
    files: FileStore
    batches: BatchStore
    generator: LineGenerator
    can_run: Callable[[Lease], bool]


class BatchRun:
    """It may end at any point. The next run repeats the lines without a saved result, which replays them."""

    def __init__(self, services: BatchServices, batch: BatchRecord, lease: Lease) -> None:
        self._services = services
        self._batch = batch
        self._lease = lease
        self._next_line_number = batch.next_line_number
        self._pending_numbers = set(batch.pending_line_numbers)
        self._pending_slots = asyncio.Semaphore(MAX_PENDING_COUNT)
        self._results: list[LineResult] = []
        self._streams: dict[str, StreamRequest] = {}
        """Those of _results."""
        self._is_input_damaged = False

    async def run_batch(self) -> None:
        """Raises an ExceptionGroup, with LeaseLostError or with the ApiError of an unavailable store."""
        async with asyncio.TaskGroup() as tasks:
            generation = tasks.create_task(self._generate_lines())
            renewal_time = time.monotonic()
            while self._batch.finished_at is None:
                await asyncio.sleep(SAVE_INTERVAL_S)
                is_due = time.monotonic() >= renewal_time and self._services.can_run(self._lease)
                if self._results or self._is_input_damaged or is_due:
                    renewal_time = time.monotonic() + RENEWAL_INTERVAL_S
                    await self._save_results()
            generation.cancel()

    async def _generate_lines(self) -> None:
        batch = self._batch
        async with asyncio.TaskGroup() as tasks:
            async for line in self._iterate_unfinished_lines():
                await self._pending_slots.acquire()
                await self._services.context.scheduler.wait_for_turn(batch.scope)
                self._pending_numbers.add(line.number)
                self._next_line_number = max(self._next_line_number, line.number + 1)
                if isinstance(line.body, ApiError):
                    self._results.append(create_failure(batch.id, line, line.body))
                elif batch.stop_reason:
                    self._results.append(create_failure(batch.id, line, STOP_ERRORS[batch.stop_reason]))
                else:
                    is_submitted = asyncio.Event()
                    tasks.create_task(self._generate_line(line, is_submitted))
                    await is_submitted.wait()

    async def _iterate_unfinished_lines(self) -> AsyncIterator[InputLine]:
        """Parse the finished lines too, because a later one can repeat their custom_id."""
        file, parser, byte_count = self._batch.input_file, InputParser(self._batch.url), 0
        try:
            async for data in self._services.files.iterate_content(file):
                byte_count += len(data)
                for line in await self._services.context.worker.run_function(
                    file.scope, parser.parse_lines, data, byte_count == file.byte_count
                ):
                    if line.number >= self._next_line_number or line.number in self._pending_numbers:
                        yield line
        except DamagedValueError as error:
            _logger.error("a batch fails on its input file: %s", error)
            self._is_input_damaged = True

    async def _generate_line(self, line: InputLine, is_submitted: asyncio.Event) -> None:
        result, streams = await self._services.generator.generate_result(self._batch, line, is_submitted)
        self._results.append(result)
        self._streams |= streams

    async def _save_results(self) -> None:
        results, streams, previous = self._results, self._streams, self._batch
        self._results, self._streams = [], {}
        self._pending_numbers.difference_update(result.number for result in results)
        usages = [result.usage for result in results if result.usage]
        batch = replace(
            previous,
            next_line_number=self._next_line_number,
            pending_line_numbers=tuple(sorted(self._pending_numbers)),
            usage=reduce(TokenCounts.add_counts, usages, previous.usage),
        )
        batch = replace(
            batch,
            output_file=await self._append_lines(batch.output_file, [each for each in results if each.usage]),
            error_file=await self._append_lines(
                batch.error_file, [each for each in results if not each.usage]
            ),
        )
        if self._is_input_damaged:
            await self._finish_batch(replace(batch, stop_reason="file_damaged"))
        elif batch.output_file.line_count + batch.error_file.line_count == batch.input_file.line_count:
            await self._finish_batch(batch)
        else:
            await self._save_progress(batch)
        self._services.generator.release_streams(streams)
        for _ in results:
            self._pending_slots.release()
        if _count_quota_checks(batch) > _count_quota_checks(previous):
            await self._stop_if_over_quota()

    async def _append_lines(self, file: FileRecord, results: list[LineResult]) -> FileRecord:
        data = b"".join(result.text for result in results)
        if not await self._services.files.write_content(
            file, file.byte_count, io.BytesIO(data), self._lease.get_conditions()
        ):
            raise LeaseLostError
        return replace(
            file, byte_count=file.byte_count + len(data), line_count=file.line_count + len(results)
        )

    async def _save_progress(self, batch: BatchRecord) -> None:
        lease = create_lease(batch, self._lease.owner)
        writes = encode_entries(lease, batch, batch.output_file, batch.error_file)
        result = await self._services.store.execute(
            Transaction(conditions=self._lease.get_conditions(), writes=writes, read_prefixes=(lease.key,))
        )
        if not result.succeeded and result.values != encode_entries(lease):
            raise LeaseLostError
        self._batch, self._lease = batch, lease

    async def _finish_batch(self, batch: BatchRecord) -> None:
        """Publish the result files that have lines. If the lease is lost, the next run does."""
        now, files = int(self._services.store.get_time()), (batch.output_file, batch.error_file)
        batch = replace(batch, finished_at=now, retained_until=now + limits.MAX_RETENTION_S)
        published = [
            replace(file, state="ready", created_at=now, retained_until=now + batch.output_retention_s)
            for file in files
            if file.line_count
        ]
        empty_keys = [key for file in files if not file.line_count for key in file.list_prefixes()]
        transaction = Transaction(
            conditions=self._lease.get_conditions(),
            writes=encode_entries(batch, *published),
            delete_prefixes=(self._lease.key, *empty_keys),
        )
        if not (await self._services.store.execute(transaction)).succeeded:
            raise LeaseLostError
        self._batch = batch

    async def _stop_if_over_quota(self) -> None:
        try:
            await self._services.files.check_quota(self._batch.scope, 0, 0)
        except ApiError as error:
            if error.is_temporary:
                raise
            await self._services.batches.stop_batch(
                self._batch.scope, self._batch.id, "storage_limit_exceeded"
            )


def _count_quota_checks(batch: BatchRecord) -> int:
    return (batch.output_file.byte_count + batch.error_file.byte_count) // QUOTA_CHECK_BYTES
