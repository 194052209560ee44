"""The body of GET /status, for both drivers."""

import math
from collections import Counter
from itertools import chain
from time import monotonic
from typing import Any, Literal

import msgspec
import numpy as np

from orbitmesh.emulation.faults import ActiveFaults, FaultRecord, NodeState
from orbitmesh.emulation.node_report import NodeReport
from orbitmesh.protocol.lane_records import CLOSED_PHASES, ROLLOUT_PHASES
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.common.link_states import LinkStates
from orbitmesh.runtime.common.plan_history import PlanHistory
from orbitmesh.runtime.common.rollouts import describe_rollout
from orbitmesh.station.bands.scheduler.cell_map import divide_bands

FLEET_COUNTERS = ("migrated_bytes", "sent_frames", "retransmitted_frames", "dropped_packets")
"""The satellites' details whose sums continue through restarts."""


class NodeStatus(msgspec.Struct, frozen=True):
    state: NodeState | Literal["starting", "idle", "unresponsive", "unreachable"]
    """Only a worker that its station does not need is idle."""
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
        self._links = LinkStates(deployment, faults)
        self._counted_statuses: dict[int, NodeStatus] = {}
        self._ended_totals: Counter[str] = Counter()
        """The sums of FLEET_COUNTERS over the incarnations before those of _counted_statuses."""

    def record_counters(self, node: int, status: NodeStatus) -> None:
        """Keep the counters that a restart of node resets."""
        if node in self._nodes.satellites and not status.report.details.keys().isdisjoint(FLEET_COUNTERS):
            previous = self._counted_statuses.get(node, status)
            if previous.incarnation != status.incarnation:
                self._ended_totals.update(
                    {key: previous.report.details.get(key, 0) for key in FLEET_COUNTERS}
                )
            self._counted_statuses[node] = status

    def create_status(
        self, time: float, statuses: dict[int, NodeStatus], is_summary: bool = False
    ) -> dict[str, Any]:
        """Return the status of a cluster without a host; the launcher overrides the host's fields.

        A summary omits the satellites that run normally and the links that are up.
        """
        statuses = {node: item for node, item in statuses.items() if node not in self._nodes.subprocesses}
        for node, status in statuses.items():
            self.record_counters(node, status)
        phases = self._find_satellite_phases(statuses)
        listed_nodes = self._find_summary_nodes(statuses) | phases.keys() if is_summary else statuses
        entries: list[dict[str, Any]] = [
            self._describe_node(node, statuses[node]) | ({"phase": phases[node]} if node in phases else {})
            for node in sorted(listed_nodes)
        ]
        utilizations = [_get_utilization(statuses[node]) for node in self._nodes.satellites]
        links, is_up = self._links.list_links(time)
        fleet = self._describe_fleet(statuses, utilizations) | {
            "link_count": len(links),
            "up_link_count": int(is_up.sum()),
        }
        get_name = self._nodes.get_name
        lists: dict[str, Any]
        if is_summary:
            down_links = [(get_name(a), get_name(b)) for a, b in links[~is_up].tolist()]
            lists = {"utilizations": np.round(utilizations, 3).tolist(), "down_links": down_links}
        else:
            states = zip(links.tolist(), is_up.tolist(), strict=True)
            lists = {"links": [{"a": get_name(a), "b": get_name(b), "up": up} for (a, b), up in states]}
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
            "cells": self._describe_cells(entries),
            "dead_satellites": [self._nodes.get_name(node) for node in sorted(self._faults.dead_satellites)],
            "excluded_satellites": [item.model_dump() for item in ephemeris.excluded] if ephemeris else [],
            **describe_rollout(self._deployment, self._plans, leader),
            "time_scale": scenario.emulation.time_scale,
            "epoch": self._plans.get_latest_epoch(),
            "migrated_bytes": fleet["migrated_bytes"],
            "migrations": leader.get("migrations", []),
            "lateness_p99_ms": 0.0,
            "station_urls": [],
            "host_cpu_cores": 0.0,
            "host_cpu_s": 0.0,
            "faults": [self.describe_fault(record) for record in self._faults.records.values()],
            "ended_faults": list(map(self.describe_fault, self._faults.ended_records)),
            "fleet": fleet,
            "nodes": entries,
            **lists,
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

    def _find_summary_nodes(self, statuses: dict[int, NodeStatus]) -> set[int]:
        faulty_nodes = {node for record in self._faults.records.values() for node in record.nodes}
        return {
            node
            for node, status in statuses.items()
            if node not in self._nodes.satellites
            or node in faulty_nodes
            or status.state != "running"
            or status.report.details.get("missing_block_count")
        }

    def _describe_fleet(self, statuses: dict[int, NodeStatus], utilizations: list[float]) -> dict[str, Any]:
        counted = [status.report.details for status in self._counted_statuses.values()]
        return {
            "satellite_count": len(utilizations),
            "mean_utilization": sum(utilizations) / len(utilizations),
            "max_utilization": max(utilizations),
            "kv_bytes": sum(
                statuses[node].report.details.get("kv_bytes", 0) for node in self._nodes.satellites
            ),
            **{
                key: self._ended_totals[key] + sum(details.get(key, 0) for details in counted)
                for key in FLEET_COUNTERS
            },
        }

    def _find_satellite_phases(self, statuses: dict[int, NodeStatus]) -> dict[int, str]:
        """Return the phase of each closed lane's satellites, and "fetching" for others that lack weights."""
        records = self._plans.records.values()
        committed_epochs = {(record.plan.lane, record.plan.epoch) for record in records}
        phases = {
            node: "fetching"
            for node, status in statuses.items()
            if (epochs := status.report.details.get("incomplete_epochs"))
            and committed_epochs.intersection(map(tuple, epochs))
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
        """Return each pipeline's satellites in the order of its stops. A cell's last scheduler prevails."""
        pipelines: list[list[int]] = []
        for entry in entries[::-1]:
            layout = entry["details"].get("pipelines", []) if entry["state"] == "running" else []
            if set(chain(*layout)).isdisjoint(chain(*pipelines)):
                pipelines += layout
        return [list(map(self._nodes.get_name, keys)) for keys in pipelines]

    def _describe_cells(self, entries: list[dict[str, Any]]) -> list[dict[str, Any]]:
        """Return each cell's bands and columns, and the stations that run a scheduler for it."""
        plans = self._plans.get_current_plans()
        if not plans or not self._deployment.context.group_model:
            return []
        rings, cell_size = plans[0].stages, self._deployment.scenario.service.cell_size
        areas = divide_bands(len(plans), len(rings), len(rings[0].members), cell_size)
        running = [entry for entry in entries if entry["state"] == "running"]
        return [
            {
                "bands": list(bands),
                "columns": list(columns),
                "schedulers": [
                    entry["name"] for entry in running if cell in entry["details"].get("scheduled_cells", ())
                ],
            }
            for cell, (bands, columns) in enumerate(areas)
        ]

    def _describe_node(self, node: int, status: NodeStatus) -> dict[str, Any]:
        report = status.report
        is_running = status.state == "running"
        is_isolated = is_running and self._faults.get_link_faults(node).is_isolated
        entry = {
            "name": self._nodes.get_name(node),
            "role": self._nodes.get_role(node),
            "pid": status.pid,
            "state": "isolated" if is_isolated else status.state,
            "utilization": _get_utilization(status),
            "busy_s": report.busy_s,
            "frame_count": report.frame_count,
            "details": report.details,
        }
        if node in self._nodes.controllers:
            entry["leader"] = entry["state"] == "running" and bool(report.details.get("leader"))
        return entry


def _get_utilization(status: NodeStatus) -> float:
    return status.report.utilization if status.state == "running" else 0.0
