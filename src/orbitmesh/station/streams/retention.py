"""Deletes streams that have been inactive for service.retention_s, a bounded batch at a time."""

import logging
import math
from functools import partial

from orbitmesh.protocol.checksums import DamagedValueError, has_checksum
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.records import (
    IDEMPOTENCY_KEY_PATTERN,
    RETENTION_PREFIX,
    decode_text,
    encode_text,
    get_retention_key,
    parse_retention_key,
)
from orbitmesh.station.wall_clocks import WallClocks

ACTIVITY_INTERVAL_S = 10.0
"""A stream in use renews its lease this often, instead of with every token."""
LEASE_S = 2 * ACTIVITY_INTERVAL_S
SWEEP_INTERVAL_S = 10.0
SWEEP_BATCH_SIZE = 16

_logger = logging.getLogger(__name__)


def get_lease_end(wall_time: float, time_scale: float) -> int:
    """Return the wall time at which a lease that starts now ends. Renewals follow the emulated clock."""
    return math.ceil(wall_time + LEASE_S * max(1.0, time_scale))


class RetentionSweeper:
    """Every station sweeps. All state is in the store, and each deletion is conditional.

    A lease starts by the latest of the stations' clocks, and expires by the earliest.
    """

    def __init__(self, environment: Environment, clocks: WallClocks, retention_s: float) -> None:
        self._environment = environment
        self._clocks = clocks
        self._retention_s = retention_s
        self._schedule_sweep()

    def _schedule_sweep(self) -> None:
        delay_s = SWEEP_INTERVAL_S * self._environment.random.uniform(0.5, 1.5)
        self._environment.call_at(self._environment.now + delay_s, self._read_oldest_entries)

    def _is_expired(self, active_until: int) -> bool:
        return min(self._clocks.list_wall_times()) - active_until > self._retention_s

    def _read_oldest_entries(self) -> None:
        transaction = Transaction(read_prefixes=(RETENTION_PREFIX,), read_limit=SWEEP_BATCH_SIZE)
        self._environment.request_store([transaction], self._read_activity)

    def _read_activity(self, results: list[TransactionResult] | None) -> None:
        due = []
        for key, value in results[0].values.items() if results else ():
            stream_id, active_until = parse_retention_key(key)
            if self._is_expired(active_until):
                due.append((key, value, StreamEntries(stream_id)))
        if not due:
            self._schedule_sweep()
            return
        transaction = Transaction(read_prefixes=tuple(entries.activity_key for _, _, entries in due))
        self._environment.request_store([transaction], partial(self._delete_expired_streams, due))

    def _delete_expired_streams(
        self, due: list[tuple[str, bytes, StreamEntries]], results: list[TransactionResult] | None
    ) -> None:
        if results is None:
            self._schedule_sweep()
            return
        transactions = [self._build_sweep(*entry, results[0].values) for entry in due]
        self._environment.request_store(transactions, self._finish_batch)

    def _build_sweep(
        self, key: str, value: bytes, entries: StreamEntries, leases: dict[str, bytes]
    ) -> Transaction:
        """Delete the stream of a retention entry, or move the entry to the end of the stream's lease."""
        lease = leases.get(entries.activity_key)
        conditions = {key: value, entries.activity_key: lease}
        idempotency_key = _decode_or_log(key, value, f"({IDEMPOTENCY_KEY_PATTERN})?") or ""
        if lease is not None and not self._is_expired(active_until := self._decode_lease(entries, lease)):
            later_key = get_retention_key(entries.stream_id, active_until)
            writes = {
                later_key: encode_text(later_key, idempotency_key),
                entries.activity_key: encode_text(entries.activity_key, str(active_until)),
            }
            return Transaction(conditions=conditions, delete_prefixes=(key,), writes=writes)
        conditions[entries.pending_usage_key] = None  # Its settlement needs the stream's counted usage.
        prefixes = (key, entries.prefix, idempotency_key)
        return Transaction(conditions=conditions, delete_prefixes=tuple(filter(None, prefixes)))

    def _decode_lease(self, entries: StreamEntries, value: bytes) -> int:
        """Return the lease's end. A damaged lease ends now, and format 1 saved the lease's start."""
        text = _decode_or_log(entries.activity_key, value, "[0-9]+")
        if text is None:
            return math.ceil(max(self._clocks.list_wall_times()))
        return int(text) if has_checksum(value) else get_lease_end(int(text), 1.0)

    def _finish_batch(self, results: list[TransactionResult] | None) -> None:
        if results is not None and len(results) == SWEEP_BATCH_SIZE and results[0].succeeded:
            self._read_oldest_entries()
        else:
            self._schedule_sweep()


def _decode_or_log(key: str, value: bytes, pattern: str) -> str | None:
    try:
        return decode_text(key, value, pattern)
    except DamagedValueError as error:
        _logger.error("retention ignores a damaged value: %s", error)
        return None
