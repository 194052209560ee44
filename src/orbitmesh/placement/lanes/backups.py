"""Choice of other lanes' replicas as backup hosts."""

from collections.abc import Iterable

import numpy as np

from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.orbit.topology import Topology
from orbitmesh.placement.plan import ExpertHosts, LanePlan, Plan

_BACKUP_COUNT = 2
_SEARCHED_LANE_COUNT = 8


class BackupFinder:
    def __init__(self, plan: Plan, topology: Topology) -> None:
        self._plan = plan
        self._topology = topology
        self._first_members = np.array([lane.stages[0].members[0] for lane in plan])
        self._host_arrays: dict[int, IntArray] = {}

    def find_backups(self, lane: LanePlan, failed_satellites: Iterable[int] = ()) -> ExpertHosts:
        """Return each expert's nearest copies in other lanes, if possible outside its first host's domain."""
        lane_order = np.argsort(self._topology.get_distances(lane.stages[0].members[0], self._first_members))
        others = [other for other in lane_order[: _SEARCHED_LANE_COUNT + 1].tolist() if other != lane.lane]
        if not others:
            return lane.backup_hosts
        for other in set(others) - self._host_arrays.keys():
            self._host_arrays[other] = _get_host_array(self._plan[other].expert_hosts)
        candidates = np.sort(np.concatenate([self._host_arrays[other] for other in others], axis=2))
        own_hosts = _get_host_array(lane.expert_hosts)
        sources = np.array([lane.stages[index].members[0] for index in lane.layer_stage_indexes])
        distances = self._topology.get_distances(sources[:, None, None], candidates)
        domains = self._topology.failure_domains
        is_same_domain = domains[candidates] == domains[own_hosts[:, :, :1]]
        distances += is_same_domain * (distances.max() + 1)
        is_excluded = (
            (np.diff(candidates, prepend=-1) == 0)
            | (candidates[..., None] == own_hosts[:, :, None]).any(axis=3)
            | np.isin(candidates, list(failed_satellites))
        )
        nearest = np.where(is_excluded, np.inf, distances).argsort(kind="stable")[:, :, :_BACKUP_COUNT]
        backups = np.take_along_axis(np.where(is_excluded, -1, candidates), nearest, axis=2)
        return tuple(
            tuple(tuple(host for host in hosts if host >= 0) for hosts in layer) for layer in backups.tolist()
        )


def has_stale_backups(plan: Plan, lane: int, failed_satellites: frozenset[int]) -> bool:
    """Return whether an expert with one host names backups that have all failed or dropped it."""
    return any(
        len(hosts) == 1
        and backups
        and all(
            backup in failed_satellites
            or not any(backup in other.expert_hosts[layer][expert] for other in plan)
            for backup in backups
        )
        for layer, layer_hosts in enumerate(plan[lane].expert_hosts)
        for expert, (hosts, backups) in enumerate(
            zip(layer_hosts, plan[lane].backup_hosts[layer], strict=True)
        )
    )


def _get_host_array(expert_hosts: ExpertHosts) -> IntArray:
    """Return [layer, expert, 2], the first and last host of each expert."""
    return np.array([[(hosts[0], hosts[-1]) for hosts in layer] for layer in expert_hosts])
