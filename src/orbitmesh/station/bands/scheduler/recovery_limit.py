"""Limits the streams that rebuild their KV rows at the same time."""

from collections import Counter
from collections.abc import Iterable

from orbitmesh.protocol.scheduler_messages import StreamRequirements

RECOVERING_SHARE = 0.04
MIN_RECOVERY_LIMIT = 16
"""That share of the streams, or this many, may recompute their rows at once, and as many may copy them to a
new slot. More would congest the links and hosts until they time out and start again. A stream waits for
workers in its slot, so that it keeps its turn and delays no copy.
An API key without a rebuild has twice the limit, so that another key cannot take every turn."""


class RecoveryLimit:
    def __init__(self, rebuilding: Iterable[StreamRequirements], stream_count: int) -> None:
        """Only the recoveries in rebuilding count. stream_count is that of the streams with a lane."""
        self._rebuild_counts = Counter(item.scope for item in rebuilding if item.is_recovery)
        self._limit = max(MIN_RECOVERY_LIMIT, RECOVERING_SHARE * stream_count)

    def may_start(self, requirements: StreamRequirements) -> bool:
        limit = self._limit * (1 if self._rebuild_counts[requirements.scope] else 2)
        return not requirements.is_recovery or self._rebuild_counts.total() < limit

    def record_start(self, requirements: StreamRequirements) -> None:
        self._rebuild_counts[requirements.scope] += requirements.is_recovery
