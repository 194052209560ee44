"""The embedded back end: an ordered key-value map in one SQLite file, with full sync."""

import fcntl
import sqlite3
from collections.abc import Generator, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.store.interface import ACCEPT_OPTION, StoreUnavailableError, StoreVersion, get_key_range

SCHEMA_VERSION = 2
SNAPSHOT_PAGE_BYTES = 2**17


class _DamagedFileError(sqlite3.DatabaseError):
    sqlite_errorname = "SQLITE_CORRUPT"


def _get_advice(error: sqlite3.Error) -> str:
    name = getattr(error, "sqlite_errorname", "")
    if name.startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB")):
        return (
            "put an intact copy of its directory back, or move that directory away and either run "
            f"`orbitmesh restore` or start with {ACCEPT_OPTION} to accept the loss"
        )
    if name.startswith(("SQLITE_FULL", "SQLITE_IOERR")):
        return "its disk is full or failing, so free some space or repair the disk"
    return "repair it or use another --state-directory"


class SqliteStore:
    def __init__(self, path: Path | str) -> None:
        """Open or create the database at path, or a volatile one if path is ":memory:"."""
        self._path = path
        self._resources = ExitStack()
        try:
            if path != ":memory:":
                self._lock_database(Path(path))
            self._connection = sqlite3.connect(path, isolation_level=None, timeout=1.0)
            self._resources.callback(self._connection.close)
            self._prepare_schema()
            self.version = StoreVersion(*self._connection.execute("SELECT * FROM version").fetchone())
        except sqlite3.Error as error:
            self.close()
            raise UsageError(f"cannot open the store {path}: {error}; {_get_advice(error)}") from error

    def execute(self, transactions: Sequence[Transaction]) -> list[TransactionResult]:
        """Run the transactions in order, with one sync for all. Raises StoreUnavailableError."""
        with self._commit_changes(self.version.generation):
            return [self._apply_transaction(transaction) for transaction in transactions]

    def start_generation(self, generation: int) -> None:
        with self._commit_changes(generation):
            pass

    def read_snapshot(self) -> Generator[dict[str, bytes], None, None]:
        """Yield the entries as of the first page, while writes continue, and then an empty page."""
        with closing(sqlite3.connect(self._path)) as connection:
            page: dict[str, bytes] = {}
            byte_count = 0
            for key, value in connection.execute("SELECT key, value FROM entries"):
                if byte_count > SNAPSHOT_PAGE_BYTES:
                    yield page
                    page, byte_count = {}, 0
                page[key.decode()] = value
                byte_count += len(key) + len(value)
            if page:
                yield page
        yield {}

    def close(self) -> None:
        self._resources.close()

    def _lock_database(self, path: Path) -> None:
        """Exclude other stores. SQLite's exclusive mode would also exclude the readers of snapshots."""
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        path.touch(mode=0o600)  # SQLite gives its log the mode of the database.
        lock_path = path.with_suffix(".lock")
        lock_path.touch(mode=0o600)
        try:
            fcntl.flock(self._resources.enter_context(lock_path.open()), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise sqlite3.OperationalError("it is locked by another process") from error

    @contextmanager
    def _commit_changes(self, generation: int) -> Iterator[None]:
        """Commit the block's changes together with the version that they make."""
        change_count = self._connection.total_changes
        try:
            with self._connection:
                self._connection.execute("BEGIN")
                yield
                is_changed = self._connection.total_changes != change_count
                version = StoreVersion(generation, self.version.revision + is_changed)
                if version != self.version:
                    self._connection.execute("UPDATE version SET generation = ?, revision = ?", version)
        except sqlite3.Error as error:
            raise StoreUnavailableError(f"SQLite failed: {error}") from error
        self.version = version

    def _prepare_schema(self) -> None:
        (version,) = self._connection.execute("PRAGMA user_version").fetchone()
        if not 0 <= version <= SCHEMA_VERSION:
            raise sqlite3.DatabaseError(f"schema version is {version}, expected at most {SCHEMA_VERSION}")
        # SQLite notices a truncated file by itself only if its log is empty.
        if self._connection.execute("PRAGMA quick_check(1)").fetchone() != ("ok",):
            raise _DamagedFileError("it fails SQLite's quick_check")
        self._connection.execute("PRAGMA journal_mode = WAL")
        self._connection.execute("PRAGMA synchronous = FULL")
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
            _, end = get_key_range(prefix)
            rows += execute(
                "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
                (transaction.get_first_read_key(prefix).encode(), end, transaction.read_limit or -1),
            )
        succeeded = all(self._get_value(key) == value for key, value in transaction.conditions.items())
        if succeeded:
            for prefix in transaction.delete_prefixes:
                execute("DELETE FROM entries WHERE key >= ? AND key < ?", get_key_range(prefix))
            for key, value in transaction.writes.items():
                execute("INSERT OR REPLACE INTO entries VALUES (?, ?)", (key.encode(), value))
        return TransactionResult(succeeded, {key.decode(): value for key, value in sorted(rows)})

    def _get_value(self, key: str) -> bytes | None:
        row = self._connection.execute("SELECT value FROM entries WHERE key = ?", (key.encode(),)).fetchone()
        return None if row is None else bytes(row[0])
