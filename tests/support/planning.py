"""Planner inputs and plan invariants for tests."""

from dataclasses import dataclass, replace
from itertools import combinations

import numpy as np

from orbitmesh.model.steps import get_step_count
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.placement.planner import create_plan, revise_lane
from orbitmesh.scenario.costs import CostModel, ModelShape
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.settings import Scenario

MIXTRAL_SHAPE = ModelShape(32, 8, 2, 8, 64, 32, 1000, 64, 64)
GRANITE_SHAPE = ModelShape(24, 32, 8, 8, 1024, 512, 49155, 1024, 512)
TINY_SHAPE = replace(MIXTRAL_SHAPE, layer_count=4)


def create_activations(
    shape: ModelShape, routing_seed: int, token_count: int = 4000, draw_seed: int = 0
) -> IntArray:
    """Draw counts from uneven routing with 4 topics. routing_seed fixes the distribution."""
    preferences = 2 * np.random.default_rng(routing_seed).normal(
        size=(shape.layer_count, 4, shape.expert_count)
    )
    random = np.random.default_rng(draw_seed)
    logits = preferences[:, random.integers(4, size=token_count)]
    chosen = ((-logits - random.gumbel(size=logits.shape)).argsort().argsort() < shape.top_k).astype(float)
    return (chosen.transpose(0, 2, 1) @ chosen).astype(np.int64)


@dataclass(frozen=True)
class PlannerInputs:
    scenario: Scenario
    contact_plan: ContactPlan
    costs: CostModel
    activations: IntArray

    def create_plan(self, placement: str = "mesh") -> Plan:
        return create_plan(placement, self.scenario, self.contact_plan, self.costs, self.activations)

    def revise_lane(self, plan: Plan, lane: int, *failed_satellites: int) -> LanePlan | None:
        inputs = (self.scenario, self.contact_plan, self.costs, self.activations)
        return revise_lane(plan, lane, *inputs, frozenset(failed_satellites), 0.0)

    def get_plane(self, satellite: int) -> int:
        return satellite // self.scenario.constellation.satellites_per_plane

    def check_plan(self, plan: Plan) -> None:
        """Assert the invariants that the executor relies on."""
        shape = self.costs.shape
        blocks: dict[int, set[str]] = {}
        for index, lane in enumerate(plan):
            assert lane.lane == index
            all_steps = [step for stage in lane.stages for step in range(stage.first_step, stage.end_step)]
            assert all_steps == list(range(get_step_count(shape.layer_count)))
            assert len(lane.stage_indexes) == sum(len(stage.members) for stage in lane.stages)
            for stage in lane.stages:
                plane_count = len(set(map(self.get_plane, stage.members)))
                assert plane_count == len(stage.members) > 0 or (lane.decode_mode, plane_count) == ("band", 1)
            assert [len(layer) for layer in lane.expert_hosts] == [shape.expert_count] * shape.layer_count
            for layer, expert in np.ndindex(shape.layer_count, shape.expert_count):
                hosts = lane.expert_hosts[layer][expert]
                assert len(set(hosts)) == len(hosts) and bool(hosts) == (lane.decode_mode != "band")
            for satellite, block_id in lane.iterate_assignments():
                blocks.setdefault(satellite, set()).add(block_id)
        for satellite, block_ids in blocks.items():
            assert 0 <= self.get_plane(satellite) < self.scenario.constellation.plane_count
            assert sum(map(self.costs.get_block_bytes, block_ids)) <= self.costs.weight_capacity_bytes


def create_inputs(name: str, *overrides: str, shape: ModelShape = MIXTRAL_SHAPE) -> PlannerInputs:
    scenario = load_scenario(name, overrides)
    activations = create_activations(shape, routing_seed=0)
    return PlannerInputs(scenario, ContactPlan(scenario), CostModel(scenario, shape), activations)


def get_collision_share(lane: LanePlan, activations: IntArray) -> float:
    """Return the share of top-2 choices whose two experts have the same first host."""
    collision_count = sum(
        activations[layer, first, second]
        for layer, hosts in enumerate(lane.expert_hosts)
        for first, second in combinations(range(len(hosts)), 2)
        if hosts[first][0] == hosts[second][0]
    )
    return float(2 * collision_count / activations.trace(axis1=1, axis2=2).sum())


def replace_lane(plan: Plan, lane: LanePlan | None) -> Plan:
    assert lane is not None
    return (*plan[: lane.lane], lane, *plan[lane.lane + 1 :])
