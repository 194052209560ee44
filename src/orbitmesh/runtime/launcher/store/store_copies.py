"""Opens the data of a stopped store for reading. It works on a copy, and changes no original file.

journal/offline-export.md has the evidence that a copy of an etcd member serves its whole log.
"""

import asyncio
import secrets
import shutil
import signal
import sqlite3
import subprocess
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.runtime.host.forking import set_parent_death_signal
from orbitmesh.runtime.host.options import LOOPBACK_ADDRESS
from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.store.backup import StoreReader
from orbitmesh.store.client import create_store_client
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.etcd.channel import EtcdChannel
from orbitmesh.store.etcd.client import check_store_version
from orbitmesh.store.etcd.log import commit_last_entry
from orbitmesh.store.etcd.members import EtcdMember, create_command, get_etcd_url
from orbitmesh.store.etcd.tls import TlsFiles, write_host_credentials
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.store.lease import TAKEOVER_TIMEOUT_S
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import EvidenceTable, Witness

START_TIMEOUT_S = 600.0
"""etcd indexes its whole database before it answers."""
POLL_INTERVAL_S = 0.05
MAX_REPORTED_LOG_LENGTH = 400


class StoreCopy(NamedTuple):
    revision: int
    reader: StoreReader


class _SqliteReader(NamedTuple):
    store: SqliteStore

    async def execute(self, transactions: list[Transaction]) -> list[TransactionResult]:
        return self.store.execute(transactions)

    async def read_snapshot(self) -> AsyncIterator[dict[str, bytes]]:
        try:
            for page in self.store.read_snapshot():
                yield page
        except (sqlite3.Error, UnicodeDecodeError) as error:
            raise StoreUnavailableError(f"SQLite failed: {error}") from error


def copy_sqlite_files(database_path: Path, temporary_directory: Path) -> Path:
    """Return the path of the copy. Raises OSError."""
    for path in database_path.parent.glob(f"{database_path.name}*"):
        shutil.copyfile(path, temporary_directory / path.name)
    return temporary_directory / database_path.name


@asynccontextmanager
async def open_sqlite_copy(database_path: Path, temporary_directory: Path) -> AsyncIterator[StoreCopy]:
    """Raises StoreUnavailableError, or OSError if the copy fails."""
    copied_path = copy_sqlite_files(database_path, temporary_directory)
    try:
        store = SqliteStore(copied_path)
    except UsageError as error:
        raise StoreUnavailableError(str(error.__cause__)) from error
    with closing(store):
        yield StoreCopy(store.revision, _SqliteReader(store))


@asynccontextmanager
async def open_etcd_copy(data_directory: Path, temporary_directory: Path) -> AsyncIterator[StoreCopy]:
    """Run the member alone, with its whole log. Raises StoreUnavailableError, or OSError if the copy fails.

    It dials its former peers until it has removed them, so it gets a certificate authority of its own.
    """
    copied_directory, log_path = temporary_directory / "etcd", temporary_directory / "etcd.log"
    shutil.copytree(data_directory, copied_directory, ignore=shutil.ignore_patterns("*.tmp"))
    commit_last_entry(copied_directory)
    tls = write_host_credentials(secrets.token_bytes(), LOOPBACK_ADDRESS, temporary_directory)
    port = find_free_ports(2)
    member = EtcdMember("export", LOOPBACK_ADDRESS, port, port + 1)
    async with AsyncExitStack() as stack:
        process = stack.enter_context(
            subprocess.Popen(
                [*create_command(member, copied_directory, tls), "--force-new-cluster"],
                stderr=stack.enter_context(log_path.open("wb")),
                preexec_fn=partial(set_parent_death_signal, signal.SIGKILL),
            )
        )
        stack.callback(process.kill)
        channel = await stack.enter_async_context(aclosing(EtcdChannel([member.client_address], tls)))
        revision = await _wait_for_revision(channel, process, log_path)
        client = create_store_client(get_etcd_url([member]), None, tls)
        stack.push_async_callback(client.close)
        yield StoreCopy(revision, client)


@asynccontextmanager
async def open_external_store(url: str, tls: TlsFiles | None, store_id: str) -> AsyncIterator[StoreCopy]:
    """Read without the host's witness, which a stale store does not satisfy. Raises StoreUnavailableError."""
    witness = Witness()
    client = create_store_client(url, None, tls, witness, store_id)
    try:
        await retry_store_call(partial(client.execute, [Transaction()]))
        yield StoreCopy(witness.table.get_revision(), client)
    finally:
        await client.close()


async def is_external_store_in_use(url: str, tls: TlsFiles | None, store_id: str) -> bool:
    """Return whether it changes, as a running cluster's leases do. Raises StoreUnavailableError."""
    revisions = set()
    for delay_s in (0.0, TAKEOVER_TIMEOUT_S):
        await asyncio.sleep(delay_s)
        async with open_external_store(url, tls, store_id) as copy:
            revisions.add(copy.revision)
    return len(revisions) > 1


async def _wait_for_revision(channel: EtcdChannel, process: subprocess.Popen[bytes], log_path: Path) -> int:
    """Return once the member has applied its whole log."""
    with suppress(TimeoutError):
        async with asyncio.timeout(START_TIMEOUT_S):
            while process.poll() is None:
                with suppress(StoreUnavailableError):
                    return await check_store_version(channel, EvidenceTable(1))
                await asyncio.sleep(POLL_INTERVAL_S)
    first_line = log_path.read_text(errors="replace").partition("\n")[0]
    raise StoreUnavailableError(f"etcd does not start from it: {first_line[:MAX_REPORTED_LOG_LENGTH]}")
