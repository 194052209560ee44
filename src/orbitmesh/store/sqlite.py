"""The embedded back end: an ordered key-value map in one SQLite file, with full sync."""

import sqlite3
from collections.abc import Sequence
from pathlib import Path

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.store.interface import StoreUnavailableError, get_key_range

SCHEMA_VERSION = 1


class SqliteStore:
    def __init__(self, path: Path | str) -> None:
        """Open or create the database at path, or a volatile one if path is ":memory:"."""
        if path != ":memory:":
            Path(path).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            Path(path).touch(mode=0o600)  # SQLite gives its log the mode of the database.
        self._connection = sqlite3.connect(path, isolation_level=None, timeout=1.0)
        try:
            self._prepare_schema()
        except sqlite3.Error as error:
            self.close()
            raise UsageError(
                f"cannot open the store {path}: {error}; repair it or use another --state-directory"
            ) from error

    def execute(self, transactions: Sequence[Transaction]) -> list[TransactionResult]:
        """Run the transactions in order, with one sync for all. Raises StoreUnavailableError."""
        try:
            with self._connection:
                self._connection.execute("BEGIN")
                return [self._apply_transaction(transaction) for transaction in transactions]
        except sqlite3.Error as error:
            raise StoreUnavailableError(f"SQLite failed: {error}") from error

    def close(self) -> None:
        self._connection.close()

    def _prepare_schema(self) -> None:
        self._connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        (version,) = self._connection.execute("PRAGMA user_version").fetchone()
        if version not in (0, SCHEMA_VERSION):
            raise sqlite3.DatabaseError(f"schema version is {version}, expected {SCHEMA_VERSION}")
        self._connection.execute("PRAGMA journal_mode = WAL")
        self._connection.execute("PRAGMA synchronous = FULL")
        if version == 0:
            self._connection.execute("CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB)")
            self._connection.execute(f"PRAGMA user_version = {SCHEMA_VERSION}")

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
