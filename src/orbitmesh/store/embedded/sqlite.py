"""The embedded back end: an ordered key-value map in one SQLite file, with full sync."""

import fcntl
import os
import sqlite3
from collections.abc import Generator, Iterator, Sequence
from contextlib import ExitStack, closing, suppress
from itertools import islice
from pathlib import Path
from typing import TextIO

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import StoreSpace, Transaction, TransactionResult
from orbitmesh.store.interface import ACCEPT_OPTION, StoreUnavailableError, get_key_range, get_read_range

SCHEMA_VERSION = 2
SNAPSHOT_PAGE_BYTES = 2**17
MAX_IDLE_LOG_BYTES = 2**24
"""A write-ahead log that a snapshot has made longer shrinks to this size afterwards."""
_INDEX_JOIN = "entries AS indexed_row LEFT JOIN entries AS table_row ON table_row.rowid = indexed_row.rowid"
_READ_PREDECESSOR = f"""SELECT indexed_row.key IS table_row.key FROM {_INDEX_JOIN}
    WHERE indexed_row.key < ? ORDER BY indexed_row.key DESC LIMIT 1"""
_READ_RANGE = f"""SELECT indexed_row.key IS table_row.key, CAST(table_row.key AS BLOB),
    CASE WHEN table_row.key < ? THEN CAST(ifnull(table_row.value, '') AS BLOB) END FROM {_INDEX_JOIN}
    WHERE indexed_row.key >= ? ORDER BY indexed_row.key"""


class _DamagedFileError(sqlite3.DatabaseError):
    sqlite_errorname = "SQLITE_CORRUPT"


def is_corruption_error(error: BaseException | None) -> bool:
    return getattr(error, "sqlite_errorname", "").startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB"))


def _get_advice(error: sqlite3.Error) -> str:
    name = getattr(error, "sqlite_errorname", "")
    if is_corruption_error(error):
        return (
            "put an intact copy of its directory back, or move that directory away and either run "
            f"`orbitmesh restore` or, on a single host, start with {ACCEPT_OPTION} to accept the loss"
        )
    if name.startswith(("SQLITE_FULL", "SQLITE_IOERR")):
        return "its disk is full or failing, so free some space or repair the disk"
    return "repair it or use another --state-directory"


def _read_range(connection: sqlite3.Connection, start: bytes, end: bytes) -> Iterator[tuple[bytes, bytes]]:
    """Yield the entries from start until before end. Raises sqlite3.Error if a damaged key could hide one.

    A search that a damaged index key misleads ends next to that key. So the keys on both sides of the range
    are also compared with their copies in the table.
    """
    error = _DamagedFileError("a key differs between its table and its index")
    if connection.execute(_READ_PREDECESSOR, (start,)).fetchone() == (0,):
        raise error
    with closing(connection.execute(_READ_RANGE, (end, start))) as rows:
        for is_intact, key, value in rows:
            if not is_intact:
                raise error
            if key >= end:
                return
            yield key, value


class SqliteStore:
    def __init__(self, path: Path | str) -> None:
        """Open or create the database at path, or a volatile one if path is ":memory:"."""
        self._path = path
        self._resources = ExitStack()
        self._opened_status: os.stat_result | None = None
        self._lock_file: TextIO | None = None
        try:
            if path != ":memory:":
                self._lock_database(Path(path))
            self._connection = sqlite3.connect(path, isolation_level=None, timeout=1.0)
            self._resources.callback(self._connection.close)
            self._prepare_schema()
            self.revision: int = self._connection.execute("SELECT revision FROM version").fetchone()[0]
        except sqlite3.Error as error:
            self.close()
            raise UsageError(f"cannot open the store {path}: {error}; {_get_advice(error)}") from error

    def execute(self, transactions: Sequence[Transaction]) -> list[TransactionResult]:
        """Run the transactions in order, with one sync for all. Raises StoreUnavailableError."""
        change_count = self._connection.total_changes
        try:
            with self._connection:
                self._connection.execute("BEGIN")
                results = [self._apply_transaction(transaction) for transaction in transactions]
                if is_changed := self._connection.total_changes != change_count:
                    self._connection.execute("UPDATE version SET revision = ?", (self.revision + 1,))
        except sqlite3.Error as error:
            raise StoreUnavailableError(f"SQLite failed: {error}") from error
        self.revision += is_changed
        return results

    def read_snapshot(self) -> Generator[dict[str, bytes], None, None]:
        """Yield the entries as of the first page, while writes continue, and then an empty page."""
        with closing(sqlite3.connect(self._path)) as connection:
            page: dict[str, bytes] = {}
            byte_count = 0
            for key, value in _read_range(connection, *get_key_range("")):
                if byte_count > SNAPSHOT_PAGE_BYTES:
                    yield page
                    page, byte_count = {}, 0
                page[key.decode()] = value
                byte_count += len(key) + len(value)
            if page:
                yield page
        yield {}

    def measure_replacement(self) -> dict[str, int]:
        """Return the sizes of the directory's files, or nothing if the path still names the open database."""
        path = Path(self._path)
        with suppress(OSError):
            if self._opened_status and not os.path.samestat(self._opened_status, path.stat()):
                return {each.name: each.stat().st_size for each in path.parent.iterdir()}
        return {}

    def close(self) -> None:
        self._resources.close()

    def _lock_database(self, path: Path) -> None:
        """Exclude other stores. SQLite's exclusive mode would also exclude the readers of snapshots."""
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        path.touch(mode=0o600)  # SQLite gives its log the mode of the database.
        self._opened_status = path.stat()
        lock_path = path.with_suffix(".lock")
        lock_path.touch(mode=0o600)
        self._lock_file = self._resources.enter_context(lock_path.open())
        try:
            fcntl.flock(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise sqlite3.OperationalError("it is locked by another process") from error

    def _prepare_schema(self) -> None:
        (version,) = self._connection.execute("PRAGMA user_version").fetchone()
        if not 0 <= version <= SCHEMA_VERSION:
            raise sqlite3.DatabaseError(f"schema version is {version}, expected at most {SCHEMA_VERSION}")
        # SQLite notices a truncated file by itself only if its log is empty, and quick_check does not
        # compare the index with the table.
        if self._connection.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
            raise _DamagedFileError("it fails SQLite's integrity_check")
        self._connection.execute("PRAGMA journal_mode = WAL")
        self._connection.execute("PRAGMA synchronous = FULL")
        self._connection.execute(f"PRAGMA journal_size_limit = {MAX_IDLE_LOG_BYTES}")
        if version < SCHEMA_VERSION:
            self._connection.executescript(f"""
                BEGIN;
                CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB);
                CREATE TABLE version (generation INTEGER, revision INTEGER);
                INSERT INTO version VALUES (0, 0);
                PRAGMA user_version = {SCHEMA_VERSION};
                COMMIT;
            """)

    def _apply_transaction(self, transaction: Transaction) -> TransactionResult:
        execute = self._connection.execute
        rows: list[tuple[bytes, bytes]] = []
        for prefix in transaction.read_prefixes:
            entries = _read_range(self._connection, *get_read_range(transaction, prefix))
            rows += islice(entries, transaction.read_limit or None)
        space = None if transaction.bulk_bytes is None else self._measure_space()
        succeeded = (space is None or space.can_hold(transaction)) and all(
            self._get_value(key) == value for key, value in transaction.conditions.items()
        )
        if succeeded:
            for prefix in transaction.delete_prefixes:
                execute("DELETE FROM entries WHERE key >= ? AND key < ?", get_key_range(prefix))
            for key, value in transaction.writes.items():
                execute("INSERT OR REPLACE INTO entries VALUES (?, ?)", (key.encode(), value))
        return TransactionResult(succeeded, {key.decode(): value for key, value in sorted(rows)}, space)

    def _measure_space(self) -> StoreSpace:
        page_bytes, page_count, free_count, max_count = (
            self._connection.execute(f"PRAGMA {name}").fetchone()[0]
            for name in ("page_size", "page_count", "freelist_count", "max_page_count")
        )
        if self._lock_file:  # The path may no longer exist.
            disk = os.fstatvfs(self._lock_file.fileno())
            max_count = min(max_count, page_count + disk.f_bavail * disk.f_frsize // page_bytes)
        return StoreSpace(max_count * page_bytes, (page_count - free_count) * page_bytes)

    def _get_value(self, key: str) -> bytes | None:
        start = key.encode()
        return next((value for _, value in _read_range(self._connection, start, start + b"\0")), None)
