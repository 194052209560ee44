"""Shortest routes from one node over the contact plan."""

import ctypes
from array import array
from collections.abc import Callable, Iterable
from functools import lru_cache, partial
from math import floor, inf
from typing import Any, Final

from orbitmesh.orbit import lasting_delays
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.routing import route_search
from orbitmesh.routing.frames import get_link_key
from orbitmesh.routing.link_functions import compile_link_functions

BUCKET_S: Final[float] = float(route_search.BUCKET_S)
SHORT_BUCKET_S: Final = 0.25
"""For a packet that has no route over the links that last for a whole bucket."""
HORIZON_FACTOR: Final[float] = lasting_delays.HORIZON_S / BUCKET_S
"""A route uses links that stay scheduled for its bucket and for the transit of its last packet."""
CACHED_TREE_COUNT: Final = 16
_ALL_SATELLITES: Final = -1


class RouteTree:
    """The routes that start with one of first_hops, then avoid failed_links. None crosses a station.

    It reaches only as far as the farthest satellite that was asked for, or the whole shell for a station.
    """

    def __init__(
        self,
        source: int,
        plan: ContactPlan,
        search: Any,
        start_time: float,
        horizon_s: float,
        get_link_delays: Callable[[], FloatArray],
        first_hops: tuple[int, ...],
        failed_links: tuple[int, ...],
        is_bulk: bool,
    ) -> None:
        """search is the source's SearchState."""
        self._plan = plan
        self._search = search
        self._start_time = start_time
        self._horizon_s = horizon_s
        self._get_link_delays = get_link_delays
        self._failed_links = failed_links
        self._is_bulk = is_bulk
        self._satellite_count = len(plan.graph.offsets) - 1
        self._first_delays = {hop: plan.get_delay(source, hop, start_time) for hop in first_hops}
        self._routes: dict[int, tuple[float, tuple[int, ...]]] = {}
        self._delays: Any = None
        self._predecessors: Any = None
        self._radius = -inf
        """The entries of _delays up to this are final."""
        self.own_failed_links = tuple(
            get_link_key(source, neighbor)
            for neighbor in plan.get_scheduled_neighbors(source, start_time)
            if neighbor not in first_hops
        )
        """The keys of the source's scheduled links that are not first hops."""

    def get_delay(self, destination: int) -> float:
        """Return the route's propagation delay, or inf if destination is unreachable."""
        return self._get_entry(destination)[0]

    def get_route(self, destination: int) -> tuple[int, ...]:
        """Return the nodes after the source, ending with destination, or () if it is unreachable."""
        return self._get_entry(destination)[1]

    def _get_entry(self, destination: int) -> tuple[float, tuple[int, ...]]:
        entry = self._routes.get(destination)
        if entry is None:
            entry = self._routes[destination] = self._find_route(destination)
        return entry

    def _find_route(self, destination: int) -> tuple[float, tuple[int, ...]]:
        if destination in self._first_delays:
            return self._first_delays[destination], (destination,)
        nodes = [destination]
        if destination < self._satellite_count:
            if self._delays is None or self._delays[destination] > self._radius:
                self._search_routes(destination)
            delay: float = self._delays[destination]
        else:
            if self._radius < inf:
                self._search_routes(_ALL_SATELLITES)
            delay, last_hop = self._choose_downlink(destination)
            nodes.append(last_hop)
        if delay == inf:
            return inf, ()
        while (predecessor := self._predecessors[nodes[-1]]) >= 0:
            nodes.append(predecessor)
        return delay, tuple(reversed(nodes))

    def _search_routes(self, target: int) -> None:
        delays, predecessors = compile_link_functions().search_routes(
            ctypes.addressof(self._search),
            self._get_link_delays(),
            array("q", self._first_delays).tobytes(),
            array("d", self._first_delays.values()).tobytes(),
            array("I", self._failed_links).tobytes(),
            self._is_bulk,
            target,
        )
        self._delays, self._predecessors = delays.data, predecessors.data
        self._radius = inf if target == _ALL_SATELLITES else self._delays[target]
        if target != _ALL_SATELLITES and self._radius == inf:
            self._search_routes(_ALL_SATELLITES)  # The search for an avoided target ends at its first hops.

    def _choose_downlink(self, station: int) -> tuple[float, int]:
        get_links, time = self._plan.get_station_links, self._start_time
        # If no link lasts, as in a handover of a single antenna, a detour finds the one that is up.
        links = get_links(station, time, self._horizon_s) or (
            get_links(station, time) + get_links(station, time + self._horizon_s)
        )
        return min(
            (
                (self._delays[satellite] + delay_s, satellite)
                for satellite, delay_s in links
                if get_link_key(satellite, station) not in self._failed_links
            ),
            default=(inf, -1),
        )


class RouteTable:
    """Route trees, cached by time bucket, first hops and failed links."""

    def __init__(self, source: int, contact_plan: ContactPlan, dead_satellites: Iterable[int] = ()) -> None:
        self._source = source
        self._contact_plan = contact_plan
        self._avoided_satellites = frozenset(dead_satellites)
        self._bucket_offset_s = source % route_search.BUCKET_S
        self._search: Any = route_search.SearchState(source, self._bucket_offset_s, contact_plan)
        self._search.avoid_satellites(self._avoided_satellites)
        self.search_address: Final[int] = ctypes.addressof(self._search)
        self._get_short_delays = lru_cache(1)(contact_plan.get_link_delays)
        self._expiry_time = -inf
        self._get_cached_tree = lru_cache(CACHED_TREE_COUNT)(self._create_tree)

    @property
    def expiry_time(self) -> float:
        """The end of the latest tree's bucket of BUCKET_S."""
        return self._expiry_time

    def avoid_satellites(self, avoided: frozenset[int]) -> bool:
        """Leave out avoided instead of the previous set. Return whether that is a change."""
        if avoided == self._avoided_satellites:
            return False
        self._avoided_satellites = avoided
        self._search.avoid_satellites(avoided)
        self._get_cached_tree.cache_clear()
        return True

    def is_avoided(self, node: int) -> bool:
        return node in self._avoided_satellites

    def cache_link_delays(self, t: float) -> None:
        """Compute what repair_route needs at t, unless the host has it."""
        self._contact_plan.lasting_delays.get_delays(int(self._get_bucket_start(t, BUCKET_S)))

    def get_tree(
        self,
        t: float,
        first_hops: tuple[int, ...],
        failed_links: tuple[int, ...],
        bucket_s: float = BUCKET_S,
        is_bulk: bool = False,
    ) -> RouteTree:
        """A bulk tree minimizes the hop count, and its get_delay has no meaning.

        The routes of least delay share the few short links near the poles, which bulk traffic would saturate.
        Each source breaks the ties between equal hop counts differently.
        """
        start_time = self._get_bucket_start(t, bucket_s)
        if bucket_s == BUCKET_S and t >= self._expiry_time:
            self._expiry_time = start_time + BUCKET_S
            self._get_cached_tree.cache_clear()
        return self._get_cached_tree(start_time, bucket_s, first_hops, failed_links, is_bulk)

    def _get_bucket_start(self, t: float, bucket_s: float) -> float:
        return floor((t - self._bucket_offset_s) / bucket_s) * bucket_s + self._bucket_offset_s

    def _create_tree(
        self,
        start_time: float,
        bucket_s: float,
        first_hops: tuple[int, ...],
        failed_links: tuple[int, ...],
        is_bulk: bool,
    ) -> RouteTree:
        plan, horizon_s = self._contact_plan, HORIZON_FACTOR * bucket_s
        get_delays = (
            partial(plan.lasting_delays.get_delays, int(start_time))
            if bucket_s == BUCKET_S
            else partial(self._get_short_delays, start_time, horizon_s)
        )
        return RouteTree(
            self._source,
            plan,
            self._search,
            start_time,
            horizon_s,
            get_delays,
            first_hops,
            failed_links,
            is_bulk,
        )
