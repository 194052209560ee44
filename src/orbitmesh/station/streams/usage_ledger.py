"""Adds each saved token to its account's total exactly once, and reads the totals.

The procedures are generators that yield store requests, so that a station and the admin API both run them.
"""

import logging
from collections.abc import Generator, Mapping
from datetime import date
from functools import partial

from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.group_commit import RETRY_DELAY_S
from orbitmesh.station.streams.records import Record, decode_struct, encode_struct
from orbitmesh.station.streams.usage_records import (
    DAYS_PREFIX,
    PENDING_PREFIX,
    REVISION_KEY,
    LedgerRevision,
    PendingUsage,
    TokenUsage,
    get_day_prefix,
    get_utc_day,
    parse_total_key,
)

SETTLEMENT_INTERVAL_S = 10.0
SETTLEMENT_BATCH_SIZE = 24
"""Streams per transaction, within etcd's limit on operations."""
TOTALS_PAGE_SIZE = 2000

Procedure = Generator[list[Transaction], list[TransactionResult], Record]
DailyTotals = dict[tuple[str, str], TokenUsage]
"""By ISO day and account name."""

_logger = logging.getLogger(__name__)


def settle_usage(wall_time: float) -> Procedure[None]:
    """Make the totals include every token that was saved before this began. Settlements may race."""
    start_key = PENDING_PREFIX
    while True:
        (page,) = yield [_build_page_read(PENDING_PREFIX, start_key, SETTLEMENT_BATCH_SIZE)]
        streams = [StreamEntries(key.removeprefix(PENDING_PREFIX)) for key in page.values]
        if streams and not (yield from _settle_streams(streams, wall_time)):
            continue
        if len(streams) < SETTLEMENT_BATCH_SIZE:
            return
        start_key = max(page.values) + "\0"


def read_totals(first_day: date, last_day: date) -> Procedure[DailyTotals]:
    """Raises DamagedValueError."""
    totals: DailyTotals = {}
    start_key = get_day_prefix(first_day)
    while True:
        (page,) = yield [_build_page_read(DAYS_PREFIX, start_key, TOTALS_PAGE_SIZE)]
        for key, value in page.values.items():
            day, name = parse_total_key(key)
            if day > last_day.isoformat():
                return totals
            totals[day, name] = decode_struct(key, value, TokenUsage)
        if len(page.values) < TOTALS_PAGE_SIZE:
            return totals
        start_key = max(page.values) + "\0"


def _build_page_read(prefix: str, start_key: str, page_size: int) -> Transaction:
    return Transaction(read_prefixes=(prefix,), read_start_key=start_key, read_limit=page_size)


def _settle_streams(streams: list[StreamEntries], wall_time: float) -> Procedure[bool]:
    """Return False if another settlement has changed a total meanwhile."""
    keys = (key for entries in streams for key in (entries.pending_usage_key, entries.counted_usage_key))
    (state,) = yield [Transaction(read_prefixes=(REVISION_KEY, *keys))]
    writes: dict[str, bytes] = {}
    increments: dict[str, TokenUsage] = {}
    removals = []
    for entries in streams:
        pending_key, counted_key = entries.pending_usage_key, entries.counted_usage_key
        conditions = {pending_key: state.values.get(pending_key)}
        if pending := _decode_or_log(state.values, pending_key, PendingUsage, None):
            conditions[counted_key] = writes[counted_key] = encode_struct(counted_key, pending.usage)
            if counted := _decode_or_log(state.values, counted_key, TokenUsage, TokenUsage()):
                increment = increments.get(key := pending.get_total_key(), TokenUsage())
                increments[key] = increment.add_counts(pending.usage).add_counts(counted, -1)
        # A stream that has saved a further token stays pending.
        removals.append(Transaction(conditions=conditions, delete_prefixes=(pending_key,)))
    (totals,) = yield [Transaction(read_prefixes=tuple(increments))]
    for key, increment in increments.items():
        if total := _decode_or_log(totals.values, key, TokenUsage, TokenUsage()):
            writes[key] = encode_struct(key, total.add_counts(increment))
    revision = LedgerRevision(_decode_revision(state.values).number + 1, wall_time)
    writes[REVISION_KEY] = encode_struct(REVISION_KEY, revision)
    update = Transaction(conditions={REVISION_KEY: state.values.get(REVISION_KEY)}, writes=writes)
    results = yield [update, *removals]
    return results[0].succeeded


def _decode_revision(values: Mapping[str, bytes]) -> LedgerRevision:
    return _decode_or_log(values, REVISION_KEY, LedgerRevision, None) or LedgerRevision()


def _decode_or_log(
    values: Mapping[str, bytes], key: str, record_type: type[Record], default: Record | None
) -> Record | None:
    """Return default if key is absent, and None if its value is damaged."""
    try:
        return decode_struct(key, values[key], record_type) if key in values else default
    except DamagedValueError as error:
        _logger.error("usage omits the tokens of a damaged value: %s", error)
        return None


class UsageSettler:
    """Settles unless another station just has, and reads the totals that tokens_per_day limits."""

    def __init__(self, environment: Environment, accounts: AccountTable) -> None:
        self._environment = environment
        self._accounts = accounts
        environment.call_at(environment.now, self._start_round)

    def _start_round(self) -> None:
        procedure = self._run_round(self._environment.wall_time)
        self._environment.request_store(next(procedure), partial(self._continue_round, procedure))

    def _continue_round(self, procedure: Procedure[None], results: list[TransactionResult] | None) -> None:
        try:
            if results is not None:
                transactions = procedure.send(results)
                self._environment.request_store(transactions, partial(self._continue_round, procedure))
                return
            self._accounts.daily_token_counts = None
        except StopIteration:
            pass
        except DamagedValueError as error:
            _logger.error("tokens_per_day is not enforced: %s", error)
            self._accounts.daily_token_counts = {}
        delay_s = SETTLEMENT_INTERVAL_S * self._environment.random.uniform(0.5, 1.0)
        if self._accounts.daily_token_counts is None and self._accounts.has_daily_limits():
            delay_s = RETRY_DELAY_S  # New requests wait for the totals.
        self._environment.call_at(self._environment.now + delay_s, self._start_round)

    def _run_round(self, wall_time: float) -> Procedure[None]:
        (state,) = yield [Transaction(read_prefixes=(REVISION_KEY,))]
        if abs(wall_time - _decode_revision(state.values).wall_time) >= SETTLEMENT_INTERVAL_S:
            yield from settle_usage(wall_time)
        day = get_utc_day(wall_time)
        totals = (yield from read_totals(day, day)) if self._accounts.has_daily_limits() else {}
        self._accounts.daily_token_counts = {
            name: usage.prompt_tokens + usage.completion_tokens for (_, name), usage in totals.items()
        }
