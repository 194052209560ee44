"""Places every station's streams on lanes and their prompts on workers. It has no I/O and only soft state."""

import math
from collections import Counter
from collections.abc import Callable, Container, Iterator, Mapping
from itertools import chain
from random import Random

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.plan import LanePlan
from orbitmesh.placement.step_times import get_chunk_time
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.link_messages import LinkReport
from orbitmesh.protocol.scheduler_messages import (
    Placement,
    Placements,
    StationRequirements,
    StreamRequirements,
)
from orbitmesh.station.bands.scheduler.band_lanes import (
    BLOCKED_SEAT_COST,
    VACANCY_TIMEOUT_S,
    BandLanes,
    ScheduledLane,
    ScheduledStream,
)
from orbitmesh.station.bands.scheduler.fleet_view import PLANNING_HORIZON_S, FleetView
from orbitmesh.station.bands.scheduler.lane_search import ANY_HOME, PRICING_DTYPE
from orbitmesh.station.bands.scheduler.prefill_sharing import (
    MAX_BACKLOG_S,
    PrefillQueue,
    find_backlogged_scopes,
    get_host_slowdown,
)
from orbitmesh.station.bands.scheduler.row_budget import RowBudget, count_member_layers
from orbitmesh.station.bands.scheduler.worker_choice import WorkerChooser

STATION_COST_PER_S = 3.0
"""The cost of the route delay between a lane and its station. A long route has more changing detours."""
NO_ROUTE_DELAY_S = 1e4
"""A seat that the station will soon lose costs as much as half this delay, which is more than any other."""
COPY_COST_PER_ROW_S = 0.012
"""The cost of copying one position's rows over one second of route delay."""
RECOVERY_COST_PER_S = 200.0
"""The cost of the route delay from a lost lane, whose streams have no token until their rows are copied."""
MOVE_GAIN = 12.0
"""A stream moves to another lane, which costs it one long gap, only to save this cost."""
MOVING_SHARE = 0.02
MIN_MOVE_LIMIT = 4
"""At most that share of the streams, or this many, move by choice at once. A move copies all rows to every
holder, so unlimited moves overload the links and hosts, which causes more (journal/overload.md)."""
COPY_LINK_SHARE = 1 / 3
"""The share of a link's rate that a pair leaves for a copy of rows."""
RECOVERING_SHARE = 0.04
MIN_RECOVERY_LIMIT = 16
"""A stream with output gets a seat, or workers, only while fewer than that share of the streams, or this
many, rebuild their rows. More would congest the links and hosts until the rebuilds time out and start again.
An API key without a rebuild has twice the limit, so that another key cannot take every turn."""
PRICED_BACKLOG_S = 0.5
"""The prefill backlog at which an idle board costs service.spare_price."""
PRICE_SMOOTHING_S = 10.0
BOARDS_PER_PROMPT = 10
MIN_PROMPT_LIMIT = 64
"""One prompt per that many boards, or this many prompts, fill the backlog however short they are. Each has a
worker for every layer, and costs host CPU for plans, reports and copies however slowly it advances."""
WORKER_REVIEW_INTERVAL_S = 0.5
"""The workers of running prompts are reconsidered this often."""


class BandScheduler:
    """review_band and schedule yield after each search. Until they end, no requirements may be recorded."""

    def __init__(
        self,
        context: NodeContext,
        plans: Mapping[int, LanePlan],
        closed_bands: Container[int],
        random: Random,
        now: float,
    ) -> None:
        assert context.group_model is not None
        model, service = context.group_model, context.scenario.service
        self.view = FleetView(context.contact_plan, plans, context.nodes.dead_satellites, now)
        self._context = context
        self._plans = plans
        self._plan = plans[0]
        self._closed_bands = closed_bands
        self._random = random
        self._ring_count = len(self._plan.stages)
        axes = (model.delays[0], model.delays[1] - model.delays[0], model.context_step)
        times = (context.model.shape.layer_count, model.get_fixed_time(), model.get_typical_token_time())
        self._pricings = np.array([(*times, *axes, 0.0, service.mirror_count)], PRICING_DTYPE)
        self._streams: dict[int, dict[int, ScheduledStream]] = {}
        """By station and key."""
        self._lateness_by_station: dict[int, float] = {}
        self._budget = RowBudget(context, self._plan, self.view.satellite_count)
        self._bands = [
            BandLanes(band, self.view, model, self._pricings, self._budget) for band in range(len(plans))
        ]
        self._stale_homes: set[int] = set()
        self._stale_groups: set[int] = set()
        self._detoured_lanes: dict[int, list[ScheduledLane]] = {}
        """By band, the lanes that the last call of schedule left on a failed link."""
        self._blocked_streams: set[ScheduledStream] = set()
        """The streams that it left without a lane to start on."""
        self._move_quota = MIN_MOVE_LIMIT
        """The searches for a better seat that remain until the next call of schedule."""
        self._worker_review_time = -math.inf
        self._next_band = 0
        self._workers = WorkerChooser(context, self.view, self._plan, self._list_closed_bands, self._budget)
        self._position_s = get_chunk_time(context.costs, 1)
        ring_bytes = count_member_layers(self._plan) * context.costs.kv_row_bytes
        self._position_copy_s = context.costs.get_transmission_time(ring_bytes) / COPY_LINK_SHARE
        self._price_time = self._schedule_time = now
        self.free_seat_count = 0
        self._load = 0.0
        self._is_full = False
        self._resuming_scopes: set[str] = set()
        """The API keys with a resume that waits for the recovery limit, and precedes their new prompts."""
        self._full_stations: set[int] = set()
        """The stations that reach only a part of the shell, in which one of their streams found no seat."""
        self._backlogged_scopes: tuple[str, ...] | None = ()

    def record_links(self, report: LinkReport, now: float) -> None:
        bands = self.view.record_report(report, now)
        self._stale_groups |= bands
        if report.silent_neighbors:
            self._stale_homes |= bands

    def record_drains(self, nodes: frozenset[int]) -> None:
        self._stale_homes |= self.view.record_drains(nodes)

    def record_requirements(self, station: int, message: StationRequirements, now: float) -> None:
        """Replace the station's streams."""
        self._budget.advance_time(now)
        self._lateness_by_station[station] = message.lateness_s
        if message.suspects:
            # A satellite beyond a partition cannot reply to this station, and still serves the others.
            delays = self.view.get_route_delays(station)
            suspects = [satellite for satellite in message.suspects if delays[satellite] < np.inf]
            self._stale_homes |= self.view.record_suspects(suspects, now)
        streams = self._streams.setdefault(station, {})
        for key in streams.keys() - {requirements.key for requirements in message.streams}:
            stream = streams.pop(key)
            for lane in (stream.lane, stream.next_lane):
                self._leave_lane(stream, lane)
            self._budget.remove_stream(key)
        for requirements in message.streams:
            if (known := streams.get(requirements.key)) is None:
                streams[requirements.key] = self._adopt_stream(station, requirements)
                continue
            if requirements.ready_holders != known.requirements.ready_holders:
                self._stale_groups.update(lane.band for lane in (known.lane, known.next_lane) if lane)
            self._budget.record_requirements(requirements)
            known.requirements = requirements
            known.is_reseated = known.is_reseated and requirements.ready_holders is None

    def review_band(self, is_move_delayed: Callable[[int], bool]) -> Iterator[None]:
        """Have the next call of schedule rearrange the next band in turn, and move streams off a bad lane."""
        self._next_band = (self._next_band + 1) % len(self._bands)
        band = self._bands[self._next_band]
        band.update_homes()
        self._stale_groups.add(self._next_band)
        for lane in sorted(band.lanes, key=lambda lane: -lane.saving / len(lane.streams)):
            is_closed = not all(self._can_serve(lane.band, item.requirements.model) for item in lane.streams)
            is_closed = is_closed and not is_move_delayed(lane.band)
            saving = np.inf if is_closed else lane.saving / len(lane.streams)
            leaving = [stream for stream in lane.streams if stream.next_lane is None and saving > MOVE_GAIN]
            move_stream = self._seat_stream if is_closed else self._try_move
            if sum(move_stream(stream, saving - MOVE_GAIN) for stream in leaving) and not is_closed:
                break
            if leaving:
                yield
        yield

    def schedule(self, now: float) -> Iterator[None]:
        """Bring every stream's placement up to date."""
        self._schedule_time = now
        streams = [stream for streams in self._streams.values() for stream in streams.values()]
        yield from self._seat_waiting_streams(streams)
        lost_lanes = [
            lane for index in sorted(self._stale_homes) for lane in self._bands[index].list_lost_lanes()
        ]
        # A link report during this call marks its bands for the next one.
        stale_homes, self._stale_homes = self._stale_homes, set()
        for lane in lost_lanes:
            for stream in [item for item in lane.streams if item.next_lane is None]:
                self._seat_stream(stream, np.inf, RECOVERY_COST_PER_S)
                yield
        yield from self._move_delayed_streams(streams)
        route_delays = {station: self.view.get_route_delays(station) for station in self._streams}
        for stream in streams:
            if stream.next_lane:
                self._finish_move(stream)
            elif self._has_unusable_seat(stream, route_delays[stream.station]):
                self._seat_stream(stream, np.inf)
                yield
        stale_groups, self._stale_groups = self._stale_groups, set()
        for index in sorted(stale_homes | stale_groups):
            band = self._bands[index]
            if index in stale_homes:
                band.update_homes()
            band.update_groups()
            for lane in band.lanes:
                for stream in lane.streams:
                    self._update_holders(stream)
            self._detoured_lanes[index] = band.list_detoured_lanes()
            self._blocked_streams.update(band.list_blocked_streams())
            yield
        streams = [stream for stream in streams if stream.lane]
        yield from self._update_workers(streams, now)
        position_s = self._position_s / max(self._workers.idle_board_count, 1.0)
        backlog_s = position_s * sum(stream.requirements.prefill_count for stream in streams)
        self._update_price(backlog_s, now)
        slowdown = get_host_slowdown([self._lateness_by_station[stream.station] for stream in streams])
        prompt_limit = max(self.view.members.size / BOARDS_PER_PROMPT, MIN_PROMPT_LIMIT) / slowdown
        prompts = [stream.requirements for stream in streams if stream.requirements.prefill_count]
        self._backlogged_scopes = find_backlogged_scopes(prompts, position_s * slowdown, prompt_limit)
        # Every station may take all the seats that it is offered, before the next call sees its prompts.
        share = math.ceil((prompt_limit - len(prompts)) / len(self._context.nodes.stations))
        free_count = 0 if self._is_full else self._count_free_seats(len(streams))
        self.free_seat_count = min(free_count, max(share, 1))
        seat_share = 1 - free_count / max(free_count + len(streams), 1)
        self._load = max(seat_share, backlog_s * slowdown / MAX_BACKLOG_S, len(prompts) / prompt_limit)

    def create_message(self, station: int, placements: dict[int, Placement]) -> Placements:
        scopes = self._backlogged_scopes
        seat_count = 0 if scopes is None or station in self._full_stations else self.free_seat_count
        is_full = self._is_full and scopes is not None
        scopes = tuple(sorted(self._resuming_scopes.union(scopes or ())))
        return Placements(placements, seat_count, scopes, self.view.get_lost(), is_full, self._load)

    def get_placements(self, station: int) -> dict[int, Placement]:
        """Return those that differ from what the station last said that it has."""
        streams = self._streams.get(station, {})
        return {
            key: stream.placement
            for key, stream in streams.items()
            if stream.placement and stream.placement != stream.requirements.placement
        }

    def _can_serve(self, band: int, model: str) -> bool:
        return band not in self._closed_bands and self._plans[band].model == model

    def _list_closed_bands(self, model: str) -> list[int]:
        return [band for band in self._plans if not self._can_serve(band, model)]

    def _adopt_stream(self, station: int, requirements: StreamRequirements) -> ScheduledStream:
        """Continue with the lane and the workers that an earlier scheduler chose, if the lane has a seat."""
        stream, placement = ScheduledStream(station, requirements), requirements.placement
        if placement is None or not all(
            key in self.view.coordinates for keys in placement.lane.groups + placement.workers for key in keys
        ):
            return stream
        stream.workers, stream.job_number = placement.workers, placement.job_number
        stream.prefill_deadline = placement.prefill_deadline
        self._set_holders(stream, set(chain(*placement.holders)))
        band = self._bands[placement.lane.band]
        lane = next((lane for lane in band.lanes if lane.lane_id == placement.lane.lane_id), None)
        if lane is None:
            columns = [self.view.coordinates[group[0]][2] for group in placement.lane.groups]
            spans = [
                (first, first + len(group))
                for first, group in zip(columns, placement.lane.groups, strict=True)
            ]
            lane = ScheduledLane(placement.lane.lane_id, placement.lane.band, columns[0], spans)
            band.lanes = sorted([*band.lanes, lane], key=lambda lane: lane.home)
        if len(lane.streams) < self._ring_count:
            stream.lane = lane
            lane.streams.append(stream)
            self._stale_homes.add(lane.band)
        return stream

    def _seat_waiting_streams(self, streams: list[ScheduledStream]) -> Iterator[None]:
        seated = [stream.requirements for stream in streams if stream.lane]
        seat_counts = Counter(item.scope for item in seated)
        rebuild_counts = Counter(
            item.scope for item in seated if item.is_resume and item.ready_holders is None
        )
        resuming_scopes, full_stations = set(), set()
        shares: dict[ScheduledStream, float] = {}
        waiting = (stream for stream in streams if stream.lane is None)
        for stream in sorted(waiting, key=lambda item: not item.requirements.is_resume):
            shares[stream] = seat_counts[stream.requirements.scope] / stream.requirements.weight
            seat_counts[stream.requirements.scope] += 1
        for stream in sorted(shares, key=shares.__getitem__):
            if not _may_start(stream.requirements, rebuild_counts, len(seated)):
                resuming_scopes.add(stream.requirements.scope)
                continue
            self._budget.release_earlier_generations(stream.requirements)
            if self._seat_stream(stream, np.inf):
                rebuild_counts[stream.requirements.scope] += stream.requirements.is_resume
            else:
                full_stations.add(stream.station)
            yield
        self._resuming_scopes, self._full_stations = resuming_scopes, full_stations
        self._is_full = any(
            np.isfinite(self.view.get_route_delays(station)[self.view.get_usable()]).all()
            for station in full_stations
        )

    def _move_delayed_streams(self, streams: list[ScheduledStream]) -> Iterator[None]:
        """Move streams off detours and blocked seats, those with the fewest rows first."""
        moving_count = sum(bool(stream.next_lane) or stream.is_reseated for stream in streams)
        self._move_quota = max(MIN_MOVE_LIMIT, int(MOVING_SHARE * len(streams))) - moving_count
        detoured_lanes = set(chain(*self._detoured_lanes.values()))
        for stream in sorted(streams, key=lambda item: item.requirements.context_length):
            if self._move_quota <= 0:
                break
            if stream.lane in detoured_lanes and stream.next_lane is None:
                self._try_move(stream, np.inf)
                yield
            elif stream in self._blocked_streams and (
                stream.next_lane or stream.requirements.ready_holders is None
            ):
                self._try_move(stream, BLOCKED_SEAT_COST)
                yield
        self._detoured_lanes.clear()
        self._blocked_streams.clear()

    def _try_move(self, stream: ScheduledStream, max_cost: float) -> bool:
        if not self._has_time_to_move(stream):
            return False
        self._move_quota -= 1
        has_moved = self._move_quota >= 0 and self._seat_stream(stream, max_cost)
        stream.is_reseated |= has_moved and not stream.requirements.prefill_count
        return has_moved

    def _has_time_to_move(self, stream: ScheduledStream) -> bool:
        """A stream that does not decode loses its seat's rows, and makes no progress by copying them again.

        That copy must not outlast its prefill by more than a wait for vacancy would. Otherwise it starts on
        its seat, and then moves as it decodes.
        """
        requirements = stream.requirements
        if requirements.ready_holders is not None:
            return True
        prefill_s = stream.prefill_end_time - self._schedule_time if requirements.prefill_count else 0.0
        copy_s = self._position_copy_s * (requirements.context_length - requirements.prefill_count)
        return not stream.is_reseated and copy_s <= prefill_s + VACANCY_TIMEOUT_S

    def _seat_stream(self, stream: ScheduledStream, max_cost: float, delay_cost: float = 0.0) -> bool:
        """Give the stream its cheapest seat, as its lane or its next one, if that costs under max_cost."""
        requirements = stream.requirements
        costs = STATION_COST_PER_S * self.view.get_route_delays(stream.station)
        is_leaving = self.view.get_route_delays(stream.station, PLANNING_HORIZON_S) == np.inf
        costs += STATION_COST_PER_S * NO_ROUTE_DELAY_S / 2 * is_leaving
        anchor = (
            stream.lane.message.groups[0][0] if stream.lane and stream.lane.message else requirements.anchor
        )
        if anchor in self.view.coordinates:
            row_count = requirements.context_length - requirements.prefill_count
            delay_cost += COPY_COST_PER_ROW_S * row_count
            costs += delay_cost * np.minimum(self.view.get_route_delays(anchor), 1.0)
        costs[~self._budget.find_room(requirements)] = np.inf
        column_costs = costs[self.view.members].max(axis=1)
        column_costs = np.maximum(column_costs[:, :-1], column_costs[:, 1:])
        bands = [band for band in range(len(self._bands)) if self._can_serve(band, requirements.model)]
        # In a small shell, every band can have a ring over a pole. Its pairs then exchange over detours.
        may_detour = stream.lane is None and all(
            self.view.get_planning_delays(band).min() == np.inf for band in bands
        )
        (cost, index, home), band = min(
            ((self._bands[band].find_seat(stream, column_costs[band], may_detour), band) for band in bands),
            default=((np.inf, 0, 0), 0),
        )
        if not cost < max_cost:
            return False
        lanes = self._bands[band].lanes
        if home != ANY_HOME:
            lanes.insert(
                index,
                ScheduledLane(
                    self._random.getrandbits(31), band, home, [(home, home + 2)] * self._ring_count
                ),
            )
        lane = lanes[index]
        lane.streams.append(stream)
        if stream.lane and requirements.ready_holders is not None:
            previous, stream.next_lane = stream.next_lane, lane
        else:
            self._leave_lane(stream, stream.next_lane)
            previous, stream.lane, stream.next_lane = stream.lane, lane, None
        self._leave_lane(stream, previous)
        # The next search must see this seat's memory, although the groups are chosen only later.
        pairs = self.view.members[band, :, lane.home : lane.home + 2]
        self._budget.set_holders(requirements, stream.holders.union(pairs.ravel().tolist()))
        self._bands[band].update_homes()
        self._stale_groups.add(band)
        return True

    def _has_unusable_seat(self, stream: ScheduledStream, route_delays: FloatArray) -> bool:
        """A lost plane parts the shell, and a station's links pass from one part to the other."""
        if not (stream.lane and stream.lane.message) or stream.requirements.ready_holders is not None:
            return False
        members = list(chain(*stream.lane.message.groups))
        is_unreachable = route_delays[members].min() == np.inf
        return bool(is_unreachable) or not set(members).isdisjoint(stream.requirements.full_satellites)

    def _finish_move(self, stream: ScheduledStream) -> None:
        lane, ready_holders = stream.next_lane, stream.requirements.ready_holders
        assert lane is not None and stream.lane is not None
        band = stream.lane.band
        if (
            ready_holders is None
            and band not in self._closed_bands
            and self._bands[band].has_linked_pairs(stream.lane)
        ):
            # The run has restarted, and its rows are nearer to the present lane.
            self._leave_lane(stream, lane)
            stream.next_lane = None
            self._stale_groups.add(band)
            return
        members = {member for group in lane.message.groups for member in group} if lane.message else None
        if ready_holders is None or (members and lane.is_vacant and members.issubset(ready_holders)):
            self._leave_lane(stream, stream.lane)
            stream.lane, stream.next_lane = lane, None
            self._stale_groups.add(lane.band)

    def _leave_lane(self, stream: ScheduledStream, lane: ScheduledLane | None) -> None:
        if lane is not None:
            lane.streams.remove(stream)
            if not lane.streams:
                self._bands[lane.band].lanes.remove(lane)
            self._stale_groups.add(lane.band)

    def _update_holders(self, stream: ScheduledStream) -> None:
        """Members always hold the rows, and a mirror does while it has the memory."""
        holders, is_usable = set(), self.view.get_usable()
        for lane in filter(None, (stream.lane, stream.next_lane)):
            member_count = sum(end - first for first, end in lane.spans)
            for index, satellite in enumerate(self._bands[lane.band].list_window(lane)):
                if index < member_count or (
                    is_usable[satellite] and self._budget.can_mirror(stream.requirements, satellite)
                ):
                    holders.add(satellite)
        self._set_holders(stream, holders)
        self._update_placement(stream)

    def _set_holders(self, stream: ScheduledStream, holders: set[int]) -> None:
        stream.holders = holders
        self._budget.set_holders(stream.requirements, holders)

    def _update_placement(self, stream: ScheduledStream) -> None:
        if stream.lane and stream.lane.message:
            holders: list[list[int]] = [[] for _ in range(self._ring_count)]
            for satellite in sorted(stream.holders):
                holders[self.view.coordinates[satellite][1]].append(satellite)
            stream.placement = Placement(
                stream.lane.message,
                tuple(map(tuple, holders)),
                stream.workers,
                stream.job_number,
                stream.lane.is_vacant,
                stream.prefill_deadline,
                has_detour=stream.lane.has_detour,
            )

    def _reset_timetable(self, streams: list[ScheduledStream], now: float) -> None:
        """A stream needs its lane's boards from the end of its prefill.

        A resume needs them only once it decodes. Resumes arrive together, and their seats would crowd their
        workers onto the few boards outside all lanes.
        """
        satellites: list[int] = []
        start_times: list[float] = []
        for stream in streams:
            if stream.requirements.is_resume and stream.requirements.prefill_count:
                continue
            start_s = stream.prefill_end_time - now if stream.requirements.prefill_count else 0.0
            for group in stream.placement.lane.groups if stream.placement else ():
                satellites += group
                start_times += [start_s] * len(group)
        self._workers.reset_timetable(satellites, start_times)

    def _update_workers(self, streams: list[ScheduledStream], now: float) -> Iterator[None]:
        for stream in streams:
            requirements = stream.requirements
            # A job stays open while the lane copies its rows, and may still lose a worker.
            has_job = requirements.prefill_count or requirements.finished_counts
            if stream.workers and not (has_job and requirements.job_number == stream.job_number):
                stream.workers = ()
                self._update_placement(stream)
        jobs = _list_jobs(streams)
        is_review = now >= self._worker_review_time + WORKER_REVIEW_INTERVAL_S
        if is_review:
            self._worker_review_time = now
        elif all(stream.workers for stream in jobs):
            return
        self._reset_timetable(streams, now)
        queue = PrefillQueue(
            ((stream.requirements, stream.prefill_deadline) for stream in jobs if stream.workers),
            self._context.scenario.service.context_limit,
        )
        for stream in jobs:
            if not stream.workers:
                stream.job_number, stream.prefill_start_time = stream.requirements.job_number, now
                stream.prefill_deadline = queue.add_job(stream.requirements, now)
        for stream in sorted(jobs, key=lambda item: item.prefill_deadline - item.prefill_start_time):
            assert stream.placement is not None
            # The workers must reach the members. A partition can separate a mirror from them.
            origin = stream.placement.lane.groups[0][0]
            stream.workers, remaining_s = self._workers.place_job(
                stream.requirements, origin, stream.workers, is_review
            )
            self._budget.add_workers(stream.requirements, stream.workers)
            stream.prefill_end_time = now + remaining_s
            self._update_placement(stream)
            yield

    def _update_price(self, backlog_s: float, now: float) -> None:
        """An idle board is worth more the longer the idle boards need for the admitted prompts."""
        price = self._context.scenario.service.spare_price * backlog_s / PRICED_BACKLOG_S
        weight, self._price_time = 1 - math.exp((self._price_time - now) / PRICE_SMOOTHING_S), now
        self._pricings["board_price"] += weight * (price - self._pricings["board_price"])

    def _count_free_seats(self, stream_count: int) -> int:
        link_count = int((self.view.link_ends_s > 0).sum())
        return max((link_count + len(self._bands)) // 2 * self._ring_count - stream_count, 1)


def _may_start(requirements: StreamRequirements, rebuild_counts: Counter[str], stream_count: int) -> bool:
    """Return whether the recovery limit lets the stream start. rebuild_counts is by scope."""
    limit = max(MIN_RECOVERY_LIMIT, RECOVERING_SHARE * stream_count)
    limit *= 1 if rebuild_counts[requirements.scope] else 2
    return not requirements.is_resume or rebuild_counts.total() < limit


def _list_jobs(streams: list[ScheduledStream]) -> list[ScheduledStream]:
    """Return the streams that have or get workers. Seated streams lose their rows together in a partition."""
    jobs = {stream for stream in streams if stream.workers}
    rebuild_counts = Counter(stream.requirements.scope for stream in jobs if stream.requirements.is_resume)
    waiting = (stream for stream in streams if stream.requirements.prefill_count and not stream.workers)
    for stream in sorted(waiting, key=lambda item: item.requirements.prefill_count):
        if _may_start(stream.requirements, rebuild_counts, len(streams)):
            jobs.add(stream)
            rebuild_counts[stream.requirements.scope] += stream.requirements.is_resume
    return [stream for stream in streams if stream in jobs]


def get_row_limit(context: NodeContext, plan: LanePlan) -> int:
    """Return the number of positions whose rows fit a member's KV memory."""
    return context.costs.kv_capacity_bytes // (count_member_layers(plan) * context.costs.kv_row_bytes)
