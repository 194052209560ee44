"""The time of a decode pass through one lane, as a function of the delays between its satellites."""

import math
from typing import NamedTuple

import numpy as np

from orbitmesh.model import steps
from orbitmesh.placement.paths import BoolArray, FloatArray, IntArray, PathFinder
from orbitmesh.placement.plan import LanePlan
from orbitmesh.placement.step_times import StepTimes, get_exchange_wait


class PassTimes(NamedTuple):
    """Arrays [sample]."""

    token_time_s: FloatArray
    bottleneck_s: FloatArray
    longest_stage_s: FloatArray
    solo_stage_count: IntArray


class LaneTiming:
    """Per-stage operation counts of a lane, which do not depend on time or context length.

    `_pairs` [pair, 2] lists the satellites whose path delays get_pass_times needs: each stage's
    members, each stage's hop from its first and from its last member, then the remote experts.
    """

    def __init__(self, plan: LanePlan, probabilities: FloatArray, top_k: int, has_overlap: bool) -> None:
        layer_count = len(plan.expert_hosts)
        head_step = steps.get_step_count(layer_count) - 1
        stages = plan.stages
        self._mode = plan.decode_mode
        self._top_k = top_k
        self._has_overlap = has_overlap
        self._attention_counts = np.array([len(plan.get_attention_layers(stage)) for stage in stages])
        self._router_counts = np.bincount(plan.layer_stage_indexes, minlength=len(stages))
        self._head_counts = np.array([int(stage.end_step > head_step) for stage in stages])
        self._server_counts = np.array([1 if self._mode == "primary" else len(s.members) for s in stages])
        self._is_sharded = np.array(
            [len(s.members) == 2 and (self._mode == "sharded" or s.first_step == head_step) for s in stages]
        )
        self._can_run_alone = np.ones(len(stages), dtype=bool)
        self._replicated_layer_counts = np.zeros(len(stages))
        self._serial_expert_counts = np.zeros(len(stages))
        self._sharded_expert_counts = np.zeros(len(stages))
        self._remote_layers: list[tuple[int, float, FloatArray]] = []
        pairs = [(stage.members[0], stage.members[-1]) for stage in stages]
        for member in (0, -1):
            members = [stage.members[member] for stage in stages]
            pairs += zip(members, members[1:] + members[:1], strict=True)
        for layer, index in enumerate(plan.layer_stage_indexes):
            pairs += self._add_layer(
                index, stages[index].members, plan.expert_hosts[layer], probabilities[layer]
            )
        self._pairs = np.array(pairs, dtype=np.int64)

    def _add_layer(
        self, index: int, members: tuple[int, ...], experts: tuple[tuple[int, ...], ...], joint: FloatArray
    ) -> list[tuple[int, int]]:
        """Count a layer's experts step in stage index, and return the pairs for its remote experts."""
        computing_members = members if self._is_sharded[index] else members[:1]
        if all(member in hosts for hosts in set(experts) for member in computing_members):
            self._replicated_layer_counts[index] += 1
            self._serial_expert_counts[index] += self._top_k
            self._sharded_expert_counts[index] += math.ceil(self._top_k / 2)
            return []
        self._can_run_alone[index] = False
        is_held = np.array([[member in hosts for hosts in experts] for member in computing_members])
        is_local = is_held.any(axis=0)
        local_count = float(joint.diagonal()[is_local].sum())
        self._serial_expert_counts[index] += local_count
        if self._is_sharded[index]:
            local_count = min(local_count, _get_busier_member_count(is_held, joint, self._top_k))
            self._sharded_expert_counts[index] += local_count
        remote_experts = np.flatnonzero(~is_local)
        if remote_experts.size:
            self._remote_layers.append((index, local_count, joint.diagonal()[remote_experts]))
        return [(members[0], experts[expert][0]) for expert in remote_experts]

    def get_pass_times(
        self, times: StepTimes, paths: PathFinder, link_delays: FloatArray, satellites: IntArray | None = None
    ) -> PassTimes:
        """Evaluate each row of link_delays [sample, link]. satellites maps a template's ids to the shell."""
        stage_count = len(self._is_sharded)
        pairs = self._pairs if satellites is None else satellites[self._pairs]
        delays = paths.get_path_delays(link_delays, pairs)
        is_linked = paths.check_links(link_delays, pairs[:stage_count])
        exchange_s, first_hop_s, last_hop_s = (
            delays[:, part * stage_count : (part + 1) * stage_count] for part in range(3)
        )
        is_solo = self._is_sharded & self._can_run_alone & ~is_linked
        is_sharded = self._is_sharded & ~is_solo
        serial_s = (
            self._attention_counts * times.attention_s
            + self._serial_expert_counts * times.expert_s
            + self._head_counts * times.head_s
        )
        with np.errstate(invalid="ignore"):
            stage_s = np.where(is_sharded, self._get_sharded_times(times, exchange_s), serial_s)
            stage_s += self._router_counts * times.router_s
            self._add_remote_waits(stage_s, times, delays[:, 3 * stage_count :])
        stage_s[np.isnan(stage_s)] = np.inf
        if self._mode == "primary":
            hop_s = first_hop_s
        else:
            hop_s = np.where(is_sharded, np.maximum(first_hop_s, last_hop_s), (first_hop_s + last_hop_s) / 2)
        return PassTimes(
            token_time_s=(stage_s + hop_s).sum(axis=1),
            bottleneck_s=np.where(is_sharded, stage_s, stage_s / self._server_counts).max(axis=1),
            longest_stage_s=stage_s.max(axis=1),
            solo_stage_count=is_solo.sum(axis=1),
        )

    def _get_sharded_times(self, times: StepTimes, exchange_s: FloatArray) -> FloatArray:
        attention_wait_s = get_exchange_wait(times.attention_s, exchange_s, self._has_overlap)
        experts_wait_s = get_exchange_wait(self._top_k * times.expert_s, exchange_s, self._has_overlap)
        head_wait_s = get_exchange_wait(times.head_s, exchange_s, self._has_overlap)
        sharded_s: FloatArray = (
            self._attention_counts * (times.attention_shard_s + attention_wait_s)
            + self._sharded_expert_counts * times.expert_s
            + self._replicated_layer_counts * experts_wait_s
            + (self._router_counts - self._replicated_layer_counts) * exchange_s
            + self._head_counts * (times.head_s / 2 + head_wait_s)
        )
        return sharded_s

    def _add_remote_waits(self, stage_s: FloatArray, times: StepTimes, delays: FloatArray) -> None:
        """Add the expected wait for the slowest remote expert after the local experts have finished."""
        start = 0
        for index, local_count, probabilities in self._remote_layers:
            round_trip_s = 2 * delays[:, start : start + len(probabilities)]
            start += len(probabilities)
            waits = np.maximum(round_trip_s + (1 - local_count) * times.expert_s, 0)
            order = np.argsort(-waits, axis=1)
            none_chosen = (1 - np.cumsum(probabilities[order], axis=1) / self._top_k) ** self._top_k
            is_slowest = -np.diff(none_chosen, axis=1, prepend=1)
            stage_s[:, index] += (is_slowest * np.take_along_axis(waits, order, axis=1)).sum(axis=1)


def _get_busier_member_count(is_held: BoolArray, joint: FloatArray, top_k: int) -> float:
    """Estimate how many experts the busier member runs, for is_held [member, expert]. Exact for top_k=2.

    A split of top_k experts that is off balance by x has x * x more same-member pairs than an even one.
    """
    is_exclusive = (is_held & (is_held.sum(axis=0) == 1)).astype(float)
    same_member_pairs = ((is_exclusive @ joint - is_exclusive * joint.diagonal()) * is_exclusive).sum() / 2
    even_count = math.ceil(top_k / 2)
    excess = max(float(same_member_pairs) - math.comb(even_count, 2) - math.comb(top_k // 2, 2), 0.0)
    return even_count + min(excess, math.sqrt(excess))
