"""Reassignment of a lane's experts after the routing distribution has changed."""

import math

import msgspec
import numpy as np

from orbitmesh.placement.activations import get_probabilities
from orbitmesh.placement.experts import rearrange_experts
from orbitmesh.placement.grid import ShellGrid
from orbitmesh.placement.memory import fits_during_move, get_total_bytes
from orbitmesh.placement.paths import IntArray
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.placement.step_times import StepTimes
from orbitmesh.scenario.costs import CostModel

_NOISE_DEVIATIONS = 4.0
"""An exchange must gain this many standard deviations of the sampling error."""
_MIN_EXCHANGE_GAIN = 0.03
"""In expert times per position. Positions of one stream are correlated, so large counts still vary."""
_PAYBACK_HORIZON_S = 1800.0
_SWITCH_COST_S = 1.0
_DRAIN_COST_S = 15.0
"""Lane time lost to a move that cannot hold the old and new blocks at once."""


def has_uneven_hosts(lane: LanePlan) -> bool:
    """Return whether exchanging the hosts of two experts of a layer could change anything."""
    return any(len(set(layer)) > 1 for layer in lane.expert_hosts)


def rebalance_experts(
    lane: LanePlan, grid: ShellGrid, costs: CostModel, activations: IntArray
) -> tuple[LanePlan, float]:
    """Return lane after the exchanges that exceed sampling noise, and their gain in seconds per token."""
    expert_s = StepTimes(costs).expert_s
    probabilities = get_probabilities(costs.shape, activations)
    expert_hosts = []
    gain_s = 0.0
    for layer, hosts in enumerate(lane.expert_hosts):
        members = lane.stages[lane.layer_stage_indexes[layer]].members
        first_hosts = np.array([replicas[0] for replicas in hosts])
        round_trips_s = 2 * grid.get_distances(first_hosts[:, None], members).min(axis=1)
        is_remote = np.array([set(replicas).isdisjoint(members) for replicas in hosts])
        dispatch_costs = is_remote * round_trips_s / expert_s
        # The variance of an exchange's gain in one position is about the square of the costs involved.
        deviation = max(1.0, float(dispatch_costs.max())) * math.sqrt(
            costs.shape.top_k**2 / 2 / max(int(activations[layer].trace()), 1)
        )
        min_gain = max(_MIN_EXCHANGE_GAIN, _NOISE_DEVIATIONS * deviation)
        arranged, gain = rearrange_experts(hosts, probabilities[layer], dispatch_costs, min_gain)
        expert_hosts.append(arranged)
        gain_s += gain * expert_s
    return msgspec.structs.replace(lane, expert_hosts=tuple(expert_hosts)), gain_s


def is_move_worthwhile(plan: Plan, new_lane: LanePlan, costs: CostModel, relative_gain: float) -> bool:
    """Return whether a token time shorter by the fraction relative_gain repays the lane time of the move."""
    old_blocks = plan[new_lane.lane].satellite_blocks
    largest_transfer_bytes = max(
        get_total_bytes(block_ids - old_blocks.get(satellite, set()), costs)
        for satellite, block_ids in new_lane.satellite_blocks.items()
    )
    cost_s = costs.get_transmission_time(int(largest_transfer_bytes))
    cost_s += _SWITCH_COST_S if fits_during_move(plan, new_lane, costs) else _DRAIN_COST_S
    return relative_gain * _PAYBACK_HORIZON_S > cost_s
