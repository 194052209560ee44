"""The status of a station, from those of its processes."""

from collections import Counter
from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from orbitmesh.emulation.node_report import NodeReport
from orbitmesh.runtime.common.status import NodeStatus
from orbitmesh.scenario.nodes import NodeDirectory

_COUNTER_KEYS = (
    "prefix_query_tokens",
    "prefix_hit_tokens",
    "saved_token_count",
    "token_conflict_count",
    "stall_count",
    "store_request_count",
    "store_failure_count",
)
"""Each key that ends with _total is a counter too."""
_SUMMED_KEYS = (
    "running_count",
    "waiting_count",
    "draining_stream_count",
    "kv_usage",
    "stream_count",
    "connection_count",
    "streams",
)


class StationStatuses:
    """A station's counters restart with its main process, and continue through the restarts of workers."""

    def __init__(self, nodes: NodeDirectory) -> None:
        self._nodes = nodes
        self._counters: dict[int, tuple[int, dict[int, _WorkerCounters]]] = {}
        """By station, the incarnation of its main process, and the counters by worker."""

    def merge_statuses(self, statuses: Mapping[int, NodeStatus]) -> dict[int, NodeStatus]:
        """Move the details of the subprocesses in statuses to their stations."""
        merged = dict(statuses)
        for station in statuses.keys() & self._nodes.stations if self._nodes.subprocesses else ():
            status = statuses[station]
            if status.incarnation and self._counters.get(station, (None,))[0] != status.incarnation:
                self._counters[station] = status.incarnation, {}
            if "running_count" in status.report.details:
                report = replace(status.report, details=self._merge_details(station, statuses))
                merged[station] = replace(status, report=report)
            for node in self._nodes.list_subprocesses(station):
                merged[node] = replace(statuses[node], report=NodeReport())
        return merged

    def _merge_details(self, station: int, statuses: Mapping[int, NodeStatus]) -> dict[str, Any]:
        nodes, details = self._nodes, dict(statuses[station].report.details)
        _, counters = self._counters.setdefault(station, (0, {}))
        for worker in nodes.list_workers(station):
            status = statuses[worker]
            for key, count in counters.setdefault(worker, _WorkerCounters()).update_counts(status).items():
                details[key] = details.get(key, 0) + count
            if status.report.details:
                _add_worker_details(details, status.report.details)
        details |= statuses[nodes.get_scheduler(station)].report.details
        details["processes"] = [
            {"name": nodes.get_name(node), "pid": statuses[node].pid, "state": statuses[node].state}
            | {"connection_count": statuses[node].report.details.get("connection_count", 0)}
            for node in (station, *nodes.list_subprocesses(station))
        ]
        return details


class _WorkerCounters:
    def __init__(self) -> None:
        self._incarnation = 0
        self._ended_counts: Counter[str] = Counter()
        self._counts: Counter[str] = Counter()

    def update_counts(self, status: NodeStatus) -> Counter[str]:
        """Return the sums over all incarnations."""
        if details := status.report.details:
            if status.incarnation != self._incarnation:
                self._incarnation, self._ended_counts = status.incarnation, self._ended_counts + self._counts
            self._counts = Counter(
                {
                    key: value
                    for key, value in details.items()
                    if key in _COUNTER_KEYS or key.endswith("_total")
                }
            )
        return self._ended_counts + self._counts


def _add_worker_details(details: dict[str, Any], worker: Mapping[str, Any]) -> None:
    """A drain, a change of the fleet or a public prefix applies once every process has read it."""
    details |= {key: details[key] + worker[key] for key in _SUMMED_KEYS}
    details |= {key: min(details[key], worker[key]) for key in ("drain_revision", "fleet_revision")}
    details["is_host_congested"] |= worker["is_host_congested"]
    details["lane_groups"] = details["lane_groups"] | worker["lane_groups"]
    prefixes, worker_prefixes = details["public_prefixes"], worker["public_prefixes"]
    unread_ids = prefixes.keys() ^ worker_prefixes.keys()
    details["public_prefixes"] = prefixes | dict.fromkeys(unread_ids, ("pending", None))
