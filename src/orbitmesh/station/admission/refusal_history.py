"""Recognizes the retries of requests that were refused for lack of capacity (journal/pipeline-overload.md).

Retries are admitted after first attempts. An overload then refuses the sessions that exceed the capacity, and
the others continue. With equal chances, a surge takes most seats, and keeps them for a reply's duration.
A resume is admitted work, so a refused one instead precedes the resumes that have waited less.
"""

from collections.abc import Hashable

from orbitmesh.protocol.streams import StreamRequest

RETRY_PERIOD_S = 300.0
"""This long after its first refusal, a request counts as a first attempt again, so that it cannot starve."""
MAX_REFUSAL_COUNT = 8192


class FirstTimeTable:
    """When each key was first recorded, for RETRY_PERIOD_S."""

    def __init__(self) -> None:
        self._times: dict[Hashable, float] = {}
        """The oldest first."""

    def __bool__(self) -> bool:
        return bool(self._times)

    def find_time(self, key: Hashable, now: float) -> float | None:
        time = self._times.get(key)
        return time if time is not None and now < time + RETRY_PERIOD_S else None

    def record_key(self, key: Hashable, now: float) -> float:
        """Return its first time."""
        if self.find_time(key, now) is None:
            self.remove_key(key)
            self._times[key] = now
            if len(self._times) > MAX_REFUSAL_COUNT:
                del self._times[next(iter(self._times))]
        return self._times[key]

    def remove_key(self, key: Hashable) -> None:
        self._times.pop(key, None)


class RefusalHistory:
    def __init__(self) -> None:
        self._times = FirstTimeTable()

    def find_first_refusal(self, request: StreamRequest, now: float) -> float | None:
        return self._times.find_time(_compute_digest(request), now) if self._times else None

    def is_retry(self, request: StreamRequest, now: float) -> bool:
        return self.find_first_refusal(request, now) is not None

    def record_refusal(self, request: StreamRequest, now: float) -> None:
        self._times.record_key(_compute_digest(request), now)

    def remove_request(self, request: StreamRequest) -> None:
        self._times.remove_key(_compute_digest(request))


def _compute_digest(request: StreamRequest) -> int:
    return hash((request.scope, request.tier, request.prompt_token_ids, request.max_tokens))
