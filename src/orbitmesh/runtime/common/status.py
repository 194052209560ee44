"""The body of GET /status, for both drivers."""

import math
from time import monotonic
from typing import Any, Literal

import msgspec

from orbitmesh.emulation.faults import ActiveFaults, FaultRecord, NodeState
from orbitmesh.emulation.node_report import NodeReport
from orbitmesh.protocol.lane_records import CLOSED_PHASES, ROLLOUT_PHASES
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.common.plan_history import PlanHistory
from orbitmesh.runtime.common.rollouts import describe_rollout


class NodeStatus(msgspec.Struct, frozen=True):
    state: NodeState | Literal["starting", "unresponsive", "unreachable"]
    pid: int | None = None
    incarnation: int = 0
    """Differs after each restart."""
    report: NodeReport = NodeReport()
    is_ready: bool = False
    """Whether the node has started and, if it is a station, can serve."""
    creation_time: float = msgspec.field(default_factory=monotonic)
    """By the monotonic clock of the node's host."""


class StatusBuilder:
    def __init__(self, deployment: Deployment, faults: ActiveFaults, plans: PlanHistory) -> None:
        self._deployment = deployment
        self._nodes = deployment.context.nodes
        self._faults = faults
        self._plans = plans
        self._migrated_bytes = 0
        self._last_migrated_bytes: dict[int, tuple[int, int]] = {}

    def record_counters(self, node: int, status: NodeStatus) -> None:
        """Accumulate the counters that a restart of node resets."""
        if (byte_count := status.report.details.get("migrated_bytes")) is not None:
            incarnation, previous_count = self._last_migrated_bytes.get(node, (status.incarnation, 0))
            self._migrated_bytes += byte_count - (previous_count if incarnation == status.incarnation else 0)
            self._last_migrated_bytes[node] = (status.incarnation, byte_count)

    def create_status(self, time: float, statuses: dict[int, NodeStatus]) -> dict[str, Any]:
        """Return the status of a cluster without a host; the launcher overrides the host's fields."""
        for node, status in statuses.items():
            self.record_counters(node, status)
        phases = self._find_satellite_phases(statuses)
        entries: list[dict[str, Any]] = [
            self._describe_node(node, status) | ({"phase": phases[node]} if node in phases else {})
            for node, status in sorted(statuses.items())
        ]
        leader: dict[str, Any] = next((entry["details"] for entry in entries if entry.get("leader")), {})
        scenario = self._deployment.scenario
        ephemeris = scenario.constellation.ephemeris
        return {
            "time": time,
            "scenario": scenario.name,
            "placement": self._deployment.placement,
            "layout": "bands" if self._deployment.context.group_model else "lanes",
            "band_lanes": self._describe_band_lanes(entries),
            "prefill_pipelines": self._describe_pipelines(entries),
            "dead_satellites": [self._nodes.get_name(node) for node in sorted(self._nodes.dead_satellites)],
            "excluded_satellites": [item.model_dump() for item in ephemeris.excluded] if ephemeris else [],
            **describe_rollout(self._deployment, self._plans, leader),
            "time_scale": scenario.emulation.time_scale,
            "epoch": self._plans.get_latest_epoch(),
            "migrated_bytes": self._migrated_bytes,
            "migrations": leader.get("migrations", []),
            "lateness_p99_ms": 0.0,
            "station_urls": [],
            "host_cpu_cores": 0.0,
            "host_cpu_s": 0.0,
            "faults": [self.describe_fault(record) for record in self._faults.records.values()],
            "ended_faults": list(map(self.describe_fault, self._faults.ended_records)),
            "nodes": entries,
            "links": self._describe_links(time),
        }

    def describe_fault(self, record: FaultRecord) -> dict[str, Any]:
        get_name = self._nodes.get_name
        return {
            "id": record.fault_id,
            "action": record.action,
            "nodes": [] if record.links else [get_name(node) for node in sorted(record.nodes)],
            "links": [[get_name(a), get_name(b)] for a, b in sorted(record.links)],
            "start_time": record.start_time,
            "end_time": None if math.isinf(record.end_time) else record.end_time,
        }

    def _find_satellite_phases(self, statuses: dict[int, NodeStatus]) -> dict[int, str]:
        """Return the phase of each closed lane's satellites, and "fetching" for others that lack weights."""
        records = self._plans.records.values()
        committed_epochs = {(record.plan.lane, record.plan.epoch) for record in records}
        phases = {
            node: "fetching"
            for node, status in statuses.items()
            if committed_epochs.intersection(map(tuple, status.report.details.get("incomplete_epochs", ())))
        }
        for record in records:
            if record.phase in CLOSED_PHASES + ROLLOUT_PHASES:
                phases |= dict.fromkeys(record.plan.satellite_blocks, record.phase)
        return phases

    def _describe_band_lanes(self, entries: list[dict[str, Any]]) -> list[list[list[str]]]:
        """Return the satellites of each lane that decodes now, by ring. Stations may share a lane."""
        lanes = {
            lane_id: groups
            for entry in entries
            if entry["state"] == "running"
            for lane_id, groups in entry["details"].get("lane_groups", {}).items()
        }
        return [[list(map(self._nodes.get_name, group)) for group in groups] for groups in lanes.values()]

    def _describe_pipelines(self, entries: list[dict[str, Any]]) -> list[list[str]]:
        """Return the satellites of each pipeline, in the order of its stops. The last scheduler prevails."""
        layouts = (
            entry["details"].get("pipelines") for entry in entries[::-1] if entry["state"] == "running"
        )
        return [list(map(self._nodes.get_name, keys)) for keys in next(filter(None, layouts), ())]

    def _describe_node(self, node: int, status: NodeStatus) -> dict[str, Any]:
        report = status.report
        is_running = status.state == "running"
        is_isolated = is_running and self._faults.get_link_faults(node).is_isolated
        entry = {
            "name": self._nodes.get_name(node),
            "role": self._nodes.get_role(node),
            "pid": status.pid,
            "state": "isolated" if is_isolated else status.state,
            "utilization": report.utilization if is_running else 0.0,
            "busy_s": report.busy_s,
            "frame_count": report.frame_count,
            "details": report.details,
        }
        if node in self._nodes.controllers:
            entry["leader"] = entry["state"] == "running" and bool(report.details.get("leader"))
        return entry

    def _describe_links(self, time: float) -> list[dict[str, Any]]:
        contact_plan = self._deployment.context.contact_plan
        links = contact_plan.links[contact_plan.get_link_delays(time) < math.inf].tolist()
        links += [(station, satellite) for station, satellite, _ in contact_plan.get_ground_links(time)]
        cut_links, cut_nodes = self._faults.get_cut_links(), self._faults.get_cut_nodes()
        is_failed = self._deployment.failure_draw.is_failed
        return [
            {
                "a": self._nodes.get_name(a),
                "b": self._nodes.get_name(b),
                "up": cut_nodes.isdisjoint((a, b))
                and frozenset((a, b)) not in cut_links
                and not is_failed(a, b, time, time),
            }
            for a, b in links
        ]
