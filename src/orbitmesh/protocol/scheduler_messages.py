"""Messages between the stations and the schedulers of the cells."""

from enum import IntEnum

import msgspec

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.protocol.decode_messages import Group, Lane
from orbitmesh.protocol.kv_messages import count_reserved_rows
from orbitmesh.protocol.message import Message
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.protocol.tiers import DEFAULT_TIER, NO_TIER

SEGMENT_ROW_COUNT = 128
"""The unit in which the scheduler knows of shared pages."""


class ReplicaState(IntEnum):
    COPYING = 0
    COMPLETE = 1
    FAILED = 2


class Placement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The scheduler's decision for one stream."""

    lane: Lane
    holders: tuple[Group, ...]
    """By ring: the satellites around the lane, and around the next one if the stream is moving."""
    workers: Workers
    job_number: int
    is_vacant: bool
    """False while another lane still computes on the groups' boards."""
    has_detour: bool = False
    """Whether a group of the lane has working members, and no working link between them."""
    replica: Lane | None = None
    """The pairs in another band that also get the rows. They have no slot."""
    failover_count: int = 0
    """Increased by the station when it moves the stream to its replica. A placement with less is obsolete."""
    is_failover: bool = False
    """Whether lane is a former replica, which may share its boards with other lanes."""
    is_postponed: bool = False
    """Whether the rebuild of the stream's rows waits for those of other streams."""


class StreamRequirements(msgspec.Struct, array_like=True, gc=False):
    key: int
    context_length: int
    row_capacity: int
    prefill_count: int
    """The positions that still need workers."""
    job_number: int
    """Increases when the station needs new workers."""
    anchor: int
    """A satellite that holds the stream's earlier rows, or -1."""
    is_resume: bool
    ready_holders: tuple[int, ...] | None
    """The holders that have all rows, or None until the stream decodes."""
    placement: Placement | None
    """The latest that the station has received, from which a new scheduler continues."""
    scope: str
    finished_counts: tuple[int, ...] = ()
    """By layer, the positions that the present workers have finished."""
    model: str = FIRST_MODEL
    weight: float = 1.0
    """That of the scope's account."""
    full_satellites: tuple[int, ...] = ()
    """Those that have refused the stream's rows for lack of KV memory since it last decoded."""
    stream_digest: int | None = None
    """Unlike key, the same in all generations of a stream, which share their rows on a satellite."""
    replica_id: int = -1
    """The lane id of the latest replica that the station has started."""
    replica_state: ReplicaState = ReplicaState.FAILED
    replica_anchor: int = -1
    """The first satellite of the replica of its prefix or of its earlier generation, or -1."""
    segment_digests: tuple[int, ...] = ()
    """Of the prompt's prefixes, one for each SEGMENT_ROW_COUNT rows."""
    source_holders: tuple[int, ...] = ()
    """Until the stream has rows of its own, the satellites that hold its cached prefix in a whole ring."""
    tier: int = DEFAULT_TIER
    spread_count: int = 0
    """The leading rows that every satellite is expected to cache."""
    is_retry: bool = False
    """Whether its station has refused the same request for lack of capacity."""
    preemptible_tier: int = NO_TIER
    """Until it has a placement, the first tier whose streams may end to admit it."""
    needs_headroom: bool = False
    """Whether a flex stream ends even if this one gets a free slot."""
    is_first_prefill: bool = False
    """Whether the stream has no token yet. With is_resume, another station has admitted its prompt."""

    @property
    def is_recovery(self) -> bool:
        return self.is_resume and not self.is_first_prefill

    def get_admission_rank(self) -> tuple[int, bool, bool]:
        """Return its order among its scope's streams that wait for a slot."""
        return self.tier, not self.is_resume, self.is_retry

    def count_copied_rows(self, missing_count: int) -> int:
        """Return the rows that a new holder copies, while the last missing_count are not computed."""
        return max(self.context_length - missing_count - self.spread_count, 0)

    @property
    def reserved_count(self) -> int:
        return count_reserved_rows(self.context_length, self.row_capacity)


class StationRequirements(Message):
    """From a station to the scheduler: its streams, and the satellites that have failed them."""

    streams: list[StreamRequirements]
    suspects: tuple[int, ...]
    lateness_s: float = 0.0
    """The moving average of the lateness that the satellites report to the station."""
    sequence_number: int = 0
    ended_keys: tuple[int, ...] | None = None
    """None if streams is complete. Otherwise both have only the changes since the previous message."""
    cell: int = 0
    is_congested: bool = False
    """Whether most of those reports have recently been late."""


class CompleteListRequest(Message):
    """From a scheduler that is new, or has missed a StationRequirements."""

    sequence_number: int | None = None
    """The latest that it has received."""
    cell: int = 0


class ReachProbe(Message):
    """From a scheduler, or a candidate that may replace one, to the other stations."""


class ReachReply(Message):
    """The reply to a ReachProbe."""


class Reach(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The stations that a candidate for a scheduler is missing."""

    unreachable_count: int = 0
    """Those that have not replied for some seconds."""
    unsteady_count: int = 0
    """Those that have not replied throughout as many seconds."""

    def exceeds(self, other: "Reach") -> bool:
        """A station that has just left or returned makes neither candidate better."""
        return self.unsteady_count < other.unreachable_count


class Placements(Message):
    """From the scheduler to a station, by StreamRequirements.key."""

    placements: dict[int, Placement]
    free_slot_count: int
    backlogged_scopes: tuple[str, ...]
    """The API keys whose new prompts get none of those slots."""
    lost_satellites: frozenset[int]
    """Those that the scheduler believes to be silent or cut off."""
    is_full: bool = False
    """Whether a stream has found no slot. With several cells, also whether a short one would find none."""
    load: float = 0.0
    """The used share of the slots, or of the limit on a prompt's predicted wait if that is higher."""
    cell: int = 0
    reach: Reach = Reach()
    stream_count: int = 0
    """Of all stations in the cell."""
    silent_satellites: frozenset[int] = frozenset()
    """Those of lost_satellites that a neighbor reports as silent."""
    stranded_keys: tuple[int, ...] = ()
    """The streams that need a slot or another one, and for which the cell has none."""
    preemptor_tiers: dict[int, int] = msgspec.field(default_factory=dict)
    """For each stream that the station must end, the tier of the request that has got its capacity."""
    reserved_keys: tuple[int, ...] = ()
    """The streams that have a slot, and get their placement once their victims' KV memory is released."""
    stream_counts: tuple[tuple[str, int, int], ...] | None = None
    """In a heartbeat, if there are several cells: (scope, tier, count) of the streams that have a slot."""


SchedulerMessage = StationRequirements | ReachProbe | ReachReply | CompleteListRequest | Placements
