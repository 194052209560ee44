"""A simulated cluster that runs only the control plane, with the stations' use of epochs set by the test."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec

from orbitmesh.controller.node import Controller
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.placement.plan import LanePlan, Stage
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment, Node
from orbitmesh.protocol.lane_records import (
    CONTROL_PREFIX,
    DEPLOYMENT_KEY,
    DeploymentKeys,
    LaneRecord,
    verify_values,
)
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.routing.network import Network
from orbitmesh.runtime.common.deployment import Deployment, create_deployment
from orbitmesh.runtime.simulator.impairments import Impairments
from orbitmesh.satellite.weights.inventory import Inventory
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.station.plan_directory import PlanDirectory
from tests.support.stepped_simulation import SteppedSimulation

LANE_MEMBERS = (((8, 16), (9, 17)), ((10, 18), (11, 19)))
"""By lane, the members of its two stages."""
SPARE = 24
"""A satellite that no first plan names, next to satellite 16."""


def create_lane_plan(lane: int, members: Sequence[tuple[int, int]]) -> LanePlan:
    """Return a plan for a model of 4 layers, in which each member holds all experts of its two layers."""
    stages = (Stage(0, 5, members[0]), Stage(5, 10, members[1]))
    expert_hosts = tuple((members[layer // 2],) * 8 for layer in range(4))
    return LanePlan(lane, 1, stages, expert_hosts, (((),) * 8,) * 4, "sharded", 8, 0.003)


def replace_satellite(plan: LanePlan, old: int, new: int) -> LanePlan:
    def replace_hosts(hosts: tuple[int, ...]) -> tuple[int, ...]:
        return tuple(new if host == old else host for host in hosts)

    return msgspec.structs.replace(
        plan,
        stages=tuple(
            msgspec.structs.replace(item, members=replace_hosts(item.members)) for item in plan.stages
        ),
        expert_hosts=tuple(tuple(map(replace_hosts, experts)) for experts in plan.expert_hosts),
    )


class NetworkNode:
    def __init__(self, environment: Environment, context: NodeContext) -> None:
        self.network = Network(environment, context)
        self.handle_frame = self.network.handle_frame
        self.handle_terrestrial = self.network.handle_terrestrial
        self.handle_link_change = self.network.handle_link_change


class InventoryNode(NetworkNode):
    def __init__(self, environment: Environment, context: NodeContext) -> None:
        super().__init__(environment, context)
        self.inventory = Inventory(environment, context, self.network)
        self.get_status = self.inventory.get_status


class DirectoryNode(NetworkNode):
    def __init__(self, environment: Environment, deployment: "ControlDeployment") -> None:
        super().__init__(environment, deployment.context)
        self._epochs = deployment.epochs_in_use.setdefault(environment.node_id, set())
        self.directory = PlanDirectory(
            environment, deployment.context, self.network, self, deployment.get_id()
        )
        self.get_status = self.directory.get_status

    def get_epochs_in_use(self) -> set[tuple[int, int]]:
        return self._epochs


@dataclass(frozen=True)
class ControlDeployment(Deployment):
    epochs_in_use: dict[int, set[tuple[int, int]]] = field(default_factory=dict)
    """By station."""

    def create_node(self, environment: Environment) -> Node:
        role = self.context.nodes.get_role(environment.node_id)
        if role == "satellite":
            return InventoryNode(environment, self.context)
        if role == "station":
            return DirectoryNode(environment, self)
        return super().create_node(environment)


class ControlCluster(SteppedSimulation):
    """`small` with two fixed lanes, or with the planner's if is_planned."""

    def __init__(
        self,
        checkpoint: Checkpoint,
        overrides: Sequence[str] = (),
        is_planned: bool = False,
        impairments: Impairments | None = None,
        deployment_type: type[Deployment] = ControlDeployment,
    ) -> None:
        scenario = load_scenario("small", overrides)
        fields = vars(create_deployment(scenario, checkpoint, "mesh"))
        if not is_planned:
            plan = tuple(create_lane_plan(lane, members) for lane, members in enumerate(LANE_MEMBERS))
            fields = {**fields, "placement": "fixed", "initial_plan": plan}
        self.deployment = deployment_type(**fields)
        super().__init__(scenario, checkpoint, impairments=impairments, deployment=self.deployment)
        self.nodes = self.context.nodes
        self.wait_until(
            lambda: (
                self.get_leaders()
                and all(self.get_node(node).get_status()["lane_count"] for node in self.nodes.stations)
            ),
            5,
        )

    def wait_for_phase(self, phase: str, timeout_s: float, lane: int = 0) -> None:
        self.wait_until(lambda: self.get_record(lane).phase == phase, timeout_s)

    def propose_lane(self, plan: LanePlan) -> None:
        leader = self.get_leaders()[0]
        self.call_node(leader, self.get_node(leader).propose_lane, plan)

    def get_leaders(self) -> list[int]:
        """Return the controllers that consider themselves the leader."""
        leaders = []

        def check_leader(node: int, controller: Controller) -> None:
            if controller.get_status()["leader"]:
                leaders.append(node)

        for node in self.nodes.controllers:
            self.call_node(node, check_leader, node, self.get_node(node))
        return list(leaders)

    def get_leader_status(self) -> dict[str, Any]:
        return self.get_node(self.get_leaders()[0]).get_status()

    def get_record(self, lane: int = 0) -> LaneRecord:
        (result,) = self.store.execute([Transaction(read_prefixes=(CONTROL_PREFIX,))])
        payloads, _ = verify_values(result.values)
        return DeploymentKeys(payloads[DEPLOYMENT_KEY].decode()).decode_records(payloads)[lane]

    def get_inventory(self, satellite: int) -> Inventory:
        return self.get_node(satellite).inventory

    def get_directories(self) -> list[PlanDirectory]:
        return [node.directory for node in map(self.get_node, self.nodes.stations) if node]

    def is_lane_ready(self, plan: LanePlan) -> bool:
        """Return whether every satellite of plan is running and holds its blocks."""
        return all(
            self.get_node(satellite) and self.get_inventory(satellite).is_ready(plan)
            for satellite in plan.satellite_blocks
        )

    def get_assigned_bytes(self, satellite: int, plan: LanePlan) -> int:
        return sum(map(self.context.costs.get_block_bytes, plan.satellite_blocks[satellite]))
