"""Shortest routes from one node over the contact plan."""

from dataclasses import dataclass, field
from functools import lru_cache
from math import floor

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.ground_links import get_node_phase
from orbitmesh.routing.frames import get_link_key
from orbitmesh.scenario.nodes import NodeDirectory

BUCKET_S = 4.0
HORIZON_S = BUCKET_S + 1.0
"""A route uses links that stay scheduled for its bucket and for the transit of its last packet."""
CACHED_TREE_COUNT = 16


@dataclass(slots=True)
class RouteTree:
    delays: FloatArray
    """By destination id, inf if unreachable."""
    predecessors: NDArray[np.int32]
    own_failed_links: tuple[int, ...]
    """The keys of the source's scheduled links that are not first hops."""
    routes: dict[int, tuple[int, ...]] = field(default_factory=dict)

    def get_route(self, destination: int) -> tuple[int, ...]:
        """Return the nodes after the source, ending with destination, or () if it is unreachable."""
        route = self.routes.get(destination)
        if route is None:
            nodes = [destination]
            while (predecessor := self.predecessors.item(nodes[-1])) >= 0:
                nodes.append(predecessor)
            route = self.routes[destination] = tuple(reversed(nodes[:-1]))
        return route


class RouteTable:
    """Route trees, cached by time bucket, first hops and failed links."""

    def __init__(self, source: int, nodes: NodeDirectory, contact_plan: ContactPlan) -> None:
        self._source = source
        self._stations = nodes.stations
        self._node_count = nodes.stores.stop
        self._contact_plan = contact_plan
        self._bucket_offset_s = get_node_phase(source) * BUCKET_S
        self._get_cached_edges = lru_cache(1)(self._create_edges)
        self._get_cached_tree = lru_cache(CACHED_TREE_COUNT)(self._create_tree)

    def get_tree(self, t: float, first_hops: tuple[int, ...], failed_links: tuple[int, ...]) -> RouteTree:
        """Return the routes that start with one of first_hops, and then avoid failed_links."""
        bucket = floor((t - self._bucket_offset_s) / BUCKET_S)
        return self._get_cached_tree(bucket * BUCKET_S + self._bucket_offset_s, first_hops, failed_links)

    def _create_edges(self, start_time: float) -> tuple[NDArray[np.int32], NDArray[np.int32], FloatArray]:
        """Return the (tails, heads, delays) of other satellites' directed edges. No edge leaves a station."""
        plan = self._contact_plan
        downlinks = [
            (satellite, station, delay_s)
            for station in self._stations
            for satellite, delay_s in self._list_downlinks(station, start_time)
        ]
        delays = plan.get_link_delays(start_time, HORIZON_S)
        downlink_array = np.array(downlinks).reshape(-1, 3)
        ends = np.concatenate([plan.links, plan.links[:, ::-1], downlink_array[:, :2]]).astype(np.int32)
        delays = np.concatenate([delays, delays, downlink_array[:, 2]])
        is_included = np.isfinite(delays) & (ends[:, 0] != self._source)
        return ends[is_included, 0], ends[is_included, 1], delays[is_included]

    def _list_downlinks(self, station: int, start_time: float) -> list[tuple[int, float]]:
        get_links = self._contact_plan.get_station_links
        # If no link lasts, as in a handover of a single antenna, a detour finds the one that is up.
        return get_links(station, start_time, HORIZON_S) or (
            get_links(station, start_time) + get_links(station, start_time + HORIZON_S)
        )

    def _create_tree(
        self, start_time: float, first_hops: tuple[int, ...], failed_links: tuple[int, ...]
    ) -> RouteTree:
        source, plan = self._source, self._contact_plan
        tails, heads, delays = self._get_cached_edges(start_time)
        if failed_links:
            keys = np.minimum(tails, heads).astype(np.int64) << 16 | np.maximum(tails, heads)
            delays = np.where(np.isin(keys, failed_links), np.inf, delays)
        graph = csr_array(
            (
                np.append(delays, [plan.get_delay(source, hop, start_time) for hop in first_hops]),
                (
                    np.append(tails, np.full(len(first_hops), source, np.int32)),
                    np.append(heads, np.array(first_hops, np.int32)),
                ),
            ),
            shape=(self._node_count, self._node_count),
        )
        distances, predecessors = dijkstra(graph, indices=[source], return_predecessors=True)
        own_failed_links = tuple(
            get_link_key(source, neighbor)
            for neighbor in plan.get_scheduled_neighbors(source, start_time)
            if neighbor not in first_hops
        )
        return RouteTree(distances[0], predecessors[0], own_failed_links)
