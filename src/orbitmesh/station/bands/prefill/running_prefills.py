"""The long prefills of all stations, so that a prompt can wait for a prefix that another is computing."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.prefix_messages import PrefillQuery, PrefillStarted, PrefillState
from orbitmesh.protocol.tiers import NO_TIER
from orbitmesh.routing.network import Network
from orbitmesh.station.prefix_index import BLOCK_TOKEN_COUNT

MIN_SHARED_ROW_COUNT = 256
"""A prompt waits for another only to save this many positions. Shorter prefills are not announced."""
MAX_PREFILL_COUNT = 512
QUERY_INTERVAL_S = 0.25
SILENCE_TIMEOUT_S = 2.0
"""A prefill whose station answers no query for this long counts as ended."""

Rank = tuple[int, float, str]
"""A prefill's tier, start time and stream id. A prompt waits for the job of a lower rank only, so waits form
no cycle, and no prompt waits behind the backlog of a later tier."""
NO_RANK: Rank = (NO_TIER, math.inf, "")


@dataclass(eq=False)
class RunningPrefill:
    station: int
    start: PrefillStarted
    source: RowSource | None = None
    """Its finished rows, as last reported."""
    has_ended: bool = False
    query_time: float = -math.inf
    unanswered_time: float = math.inf
    """That of the first query since the last answer."""
    answer_time: float = -math.inf

    @property
    def rank(self) -> Rank:
        return self.start.tier, self.start.time, self.start.stream_id


class RunningPrefills:
    def __init__(self, environment: Environment, network: Network) -> None:
        self.version = 0
        """Increases with each prefill that starts or ends."""
        self._environment = environment
        self._network = network
        self._prefills: dict[str, RunningPrefill] = {}
        """By stream id. The end of a prefill is learned only by a query."""
        self._own_sources: dict[str, Callable[[], RowSource]] = {}
        network.subscribe(PrefillStarted, self._record_start)
        network.subscribe(PrefillQuery, self._answer_query)
        network.subscribe(PrefillState, self._record_state)

    def announce_start(
        self, stream_id: str, digests: tuple[int, ...], tier: int, get_source: Callable[[], RowSource]
    ) -> Rank:
        start = PrefillStarted(stream_id, self._environment.now, digests, tier)
        self._own_sources[stream_id] = get_source
        self._record_start(self._environment.node_id, start)
        self._network.send_to_stations(start)
        return self._prefills[stream_id].rank

    def record_end(self, stream_id: str) -> None:
        self._own_sources.pop(stream_id, None)

    def find_prefill(
        self, stream_id: str, digests: tuple[int, ...], row_count: int, rank: Rank
    ) -> tuple[RunningPrefill, int] | None:
        """Return the first prefill below rank that computes enough rows after row_count, and their end."""
        index = (row_count + MIN_SHARED_ROW_COUNT - 1) // BLOCK_TOKEN_COUNT
        matches = [
            prefill
            for key, prefill in self._prefills.items()
            if key != stream_id
            and prefill.start.digests[index : index + 1] == (digests[index : index + 1] or None)
        ]
        first = min(matches, key=lambda prefill: prefill.rank, default=None)
        if first is None or first.rank >= rank:
            return None
        # Earlier digests differ if the two prompts have different numbers of public rows.
        pairs = enumerate(zip(digests, first.start.digests, strict=False), 1)
        block_count = max(count for count, (own, other) in pairs if own == other)
        return first, block_count * BLOCK_TOKEN_COUNT

    def refresh_prefill(self, prefill: RunningPrefill) -> None:
        """Call periodically while a prompt waits for prefill."""
        now = self._environment.now
        if now > prefill.unanswered_time + SILENCE_TIMEOUT_S:
            self._remove_prefill(prefill.start.stream_id)
        elif now >= prefill.query_time + QUERY_INTERVAL_S:
            prefill.query_time, prefill.unanswered_time = now, min(now, prefill.unanswered_time)
            self._network.send(prefill.station, PrefillQuery(prefill.start.stream_id))

    def _record_start(self, station: int, start: PrefillStarted) -> None:
        self._remove_prefill(start.stream_id)
        self._prefills[start.stream_id] = RunningPrefill(station, start)
        self.version += 1
        if len(self._prefills) > MAX_PREFILL_COUNT:
            self._remove_prefill(next(iter(self._prefills)))

    def _answer_query(self, station: int, query: PrefillQuery) -> None:
        get_source = self._own_sources.get(query.stream_id)
        self._network.send(station, PrefillState(query.stream_id, get_source() if get_source else None))

    def _record_state(self, station: int, state: PrefillState) -> None:
        prefill = self._prefills.get(state.stream_id)
        if prefill is None or prefill.station != station:
            return
        if state.source is None:
            self._remove_prefill(state.stream_id)
        else:
            prefill.source, prefill.unanswered_time = state.source, math.inf
            prefill.answer_time = self._environment.now

    def _remove_prefill(self, stream_id: str) -> None:
        if prefill := self._prefills.pop(stream_id, None):
            prefill.has_ended = True
            self.version += 1
