"""Gives a waiting stream the slot and the KV memory of lower-ranked streams of its model in the cell."""

import math
from collections.abc import Sequence

from orbitmesh.protocol.scheduler_messages import StreamRequirements
from orbitmesh.protocol.tiers import FLEX_TIER, NO_TIER
from orbitmesh.station.admission.preemption import (
    MEMORY_RELEASE_DELAY_S,
    Contender,
    StreamCounts,
    VictimSearch,
)
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.lane_allocator import LaneAllocator
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledStream

SEARCH_INTERVAL_S = 0.5
"""A search that has tried candidates in vain is repeated after this time."""


class SlotPreemption:
    """Writes ScheduledStream.preemptor_tier, start_time and search_time."""

    def __init__(self, cell: Cell, allocator: LaneAllocator) -> None:
        self._cell = cell
        self._allocator = allocator

    def take_lane(
        self, stream: ScheduledStream, streams: list[ScheduledStream], counts: StreamCounts, now: float
    ) -> bool:
        """Return whether stream has got a lane from some of streams. If so, deduct those from counts."""
        item, allocator, budget = stream.requirements, self._allocator, self._cell.budget
        if item.preemptible_tier == NO_TIER or now < stream.search_time:
            return False
        search = self._create_search(stream, item.preemptible_tier, streams, counts)
        if not search.candidates:
            return False
        stream.search_time = now + SEARCH_INTERVAL_S
        ended_keys = budget.list_ended_keys()

        def admits_request(victims: Sequence[ScheduledStream]) -> bool:
            with budget.exclude_streams([*ended_keys, *(victim.requirements.key for victim in victims)]):
                return allocator.has_slot(stream, victims)

        if ended_keys and admits_request([]):
            return False  # The satellites are about to release the memory.
        victims = search.choose_victims(admits_request, lambda a, b: not a.holders.isdisjoint(b.holders))
        if not victims:
            return False
        needs_memory = not allocator.has_slot(stream, victims)
        for victim in victims:
            self._end_stream(victim, item, counts)
        if needs_memory:
            budget.release_streams([*ended_keys, *(victim.requirements.key for victim in victims)])
            stream.start_time = now + MEMORY_RELEASE_DELAY_S
        stream.is_stranded = False
        return allocator.assign_lane(stream, math.inf, has_victims=True)

    def end_flex_stream(
        self, stream: ScheduledStream, streams: list[ScheduledStream], counts: StreamCounts
    ) -> None:
        """Call when stream has got a free slot, and needs_headroom."""
        for victim in self._create_search(stream, FLEX_TIER, streams, counts).candidates[:1]:
            self._end_stream(victim, stream.requirements, counts)

    def _create_search(
        self, stream: ScheduledStream, first_tier: int, streams: list[ScheduledStream], counts: StreamCounts
    ) -> VictimSearch[ScheduledStream]:
        """A stream whose station does not know its placement yet may have victims of its own."""
        contenders = {
            other: _describe_stream(other)
            for other in streams
            if other.requirements.model == stream.requirements.model
            and other.requirements.placement
            and other.lane
            and not other.lane.is_failover
        }
        return VictimSearch(_describe_stream(stream), first_tier, contenders, counts)

    def _end_stream(self, victim: ScheduledStream, request: StreamRequirements, counts: StreamCounts) -> None:
        item = victim.requirements
        victim.preemptor_tier = request.tier
        counts[item.scope, item.tier] -= 1
        self._allocator.remove_stream(victim)
        self._cell.budget.remove_stream(item.key)


def _describe_stream(stream: ScheduledStream) -> Contender:
    item = stream.requirements
    return Contender(item.scope, item.tier, item.weight, stream.admission_time, item.stream_digest)
