"""The search for a prompt's workers in a timetable of the boards' free time, as compiled pure functions.

A pipeline is a sequence of stops. At each stop, one worker computes every chunk of that pipeline. Times are
seconds from now. The timetable is [satellite, slot], and holds the share of each slot that is still free.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray, LinkGraph, search_tree
from orbitmesh.placement.plan import NO_QUARTER
from orbitmesh.station.bands.scheduler.lane_search import Records

STOP_DTYPE: Final = np.dtype(
    [
        ("ring", np.int64),
        ("holds_rows", np.bool_),  # Whether the worker reserves KV memory for the stop's layer.
        ("adds_quarter", np.bool_),  # Whether the worker must hold the quarter that the previous one lacks.
        ("has_started", np.bool_),  # Whether chunks have already passed this stop.
        ("work_s", np.float64),  # The remaining board time in each pipeline.
        ("chunk_s", np.float64),
    ]
)
WEIGHTS_DTYPE: Final = np.dtype(
    [
        ("hop_s", np.float64),  # The delay that is assumed before a worker that stays.
        ("hop_weight", np.float64),  # The cost of one second of delay from the previous worker.
        ("peer_weight", np.float64),  # The same from the first pipeline's worker, which needs the rows.
        ("switch_factor", np.float64),  # Beyond its switch cost, a replacement is this many times faster.
    ]
)
NO_WORKER: Final = -1
MIN_FREE_SHARE: Final = 1e-6
NO_ROUTE_COST: Final = 1e9
NO_MEMORY_COST: Final = NO_ROUTE_COST / 10


@compile_cached
def _find_end(free_shares: Any, edges: FloatArray, start_s: float, work_s: float) -> float:
    """Return when a board that starts at start_s has done work_s. The last slot has no end."""
    slot = min(int(np.searchsorted(edges, start_s, side="right")), len(free_shares)) - 1
    while True:
        share = max(free_shares[slot], MIN_FREE_SHARE)
        if slot == len(free_shares) - 1 or (edges[slot + 1] - start_s) * share >= work_s:
            return float(start_s + work_s / share)
        work_s -= (edges[slot + 1] - start_s) * share
        slot += 1
        start_s = edges[slot]


@compile_cached
def _time_stop(
    free_shares: Any, edges: FloatArray, stop: Any, first_s: float, last_s: float
) -> tuple[float, float]:
    """Return when the first and the last chunk leave a board, given the times of their arrival."""
    return _find_end(free_shares, edges, first_s, stop.chunk_s), max(
        _find_end(free_shares, edges, first_s, stop.work_s),
        _find_end(free_shares, edges, last_s, stop.chunk_s),
    )


@compile_cached
def _reserve_time(free_shares: Any, edges: FloatArray, start_s: float, end_s: float, work_s: float) -> None:
    """Take work_s evenly from the free time between start_s and end_s."""
    overlaps_s = np.maximum(np.minimum(edges[1:], end_s) - np.maximum(edges[:-1], start_s), 0.0)
    used_share = min(work_s / max((overlaps_s * free_shares).sum(), 1e-9), 1.0)
    free_shares *= 1 - used_share * overlaps_s / (edges[1:] - edges[:-1])


@compile_cached
def _search_delays(graph: LinkGraph, link_delays: FloatArray, satellite: int) -> FloatArray:
    delays = search_tree(graph, link_delays, np.full(1, satellite), np.zeros(1))[0]
    return np.minimum(delays.astype(np.float64), NO_ROUTE_COST)


@compile_cached
def place_stops(
    timetable: FloatArray,
    edges: FloatArray,
    graph: LinkGraph,
    link_delays: FloatArray,
    rings: IntArray,
    missing_quarters: IntArray,
    extra_costs: FloatArray,
    free_layer_counts: IntArray,
    weights: Records,
    stops: Records,
    origin: int,
    workers: IntArray,
    switch_costs: FloatArray,
) -> float:
    """Give each stop in workers [pipeline, stop] the board that would finish it first, and reserve that time.

    The four arrays from rings on are by satellite. An entry of workers is NO_WORKER or the present
    worker, whose replacement holds the same quarters, and must save more than that entry of switch_costs.
    Return the time at which the job ends.
    """
    weight = weights[0]
    first_times, last_times = np.zeros(len(workers)), np.zeros(len(workers))
    for index in range(len(stops)):
        stop = stops[index]
        for pipeline in range(len(workers)):
            first_s, last_s = 0.0 if stop.has_started else first_times[pipeline], last_times[pipeline]
            worker, previous = workers[pipeline, index], workers[pipeline, index - 1] if index else origin
            if worker != NO_WORKER and stop.work_s <= 0 and extra_costs[worker] < NO_ROUTE_COST:
                continue
            best_cost, hop_s = np.inf, weight.hop_s
            if worker != NO_WORKER:
                leave_times = _time_stop(timetable[worker], edges, stop, first_s + hop_s, last_s + hop_s)
                best_cost = (
                    sum(leave_times) / 2 + extra_costs[worker] - switch_costs[pipeline, index]
                ) / weight.switch_factor
            costs = np.full(len(rings), np.inf)
            # No board beats one that is idle.
            if best_cost > (first_s + stop.chunk_s + max(first_s + stop.work_s, last_s + stop.chunk_s)) / 2:
                for other in range(len(rings)):
                    quarter = missing_quarters[other]
                    if worker != NO_WORKER:
                        has_blocks = quarter == missing_quarters[worker]
                    else:
                        is_whole = quarter == NO_QUARTER or not stop.adds_quarter
                        has_blocks = is_whole or quarter != missing_quarters[previous]
                    if rings[other] == stop.ring and has_blocks:
                        leave_times = _time_stop(timetable[other], edges, stop, first_s, last_s)
                        costs[other] = sum(leave_times) / 2 + extra_costs[other]
                        if stop.holds_rows and free_layer_counts[other] <= 0:
                            costs[other] += NO_MEMORY_COST
            if costs.min() < best_cost:
                delays = _search_delays(graph, link_delays, previous)
                costs += weight.hop_weight * delays
                if pipeline:
                    costs += weight.peer_weight * _search_delays(graph, link_delays, workers[0, index])
                if costs.min() < best_cost:
                    worker = workers[pipeline, index] = costs.argmin()
                    free_layer_counts[worker] -= stop.holds_rows
                    hop_s = min(delays[worker], edges[1])
            first_times[pipeline], last_times[pipeline] = _time_stop(
                timetable[worker], edges, stop, first_s + hop_s, last_s + hop_s
            )
            _reserve_time(timetable[worker], edges, first_s + hop_s, last_times[pipeline], stop.work_s)
    return float(last_times.max())


def compile_worker_search(graph: LinkGraph) -> None:
    """Compile now, so that a station that becomes the scheduler does not wait for the compiler."""
    floats, integers = np.zeros(1), np.zeros(1, np.int64)
    tables = (np.ones((1, 1)), floats, graph, floats, integers, integers, floats, integers)
    job = (np.zeros(0, STOP_DTYPE), 0, np.zeros((1, 0), np.int64), np.zeros((1, 0)))
    place_stops(*tables, np.zeros(1, WEIGHTS_DTYPE), *job)
