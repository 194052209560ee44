"""When a client leaves a connection, and where and when it opens the next one. No I/O."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import cycle
from random import Random
from typing import Any, Literal, Protocol

from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.timeouts import CLIENT_GAP_TIMEOUT_S

SILENCE_TIMEOUT_S = 5.0
ADMISSION_TIMEOUT_S = 12.0
"""A station may queue a new request for 10 s before it sends the first byte."""
MAX_BACKOFF_S = 2.0

Outcome = Literal["completed", "refused", "failed", "unfinished"]
EndingKind = Literal[
    "done", "refused", "error", "rejected", "broken", "malformed", "truncated", "silent", "stalled", "open"
]
"""How a connection ended.

done: [DONE]. refused: a retryable status before the stream. error: an error object in the stream.
rejected: a permanent status. broken: a transport failure. malformed: a body or chunk that is not the
API's JSON. truncated: a well-formed response with neither [DONE] nor an error. silent: the client's
silence timeout. stalled: the client's gap timeout. open: the client was stopped.
"""


def is_retryable_status(status: int) -> bool:
    return status in (408, 409, 429) or status >= 500


@dataclass(frozen=True)
class Ending:
    kind: EndingKind
    code: str = ""
    message: str = ""
    retry_after_s: float = 0.0

    def __str__(self) -> str:
        return f"{self.code or self.kind} {self.message}"


@dataclass(frozen=True)
class RetryPolicy:
    """A request fails when it has reached both limits without progress."""

    failure_count: int
    timeout_s: float = 0.0
    """From the first of those failures."""
    retries_refusal: bool = False
    """Otherwise a request that no station has accepted ends at its first refusal."""


class Stations(Protocol):
    """Stations are numbered from 0. Times are emulated seconds since this object was created."""

    station_count: int
    station_hosts: Sequence[str]
    """By station, the host name in its URL."""

    def get_time(self) -> float: ...

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> Cancellable: ...


class ResumingClient(ABC):
    """One request. The constructor opens the first connection."""

    def __init__(
        self, stations: Stations, station: int, policy: RetryPolicy, stream_id: str | None, random: Random
    ) -> None:
        """stream_id is that of an existing stream. A subclass sets it once a GET can resume the stream."""
        others = [other for other in range(stations.station_count) if other != station]
        hosts = stations.station_hosts
        others = sorted(random.sample(others, len(others)), key=lambda other: hosts[other] == hosts[station])
        self._next_stations = cycle([*others, station])
        """A random order spreads a lost station's clients. Its host's other stations come last."""
        self.station = station
        self.stream_id = stream_id
        self.ending = Ending("open")
        self._stations = stations
        self._policy = policy
        self._is_accepted = stream_id is not None
        self._failure_count = 0
        self._first_failure_s = 0.0
        self._has_token = False
        self._silence_deadline_s = 0.0
        self._gap_deadline_s = math.inf
        self._connection: Cancellable | None = None
        self._timer: Cancellable
        self._open_connection()

    @abstractmethod
    def _send_request(self) -> Cancellable:
        """Connect to self.station: repeat the request, or resume stream_id."""

    @abstractmethod
    def _record_ending(self, ending: Ending) -> None: ...

    @abstractmethod
    def _end_request(self, outcome: Outcome) -> None: ...

    def stop(self) -> None:
        """Disconnect, and end the request as unfinished."""
        self._close_connection(Ending("open"))
        self._end_request("unfinished")

    def handle_start(self) -> None:
        self._is_accepted = True
        self.handle_keep_alive()
        self._timer.cancel()
        self._check_deadlines()

    def handle_keep_alive(self) -> None:
        self._silence_deadline_s = self._stations.get_time() + SILENCE_TIMEOUT_S

    def handle_end(self, ending: Ending) -> None:
        now, policy = self._stations.get_time(), self._policy
        self._close_connection(ending)
        if self._failure_count == 0:
            self._first_failure_s = now
        self._failure_count += 1
        has_timed_out = now - self._first_failure_s >= policy.timeout_s
        if ending.kind == "done":
            self._end_request("completed")
        elif ending.kind == "refused" and not (self._is_accepted or policy.retries_refusal):
            self._end_request("refused")
        elif ending.kind == "rejected" or (has_timed_out and self._failure_count >= policy.failure_count):
            self._end_request("failed")
        else:
            self.station = next(self._next_stations)
            delay_s = max(ending.retry_after_s, min(MAX_BACKOFF_S, 0.25 * (self._failure_count - 1)))
            self._timer = self._stations.call_at(now + delay_s, self._open_connection)

    def _record_token(self, now: float) -> None:
        self._silence_deadline_s = now + SILENCE_TIMEOUT_S
        self._failure_count = 0
        self._has_token, self._gap_deadline_s = True, now + self._get_gap_timeout()

    def _get_gap_timeout(self) -> float:
        return CLIENT_GAP_TIMEOUT_S

    def _get_admission_timeout(self) -> float:
        return ADMISSION_TIMEOUT_S

    def _extend_gap_deadline(self) -> None:
        """Only silence ends the download of an event, which a resume would restart."""
        self._gap_deadline_s = max(self._gap_deadline_s, self._silence_deadline_s)

    def _open_connection(self) -> None:
        timeout_s = self._get_admission_timeout() if self.stream_id is None else SILENCE_TIMEOUT_S
        now = self._stations.get_time()
        self._silence_deadline_s = now + timeout_s
        self._gap_deadline_s = now + self._get_gap_timeout() if self._has_token else math.inf
        self._connection = self._send_request()
        self._check_deadlines()

    def _check_deadlines(self, expired_deadline_s: float | None = None) -> None:
        if expired_deadline_s == self._silence_deadline_s:
            self.handle_end(Ending("silent", message=f"station {self.station} did not respond"))
        elif expired_deadline_s == self._gap_deadline_s:
            message = f"station {self.station} sent no token or error for {self._get_gap_timeout():g} s"
            self.handle_end(Ending("stalled", message=message))
        else:
            deadline_s = min(self._silence_deadline_s, self._gap_deadline_s)
            self._timer = self._stations.call_at(deadline_s, self._check_deadlines, deadline_s)

    def _close_connection(self, ending: Ending) -> None:
        self._timer.cancel()
        if self._connection is not None:
            self._connection.cancel()
            self._connection, self.ending = None, ending
            self._record_ending(ending)
