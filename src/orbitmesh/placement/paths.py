"""Least-delay paths between many pairs of nearby satellites."""

import sys

import numpy as np
from numpy.typing import NDArray

from orbitmesh.jit import compile_cached
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray, LinkGraph, continue_search, create_search
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario

BoolArray = NDArray[np.bool_]


@compile_cached
def _search_paths(
    graph: LinkGraph, link_delays: FloatArray, pairs: IntArray, max_visit_count: int
) -> FloatArray:
    """Search only as far as each target. Consecutive pairs with one source share a search."""
    results = np.full((len(link_delays), len(pairs)), np.inf)
    search = create_search(len(graph.offsets))
    heap = [(0.0, 0, -1)]
    number, visit_budget = -1, 0
    for sample in range(len(link_delays)):
        for pair in range(len(pairs)):
            source, target = pairs[pair, 0], pairs[pair, 1]
            if pair == 0 or source != pairs[pair - 1, 0]:
                number, visit_budget = number + 1, max_visit_count
                heap.clear()
                heap.append((0.0, source, -1))
            visit_budget = continue_search(
                graph, link_delays[sample], search, number, heap, target, visit_budget
            )
            if search.numbers[target] == number:
                results[sample, pair] = search.delays[target]
    return results


def compile_path_search(contact_plan: ContactPlan) -> None:
    """Compile now, so that forked nodes inherit the code. The baseline planners do not search."""
    PathFinder(contact_plan).get_path_delays(np.ones((0, 0)), np.zeros((0, 2), np.int64))


def find_dead_links(scenario: Scenario, contact_plan: ContactPlan) -> BoolArray:
    """Return [link], true where an end is one of constellation.dead_satellites."""
    is_dead = np.isin(contact_plan.links, list(NodeDirectory(scenario).dead_satellites))
    return is_dead[:, 0] | is_dead[:, 1]


class PathFinder:
    """A target beyond the source's max_visit_count nearest satellites counts as unreachable."""

    def __init__(self, contact_plan: ContactPlan, max_visit_count: int = sys.maxsize) -> None:
        self._max_visit_count = max_visit_count
        self._graph = contact_plan.graph
        self._link_indexes = contact_plan.link_indexes

    def check_links(self, link_delays: FloatArray, pairs: IntArray) -> BoolArray:
        """Return [sample, pair], true where a usable link joins the pair directly."""
        links = np.array([self._link_indexes[a].get(b, -1) for a, b in pairs.tolist()])
        is_linked: BoolArray = (links >= 0) & np.isfinite(link_delays[:, links])
        return is_linked

    def get_path_delays(self, link_delays: FloatArray, pairs: IntArray) -> FloatArray:
        """Return delays [sample, pair] for link_delays [sample, link] and pairs [pair, 2]; inf if no path."""
        return _search_paths(self._graph, link_delays, pairs, self._max_visit_count)
