"""A consistent copy of the saved streams in one file, which any back end can load.

The file is gzip, which detects damage and truncation: a header, then pages of entries. A page is a 32-bit
length and a MessagePack map, and an empty page is the last. Plans and the lease describe the running cluster,
so they are neither copied nor replaced.
"""

import asyncio
import gzip
import secrets
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.store.interface import StoreClient, StoreUnavailableError

BACKUP_HEADER = b"orbitmesh backup 1\n"
CLUSTER_PREFIX = "control/"
RESTORE_KEY = CLUSTER_PREFIX + "restore"
"""Names the step of a restore that may write, so that a timed-out request cannot apply in a later one."""
STEP_ATTEMPT_COUNT = 5
MAX_TRANSACTION_WRITES = 100
MAX_TRANSACTION_BYTES = 2**18
_LENGTH_BYTES = 4
_MAX_PAGE_BYTES = 2**30


async def write_backup(store: StoreClient, file: BinaryIO) -> int:
    """Return the number of entries written. Raises StoreUnavailableError."""
    entry_count = 0
    with gzip.GzipFile("", "wb", compresslevel=1, fileobj=file) as archive:

        def write_page(page: dict[str, bytes]) -> None:
            data = msgspec.msgpack.encode(page)
            archive.write(len(data).to_bytes(_LENGTH_BYTES) + data)

        archive.write(BACKUP_HEADER)
        async for page in store.read_snapshot():
            if entries := {key: value for key, value in page.items() if not key.startswith(CLUSTER_PREFIX)}:
                write_page(entries)
                entry_count += len(entries)
        write_page({})
    return entry_count


def read_backup(path: Path) -> Iterator[dict[str, bytes]]:
    """Yield the pages. The file is known to be intact only after the last one."""
    try:
        with gzip.open(path) as archive:
            if archive.read(len(BACKUP_HEADER)) != BACKUP_HEADER:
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


async def load_backup(store: StoreClient, path: Path) -> None:
    """Replace the store's streams. No station may run. After StoreUnavailableError, call it again."""
    await asyncio.to_thread(count_entries, path)
    conditions = await _begin_step(store)
    start_key = ""
    while True:
        read = Transaction(read_prefixes=("",), read_limit=1, read_start_key=start_key)
        if (key := next(iter((await store.execute([read]))[0].values), None)) is None:
            break
        prefix = "".join(key.partition("/")[:2])
        if prefix == CLUSTER_PREFIX:
            start_key = CLUSTER_PREFIX + chr(0x10FFFF)
        else:
            await _execute_step(store, [Transaction(conditions=conditions, delete_prefixes=(prefix,))])
    conditions = await _begin_step(store)
    for page in read_backup(path):
        await _execute_step(
            store, [Transaction(conditions=conditions, writes=each) for each in _split_page(page)]
        )
    await store.execute([Transaction(conditions=conditions, delete_prefixes=(RESTORE_KEY,))])


def count_entries(path: Path) -> int:
    """Verify the whole file, and return its number of entries."""
    return sum(map(len, read_backup(path)))


def _split_page(page: dict[str, bytes]) -> Iterator[dict[str, bytes]]:
    """Yield parts that fit in one etcd transaction."""
    part: dict[str, bytes] = {}
    byte_count = 0
    for key, value in page.items():
        if len(part) == MAX_TRANSACTION_WRITES or (part and byte_count + len(value) > MAX_TRANSACTION_BYTES):
            yield part
            part, byte_count = {}, 0
        part[key] = value
        byte_count += len(value)
    yield part


async def _begin_step(store: StoreClient) -> dict[str, bytes | None]:
    step_id = secrets.token_bytes(8)
    await store.execute([Transaction(writes={RESTORE_KEY: step_id})])
    return {RESTORE_KEY: step_id}


async def _execute_step(store: StoreClient, transactions: list[Transaction]) -> None:
    """Repeat the idempotent transactions, so that one timeout does not restart a long restore."""
    for attempt in range(1, STEP_ATTEMPT_COUNT + 1):
        try:
            results = await store.execute(transactions)
            break
        except StoreUnavailableError:
            if attempt == STEP_ATTEMPT_COUNT:
                raise
    if not all(result.succeeded for result in results):
        raise StoreUnavailableError("another restore has begun")
