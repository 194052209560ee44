"""The time of a decode pass through one lane, as a function of the delays between its satellites."""

from typing import NamedTuple

import numpy as np

from orbitmesh.model import steps
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.lanes.expert_times import ExpertTimes
from orbitmesh.placement.paths import PathFinder
from orbitmesh.placement.plan import LanePlan
from orbitmesh.placement.step_times import StepTimes, get_exchange_wait
from orbitmesh.scenario.costs import DECODE_LINK_SHARE


class PassTimes(NamedTuple):
    """Arrays [sample]."""

    token_time_s: FloatArray
    bottleneck_s: FloatArray
    longest_stage_s: FloatArray
    solo_stage_count: IntArray


class LaneTiming:
    """Per-stage operation counts of a lane, which do not depend on time or context length."""

    def __init__(self, plan: LanePlan, probabilities: FloatArray, top_k: int, has_overlap: bool) -> None:
        head_step = steps.get_step_count(len(plan.expert_hosts)) - 1
        stages, mode = plan.stages, plan.decode_mode
        self._is_primary = mode == "primary"
        self._top_k = top_k
        self._has_overlap = has_overlap
        self._attention_counts = np.array([len(plan.get_attention_layers(stage)) for stage in stages])
        self._router_counts = np.bincount(plan.layer_stage_indexes, minlength=len(stages))
        self._head_counts = np.array([int(stage.end_step > head_step) for stage in stages])
        self._server_counts = np.array([1 if self._is_primary else len(stage.members) for stage in stages])
        self._can_shard = np.array(
            [
                len(stage.members) == 2
                and (mode == "sharded" or (self._is_primary and stage.first_step == head_step))
                for stage in stages
            ]
        )
        self._is_split = self._can_shard & np.isin(range(len(stages)), list(plan.split_stage_indexes))
        self._solo_experts = ExpertTimes(plan, probabilities, top_k, 1)
        self._sharded_experts = (
            ExpertTimes(plan, probabilities, top_k, 2) if mode == "sharded" else self._solo_experts
        )
        first_members, last_members = ([stage.members[index] for stage in stages] for index in (0, -1))
        pair_groups = [
            list(zip(first_members, last_members, strict=True)),
            list(zip(first_members, first_members[1:] + first_members[:1], strict=True)),
            list(zip(last_members, last_members[1:] + last_members[:1], strict=True)),
            self._solo_experts.pairs,
            self._sharded_experts.pairs,
        ]
        self._member_pairs = np.array(pair_groups[0])
        self._hop_pairs = np.array(pair_groups[1])
        self._pairs, indexes = np.unique(
            [pair for group in pair_groups for pair in group], axis=0, return_inverse=True
        )
        self._group_indexes = np.split(indexes, np.cumsum([len(group) for group in pair_groups[:-1]]))

    def get_pass_times(
        self, times: StepTimes, paths: PathFinder, link_delays: FloatArray, satellites: IntArray | None = None
    ) -> PassTimes:
        """Evaluate each row of link_delays [sample, link]. satellites maps a template's ids to the shell."""
        pairs, member_pairs, hop_pairs = self._pairs, self._member_pairs, self._hop_pairs
        if satellites is not None:
            pairs, member_pairs, hop_pairs = (
                satellites[pairs],
                satellites[member_pairs],
                satellites[hop_pairs],
            )
        delays = paths.get_path_delays(link_delays, pairs)
        exchange_s, first_hop_s, last_hop_s, solo_delays, sharded_delays = (
            delays[:, indexes] for indexes in self._group_indexes
        )
        is_sharded = self._can_shard & paths.check_links(link_delays, member_pairs)
        solo, sharded = self._solo_experts, self._sharded_experts
        fixed_s = (
            self._attention_counts * times.attention_s
            + self._router_counts * times.router_s
            + self._head_counts * times.head_s
        )
        # An unreachable satellite gives inf * 0 in these sums.
        with np.errstate(invalid="ignore"):
            sharded_s = self._get_sharded_times(times, exchange_s)
            stage_s = np.where(
                is_sharded,
                sharded_s + sharded.get_remote_waits(sharded_delays),
                fixed_s + solo.serial_counts * times.expert_s + solo.get_remote_waits(solo_delays),
            )
            # Without its link, a pair with split experts computes all other steps twice.
            is_detoured = self._is_split & ~is_sharded
            detour_occupancy_s = fixed_s + sharded.serial_counts * times.expert_s
            detour_wait_s = self._router_counts * exchange_s + sharded.get_remote_waits(sharded_delays)
            stage_s = np.where(is_detoured, detour_occupancy_s + detour_wait_s, stage_s)
        stage_s[np.isnan(stage_s)] = np.inf
        # A board serves other passes while one waits for a remote expert.
        solo_occupancy_s = (fixed_s + solo.member_counts * times.expert_s) / self._server_counts
        occupancy_s = np.where(is_detoured, detour_occupancy_s, solo_occupancy_s)
        hop_s = np.where(
            is_sharded | is_detoured, np.maximum(first_hop_s, last_hop_s), (first_hop_s + last_hop_s) / 2
        )
        # A member sends half of the KV rows: of each pass if sharded, and otherwise of every second pass.
        link_s = self._attention_counts * times.row_link_s / np.where(is_sharded, 2, self._server_counts)
        link_s += is_sharded * (self._attention_counts + self._router_counts) * times.state_link_s
        # A handoff goes to both members, and those that need relays may all share one link.
        relayed_counts = (~paths.check_links(link_delays, hop_pairs)).sum(axis=1, keepdims=True)
        link_s += np.maximum(relayed_counts, 1) * times.state_link_s
        occupancy_s = np.maximum(np.where(is_sharded, sharded_s, occupancy_s), link_s / DECODE_LINK_SHARE)
        return PassTimes(
            token_time_s=(stage_s + (first_hop_s if self._is_primary else hop_s)).sum(axis=1),
            bottleneck_s=occupancy_s.max(axis=1),
            longest_stage_s=stage_s.max(axis=1),
            solo_stage_count=(self._can_shard & ~is_sharded).sum(axis=1),
        )

    def _get_sharded_times(self, times: StepTimes, exchange_s: FloatArray) -> FloatArray:
        experts = self._sharded_experts
        attention_wait_s = get_exchange_wait(
            times.attention_s, exchange_s + times.row_link_s / 2, self._has_overlap
        )
        experts_wait_s = get_exchange_wait(self._top_k * times.expert_s, exchange_s, self._has_overlap)
        sharded_s: FloatArray = (
            self._attention_counts * (times.attention_shard_s + attention_wait_s)
            + self._router_counts * times.router_s
            + experts.serial_counts * times.expert_s
            + experts.replicated_layer_counts * experts_wait_s
            + (self._router_counts - experts.replicated_layer_counts) * exchange_s
            + self._head_counts * (times.head_s / 2 + exchange_s)
        )
        return sharded_s
