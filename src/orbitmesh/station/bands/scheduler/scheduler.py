"""Places the streams of one cell on lanes and their prompts on workers. It has no I/O and only soft state."""

from collections.abc import Callable, Container, Iterator, Mapping
from itertools import chain
from random import Random

import numpy as np

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.link_messages import LinkReport
from orbitmesh.protocol.scheduler_messages import (
    Placement,
    Placements,
    StationRequirements,
    StreamRequirements,
)
from orbitmesh.station.admission.preemption import StreamCounts
from orbitmesh.station.bands.prefill.scheduler import PrefillScheduler
from orbitmesh.station.bands.scheduler.admission import SlotAdmission, count_streams
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.cell_map import CellArea
from orbitmesh.station.bands.scheduler.lane_allocator import LaneAllocator
from orbitmesh.station.bands.scheduler.replica_placer import ReplicaPlacer
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledStream
from orbitmesh.station.bands.scheduler.stream_mover import StreamMover


class BandScheduler:
    """review_band and schedule yield after each search. Until they end, no requirements may be recorded."""

    def __init__(
        self,
        context: NodeContext,
        plans: Mapping[int, LanePlan],
        closed_bands: Container[int],
        random: Random,
        now: float,
        area: CellArea | None = None,
    ) -> None:
        self._cell = cell = Cell(context, plans, closed_bands, now, area)
        self.view = cell.view
        self._streams: dict[int, dict[int, ScheduledStream]] = {}
        """By station and key."""
        self._congested_stations: set[int] = set()
        self._time = now
        """That of the last pass."""
        self._allocator = LaneAllocator(cell, random, now)
        self._mover = StreamMover(cell, self._allocator, now)
        self._replicas = ReplicaPlacer(cell, random)
        self._prefill = PrefillScheduler(cell)
        self._admission = SlotAdmission(cell, self._allocator, self._prefill)

    def record_links(self, report: LinkReport, now: float) -> None:
        bands = self.view.record_report(report, now)
        self._allocator.invalidate_groups(bands)
        if report.silent_neighbors:
            self._allocator.invalidate_bands(bands)

    def record_drains(self, nodes: frozenset[int]) -> None:
        self._allocator.invalidate_bands(self.view.record_drains(nodes))

    def record_foreign_counts(self, counts: StreamCounts) -> None:
        self._admission.foreign_counts = counts

    def record_requirements(self, station: int, message: StationRequirements, now: float) -> None:
        """Replace the station's streams. One that is the same object as before has not changed."""
        self._cell.budget.advance_time(now)
        self._admission.record_lateness(station, message.lateness_s)
        self._congested_stations.discard(station)
        if message.is_congested:
            self._congested_stations.add(station)
        if message.suspects:
            # A satellite beyond a partition cannot reply to this station, and still serves the others.
            delays = self.view.get_route_delays(station)
            suspects = [satellite for satellite in message.suspects if delays[satellite] < np.inf]
            self._allocator.invalidate_bands(self.view.record_suspects(suspects, now))
        streams = self._streams.setdefault(station, {})
        for key in streams.keys() - {requirements.key for requirements in message.streams}:
            self._allocator.remove_stream(streams.pop(key))
            self._cell.budget.remove_stream(key)
        for requirements in message.streams:
            if (known := streams.get(requirements.key)) is None:
                streams[requirements.key] = self._adopt_stream(station, requirements, now)
                continue
            if requirements is known.requirements or known.preemptor_tier is not None:
                continue
            if requirements.ready_holders != known.requirements.ready_holders:
                self._allocator.invalidate_groups(lane.band for lane in (known.lane, known.next_lane) if lane)
            self._cell.budget.record_requirements(requirements)
            known.requirements, known.is_confirmed = requirements, False
            if requirements.ready_holders is not None:
                known.copy_times = None
            known.is_reassigned = known.is_reassigned and requirements.ready_holders is None
            if (placement := requirements.placement) and placement.failover_count > known.failover_count:
                self._record_failover(known, placement)

    def review_band(self, is_move_delayed: Callable[[int], bool]) -> Iterator[None]:
        """Review the next band in turn. Placements change in the next call of schedule."""
        return self._mover.review_band(is_move_delayed)

    def schedule(self, now: float) -> Iterator[None]:
        """Bring every stream's placement up to date."""
        congested_count = sum(len(self._streams[station]) for station in self._congested_stations)
        self._allocator.invalidate_bands(
            self.view.update_starvation(2 * congested_count > self.count_streams())
        )
        self._allocator.invalidate_bands(self.view.update_regions(now))
        self._time, streams = now, self._list_streams()
        self._allocator.update_reference_time([stream.requirements.context_length for stream in streams])
        yield from self._admission.assign_waiting_streams(streams, now)
        streams = self._list_streams()
        # A later link report marks its bands for the next call.
        stale_bands = self._allocator.take_stale_bands()
        yield from self._mover.move_streams(streams, stale_bands, now)
        for band in self._allocator.update_bands(stale_bands):
            self._mover.record_delays(band)
            yield
        streams = [stream for stream in streams if stream.lane]
        yield from self._replicas.update_replicas(streams, now)
        yield from self._prefill.schedule(streams, now)
        backlogs = self._prefill.get_backlogs(now)
        backlog_s = max((backlog.get_duration() for backlog in backlogs.values()), default=0.0)
        self._allocator.update_idle_board_cost(backlog_s, now)
        self._admission.update_offer(streams, backlogs)

    def count_streams(self) -> int:
        return sum(map(len, self._streams.values()))

    def list_pipelines(self) -> list[tuple[int, ...]]:
        return self._prefill.list_pipelines()

    def create_message(self, station: int, placements: dict[int, Placement]) -> Placements:
        message = self._admission.create_message(station, placements)
        for key, stream in self._streams.get(station, {}).items():
            if stream.preemptor_tier is not None:
                message.preemptor_tiers[key] = stream.preemptor_tier
            elif self._time < stream.start_time:
                message.reserved_keys += (key,)
        return message

    def list_stream_counts(self) -> tuple[tuple[str, int, int], ...] | None:
        """Return Placements.stream_counts."""
        if self.view.is_whole_shell:
            return None
        return tuple((*group, count) for group, count in count_streams(self._list_streams()).items())

    def get_placements(self, station: int) -> dict[int, Placement]:
        """Return those that differ from what the station last said that it has."""
        placements = {}
        for key, stream in self._streams.get(station, {}).items():
            if stream.placement and not stream.is_confirmed and self._time >= stream.start_time:
                stream.is_confirmed = stream.placement == stream.requirements.placement
                if not stream.is_confirmed:
                    placements[key] = stream.placement
        return placements

    def take_stranded_keys(self, station: int) -> tuple[int, ...]:
        """Return the keys of the station's streams that have found no slot since the last call."""
        streams = [stream for stream in self._streams.get(station, {}).values() if stream.is_stranded]
        for stream in streams:
            stream.is_stranded = False
        return tuple(stream.requirements.key for stream in streams)

    def _list_streams(self) -> list[ScheduledStream]:
        streams = chain(*(streams.values() for streams in self._streams.values()))
        return [stream for stream in streams if stream.preemptor_tier is None]

    def _record_failover(self, stream: ScheduledStream, placement: Placement) -> None:
        """A stream that is moving to this cell may fail over in the previous one, and keeps its slot here."""
        if self._cell.has_satellites(placement.lane.groups):
            self._allocator.remove_stream(stream)
            self._allocator.adopt_stream(stream, placement)
        else:
            stream.failover_count = placement.failover_count
            stream.update_placement(self.view)

    def _find_predecessor(self, station: int, requirements: StreamRequirements) -> ScheduledStream | None:
        """Return another station's decoding generation of the stream, whose slot has all the rows."""
        if not requirements.is_resume or requirements.prefill_count or requirements.stream_digest is None:
            return None
        for stream in chain(*(streams.values() for key, streams in self._streams.items() if key != station)):
            other = stream.requirements
            if (other.stream_digest, other.scope) == (requirements.stream_digest, requirements.scope):
                lane = stream.lane.message if stream.lane and not stream.lane.is_failover else None
                if lane and other.ready_holders and self.view.get_usable()[list(chain(*lane.groups))].all():
                    return stream
        return None

    def _adopt_stream(self, station: int, requirements: StreamRequirements, now: float) -> ScheduledStream:
        """Continue with an earlier scheduler's placement, if all its satellites are in the cell."""
        stream, placement = ScheduledStream(station, requirements, admission_time=now), requirements.placement
        if placement is None and (predecessor := self._find_predecessor(station, requirements)):
            self._allocator.transfer_slot(predecessor, stream)
            del self._streams[predecessor.station][predecessor.requirements.key]
            self._cell.budget.remove_stream(predecessor.requirements.key)
            self._cell.budget.release_earlier_generations(requirements)
        stream.failover_count = placement.failover_count if placement else 0
        if (
            placement
            and self._cell.has_satellites((*placement.lane.groups, *placement.holders))
            and self._prefill.adopt_stream(stream, placement, now)
        ):
            self._allocator.adopt_stream(stream, placement)
        return stream
