"""Reassignment of failed satellites' roles, and their return after recovery."""

import msgspec
import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from orbitmesh.model import steps
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.topology import Topology
from orbitmesh.placement.memory import MemoryLedger, get_stage_block_ids
from orbitmesh.placement.plan import HomeLayout, LanePlan, Stage
from orbitmesh.placement.step_times import StepTimes
from orbitmesh.scenario.costs import CostModel

_PREFERENCE_S = 1e6
"""Subtracted from the rank of a satellite that already has a role's blocks. It exceeds any delay."""


def get_home_plan(lane: LanePlan) -> LanePlan:
    """Return lane as it was before any repair."""
    if lane.home is None:
        return lane
    return msgspec.structs.replace(
        lane, stages=lane.home.stages, expert_hosts=lane.home.expert_hosts, home=None
    )


def needs_repair(lane: LanePlan, failed_satellites: frozenset[int]) -> bool:
    """Return whether lane uses a failed satellite, or omits a working satellite of its home layout."""
    satellites = lane.satellite_blocks.keys()
    displaced = get_home_plan(lane).satellite_blocks.keys() - satellites
    return not failed_satellites.isdisjoint(satellites) or not displaced <= failed_satellites


def find_cut_off_satellites(
    lane: LanePlan, contact_plan: ContactPlan, failed_satellites: frozenset[int]
) -> frozenset[int]:
    """Return all satellites outside the connected component that has most of the lane's home layout.

    The larger component wins a tie. Failed satellites are in none.
    """
    if not failed_satellites:
        return failed_satellites
    is_working = np.ones(len(contact_plan.graph.offsets) - 1, bool)
    is_working[list(failed_satellites)] = False
    links = contact_plan.links[is_working[contact_plan.links].all(axis=1)]
    graph = coo_array((np.ones(len(links)), (links[:, 0], links[:, 1])), (len(is_working), len(is_working)))
    count, labels = connected_components(graph, directed=False)
    home = [satellite for satellite in get_home_plan(lane).satellite_blocks if is_working[satellite]]
    sizes, home_counts = (np.bincount(items, minlength=count) for items in (labels[is_working], labels[home]))
    return failed_satellites.union(np.flatnonzero(labels != np.lexsort((sizes, home_counts))[-1]).tolist())


class LaneRepair:
    """Derives a lane's plan from its home layout, keeping the present substitutes where they still work."""

    def __init__(
        self,
        lane: LanePlan,
        other_lanes: MemoryLedger,
        topology: Topology,
        costs: CostModel,
        failed_satellites: frozenset[int],
    ) -> None:
        self._current = lane
        self._home = get_home_plan(self._current)
        self._topology = topology
        self._layer_count = costs.shape.layer_count
        self._satellites = np.arange(topology.satellite_count)
        self._ledger = other_lanes.copy_blocks()
        self._unavailable = set(failed_satellites)
        for satellite, block_ids in self._home.satellite_blocks.items():
            if satellite not in self._unavailable and self._ledger.can_hold(satellite, block_ids):
                self._ledger.add_blocks(satellite, block_ids)
            else:
                self._unavailable.add(satellite)
        self._members = set(self._home.stage_indexes) | set(self._current.stage_indexes)
        self._substitutes: dict[int, int] = {}
        # A pass on a board that serves another stage waits for about half of that stage.
        self._sharing_penalty_s = StepTimes(costs).pass_s / len(self._home.stages) / 2

    def create_lane(self) -> LanePlan | None:
        """Return the repaired plan, or None if some stage or expert would have no satellite."""
        home = self._home
        if self._unavailable.isdisjoint(home.satellite_blocks):
            return home
        stages = tuple(map(self._repair_stage, home.stages, self._current.stages))
        if not all(stage.members for stage in stages):
            return None
        expert_hosts = tuple(
            tuple(
                self._repair_hosts(layer, expert, stages[index])
                for expert in range(len(home.expert_hosts[0]))
            )
            for layer, index in enumerate(home.layer_stage_indexes)
        )
        if not all(map(all, expert_hosts)):
            return None
        return msgspec.structs.replace(
            home, stages=stages, expert_hosts=expert_hosts, home=HomeLayout(home.stages, home.expert_hosts)
        )

    def _repair_stage(self, home: Stage, current: Stage) -> Stage:
        """Replace each unavailable member, with its experts if they fit. Omit it if nothing fits."""
        members = {member: member for member in home.members if member not in self._unavailable}
        stage_blocks = get_stage_block_ids(home.first_step, home.end_step, self._layer_count)
        present_substitutes = [member for member in current.members if member not in home.members]
        for member in sorted(set(home.members) - members.keys()):
            partners = list(members.values())
            ranks = self._rank_satellites([member, *partners], partners)
            ranks[list(self._members.difference(present_substitutes))] = np.inf
            ranks[present_substitutes] -= _PREFERENCE_S
            substitute = self._reserve_blocks(ranks, self._home.satellite_blocks[member])
            if substitute is None:
                substitute = self._reserve_blocks(ranks, stage_blocks)
            if substitute is not None:
                members[member] = self._substitutes[member] = substitute
                self._members.add(substitute)
        ordered = tuple(members[member] for member in home.members if member in members)
        return Stage(home.first_step, home.end_step, ordered)

    def _repair_hosts(self, layer: int, expert: int, stage: Stage) -> tuple[int, ...]:
        home_hosts = self._home.expert_hosts[layer][expert]
        hosts = [host for host in home_hosts if host not in self._unavailable]
        for index, host in enumerate(home_hosts):
            if host not in self._unavailable:
                continue
            block_ids, substitute = {steps.get_expert_block_id(layer, expert)}, self._substitutes.get(host)
            if (
                substitute is not None
                and substitute not in hosts
                and self._ledger.can_hold(substitute, block_ids)
            ):
                self._ledger.add_blocks(substitute, block_ids)
            else:
                ranks = self._rank_satellites(list(stage.members), hosts)
                ranks[list(self._current.expert_hosts[layer][expert])] -= _PREFERENCE_S
                substitute = self._reserve_blocks(ranks, block_ids)
            if substitute is not None:
                hosts.insert(index, substitute)
        return tuple(hosts)

    def _rank_satellites(self, neighbors: list[int], peers: list[int]) -> FloatArray:
        """Return [satellite], the cost of a role near neighbors; inf in the failure domains of peers."""
        topology = self._topology
        ranks: FloatArray = topology.get_distances(self._satellites[:, None], neighbors).sum(axis=1)
        ranks += (self._ledger.used_bytes > 0) * self._sharing_penalty_s
        ranks[np.isin(topology.failure_domains, topology.failure_domains[peers])] = np.inf
        ranks[list(self._unavailable)] = np.inf
        return ranks

    def _reserve_blocks(self, ranks: FloatArray, block_ids: set[str]) -> int | None:
        """Reserve block_ids on the satellite of lowest finite rank that has the memory."""
        order: list[int] = np.argsort(ranks, kind="stable")[: np.isfinite(ranks).sum()].tolist()
        for satellite in order:
            if self._ledger.can_hold(satellite, block_ids):
                self._ledger.add_blocks(satellite, block_ids)
                return satellite
        return None
