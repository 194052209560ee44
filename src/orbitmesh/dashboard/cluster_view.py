"""Reduces the admin API's status summary and plans to what the page draws. Nodes are referred to by id."""

import secrets
from collections.abc import Sequence
from typing import Any

from orbitmesh.dashboard.service_state import get_node_problem, get_service_state
from orbitmesh.dashboard.streams import FaultTracker, collect_streams
from orbitmesh.dashboard.traffic import WINDOW_S
from orbitmesh.model.steps import get_step_count, get_step_layer
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.plan import LanePlan, Stage
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario

_SUMMARY_KEYS = ("time", "placement", "layout", "epoch", "migrated_bytes", "migrations", "lateness_p99_ms")


class ClusterView:
    def __init__(self, scenario: Scenario, contact_plan: ContactPlan) -> None:
        self._scenario = scenario
        self._contact_plan = contact_plan
        self._nodes = nodes = NodeDirectory(scenario)
        self._fault_tracker = FaultTracker(nodes)
        self._instance_id = secrets.token_hex(8)
        """Tells an open page that the launcher has restarted, possibly with another scenario."""
        self._labels = {name: name for name in map(nodes.get_name, range(nodes.stores.stop))}
        for node, station in zip(nodes.stations, scenario.ground.stations, strict=True):
            self._labels[nodes.get_name(node)] += f" {station.name}"

    def describe_layout(self) -> dict[str, Any]:
        """Return what never changes while the launcher runs."""
        return {
            "instance_id": self._instance_id,
            "scenario": self._scenario.name,
            "plane_count": self._scenario.constellation.plane_count,
            "slot_count": self._scenario.constellation.satellites_per_plane,
            "coordinates": self._nodes.coordinates,
            "names": list(self._labels),
            "labels": list(self._labels.values()),
            "stations": [station.model_dump() for station in self._scenario.ground.stations],
            "window_s": WINDOW_S,
        }

    def describe_state(
        self, status: dict[str, Any], plans: Sequence[LanePlan], scraped_count: int
    ) -> dict[str, Any]:
        get_id = self._nodes.get_id
        latitudes, longitudes = self._contact_plan.get_coordinates(status["time"])
        entries = {get_id(entry["name"]): entry for entry in status["nodes"]}
        leader = next((entry for entry in status["nodes"] if entry.get("leader")), None)
        down_links = {(get_id(a), get_id(b)) for a, b in status["down_links"]}
        links = self._contact_plan.list_scheduled_links(status["time"]).tolist()
        problems: list[str | None] = [None] * (max(entries) + 1)
        for node, entry in entries.items():
            problems[node] = get_node_problem(entry)
        streams = collect_streams(status, plans, self._nodes)
        return {
            **{key: status[key] for key in _SUMMARY_KEYS},
            "deployment": status["deployment"],
            "instance_id": self._instance_id,
            "service": get_service_state(status, self._labels, scraped_count),
            "latitudes": latitudes.round(2).tolist(),
            "longitudes": longitudes.round(2).tolist(),
            "problems": problems,
            "phases": {node: entry["phase"] for node, entry in entries.items() if "phase" in entry},
            "utilizations": status["utilizations"],
            "links": [(a, b, (a, b) not in down_links) for a, b in links],
            "band_lanes": [[list(map(get_id, group)) for group in lane] for lane in status["band_lanes"]],
            "pipelines": [list(map(get_id, stops)) for stops in status["prefill_pipelines"]],
            "cells": status["cells"],
            "streams": [stream for stream in streams.values() if not stream.has_ended],
            **_describe_drains([entries[node] for node in self._nodes.stations]),
            "fault_count": len(status["faults"]),
            "fault_effects": self._fault_tracker.add_sample(status, streams),
            "leader": leader["name"] if leader else None,
            "activations": leader["details"]["activations"] if leader else [],
        }


def describe_lanes(plans: Sequence[LanePlan]) -> list[dict[str, Any]]:
    return [
        {
            "lane": plan.lane,
            "epoch": plan.epoch,
            "stages": [stage.members for stage in plan.stages],
            "layers": [_describe_layers(stage, len(plan.expert_hosts)) for stage in plan.stages],
        }
        for plan in plans
    ]


def _describe_drains(station_entries: list[dict[str, Any]]) -> dict[str, Any]:
    """Use the stations' reports, which are available while the store is not."""
    reports = [entry["details"] for entry in station_entries]
    newest_report = max(reports, key=lambda report: report.get("drain_revision", -1))
    return {
        "drained_nodes": newest_report.get("drained_nodes", []),
        "draining_stream_count": sum(report.get("draining_stream_count", 0) for report in reports),
    }


def _describe_layers(stage: Stage, layer_count: int) -> str:
    first = max(get_step_layer(stage.first_step), 0)
    last = min(get_step_layer(stage.end_step - 1), layer_count - 1)
    parts = ["embedding"] if stage.first_step == 0 else []
    if first <= last:
        parts.append(f"layer {first}" if first == last else f"layers {first} to {last}")
    if stage.end_step == get_step_count(layer_count):
        parts.append("head")
    return ", ".join(parts)
