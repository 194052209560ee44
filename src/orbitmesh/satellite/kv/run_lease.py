"""How long a satellite keeps a run without traffic, a closed run's id, and the rows of a closed run."""

from collections.abc import Callable
from typing import Final

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.prefix_messages import ExpireRows
from orbitmesh.protocol.run_messages import CloseRun
from orbitmesh.routing.network import Network
from orbitmesh.satellite.kv.kv_cache import KvCache, StreamRows

RUN_LEASE_S: Final = 30.0
"""A run without traffic for this time is closed, so a lost station pins no memory."""
LEASE_RENEWAL_S: Final = RUN_LEASE_S / 3
"""A station repeats the requests of a run without traffic this often."""
HANDOVER_CACHE_S: Final = 15.0
SPARE_CACHE_S: Final = 90.0
"""How long a replica, or the second member of a fixed lane's stage, keeps its copy."""
SWEEP_INTERVAL_S: Final = 5.0
COPY_REPORT_INTERVAL_S: Final = 0.5


class RunLeases:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        cache: KvCache,
        close_idle_runs: Callable[[], None],
    ) -> None:
        self._environment = environment
        self._cache = cache
        self._cache_s: float = context.scenario.service.prefix_cache_s
        self._close_idle_runs = close_idle_runs
        self._closes: dict[int, tuple[float, int]] = {}
        """By run id, the time and the request number of a recent CloseRun."""
        network.subscribe(ExpireRows, self._handle_expiry)
        environment.call_at(
            environment.now + environment.random.random() * SWEEP_INTERVAL_S, self._sweep_runs
        )

    def record_close(self, close: CloseRun) -> None:
        if not self.is_closed(close.run_id, close.request_number):
            self._closes[close.run_id] = (self._environment.now, close.request_number)

    def is_closed(self, run_id: int, request_number: int) -> bool:
        """Return whether the station has closed the run since that request, which must then not reopen it."""
        return run_id in self._closes and request_number <= self._closes[run_id][1]

    def release_stream(self, stream: StreamRows, is_handover: bool, is_spare: bool = False) -> None:
        """is_handover means that other satellites keep these rows as a cache, and is_spare that one does."""
        limit_s = HANDOVER_CACHE_S if is_handover else SPARE_CACHE_S if is_spare else self._cache_s
        self._cache.release_stream(stream, self._environment.now + min(limit_s, self._cache_s))

    def _handle_expiry(self, _station: int, message: ExpireRows) -> None:
        """The rows stay for the copies that have begun."""
        if stream := self._cache.get_stream(message.stream_id):
            stream.expiry_time = min(stream.expiry_time, self._environment.now + HANDOVER_CACHE_S)

    def _sweep_runs(self) -> None:
        now = self._environment.now
        self._close_idle_runs()
        self._closes = {key: close for key, close in self._closes.items() if now - close[0] < RUN_LEASE_S}
        self._cache.expire_streams(now)
        self._environment.call_at(now + SWEEP_INTERVAL_S, self._sweep_runs)
