"""Writes, reads and deletes the content of files, in pieces of a bounded size."""

import logging
from collections.abc import AsyncGenerator
from contextlib import aclosing
from functools import partial

from orbitmesh.api.batch.pipelining import map_pipelined
from orbitmesh.api.batch.record_store import STATION_CLIENT, RecordStore
from orbitmesh.api.batch.records import (
    CONTENT_PREFIX,
    PAGE_BYTES,
    FileRecord,
    get_content_prefix,
    get_piece_prefix,
)
from orbitmesh.protocol.checksums import add_checksum, verify_checksum
from orbitmesh.protocol.transactions import Transaction

CHUNK_BYTES = 32 * 1024
"""Bounds a value, because a backup reads a fixed number of entries at a time."""

_logger = logging.getLogger(__name__)


class ContentStore:
    """A key's reads, writes and deletions are separate clients of the window, so none waits for another."""

    def __init__(self, store: RecordStore) -> None:
        self._store = store

    async def write_content(self, file: FileRecord, offset: int, data: bytes) -> bool:
        """Return False if the saved record differs from file. data is part of it once byte_count covers it.

        An upload can raise NoSpaceError. A result needs no free space, because its save releases its streams.
        """
        conditions = file.get_conditions()

        async def write_page(page_start: int) -> bool:
            page_end, writes = min(page_start + PAGE_BYTES, len(data)), {}
            for start in range(page_start, page_end, CHUNK_BYTES):
                key = file.get_chunk_key(offset + start)
                writes[key] = add_checksum(key, data[start : start + CHUNK_BYTES])
            byte_count = page_end - page_start
            write = Transaction(
                conditions=conditions, writes=writes, bulk_bytes=byte_count if file.is_upload else None
            )
            return (await self._store.execute(write, f"{file.scope}/writes", byte_count)).succeeded

        async with aclosing(map_pipelined(write_page, range(0, len(data), PAGE_BYTES))) as outcomes:
            async for is_written in outcomes:
                if not is_written:
                    return False
        return True

    async def iterate_content(self, file: FileRecord) -> AsyncGenerator[bytes, None]:
        """Follow the offsets, and so skip the chunks that an interrupted writer has left between them."""
        page_offsets, offset = range(0, file.byte_count, PAGE_BYTES), 0
        reads = (Transaction(read_prefixes=(file.get_page_prefix(each),)) for each in page_offsets)
        read_page = partial(
            self._store.execute, client=f"{file.scope}/reads", byte_count=min(PAGE_BYTES, file.byte_count)
        )
        async with aclosing(map_pipelined(read_page, reads)) as results:
            for page_offset in page_offsets:
                values, chunks = (await anext(results)).values, []
                while offset < min(page_offset + PAGE_BYTES, file.byte_count):
                    key = file.get_chunk_key(offset)
                    chunks.append(verify_checksum(key, values.get(key, b"")))
                    offset += len(chunks[-1])
                if chunks:
                    yield b"".join(chunks)

    async def delete_content(self, file_id: str, client: str) -> None:
        """Call once the file's record is gone, after which nothing adds content."""
        prefix = get_content_prefix(file_id)
        piece_prefix = get_piece_prefix(prefix, 0)
        while True:
            deletion = Transaction(
                delete_prefixes=(piece_prefix,),
                read_prefixes=(prefix,),
                read_start_key=piece_prefix + "~",
                read_limit=1,
            )
            if not (
                values := (await self._store.execute(deletion, f"{client}/deletions", PAGE_BYTES)).values
            ):
                return
            piece_prefix = min(values)[: len(piece_prefix)]

    async def delete_orphaned_content(self) -> None:
        """Finish the deletions that were interrupted after the removal of the record.

        A record precedes its content and no id is reused, so a later scan of the records confirms an orphan.
        """
        starts = sorted(map(get_content_prefix, await self._list_file_ids()))
        gaps = zip([CONTENT_PREFIX, *(each + "~" for each in starts)], [*starts, ""], strict=True)
        file_ids = {
            file_id async for found in map_pipelined(self._list_content_ids, gaps) for file_id in found
        }
        for file_id in file_ids and file_ids - await self._list_file_ids():
            _logger.info("deleting the remaining content of %s", file_id)
            await self.delete_content(file_id, STATION_CLIENT)

    async def _list_file_ids(self) -> set[str]:
        """Include those of damaged records."""
        entries = self._store.iterate_entries(FileRecord.key_prefix, STATION_CLIENT)
        return {key.rpartition("/")[2] async for key, _ in entries}

    async def _list_content_ids(self, key_range: tuple[str, str]) -> list[str]:
        (start_key, end_key), file_ids = key_range, list[str]()
        while True:
            read = Transaction(
                read_prefixes=(CONTENT_PREFIX,), read_start_key=start_key, read_end_key=end_key, read_limit=1
            )
            if not (values := (await self._store.execute(read, STATION_CLIENT)).values):
                return file_ids
            file_ids.append(min(values).removeprefix(CONTENT_PREFIX).partition("/")[0])
            start_key = get_content_prefix(file_ids[-1]) + "~"
