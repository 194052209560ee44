"""The fixed graph of inter-satellite links, and shortest paths on it.

scipy.sparse.csgraph cannot stop at a target, and validates and copies its graph in every call, which
costs several times the search itself (journal/host-cost.md).
"""

import heapq
from functools import partial
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitmesh.jit import compile_cached
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.pointers import allocate_stack, view_memory

IntArray = NDArray[np.int64]
MIN_GAIN_S: Final = 1e-12
"""Routes whose delays differ only by rounding are equal."""
CLOSED: Final = 0.0
"""A delay that no route improves."""
MAX_TIE_BREAK_COST: Final = 0.01
_HASH_FACTOR: Final = 0x45D9F3B


class LinkGraph(NamedTuple):
    """The edges of satellite s are offsets[s] <= edge < offsets[s + 1]."""

    offsets: IntArray
    neighbors: IntArray
    links: IntArray


class Search(NamedTuple):
    """Results by satellite. An entry is valid if its search number is the current one."""

    numbers: IntArray
    delays: FloatArray
    predecessors: IntArray


def create_link_graph(links: IntArray, satellite_count: int) -> LinkGraph:
    tails, heads = links.T.ravel(), links[:, ::-1].T.ravel()
    order = np.argsort(tails, kind="stable")
    offsets = np.searchsorted(tails[order], np.arange(satellite_count + 1))
    graph = LinkGraph(offsets, heads[order], order % max(len(links), 1))
    # Compile now, so that forked nodes inherit the code.
    search_tree(graph, np.ones(len(links)), np.zeros(1, np.int64), np.zeros(1))
    return graph


@compile_cached
def create_search(satellite_count: int) -> Search:
    return Search(
        np.full(satellite_count, -1), np.full(satellite_count, np.inf), np.full(satellite_count, -1)
    )


@compile_cached
def continue_search(
    graph: LinkGraph,
    link_delays: FloatArray,
    search: Search,
    number: int,
    heap: list[tuple[float, int, int]],
    target: int,
    visit_budget: int,
) -> int:
    """Settle satellites from a heap of (delay, satellite, predecessor). Return the unused visit_budget.

    Stops at target, or never if it is -1.
    """
    while heap and visit_budget and (target < 0 or search.numbers[target] != number):
        delay, satellite, predecessor = heapq.heappop(heap)
        if search.numbers[satellite] == number:
            continue
        search.numbers[satellite] = number
        search.delays[satellite] = delay
        search.predecessors[satellite] = predecessor
        visit_budget -= 1
        for edge in range(graph.offsets[satellite], graph.offsets[satellite + 1]):
            link_delay, neighbor = link_delays[graph.links[edge]], graph.neighbors[edge]
            if link_delay < np.inf and search.numbers[neighbor] != number:
                heapq.heappush(heap, (delay + link_delay, neighbor, satellite))
    return visit_budget


@compile_cached
def _draw_hop_cost(link: int, seed: int) -> float:
    """Return 1 plus a pseudorandom share of MAX_TIE_BREAK_COST, by multiplicative hashing."""
    value = (link + 1) * (2 * seed + 1) * _HASH_FACTOR & 0x7FFFFFFF
    return 1 + MAX_TIE_BREAK_COST * ((value ^ value >> 15) * _HASH_FACTOR & 0x7FFFFFFF) / 2**31


@partial(compile_cached, forceinline=True)
def relax_labels(
    graph: LinkGraph,
    link_delays: FloatArray,
    failed_links: NDArray[np.int32],
    hop_seed: int,
    delays: FloatArray,
    predecessors: NDArray[np.int32],
    is_queued: NDArray[np.bool_],
    roots: IntArray,
    target: int,
) -> None:
    """Lower delays, starting at roots, and set the predecessors of the satellites whose delay changes.

    A satellite whose delay is CLOSED is left out, as are the rows failed_links. With a target of 0 or more,
    only the delays up to the target's are final. With a hop_seed of 0 or more, each link costs about 1, and
    hop_seed breaks the ties. is_queued is all False before and after the call.

    This is Bellman-Ford with a queue. The delays of a shell's links are similar, so few satellites are
    visited twice, and it is several times faster than a heap (journal/compiled-relay.md).
    """
    offsets, neighbors, links = graph
    count = len(delays)
    queue = view_memory(allocate_stack(4 * (count + 1)), count + 1, np.int32)
    head, tail = 0, len(roots)
    for index, root in enumerate(roots):
        queue[index], is_queued[root] = root, True
    while head != tail:
        satellite = queue[head]
        head, is_queued[satellite] = (head + 1 if head < count else 0), False
        start_delay = delays[satellite]
        if target >= 0 and start_delay >= delays[target]:
            continue
        for edge in range(offsets[satellite], offsets[satellite + 1]):
            neighbor, link, cost = neighbors[edge], links[edge], link_delays[links[edge]]
            if hop_seed >= 0 and cost < np.inf:
                cost = _draw_hop_cost(link, hop_seed)
            delay = start_delay + cost
            if delay < delays[neighbor] - MIN_GAIN_S and link not in failed_links:
                delays[neighbor], predecessors[neighbor] = delay, satellite
                if not is_queued[neighbor]:
                    queue[tail], is_queued[neighbor] = neighbor, True
                    tail = tail + 1 if tail < count else 0


@compile_cached
def search_tree(
    graph: LinkGraph, link_delays: FloatArray, roots: IntArray, root_delays: FloatArray
) -> tuple[NDArray[np.float32], NDArray[np.int32]]:
    """Return each satellite's delay and predecessor (-1 for roots)."""
    count = len(graph.offsets) - 1
    delays, predecessors = np.full(count, np.inf), np.full(count, -1, np.int32)
    for index, root in enumerate(roots):
        delays[root] = root_delays[index]
    no_links, is_queued = np.empty(0, np.int32), np.zeros(count, np.bool_)
    relax_labels(graph, link_delays, no_links, -1, delays, predecessors, is_queued, roots, -1)
    return delays.astype(np.float32), predecessors
