"""Matching of one layer's experts to host sets, by activation and co-activation probability."""

from collections.abc import Sequence

import numpy as np

from orbitmesh.orbit.geometry import FloatArray

LayerHosts = tuple[tuple[int, ...], ...]
"""Satellite ids, indexed [expert][preference]."""

_REPLICA_WEIGHT = 0.05
"""The cost, in expert times, of an activation with one replica. It gives frequent experts more replicas."""


def rearrange_experts(
    layer_hosts: Sequence[tuple[int, ...]],
    joint: FloatArray,
    dispatch_costs: FloatArray,
    min_gain: float = 1e-9,
) -> tuple[LayerHosts, float]:
    """Exchange the host sets of two experts while that gains more than min_gain; return hosts and gain.

    joint is [expert, expert] activation probabilities. dispatch_costs [expert] is the cost of reaching
    each expert's present hosts. Costs and gains are in expert times per position. Two experts that
    fire together cost one more if they have the same single host. Memory use does not change.
    """
    hosts = list(layer_hosts)
    conflicts = np.array(
        [[len(first) == 1 and first == second for second in hosts] for first in hosts], float
    )
    np.fill_diagonal(conflicts, 0)
    access_costs = dispatch_costs + _REPLICA_WEIGHT / np.array([len(replicas) for replicas in hosts])
    together = joint - np.diag(joint.diagonal())
    total_gain = 0.0
    while True:
        # move_costs[i, j] is the change in cost if expert i alone moved to the hosts of expert j.
        move_costs = together @ conflicts + np.outer(joint.diagonal(), access_costs)
        move_costs -= move_costs.diagonal().copy()[:, None]
        gains = -(move_costs + move_costs.T + 2 * together * conflicts)
        first, second = divmod(int(gains.argmax()), len(hosts))
        if gains[first, second] <= min_gain:
            return tuple(hosts), total_gain
        total_gain += float(gains[first, second])
        order = list(range(len(hosts)))
        order[first], order[second] = second, first
        hosts = [hosts[index] for index in order]
        access_costs, conflicts = access_costs[order], conflicts[order][:, order]


def add_replicas(hosts: list[list[int]], loads: FloatArray, free_counts: dict[int, int]) -> None:
    """Give each satellite's free_counts slots to the experts with the highest load per replica.

    hosts and loads are indexed alike. Both hosts and free_counts are updated in place.
    """
    for satellite, free_count in free_counts.items():
        candidates = [index for index, replicas in enumerate(hosts) if satellite not in replicas]
        chosen = sorted(candidates, key=lambda index: -loads[index] / len(hosts[index]))[:free_count]
        for index in chosen:
            hosts[index].append(satellite)
        free_counts[satellite] -= len(chosen)
