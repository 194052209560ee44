"""Losses of service that break no promise by themselves: outages, hung prefills and a collapse."""

from dataclasses import dataclass

import numpy as np

from orbitmesh.bench.checks.checkers import MAX_SLOWDOWN
from orbitmesh.bench.checks.stalls import MAX_GAP_S
from orbitmesh.bench.history import History, RequestRecord

HUNG_PREFILL_FACTOR = 3
"""A client cannot see a first prefill's progress. After this many wait limits, it counts as hung."""
RECOVERY_WINDOW_S = 30.0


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


def count_hung_prefills(history: History) -> int:
    """Count the requests with a connection that waited HUNG_PREFILL_FACTOR limits for the first token."""
    return sum(
        any(
            min([connection.ended_s, *request.arrival_times_s[:1]]) - connection.opened_s
            > HUNG_PREFILL_FACTOR * _get_wait_limit(history, request, request.sent_s)
            for connection in request.connections
        )
        for request in history.requests
    )


def find_collapse(history: History) -> tuple[float, float] | None:
    """Return the tokens/s of the last window and of the best, if the service has fallen and not returned.

    That takes a last window without a fault, in which both the output and the share of the requests that
    are served have fallen by more than MAX_SLOWDOWN. Steady overload and a falling load do only one each.
    """
    end_s = history.footer.ended_s
    start_s = end_s - RECOVERY_WINDOW_S
    times_s = np.sort([time_s for request in history.requests for time_s in request.arrival_times_s])
    if not len(times_s) or history.list_faults(start_s, end_s):
        return None
    best_count = int((np.searchsorted(times_s, times_s + RECOVERY_WINDOW_S) - np.arange(len(times_s))).max())
    last_count = int((times_s > start_s).sum())
    served_count = offered_count = 0
    for request in (request for request in history.requests if request.ended_s > start_s):
        last_s = max([request.sent_s, *request.arrival_times_s[-1:]])
        is_served = bool(request.token_ids) and last_s > start_s
        is_overdue = request.ended_s - last_s > _get_wait_limit(history, request, last_s)
        served_count += is_served
        offered_count += is_served or is_overdue or request.outcome == "refused"
    if last_count * MAX_SLOWDOWN < best_count and served_count * MAX_SLOWDOWN < offered_count:
        return last_count / RECOVERY_WINDOW_S, best_count / RECOVERY_WINDOW_S
    return None


def _get_wait_limit(history: History, request: RequestRecord, time_s: float) -> float:
    token_count = int(np.searchsorted(request.arrival_times_s, time_s, side="right"))
    return MAX_GAP_S + history.scenario.service.get_allowance(len(request.prompt_token_ids) + token_count)
