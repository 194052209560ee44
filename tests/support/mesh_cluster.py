"""A simulated `small` cluster of complete nodes."""

import logging
from collections.abc import Iterable, Sequence
from dataclasses import replace
from itertools import pairwise
from typing import Any

import msgspec

from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.model.steps import get_expert_layers
from orbitmesh.placement.lanes.grid import ShellGrid
from orbitmesh.placement.lanes.repair import LaneRepair
from orbitmesh.placement.memory import MemoryLedger
from orbitmesh.placement.plan import DecodeMode, LanePlan, Plan, Stage
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.simulator.impairments import Impairments
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.station.bands.scheduler import scheduler_host
from tests.support.kv_pages import count_leaked_pages, get_cache
from tests.support.stepped_simulation import SteppedSimulation

RELIABLE_LINKS = ("links.failure_probability=0", "links.frame_loss_probability=0")
MEMORY_BOUND_BOARD = ("board.gflops=500", "board.memory_bandwidth_gb_s=25")
BANDS = (
    "service.ring_direction=across_planes",
    "board.gflops=7.28",
    "constellation.plane_count=9",
    "constellation.raan_spread_deg=45",
)
SLICED_BANDS = (*BANDS, "board.weight_memory_mb=620")
"""With a model of 4 layers, each satellite then lacks a quarter of every expert."""
STRIP_SHELL = (
    "board.gflops=7.28",
    "constellation.plane_count=4",
    "constellation.satellites_per_plane=32",
    "constellation.altitude_km=550.0",
    "constellation.raan_spread_deg=21.818181818",
    "constellation.phasing=1.575757576",
)
"""The orbits and boards of `strip`."""
PAIR_PRICE = 1e12
"""A service.spare_price at which the backlog of one short prompt keeps all groups at two members."""
IDLE_KEYS = (
    "run_count",
    "pass_count",
    "kv_bytes",
    "leaked_page_count",
    "running_count",
    "waiting_count",
    "kv_usage",
    "stream_count",
    "connection_count",
    "queued_bulk_bytes",
)
"""The status fields that are zero in an idle cluster."""


def raise_logged_exception(record: logging.LogRecord) -> bool:
    """A station survives its scheduler's exception, which must still fail a test or a seed."""
    if record.exc_info and record.exc_info[1]:
        raise record.exc_info[1]
    return True


logging.getLogger(scheduler_host.__name__).addFilter(raise_logged_exception)


class MeshCluster(SteppedSimulation):
    def __init__(
        self,
        checkpoint: Checkpoint,
        overrides: Sequence[str] = (),
        placement: str = "mesh",
        seed: int = 0,
        impairments: Impairments | None = None,
        plan: Plan | None = None,
        check_pieces: bool = True,
    ) -> None:
        """plan replaces the planner's first plan."""
        scenario = load_scenario("small", overrides)
        deployment = create_deployment(scenario, checkpoint, placement, seed)
        if plan:
            deployment = replace(deployment, placement="fixed", initial_plan=plan)
        super().__init__(scenario, checkpoint, placement, seed, impairments, deployment, check_pieces)
        self.checkpoint = checkpoint
        self.deployed_checkpoints: dict[str, Checkpoint] = {}
        self.nodes = self.context.nodes

    def deploy_model(self, checkpoint: Checkpoint) -> None:
        super().deploy_model(checkpoint)
        self.deployed_checkpoints[checkpoint.identity.weights_digest] = checkpoint

    def sum_statuses(self, key: str, nodes: Iterable[int]) -> int:
        return sum(status.get(key, 0) for status in self.get_statuses(nodes).values())

    def get_statuses(self, nodes: Iterable[int]) -> dict[int, dict[str, Any]]:
        """Return the status of each of nodes that is not killed."""
        return {node: instance.get_status() for node in nodes if (instance := self.get_node(node))}

    def get_lane_plans(self) -> list[LanePlan]:
        return msgspec.convert(self.get_plans(), list[LanePlan])

    def get_current_plan(self) -> Plan:
        plans = msgspec.convert([plan for plan in self.get_plans() if plan["current"]], list[LanePlan])
        return tuple(sorted(plans, key=lambda plan: plan.lane))

    def create_repaired_lane(self, lane: int, satellite: int) -> LanePlan | None:
        """Return the planner's plan for lane without satellite, or None if no other satellite has room."""
        grid = ShellGrid(self.context.scenario, self.context.contact_plan)
        plan = self.get_current_plan()
        other_lanes = MemoryLedger(self.context.costs, grid.satellite_count, plan[:lane] + plan[lane + 1 :])
        return LaneRepair(
            plan[lane], other_lanes, grid, self.context.costs, frozenset([satellite])
        ).create_lane()

    def propose_lane(self, plan: LanePlan) -> None:
        """Propose plan to the leading controller, if there is one."""
        self.timeline.append((self.now, f"proposed lane {plan.lane}: {plan.stages}"))
        for node, status in self.get_statuses(self.nodes.controllers).items():
            if status["leader"]:
                self.call_node(node, self.get_node(node).propose_lane, plan)

    def find_leaks(self) -> list[str]:
        statuses = self.get_statuses([*self.nodes.satellites, *self.nodes.stations, *self.nodes.workers])
        for satellite in statuses.keys() & self.nodes.satellites:
            statuses[satellite]["leaked_page_count"] = count_leaked_pages(get_cache(self.get_node(satellite)))
        return [
            f"{self.nodes.get_name(node)} has {key}={status[key]}"
            for node, status in statuses.items()
            for key in IDLE_KEYS
            if status.get(key)
        ]


class LoanCluster(MeshCluster):
    def __init__(self, deployment, impairments, **options):
        scenario, self.checkpoint = deployment.scenario, deployment.checkpoint
        Simulation.__init__(self, scenario, self.checkpoint, "mesh", 0, impairments, deployment, **options)
        self.nodes = deployment.context.nodes


def create_lane(
    lane: int = 0,
    decode_mode: DecodeMode = "sharded",
    boundaries: Sequence[int] = (0, 5, 10),
    chunk_size: int = 4,
    first_slot: int = 0,
) -> LanePlan:
    """Return a lane for 4 layers in plane 2 * lane and the next. Members hold their stage's experts."""
    stages = tuple(
        Stage(first_step, end_step, (16 * lane + slot, 16 * lane + 8 + slot))
        for slot, (first_step, end_step) in enumerate(pairwise(boundaries), first_slot)
    )
    expert_hosts = tuple(
        (stage.members,) * 8 for stage in stages for _ in get_expert_layers(stage.first_step, stage.end_step)
    )
    return LanePlan(lane, 1, stages, expert_hosts, (((),) * 8,) * 4, decode_mode, chunk_size, 0.003)


def split_experts(plan: LanePlan) -> LanePlan:
    """Return plan with the even experts only on their first host, and the odd ones only on their second."""
    expert_hosts = tuple(
        tuple((hosts[expert % 2],) for expert, hosts in enumerate(experts)) for experts in plan.expert_hosts
    )
    return msgspec.structs.replace(plan, expert_hosts=expert_hosts)


def start_mesh(
    checkpoint: Checkpoint, plan: Plan | None, *overrides: str, check_pieces: bool = True
) -> MeshCluster:
    """Return a cluster without random link failures, once it has a leader and every station can serve."""
    cluster = MeshCluster(checkpoint, [*RELIABLE_LINKS, *overrides], plan=plan, check_pieces=check_pieces)
    cluster.wait_until(lambda: all(cluster.get_node(node).can_serve() for node in cluster.nodes.stations), 5)
    cluster.wait_until(lambda: cluster.sum_statuses("leader", cluster.nodes.controllers), 10)
    return cluster
