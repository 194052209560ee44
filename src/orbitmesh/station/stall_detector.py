"""When a generation's run counts as stalled, and when the generation must fail."""

from orbitmesh.protocol.timeouts import (
    COPY_TIMEOUT_S,
    PREFILL_STALL_S,
    PROBE_DELAY_S,
    PROGRESS_TIMEOUT_S,
    REBUILD_TIMEOUT_S,
)

DECODE_STALL_FACTOR = 2.0
DECODE_STALL_MARGIN_S = 0.6
MAX_SLOWDOWN = 1.5
"""The previous gap between tokens replaces the forecast if it is longer, by at most this factor."""
MAX_STALL_BACKOFF = 4.0
STALL_BACKOFF_DECAY = 0.9
"""A restart doubles the decode timeout and each token shortens it, so a slow lane cannot livelock."""
REORDER_TIMEOUT_S = 0.3


class StallDetector:
    def __init__(self) -> None:
        self._last_token_time: float | None = None
        self._last_gap_s = 0.0
        self._longest_gap_s = 0.0
        self._progress_time = 0.0
        self.progress_count = 0
        self._deadline = 0.0
        self._backoff = 1.0

    @property
    def has_token(self) -> bool:
        return self._last_token_time is not None

    def get_longest_gap(self, now: float) -> float:
        """Return the longest time between two tokens, including the gap that is open at now."""
        return 0.0 if self._last_token_time is None else max(self._longest_gap_s, now - self._last_token_time)

    def restart_progress_timeout(self, now: float) -> None:
        self._progress_time = now

    def record_progress(self, now: float) -> None:
        self._progress_time = now
        self.progress_count += 1

    def record_token(self, now: float) -> None:
        if self._last_token_time is not None:
            self._last_gap_s = now - self._last_token_time
        self._longest_gap_s = self.get_longest_gap(now)
        self._last_token_time = self._progress_time = now
        self._backoff = max(STALL_BACKOFF_DECAY * self._backoff, 1.0)

    def record_restart(self) -> None:
        self._backoff = min(2 * self._backoff, MAX_STALL_BACKOFF)

    def expect_progress(self, now: float) -> None:
        self._deadline = now + PREFILL_STALL_S

    def expect_token(self, now: float, token_time_s: float) -> None:
        """Set the deadline of the next token from token_time_s, the forecast, which failed links exceed."""
        token_time_s = min(max(token_time_s, self._last_gap_s), MAX_SLOWDOWN * token_time_s)
        self._deadline = now + self._backoff * (DECODE_STALL_FACTOR * token_time_s + DECODE_STALL_MARGIN_S)

    def expect_missing_token(self, now: float) -> None:
        """Shorten the deadline, because a later token has arrived first."""
        self._deadline = min(self._deadline, now + REORDER_TIMEOUT_S)

    def expect_report(self, deadline: float) -> None:
        self._deadline = deadline

    def expect_repaired_token(self, now: float, token_time_s: float) -> None:
        """Shorten the deadline after the report of a failed member, which follows any repair by its group."""
        self._deadline = min(self._deadline, now + self._backoff * token_time_s)

    def get_next_deadline(self) -> float:
        """Return the time up to which neither is_run_stalled nor has_progress_timed_out holds."""
        return min(self._deadline, self._progress_time + PROGRESS_TIMEOUT_S)

    def is_run_stalled(self, now: float) -> bool:
        return now > self._deadline

    def is_probe_due(self, now: float) -> bool:
        return now - self._progress_time > PROBE_DELAY_S

    def has_progress_timed_out(self, now: float) -> bool:
        return now - self._progress_time > PROGRESS_TIMEOUT_S

    def has_copy_timed_out(self, now: float) -> bool:
        return self._last_token_time is not None and now - self._last_token_time > COPY_TIMEOUT_S

    def is_rebuild_too_late(self, end_time: float) -> bool:
        """Return whether recomputing rows until end_time would delay the next token too long."""
        return self._last_token_time is not None and end_time - self._last_token_time > REBUILD_TIMEOUT_S
