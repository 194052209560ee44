"""Resolves the selectors of a scheduled fault to the nodes and links of a running cluster."""

from collections.abc import Sequence
from itertools import chain
from random import Random
from typing import Any

from orbitmesh.bench.workload import ScheduledFault, Workload
from orbitmesh.emulation.faults import Fault
from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.plan import LanePlan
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
    scheduled: ScheduledFault,
    scenario: Scenario,
    status: dict[str, Any],
    random: Random,
    plans: Sequence[LanePlan] = (),
) -> Fault:
    """Raise UsageError if a selector matches nothing in status, the JSON of GET /status.

    select = "region" also needs plans, in the order of their epochs.
    """
    if scheduled.select == "region":
        nodes = _select_region(scheduled.count, NodeDirectory(scenario), status, plans)
    else:
        nodes = list(scheduled.nodes) or _select_nodes(scheduled, scenario, status, random)
    links = list(scheduled.links) or _select_links(scheduled, scenario, status, random)
    if not nodes and not links:
        raise UsageError("the selector matches no running node or scheduled link")
    return Fault(
        action=scheduled.action, nodes=tuple(nodes), links=tuple(links), duration_s=scheduled.duration_s
    )


def list_exposed_streams(fault: Fault, scenario: Scenario, status: dict[str, Any]) -> list[str]:
    """Return the id prefixes of the decoding streams whose station or computing satellites fault names."""
    targets = set(map(NodeDirectory(scenario).get_id, fault.nodes))
    return [
        stream["id"]
        for node in status["nodes"]
        if node["state"] == "running"
        for stream in node["details"].get("streams", ())
        if stream["state"] == "decoding"
        and (
            node["name"] in fault.nodes
            or targets.intersection(
                chain(*node["details"]["lane_groups"].get(str(stream["lane"]), [stream["holders"]]))
            )
        )
    ]


def _select_region(
    count: int, directory: NodeDirectory, status: dict[str, Any], plans: Sequence[LanePlan]
) -> list[str]:
    """Return the satellites of the count adjacent bands in which the most lanes decode."""
    latest_plans = {plan.lane: plan for plan in plans if plan.decode_mode == "band"}
    if count > len(latest_plans):
        raise UsageError(
            f"select = 'region' has count = {count}, and the cluster has {len(latest_plans)} bands"
        )
    bands = [list(map(directory.get_name, plan.stage_indexes)) for _, plan in sorted(latest_plans.items())]
    regions = [set(chain(*bands[index : index + count])) for index in range(len(bands) - count + 1)]
    return sorted(max(regions, key=lambda names: sum(lane[0][0] in names for lane in status["band_lanes"])))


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
