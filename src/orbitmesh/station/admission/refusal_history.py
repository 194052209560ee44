"""Recognizes the retries of requests that were refused for lack of capacity (journal/pipeline-overload.md).

Retries are admitted after first attempts. An overload then refuses the sessions that exceed the capacity, and
the others continue. With equal chances, a surge takes most seats, and keeps them for a reply's duration.
"""

from orbitmesh.protocol.streams import StreamRequest

RETRY_PERIOD_S = 300.0
"""This long after its first refusal, a request counts as a first attempt again, so that it cannot starve."""
MAX_REFUSAL_COUNT = 8192


class RefusalHistory:
    def __init__(self) -> None:
        self._expiry_times: dict[int, float] = {}
        """By request digest, the oldest first."""

    def is_retry(self, request: StreamRequest, now: float) -> bool:
        return bool(self._expiry_times) and now < self._expiry_times.get(_compute_digest(request), now)

    def record_refusal(self, request: StreamRequest, now: float) -> None:
        if not self.is_retry(request, now):
            self.remove_request(request)
            self._expiry_times[_compute_digest(request)] = now + RETRY_PERIOD_S
            if len(self._expiry_times) > MAX_REFUSAL_COUNT:
                del self._expiry_times[next(iter(self._expiry_times))]

    def remove_request(self, request: StreamRequest) -> None:
        self._expiry_times.pop(_compute_digest(request), None)


def _compute_digest(request: StreamRequest) -> int:
    return hash((request.scope, request.tier, request.prompt_token_ids, request.max_tokens))
