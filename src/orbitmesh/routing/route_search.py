"""One node's compiled route search. A parameter named search is the address of a SearchState."""

import ctypes
from ctypes import c_int64
from functools import lru_cache
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import CLOSED, LinkGraph, relax_labels
from orbitmesh.pointers import view_memory

BUCKET_S: Final = 4
"""A node's routes change at this interval. Its buckets start at whole seconds, which differ between nodes."""


class SearchState(ctypes.Structure):
    _fields_ = tuple(
        (name, c_int64)
        for name in (
            *("node_id", "bucket_offset_s", "satellite_count", "link_count"),
            # Addresses.
            *LinkGraph._fields,
            "delay_cache",  # Of the contact plan's LastingDelays.
            "labels",  # As _get_labels.
            "is_avoided",  # One byte for each satellite.
        )
    )

    def __init__(self, node_id: int, bucket_offset_s: int, plan: ContactPlan) -> None:
        count = len(plan.graph.offsets) - 1
        self._labels = _get_labels(count)
        arrays = (*plan.graph, self._labels)
        *graph, labels = (array.ctypes.data for array in arrays)
        super().__init__(
            node_id, bucket_offset_s, count, len(plan.links), *graph, plan.lasting_delays.address, labels
        )

    def avoid_satellites(self, satellites: frozenset[int]) -> None:
        self._mask = _get_mask(satellites, self.satellite_count)
        self.is_avoided = self._mask.ctypes.data


_SEARCH_DTYPE: Final = np.dtype(SearchState)


@lru_cache(1)
def _get_labels(satellite_count: int) -> NDArray[np.uint8]:
    """Return the memory of view_labels. The nodes of a process share it, and each search restores it."""
    return np.zeros(9 * satellite_count, np.uint8)


@lru_cache(4)
def _get_mask(satellites: frozenset[int], satellite_count: int) -> NDArray[np.bool_]:
    mask = np.zeros(satellite_count, np.bool_)
    mask[list(satellites)] = True
    return mask


@compile_inline
def view_search(search: int) -> Any:
    return view_memory(search, 1, _SEARCH_DTYPE)[0]


@compile_inline
def view_graph(state: Any) -> LinkGraph:
    return LinkGraph(
        view_memory(state.offsets, state.satellite_count + 1, np.int64),
        view_memory(state.neighbors, 2 * state.link_count, np.int64),
        view_memory(state.links, 2 * state.link_count, np.int64),
    )


@compile_inline
def view_labels(state: Any) -> tuple[FloatArray, NDArray[np.bool_]]:
    """Return delays that are all CLOSED, and is_queued for relax_labels."""
    count = state.satellite_count
    return view_memory(state.labels, count, np.float64), view_memory(
        state.labels + 8 * count, count, np.bool_
    )


@compile_inline
def exclude_failed_links(graph: LinkGraph, keys: Any, delays: FloatArray, rows: Any) -> Any:
    """Close the satellites among Packet.failed_links, and return the links' rows as a prefix of rows."""
    row_count = 0
    for key in keys:
        a, b = np.int64(key) >> 16, np.int64(key) & 0xFFFF
        if a >= len(delays):
            continue
        if a == b:
            delays[a] = CLOSED
        for edge in range(graph.offsets[a], graph.offsets[a + 1]):
            if graph.neighbors[edge] == b:
                rows[row_count] = graph.links[edge]
                row_count += 1
    return rows[:row_count]


@compile_cached
def search_routes(
    search: int,
    link_delays: FloatArray,
    first_hops: bytes,
    first_delays: bytes,
    failed_links: bytes,
    is_bulk: bool,
    target: int,
) -> tuple[NDArray[np.float32], NDArray[np.int32]]:
    """Return each satellite's delay and predecessor (-1 for a first hop). target is as in relax_labels.

    The three byte strings have int64, float64 and uint32 values.
    """
    state, keys = view_search(search), np.frombuffer(failed_links, np.uint32)
    graph, count = view_graph(state), state.satellite_count
    delays = np.where(view_memory(state.is_avoided, count, np.bool_), CLOSED, np.inf)
    if state.node_id < count:
        delays[state.node_id] = CLOSED
    rows = exclude_failed_links(graph, keys, delays, np.empty(len(keys), np.int32))
    hops, predecessors = np.frombuffer(first_hops, np.int64), np.empty(count, np.int32)
    roots, root_count, results = np.empty(len(hops), np.int64), 0, np.empty(count, np.float32)
    for hop, delay in zip(hops, np.frombuffer(first_delays, np.float64)):  # noqa: B905 (Numba lacks strict)
        if hop < count and delays[hop] != CLOSED:
            roots[root_count], delays[hop], predecessors[hop] = hop, delay, -1
            root_count += 1
    hop_seed, is_queued = state.node_id if is_bulk else -1, view_labels(state)[1]
    relax_labels(
        graph, link_delays, rows, hop_seed, delays, predecessors, is_queued, roots[:root_count], target
    )
    for satellite in range(count):
        results[satellite] = np.inf if delays[satellite] == CLOSED else delays[satellite]
    return results, predecessors
