"""A consistent copy of the saved streams in one file, which any back end can load.

The file is gzip, which detects damage and truncation: a header, then pages of entries. A page is a 32-bit
length and a MessagePack map, and an empty page is the last. Format 1 has no key under CONTROL_PREFIX.
An export that claims to have every confirmed write has its own header, and its position before the pages.
"""

import gzip
import zlib
from collections.abc import AsyncIterator, Iterator
from contextlib import contextmanager
from io import BufferedReader
from pathlib import Path
from typing import BinaryIO, Protocol, TypeVar

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.protocol.lane_records import CONTROL_PREFIX, DEPLOYMENT_KEY, LAST_EPOCH_KEY
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.store.witness import StorePosition

BACKUP_HEADER = b"orbitmesh backup 2\n"
FORMAT_1_HEADER = b"orbitmesh backup 1\n"
EXPORT_HEADER = b"orbitmesh export 1\n"
PENDING_HEADER_PREFIX = b"orbitmesh pending restore 1 "
"""A pending restore is a line with this prefix and the new store's id, and then a backup or nothing."""
_RELEASED_PREFIX = "control/"
"""Outside CONTROL_PREFIX, it has the keys by which 022d613 and 6d5362c identified stores and restores."""
_RELEASED_RESTORE_KEY = _RELEASED_PREFIX + "restore"
_LENGTH_BYTES = 4
_MAX_HEADER_BYTES = 200
_MAX_PAGE_BYTES = 2**30
Value = TypeVar("Value")


class StoreReader(Protocol):
    """The methods of StoreClient that a backup needs."""

    async def execute(self, transactions: list[Transaction]) -> list[TransactionResult]: ...

    def read_snapshot(self) -> AsyncIterator[dict[str, bytes]]: ...


class BackupWriter:
    def __init__(self, archive: gzip.GzipFile) -> None:
        self._archive = archive
        self.entry_count = 0

    def write_page(self, page: dict[str, bytes]) -> None:
        if entries := {key: value for key, value in page.items() if not _is_obsolete(key)}:
            _write_frame(self._archive, entries)
            self.entry_count += len(entries)


@contextmanager
def create_backup_writer(file: BinaryIO, position: StorePosition | None) -> Iterator[BackupWriter]:
    """The backup is readable only if the block completes."""
    with gzip.GzipFile("", "wb", compresslevel=1, fileobj=file) as archive:
        archive.write(EXPORT_HEADER if position else BACKUP_HEADER)
        if position:
            _write_frame(archive, position)
        yield BackupWriter(archive)
        _write_frame(archive, {})


async def write_backup(
    store: StoreReader | None, file: BinaryIO, position: StorePosition | None = None
) -> int:
    """Return the number of entries written, which is 0 without a store. Raises StoreUnavailableError."""
    with create_backup_writer(file, position) as writer:
        if store is not None:
            async for page in store.read_snapshot():
                writer.write_page(page)
    return writer.entry_count


def _write_frame(archive: gzip.GzipFile, value: object) -> None:
    data = msgspec.msgpack.encode(value)
    archive.write(len(data).to_bytes(_LENGTH_BYTES) + data)


def _is_obsolete(key: str) -> bool:
    return key.startswith(_RELEASED_PREFIX) and not key.startswith(CONTROL_PREFIX)


async def is_store_initialized(store: StoreReader) -> bool:
    """Return False if the store is new, or has only a part of a restore. Raises StoreUnavailableError."""
    read = Transaction(read_prefixes=(_RELEASED_RESTORE_KEY, DEPLOYMENT_KEY, LAST_EPOCH_KEY))
    # 022d613 and 6d5362c restored in place. Meanwhile they set their key, or deleted DEPLOYMENT_KEY.
    return (await store.execute([read]))[0].values.keys() == {DEPLOYMENT_KEY, LAST_EPOCH_KEY}


def read_pending_header(file: BufferedReader) -> str:
    """Consume the first line of a pending restore, and return its store id. Return "" for any other file."""
    if not file.peek().startswith(PENDING_HEADER_PREFIX[:1]):  # A pipe may have only one byte so far.
        return ""
    return file.readline(_MAX_HEADER_BYTES).removeprefix(PENDING_HEADER_PREFIX).decode("latin-1").strip()


class BackupReader:
    """Reads a file once, from its start to its end, so it may be a pipe. Methods raise UsageError."""

    def __init__(self, path: Path, file: BufferedReader) -> None:
        self._path = path
        self._archive = gzip.GzipFile(fileobj=file)
        with _convert_read_error(path):
            read_pending_header(file)
            header = self._archive.readline(_MAX_HEADER_BYTES)
            if header not in (BACKUP_HEADER, FORMAT_1_HEADER, EXPORT_HEADER):
                raise OSError(f"it does not start with {BACKUP_HEADER.decode().strip()!r}")
            self.position = self._read_frame(StorePosition) if header == EXPORT_HEADER else None

    def read_pages(self) -> Iterator[dict[str, bytes]]:
        """The file is known to be intact only after the last page."""
        with _convert_read_error(self._path):
            while page := self._read_frame(dict[str, bytes]):
                yield page
            if self._archive.read(1):  # Reading to the end verifies the checksum.
                raise OSError("data follows its last page")

    def _read_frame(self, value_type: type[Value]) -> Value:
        length = min(int.from_bytes(self._archive.read(_LENGTH_BYTES)), _MAX_PAGE_BYTES)
        return msgspec.msgpack.decode(self._archive.read(length), type=value_type)


@contextmanager
def open_backup(path: Path) -> Iterator[BackupReader]:
    """path may be a pending restore. Raises UsageError."""
    with _convert_read_error(path):
        file = path.open("rb")
    with file:
        yield BackupReader(path, file)


def read_backup(path: Path) -> Iterator[dict[str, bytes]]:
    with open_backup(path) as reader:
        yield from reader.read_pages()


@contextmanager
def _convert_read_error(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, EOFError, zlib.error, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UsageError(
            f"the backup {path} is unreadable ({error}); use a complete file from `orbitmesh backup`"
        ) from error
