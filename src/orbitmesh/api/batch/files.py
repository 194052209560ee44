"""The files of all API keys, whose content is in the store."""

from collections.abc import AsyncGenerator, Iterator
from contextlib import aclosing
from functools import partial
from itertools import count
from typing import BinaryIO

from msgspec.structs import replace

from orbitmesh.api.batch import limits
from orbitmesh.api.batch.pipelining import map_pipelined
from orbitmesh.api.batch.record_store import RecordStore
from orbitmesh.api.batch.records import PAGE_BYTES, FileRecord, Lease, encode_entries
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.fair_sharing import exceeds_fair_share
from orbitmesh.api.openai.parsing import Origin
from orbitmesh.protocol.checksums import add_checksum, verify_checksum
from orbitmesh.protocol.transactions import Transaction

CHUNK_BYTES = 32 * 1024
"""Bounds a value, because a backup reads a fixed number of entries at a time."""


def iterate_pages(content: BinaryIO) -> Iterator[bytes]:
    content.seek(0)
    return iter(partial(content.read, PAGE_BYTES), b"")


class FileStore:
    def __init__(self, store: RecordStore) -> None:
        self._store = store

    async def create_file(
        self, file: FileRecord, origin: Origin, digest: str, content: BinaryIO
    ) -> FileRecord:
        """Save an upload, or finish that of an earlier request."""

        async def prepare_record() -> tuple[FileRecord, Transaction]:
            await self.check_quota(file.scope, file.byte_count, 1)
            # The content of an interrupted upload is deleted with this record.
            return replace(file, retained_until=file.created_at + limits.MIN_RETENTION_S), Transaction()

        origin = origin._replace(idempotency_key=origin.idempotency_key or file.id)
        while True:
            saved = await self._store.create_record(FileRecord, origin, digest, prepare_record)
            if saved.state != "writing":
                return saved
            conditions = saved.get_conditions()
            if await self.write_content(saved, 0, content, conditions):
                ready = replace(saved, state="ready", retained_until=file.retained_until)
                await self._store.execute(Transaction(conditions=conditions, writes=encode_entries(ready)))

    async def check_quota(self, scope: str, byte_count: int, file_count: int) -> None:
        """Raise ApiError unless scope may store that much more. Concurrent requests can overshoot."""
        files = [file async for file in self._store.iterate_records(FileRecord)]
        own_files = [file for file in files if file.scope == scope]
        own_bytes, total_bytes = (sum(file.byte_count for file in each) for each in (own_files, files))
        if exceeds_fair_share(own_bytes, byte_count, limits.MAX_STORED_BYTES - total_bytes) or (
            exceeds_fair_share(len(own_files), file_count, limits.MAX_FILE_COUNT - len(files))
        ):
            message = (
                f"This API key stores {len(own_files)} files with {own_bytes} bytes, and more would exceed "
                f"its share of {limits.MAX_FILE_COUNT} files or {limits.MAX_STORED_BYTES} bytes; "
                "delete files."
            )
            raise ApiError("storage_limit_exceeded", message)

    async def get_file(self, scope: str, file_id: str, parameter: str = "id") -> FileRecord:
        file = await self._store.read_record(FileRecord, scope, file_id)
        if file is None or not self._is_visible(file):
            raise ApiError(
                "file_not_found", "The file does not exist, or its retention has ended.", parameter
            )
        return file

    async def list_files(self, scope: str) -> list[FileRecord]:
        return [
            file async for file in self._store.iterate_records(FileRecord, scope) if self._is_visible(file)
        ]

    async def delete_file(self, file: FileRecord) -> None:
        """Write nothing unless an unfinished batch has the file, because a full store only deletes."""
        while True:
            saved = await self._store.read_record(FileRecord, file.scope, file.id)
            if saved is None or (saved.state, saved.retained_until) != (file.state, file.retained_until):
                return
            leases = [lease async for lease in self._store.iterate_records(Lease, file.scope)]
            if not any(file.id in lease.file_ids for lease in leases):
                deletion = Transaction(
                    conditions=saved.get_conditions(), delete_prefixes=saved.list_prefixes()
                )
            elif saved.state == "ready":
                # The upload's Idempotency-Key is free at once, as after any other deletion.
                deletion = Transaction(
                    conditions=saved.get_conditions(),
                    writes=encode_entries(replace(saved, state="deleted", request_key="")),
                    delete_prefixes=(saved.request_key,) if saved.request_key else (),
                )
            else:
                return
            if (await self._store.execute(deletion)).succeeded:
                return

    async def delete_expired_files(self) -> None:
        async for file in self._store.iterate_records(FileRecord):
            if file.state == "deleted" or self._store.has_passed(file.retained_until):
                await self.delete_file(file)

    async def write_content(
        self, file: FileRecord, offset: int, content: BinaryIO, conditions: dict[str, bytes | None]
    ) -> bool:
        """Return False if conditions have failed. content is part of the file once its record covers it."""

        async def write_page(page: tuple[int, bytes]) -> bool:
            (page_offset, data), writes = page, {}
            for start in range(0, len(data), CHUNK_BYTES):
                key = file.get_chunk_key(page_offset + start)
                writes[key] = add_checksum(key, data[start : start + CHUNK_BYTES])
            return (await self._store.execute(Transaction(conditions=conditions, writes=writes))).succeeded

        pages = zip(count(offset, PAGE_BYTES), iterate_pages(content), strict=False)
        return all([is_written async for is_written in map_pipelined(write_page, pages)])

    async def iterate_content(self, file: FileRecord) -> AsyncGenerator[bytes, None]:
        """Follow the offsets, and so skip the chunks that an interrupted writer has left between them."""
        page_offsets, offset = range(0, file.byte_count, PAGE_BYTES), 0
        reads = (Transaction(read_prefixes=(file.get_page_prefix(each),)) for each in page_offsets)
        async with aclosing(map_pipelined(self._store.execute, reads)) as results:
            for page_offset in page_offsets:
                values, chunks = (await anext(results)).values, []
                while offset < min(page_offset + PAGE_BYTES, file.byte_count):
                    key = file.get_chunk_key(offset)
                    chunks.append(verify_checksum(key, values.get(key, b"")))
                    offset += len(chunks[-1])
                if chunks:
                    yield b"".join(chunks)

    def _is_visible(self, file: FileRecord) -> bool:
        return file.state == "ready" and not self._store.has_passed(file.retained_until)
