"""A station's access to the store for streams: coalesces transactions and retries unknown outcomes."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import StreamError
from orbitmesh.protocol.transactions import STORE_TIMEOUT_S, Transaction, TransactionResult
from orbitmesh.station.streams.claims import ClaimTable

MIN_COALESCING_INTERVAL_S = 0.002
MAX_COALESCING_INTERVAL_S = 0.025
LOW_TRANSACTION_RATE = 250.0
"""Per second. Above it, a request per transaction delays a station's tokens more than groups do."""
LARGE_FLEET_TRANSACTION_RATE = 50.0
"""Replaces it where stations have workers. Each process then sends at most 60 requests/s, or 0.2 cores."""
LOW_CLUSTER_STREAM_COUNT = 600
"""Above it, groups delay tokens less than the store would (journal/store-throughput.md)."""
RATE_WINDOW_S = 2.0
MAX_GROUP_SIZE = 64
RETRY_DELAY_S = 0.2
OPERATION_TIMEOUT_S = 8.0
PROBE_INTERVAL_S = 2.0
REACHABILITY_TIMEOUT_S = PROBE_INTERVAL_S + STORE_TIMEOUT_S

STORE_UNAVAILABLE = StreamError(
    "store_unavailable", f"The store did not confirm a request within {OPERATION_TIMEOUT_S:g} s."
)


def get_coalescing_interval(rate_load: float, cluster_stream_count: int) -> float:
    """Return the least time between a station's requests, which a group adds to a token's gap at most.

    rate_load is its rate of transactions as a multiple of the low one.
    Above a low load it grows with the square of the load, so that the rate of requests falls.
    """
    load = max(1.0, rate_load, cluster_stream_count / LOW_CLUSTER_STREAM_COUNT)
    return min(MAX_COALESCING_INTERVAL_S, MIN_COALESCING_INTERVAL_S * load**2)


@dataclass(eq=False, slots=True)
class _Operation:
    transaction: Transaction
    handle_result: Callable[[TransactionResult], None] | None
    handle_error: Callable[[StreamError], None] | None


class GroupCommitter:
    """Requests overlap, so a transaction never waits for an earlier commit.

    A transaction after an idle time of get_coalescing_interval is sent at once.
    """

    def __init__(self, environment: Environment, claims: ClaimTable, has_workers: bool) -> None:
        self._environment = environment
        self._claims = claims
        self._low_transaction_rate = LARGE_FLEET_TRANSACTION_RATE if has_workers else LOW_TRANSACTION_RATE
        self._deadlines: dict[_Operation, float] = {}
        self._group: list[_Operation] = []
        self._flushed_at = -math.inf
        self._written_at = -math.inf
        self._probed_at = -math.inf
        self._transaction_rate = 0.0
        """A moving average as of _flushed_at."""
        self.request_count = 0
        self.failed_request_count = 0

    @property
    def is_store_reachable(self) -> bool:
        """Whether a write was confirmed recently. Reads do not count: a full store still serves them."""
        return self._environment.now - self._written_at < REACHABILITY_TIMEOUT_S

    def get_unavailable_error(self) -> StreamError:
        if refusal := self._environment.store_refusal:
            return StreamError("store_unavailable", f"The request was refused, because {refusal}.")
        return STORE_UNAVAILABLE

    def submit_transaction(
        self,
        transaction: Transaction,
        handle_result: Callable[[TransactionResult], None] | None = None,
        handle_error: Callable[[StreamError], None] | None = None,
        deadline: float | None = None,
    ) -> None:
        """Repeat the idempotent transaction until it has a result or times out, then call one handler.

        deadline defaults to OPERATION_TIMEOUT_S from now.
        """
        operation = _Operation(transaction, handle_result, handle_error)
        self._deadlines[operation] = deadline or self._environment.now + OPERATION_TIMEOUT_S
        self._enqueue_operations([operation])

    def check_timeouts(self) -> None:
        """Fail overdue transactions, and probe an idle store. Called several times a second."""
        now = self._environment.now
        for operation in [operation for operation, deadline in self._deadlines.items() if deadline <= now]:
            del self._deadlines[operation]
            if operation.handle_error is not None:
                operation.handle_error(self.get_unavailable_error())
        interval_s = PROBE_INTERVAL_S if self.is_store_reachable else RETRY_DELAY_S
        if now - max(self._written_at, self._probed_at) >= interval_s:
            self._probed_at = now
            probe = Transaction(writes={f"probes/{self._environment.node_id}": b"%d" % now})
            self._send_group([_Operation(probe, None, None)])  # Without a deadline, it is not retried.

    def _enqueue_operations(self, operations: list[_Operation]) -> None:
        if not self._group:
            rate_load = self._transaction_rate / self._low_transaction_rate
            interval_s = get_coalescing_interval(rate_load, self._claims.decoding_stream_count)
            flush_time = max(self._environment.now, self._flushed_at + interval_s)
            self._environment.call_at(flush_time, self._flush_group)
        self._group += operations

    def _flush_group(self) -> None:
        operations = [operation for operation in self._group if operation in self._deadlines]
        self._group = []
        decay = math.exp((self._flushed_at - self._environment.now) / RATE_WINDOW_S)
        self._transaction_rate = decay * self._transaction_rate + len(operations) / RATE_WINDOW_S
        self._flushed_at = self._environment.now
        for start in range(0, len(operations), MAX_GROUP_SIZE):
            self._send_group(operations[start : start + MAX_GROUP_SIZE])

    def _send_group(self, group: list[_Operation]) -> None:
        self.request_count += 1
        transactions = [operation.transaction for operation in group]
        self._environment.request_store(transactions, partial(self._handle_results, group))

    def _handle_results(self, group: list[_Operation], results: list[TransactionResult] | None) -> None:
        now = self._environment.now
        if results is None:
            self.failed_request_count += 1
            self._environment.call_at(now + RETRY_DELAY_S, self._enqueue_operations, group)
            return
        for operation, result in zip(group, results, strict=True):
            if result.succeeded and operation.transaction.writes:
                self._written_at = now
            if self._deadlines.pop(operation, None) is not None and operation.handle_result is not None:
                operation.handle_result(result)
