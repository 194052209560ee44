"""A station's periodic work on usage: settles it while it holds the lease, and reads the totals."""

import logging
from collections import Counter
from functools import partial

from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.group_commit import RETRY_DELAY_S
from orbitmesh.station.streams.usage_ledger import (
    SETTLEMENT_BATCH_SIZE,
    Procedure,
    SettlementProgress,
    read_totals,
    settle_usage,
)
from orbitmesh.station.streams.usage_records import get_utc_day
from orbitmesh.store.lease import RENEWAL_INTERVAL_S, Lease

SETTLEMENT_INTERVAL_S = 10.0
RECENT_SAVE_S = 1
"""A stream that has saved a token this long before a settlement, or during it, probably still generates."""

_logger = logging.getLogger(__name__)


class UsageSettler:
    """The lease only avoids conflicts. Totals stay exact with two settlers, or with none for a while."""

    def __init__(self, environment: Environment, lease: Lease) -> None:
        self._environment = environment
        self._lease = lease
        self._start_time = environment.now
        self._progress = SettlementProgress()
        environment.call_at(environment.now + RENEWAL_INTERVAL_S, self._start_settlement)

    def _start_settlement(self) -> None:
        wall_time = int(self._environment.wall_time)
        recent_times = range(wall_time - RECENT_SAVE_S, wall_time + int(SETTLEMENT_INTERVAL_S))
        self._start_time, self._progress = (
            self._environment.now,
            SettlementProgress(recent_times=recent_times),
        )
        self._start_procedure()

    def _start_procedure(self) -> None:
        procedure = settle_usage(self._environment.random, self._progress)
        self._send_request(procedure, next(procedure))

    def _send_request(self, procedure: Procedure[None], transactions: list[Transaction]) -> None:
        if self._lease.get_token() is None:
            self._environment.call_at(self._environment.now + RENEWAL_INTERVAL_S, self._start_settlement)
        else:
            self._environment.request_store(transactions, partial(self._handle_results, procedure))

    def _handle_results(self, procedure: Procedure[None], results: list[TransactionResult] | None) -> None:
        now = self._environment.now
        if results is None:
            self._progress.page_size = SETTLEMENT_BATCH_SIZE  # A slow store would time out on every chain.
            self._environment.call_at(now + RETRY_DELAY_S, self._start_procedure)
            return
        try:
            self._send_request(procedure, procedure.send(results))
        except StopIteration:
            next_time = max(now, self._start_time + SETTLEMENT_INTERVAL_S)
            self._environment.call_at(next_time, self._start_settlement)


class UsageReader:
    """Reads the totals that tokens_per_day limits."""

    def __init__(self, environment: Environment, accounts: AccountTable) -> None:
        self._environment = environment
        self._accounts = accounts
        environment.call_at(environment.now, self._start_round)

    def _start_round(self) -> None:
        if self._accounts.has_daily_limits():
            procedure = self._run_round()
            self._environment.request_store(next(procedure), partial(self._continue_round, procedure))
        else:
            self._accounts.daily_token_counts = {}
            self._schedule_round()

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
        self._schedule_round()

    def _schedule_round(self) -> None:
        delay_s = SETTLEMENT_INTERVAL_S * self._environment.random.uniform(0.5, 1.0)
        if self._accounts.daily_token_counts is None and self._accounts.has_daily_limits():
            delay_s = RETRY_DELAY_S  # New requests wait for the totals.
        self._environment.call_at(self._environment.now + delay_s, self._start_round)

    def _run_round(self) -> Procedure[None]:
        day = get_utc_day(self._environment.wall_time)
        totals = yield from read_totals(day, day)
        counts = Counter[str]()
        for (_, name, _), usage in totals.items():
            counts[name] += usage.prompt_tokens + usage.completion_tokens
        self._accounts.daily_token_counts = counts
