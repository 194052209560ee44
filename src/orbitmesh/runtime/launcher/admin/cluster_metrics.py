"""The admin API's Prometheus metrics, calculated from the body of GET /status at each scrape."""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import Any, get_args

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from orbitmesh.emulation.faults import NodeState

PREFIX = "orbitmesh:"
NODE_STATES = (*get_args(NodeState), "starting", "isolated", "unresponsive", "unreachable", "dead")

_NODE_METRICS = (
    (GaugeMetricFamily, "satellite_kv_bytes", "kv_bytes", "KV memory reserved by running streams."),
    (GaugeMetricFamily, "satellite_missing_blocks", "missing_block_count", "Blocks still to be fetched."),
    (CounterMetricFamily, "link_sent_frames", "sent_frames", "Data frames, with retransmissions."),
    (CounterMetricFamily, "link_retransmitted_frames", "retransmitted_frames", "Repeated data frames."),
    (CounterMetricFamily, "link_dropped_packets", "dropped_packets", "Packets that routing gave up."),
    (GaugeMetricFamily, "station_running_streams", "running_count", "Streams that are being generated."),
    (GaugeMetricFamily, "station_waiting_streams", "waiting_count", "Streams in the admission queue."),
    (CounterMetricFamily, "station_saved_tokens", "saved_token_count", "Tokens that the station saved."),
    (CounterMetricFamily, "station_stream_moves", "stream_migration_total", "Moves to another lane."),
    (CounterMetricFamily, "station_stream_restarts", "restart_total", "Runs restarted after a timeout."),
    (CounterMetricFamily, "station_failovers", "replica_failover_total", "Recoveries from a KV replica."),
    (CounterMetricFamily, "station_stalls", "stall_count", "Connections ended for a gap between tokens."),
    (CounterMetricFamily, "station_token_conflicts", "token_conflict_count", "Tokens unlike the saved one."),
    (GaugeMetricFamily, "station_store_reachable", "is_store_reachable", "1 if the store confirms writes."),
    (CounterMetricFamily, "station_store_requests", "store_request_count", "Store requests, with probes."),
    (CounterMetricFamily, "station_store_failures", "store_failure_count", "Unconfirmed store requests."),
)
"""A counter restarts with its node, so it has one series per node, which rate() can correct."""
_INITIAL_STATION_COUNTS = {"stream_migration_total": 0, "restart_total": 0, "replica_failover_total": 0}
"""A station reports these from their first event on, which increase() would miss."""


class ClusterCollector(Collector):
    def __init__(self, status: dict[str, Any], is_summary: bool) -> None:
        """With is_summary, status is a summary, and a satellite has a series only while it lacks blocks."""
        self._status = status
        self._is_summary = is_summary
        self._nodes: list[dict[str, Any]] = status["nodes"]

    def collect(self) -> Iterator[Metric]:
        yield from self._collect_totals()
        yield self._count_nodes()
        hosts = {host["name"]: host["reachable"] for host in self._status["hosts"]}
        yield _create_family(GaugeMetricFamily, "host_reachable", "1 if the host answers.", hosts, "host")
        satellites = [node for node in self._nodes if node["role"] == "satellite"]
        utilizations = {} if self._is_summary else {node["name"]: node["utilization"] for node in satellites}
        yield _create_family(GaugeMetricFamily, "satellite_utilization", "Recent busy share.", utilizations)
        readiness = {
            node["name"]: node["state"] == "running" and not node["details"]["unavailable_reason"]
            for node in self._nodes
            if node["role"] == "station"
        }
        yield _create_family(GaugeMetricFamily, "station_ready", "1 if the station can serve.", readiness)
        details = {node["name"]: node["details"] for node in self._nodes}
        details |= {station: _INITIAL_STATION_COUNTS | details[station] for station in readiness}
        for node in satellites if self._is_summary else ():
            count = node["details"].get("missing_block_count")
            details[node["name"]] = {"missing_block_count": count} if count else {}
        for family_type, name, key, description in _NODE_METRICS:
            values = {node: entries[key] for node, entries in details.items() if key in entries}
            yield _create_family(family_type, name, description, values)

    def _collect_totals(self) -> Iterator[Metric]:
        status, fleet = self._status, self._status["fleet"]
        for name, description, value in (
            ("links_scheduled", "Links in the contact plan now.", fleet["link_count"]),
            ("links_up", "Scheduled links that work.", fleet["up_link_count"]),
            ("fleet_mean_utilization", "The satellites' mean recent busy share.", fleet["mean_utilization"]),
            ("fleet_max_utilization", "The highest recent busy share.", fleet["max_utilization"]),
            ("fleet_kv_bytes", "KV memory reserved by running streams.", fleet["kv_bytes"]),
            ("store_up", "1 if the launcher's last read succeeded.", status["store_error"] is None),
            ("leaders", "Controllers that hold the lease.", sum(n.get("leader", 0) for n in self._nodes)),
            ("epoch", "The newest committed epoch.", status["epoch"]),
            ("migrations", "Changes of plan in progress.", len(status["migrations"])),
            ("faults", "Injected faults in effect.", len(status["faults"])),
            ("host_cpu_cores", "Recent CPU use of all processes.", status["host_cpu_cores"]),
            ("lateness_p99_seconds", "How late recent events ran.", status["lateness_p99_ms"] / 1000),
        ):
            yield GaugeMetricFamily(PREFIX + name, description, value)
        yield CounterMetricFamily(
            PREFIX + "migrated_bytes", "Full-size fetched blocks.", status["migrated_bytes"]
        )
        for key in ("sent_frames", "retransmitted_frames", "dropped_packets"):
            yield CounterMetricFamily(
                f"{PREFIX}fleet_{key}", f"The satellites' sum of link_{key}.", fleet[key]
            )

    def _count_nodes(self) -> Metric:
        dead_names = set(self._status["dead_satellites"])
        roles = dict.fromkeys(["satellite", *(node["role"] for node in self._nodes)])
        counts = Counter({(role, state): 0 for role in roles for state in NODE_STATES})
        counts.update((n["role"], "dead" if n["name"] in dead_names else n["state"]) for n in self._nodes)
        listed_count = sum(node["role"] == "satellite" for node in self._nodes)
        counts["satellite", "running"] += self._status["fleet"]["satellite_count"] - listed_count
        family = GaugeMetricFamily(PREFIX + "nodes", "Nodes by role and state.", labels=["role", "state"])
        for labels, count in counts.items():
            family.add_metric(labels, count)
        return family


def _create_family(
    family_type: type[GaugeMetricFamily | CounterMetricFamily],
    name: str,
    description: str,
    values: Mapping[str, float],
    label_name: str = "node",
) -> Metric:
    family = family_type(PREFIX + name, description, labels=[label_name])
    for label, value in values.items():
        family.add_metric([label], value)
    return family
