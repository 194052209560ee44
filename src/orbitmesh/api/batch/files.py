"""The files of all API keys: their creation, their visibility and their deletion."""

import asyncio
from collections import Counter
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any, BinaryIO

from msgspec.structs import replace

from orbitmesh.api.batch.content import ContentStore
from orbitmesh.api.batch.quota import Quota
from orbitmesh.api.batch.record_store import RecordStore
from orbitmesh.api.batch.records import (
    FILE_ID_LENGTH,
    PIECE_BYTES,
    Amounts,
    BatchRecord,
    FileRecord,
    Lease,
    Resource,
    create_id,
    encode_entries,
)
from orbitmesh.api.errors import ApiError
from orbitmesh.api.openai.parsing import Origin
from orbitmesh.protocol.transactions import Transaction, TransactionResult

UPLOAD_TIMEOUT_S = 60
"""The record of an unfinished upload is deleted this long after its last renewal."""
SEGMENT_BYTES = 8 * 2**20
"""An upload can renew its record only between segments, because that record is each page's condition."""


class FileStore:
    def __init__(self, store: RecordStore) -> None:
        self._store = store
        self.content = ContentStore(store)
        self.quota = Quota(store, self._count_amounts)
        self._deletions: set[asyncio.Task[None]] = set()

    async def create_file(
        self, file: FileRecord, origin: Origin, digest: str, content: BinaryIO
    ) -> FileRecord:
        """Save an upload, or finish that of an earlier request."""

        async def prepare_record() -> tuple[FileRecord, Transaction]:
            now = self._store.get_time()  # The content of an earlier attempt's id may be in deletion.
            record = replace(file, id=create_id("file-", now), created_at=int(now))
            return self._renew_upload(record), Transaction(bulk_bytes=file.byte_count)

        async def execute(transaction: Transaction) -> TransactionResult:
            charge: dict[Resource, int] = {"bytes of files": file.byte_count, "files": 1}
            return await self.quota.execute_charged(transaction, file.scope, charge)

        origin = origin._replace(idempotency_key=origin.idempotency_key or file.id)
        while True:
            saved = await self._store.create_record(FileRecord, origin, digest, prepare_record, execute)
            if saved.state != "writing":
                return saved
            await self._write_upload(saved, content, file.retained_until - file.created_at)

    async def get_file(self, scope: str, public_id: str, parameter: str = "id") -> FileRecord:
        file = await self._store.read_record(FileRecord, scope, public_id[:FILE_ID_LENGTH])
        if file is None or file.public_id != public_id or not await self._filter_visible(scope, [file]):
            raise ApiError(
                "file_not_found", "The file does not exist, or its retention has ended.", parameter
            )
        return file

    async def list_files(self, scope: str) -> list[FileRecord]:
        return await self._filter_visible(
            scope, [file async for file in self._store.iterate_records(FileRecord, scope)]
        )

    async def delete_file(self, file: FileRecord) -> bool:
        """Return whether the record is gone. Its content follows in the background.

        Write nothing unless an unfinished batch has the file, because a full store only deletes.
        """
        while True:
            saved = await self._store.read_record(FileRecord, file.scope, file.id)
            if saved is None:
                break
            if (saved.state, saved.retained_until) != (file.state, file.retained_until):
                return False
            if file.id not in await self._list_leased_ids(file.scope):
                deletion = Transaction(
                    conditions=saved.get_conditions(), delete_prefixes=saved.list_prefixes()
                )
            elif saved.state != "ready":
                return False
            elif self._store.is_full:
                message = "The store is full, and an unfinished batch reads this file; cancel that first."
                raise ApiError("store_unavailable", message)
            else:
                # The upload's Idempotency-Key is free at once, as after any other deletion.
                deletion = Transaction(
                    conditions=saved.get_conditions(),
                    writes=encode_entries(replace(saved, state="deleted", request_key="")),
                    delete_prefixes=(saved.request_key,) if saved.request_key else (),
                )
            if (await self._store.execute(deletion, file.scope)).succeeded:
                if deletion.writes:
                    return False
                break
        if file.charged_bytes > PIECE_BYTES:
            self._start_deletion(self.content.delete_content(file.id, file.scope))
        return True

    async def delete_expired_files(self) -> None:
        leased_ids = await self._list_leased_ids(None)
        files = {file.id: file async for file in self._store.iterate_records(FileRecord)}
        if not (expired_ids := {file.id for file in files.values() if self._is_expired(file, leased_ids)}):
            return
        # A batch that was stopped in a full store has no lease, and needs its input for its lines' errors.
        async for batch in self._store.iterate_records(BatchRecord):
            if batch.finished_at is None and all(file.id in files for file in batch.result_files):
                expired_ids.discard(batch.input_file.id)
        for file_id in expired_ids:
            await self.delete_file(files[file_id])

    def _is_expired(self, file: FileRecord, leased_ids: set[str]) -> bool:
        """An upload that is deleted too early starts again, so it needs no margin for a wrong clock."""
        has_passed = self._store.has_passed if file.is_upload else self._store.has_safely_passed
        return file.id not in leased_ids and (file.state == "deleted" or has_passed(file.expires_at))

    async def _write_upload(self, file: FileRecord, content: BinaryIO, retention_s: int) -> None:
        """Return once file is ready, or another request has changed its record."""
        content.seek(0)
        try:
            for offset in range(0, file.byte_count, SEGMENT_BYTES):
                if self._store.get_time() > file.retained_until - UPLOAD_TIMEOUT_S * 3 / 4:
                    file, previous = self._renew_upload(file), file
                    await self._replace_record(previous, file)
                if not await self.content.write_content(file, offset, content.read(SEGMENT_BYTES)):
                    return
            await self._replace_record(
                file, replace(file, state="ready", retained_until=file.created_at + retention_s)
            )
        except ApiError:
            self._start_deletion(self.delete_file(file))
            raise

    def _renew_upload(self, file: FileRecord) -> FileRecord:
        return replace(file, retained_until=int(self._store.get_time()) + UPLOAD_TIMEOUT_S)

    async def _replace_record(self, previous: FileRecord, file: FileRecord) -> None:
        write = Transaction(conditions=previous.get_conditions(), writes=encode_entries(file))
        await self._store.execute(write, file.scope)

    def _start_deletion(self, deletion: Coroutine[Any, Any, object]) -> None:
        async def run_deletion() -> None:
            with suppress(ApiError):  # A later sweep finishes it.
                await deletion

        self._deletions.add(task := asyncio.create_task(run_deletion()))
        task.add_done_callback(self._deletions.discard)

    async def _count_amounts(self) -> Amounts:
        amounts: Counter[tuple[str, Resource]] = Counter()
        leased_ids = await self._list_leased_ids(None)
        async for file in self._store.iterate_records(FileRecord):
            # An expired upload could still be renewed, so it counts unless it is deleted first.
            if self._is_expired(file, leased_ids) and (not file.is_upload or await self.delete_file(file)):
                continue
            amounts[file.scope, "bytes of files"] += file.charged_bytes
            amounts[file.scope, "files"] += 1
        async for lease in self._store.iterate_records(Lease):
            amounts[lease.scope, "unfinished batches"] += 1
        return amounts

    async def _list_leased_ids(self, scope: str | None) -> set[str]:
        return {each async for lease in self._store.iterate_records(Lease, scope) for each in lease.file_ids}

    async def _filter_visible(self, scope: str, files: list[FileRecord]) -> list[FileRecord]:
        """A full store cannot publish a stopped batch's results, whose owner must be able to free it."""
        visible_ids = {file.id for file in files if file.state == "ready"}
        if self._store.is_full:
            result_ids = {file.id for file in files if file.purpose == "batch_output" and file.line_count}
            visible_ids |= result_ids - await self._list_leased_ids(scope)
        return [
            file for file in files if file.id in visible_ids and not self._store.has_passed(file.expires_at)
        ]
