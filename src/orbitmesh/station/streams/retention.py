"""Deletes streams that have been inactive for service.retention_s, a bounded batch at a time."""

import logging
import math
from collections.abc import Generator
from functools import partial
from typing import NamedTuple

from orbitmesh.protocol.checksums import DamagedValueError, has_checksum
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.records import (
    IDEMPOTENCY_KEY_PATTERN,
    RETENTION_PREFIX,
    STREAM_ID_PATTERN,
    decode_text,
    encode_text,
    get_retention_key,
    parse_retention_key,
)
from orbitmesh.station.wall_clocks import WallClocks
from orbitmesh.store.lease import Lease

ACTIVITY_INTERVAL_S = 10.0
"""A stream in use renews its lease this often, instead of with every token."""
LEASE_S = 2 * ACTIVITY_INTERVAL_S
SWEEP_INTERVAL_S = 10.0
SWEEP_BATCH_SIZE = 64
MAX_LEASE_S = 86_400.0
"""Only a wrong clock or a damaged key puts a retention entry further in the future."""
_CONTENT_NAMES = ("active", "claim", "first-choice", "packs", "request", "status", "tokens")
"""The prefixes of a stream's entries, except its counted usage."""

_Sweep = Generator[list[Transaction], list[TransactionResult] | None, None]
"""Yields store requests, and receives their results, or None for an unknown outcome."""

_logger = logging.getLogger(__name__)


def get_lease_end(wall_time: float, time_scale: float) -> int:
    """Return the wall time at which a lease that starts now ends. Renewals follow the emulated clock."""
    return math.ceil(wall_time + LEASE_S * max(1.0, time_scale))


class _DueEntry(NamedTuple):
    key: str
    value: bytes
    stream: StreamEntries
    idempotency_key: str
    """Empty if the stream has none."""

    def build_read(self) -> Transaction:
        keys = (self.stream.activity_key, self.stream.first_choice_key, self.stream.pending_usage_key)
        return Transaction(read_prefixes=(*keys, self.idempotency_key) if self.idempotency_key else keys)


class RetentionSweeper:
    """All state is in the store, and each deletion is conditional, so sweeps may race.

    A station sweeps unless another holds the settler's lease, which nobody can renew in a full store.
    A stream's lease starts by the latest of the stations' clocks, and expires by the earliest.
    """

    def __init__(
        self, environment: Environment, settler_lease: Lease, clocks: WallClocks, retention_s: float
    ) -> None:
        self._environment = environment
        self._settler_lease = settler_lease
        self._clocks = clocks
        self._retention_s = retention_s
        self._schedule_sweep()

    def _schedule_sweep(self) -> None:
        delay_s = SWEEP_INTERVAL_S * self._environment.random.uniform(0.5, 1.5)
        self._environment.call_at(self._environment.now + delay_s, self._start_sweep)

    def _get_expiry_limit(self) -> int:
        """Return the earliest end of a lease whose stream has not expired."""
        return math.ceil(min(self._clocks.list_wall_times()) - self._retention_s)

    def _is_expired(self, active_until: int) -> bool:
        return active_until < self._get_expiry_limit()

    def _start_sweep(self) -> None:
        if self._settler_lease.is_held_by_other_node():
            self._schedule_sweep()
            return
        sweep = self._sweep_entries()
        self._environment.request_store(next(sweep), partial(self._continue_sweep, sweep))

    def _continue_sweep(self, sweep: _Sweep, results: list[TransactionResult] | None) -> None:
        try:
            self._environment.request_store(sweep.send(results), partial(self._continue_sweep, sweep))
        except StopIteration:
            self._schedule_sweep()

    def _sweep_entries(self) -> _Sweep:
        """Visit each due entry once, so that one that cannot be changed does not block the later ones."""
        start_key = RETENTION_PREFIX
        future_page = Transaction(
            read_prefixes=(RETENTION_PREFIX,),
            read_start_key=get_retention_key("", max(self._clocks.list_wall_times()) + MAX_LEASE_S),
            read_limit=SWEEP_BATCH_SIZE,
        )
        while True:
            page = Transaction(
                read_prefixes=(RETENTION_PREFIX,),
                read_start_key=start_key,
                read_end_key=get_retention_key("", self._get_expiry_limit()),
                read_limit=SWEEP_BATCH_SIZE,
            )
            if not (results := (yield [page, future_page])):
                return
            page_keys = list(results[0].values)
            if not (due := self._list_due_entries(results[0].values | results[1].values)):
                return
            if not (results := (yield [entry.build_read() for entry in due])):
                return
            values = {key: value for result in results for key, value in result.values.items()}
            first_choices = [_find_first_choice(entry.stream, values) for entry in due]
            if keys := tuple(sorted({each.activity_key for each in first_choices if each})):
                if not (results := (yield [Transaction(read_prefixes=keys)])):
                    return
                values = values | results[0].values
            changes = [self._build_sweep(*pair, values) for pair in zip(due, first_choices, strict=True)]
            # A full store refuses a whole request that has a write, so the deletions have their own.
            if deletions := [each for each in changes if not each.writes]:
                yield deletions
            if moves := [each for each in changes if each.writes]:
                yield moves
            if len(page_keys) < SWEEP_BATCH_SIZE:
                return
            start_key = page_keys[-1] + "\0"

    def _list_due_entries(self, values: dict[str, bytes]) -> list[_DueEntry]:
        due = []
        for key, value in values.items():
            stream_id, active_until = parse_retention_key(key)
            # The checksum covers the key, so the time of a damaged entry proves nothing.
            idempotency_key = _decode_or_log(key, value, f"({IDEMPOTENCY_KEY_PATTERN})?")
            if idempotency_key is None or self._is_expired(active_until):
                due.append(_DueEntry(key, value, StreamEntries(stream_id), idempotency_key or ""))
        return due

    def _build_sweep(
        self, entry: _DueEntry, first_choice: StreamEntries | None, values: dict[str, bytes]
    ) -> Transaction:
        """Delete the stream of a retention entry, or move the entry to the end of the latest lease."""
        key, value, entries, idempotency_key = entry
        lease = values.get(entries.activity_key)
        conditions = {key: value, entries.activity_key: lease}
        lease_ends = [
            self._decode_lease(each, values[each.activity_key])
            for each in (entries, first_choice)
            if each and each.activity_key in values
        ]
        if lease is not None and not self._is_expired(active_until := max(lease_ends)):
            later_key = get_retention_key(entries.stream_id, active_until)
            writes = {
                later_key: encode_text(later_key, idempotency_key),
                entries.activity_key: encode_text(entries.activity_key, str(active_until)),
            }
            return Transaction(conditions=conditions, delete_prefixes=(key,), writes=writes)
        if entries.pending_usage_key in values:
            # The settlement needs the counted usage, and space in the store. A later sweep deletes the rest.
            prefixes = [entries.prefix + name for name in _CONTENT_NAMES]
        else:
            conditions[entries.pending_usage_key] = None
            prefixes = [key, entries.prefix]
        if (owner := values.get(idempotency_key)) is not None:
            owner_id = _decode_or_log(idempotency_key, owner, STREAM_ID_PATTERN)
            # After an earlier sweep of this entry, a new stream may have the key.
            if owner_id in (None, entries.stream_id):
                conditions[idempotency_key] = owner
                prefixes.append(idempotency_key)
        return Transaction(conditions=conditions, delete_prefixes=tuple(prefixes))

    def _decode_lease(self, entries: StreamEntries, value: bytes) -> int:
        """Return the lease's end. A damaged lease ends now, and format 1 saved the lease's start."""
        text = _decode_or_log(entries.activity_key, value, "[0-9]+")
        if text is None:
            return math.ceil(max(self._clocks.list_wall_times()))
        return int(text) if has_checksum(value) else get_lease_end(int(text), 1.0)


def _find_first_choice(entries: StreamEntries, values: dict[str, bytes]) -> StreamEntries | None:
    key = entries.first_choice_key
    stream_id = _decode_or_log(key, values[key], STREAM_ID_PATTERN) if key in values else None
    return StreamEntries(stream_id) if stream_id else None


def _decode_or_log(key: str, value: bytes, pattern: str) -> str | None:
    try:
        return decode_text(key, value, pattern)
    except DamagedValueError as error:
        _logger.error("retention ignores a damaged value: %s", error)
        return None
