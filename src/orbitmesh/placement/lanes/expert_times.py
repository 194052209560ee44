"""The expected cost of a lane's experts steps, from its hosts and the routing probabilities."""

import math
from collections.abc import Sequence

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.plan import LanePlan

_ANY_MEMBER = -1


class ExpertTimes:
    """Per-stage expert costs when the first computing_count members of each stage compute a pass."""

    def __init__(self, plan: LanePlan, probabilities: FloatArray, top_k: int, computing_count: int) -> None:
        stage_count = len(plan.stages)
        self.serial_counts = np.zeros(stage_count)
        """Experts that run one after another on the busiest satellite, summed over the stage's layers."""
        self.member_counts = np.zeros(stage_count)
        """Experts that run on the stage's members."""
        self.replicated_layer_counts = np.zeros(stage_count)
        """Layers all of whose experts every computing member holds."""
        self.pairs: list[tuple[int, int]] = []
        """(member, remote host), the paths whose delays get_remote_waits needs."""
        self._top_k = top_k
        remote_layers: list[tuple[int, dict[int, float]]] = []
        for layer, index in enumerate(plan.layer_stage_indexes):
            members, experts = plan.stages[index].members, plan.expert_hosts[layer]
            computing = members[:computing_count]
            if all(member in hosts for hosts in set(experts) for member in computing):
                self.serial_counts[index] += math.ceil(top_k / len(computing))
                self.member_counts[index] += top_k
                self.replicated_layer_counts[index] += 1
                continue
            runners = [_choose_runner(hosts, members, len(computing)) for hosts in experts]
            self.serial_counts[index] += _get_serial_count(runners, probabilities[layer], top_k)
            remote_loads: dict[int, float] = {}
            for runner, load in zip(runners, probabilities[layer].diagonal().tolist(), strict=True):
                self.member_counts[index] += load * (runner in (_ANY_MEMBER, *members))
                if runner not in (_ANY_MEMBER, *computing):
                    remote_loads[len(self.pairs)] = load
                    self.pairs.append((members[0], runner))
            if remote_loads:
                remote_layers.append((index, remote_loads))
        self._stage_indexes = [index for index, _ in remote_layers]
        width = max((len(loads) for _, loads in remote_layers), default=0)
        self._pair_indexes = np.zeros((len(remote_layers), width), dtype=np.int64)
        self._loads = np.zeros((len(remote_layers), width))
        for row, (_, loads) in enumerate(remote_layers):
            self._pair_indexes[row] = np.resize(list(loads), width)
            self._loads[row, : len(loads)] = list(loads.values())

    def get_remote_waits(self, delays: FloatArray) -> FloatArray:
        """Return [sample, stage], the expected wait for remote experts, for delays [sample, pair]."""
        waits = np.zeros((len(delays), len(self.serial_counts)))
        if self.pairs:
            round_trips = 2 * delays[:, self._pair_indexes]
            order = np.argsort(-round_trips, axis=2)
            loads = np.take_along_axis(self._loads[None], order, axis=2)
            none_chosen = (1 - np.cumsum(loads, axis=2) / self._top_k) ** self._top_k
            is_longest = -np.diff(none_chosen, axis=2, prepend=1)
            layer_waits = (is_longest * np.take_along_axis(round_trips, order, axis=2)).sum(axis=2)
            np.add.at(waits.T, self._stage_indexes, layer_waits.T)
        return waits


def _choose_runner(hosts: Sequence[int], members: Sequence[int], computing_count: int) -> int:
    """Return the satellite that runs an expert, or _ANY_MEMBER if both computing members hold it."""
    holders = [member for member in members if member in hosts]
    if len(holders) == computing_count == 2:
        return _ANY_MEMBER
    return (holders or hosts)[0]


def _get_serial_count(runners: list[int], joint: FloatArray, top_k: int) -> float:
    """Estimate how many of the chosen experts the busiest runner has. Exact for top_k=2.

    On two runners, a split that is off balance by x has x * x more same-runner pairs than an even one.
    """
    ids = np.array(runners)
    same_runner_pairs = float(np.triu(joint * ((ids[:, None] == ids) & (ids != _ANY_MEMBER)), 1).sum())
    runner_count = max(len(set(runners) - {_ANY_MEMBER}), 2 if _ANY_MEMBER in runners else 1)
    share, remainder = divmod(top_k, runner_count)
    excess = max(same_runner_pairs - runner_count * math.comb(share, 2) - remainder * share, 0.0)
    return share + (remainder > 0) + min(excess, math.sqrt(excess))
