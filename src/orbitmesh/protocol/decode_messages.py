"""Messages of decoding on bands: a stream's route, and its passes through the groups of a lane."""

import msgspec

from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.protocol.message import LazyMessage, Message
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.scenario.costs import CostModel

ROUTE_LEAD_S = 0.15
"""The longest usual delay from a station to a lane. A new route starts this long after it is sent."""

Group = tuple[int, ...]
"""Satellites of one ring, in the ring's order."""


class Lane(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Where a stream decodes. The tuples are indexed by ring."""

    lane_id: int
    band: int
    groups: tuple[Group, ...]
    fallbacks: tuple[tuple[Group, ...], ...]
    """The pairs that may replace a group which has lost a link or a member, the best first. One that overlaps
    the next lane makes that lane slide too."""
    delay_indexes: tuple[int, ...]
    """They select the groups' schedules in the GroupModel."""
    revision: int = 0
    """Increased for all lanes of the band when the scheduler learns of a failure in one of their groups. That
    ends the slides which the failure caused, also in lanes whose groups the scheduler leaves unchanged."""


class ReplicaRoute(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The run of a stream's replica in another band, and its pair in each ring."""

    run_id: int
    groups: tuple[Group, ...]


class Route(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Travels with each pass. The highest (version, attempt) wins wherever two meet."""

    version: int
    """Increased by the station."""
    attempt: int
    """Increased by a satellite that switches to a fallback."""
    lane: Lane
    epoch: int
    plan_digest: bytes
    holders: tuple[Group, ...]
    """By ring, the satellites that get each new KV row."""
    start_time: float
    """When to switch to this version, or when this attempt began. The later of two routes keeps a board."""
    absent_members: Group = ()
    """The satellites that were silent, declined a pass or went to another lane in this version's attempts."""
    replica: ReplicaRoute | None = None


class RouteUpdate(LazyMessage):
    """The station's latest route, and its permission to start passes below end_position."""

    run_id: int
    route: Route
    end_position: int


class GroupHandoff(LazyMessage):
    """A decode pass from step onward, for the group that its route names for that step."""

    run_id: int
    route: Route
    end_position: int
    position: int
    token_id: int
    step: int
    state: bytes
    """Empty at step 0."""
    priority: float
    """A board serves the pass with the lowest value."""
    trace: list[TraceEntry] | None
    is_entering: bool = False
    """Whether the stream is new to the lane, and so waits for the phase that its other streams leave free."""
    is_trailing: bool = False
    """Whether this is a first pass that may precede its rows. It runs each layer once that has them, and with
    an infinite priority until it can have a whole turn of its ring."""
    is_urgent: bool = False
    """Whether this is a priority request's trailing pass. After its first stage, it precedes all others."""

    def get_extra_bytes(self, costs: CostModel) -> int:
        return costs.state_bytes - len(self.state) if self.state else 0


class HeadCandidate(LazyMessage):
    """The best token of the last ring's part of the vocabulary."""

    run_id: int
    position: int
    epoch: int
    logit: float
    token_id: int
    trace: list[TraceEntry]


class HeadLogits(LazyMessage):
    """In a run with RunSampling, one member's shards of the logits, for the first ring's members."""

    run_id: int
    position: int
    epoch: int
    first_shard: int
    end_shard: int
    logits: bytes

    def get_extra_bytes(self, costs: CostModel) -> int:
        return costs.logits_bytes * (self.end_shard - self.first_shard) // HEAD_SHARD_COUNT - len(self.logits)


class ShareRequest(Message):
    """From a member whose share of step is overdue. It includes the pass, in case the receiver lacks it."""

    handoff: GroupHandoff
    step: int

    def get_extra_bytes(self, costs: CostModel) -> int:
        return self.handoff.get_extra_bytes(costs)


class RoutedShare(Message):
    """A share in one piece, because its burst was lost or its link is down."""

    payload: bytes
    byte_count: int

    def get_extra_bytes(self, costs: CostModel) -> int:
        return self.byte_count - len(self.payload)


class PassDeclined(Message):
    """The sender lacks the run, its rows or its plan. It answers a handoff or a mirror."""

    run_id: int
    position: int


DecodeMessage = (
    RouteUpdate | GroupHandoff | HeadCandidate | HeadLogits | ShareRequest | RoutedShare | PassDeclined
)
