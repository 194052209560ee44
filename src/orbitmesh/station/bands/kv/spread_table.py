"""The prefixes that are on every satellite, and when one more is spread (journal/prefix-spread.md).

A public prefix is spread by its refresh, and any other while many streams use it. All processes that serve
streams have the same table of blocks. It is a hint only: a satellite that lacks the rows copies them.
"""

import math
from collections.abc import Callable, Container
from itertools import takewhile

from orbitmesh.placement.step_times import TYPICAL_CONTEXT_LENGTH
from orbitmesh.protocol.prefix_messages import SpreadState, StreamLocation
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.station.bands.kv.prefix_spread import PrefixSpread
from orbitmesh.station.bands.services import BandServices
from orbitmesh.station.prefix_index import BLOCK_TOKEN_COUNT, list_prefix_digests

RENEWAL_INTERVAL_S = 45.0
"""A prefix in use is spread again after this time, which exceeds the refresh interval of a public one."""
MIN_USE_COUNT = 4
"""A prefix is spread once as many streams as there are bands, and at least this many, have used it within two
renewal intervals. Their own copies, over long routes, then cost about as much as the spread."""


class SpreadTable:
    def __init__(self, services: BandServices, max_row_count: int) -> None:
        """max_row_count limits all spread prefixes together. Public ones count, and are never refused."""
        self._services = services
        self._environment = services.environment
        self._max_block_count = max_row_count // BLOCK_TOKEN_COUNT
        self._interval_s = min(RENEWAL_INTERVAL_S, services.context.scenario.service.prefix_cache_s / 2)
        self._min_use_count = max(len(services.directory.lanes), MIN_USE_COUNT)
        self._announcement_times: dict[int, float] = {}
        """By block digest, when a spread of it was last known to run."""
        self._completion_times: dict[int, float] = {}
        self._spreads: dict[PrefixSpread, tuple[int, ...]] = {}
        """Those that run in this process, with their block digests."""
        self._popular_spread: PrefixSpread | None = None
        """The latest one that record_use has started."""
        services.network.subscribe(SpreadState, self._record_state)

    def record_use(self, request: StreamRequest) -> int:
        """Spread a new generation's prefix if that is due, and return its spread_count."""
        if len(request.prompt_token_ids) <= TYPICAL_CONTEXT_LENGTH and not request.public_row_count:
            return 0
        digests = list_prefix_digests(request, request.prompt_token_ids[:-1], BLOCK_TOKEN_COUNT)
        if self._popular_spread not in self._spreads and (row_count := self._count_due_rows(digests)):
            prefix = StreamRequest(
                prompt_token_ids=request.prompt_token_ids[: row_count + 1],
                max_tokens=1,
                scope=request.scope,
                cache_salt=request.cache_salt,
                public_row_count=min(request.public_row_count, row_count),
                model=request.model,
            )
            self._popular_spread = self.start_spread(prefix, lambda: None)
        return _count_leading_rows(digests, self._completion_times)

    def start_spread(self, request: StreamRequest, handle_end: Callable[[], None]) -> PrefixSpread | None:
        """Spread the rows of all but the last token of request's prompt, if they are cached."""
        token_ids = request.prompt_token_ids
        match = self._services.prefixes.find_prefix(request, token_ids, self._is_reachable)
        if match is None or match.row_count < len(token_ids) - 1:
            return None
        digests = list_prefix_digests(request, token_ids[:-1], BLOCK_TOKEN_COUNT)

        def end_spread() -> None:
            self._announce_state(SpreadState(digests, spread.is_complete))
            handle_end()

        spread = PrefixSpread(self._services, request, match.location, end_spread)
        self._spreads[spread] = digests
        self._announce_state(SpreadState(digests, is_complete=False))
        return spread

    def run_tick(self) -> None:
        now = self._environment.now
        for spread, digests in list(self._spreads.items()):
            if spread.is_stopped:
                del self._spreads[spread]
            elif now > self._announcement_times.get(digests[-1], -math.inf) + self._interval_s / 2:
                self._announce_state(SpreadState(digests, is_complete=False))
        for times in (self._announcement_times, self._completion_times):
            while times and times[oldest := next(iter(times))] < now - 2 * self._interval_s:
                del times[oldest]

    def _is_reachable(self, location: StreamLocation) -> bool:
        return not any(map(self._services.lost_satellites.issuperset, location.holders))

    def _count_due_rows(self, digests: tuple[int, ...]) -> int:
        """Return the leading rows that are in use and fit, or 0 if too few of them lack a recent spread."""
        free_count = self._max_block_count - len(self._announcement_times.keys() - digests)
        start_time, prefixes = self._environment.now - self._interval_s, self._services.prefixes
        recent = {key for key in digests if self._announcement_times.get(key, -math.inf) > start_time}
        min_count = _count_leading_rows(digests, recent) + TYPICAL_CONTEXT_LENGTH
        for count in range(min(len(digests), free_count), math.ceil(min_count / BLOCK_TOKEN_COUNT) - 1, -1):
            if prefixes.has_recent_streams(
                digests[count - 1], self._min_use_count, start_time - self._interval_s
            ):
                return count * BLOCK_TOKEN_COUNT
        return 0

    def _announce_state(self, state: SpreadState) -> None:
        self._record_state(self._environment.node_id, state)
        self._services.network.send_to_stations(state)

    def _record_state(self, sender: int, state: SpreadState) -> None:
        """Of two processes that have started a spread by use at the same time, the lower id continues."""
        tables = [self._announcement_times, *([self._completion_times] if state.is_complete else [])]
        for times in tables:
            for digest in state.digests:
                times.pop(digest, None)
                times[digest] = self._environment.now
        spread = self._popular_spread
        if (
            spread
            and spread in self._spreads
            and sender < self._environment.node_id
            and not state.is_complete
        ):
            digests = self._spreads[spread]
            own_count = len(set(digests).difference(state.digests)) * BLOCK_TOKEN_COUNT
            if own_count < TYPICAL_CONTEXT_LENGTH:
                spread.stop()


def _count_leading_rows(digests: tuple[int, ...], known: Container[int]) -> int:
    return BLOCK_TOKEN_COUNT * sum(1 for _ in takewhile(known.__contains__, digests))
