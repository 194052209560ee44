"""Adds each saved token to its account's total exactly once, and reads the totals.

The procedures are generators that yield store requests, so that a station and the admin API both run them.
"""

import logging
from collections.abc import Generator, Mapping
from dataclasses import dataclass
from datetime import date
from random import Random
from typing import NamedTuple

from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.records import Record, decode_struct, encode_struct
from orbitmesh.station.streams.usage_records import (
    DAYS_PREFIX,
    PENDING_PREFIX,
    REVISION_KEY,
    LedgerRevision,
    PendingUsage,
    TokenUsage,
    get_day_prefix,
    parse_total_key,
)

SETTLEMENT_BATCH_SIZE = 48
"""Streams per transaction, within etcd's limit on operations."""
SETTLEMENT_PAGE_SIZE = 5 * SETTLEMENT_BATCH_SIZE
"""Streams per three round trips. A larger page would hold up the station's tokens for longer."""
TOTALS_PAGE_SIZE = 2000

Procedure = Generator[list[Transaction], list[TransactionResult], Record]
DailyTotals = dict[tuple[str, str, str], TokenUsage]
"""By ISO day, account name and service tier."""

_logger = logging.getLogger(__name__)


class _Changes(NamedTuple):
    writes: dict[str, bytes]
    """The counted usage of a batch of streams."""
    increments: dict[str, TokenUsage]
    """By the key of a total."""
    removals: list[Transaction]


@dataclass
class SettlementProgress:
    start_key: str = PENDING_PREFIX
    page_size: int = SETTLEMENT_PAGE_SIZE
    recent_times: range = range(0)
    """A stream whose last save has one of these wall times stays pending. Its removal would likely fail."""


def settle_usage(random: Random, progress: SettlementProgress | None = None) -> Procedure[None]:
    """Make the totals include every token that was saved before this began. Settlements may race.

    After an unknown outcome, another call with the same progress continues at the unfinished page.
    """
    progress = progress or SettlementProgress()
    (page,) = yield [_build_page_read(PENDING_PREFIX, progress.start_key, progress.page_size)]
    while page.values:
        streams = [StreamEntries(key.removeprefix(PENDING_PREFIX)) for key in page.values]
        updates, removals = yield from _prepare_settlement(streams, random.random(), progress.recent_times)
        next_key = max(page.values) + "\0"
        results = yield [*updates, *removals, _build_page_read(PENDING_PREFIX, next_key, progress.page_size)]
        if results[len(updates) - 1].succeeded:  # Otherwise another settlement has changed a total.
            progress.start_key, page = next_key, results[-1]
            if len(streams) < progress.page_size:
                return


def read_totals(first_day: date, last_day: date) -> Procedure[DailyTotals]:
    """Raises DamagedValueError."""
    totals: DailyTotals = {}
    start_key = get_day_prefix(first_day)
    while True:
        (page,) = yield [_build_page_read(DAYS_PREFIX, start_key, TOTALS_PAGE_SIZE)]
        for key, value in page.values.items():
            day, name, service_tier = parse_total_key(key)
            if day > last_day.isoformat():
                return totals
            totals[day, name, service_tier] = decode_struct(key, value, TokenUsage)
        if len(page.values) < TOTALS_PAGE_SIZE:
            return totals
        start_key = max(page.values) + "\0"


def _build_page_read(prefix: str, start_key: str, page_size: int) -> Transaction:
    return Transaction(read_prefixes=(prefix,), read_start_key=start_key, read_limit=page_size)


def _prepare_settlement(
    streams: list[StreamEntries], nonce: float, recent_times: range
) -> Procedure[tuple[list[Transaction], list[Transaction]]]:
    """Return a chain of updates, each conditional on its predecessor, and the removals of pending usage.

    The revision is read first, so the first update fails if a total has changed since any of the reads.
    """
    size = SETTLEMENT_BATCH_SIZE
    batches = [streams[start : start + size] for start in range(0, len(streams), size)]
    head, *states = yield [Transaction(read_prefixes=(REVISION_KEY,)), *map(_build_state_read, batches)]
    changes = [
        _compute_changes(batch, state.values, recent_times)
        for batch, state in zip(batches, states, strict=True)
    ]
    total_reads = yield [Transaction(read_prefixes=tuple(each.increments)) for each in changes]
    totals = {key: value for result in total_reads for key, value in result.values.items()}
    previous = head.values.get(REVISION_KEY)
    revision = _decode_or_log(head.values, REVISION_KEY, LedgerRevision, None) or LedgerRevision()
    updates = []
    for number, (writes, increments, _) in enumerate(changes, revision.number + 1):
        for key, increment in increments.items():
            if total := _decode_or_log(totals, key, TokenUsage, TokenUsage()):
                totals[key] = writes[key] = encode_struct(key, total.add_counts(increment))
        writes[REVISION_KEY] = encode_struct(REVISION_KEY, LedgerRevision(number, nonce))
        updates.append(Transaction(conditions={REVISION_KEY: previous}, writes=writes))
        previous = writes[REVISION_KEY]
    return updates, [removal for each in changes for removal in each.removals]


def _build_state_read(streams: list[StreamEntries]) -> Transaction:
    """Read each stream's two keys atomically, because retention deletes one once the other is absent."""
    keys = (key for entries in streams for key in (entries.pending_usage_key, entries.counted_usage_key))
    return Transaction(read_prefixes=tuple(keys))


def _compute_changes(
    streams: list[StreamEntries], values: Mapping[str, bytes], recent_times: range
) -> _Changes:
    changes = writes, increments, removals = _Changes({}, {}, [])
    for entries in streams:
        pending_key, counted_key = entries.pending_usage_key, entries.counted_usage_key
        conditions = {pending_key: values.get(pending_key)}
        if pending := _decode_or_log(values, pending_key, PendingUsage, None):
            conditions[counted_key] = writes[counted_key] = encode_struct(counted_key, pending.usage)
            if counted := _decode_or_log(values, counted_key, TokenUsage, TokenUsage()):
                increment = increments.get(key := pending.get_total_key(), TokenUsage())
                increments[key] = increment.add_counts(pending.usage).add_counts(counted, -1)
            if pending.wall_time in recent_times:
                continue
        # A stream that has saved a further token stays pending.
        removals.append(Transaction(conditions=conditions, delete_prefixes=(pending_key,)))
    return changes


def _decode_or_log(
    values: Mapping[str, bytes], key: str, record_type: type[Record], default: Record | None
) -> Record | None:
    """Return default if key is absent, and None if its value is damaged."""
    try:
        return decode_struct(key, values[key], record_type) if key in values else default
    except DamagedValueError as error:
        _logger.error("usage omits the tokens of a damaged value: %s", error)
        return None
