"""Plan types: which satellite holds which block and runs which step."""

import hashlib
from collections.abc import Iterable, Iterator, Set
from functools import cached_property
from itertools import pairwise
from typing import Literal

import msgspec

from orbitmesh.model import steps
from orbitmesh.model.checkpoint.identity import FIRST_MODEL

FIRST_EPOCH = 1
"""The epoch of the planner's plans, with which the satellites' disks are preloaded."""

NO_QUARTER = -1

DecodeMode = Literal["sharded", "alternate", "primary", "band"]
"""How the two members of a stage divide a decode pass.

sharded: both compute half of every step, and fall back to `alternate` while their link is down.
alternate: consecutive passes go to alternating members, each of which computes alone.
primary: the first member computes and the second only stands by.
band: each stage is a ring, and any two or three adjacent members compute a pass together.
"""

ExpertHosts = tuple[tuple[tuple[int, ...], ...], ...]
"""Satellite ids, indexed [layer][expert][preference]."""


class Stage(msgspec.Struct, frozen=True, omit_defaults=True):
    """The steps first_step <= step < end_step, and the one or two satellites that run them.

    Each member holds every block of these steps except the experts, and all their KV rows, so each
    is the other's standby and KV mirror. Two members are in different planes.
    """

    first_step: int
    end_step: int
    members: tuple[int, ...]
    missing_quarters: tuple[int, ...] = ()
    """In a band, whose stages have any number of members: the quarter of the experts that each one lacks."""


class HomeLayout(msgspec.Struct, frozen=True):
    """The stages and expert hosts to which a lane returns after a repair, or from interim expert hosts."""

    stages: tuple[Stage, ...]
    expert_hosts: ExpertHosts


class LanePlan(msgspec.Struct, frozen=True, dict=True):
    """An immutable closed chain of stages that holds the whole model, in one epoch."""

    lane: int
    epoch: int
    stages: tuple[Stage, ...]
    """In step order. A satellite is a member of at most one stage of a lane."""
    expert_hosts: ExpertHosts
    """The replicas that this plan keeps in memory. A host need not be a member of any stage.
    A band lists none, because every member of a ring holds its layers' experts."""
    backup_hosts: ExpertHosts
    """Replicas of other lanes, which this plan does not reserve. A member that lacks an expert sends it
    to the expert host or backup host with the lowest recent latency."""
    decode_mode: DecodeMode
    prefill_chunk_size: int
    exchange_delay_s: float
    """The typical delay between the members of a stage."""
    home: HomeLayout | None = None
    """Set only while a failed satellite's roles are on other satellites, or experts are on interim hosts."""
    model: str = FIRST_MODEL
    """The id of the model whose blocks the plan assigns."""

    @cached_property
    def digest(self) -> bytes:
        return hashlib.blake2b(msgspec.msgpack.encode(self), digest_size=8).digest()

    @cached_property
    def stage_indexes(self) -> dict[int, int]:
        """The index of each member's stage, by satellite id."""
        return {member: index for index, stage in enumerate(self.stages) for member in stage.members}

    @cached_property
    def satellite_blocks(self) -> dict[int, set[str]]:
        """The ids of the blocks that this plan keeps in memory, by satellite id. Do not modify it."""
        blocks: dict[int, set[str]] = {}
        for satellite, block_id in self.iterate_assignments():
            blocks.setdefault(satellite, set()).add(block_id)
        return blocks

    @cached_property
    def named_satellites(self) -> frozenset[int]:
        """The members, expert hosts and backup hosts, which are the satellites that receive this plan."""
        layers = self.expert_hosts + self.backup_hosts
        return frozenset(self.stage_indexes).union(*(hosts for experts in layers for hosts in experts))

    @cached_property
    def layer_stage_indexes(self) -> tuple[int, ...]:
        """The index of the stage that runs each layer's router and experts."""
        return tuple(
            index
            for index, stage in enumerate(self.stages)
            for _ in steps.get_expert_layers(stage.first_step, stage.end_step)
        )

    @cached_property
    def split_stage_indexes(self) -> frozenset[int]:
        """The stages in which every layer has an expert that only one of the two members holds."""
        split_indexes: set[int] = set()
        other_indexes: set[int] = set()
        for index, experts in zip(self.layer_stage_indexes, self.expert_hosts, strict=True):
            members = set(self.stages[index].members)
            is_split = any(0 < len(members.intersection(hosts)) < len(members) for hosts in experts)
            (split_indexes if is_split else other_indexes).add(index)
        return frozenset(split_indexes - other_indexes)

    @property
    def overlap_time_s(self) -> float:
        """The redundant board time of a sharded pass with service.overlap."""
        return 2 * len(self.expert_hosts) * self.exchange_delay_s if self.decode_mode == "sharded" else 0.0

    def is_group(self, stage_index: int, satellites: tuple[int, ...]) -> bool:
        """Return whether satellites are two or three consecutive members of that stage."""
        members = self.stages[stage_index].members
        first = members.index(satellites[0]) if satellites[0] in members else len(members)
        return len(satellites) in (2, 3) and members[first : first + len(satellites)] == satellites

    def can_serve_without(self, satellites: Set[int]) -> bool:
        """Return whether a stream can avoid satellites. A band needs one pair of columns without them."""
        if self.decode_mode != "band":
            return satellites.isdisjoint(self.satellite_blocks)
        columns = zip(*(stage.members for stage in self.stages), strict=True)
        return any(map(all, pairwise(map(satellites.isdisjoint, columns))))

    def has_groups(self, groups: tuple[tuple[int, ...], ...]) -> bool:
        """groups has one group for each stage."""
        return all(self.is_group(index, group) for index, group in enumerate(groups))

    def get_replicas(self, layer: int, expert: int) -> tuple[int, ...]:
        """Return the satellites that may compute the expert in this epoch."""
        if self.decode_mode == "band":
            return self.stages[self.layer_stage_indexes[layer]].members
        return self.expert_hosts[layer][expert] + self.backup_hosts[layer][expert]

    def get_attention_layers(self, stage: Stage) -> range:
        """Return the layers whose KV rows the members of stage hold."""
        return steps.get_attention_layers(stage.first_step, stage.end_step, len(self.expert_hosts))

    def iterate_assignments(self, satellite: int | None = None) -> Iterator[tuple[int, str]]:
        """Yield (satellite id, block id) for every block that this plan keeps in memory, or on satellite."""
        layer_count = len(self.expert_hosts)
        for stage in self.stages:
            for index, member in enumerate(stage.members):
                if satellite in (None, member):
                    yield from ((member, block_id) for block_id in self._iterate_blocks(stage, index))
        for layer in range(layer_count):
            for expert, hosts in enumerate(self.expert_hosts[layer]):
                for host in hosts:
                    if satellite in (None, host):
                        yield host, steps.get_expert_block_id(layer, expert)

    def _iterate_blocks(self, stage: Stage, member_index: int) -> Iterator[str]:
        for step in range(stage.first_step, stage.end_step):
            yield steps.get_step_block_id(step, len(self.expert_hosts))
        if self.decode_mode == "band":
            if stage.first_step == 0:
                yield "head"
            for layer in steps.get_expert_layers(stage.first_step, stage.end_step):
                yield steps.get_preview_block_id(layer)
                for quarter in range(steps.QUARTER_COUNT):
                    if quarter != stage.missing_quarters[member_index]:
                        yield steps.get_quarter_block_id(layer, quarter)


Plan = tuple[LanePlan, ...]
"""The plans of all lanes, indexed by lane. Lanes commit separately, so their epochs may differ."""


def find_sharing_lanes(plans: Iterable[LanePlan], first: LanePlan) -> list[LanePlan]:
    """Return first, and the plans of its model that keep blocks on its satellites, transitively."""
    group, others = [first], [plan for plan in plans if plan.model == first.model and plan.lane != first.lane]
    for member in group:
        shared = [plan for plan in others if member.satellite_blocks.keys() & plan.satellite_blocks.keys()]
        group += shared
        others = [plan for plan in others if plan not in shared]
    return group
