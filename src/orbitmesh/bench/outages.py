"""The intervals in which requests waited and the cluster served no token to anyone."""

from dataclasses import dataclass

import numpy as np

from orbitmesh.bench.checkers import MAX_GAP_S
from orbitmesh.bench.history import History, RequestRecord


@dataclass(frozen=True)
class Outage:
    start_s: float
    end_s: float
    is_open: bool
    """True if the run ended before the next token."""
    silent_request_count: int
    """The requests that were overdue on one connection, which got no error either."""


def find_outages(history: History) -> list[Outage]:
    """Return the intervals without any token in which a request became overdue.

    A request is overdue after 10 s plus the on-time allowance for a prefill of its whole context. A refused
    one keeps waiting, because its session offers it again.
    """
    ended_s = history.footer.ended_s
    arrivals_s = np.concatenate([[0.0], *(request.arrival_times_s for request in history.requests)])
    times_s = np.append(np.sort(arrivals_s[arrivals_s < ended_s]), ended_s)
    outages = []
    for index in np.flatnonzero(np.diff(times_s) > MAX_GAP_S):
        start_s, end_s = float(times_s[index]), float(times_s[index + 1])
        overdue = [
            request
            for request in history.requests
            if (request.ended_s >= end_s or (request.ended_s > start_s and request.outcome != "completed"))
            and end_s - max(start_s, request.sent_s) > _get_wait_limit(history, request, start_s)
        ]
        silent_count = sum(
            any(
                min(end_s, connection.ended_s) - max(start_s, connection.opened_s)
                > _get_wait_limit(history, request, start_s)
                for connection in request.connections
            )
            for request in overdue
        )
        if overdue:
            first_wait_s = max(start_s, min(request.sent_s for request in overdue))
            outages.append(Outage(round(first_wait_s, 3), round(end_s, 3), end_s == ended_s, silent_count))
    return outages


def count_unanswered_requests(history: History) -> int:
    """Count the overdue requests whose connection still waited for a new token when the run ended."""
    count = 0
    for request in history.requests:
        connection = request.connections[-1]
        wait_s = connection.ended_s - max([connection.opened_s, *request.arrival_times_s[-1:]])
        count += connection.ending == "open" and wait_s > _get_wait_limit(history, request, request.ended_s)
    return count


def _get_wait_limit(history: History, request: RequestRecord, time_s: float) -> float:
    token_count = int(np.searchsorted(request.arrival_times_s, time_s, side="right"))
    return MAX_GAP_S + history.scenario.service.get_allowance(len(request.prompt_token_ids) + token_count)
