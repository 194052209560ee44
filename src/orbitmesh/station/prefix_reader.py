"""How a new station reads the entries of the prefix index that were announced before it started."""

import math
from collections import deque
from collections.abc import Callable, Iterable

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.prefix_messages import PageCursor, PrefixPage, PrefixPageRequest
from orbitmesh.routing.network import Network

PAGE_TIMEOUT_S = 2.0
FIRST_CURSOR: PageCursor = (-math.inf, "")
END_CURSOR: PageCursor = (math.inf, "")
"""A request for it only tests whether a station replies. As next_cursor, it ends a complete index."""


class PrefixReader:
    """Reads one station at a time, until one of them had a complete index itself, or all have been read."""

    def __init__(
        self,
        environment: Environment,
        network: Network,
        stations: Iterable[int],
        lifetime_s: float,
        add_page: Callable[[int, PrefixPage], None],
    ) -> None:
        """After lifetime_s, every earlier entry has expired. add_page takes the station and its page."""
        self._environment = environment
        self._network = network
        self._add_page = add_page
        self._deadline = environment.now + lifetime_s
        self._cursors = {station: FIRST_CURSOR for station in stations if station != environment.node_id}
        self._sources: deque[int] = deque()
        """The stations that have replied since the last timeout. The first is being read."""
        self._request_time = -math.inf
        network.subscribe(PrefixPage, self._handle_page)
        environment.call_at(environment.now, self._check_timeout)

    @property
    def is_complete(self) -> bool:
        return not self._cursors or self._environment.now >= self._deadline

    def _check_timeout(self) -> None:
        if self.is_complete:
            return
        now = self._environment.now
        if now >= self._request_time + PAGE_TIMEOUT_S:
            self._sources.clear()
            self._request_time = now
            for station in self._cursors:
                self._network.send(station, PrefixPageRequest(END_CURSOR))
        self._environment.call_at(self._request_time + PAGE_TIMEOUT_S, self._check_timeout)

    def _handle_page(self, station: int, page: PrefixPage) -> None:
        if page.cursor == END_CURSOR:
            if station in self._cursors and station not in self._sources:
                self._sources.append(station)
                if len(self._sources) == 1:
                    self._request_page()
        elif self._sources and station == self._sources[0] and page.cursor == self._cursors.get(station):
            if page.entries:
                self._cursors[station] = page.next_cursor
                self._add_page(station, page)
            elif page.next_cursor == END_CURSOR:
                self._cursors.clear()
            else:
                del self._cursors[self._sources.popleft()]
            self._request_page()

    def _request_page(self) -> None:
        if self._sources and not self.is_complete:
            self._request_time = self._environment.now
            self._network.send(self._sources[0], PrefixPageRequest(self._cursors[self._sources[0]]))
