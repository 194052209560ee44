"""Computes the figures of a history. docs/benchmarks.md defines each one."""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitmesh.bench.gaps import Gaps, collect_gaps, compute_percentile
from orbitmesh.bench.history import FaultRecord, History, RequestRecord
from orbitmesh.protocol.tiers import TIER_BY_NAME
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.station.prefix_index import BLOCK_TOKEN_COUNT

HOST_LIMIT_LATENESS_MS = 5.0
MINUTE_S = 60.0
FAULT_WINDOW_S = 10.0
AFFECTED_GAP_RATIO = 1.5
RECOVERY_LIMITS_S = (10, 30)
OUTPUT_WINDOW_S = 20.0
PERCENTILES = {"p50": 50, "p90": 90, "p99": 99, "p99.9": 99.9, "max": 100}


def compute_figures(history: History, incorrect_request_ids: set[int | None]) -> dict[str, Any]:
    gaps = collect_gaps(history)
    warmup_s, ended_s = history.workload.warmup_s, history.footer.ended_s
    offered = [request for request in history.requests if request.sent_s >= warmup_s]
    on_time_count = sum(
        request.request_id not in incorrect_request_ids and is_on_time(request, history)
        for request in offered
    )
    (token_count,) = count_tokens(history, [warmup_s, math.inf])
    minutes = _compute_minutes(gaps, warmup_s, ended_s)
    stations = _compute_stations(history, gaps)
    return {
        "itl_ms": summarize_values(gaps.durations_ms),
        "longest_stall_ms": compute_percentile(gaps.durations_ms, 100),
        "time_to_first_token_ms": summarize_values(collect_first_token_delays(history)),
        "on_time_share": on_time_count / len(offered) if offered else None,
        "output_tokens_per_s": round(token_count / (ended_s - warmup_s), 2),
        "offered_request_count": len(offered),
        "token_count": sum(len(request.token_ids) for request in history.requests),
        **_count_failures(history),
        **_count_cache_hits(history),
        "worst_minute": _find_worst_entry(minutes),
        "worst_station": _find_worst_entry(stations),
        **_compute_cluster_figures(history),
        "minutes": minutes,
        "stations": stations,
        "tiers": _compute_tiers(history, gaps),
        "faults": [_compute_fault_figures(history, fault, gaps) for fault in history.faults],
    }


def count_tokens(history: History, boundaries_s: Sequence[float]) -> list[int]:
    """Return the number of tokens that arrived after each boundary, and no later than the next."""
    counts: list[int] = np.diff(np.searchsorted(_sort_arrivals(history), boundaries_s, side="right")).tolist()
    return counts


def _sort_arrivals(history: History) -> NDArray[np.float64]:
    return np.sort(np.concatenate([[], *(request.arrival_times_s for request in history.requests)]))


def collect_first_token_delays(history: History) -> NDArray[np.float64]:
    """Return milliseconds. An accepted request without a token counts with the time that it waited."""
    delays_ms = [
        1000 * ((request.arrival_times_s or [request.ended_s])[0] - request.sent_s)
        for request in history.requests
        if request.sent_s >= history.workload.warmup_s and request.outcome != "refused"
    ]
    return np.array(delays_ms)


def summarize_values(values: NDArray[np.float64]) -> dict[str, float | None]:
    return {name: compute_percentile(values, percent) for name, percent in PERCENTILES.items()}


def is_refused(request: RequestRecord) -> bool:
    return any(connection.ending in ("refused", "error", "rejected") for connection in request.connections)


def is_on_time(request: RequestRecord, history: History) -> bool:
    if is_refused(request) or request.outcome == "failed":
        return False
    service = history.scenario.service
    allowance_s = service.get_allowance(len(request.prompt_token_ids))
    times_s = request.arrival_times_s
    if request.outcome == "unfinished" and len(times_s) != request.max_tokens:
        times_s = [*times_s, request.ended_s]
    deadlines_s = request.sent_s + allowance_s + service.on_time_budget_s * np.arange(len(times_s))
    return bool(np.all(np.array(times_s) <= deadlines_s))


def _count_failures(history: History) -> dict[str, Any]:
    requests = history.requests
    endings = Counter(
        f"{connection.ending} {connection.code}".strip()
        for request in requests
        for connection in request.connections
        if connection.ending not in ("done", "open")
    )
    delays_s = [request.ended_s - request.sent_s for request in requests if request.outcome == "refused"]
    return {
        "refusal_count": sum(map(is_refused, requests)),
        "longest_refusal_delay_ms": compute_percentile(np.array(delays_s) * 1000, 100),
        "resume_count": sum(len(request.connections) - 1 for request in requests),
        "outcomes": dict(Counter(request.outcome for request in requests)),
        "connection_failures": dict(endings),
        "replayed_stream_count": sum(replay.outcome == "completed" for replay in history.replays),
    }


def _count_cache_hits(history: History) -> dict[str, int]:
    """Count the completed turns after an absence, and those that recomputed less than one indexed block."""
    recomputed_counts = [
        request.known_token_count - request.cached_token_count
        for request in history.requests
        if request.known_token_count is not None and request.cached_token_count is not None
    ]
    return {
        "returning_turn_count": len(recomputed_counts),
        "returning_hit_count": sum(count < BLOCK_TOKEN_COUNT for count in recomputed_counts),
    }


def _compute_minutes(gaps: Gaps, warmup_s: float, ended_s: float) -> list[dict[str, Any]]:
    """The last interval absorbs a remainder of less than half a minute."""
    minute_count = max(1, round((ended_s - warmup_s) / MINUTE_S))
    indexes = np.minimum((gaps.ends_s - warmup_s) // MINUTE_S, minute_count - 1)
    return [
        {"start_s": warmup_s + index * MINUTE_S} | _summarize_gaps(gaps.durations_ms[indexes == index])
        for index in range(minute_count)
    ]


def _compute_stations(history: History, gaps: Gaps) -> list[dict[str, Any]]:
    nodes = NodeDirectory(history.scenario)
    first_stations = np.array([request.connections[0].station for request in history.requests], dtype=int)
    gap_stations = first_stations[gaps.request_indexes]
    refusals = Counter(request.connections[0].station for request in history.requests if is_refused(request))
    return [
        {"name": nodes.get_name(node), "refusal_count": refusals[index]}
        | _summarize_gaps(gaps.durations_ms[gap_stations == index])
        for index, node in enumerate(nodes.stations)
    ]


def _compute_tiers(history: History, gaps: Gaps) -> dict[str, dict[str, Any]]:
    """Return the figures after the warm-up for each service tier that has requests."""
    warmup_s, tiers = history.workload.warmup_s, dict[str, dict[str, Any]]()
    for name in TIER_BY_NAME:
        indexes = [index for index, request in enumerate(history.requests) if request.service_tier == name]
        if not indexes:
            continue
        part = replace(history, requests=[history.requests[index] for index in indexes])
        offered = [request for request in part.requests if request.sent_s >= warmup_s]
        (token_count,) = count_tokens(part, [warmup_s, math.inf])
        tiers[name] = {
            "offered_request_count": len(offered),
            "refusal_count": sum(map(is_refused, offered)),
            "itl_ms": summarize_values(gaps.durations_ms[np.isin(gaps.request_indexes, indexes)]),
            "time_to_first_token_ms": summarize_values(collect_first_token_delays(part)),
            "output_tokens_per_s": round(token_count / (history.footer.ended_s - warmup_s), 2),
        }
    return tiers


def _summarize_gaps(durations_ms: NDArray[np.float64]) -> dict[str, Any]:
    return {
        "gap_count": len(durations_ms),
        "itl_p50_ms": compute_percentile(durations_ms, 50),
        "itl_p99_ms": compute_percentile(durations_ms, 99),
    }


def _find_worst_entry(entries: list[dict[str, Any]]) -> dict[str, Any]:
    return max(entries, key=lambda entry: entry["itl_p99_ms"] or 0)


def _compute_cluster_figures(history: History) -> dict[str, Any]:
    footer, samples = history.footer, history.samples
    utilizations = np.array(list(footer.utilizations.values()))
    return {
        "busiest_satellite_utilization": compute_percentile(utilizations, 100),
        "median_satellite_utilization": compute_percentile(utilizations, 50),
        "migrated_bytes": samples[-1].migrated_bytes - samples[0].migrated_bytes if samples else None,
        "epochs_seen": sorted({epoch for request in history.requests for epoch in request.epochs}),
        "lateness_p99_ms": footer.lateness_p99_ms,
        "client_lateness_p99_ms": footer.client_lateness_p99_ms,
        "is_host_limited": (footer.lateness_p99_ms or 0) > HOST_LIMIT_LATENESS_MS,
        **_compute_cpu_figures(history),
        "memory": [
            {"time_s": round(sample.time_s, 1), "pss_bytes": sample.memory_pss_bytes}
            for sample in samples
            if sample.memory_pss_bytes
        ],
    }


def _compute_cpu_figures(history: History) -> dict[str, Any]:
    """Cover the time between the first and the last status sample after the warm-up."""
    samples = [sample for sample in history.samples if sample.time_s >= history.workload.warmup_s]
    if history.header.driver != "processes" or len(samples) < 2:
        return dict.fromkeys(["host_cpu_cores", "steal_cores", "cpu_ms_per_token"]) | {
            "cpu_ms_per_token_by_role": {}
        }
    first, last = samples[0], samples[-1]
    wall_time_s = (last.time_s - first.time_s) * history.scenario.emulation.time_scale
    thousand_tokens = count_tokens(history, [first.time_s, last.time_s])[0] / 1000

    def compute_rate(start: float | None, end: float | None, divisor: float) -> float | None:
        return None if start is None or end is None or divisor <= 0 else round((end - start) / divisor, 2)

    return {
        "host_cpu_cores": compute_rate(first.host_cpu_s, last.host_cpu_s, wall_time_s),
        "steal_cores": compute_rate(first.host_steal_s, last.host_steal_s, wall_time_s),
        "cpu_ms_per_token": compute_rate(first.host_cpu_s, last.host_cpu_s, thousand_tokens),
        "cpu_ms_per_token_by_role": {
            role: compute_rate(first.host_cpu_s_by_role.get(role, 0.0), cpu_s, thousand_tokens)
            for role, cpu_s in last.host_cpu_s_by_role.items()
        },
    }


def _compute_fault_figures(history: History, record: FaultRecord, gaps: Gaps) -> dict[str, Any]:
    """Take each stream's longest gap that overlaps the FAULT_WINDOW_S after the fault."""
    starts_s = gaps.ends_s - gaps.durations_ms / 1000
    indexes = np.flatnonzero((gaps.ends_s > record.time_s) & (starts_s < record.time_s + FAULT_WINDOW_S))
    indexes = indexes[np.argsort(-gaps.durations_ms[indexes], kind="stable")]
    longest = indexes[np.unique(gaps.request_indexes[indexes], return_index=True)[1]]
    threshold_ms = AFFECTED_GAP_RATIO * (compute_percentile(gaps.durations_ms, 50) or 0)
    affected = longest[gaps.durations_ms[longest] > threshold_ms]
    prefixes = tuple(record.exposed_streams)
    stream_ids = [history.requests[index].stream_id or "" for index in gaps.request_indexes[longest]]
    exposed = longest[np.array([key.rpartition("-")[2].startswith(prefixes) for key in stream_ids], bool)]
    recovery_times_s = np.where(gaps.is_open[exposed], math.inf, gaps.durations_ms[exposed] / 1000)
    return {
        "time_s": round(record.time_s, 3),
        "description": _describe_fault(record.fault),
        "duration_s": record.fault.get("duration_s"),
        "error": record.error,
        "stream_count": len(longest),
        "affected_count": len(affected),
        "resumed_count": int(np.count_nonzero(~gaps.is_open[affected])),
        "resume_gap_ms": summarize_values(gaps.durations_ms[affected]),
        "exposed_count": len(exposed),
        "recovered_shares": {
            f"{limit_s}_s": float(np.mean(recovery_times_s <= limit_s)) if len(exposed) else None
            for limit_s in RECOVERY_LIMITS_S
        },
        **_compute_output_loss(history, record.time_s),
    }


def _compute_output_loss(history: History, fault_time_s: float) -> dict[str, float | None]:
    """Compare the worst OUTPUT_WINDOW_S after the fault with the MINUTE_S before it, without the warm-up.

    The windows end at the first later fault that leaves time for one.
    """
    start_s = max(history.workload.warmup_s, fault_time_s - MINUTE_S)
    later_times_s = [item.time_s for item in history.faults if item.time_s >= fault_time_s + OUTPUT_WINDOW_S]
    end_s = min([history.footer.ended_s, *later_times_s])
    arrivals_s = _sort_arrivals(history)
    # The count of a window is least when it starts at the fault, or just after an arrival.
    starts_s = np.append(fault_time_s, arrivals_s[arrivals_s > fault_time_s])
    starts_s = starts_s[starts_s + OUTPUT_WINDOW_S <= end_s]
    counts = np.diff(np.searchsorted(arrivals_s, [starts_s, starts_s + OUTPUT_WINDOW_S], "right"), axis=0)
    lowest_rate = int(counts.min()) / OUTPUT_WINDOW_S if counts.size else None
    earlier_count = np.count_nonzero((arrivals_s > start_s) & (arrivals_s <= fault_time_s))
    share = None
    if earlier_count and lowest_rate is not None:
        share = round(lowest_rate * (fault_time_s - start_s) / int(earlier_count), 3)
    return {"lowest_output_tokens_per_s": lowest_rate, "lowest_output_share": share}


def _describe_fault(fault: dict[str, Any]) -> str:
    nodes, links = fault.get("nodes", ()), fault.get("links", ())
    target = f"{len(links)} links" if links else f"{len(nodes)} nodes" if len(nodes) > 2 else ", ".join(nodes)
    return f"{fault['action']} {target}".strip()
