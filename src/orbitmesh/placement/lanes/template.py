"""A lane's assignment of blocks to chain positions, independent of where the lane lies in the shell."""

import math
from dataclasses import dataclass
from itertools import cycle, islice, pairwise

import msgspec
import numpy as np

from orbitmesh.model.steps import get_expert_layers
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.lanes.experts import LayerHosts, add_replicas, rearrange_experts
from orbitmesh.placement.lanes.grid import ShellGrid
from orbitmesh.placement.memory import get_stage_block_ids, get_total_bytes
from orbitmesh.placement.plan import FIRST_EPOCH, DecodeMode, LanePlan, Stage
from orbitmesh.scenario.costs import CostModel


@dataclass(frozen=True)
class LaneTemplate:
    plan: LanePlan
    """Its satellite ids are indexes into the flattened chain [pair, member]."""
    pair_count: int
    """The stages, plus the pairs that only hold experts."""

    def create_lane(self, lane: int, satellites: list[int]) -> LanePlan:
        mapped_hosts = {
            hosts: tuple(satellites[host] for host in hosts) for hosts in set().union(*self.plan.expert_hosts)
        }
        return msgspec.structs.replace(
            self.plan,
            lane=lane,
            stages=tuple(
                Stage(stage.first_step, stage.end_step, tuple(satellites[index] for index in stage.members))
                for stage in self.plan.stages
            ),
            expert_hosts=tuple(
                tuple(map(mapped_hosts.__getitem__, layer)) for layer in self.plan.expert_hosts
            ),
        )


def create_template(
    boundaries: list[int], mode: DecodeMode, grid: ShellGrid, costs: CostModel, probabilities: FloatArray
) -> LaneTemplate:
    shape = costs.shape
    stages: list[Stage] = []
    expert_hosts: list[LayerHosts] = []
    satellite_count = 0
    for first_step, end_step in pairwise(boundaries):
        members = tuple(range(satellite_count, satellite_count + grid.member_count))
        stages.append(Stage(first_step, end_step, members))
        layers = get_expert_layers(first_step, end_step)
        fixed_bytes = get_total_bytes(get_stage_block_ids(first_step, end_step, shape.layer_count), costs)
        member_capacity = int((costs.weight_capacity_bytes - fixed_bytes) // costs.expert_bytes)
        capacities = dict.fromkeys(members, member_capacity)
        expert_count = len(layers) * shape.expert_count
        if member_capacity >= expert_count:
            expert_hosts += [(members,) * shape.expert_count] * len(layers)
        else:
            host_capacity = int(costs.weight_capacity_bytes // costs.expert_bytes)
            overflow_count = max(expert_count - member_capacity * len(members), 0)
            host_count = math.ceil(overflow_count / host_capacity / len(members)) * len(members)
            capacities |= dict.fromkeys(range(members[-1] + 1, members[-1] + 1 + host_count), host_capacity)
            expert_hosts += _spread_experts(members, capacities, probabilities[layers.start : layers.stop])
        satellite_count += len(capacities)
    plan = LanePlan(
        lane=0,
        epoch=FIRST_EPOCH,
        stages=tuple(stages),
        expert_hosts=tuple(expert_hosts),
        backup_hosts=(((),) * shape.expert_count,) * shape.layer_count,
        decode_mode=mode,
        prefill_chunk_size=1,
        exchange_delay_s=grid.exchange_delay_s,
    )
    return LaneTemplate(plan, satellite_count // grid.member_count)


def _spread_experts(
    members: tuple[int, ...], capacities: dict[int, int], probabilities: FloatArray
) -> list[LayerHosts]:
    """Assign a stage's experts, probabilities [layer, expert, expert], to satellites with capacities."""
    layer_count, expert_count, _ = probabilities.shape
    member_slots = list(members) * capacities[members[0]]
    other_hosts = cycle(host for host in capacities if host not in members)
    slots = member_slots[: layer_count * expert_count]
    slots += islice(other_hosts, layer_count * expert_count - len(slots))
    hosts: list[list[int]] = []
    for layer, joint in enumerate(probabilities):
        layer_slots = slots[layer * expert_count : (layer + 1) * expert_count]
        dispatch_costs = np.array([float(host not in members) for host in layer_slots])
        arranged, _ = rearrange_experts([(host,) for host in layer_slots], joint, dispatch_costs)
        hosts += map(list, arranged)
    free_counts = {host: capacity - slots.count(host) for host, capacity in capacities.items()}
    add_replicas(hosts, probabilities.diagonal(axis1=1, axis2=2).ravel(), free_counts)
    return [
        tuple(map(tuple, hosts[start : start + expert_count])) for start in range(0, len(hosts), expert_count)
    ]
