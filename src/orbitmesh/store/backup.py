"""A consistent copy of the saved streams in one file, which any back end can load.

The file is gzip, which detects damage and truncation: a header, then pages of entries. A page is a 32-bit
length and a MessagePack map, and an empty page is the last. Plans and the lease describe the running cluster,
so they are neither copied nor replaced.

A restore marks the store as incomplete before its first deletion and until its last write, with RESTORE_KEY.
A full store accepts no write, so there the mark is the deletion of DEPLOYMENT_KEY.
"""

import asyncio
import gzip
import logging
import secrets
import time
import zlib
from collections.abc import Container, Iterator
from itertools import chain
from pathlib import Path
from typing import BinaryIO

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.protocol.checksums import add_checksum
from orbitmesh.protocol.lane_records import DEPLOYMENT_KEY, LAST_EPOCH_KEY
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.store.etcd.members import QUOTA_VARIABLE
from orbitmesh.store.interface import StoreClient, StoreFullError, StoreUnavailableError

BACKUP_HEADER = b"orbitmesh backup 1\n"
CLUSTER_PREFIX = "control/"
RESTORE_KEY = CLUSTER_PREFIX + "restore"
"""Names the step of a restore that may write, so that a timed-out request cannot apply in a later one."""
APPLIED_RESTORE_PREFIX = CLUSTER_PREFIX + "applied-restores/"
"""Has the id of each applied or cancelled restore, so that an old disk does not bring it back."""
STEP_ATTEMPT_COUNT = 5
FULL_STORE_TIMEOUT_S = 300.0
"""How long a write waits for the space of deleted entries to be reclaimed."""
FULL_STORE_RETRY_DELAY_S = 0.5
MAX_TRANSACTION_WRITES = 100
MAX_TRANSACTION_BYTES = 2**18
_LENGTH_BYTES = 4
_MAX_PAGE_BYTES = 2**30

_logger = logging.getLogger(__name__)


async def write_backup(store: StoreClient, file: BinaryIO) -> int:
    """Return the number of entries written. Raises StoreUnavailableError."""
    entry_count = 0
    cluster_keys: set[str] = set()
    with gzip.GzipFile("", "wb", compresslevel=1, fileobj=file) as archive:

        def write_page(page: dict[str, bytes]) -> None:
            data = msgspec.msgpack.encode(page)
            archive.write(len(data).to_bytes(_LENGTH_BYTES) + data)

        archive.write(BACKUP_HEADER)
        async for page in store.read_snapshot():
            cluster_keys.update(key for key in page if key.startswith(CLUSTER_PREFIX))
            if entries := {key: value for key, value in page.items() if not key.startswith(CLUSTER_PREFIX)}:
                write_page(entries)
                entry_count += len(entries)
        if _has_restore_mark(cluster_keys):
            raise UsageError(
                "a restore is unfinished, so the backup would be partial; wait for the 'ready' line"
            )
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


async def load_backup(
    store: StoreClient,
    path: Path,
    quota_bytes: int | None = None,
    restore_id: str = "",
    added_entries: dict[str, bytes] | None = None,
) -> None:
    """Replace the store's streams with the file's entries and added_entries.

    No station may run. After StoreUnavailableError, call it again.
    """
    applied_entry = {APPLIED_RESTORE_PREFIX + restore_id: b""} if restore_id else {}
    if (await store.execute([Transaction(read_prefixes=tuple(applied_entry))]))[0].values:
        _logger.warning("the store has already had this restore, so %s is ignored", path)
        return
    byte_count = await asyncio.to_thread(_count_bytes, path)
    if quota_bytes is not None and byte_count > quota_bytes:
        raise UsageError(
            f"{QUOTA_VARIABLE} is {quota_bytes}, and the backup {path} holds {byte_count} bytes; "
            "raise the quota, or delete that file"
        )
    deployment_entry = _get_deployment_entry(await _read_marks(store))
    try:
        await store.execute([Transaction(writes={RESTORE_KEY: b""})])
    except StoreFullError:
        await _execute_step(store, [Transaction(delete_prefixes=(DEPLOYMENT_KEY,))])
        await _delete_streams(store, {DEPLOYMENT_KEY: None})
    await _delete_streams(store, await _begin_step(store, deployment_entry))
    conditions = await _begin_step(store, {})
    for page in chain(read_backup(path), [added_entries] if added_entries else []):
        await _execute_step(
            store, [Transaction(conditions=conditions, writes=each) for each in _split_page(page)]
        )
    last_step = Transaction(conditions=conditions, delete_prefixes=(RESTORE_KEY,), writes=applied_entry)
    await _execute_step(store, [last_step])


async def is_restore_unfinished(store: StoreClient) -> bool:
    return _has_restore_mark(await _read_marks(store))


def _has_restore_mark(keys: Container[str]) -> bool:
    return RESTORE_KEY in keys or (LAST_EPOCH_KEY in keys and DEPLOYMENT_KEY not in keys)


async def accept_unfinished_restore(store: StoreClient) -> None:
    """Declare the store complete with the entries that it has."""
    if DEPLOYMENT_KEY not in (marks := await _read_marks(store)):
        await store.execute([Transaction(writes=_get_deployment_entry(marks))])
    await store.execute([Transaction(delete_prefixes=(RESTORE_KEY,))])


async def _read_marks(store: StoreClient) -> dict[str, bytes]:
    read = Transaction(read_prefixes=(RESTORE_KEY, DEPLOYMENT_KEY, LAST_EPOCH_KEY))
    return (await store.execute([read]))[0].values


def _get_deployment_entry(marks: dict[str, bytes]) -> dict[str, bytes]:
    """Return the write that undoes a deletion of DEPLOYMENT_KEY. The launcher then writes the right value."""
    value = marks.get(DEPLOYMENT_KEY, add_checksum(DEPLOYMENT_KEY, b""))
    return {DEPLOYMENT_KEY: value} if LAST_EPOCH_KEY in marks else {}


async def _delete_streams(store: StoreClient, conditions: dict[str, bytes | None]) -> None:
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


def _count_bytes(path: Path) -> int:
    return sum(len(key) + len(value) for page in read_backup(path) for key, value in page.items())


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


async def _begin_step(store: StoreClient, writes: dict[str, bytes]) -> dict[str, bytes | None]:
    step_id = secrets.token_bytes(8)
    await _execute_step(store, [Transaction(writes={**writes, RESTORE_KEY: step_id})])
    return {RESTORE_KEY: step_id}


async def _execute_step(store: StoreClient, transactions: list[Transaction]) -> None:
    """Repeat the idempotent transactions, so that one timeout does not restart a long restore."""
    failure_count, deadline = 0, None
    while True:
        try:
            results = await store.execute(transactions)
            break
        except StoreFullError as error:
            if deadline is None:
                _logger.warning(
                    "the restore waits for the full store to reclaim the space of deleted entries"
                )
                deadline = time.monotonic() + FULL_STORE_TIMEOUT_S
            if time.monotonic() > deadline:
                raise UsageError(
                    f"the store has been full for {FULL_STORE_TIMEOUT_S:g} s during the restore; raise "
                    f"{QUOTA_VARIABLE}, or compact, defragment and disarm your own etcd, and start again"
                ) from error
            await asyncio.sleep(FULL_STORE_RETRY_DELAY_S)
        except StoreUnavailableError:
            if (failure_count := failure_count + 1) == STEP_ATTEMPT_COUNT:
                raise
    if not all(result.succeeded for result in results):
        raise StoreUnavailableError("another restore has begun")
