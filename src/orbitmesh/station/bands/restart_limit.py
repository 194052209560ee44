"""Limits a station's restarts of decoding streams for which it has no evidence but a timeout.

If many stall together, the station or its links are more probably at fault than their lanes. Their tokens are
then in the lanes' logs, and each restart would only add copies and failovers (journal/slow-hosts.md).
"""

from orbitmesh.protocol.timeouts import PREFILL_STALL_S

MAX_RESTART_COUNT = 8


class RestartLimit:
    """A restart counts until its stream decodes again, or for PREFILL_STALL_S."""

    def __init__(self) -> None:
        self._end_times: dict[int, float] = {}
        """By the generation's key."""

    def has_room(self, now: float) -> bool:
        return sum(now < time for time in self._end_times.values()) < MAX_RESTART_COUNT

    def record_start(self, key: int, now: float) -> None:
        self._end_times[key] = now + PREFILL_STALL_S

    def record_end(self, key: int) -> None:
        self._end_times.pop(key, None)
