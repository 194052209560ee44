"""Resolves the selectors of a scheduled fault to the nodes and links of a running cluster."""

from itertools import chain
from random import Random
from typing import Any

from orbitmesh.bench.workload import ScheduledFault, Workload
from orbitmesh.emulation.faults import Fault
from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario


def validate_fault_targets(workload: Workload, scenario: Scenario) -> None:
    """Raise UsageError before a run starts if a fault names a node or plane that does not exist."""
    nodes, plane_count = NodeDirectory(scenario), scenario.constellation.plane_count
    for index, fault in enumerate(workload.faults):
        for name in (*fault.nodes, *(name for link in fault.links for name in link)):
            nodes.get_id(name)
        if planes := fault.between_planes:
            first, second = sorted(planes)
            if first < 0 or second >= plane_count or second - first not in (1, plane_count - 1):
                raise UsageError(
                    f"workload {workload.name}: faults[{index}].between_planes = {list(planes)}: "
                    f"give two adjacent planes from 0 to {plane_count - 1}"
                )


def resolve_fault(
    scheduled: ScheduledFault, scenario: Scenario, status: dict[str, Any], random: Random
) -> Fault:
    """Raise UsageError if a selector matches nothing in status, the JSON of GET /status."""
    nodes = list(scheduled.nodes) or _select_nodes(scheduled, scenario, status, random)
    links = list(scheduled.links) or _select_links(scheduled, scenario, status, random)
    if not nodes and not links:
        raise UsageError("the selector matches no running node or scheduled link")
    return Fault(
        action=scheduled.action, nodes=tuple(nodes), links=tuple(links), duration_s=scheduled.duration_s
    )


def _select_nodes(
    scheduled: ScheduledFault, scenario: Scenario, status: dict[str, Any], random: Random
) -> list[str]:
    if scheduled.select is None:
        return []
    if scheduled.select == "members":
        lanes = [list(chain(*groups)) for groups in status["band_lanes"]]
        members: list[str] = random.choice(lanes or [[]])
        return random.sample(members, min(scheduled.count, len(members)))
    directory = NodeDirectory(scenario)
    if scheduled.select == "holders":
        stations = [node["details"] for node in status["nodes"] if node["state"] == "running"]
        streams = [stream for details in stations for stream in details.get("streams", ())]
        holders = [stream["holders"] for stream in streams if stream["state"] == "decoding"]
        return list(map(directory.get_name, random.choice(holders or [[]])))
    if scheduled.select == "plane":
        plane = (scenario.constellation.plane_count - 1) // 2
        return [
            directory.get_name(key) for key in directory.satellites if directory.coordinates[key][0] == plane
        ]
    nodes = [node for node in status["nodes"] if (node["role"], node["state"]) == (scheduled.role, "running")]
    if scheduled.select == "leader":
        nodes = [node for node in nodes if node.get("leader")]
    elif scheduled.select == "busiest":
        nodes.sort(key=lambda node: (-node["utilization"], -node["details"].get("running_count", 0)))
    else:
        random.shuffle(nodes)
    return [node["name"] for node in nodes[: scheduled.count]]


def _select_links(
    scheduled: ScheduledFault, scenario: Scenario, status: dict[str, Any], random: Random
) -> list[tuple[str, str]]:
    satellites = {node["name"] for node in status["nodes"] if node["role"] == "satellite"}
    links = [(link["a"], link["b"]) for link in status["links"] if {link["a"], link["b"]} <= satellites]
    if scheduled.link_share is not None:
        return random.sample(links, min(len(links), max(1, round(scheduled.link_share * len(links)))))
    if scheduled.between_planes is None:
        return []
    nodes = NodeDirectory(scenario)
    return [
        (nodes.get_name(a), nodes.get_name(b))
        for a, b in ContactPlan(scenario).links.tolist()
        if [nodes.coordinates[a][0], nodes.coordinates[b][0]] == sorted(scheduled.between_planes)
    ]
