"""Reduces the admin API's status and plans to what the page draws. Nodes are referred to by id."""

from typing import Any

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.plan import LanePlan
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario

_SUMMARY_KEYS = (
    "time",
    "placement",
    "layout",
    "epoch",
    "migrated_bytes",
    "migrations",
    "faults",
    "lateness_p99_ms",
)


class ClusterView:
    def __init__(self, scenario: Scenario, contact_plan: ContactPlan) -> None:
        self._scenario = scenario
        self._contact_plan = contact_plan
        self._nodes = NodeDirectory(scenario)

    def describe_layout(self) -> dict[str, Any]:
        """Return what never changes."""
        return {
            "scenario": self._scenario.name,
            "plane_count": self._scenario.constellation.plane_count,
            "slot_count": self._scenario.constellation.satellites_per_plane,
            "names": [self._nodes.get_name(node) for node in range(self._nodes.stations.stop)],
            "stations": [station.model_dump() for station in self._scenario.ground.stations],
        }

    def describe_state(self, status: dict[str, Any]) -> dict[str, Any]:
        get_id = self._nodes.get_id
        latitudes, longitudes = self._contact_plan.get_coordinates(status["time"])
        entries = {get_id(entry["name"]): entry for entry in status["nodes"]}
        drawn_entries = [entries[node] for node in range(self._nodes.stations.stop)]
        leader = next((entry for entry in status["nodes"] if entry.get("leader")), None)
        return {
            **{key: status[key] for key in _SUMMARY_KEYS},
            "latitudes": latitudes.round(2).tolist(),
            "longitudes": longitudes.round(2).tolist(),
            "states": [entry["state"] for entry in drawn_entries],
            "utilizations": [round(entries[node]["utilization"], 3) for node in self._nodes.satellites],
            "links": [(get_id(link["a"]), get_id(link["b"]), link["up"]) for link in status["links"]],
            "band_lanes": [[list(map(get_id, group)) for group in lane] for lane in status["band_lanes"]],
            "leader": leader["name"] if leader else None,
            "activations": leader["details"]["activations"] if leader else [],
        }


def describe_lanes(plans: list[LanePlan]) -> list[dict[str, Any]]:
    return [
        {"lane": plan.lane, "epoch": plan.epoch, "stages": [stage.members for stage in plan.stages]}
        for plan in plans
    ]
