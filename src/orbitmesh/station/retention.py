"""Deletes streams that have been inactive for service.retention_s, a bounded batch at a time."""

from functools import partial

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.stream_records import (
    RETENTION_PREFIX,
    StreamEntries,
    get_retention_key,
    parse_retention_key,
)

ACTIVITY_INTERVAL_S = 10.0
"""A stream in use records its activity this often, instead of with every token."""
GRACE_PERIOD_S = 2 * ACTIVITY_INTERVAL_S
SWEEP_INTERVAL_S = 10.0
SWEEP_BATCH_SIZE = 16


class RetentionSweeper:
    """Every station sweeps. All state is in the store, and each deletion is conditional."""

    def __init__(self, environment: Environment, retention_s: float) -> None:
        self._environment = environment
        self._retention_s = retention_s
        self._schedule_sweep()

    def _schedule_sweep(self) -> None:
        delay_s = SWEEP_INTERVAL_S * self._environment.random.uniform(0.5, 1.5)
        self._environment.call_at(self._environment.now + delay_s, self._read_oldest_entries)

    def _is_expired(self, active_at: int) -> bool:
        return self._environment.wall_time - active_at > self._retention_s + GRACE_PERIOD_S

    def _read_oldest_entries(self) -> None:
        transaction = Transaction(read_prefixes=(RETENTION_PREFIX,), read_limit=SWEEP_BATCH_SIZE)
        self._environment.request_store([transaction], self._read_activity)

    def _read_activity(self, results: list[TransactionResult] | None) -> None:
        oldest = results[0].values if results else {}
        due = {key: value for key, value in oldest.items() if self._is_expired(parse_retention_key(key)[1])}
        if not due:
            self._schedule_sweep()
            return
        activity_keys = tuple(StreamEntries(parse_retention_key(key)[0]).activity_key for key in due)
        self._environment.request_store(
            [Transaction(read_prefixes=activity_keys)], partial(self._delete_expired_streams, due)
        )

    def _delete_expired_streams(self, due: dict[str, bytes], results: list[TransactionResult] | None) -> None:
        if results is None:
            self._schedule_sweep()
            return
        transactions = [self._build_sweep(key, value, results[0].values) for key, value in due.items()]
        self._environment.request_store(transactions, self._finish_batch)

    def _build_sweep(self, key: str, idempotency_key: bytes, activity: dict[str, bytes]) -> Transaction:
        """Delete the stream of a retention entry, or move the entry to the stream's later activity."""
        entries = StreamEntries(parse_retention_key(key)[0])
        active_at = activity.get(entries.activity_key)
        conditions = {key: idempotency_key, entries.activity_key: active_at}
        if active_at is not None and not self._is_expired(int(active_at)):
            later_key = get_retention_key(entries.stream_id, int(active_at))
            return Transaction(
                conditions=conditions, delete_prefixes=(key,), writes={later_key: idempotency_key}
            )
        prefixes = (key, entries.prefix, idempotency_key.decode())
        return Transaction(
            conditions=conditions, delete_prefixes=tuple(prefix for prefix in prefixes if prefix)
        )

    def _finish_batch(self, results: list[TransactionResult] | None) -> None:
        if results is not None and len(results) == SWEEP_BATCH_SIZE and results[0].succeeded:
            self._read_oldest_entries()
        else:
            self._schedule_sweep()
