"""Bounds the reads of saved tokens that each API key has in flight."""

import math
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import StreamError
from orbitmesh.protocol.transactions import STORE_TIMEOUT_S, Transaction, TransactionResult
from orbitmesh.station.streams.group_commit import OPERATION_TIMEOUT_S, GroupCommitter

MAX_READS_PER_SCOPE = 8
FIRST_PAGE_TIMEOUT_S = 4.0
"""A resume gets no byte before its first page, and clients leave a station that is silent for 5 s."""

_OVERLOADED = StreamError("overloaded", "This API key has too many replays in progress. Retry later.")

Outcome = TypeVar("Outcome")


@dataclass(frozen=True)
class _Read:
    transaction: Transaction
    handle_result: Callable[[TransactionResult], None]
    handle_error: Callable[[StreamError], None]
    deadline: float
    is_queued: bool
    """Whether it had to wait for other reads. Otherwise only the store can cause its timeout."""


@dataclass
class _ScopeReads:
    later_pages: deque[_Read] = field(default_factory=deque)
    first_pages: deque[_Read] = field(default_factory=deque)
    in_flight_count: int = 0
    result_time: float = -math.inf


class ReadQueue:
    """Later pages go first, so that an overload refuses new replays instead of ending running ones."""

    def __init__(self, environment: Environment, committer: GroupCommitter) -> None:
        self._environment = environment
        self._committer = committer
        self._scopes: defaultdict[str, _ScopeReads] = defaultdict(_ScopeReads)

    def submit_read(
        self,
        scope: str,
        transaction: Transaction,
        handle_result: Callable[[TransactionResult], None],
        handle_error: Callable[[StreamError], None],
        is_first_page: bool = False,
    ) -> None:
        """Call one handler within the page's timeout, which includes the wait in the queue."""
        reads = self._scopes[scope]
        timeout_s = FIRST_PAGE_TIMEOUT_S if is_first_page else OPERATION_TIMEOUT_S
        is_queued = reads.in_flight_count >= MAX_READS_PER_SCOPE
        read = _Read(transaction, handle_result, handle_error, self._environment.now + timeout_s, is_queued)
        (reads.first_pages if is_first_page else reads.later_pages).append(read)
        self._start_reads(reads)

    def check_timeouts(self) -> None:
        for reads in list(self._scopes.values()):
            for queue in (reads.later_pages, reads.first_pages):
                while queue and queue[0].deadline <= self._environment.now:
                    self._report_timeout(reads, queue.popleft(), self._committer.get_unavailable_error())

    def _start_reads(self, reads: _ScopeReads) -> None:
        while reads.in_flight_count < MAX_READS_PER_SCOPE and (
            queue := reads.later_pages or reads.first_pages
        ):
            read = queue.popleft()
            reads.in_flight_count += 1
            self._committer.submit_transaction(
                read.transaction,
                partial(self._finish_read, reads, read.handle_result),
                partial(self._finish_read, reads, partial(self._report_timeout, reads, read)),
                read.deadline,
            )

    def _finish_read(
        self, reads: _ScopeReads, handle_outcome: Callable[[Outcome], None], outcome: Outcome
    ) -> None:
        reads.in_flight_count -= 1
        if isinstance(outcome, TransactionResult):
            reads.result_time = self._environment.now
        handle_outcome(outcome)
        self._start_reads(reads)

    def _report_timeout(self, reads: _ScopeReads, read: _Read, error: StreamError) -> None:
        is_store_answering = self._environment.now < reads.result_time + STORE_TIMEOUT_S
        read.handle_error(_OVERLOADED if read.is_queued and is_store_answering else error)
