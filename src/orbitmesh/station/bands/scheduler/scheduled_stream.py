"""The scheduler's records of a stream and of a lane. A lane has one stream slot for each ring."""

import math
from dataclasses import dataclass, field

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.protocol.decode_messages import Lane
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.protocol.scheduler_messages import Placement, ReplicaState, StreamRequirements
from orbitmesh.station.bands.scheduler.cached_rows import HIDDEN_COPY_S
from orbitmesh.station.bands.scheduler.fleet_view import FleetView

LOOKAHEAD_TOKEN_COUNT = 50
"""A lane is arranged for the context that it will have after this many tokens."""
MAX_LOOKAHEAD_S = 200.0
"""A request's max_tokens may be far above its reply's length."""

Span = tuple[int, int]
"""A group's first and end column."""


@dataclass
class PrefillAssignment:
    """Only PrefillScheduler writes it."""

    workers: Workers = ()
    job_number: int = 0
    end_time: float = math.inf
    """As last predicted."""
    postponed_time: float | None = None
    """Since when its rebuild has waited for the recovery limit."""


@dataclass(eq=False)
class ScheduledStream:
    """Only LaneAllocator writes lane, next_lane and holders."""

    station: int
    requirements: StreamRequirements
    lane: "ScheduledLane | None" = None
    next_lane: "ScheduledLane | None" = None
    """The lane to which the stream is copying its rows. It has a slot in both."""
    is_reassigned: bool = False
    """Whether it has changed its slot since it last decoded."""
    is_stranded: bool = False
    """Whether it has lacked a slot, or room for its prompt, since the last heartbeat to its station."""
    admission_time: float = 0.0
    start_time: float = -math.inf
    """Its station gets no placement before this time."""
    search_time: float = -math.inf
    """The earliest time of the next search for victims."""
    preemptor_tier: int | None = None
    """Set once another stream has got its slot. It then only waits for its station to end it."""
    holders: set[int] = field(default_factory=set)
    ring_holders: tuple[tuple[int, ...], ...] = ()
    """holders by ring, or empty if they have changed since the last update_placement."""
    prefill: PrefillAssignment = field(default_factory=PrefillAssignment)
    placement: Placement | None = None
    is_confirmed: bool = False
    """Whether placement is known to equal that of requirements."""
    copy_times: FloatArray | None = None
    """Until the stream decodes, estimate_copy_times as of its first slot."""
    failover_count: int = 0
    replica: Lane | None = None
    replica_origin: "ScheduledLane | None" = None
    """The lane whose failure domains replica is known to avoid, as far as the shell allows."""
    replica_retry_time: float = -math.inf

    def get_replica_state(self) -> ReplicaState | None:
        if self.replica is None:
            return None
        is_started = self.requirements.replica_id == self.replica.lane_id
        return self.requirements.replica_state if is_started else ReplicaState.COPYING

    def update_placement(self, view: FleetView) -> None:
        """Call after a change of holders, prefill or the lane's groups."""
        if self.lane and self.lane.message:
            if not self.ring_holders:
                rings: list[list[int]] = [[] for _ in self.lane.spans]
                for satellite in sorted(self.holders):
                    rings[view.coordinates[satellite][1]].append(satellite)
                self.ring_holders = tuple(map(tuple, rings))
            placement = Placement(
                self.lane.message,
                self.ring_holders,
                self.prefill.workers,
                self.prefill.job_number,
                self.lane.is_vacant,
                has_detour=self.lane.has_detour,
                replica=self.replica,
                failover_count=self.failover_count,
                is_failover=self.lane.is_failover,
                is_postponed=self.prefill.postponed_time is not None,
            )
            if placement != self.placement:
                self.placement, self.is_confirmed = placement, False

    def get_missing_shares(self) -> FloatArray | float:
        """Return the part of the stream's cached rows that each satellite would have to copy."""
        if self.copy_times is None:
            return 1.0
        return self.copy_times / max(self.copy_times.max(), HIDDEN_COPY_S)

    def describe_load(self, token_time_s: float) -> tuple[float, float]:
        """Return the context length to plan for, and the time until the stream ends."""
        length = self.requirements.context_length
        remaining_count = max(self.requirements.row_capacity - length, 1)
        return length + min(remaining_count, LOOKAHEAD_TOKEN_COUNT), min(
            remaining_count * token_time_s, MAX_LOOKAHEAD_S
        )


@dataclass(eq=False)
class ScheduledLane:
    lane_id: int
    band: int
    base_index: int
    spans: list[Span]
    """By ring."""
    streams: list[ScheduledStream] = field(default_factory=list)
    is_vacant: bool = True
    has_detour: bool = False
    saving: float = 0.0
    """By how much the band's cost would fall without this lane."""
    message: Lane | None = None
    is_failover: bool = False
    """Whether it is its stream's former replica. It is then not among its band's lanes, and never changes."""

    def list_decoding_streams(self) -> list[ScheduledStream]:
        return [
            item for item in self.streams if item.lane is self and item.requirements.ready_holders is not None
        ]

    def get_copy_time(self) -> float:
        """Return the longest copy for which a first token would wait if the lane had other holders."""
        times = (item.copy_times.max() for item in self.streams if item.copy_times is not None)
        return float(max(times, default=0.0)) if self.message else 0.0
