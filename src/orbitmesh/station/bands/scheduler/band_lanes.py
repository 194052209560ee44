"""The lanes of one band: their order, their base indexes, and their groups under the present failures."""

from itertools import chain, islice, pairwise, takewhile

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.bands.group_model import GroupModel
from orbitmesh.protocol.decode_messages import Group, Lane
from orbitmesh.protocol.tiers import is_prefill_urgent
from orbitmesh.protocol.timeouts import GAP_TIMEOUT_S
from orbitmesh.satellite.kv.row_transfer import IDLE_TIMEOUT_S
from orbitmesh.station.bands.scheduler import lane_search
from orbitmesh.station.bands.scheduler.cached_rows import COPY_WAIT_COST_PER_S, HIDDEN_COPY_S
from orbitmesh.station.bands.scheduler.fleet_view import FleetView
from orbitmesh.station.bands.scheduler.flex_costs import get_tier_costs, get_weight
from orbitmesh.station.bands.scheduler.lane_search import ANY_BASE_INDEX, LANE_DTYPE, Records
from orbitmesh.station.bands.scheduler.row_budget import RowBudget
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledLane, ScheduledStream

BLOCKED_SLOT_COST = 100.0
"""For a stream whose slot is due, the cost of a slot with a failed link or on the boards of another lane."""
VACANCY_TIMEOUT_S = 3.0
"""After this time, a stream shares its lane's boards with the lane that has not vacated them."""
LINK_TIME_BUDGET_S = 2 / 3 * IDLE_TIMEOUT_S
"""A copy of rows yields to tokens, and may wait for one layer of each stream in its band."""


class BandLanes:
    def __init__(
        self, band: int, view: FleetView, model: GroupModel, pricings: Records, budget: RowBudget
    ) -> None:
        self.lanes: list[ScheduledLane] = []
        """In the order of their columns."""
        self.index = band
        self._view = view
        self._model = model
        self._budget = budget
        self._pricings = pricings
        self._members = view.members[band]
        self._rings: list[list[int]] = self._members.tolist()
        self._flat_indexes = {key: index for index, key in enumerate(chain(*self._rings))}
        self._neighborhoods: dict[int, list[int]] = {}
        self._neighborhood_inputs = b""
        """The usable members, for which _neighborhoods is valid."""
        self._mirror_count = int(pricings["mirror_count"][0])
        self._stream_limit = get_stream_limit(model)
        self._revision = 0
        self._was_failed = np.zeros_like(view.get_live_delays(band), bool)
        """[ring, link], at the last update of the groups."""

    def find_slot(
        self, stream: ScheduledStream, column_costs: FloatArray, may_detour: bool
    ) -> tuple[float, int, int]:
        """Return the least added cost, the lane's index, and a new lane's base index or else ANY_BASE_INDEX.

        With may_detour, a base index needs no scheduled link.
        """
        if len({other for lane in self.lanes for other in lane.streams} - {stream}) >= self._stream_limit:
            return np.inf, 0, ANY_BASE_INDEX
        context, remaining_s = stream.describe_load(self._pricings["reference_s"][0])
        streams = np.array(
            [(context, 1, remaining_s, ANY_BASE_INDEX, False, 0.0, get_weight(stream))], LANE_DTYPE
        )
        ring_count = len(self._members)
        slot_counts = [0 if stream in lane.streams else ring_count - len(lane.streams) for lane in self.lanes]
        delays = np.minimum(self._view.get_planning_delays(self.index), self._model.delays[-1])
        column_costs = column_costs + get_tier_costs(stream, self.lanes, self._model.delays[-1] - delays)
        if _is_slot_due(stream):
            column_costs = column_costs + BLOCKED_SLOT_COST * self._find_blocked_base_indexes(slot_counts)
        if stream.lane and stream.lane.has_detour:
            # A move restarts a pass on a detour, so moves from one detour to another would never finish it.
            has_failed_link = self._view.get_live_delays(self.index).max(axis=0) == np.inf
            for lane in self.lanes:
                has_failed_link[lane.base_index] = lane.has_detour
            column_costs = np.where(has_failed_link, np.inf, column_costs)
        arguments = self._get_planning_arguments(self._model.delays[-1] if may_detour else np.inf)
        return lane_search.find_slot(*arguments, streams, np.array(slot_counts, np.int64), column_costs)

    def update_base_indexes(self) -> None:
        base_indexes, savings = lane_search.choose_base_indexes(*self._get_planning_arguments())
        for lane, base_index, saving in zip(self.lanes, base_indexes.tolist(), savings.tolist(), strict=True):
            lane.base_index, lane.saving = base_index, saving

    def update_groups(self) -> None:
        """A lane that does not decode yet gives way to those that do."""
        self._update_revision()
        has_rows = {lane: self._find_rows(lane) for lane in self.lanes}
        self._choose_groups(self.lanes, has_rows)
        overlaps = {lane for pair in pairwise(self.lanes) if _is_overlapping(*pair) for lane in pair}
        for lane in self.lanes:
            lane.is_vacant = lane not in overlaps or bool(lane.list_decoding_streams())
        lanes = [lane for lane in self.lanes if lane.is_vacant]
        if len(lanes) < len(self.lanes):
            self._choose_groups(lanes, has_rows)
        delays, lost = self._view.get_live_delays(self.index).tolist(), self._view.get_lost()
        for lane in self.lanes:
            lane.has_detour = _has_detour(lane, delays) and all(map(lost.isdisjoint, self._list_groups(lane)))
        fallbacks = [self._list_fallbacks(ring, has_rows) for ring in range(len(self._members))]
        scheduled_delays = self._view.get_scheduled_delays(self.index).tolist()
        for lane in self.lanes:
            message = self._describe_lane(lane, [starts[lane] for starts in fallbacks], scheduled_delays)
            if message != lane.message:  # Placements with the same object compare faster.
                lane.message = message

    def list_detoured_lanes(self) -> list[ScheduledLane]:
        """Return the decoding lanes for which update_groups has found no working link in some ring."""
        delays = self._view.get_live_delays(self.index).tolist()
        return [lane for lane in self.lanes if _has_detour(lane, delays) and lane.list_decoding_streams()]

    def list_blocked_streams(self) -> list[ScheduledStream]:
        """Return the streams whose slot is due, and that cannot start on the lane that they wait for."""
        delays = self._view.get_live_delays(self.index).tolist()
        return [
            stream
            for lane in self.lanes
            if not lane.is_vacant or _has_detour(lane, delays)
            for stream in lane.streams
            if _is_slot_due(stream)
            and (stream.next_lane is lane or stream.requirements.ready_holders is None)
        ]

    def list_lost_lanes(self) -> list[ScheduledLane]:
        """Return the lanes that lack a pair of working satellites in some ring of their window."""
        is_usable = self._view.get_usable()[self._members]
        has_pair, reach = is_usable[:, :-1] & is_usable[:, 1:], self._mirror_count
        return [
            lane
            for lane in self.lanes
            if not has_pair[:, max(lane.base_index - reach, 0) : lane.base_index + reach + 1]
            .any(axis=1)
            .all()
        ]

    def has_linked_pairs(self, lane: ScheduledLane) -> bool:
        """Return whether each ring has a working link in the lane's window."""
        first, end = max(lane.base_index - self._mirror_count, 0), lane.base_index + self._mirror_count + 1
        return bool((self._view.get_live_delays(self.index)[:, first:end] < np.inf).any(axis=1).all())

    def list_window(self, lane: ScheduledLane) -> list[int]:
        """Return the lane's members, then its base pair and the nearest usable satellites on each side."""
        is_usable = self._view.get_usable()[self._members]
        if (inputs := is_usable.tobytes()) != self._neighborhood_inputs:
            self._neighborhoods, self._neighborhood_inputs = {}, inputs
        if lane.base_index not in self._neighborhoods:
            self._neighborhoods[lane.base_index] = self._list_neighborhood(lane.base_index, is_usable)
        return list(dict.fromkeys(chain(*self._list_groups(lane), self._neighborhoods[lane.base_index])))

    def _list_neighborhood(self, base_index: int, is_usable: np.ndarray) -> list[int]:
        """A column that is lost in all rings may partition the network, so no mirror is beyond one."""
        satellites, is_connected = [], np.asarray(is_usable.any(axis=0))
        for ring, flags in zip(self._rings, is_usable, strict=True):
            satellites += ring[base_index : base_index + 2]
            for side in (range(base_index - 1, -1, -1), range(base_index + 2, len(ring))):
                columns = filter(flags.item, takewhile(is_connected.item, side))
                satellites += [ring[column] for column in islice(columns, self._mirror_count)]
        return satellites

    def _update_revision(self) -> None:
        is_failed = self._view.get_live_delays(self.index) == np.inf
        is_new, self._was_failed = is_failed & ~self._was_failed, is_failed
        if is_new.any():
            spans = (item for lane in self.lanes for item in enumerate(lane.spans))
            self._revision += any(is_new[ring, first : end - 1].any() for ring, (first, end) in spans)

    def _find_blocked_base_indexes(self, slot_counts: list[int]) -> np.ndarray:
        """Return whether a stream would wait at each base index. slot_counts has each lane's free slots."""
        delays = self._view.get_live_delays(self.index)
        is_blocked: np.ndarray = delays.max(axis=0) == np.inf
        for lane in self.lanes:
            for first, end in lane.spans:
                is_blocked[max(first - 1, 0) : end] = True
        for lane, slot_count in zip(self.lanes, slot_counts, strict=True):
            is_blocked[lane.base_index] = not (slot_count and lane.is_vacant) or _has_detour(
                lane, delays.tolist()
            )
        return is_blocked

    def _get_planning_arguments(
        self, ending_delay_s: float = np.inf
    ) -> tuple[Records, FloatArray, FloatArray, FloatArray, Records]:
        delays = self._view.get_planning_delays(self.index, ending_delay_s)
        is_connected = self._view.get_usable()[self._members].any(axis=0)
        link_ends_s = self._view.link_ends_s[self.index].copy()
        link_ends_s[~(is_connected[:-1] & is_connected[1:])] = lane_search.LOST_COLUMN_END_S
        return self._pricings, self._model.layer_times, delays, link_ends_s, self._describe_loads(self.lanes)

    def _describe_loads(self, lanes: list[ScheduledLane]) -> Records:
        token_time_s, rows = self._pricings["reference_s"].item(0), []
        for lane in lanes:
            contexts, remaining_times = zip(
                *(stream.describe_load(token_time_s) for stream in lane.streams), strict=True
            )
            load = (max(contexts), len(lane.streams), max(remaining_times))
            copy_cost = COPY_WAIT_COST_PER_S * lane.get_copy_time()
            weight = sum(map(get_weight, lane.streams))
            rows.append((*load, lane.base_index, bool(lane.list_decoding_streams()), copy_cost, weight))
        return np.array(rows, LANE_DTYPE)

    def _find_rows(self, lane: ScheduledLane) -> np.ndarray:
        """Return whether each member could compute the lane's passes now, [ring, column]."""
        has_rows: np.ndarray = self._view.get_usable()[self._members]
        indexes, waiting = self._flat_indexes, []
        for stream in lane.streams:
            if stream.lane is lane and (holders := stream.requirements.ready_holders) is not None:
                is_ready = np.zeros(has_rows.shape, bool)
                is_ready.put([indexes[key] for key in holders if key in indexes], True)
                has_rows &= is_ready
            else:
                waiting.append(stream.requirements)
        if waiting:
            has_rows &= self._budget.find_room(*waiting)[self._members]
        for stream in lane.streams:
            if stream.copy_times is not None:
                self._prefer_holders(lane, has_rows, stream.copy_times[self._members] <= HIDDEN_COPY_S)
        return has_rows

    def _prefer_holders(self, lane: ScheduledLane, has_rows: np.ndarray, is_holder: np.ndarray) -> None:
        """Limit has_rows to is_holder in each ring where that leaves a free, linked pair in the window."""
        first, end = max(lane.base_index - self._mirror_count, 0), lane.base_index + self._mirror_count + 1
        is_ready = has_rows & is_holder
        for other in self.lanes:
            is_ready[:, other.base_index : other.base_index + 2] &= other is lane
        is_pair = is_ready[:, :-1] & is_ready[:, 1:] & (self._view.get_live_delays(self.index) < np.inf)
        rings = is_pair[:, first:end].any(axis=1)
        has_rows[rings] = is_ready[rings]

    def _choose_groups(self, lanes: list[ScheduledLane], has_rows: dict[ScheduledLane, np.ndarray]) -> None:
        if not lanes:
            return
        groups = np.array([lane.spans for lane in lanes], np.int64)
        delays, rows = self._view.get_live_delays(self.index), np.array([has_rows[lane] for lane in lanes])
        lane_search.choose_groups(
            self._pricings, self._model.layer_times, delays, self._describe_loads(lanes), rows, groups
        )
        for lane, spans in zip(lanes, groups.tolist(), strict=True):
            lane.spans = [(first, end) for first, end in spans]

    def _list_fallbacks(
        self, ring: int, has_rows: dict[ScheduledLane, np.ndarray]
    ) -> dict[ScheduledLane, list[int]]:
        """Return the first columns of each lane's fallbacks, those that displace the fewest lanes first."""
        is_linked = (self._view.get_scheduled_delays(self.index)[ring] < np.inf).tolist()
        options: dict[ScheduledLane, list[tuple[float, int]]] = {lane: [] for lane in self.lanes}
        for direction in (-1, 1):
            counts: dict[int, float] = {}
            """By column, the number of lanes that must slide in this direction to vacate it."""
            for lane in self.lanes[::-direction]:
                (first, end), rows = lane.spans[ring], has_rows[lane][ring].tolist()
                start, column = (first - 1, first - 1) if direction < 0 else (end - 1, end)
                is_usable = 0 <= start < len(is_linked) and is_linked[start] and all(rows[start : start + 2])
                count = counts.get(column, 0) if is_usable else np.inf
                # The search has preferred this lane's detour to displacing the others.
                options[lane].append((np.inf if count and lane.has_detour else count, start))
                if direction > 0:
                    options[lane] += [(-1, own) for own in range(first, end - 1) if all(rows[own : own + 2])]
                if lane.is_vacant and end - first == 2:
                    # A lane that does not decode yet need not slide, but may start soon.
                    count = count + 1 if lane.list_decoding_streams() else 0.5
                    counts[end - 1 if direction < 0 else first] = count
        # A failed link may work again when a fallback is needed, but a lane on a detour needs one now.
        is_live = (self._view.get_live_delays(self.index)[ring] < np.inf).tolist()
        return {
            lane: [
                start
                for count, start in sorted(items)
                if count < np.inf and (is_live if lane.has_detour and count >= 0 else is_linked)[start]
            ]
            for lane, items in options.items()
        }

    def _list_groups(self, lane: ScheduledLane) -> tuple[Group, ...]:
        rings = zip(self._rings, lane.spans, strict=True)
        return tuple(tuple(ring[first:end]) for ring, (first, end) in rings)

    def _describe_lane(
        self, lane: ScheduledLane, fallback_starts: list[list[int]], delays: list[list[float]]
    ) -> Lane:
        """delays are the scheduled ones, [ring, link]."""
        fallbacks = tuple(
            tuple((ring[start], ring[start + 1]) for start in starts)
            for ring, starts in zip(self._rings, fallback_starts, strict=True)
        )
        delay_indexes = tuple(
            self._model.get_delay_index(max(delays[ring][first : end - 1]))
            for ring, (first, end) in enumerate(lane.spans)
        )
        band = self._view.bands[self.index]
        return Lane(lane.lane_id, band, self._list_groups(lane), fallbacks, delay_indexes, self._revision)


def get_stream_limit(model: GroupModel) -> int:
    """Return the number of streams that a band's links can carry, or 0 if no token would be in time."""
    if model.get_token_link_time() >= GAP_TIMEOUT_S:
        return 0
    return max(int(LINK_TIME_BUDGET_S / model.pair_link_s), 1)


def compile_searches(model: GroupModel) -> None:
    """Run each search once, so that a station that becomes the scheduler does not wait for the compiler."""
    pricings, lanes = np.ones(1, lane_search.PRICING_DTYPE), np.array([(1, 1, 1, 0, True, 0, 1)], LANE_DTYPE)
    arguments = (pricings, model.layer_times, np.ones(1), np.ones(1), lanes)
    lane_search.choose_base_indexes(*arguments)
    lane_search.find_slot(*arguments, lanes, np.ones(1, np.int64), np.ones(1))
    lane_search.choose_groups(
        *arguments[:2], np.ones((1, 1)), lanes, np.ones((1, 1, 2), bool), np.array([[[0, 2]]])
    )


def _is_slot_due(stream: ScheduledStream) -> bool:
    """Return whether the stream has its rows, or will have them before a blocked slot is likely to clear."""
    count = stream.requirements.prefill_count
    return not count or is_prefill_urgent(stream.requirements.tier, count)


def _has_detour(lane: ScheduledLane, delays: list[list[float]]) -> bool:
    return any(np.inf in delays[ring][first : end - 1] for ring, (first, end) in enumerate(lane.spans))


def _is_overlapping(lower: ScheduledLane, upper: ScheduledLane) -> bool:
    return any(end > first for (_, end), (first, _) in zip(lower.spans, upper.spans, strict=True))
