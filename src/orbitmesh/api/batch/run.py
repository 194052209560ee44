"""Runs one batch while this station holds its lease."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from functools import reduce

from msgspec.structs import replace

from orbitmesh.api.batch import limits
from orbitmesh.api.batch.batches import BatchStore, prepare_finish
from orbitmesh.api.batch.files import FileStore
from orbitmesh.api.batch.line_generator import LineGenerator
from orbitmesh.api.batch.lines import InputLine, InputParser, LineResult, create_failure
from orbitmesh.api.batch.quota import Bound
from orbitmesh.api.batch.record_store import STATION_CLIENT, RecordStore
from orbitmesh.api.batch.records import (
    BatchRecord,
    FileRecord,
    Lease,
    Record,
    Resource,
    StopReason,
    TokenCounts,
    create_lease,
    encode_entries,
)
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.responses import ResponseContext
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.transactions import Transaction, TransactionResult

SAVE_INTERVAL_S = 0.2
RENEWAL_INTERVAL_S = 2.0
MAX_PENDING_COUNT = 1024
"""The lines that have started and have no saved result."""
MAX_UNSAVED_BYTES = 4 * 2**20
"""No line starts while more results await their save."""
MAX_HEADROOM_BYTES = 4 * 2**20
"""A result file reserves more than it needs, so that few saves change the ledger."""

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
    """Whether this station takes and renews the lease."""
    is_permitted: Callable[[Lease], bool]
    """False while the batch's API key is not configured."""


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
        self._unsaved_bytes = 0
        self._lease_lock = asyncio.Lock()
        self._is_input_damaged = False
        self._is_over_share = False

    async def run_batch(self) -> BatchRecord:
        """Return the finished batch.

        Raises an ExceptionGroup, with LeaseLostError or with the ApiError of an unavailable store.
        """
        async with asyncio.TaskGroup() as tasks:
            children = [
                tasks.create_task(each) for each in (self._generate_lines(), self._renew_periodically())
            ]
            while self._batch.finished_at is None:
                await asyncio.sleep(SAVE_INTERVAL_S)
                has_started_lines = self._next_line_number > self._batch.next_line_number
                if self._results or has_started_lines or self._is_input_damaged:
                    await self._save_results()
            for task in children:
                task.cancel()
        return self._batch

    async def _generate_lines(self) -> None:
        batch = self._batch
        async with asyncio.TaskGroup() as tasks:
            async for line in self._iterate_unfinished_lines():
                await self._pending_slots.acquire()
                while self._unsaved_bytes > MAX_UNSAVED_BYTES:
                    await asyncio.sleep(SAVE_INTERVAL_S)
                # The streams of a pending line are in the store already, and only its result releases them.
                if not (batch.stop_reason or line.number in self._pending_numbers):
                    await self._services.store.wait_for_space()
                await self._services.context.scheduler.wait_for_turn(batch.scope)
                self._pending_numbers.add(line.number)
                self._next_line_number = max(self._next_line_number, line.number + 1)
                if isinstance(line.body, ApiError):
                    self._add_result(create_failure(batch.id, line, line.body))
                elif batch.stop_reason:
                    self._add_result(create_failure(batch.id, line, STOP_ERRORS[batch.stop_reason]))
                else:
                    is_submitted = asyncio.Event()
                    tasks.create_task(self._generate_line(line, is_submitted))
                    await is_submitted.wait()

    async def _iterate_unfinished_lines(self) -> AsyncIterator[InputLine]:
        """Parse the finished lines too, because a later one can repeat their custom_id."""
        file, parser, byte_count = self._batch.input_file, InputParser(self._batch.url), 0
        try:
            async for data in self._services.files.content.iterate_content(file):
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
        self._add_result(result)
        self._streams |= streams

    def _add_result(self, result: LineResult) -> None:
        self._results.append(result)
        self._unsaved_bytes += len(result.text)

    async def _save_results(self) -> None:
        results, streams, previous = self._results, self._streams, self._batch
        self._results, self._streams = [], {}
        self._pending_numbers.difference_update(result.number for result in results)
        batch = replace(
            previous,
            next_line_number=self._next_line_number,
            pending_line_numbers=tuple(sorted(self._pending_numbers)),
            usage=reduce(
                TokenCounts.add_counts, (each.usage for each in results if each.usage), previous.usage
            ),
        )
        replies, errors = (
            [each for each in results if each.usage],
            [each for each in results if not each.usage],
        )
        open_count = (
            batch.input_file.line_count - sum(each.line_count for each in batch.result_files) - len(results)
        )
        batch = replace(
            batch,
            output_file=await self._append_lines(batch.output_file, replies, open_count, 0),
            error_file=await self._append_lines(
                batch.error_file, errors, open_count, limits.RESERVED_BYTES_PER_LINE
            ),
        )
        if self._is_input_damaged:
            await self._finish_batch(replace(batch, stop_reason="file_damaged"))
        elif open_count == 0:
            await self._finish_batch(batch)
        else:
            await self._save_progress(batch)
        self._services.generator.release_streams(streams)
        for result in results:
            self._pending_slots.release()
            self._unsaved_bytes -= len(result.text)
        if self._is_over_share and self._batch.finished_at is None:
            raise await self._stop_for_storage()

    async def _append_lines(
        self, file: FileRecord, results: list[LineResult], open_count: int, open_line_bytes: int
    ) -> FileRecord:
        """Also reserve open_line_bytes for each of the open_count lines that remain without a result."""
        data = b"".join(result.text for result in results)
        required_bytes = file.byte_count + len(data) + open_count * open_line_bytes
        reserved_bytes = required_bytes + (min(required_bytes // 4, MAX_HEADROOM_BYTES) if open_count else 0)
        if required_bytes > file.charged_bytes:
            file = await self._reserve_bytes(file, required_bytes, reserved_bytes)
        if not await self._services.files.content.write_content(file, file.byte_count, data):
            raise LeaseLostError
        return replace(
            file,
            byte_count=file.byte_count + len(data),
            line_count=file.line_count + len(results),
            reserved_bytes=min(file.reserved_bytes, reserved_bytes),
        )

    async def _reserve_bytes(self, file: FileRecord, required_bytes: int, reserved_bytes: int) -> FileRecord:
        """Results beyond the API key's share are billed, so they are saved within the cluster's limit."""
        attempts: list[tuple[int, Bound]] = [(reserved_bytes, "share"), (required_bytes, "cluster")]
        if self._batch.stop_reason:
            attempts = [(required_bytes, "none")]
        for byte_count, bound in attempts:
            reserved = replace(file, reserved_bytes=byte_count)
            write = Transaction(
                conditions=file.get_conditions(), writes=encode_entries(reserved), read_prefixes=(file.key,)
            )
            charge: dict[Resource, int] = {"bytes of files": byte_count - file.charged_bytes}
            try:
                _check_write(
                    await self._services.files.quota.execute_charged(write, file.scope, charge, bound),
                    reserved,
                )
                return reserved
            except ApiError as error:
                if error.is_temporary:
                    raise
                self._is_over_share = True
        raise await self._stop_for_storage()

    async def _stop_for_storage(self) -> LeaseLostError:
        await self._services.batches.stop_batch(self._batch.scope, self._batch.id, "storage_limit_exceeded")
        return LeaseLostError()

    async def _renew_periodically(self) -> None:
        """A save can take longer than the lease's timeout."""
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL_S)
            if self._services.can_run(self._lease):
                await self._replace_lease()

    async def _save_progress(self, batch: BatchRecord) -> None:
        await self._replace_lease(batch, *batch.result_files)
        self._batch = batch

    async def _replace_lease(self, *records: Record) -> None:
        async with self._lease_lock:
            lease = create_lease(self._batch, self._lease.owner)
            await self._execute_under_lease(Transaction(writes=encode_entries(lease, *records)), lease)
            self._lease = lease

    async def _finish_batch(self, batch: BatchRecord) -> None:
        """If the lease is lost, the next run finishes the batch."""
        batch, transaction = prepare_finish(batch, self._services.store.get_time())
        async with self._lease_lock:
            await self._execute_under_lease(transaction, batch)
            self._batch = batch

    async def _execute_under_lease(self, transaction: Transaction, written: Record) -> None:
        transaction = replace(
            transaction, conditions=self._lease.get_conditions(), read_prefixes=(written.key,)
        )
        _check_write(await self._services.store.execute(transaction, STATION_CLIENT), written)


def _check_write(result: TransactionResult, written: Record) -> None:
    """A transaction that was repeated after a lost reply fails on its own write, which it has read."""
    if not (result.succeeded or encode_entries(written).items() <= result.values.items()):
        raise LeaseLostError
