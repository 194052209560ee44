"""Assigns streams to the slots of lanes, and keeps each lane's groups and each stream's holders current."""

import math
from collections.abc import Container, Iterable, Iterator, Sequence
from dataclasses import replace
from itertools import chain
from random import Random

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.step_times import TYPICAL_CONTEXT_LENGTH
from orbitmesh.protocol.scheduler_messages import Placement, StreamRequirements
from orbitmesh.protocol.tiers import PRIORITY_TIER
from orbitmesh.station.bands.scheduler.band_lanes import BandLanes
from orbitmesh.station.bands.scheduler.cached_rows import (
    COPY_WAIT_COST_PER_S,
    HIDDEN_COPY_S,
    estimate_copy_times,
)
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.fleet_view import PLANNING_HORIZON_S
from orbitmesh.station.bands.scheduler.lane_search import ANY_BASE_INDEX, PRICING_DTYPE
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledLane, ScheduledStream

STATION_COST_PER_S = 3.0
"""The cost of the route delay between a lane and its station. A long route has more changing detours."""
NO_ROUTE_DELAY_S = 1e4
"""A slot that the station will soon lose costs as much as half this delay, which is more than any other."""
COPY_COST_PER_ROW_S = 0.012
"""The cost of copying one position's rows over one second of route delay."""
DETOUR_COST_PER_S = 1000.0
"""The cost of the route delay from a lane on a detour. Each pair's link on the way slows the copy of the
rows, during which every token is late (journal/token-tail.md)."""
PRICED_BACKLOG_S = 0.1
"""The prefill backlog at which an idle board costs service.spare_price."""
PRICE_SMOOTHING_S = 10.0


class LaneAllocator:
    def __init__(self, cell: Cell, random: Random, now: float) -> None:
        context = cell.context
        assert context.group_model is not None
        model, service = context.group_model, context.scenario.service
        self._cell, self._view, self._budget = cell, cell.view, cell.budget
        self._random = random
        axes = (model.delays[0], model.delays[1] - model.delays[0], model.context_step)
        times = (context.model.shape.layer_count, model.get_fixed_time(), model.get_typical_token_time())
        self._pricings = np.array([(*times, *axes, 0.0, service.mirror_count)], PRICING_DTYPE)
        self._price_time = now
        self.bands = [
            BandLanes(band, cell.view, model, self._pricings, cell.budget) for band in range(len(cell.plans))
        ]
        self._stale_bands: set[int] = set()
        """The bands whose lanes may need other base indexes."""
        self._stale_groups: set[int] = set()
        """The bands whose lanes may need other groups."""

    def invalidate_bands(self, bands: Iterable[int]) -> None:
        self._stale_bands.update(bands)

    def invalidate_groups(self, bands: Iterable[int]) -> None:
        self._stale_groups.update(bands)

    def take_stale_bands(self) -> set[int]:
        """Return the bands that were invalidated since the last call."""
        bands, self._stale_bands = self._stale_bands, set()
        return bands

    def update_bands(self, stale_bands: set[int]) -> Iterator[BandLanes]:
        """Update and yield stale_bands, and those with stale groups, with their streams' placements."""
        stale_groups, self._stale_groups = self._stale_groups, set()
        for index in sorted(stale_bands | stale_groups):
            band = self.bands[index]
            if index in stale_bands:
                band.update_base_indexes()
            band.update_groups()
            for lane in band.lanes:
                for stream in lane.streams:
                    self._update_holders(stream)
            yield band

    def adopt_stream(self, stream: ScheduledStream, placement: Placement) -> None:
        """Continue with the lane that an earlier scheduler or a failover chose, if it has a free slot."""
        stream.failover_count = placement.failover_count
        is_known = placement.replica and self._cell.has_satellites(placement.replica.groups)
        stream.replica = placement.replica if is_known else None
        self._set_holders(stream, set(chain(*placement.holders)))
        band = self.bands[self._view.bands.index(placement.lane.band)]
        lane = next((lane for lane in band.lanes if lane.lane_id == placement.lane.lane_id), None)
        if lane is None:
            columns = [self._view.coordinates[group[0]][2] for group in placement.lane.groups]
            spans = [
                (first, first + len(group))
                for first, group in zip(columns, placement.lane.groups, strict=True)
            ]
            lane = ScheduledLane(placement.lane.lane_id, band.index, columns[0], spans)
            if placement.is_failover:
                lane.message, lane.has_detour, lane.is_failover = placement.lane, True, True
            else:
                band.lanes = sorted([*band.lanes, lane], key=lambda lane: lane.base_index)
        if len(lane.streams) < self._cell.ring_count:
            stream.lane = lane
            lane.streams.append(stream)
            self._stale_bands.add(lane.band)
        stream.update_placement(self._view)

    def transfer_slot(self, predecessor: ScheduledStream, stream: ScheduledStream) -> None:
        """Give stream the slot and the replica of its earlier generation, and remove that."""
        assert predecessor.lane is not None
        stream.lane, stream.replica = predecessor.lane, predecessor.replica
        stream.lane.streams.append(stream)
        self.remove_stream(predecessor)

    def remove_stream(self, stream: ScheduledStream) -> None:
        for lane in (stream.lane, stream.next_lane):
            self._leave_lane(stream, lane)
        stream.lane = stream.next_lane = stream.placement = None

    def has_free_slot(self) -> bool:
        """Return whether an open band has a slot for a short stream of the default tier."""
        probe = ScheduledStream(-1, StreamRequirements(-1, 1, 1, 1, 0, -1, False, None, None, ""))
        bands = [band for band in range(len(self.bands)) if not self._cell.is_closed(band)]
        costs, may_detour = np.zeros(self._view.link_ends_s.shape[1]), self._must_detour(bands)
        return not self._are_free_slots_reserved(probe) and any(
            self.bands[band].find_slot(probe, costs, may_detour)[0] < np.inf for band in bands
        )

    def has_slot(self, stream: ScheduledStream, victims: Sequence[ScheduledStream]) -> bool:
        """Return whether a stream without a lane would find a slot that victims leave in their bands.

        Without victims, all bands count. The victims' rows stay in the budget.
        """
        if not victims and self._are_free_slots_reserved(stream):
            return False
        bands = {lane.band for victim in victims for lane in (victim.lane, victim.next_lane) if lane}
        lanes = {band: self.bands[band].lanes for band in bands}
        for band in bands:
            remaining = ([item for item in lane.streams if item not in victims] for lane in lanes[band])
            self.bands[band].lanes = [
                replace(lane, streams=streams)
                for lane, streams in zip(lanes[band], remaining, strict=True)
                if streams
            ]
        (cost, _, _), _ = self._find_slot(stream, 0.0, bands or None)
        for band in bands:
            self.bands[band].lanes = lanes[band]
        return cost < np.inf

    def assign_lane(
        self, stream: ScheduledStream, max_cost: float, delay_cost: float = 0.0, has_victims: bool = False
    ) -> bool:
        """Give the stream its cheapest slot, as its lane or its next one, if that costs under max_cost.

        delay_cost is added for each second of route delay from the stream's rows. A stream that has_victims
        adds none to the cell, and so may take a reserved slot.
        """
        requirements = stream.requirements
        if stream.lane is None and not has_victims and self._are_free_slots_reserved(stream):
            return False
        if stream.lane is None and not requirements.is_resume:
            others = (
                item.requirements for band in self.bands for lane in band.lanes for item in lane.streams
            )
            stream.copy_times = estimate_copy_times(
                self._cell.context, self._cell.plans[0], requirements, others
            )
        if stream.lane and stream.lane.has_detour and not stream.lane.is_failover:
            delay_cost += DETOUR_COST_PER_S * (requirements.ready_holders is not None)
        (cost, index, base_index), band = self._find_slot(stream, delay_cost)
        if not cost < max_cost:
            return False
        lanes = self.bands[band].lanes
        if base_index != ANY_BASE_INDEX:
            lanes.insert(
                index,
                ScheduledLane(
                    self._random.getrandbits(31),
                    band,
                    base_index,
                    [(base_index, base_index + 2)] * self._cell.ring_count,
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
        # The next search must see this slot's memory, although the groups are chosen only later.
        pairs = self._view.members[band, :, lane.base_index : lane.base_index + 2]
        self._budget.set_holders(requirements, stream.holders.union(pairs.ravel().tolist()))
        self.bands[band].update_base_indexes()
        self._stale_groups.add(band)
        return True

    def require_lane(self, stream: ScheduledStream, delay_cost: float = 0.0) -> bool:
        """Call assign_lane at any cost. If that fails, the stream's station may try another cell."""
        has_lane = self.assign_lane(stream, np.inf, delay_cost)
        stream.is_stranded = not (has_lane or self._view.is_whole_shell)
        return has_lane

    def complete_move(self, stream: ScheduledStream) -> None:
        assert stream.next_lane is not None
        self._leave_lane(stream, stream.lane)
        stream.lane, stream.next_lane = stream.next_lane, None
        self._stale_groups.add(stream.lane.band)

    def cancel_move(self, stream: ScheduledStream) -> None:
        assert stream.lane is not None
        self._leave_lane(stream, stream.next_lane)
        stream.next_lane = None
        self._stale_groups.add(stream.lane.band)
        if stream.lane.is_failover:
            self._update_holders(stream)

    def update_reference_time(self, context_lengths: list[int]) -> None:
        """Price tokens against the lowest decile of the contexts, if that is twice the typical length.

        A prefix that most streams share slows them all. Against a fixed time, each would be worth a third
        member and many moves, and prefill would get no boards.
        """
        model, lengths = self._cell.context.group_model, sorted(context_lengths) or [0]
        assert model is not None
        length = lengths[len(lengths) // 10]
        length = length if length >= 2 * TYPICAL_CONTEXT_LENGTH else TYPICAL_CONTEXT_LENGTH
        self._pricings["reference_s"] = model.get_typical_token_time(context_length=length)

    def update_idle_board_cost(self, backlog_s: float, now: float) -> None:
        """An idle board is worth more the longer the idle boards need for the admitted prompts."""
        price = self._cell.context.scenario.service.spare_price * backlog_s / PRICED_BACKLOG_S
        weight, self._price_time = 1 - math.exp((self._price_time - now) / PRICE_SMOOTHING_S), now
        self._pricings["board_price"] += weight * (price - self._pricings["board_price"])

    def count_slots(self) -> int:
        """Return the stream slots, used or free, that the scheduled links allow."""
        is_scheduled = np.pad(self._view.link_ends_s > 0, ((0, 0), (1, 1)))
        firsts, ends = np.flatnonzero(np.diff(is_scheduled.ravel())).reshape(-1, 2).T
        return int(((ends - firsts + 1) // 2).sum()) * self._cell.ring_count

    def _find_slot(
        self, stream: ScheduledStream, delay_cost: float, allowed_bands: Container[int] | None = None
    ) -> tuple[tuple[float, int, int], int]:
        """Return the cheapest result of BandLanes.find_slot, and its band."""
        column_costs, model = self._get_column_costs(stream, delay_cost), stream.requirements.model
        bands = [band for band in range(len(self.bands)) if self._cell.can_serve(band, model)]
        may_detour = stream.lane is None and self._must_detour(bands)
        return min(
            (
                (self.bands[band].find_slot(stream, column_costs[band], may_detour), band)
                for band in bands
                if allowed_bands is None or band in allowed_bands
            ),
            default=((np.inf, 0, 0), 0),
        )

    def _must_detour(self, bands: list[int]) -> bool:
        """In a small shell, every band can have a ring over a pole. Its pairs then exchange over detours."""
        return all(self._view.get_planning_delays(band).min() == np.inf for band in bands)

    def _are_free_slots_reserved(self, stream: ScheduledStream) -> bool:
        """Return whether the streams whose links have ended need every free slot, and precede stream.

        They would otherwise stay on the polar satellites, which are the only spares of a full cell.
        """
        if stream.requirements.tier == PRIORITY_TIER:
            return False
        stream_count = sum(len(lane.streams) for band in self.bands for lane in band.lanes)
        return stream_count >= self.count_slots() and self._view.link_ends_s.max() > PLANNING_HORIZON_S

    def _get_column_costs(self, stream: ScheduledStream, delay_cost: float) -> FloatArray:
        """Return [band, base index]: the cost of the routes to the station and to the stream's rows."""
        requirements = stream.requirements
        costs = STATION_COST_PER_S * self._view.get_route_delays(stream.station)
        is_leaving = self._view.get_route_delays(stream.station, PLANNING_HORIZON_S) == np.inf
        costs += STATION_COST_PER_S * NO_ROUTE_DELAY_S / 2 * is_leaving
        anchor = (
            stream.lane.message.groups[0][0] if stream.lane and stream.lane.message else requirements.anchor
        )
        if anchor in self._view.coordinates:
            row_count = requirements.count_copied_rows(requirements.prefill_count)
            delay_costs = delay_cost + COPY_COST_PER_ROW_S * row_count * stream.get_missing_shares()
            costs += delay_costs * np.minimum(self._view.get_route_delays(anchor), 1.0)
        if stream.copy_times is not None:
            costs += COPY_WAIT_COST_PER_S * np.maximum(stream.copy_times - HIDDEN_COPY_S, 0)
        costs[~self._budget.find_room(requirements)] = np.inf
        column_costs = costs[self._view.members].max(axis=1)
        return np.asarray(np.maximum(column_costs[:, :-1], column_costs[:, 1:]))

    def _leave_lane(self, stream: ScheduledStream, lane: ScheduledLane | None) -> None:
        if lane is not None:
            lane.streams.remove(stream)
            if not (lane.streams or lane.is_failover):
                self.bands[lane.band].lanes.remove(lane)
            self._stale_groups.add(lane.band)

    def _update_holders(self, stream: ScheduledStream) -> None:
        """Members always hold the rows, and a mirror does while it has the memory."""
        holders, is_usable = set(), self._view.get_usable()
        for lane in filter(None, (stream.lane, stream.next_lane)):
            member_count = sum(end - first for first, end in lane.spans)
            for index, satellite in enumerate(self.bands[lane.band].list_window(lane)):
                if index < member_count or (
                    not lane.is_failover
                    and is_usable[satellite]
                    and self._budget.can_mirror(stream.requirements, satellite)
                ):
                    holders.add(satellite)
        self._set_holders(stream, holders)
        stream.update_placement(self._view)

    def _set_holders(self, stream: ScheduledStream, holders: set[int]) -> None:
        if holders != stream.holders:
            stream.holders, stream.ring_holders = holders, ()
        self._budget.set_holders(stream.requirements, holders)
