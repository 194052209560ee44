"""Least-delay paths between many pairs of nearby satellites."""

import heapq
import sys

import numba
import numpy as np
from numpy.typing import NDArray

from orbitmesh.orbit.contact_plan import ContactPlan

BoolArray = NDArray[np.bool_]
FloatArray = NDArray[np.float64]
IntArray = NDArray[np.int64]


@numba.njit(cache=True)
def _search_paths(
    offsets: IntArray,
    neighbors: IntArray,
    links: IntArray,
    link_delays: FloatArray,
    pairs: IntArray,
    max_visit_count: int,
) -> FloatArray:
    """Run Dijkstra's algorithm only as far as each target. Consecutive pairs with one source share a search.

    scipy.sparse.csgraph has no early stop, and most targets are one or two hops away.
    """
    results = np.full((len(link_delays), len(pairs)), np.inf)
    settled_in_search = np.full(len(offsets), -1)
    settled_delays = np.zeros(len(offsets))
    heap = [(0.0, 0)]
    search, visit_count = -1, 0
    for sample in range(len(link_delays)):
        for pair in range(len(pairs)):
            source, target = pairs[pair, 0], pairs[pair, 1]
            if pair == 0 or source != pairs[pair - 1, 0]:
                search, visit_count = search + 1, 0
                heap.clear()
                heap.append((0.0, source))
            while heap and visit_count < max_visit_count and settled_in_search[target] != search:
                delay, satellite = heapq.heappop(heap)
                if settled_in_search[satellite] == search:
                    continue
                settled_in_search[satellite] = search
                settled_delays[satellite] = delay
                visit_count += 1
                for edge in range(offsets[satellite], offsets[satellite + 1]):
                    link_delay = link_delays[sample, links[edge]]
                    if link_delay < np.inf and settled_in_search[neighbors[edge]] != search:
                        heapq.heappush(heap, (delay + link_delay, neighbors[edge]))
            if settled_in_search[target] == search:
                results[sample, pair] = settled_delays[target]
    return results


class PathFinder:
    """A target beyond the source's max_visit_count nearest satellites counts as unreachable."""

    def __init__(self, contact_plan: ContactPlan, max_visit_count: int = sys.maxsize) -> None:
        self._max_visit_count = max_visit_count
        ends = np.asarray(contact_plan.links, dtype=np.int64).reshape(-1, 2)
        order = np.argsort(ends.ravel(), kind="stable")
        satellite_count = int(ends.max(initial=0)) + 1
        self._offsets = np.searchsorted(ends.ravel()[order], np.arange(satellite_count + 1))
        self._neighbors = ends[:, ::-1].ravel()[order]
        self._links = order // 2
        self._link_indexes = {(min(a, b), max(a, b)): index for index, (a, b) in enumerate(ends.tolist())}

    def check_links(self, link_delays: FloatArray, pairs: IntArray) -> BoolArray:
        """Return [sample, pair], true where a usable link joins the pair directly."""
        links = np.array([self._link_indexes.get((min(a, b), max(a, b)), -1) for a, b in pairs.tolist()])
        is_linked: BoolArray = (links >= 0) & np.isfinite(link_delays[:, links])
        return is_linked

    def get_path_delays(self, link_delays: FloatArray, pairs: IntArray) -> FloatArray:
        """Return delays [sample, pair] for link_delays [sample, link] and pairs [pair, 2]; inf if no path."""
        return _search_paths(
            self._offsets, self._neighbors, self._links, link_delays, pairs, self._max_visit_count
        )
