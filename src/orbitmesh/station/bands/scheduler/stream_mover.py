"""Decides when a stream changes its lane: after a failure, or by choice within the move limit."""

from collections.abc import Callable, Iterator
from itertools import chain

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.protocol.scheduler_messages import ReplicaState
from orbitmesh.station.bands.scheduler.band_lanes import BLOCKED_SLOT_COST, VACANCY_TIMEOUT_S, BandLanes
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.lane_allocator import LaneAllocator
from orbitmesh.station.bands.scheduler.row_budget import count_member_layers
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledLane, ScheduledStream

RECOVERY_COST_PER_S = 200.0
"""The cost of the route delay from a lost lane or a replica, whose streams wait for a copy of their rows."""
MOVE_GAIN = 35.0
"""A stream moves to another lane, which costs it one long gap, only to save this cost."""
MOVING_SHARE = 0.02
MIN_MOVE_LIMIT = 4
"""At most that share of the streams, or this many, move by choice at once. A move copies all rows to every
holder, so unlimited moves overload the links and hosts, which causes more (journal/overload.md)."""
FAILOVER_LIMIT_FACTOR = 3
"""Streams leave their former replicas up to this many move limits. Each one there also slows a lane."""
COPY_LINK_SHARE = 1 / 3
"""The share of a link's rate that a pair leaves for a copy of rows."""


def get_move_limit(stream_count: int) -> int:
    return max(MIN_MOVE_LIMIT, int(MOVING_SHARE * stream_count))


class StreamMover:
    def __init__(self, cell: Cell, allocator: LaneAllocator, now: float) -> None:
        self._cell = cell
        self._allocator = allocator
        self._time = now
        """Of the last call of move_streams."""
        self._next_band = 0
        self._detoured_lanes: set[ScheduledLane] = set()
        """The lanes that the last update of their band left on a failed link."""
        self._blocked_streams: set[ScheduledStream] = set()
        """The streams that it left without a lane to start on."""
        self._move_quota = MIN_MOVE_LIMIT
        """The searches for a better slot that remain until the next call of move_streams."""
        costs = cell.context.costs
        ring_bytes = count_member_layers(cell.plans[0]) * costs.kv_row_bytes
        self._position_copy_s = costs.get_transmission_time(ring_bytes) / COPY_LINK_SHARE

    def review_band(self, is_move_delayed: Callable[[int], bool]) -> Iterator[None]:
        """Rearrange the next band in turn, and move streams off a closed or costly lane."""
        self._next_band = (self._next_band + 1) % len(self._allocator.bands)
        band = self._allocator.bands[self._next_band]
        band.update_base_indexes()
        self._allocator.invalidate_groups([self._next_band])
        for lane in sorted(band.lanes, key=lambda lane: -lane.saving / len(lane.streams)):
            models = (stream.requirements.model for stream in lane.streams)
            is_closed = not all(self._cell.can_serve(lane.band, model) for model in models)
            is_closed = is_closed and not is_move_delayed(self._cell.view.bands[lane.band])
            saving = np.inf if is_closed else lane.saving / len(lane.streams)
            leaving = [stream for stream in lane.streams if stream.next_lane is None and saving > MOVE_GAIN]
            if is_closed:
                for stream in leaving:
                    self._allocator.require_lane(stream)
            elif sum(self._try_move(stream, saving - MOVE_GAIN) for stream in leaving):
                break
            if leaving:
                yield
        yield

    def move_streams(
        self, streams: list[ScheduledStream], stale_bands: set[int], now: float
    ) -> Iterator[None]:
        """Start and finish the moves that failures require. Only stale_bands can have newly lost lanes."""
        self._time = now
        lost_lanes = [
            lane for index in sorted(stale_bands) for lane in self._allocator.bands[index].list_lost_lanes()
        ]
        for lane in lost_lanes:
            for stream in [item for item in lane.streams if item.next_lane is None]:
                if self._will_fail_over(stream):
                    self._allocator.invalidate_bands([lane.band])
                    continue
                self._allocator.require_lane(stream, RECOVERY_COST_PER_S)
                yield
        yield from self._move_delayed_streams(streams)
        stations = {stream.station for stream in streams}
        route_delays = {station: self._cell.view.get_route_delays(station) for station in stations}
        for stream in streams:
            if stream.next_lane:
                self._finish_move(stream)
            elif self._has_unusable_slot(stream, route_delays[stream.station]):
                self._allocator.require_lane(stream)
                yield

    def record_delays(self, band: BandLanes) -> None:
        """Call after an update of the band's groups. The next call of move_streams may move its streams."""
        self._detoured_lanes.update(band.list_detoured_lanes())
        self._blocked_streams.update(band.list_blocked_streams())

    def _move_delayed_streams(self, streams: list[ScheduledStream]) -> Iterator[None]:
        """Move streams off detours, former replicas and blocked slots, by tier and then by fewest rows."""
        moving_count = sum(bool(stream.next_lane) or stream.is_reassigned for stream in streams)
        limit = get_move_limit(len(streams))
        streams = sorted(streams, key=lambda item: (item.requirements.tier, item.requirements.context_length))
        self._move_quota = FAILOVER_LIMIT_FACTOR * limit - moving_count
        for stream in streams:
            is_on_replica = stream.lane and stream.lane.is_failover and stream.requirements.ready_holders
            if is_on_replica and stream.next_lane is None and self._move_quota > 0:
                self._try_move(stream, np.inf, RECOVERY_COST_PER_S)
                yield
        self._move_quota -= (FAILOVER_LIMIT_FACTOR - 1) * limit
        for stream in streams:
            if self._move_quota <= 0:
                break
            if stream.lane in self._detoured_lanes and stream.next_lane is None:
                self._try_move(stream, np.inf)
                yield
            elif stream in self._blocked_streams and (
                stream.next_lane or stream.requirements.ready_holders is None
            ):
                self._try_move(stream, BLOCKED_SLOT_COST)
                yield
        self._detoured_lanes.clear()
        self._blocked_streams.clear()

    def _will_fail_over(self, stream: ScheduledStream) -> bool:
        """Return whether the stream decodes, has a replica, and has lost the rows of a ring."""
        view = self._cell.view
        holders = view.coordinates.keys() & (stream.requirements.ready_holders or ())
        if not holders or stream.get_replica_state() is not ReplicaState.COMPLETE:
            return False
        return len({view.coordinates[key][1] for key in holders - view.get_lost()}) < self._cell.ring_count

    def _try_move(self, stream: ScheduledStream, max_cost: float, delay_cost: float = 0.0) -> bool:
        if not self._has_time_to_move(stream):
            return False
        self._move_quota -= 1
        has_moved = self._move_quota >= 0 and self._allocator.assign_lane(stream, max_cost, delay_cost)
        stream.is_reassigned |= has_moved and not stream.requirements.prefill_count
        return has_moved

    def _has_time_to_move(self, stream: ScheduledStream) -> bool:
        """A stream that does not decode loses its slot's rows, and makes no progress by copying them again.

        That copy must not outlast its prefill by more than a wait for vacancy would. Otherwise it starts on
        its slot, and then moves as it decodes.
        """
        requirements = stream.requirements
        if requirements.ready_holders is not None:
            return True
        prefill_s = stream.prefill.end_time - self._time if requirements.prefill_count else 0.0
        copy_s = self._position_copy_s * requirements.count_copied_rows(requirements.prefill_count)
        return not stream.is_reassigned and copy_s <= prefill_s + VACANCY_TIMEOUT_S

    def _has_unusable_slot(self, stream: ScheduledStream, route_delays: FloatArray) -> bool:
        """A lost plane parts the shell, and a station's links pass from one part to the other."""
        if not (stream.lane and stream.lane.message) or stream.requirements.ready_holders is not None:
            return False
        members = list(chain(*stream.lane.message.groups))
        if stream.lane.is_failover and not self._cell.view.get_usable()[members].all():
            return True  # It has no mirror to slide to.
        is_unreachable = route_delays[members].min() == np.inf
        return bool(is_unreachable) or not set(members).isdisjoint(stream.requirements.full_satellites)

    def _finish_move(self, stream: ScheduledStream) -> None:
        lane, ready_holders = stream.next_lane, stream.requirements.ready_holders
        assert lane is not None and stream.lane is not None
        band = stream.lane.band
        if (
            ready_holders is None
            and not self._cell.is_closed(band)
            and self._allocator.bands[band].has_linked_pairs(stream.lane)
        ):
            # The run has restarted, and its rows are nearer to the present lane.
            self._allocator.cancel_move(stream)
            return
        members = {member for group in lane.message.groups for member in group} if lane.message else None
        if ready_holders is None or (members and lane.is_vacant and members.issubset(ready_holders)):
            self._allocator.complete_move(stream)
