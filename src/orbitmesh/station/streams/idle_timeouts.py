"""How long a generation continues without a client that has reconnected before, or that was refused.

A station cannot tell a client that has left from one in an outage, and a stop discards the positions that are
in the pipeline. So the timeouts start short, and one that stops a generation is doubled for the stream's next
one. A client that keeps returning then gets its token, however long its outages are.
"""

from collections import OrderedDict

from orbitmesh.protocol.stream_messages import IdleTimeouts
from orbitmesh.routing.network import Network

RECONNECT_TIMEOUT_S = 2.0
"""Every prefill continues this long without a client. A request that needs its capacity waits longer."""
MIN_REBUILD_TIMEOUT_S = 12.0
"""Replaces that for a stream with a token. It exceeds a client's Retry-After or backoff (2 s), its timeout at
a silent station (5 s) and a second backoff, so that waiting resumes do not stop each other's rebuilds."""
IDLE_TIMEOUT_S = 40.0
"""Exceeds a bundled client's delay between connections, and the time that slow boards take to fill a
pipeline (38 s at 0.7 GFLOPS)."""
MAX_STREAM_COUNT = 2_000


class IdleTimeoutTable:
    """The same at every station. A lost message or entry costs its stream one more stop."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._timeouts: OrderedDict[str, IdleTimeouts] = OrderedDict()
        network.subscribe(IdleTimeouts, lambda _station, timeouts: self._record_timeouts(timeouts))

    def get_timeouts(self, stream_id: str) -> IdleTimeouts:
        return self._timeouts.get(stream_id) or IdleTimeouts(stream_id, RECONNECT_TIMEOUT_S, IDLE_TIMEOUT_S)

    def announce_timeouts(self, timeouts: IdleTimeouts) -> None:
        self._record_timeouts(timeouts)
        self._network.send_to_stations(timeouts)

    def _record_timeouts(self, timeouts: IdleTimeouts) -> None:
        known = self._timeouts.pop(timeouts.stream_id, timeouts)
        self._timeouts[timeouts.stream_id] = IdleTimeouts(
            timeouts.stream_id, max(known.contended_s, timeouts.contended_s), max(known.max_s, timeouts.max_s)
        )
        if len(self._timeouts) > MAX_STREAM_COUNT:
            self._timeouts.popitem(last=False)
