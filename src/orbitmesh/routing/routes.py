"""Shortest routes from one node over the contact plan."""

from collections.abc import Iterable
from functools import lru_cache
from math import floor, inf
from typing import Final

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.interval_links import get_node_phase
from orbitmesh.orbit.link_graph import search_tree
from orbitmesh.routing.frames import get_link_ends, get_link_key

BUCKET_S: Final = 4.0
SHORT_BUCKET_S: Final = 0.25
"""For a packet that has no route over the links that last for a whole bucket."""
HORIZON_FACTOR: Final = 1.25
"""A route uses links that stay scheduled for its bucket and for the transit of its last packet."""
CACHED_TREE_COUNT: Final = 16
_TIE_BREAK_COST: Final = 0.01


class RouteTree:
    """The routes that start with one of first_hops, then avoid failed_links. None crosses a station."""

    def __init__(
        self,
        source: int,
        plan: ContactPlan,
        start_time: float,
        horizon_s: float,
        link_delays: FloatArray,
        first_hops: tuple[int, ...],
        failed_links: tuple[int, ...],
    ) -> None:
        self._plan = plan
        self._start_time = start_time
        self._horizon_s = horizon_s
        self._failed_links = failed_links
        self._satellite_count = count = len(plan.graph.offsets) - 1
        self._routes: dict[int, tuple[float, tuple[int, ...]]] = {
            hop: (plan.get_delay(source, hop, start_time), (hop,)) for hop in first_hops
        }
        link_delays = link_delays.copy()
        ends = [get_link_ends(key) for key in failed_links]
        nodes = [source] + [a for a, b in ends if a == b]
        for a, b in ends + [(node, neighbor) for node in nodes for neighbor in plan.get_neighbors(node)]:
            if b < count and a in plan.get_neighbors(b):
                link_delays[plan.get_link_index(a, b)] = inf
        roots = [hop for hop in first_hops if hop < count]
        root_delays = np.array([self._routes.pop(root)[0] for root in roots], np.float64)
        self._delays, self._predecessors = search_tree(
            plan.graph, link_delays, np.array(roots, np.int64), root_delays
        )
        self.own_failed_links = tuple(
            get_link_key(source, neighbor)
            for neighbor in plan.get_scheduled_neighbors(source, start_time)
            if neighbor not in first_hops
        )
        """The keys of the source's scheduled links that are not first hops."""

    def get_delay(self, destination: int) -> float:
        """Return the route's propagation delay, or inf if destination is unreachable."""
        if destination < self._satellite_count:
            return self._delays.item(destination)
        return self._get_entry(destination)[0]

    def get_route(self, destination: int) -> tuple[int, ...]:
        """Return the nodes after the source, ending with destination, or () if it is unreachable."""
        return self._get_entry(destination)[1]

    def _get_entry(self, destination: int) -> tuple[float, tuple[int, ...]]:
        entry = self._routes.get(destination)
        if entry is None:
            nodes = [destination]
            if destination < self._satellite_count:
                delay = self._delays.item(destination)
            else:
                delay, last_hop = self._choose_downlink(destination)
                nodes.append(last_hop)
            while delay < inf and (predecessor := self._predecessors.item(nodes[-1])) >= 0:
                nodes.append(predecessor)
            entry = self._routes[destination] = (delay, tuple(reversed(nodes)) if delay < inf else ())
        return entry

    def _choose_downlink(self, station: int) -> tuple[float, int]:
        get_links, time = self._plan.get_station_links, self._start_time
        # If no link lasts, as in a handover of a single antenna, a detour finds the one that is up.
        links = get_links(station, time, self._horizon_s) or (
            get_links(station, time) + get_links(station, time + self._horizon_s)
        )
        return min(
            (
                (self._delays.item(satellite) + delay_s, satellite)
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
        self._dead_satellites = self._avoided_satellites = frozenset(dead_satellites)
        self._bucket_offset_s = get_node_phase(source) * BUCKET_S
        self._get_link_delays = lru_cache(2)(self._compute_link_delays)
        self._expiry_time = -inf
        self._get_cached_tree = lru_cache(CACHED_TREE_COUNT)(self._create_tree)

    @property
    def expiry_time(self) -> float:
        """The end of the latest tree's bucket of BUCKET_S."""
        return self._expiry_time

    def avoid_satellites(self, satellites: frozenset[int]) -> bool:
        """Leave out satellites as well as the dead ones. Return whether that is a change."""
        avoided = self._dead_satellites | satellites
        if avoided == self._avoided_satellites:
            return False
        self._avoided_satellites = avoided
        self._get_link_delays.cache_clear()
        self._get_cached_tree.cache_clear()
        return True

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
        start_time = floor((t - self._bucket_offset_s) / bucket_s) * bucket_s + self._bucket_offset_s
        if bucket_s == BUCKET_S and t >= self._expiry_time:
            self._expiry_time = start_time + BUCKET_S
            self._get_cached_tree.cache_clear()
        return self._get_cached_tree(start_time, HORIZON_FACTOR * bucket_s, first_hops, failed_links, is_bulk)

    def _compute_link_delays(self, start_time: float, horizon_s: float) -> FloatArray:
        delays = self._contact_plan.get_link_delays(start_time, horizon_s).copy()
        graph = self._contact_plan.graph
        for satellite in self._avoided_satellites:
            delays[graph.links[graph.offsets[satellite] : graph.offsets[satellite + 1]]] = inf
        return delays

    def _create_tree(
        self,
        start_time: float,
        horizon_s: float,
        first_hops: tuple[int, ...],
        failed_links: tuple[int, ...],
        is_bulk: bool,
    ) -> RouteTree:
        costs = self._get_link_delays(start_time, horizon_s)
        if is_bulk:
            tie_breaks = np.random.default_rng(self._source).random(len(costs))
            costs = np.where(costs < inf, 1 + _TIE_BREAK_COST * tie_breaks, inf)
        return RouteTree(
            self._source, self._contact_plan, start_time, horizon_s, costs, first_hops, failed_links
        )
