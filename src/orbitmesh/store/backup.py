"""A consistent copy of the saved streams in one file, which any back end can load.

The file is gzip, which detects damage and truncation: a header, then pages of entries. A page is a 32-bit
length and a MessagePack map, and an empty page is the last. Format 1 has no key under CONTROL_PREFIX.
"""

import gzip
import zlib
from collections.abc import AsyncIterator, Iterator
from io import BufferedReader
from pathlib import Path
from typing import BinaryIO, Protocol

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.protocol.lane_records import CONTROL_PREFIX, DEPLOYMENT_KEY, LAST_EPOCH_KEY
from orbitmesh.protocol.transactions import Transaction, TransactionResult

BACKUP_HEADER = b"orbitmesh backup 2\n"
FORMAT_1_HEADER = b"orbitmesh backup 1\n"
PENDING_HEADER_PREFIX = b"orbitmesh pending restore 1 "
"""A pending restore is a line with this prefix and the new store's id, and then a backup or nothing."""
_RELEASED_PREFIX = "control/"
"""Outside CONTROL_PREFIX, it has the keys by which 022d613 and 6d5362c identified stores and restores."""
_RELEASED_RESTORE_KEY = _RELEASED_PREFIX + "restore"
_LENGTH_BYTES = 4
_MAX_HEADER_BYTES = 200
_MAX_PAGE_BYTES = 2**30


class StoreReader(Protocol):
    """The methods of StoreClient that a backup needs."""

    async def execute(self, transactions: list[Transaction]) -> list[TransactionResult]: ...

    def read_snapshot(self) -> AsyncIterator[dict[str, bytes]]: ...


async def write_backup(store: StoreReader | None, file: BinaryIO) -> int:
    """Return the number of entries written, which is 0 without a store. Raises StoreUnavailableError."""
    entry_count = 0
    with gzip.GzipFile("", "wb", compresslevel=1, fileobj=file) as archive:

        def write_page(page: dict[str, bytes]) -> None:
            data = msgspec.msgpack.encode(page)
            archive.write(len(data).to_bytes(_LENGTH_BYTES) + data)

        archive.write(BACKUP_HEADER)
        if store is not None:
            async for page in store.read_snapshot():
                if entries := {key: value for key, value in page.items() if not _is_obsolete(key)}:
                    write_page(entries)
                    entry_count += len(entries)
        write_page({})
    return entry_count


def _is_obsolete(key: str) -> bool:
    return key.startswith(_RELEASED_PREFIX) and not key.startswith(CONTROL_PREFIX)


async def is_store_initialized(store: StoreReader) -> bool:
    """Return False if the store is new, or has only a part of a restore. Raises StoreUnavailableError."""
    read = Transaction(read_prefixes=(_RELEASED_RESTORE_KEY, DEPLOYMENT_KEY, LAST_EPOCH_KEY))
    # 022d613 and 6d5362c restored in place. Meanwhile they set their key, or deleted DEPLOYMENT_KEY.
    return (await store.execute([read]))[0].values.keys() == {DEPLOYMENT_KEY, LAST_EPOCH_KEY}


def read_pending_header(file: BufferedReader) -> str:
    """Consume the first line of a pending restore, and return its store id. Return "" for any other file."""
    if not file.peek().startswith(PENDING_HEADER_PREFIX):
        return ""
    return file.readline(_MAX_HEADER_BYTES).removeprefix(PENDING_HEADER_PREFIX).decode("latin-1").strip()


def read_backup(path: Path) -> Iterator[dict[str, bytes]]:
    """Yield the pages. The file is known to be intact only after the last one."""
    try:
        with path.open("rb") as file, gzip.open(file) as archive:
            read_pending_header(file)
            if archive.read(len(BACKUP_HEADER)) not in (BACKUP_HEADER, FORMAT_1_HEADER):
                raise OSError(f"it does not start with {BACKUP_HEADER.decode().strip()!r}")
            while True:
                length = min(int.from_bytes(archive.read(_LENGTH_BYTES)), _MAX_PAGE_BYTES)
                if not (page := msgspec.msgpack.decode(archive.read(length), type=dict[str, bytes])):
                    break
                yield page
            if archive.read(1):  # Reading to the end verifies the checksum.
                raise OSError("data follows its last page")
    except (OSError, EOFError, zlib.error, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UsageError(
            f"the backup {path} is unreadable ({error}); use a complete file from `orbitmesh backup`"
        ) from error


def count_entries(path: Path) -> int:
    """Verify the whole file, and return its number of entries."""
    return sum(map(len, read_backup(path)))
