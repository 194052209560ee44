"""Reassignment of a lane's experts after the routing distribution has changed.

Two full satellites cannot exchange experts in one epoch. The lane then first moves those experts to interim
hosts, with the new assignment as its home layout, and returns to that layout in the next epoch.
"""

import math
from dataclasses import dataclass

import msgspec
import numpy as np

from orbitmesh.model import steps
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.orbit.topology import Topology
from orbitmesh.placement.activations import get_probabilities
from orbitmesh.placement.lanes.experts import LayerHosts, rearrange_experts
from orbitmesh.placement.lanes.repair import get_home_plan
from orbitmesh.placement.memory import MemoryLedger, fits_during_move
from orbitmesh.placement.plan import ExpertHosts, HomeLayout, LanePlan, Plan
from orbitmesh.placement.step_times import StepTimes
from orbitmesh.scenario.costs import CostModel

_NOISE_DEVIATIONS = 4.0
"""An exchange must gain this many standard deviations of the sampling error."""
_POSITIONS_PER_SAMPLE = 3
"""The positions of a stream share a topic, so this many count as one independent sample."""
_MIN_EXCHANGE_GAIN = 0.08
"""In expert times per position. The topics of stationary traffic vary enough to suggest smaller gains."""
_MAX_INTERIM_SLOWDOWN = 0.05
"""The share of the token time that interim hosts may add. A move of only one layer may exceed it."""
_INTERIM_DURATION_S = 20.0
_PAYBACK_HORIZON_S = 1800.0
_MAX_RETURNING_LANE_COUNT = 2


@dataclass(frozen=True)
class _LayerMove:
    layer: int
    hosts: LayerHosts
    gain_s: float
    """Per token."""


def is_returning_home(lane: LanePlan, failed_satellites: frozenset[int]) -> bool:
    """Return whether lane differs from its home layout although every satellite of that layout works."""
    return lane.home is not None and failed_satellites.isdisjoint(get_home_plan(lane).satellite_blocks)


def can_move_experts(plan: Plan, lane: int, failed_satellites: frozenset[int]) -> bool:
    """Return whether an exchange could change anything, and would disturb no other lane's move or repair."""
    current, others = plan[lane], plan[:lane] + plan[lane + 1 :]
    return (
        current.home is None
        and any(len(set(layer)) > 1 for layer in current.expert_hosts)
        and sum(is_returning_home(other, failed_satellites) for other in others) < _MAX_RETURNING_LANE_COUNT
        and all(current.satellite_blocks.keys().isdisjoint(other.satellite_blocks) for other in others)
    )


class ExpertMover:
    def __init__(
        self, plan: Plan, lane: int, topology: Topology, costs: CostModel, activations: IntArray
    ) -> None:
        self._plan = plan
        self._lane = plan[lane]
        self._topology = topology
        self._costs = costs
        self._activations = activations
        self._probabilities = get_probabilities(costs.shape, activations)
        self._expert_s = StepTimes(costs).expert_s

    def create_lane(self, failed_satellites: frozenset[int], token_time_s: float) -> LanePlan:
        """Return the lane's next plan, which is the present one if no exchange is worth making."""
        moves = [move for move in map(self._find_move, range(len(self._probabilities))) if move.gain_s > 0]
        moved_lane = msgspec.structs.replace(
            self._lane, expert_hosts=self._replace_layers({move.layer: move.hosts for move in moves})
        )
        if not moves or fits_during_move(self._plan, moved_lane, self._costs):
            return moved_lane
        moves.sort(key=lambda move: -move.gain_s)
        return self._create_interim_lane(moves, failed_satellites, token_time_s)

    def _replace_layers(self, layers: dict[int, LayerHosts]) -> ExpertHosts:
        return tuple(layers.get(layer, hosts) for layer, hosts in enumerate(self._lane.expert_hosts))

    def _get_members(self, layer: int) -> tuple[int, ...]:
        return self._lane.stages[self._lane.layer_stage_indexes[layer]].members

    def _get_round_trips(self, layer: int, hosts: LayerHosts) -> FloatArray:
        """Return [expert], the round trip from the layer's stage to the expert's nearest host."""
        members = self._get_members(layer)
        return np.array(
            [2 * self._topology.get_distances(np.c_[list(item)], members).min() for item in hosts]
        )

    def _find_move(self, layer: int) -> _LayerMove:
        """Exchange the hosts that run the experts. The other replicas of a member's expert stay."""
        members, all_hosts = self._get_members(layer), self._lane.expert_hosts[layer]
        hosts = tuple(tuple(host for host in item if host in members) or item for item in all_hosts)
        dispatch_costs = self._get_round_trips(layer, hosts) / self._expert_s
        top_k = self._costs.shape.top_k
        sample_count = max(int(self._activations[layer].trace()), 1) / top_k / _POSITIONS_PER_SAMPLE
        # The variance of an exchange's gain in one sample is about the square of the costs involved.
        deviation = max(1.0, float(dispatch_costs.max())) * math.sqrt(top_k / 2 / sample_count)
        min_gain = max(_MIN_EXCHANGE_GAIN, _NOISE_DEVIATIONS * deviation)
        arranged, gain = rearrange_experts(hosts, self._probabilities[layer], dispatch_costs, min_gain)
        new_hosts = tuple(
            replicas if new == old else new + tuple(host for host in replicas if host not in old + new)
            for replicas, old, new in zip(all_hosts, hosts, arranged, strict=True)
        )
        return _LayerMove(layer, new_hosts, gain * self._expert_s)

    def _create_interim_lane(
        self, moves: list[_LayerMove], failed_satellites: frozenset[int], token_time_s: float
    ) -> LanePlan:
        """Begin the first of moves that repay the time on interim hosts, within _MAX_INTERIM_SLOWDOWN."""
        ledger = MemoryLedger(self._costs, self._topology.satellite_count, self._plan)
        # A lane that is away from its home layout needs its free memory to return.
        excluded = failed_satellites.union(
            *(get_home_plan(other).satellite_blocks for other in self._plan if other.home)
        )
        interim_layers: dict[int, LayerHosts] = {}
        total_cost_s = 0.0
        for move in moves:
            hosts = self._reserve_interim_hosts(move, ledger, excluded)
            if not all(hosts):
                continue
            added_round_trips = self._get_round_trips(move.layer, hosts) - self._get_round_trips(
                move.layer, self._lane.expert_hosts[move.layer]
            )
            cost_s = float(added_round_trips @ self._probabilities[move.layer].diagonal())
            is_repaid = move.gain_s * _PAYBACK_HORIZON_S > cost_s * _INTERIM_DURATION_S
            is_tolerable = not interim_layers or total_cost_s + cost_s <= _MAX_INTERIM_SLOWDOWN * token_time_s
            if is_repaid and is_tolerable:
                interim_layers[move.layer] = hosts
                total_cost_s += cost_s
        if not interim_layers:
            return self._lane
        home_layers = {move.layer: move.hosts for move in moves if move.layer in interim_layers}
        return msgspec.structs.replace(
            self._lane,
            expert_hosts=self._replace_layers(interim_layers),
            home=HomeLayout(self._lane.stages, self._replace_layers(home_layers)),
        )

    def _reserve_interim_hosts(
        self, move: _LayerMove, ledger: MemoryLedger, excluded: frozenset[int]
    ) -> LayerHosts:
        """Give each expert the hosts that it keeps, or else the nearest satellite that can hold it."""
        satellites = np.arange(self._topology.satellite_count)
        distances = self._topology.get_distances(satellites[:, None], self._get_members(move.layer)).min(
            axis=1
        )
        candidates: list[int] = np.argsort(distances, kind="stable").tolist()
        layer_hosts = []
        for expert, old_hosts in enumerate(self._lane.expert_hosts[move.layer]):
            hosts = tuple(host for host in old_hosts if host in move.hosts[expert])
            block_ids = {steps.get_expert_block_id(move.layer, expert)}
            for host in () if hosts else candidates:
                if host not in excluded and host not in old_hosts and ledger.can_hold(host, block_ids):
                    ledger.add_blocks(host, block_ids)
                    hosts = (host,)
                    break
            layer_hosts.append(hosts)
        return tuple(layer_hosts)
