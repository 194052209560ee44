"""The choice of a lane for prefill and for decoding, from the outlook, the loads and recent failures."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.placement.design_load import MAX_BOARD_SHARE
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.kv_messages import count_reserved_rows
from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER, PRIORITY_TIER, is_prefill_urgent
from orbitmesh.station.lanes.lane_loads import (
    FLEX_STREAMS,
    POSITION_COLUMN_BY_TIER,
    PREFILL_ONLY_STREAMS,
    PREFILL_POSITIONS,
    RESERVED_ROWS,
    STREAMS,
    LoadTable,
)
from orbitmesh.station.lanes.lane_outlook import (
    NEAR_SAMPLE_COUNT,
    SAMPLE_COUNT,
    SAMPLE_INTERVAL_S,
    LaneOutlook,
)
from orbitmesh.station.lanes.lane_prober import LaneProber
from orbitmesh.station.row_location import RowLocation

Costs = NDArray[np.float64]

OVERSUBSCRIPTION = 1.15
"""A lane admits streams until its bottleneck stage stretches the token time by this factor."""
PROMPT_POSITIONS_PER_TOKEN = 0.325
"""Admitted streams leave board time for this much prefill, the ratio of the mean prompt to the mean reply."""
STATION_RESERVE = 0.05
"""The share of all slots that only resumes, priority streams and stations below an equal share may take."""
CONTENTION_WEIGHT = 0.1
"""The delay that each other stream adds to a token, as a share of the stage time."""
BACKLOG_PER_STREAM_S = 60.0
MAX_BACKLOG_STREAM_COUNT = 4
"""Pending prefill counts like more streams, so that new streams leave it some idle board time."""
DISTANCE_WEIGHT = 0.08
"""The share of the route delay to the station that counts as token time. A long route changes often."""
PREFILL_WEIGHT = 0.04
IDLE_PREFILL_WEIGHT = 0.5
IDLE_SLOT_SHARE = 0.5
"""The share of token time that is worth a prompt's whole allowance. It rises from the first weight to the
second as the share of occupied slots falls from IDLE_SLOT_SHARE to 0, because good lanes are then many."""
COPY_PENALTY = 0.02
COPY_PENALTY_PER_ROW_HOP = 2e-5
MAX_COPY_PENALTY = 0.12
"""The share of token time that a lane must gain to be worth copying KV rows to it."""
MIGRATION_GAIN = 0.03
MIGRATION_GAIN_PER_MOVING_SHARE = 4.0
"""A moving stream counts on two lanes, which on a full fleet would cause further moves without end."""
MIGRATION_MIN_SAVED_TOKEN_TIMES = 2.0
DEGRADED_PENALTY_BOARD_COUNT = 4.0
MAX_DEGRADED_PENALTY = 0.25
"""A lane that lacks a member costs more by that many boards' share. A long lane loses members often."""
DEGRADED_TIMEOUT_S = 45.0
FAILED_TIMEOUT_S = 15.0
REJECTION_BACKOFF_RANGE_S = (0.1, 0.9)
"""Runs that open at once can each pin the memory of some members, and equal delays would repeat that."""
PROBED_LANE_COUNT = 8
"""One fault can break many lanes, and a generation has time to try only four of them in turn."""
TARGET_ALLOWANCE_SHARE = 0.7
TARGET_PROMPT_SHARE = 0.65
"""A prompt is computed on its decode lane if that is predicted to take at most the first share of the
allowance for the second share of its length. Streams that arrive during a long prefill take its idle time."""
HANDOVER_GAIN = 0.05
"""The share of token time that a lane without room for the prompt must gain to be worth a handover."""
PRIORITY_LOOKAHEAD_COUNT = 10
"""A priority stream gets the lane that is predicted to deliver this many tokens first."""
PREFILL_LIMIT = 2.0
MIN_SPARE_BOARD_SHARE = 0.08


@dataclass(frozen=True)
class Demand:
    token_count: int
    """The length of the context."""
    row_capacity: int
    location: RowLocation | None
    model: str = FIRST_MODEL
    tier: int = DEFAULT_TIER
    has_taken_seat: bool = False
    """It replaces a preempted stream. The limits follow the orbit, so that may not have freed a slot."""

    @property
    def competing_column(self) -> int:
        """The column of LoadTable with the prefill positions that delay this prompt."""
        return POSITION_COLUMN_BY_TIER[self.tier]

    @property
    def is_urgent(self) -> bool:
        """Whether its whole prefill has the priority of decode passes."""
        return is_prefill_urgent(self.tier, self.prefill_count)

    @property
    def prefill_count(self) -> int:
        return self.token_count - (self.location.row_count if self.location else 0)

    @property
    def remaining_count(self) -> int:
        return self.row_capacity - self.token_count


@dataclass(frozen=True)
class LaneChoice:
    lane: int
    is_prefill_only: bool


class LaneChooser:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        outlook: LaneOutlook,
        loads: LoadTable,
        draining_lanes: set[int],
        prober: LaneProber,
    ) -> None:
        self._environment = environment
        self._service = context.scenario.service
        self._station_count = len(context.nodes.stations)
        self._draining_lanes = draining_lanes
        self.outlook = outlook
        self.loads = loads
        self.prober = prober
        self._degraded_until = np.full(len(loads.own), -np.inf)
        self._failed_until = self._degraded_until.copy()
        self._backoff_until = self._degraded_until.copy()

    def mark_degraded(self, lane: int) -> None:
        self._degraded_until[lane] = self._environment.now + DEGRADED_TIMEOUT_S

    def mark_failed(self, lane: int) -> None:
        self._failed_until[lane] = self._environment.now + FAILED_TIMEOUT_S

    def start_backoff(self, lane: int) -> None:
        delay_s = self._environment.random.uniform(*REJECTION_BACKOFF_RANGE_S)
        self._backoff_until[lane] = self._environment.now + delay_s

    def find_memory(self, demand: Demand) -> NDArray[np.bool_]:
        """Return whether each lane has the KV memory for demand."""
        row_count = count_reserved_rows(demand.token_count, demand.row_capacity)
        return np.asarray(self.loads.total[:, RESERVED_ROWS] + row_count <= self.outlook.row_capacity)

    def can_open_run(self, demand: Demand) -> bool:
        """Return whether a lane has memory for demand, and has not just rejected a new run."""
        return bool((self._backoff_until <= self._environment.now)[self._get_usable_lanes(demand)].any())

    def probe_alternatives(self, demand: Demand) -> None:
        """Probe the usable lanes with the lowest costs for demand."""
        lanes = self._get_entry_costs(demand).argsort(kind="stable")
        for lane in lanes[self._get_usable_lanes(demand)[lanes]][:PROBED_LANE_COUNT].tolist():
            self.prober.probe_lane(lane)

    def should_fail_over(self, lane: int, demand: Demand) -> bool:
        """Return whether lane is incomplete, and a lane that is not has room for demand."""
        incomplete_lanes = self.prober.incomplete_lanes
        return lane in incomplete_lanes and not incomplete_lanes.issuperset(
            np.flatnonzero(self._get_usable_lanes(demand)).tolist()
        )

    def get_token_time(self, lane: int) -> float:
        queued_time = self.loads.total[lane, STREAMS] * self.outlook.bottleneck[lane, 0]
        return float(max(self.outlook.token_time[lane, 0], queued_time))

    def get_prefill_times(self, position_count: int, demand: Demand) -> Costs:
        """Return the time for demand's last positions in each lane's idle time, shared fairly."""
        outlook, loads = self.outlook, self.loads.total
        decoding_boards = loads[:, STREAMS] * outlook.decode_board_time / outlook.token_time[:, 0]
        decoding_boards *= not demand.is_urgent
        spare_boards = np.maximum(
            outlook.board_count - decoding_boards, MIN_SPARE_BOARD_SHARE * outlook.board_count
        )
        prompt_counts = np.maximum(loads[:, PREFILL_ONLY_STREAMS], 1.5)
        competing_count = np.minimum(loads[:, demand.competing_column], prompt_counts * position_count)
        fill_count = outlook.board_count / 2 * np.minimum(outlook.prefill_chunk_size, position_count)
        board_time = outlook.get_prefill_board_times(demand.token_count - position_count // 2)
        times: Costs = board_time * (position_count + competing_count + fill_count) / spare_boards
        return times

    def get_load(self) -> float:
        """Return the used share of the stream slots, or the share of lanes that prefill if it is higher."""
        loads = self.loads.total
        slot_share = loads[:, [STREAMS, PREFILL_ONLY_STREAMS]].sum() / self._get_stream_limits().sum()
        return float(max(slot_share, (loads[:, PREFILL_POSITIONS] > 0).mean()))

    def has_free_slot(self, demand: Demand, is_resume: bool) -> bool:
        is_usable = self._get_usable_lanes(demand)
        if demand.has_taken_seat:
            return bool(is_usable.any())
        stream_limits = self._get_stream_limits()
        has_model = self.outlook.get_model_mask(demand.model)
        slot_count = stream_limits[has_model].sum()
        free_count = (stream_limits - self.loads.total[:, STREAMS])[is_usable].sum()
        promised_count = self.loads.total[has_model, PREFILL_ONLY_STREAMS].sum()
        own_count = self.loads.own[has_model][:, [STREAMS, PREFILL_ONLY_STREAMS]].sum()
        may_use_reserve = (
            is_resume or demand.tier == PRIORITY_TIER or own_count < slot_count / self._station_count
        )
        return bool(free_count - promised_count > (0 if may_use_reserve else STATION_RESERVE * slot_count))

    def can_admit(self, demand: Demand, is_resume: bool) -> bool:
        """Return whether a stream would be served well, without harming the running ones."""
        return self.has_free_slot(demand, is_resume) and not self.lacks_prefill_time(demand)

    def lacks_prefill_time(self, demand: Demand) -> bool:
        """Return whether some lanes have the memory for demand, and all of those have too many prompts."""
        is_usable = self._get_usable_lanes(demand)
        if demand.is_urgent or not is_usable.any():
            return False
        prefill_times = self.get_prefill_times(demand.prefill_count, demand)[is_usable]
        is_idle = (self.loads.total[is_usable, demand.competing_column] == 0).any()
        allowance = self._service.get_allowance(demand.token_count)
        return not (is_idle or prefill_times.min() <= PREFILL_LIMIT * allowance)

    def choose_lane(self, demand: Demand, stalled_lanes: Sequence[int] = ()) -> LaneChoice | None:
        """Return the best decode lane, or first another lane for a prompt that would wait too long there.

        One of stalled_lanes is chosen only if no later one of them and no other lane is usable.
        """
        is_usable = self._get_usable_lanes(demand)
        if not is_usable.any():
            return None
        for lane in stalled_lanes:
            is_usable[lane] &= is_usable.sum() == 1
        outlook = self.outlook
        if demand.tier == FLEX_TIER:
            return LaneChoice(self._choose_flex_lane(is_usable), is_prefill_only=False)
        copy_time = outlook.row_copy_time / 4
        copy_times = self._get_copy_times(demand)
        prefill_times = self.get_prefill_times(demand.prefill_count, demand) + copy_times
        handover_times = demand.token_count * copy_time + 4 * outlook.route_delay + outlook.token_time[:, 0]
        separate_times = np.where(is_usable, prefill_times + handover_times, np.inf)
        prefill_lane = int(separate_times.argmin())
        allowance = self._service.get_allowance(round(TARGET_PROMPT_SHARE * demand.token_count))
        target_time = TARGET_ALLOWANCE_SHARE * allowance
        acceptable_time = max(target_time, separate_times[prefill_lane])
        decode_costs = np.where(is_usable, self._get_entry_costs(demand), np.inf)
        if demand.tier == PRIORITY_TIER:  # It has no time for a handover, and can move later.
            token_count = min(max(demand.remaining_count, 1), PRIORITY_LOOKAHEAD_COUNT)
            return LaneChoice(
                int((separate_times + token_count * decode_costs).argmin()), is_prefill_only=False
            )
        if demand.prefill_count == 1:
            return LaneChoice(int(decode_costs.argmin()), is_prefill_only=False)
        direct_costs = np.where(prefill_times <= acceptable_time, decode_costs, np.inf)
        if direct_costs.min() > (1 + HANDOVER_GAIN) * decode_costs.min():
            return LaneChoice(prefill_lane, is_prefill_only=True)
        slot_share = self.loads.total[:, STREAMS].sum() / self._get_stream_limits().sum()
        weight = np.interp(slot_share, (0.0, IDLE_SLOT_SHARE), (IDLE_PREFILL_WEIGHT, PREFILL_WEIGHT))
        direct_costs *= 1 + weight * prefill_times / acceptable_time
        return LaneChoice(int(direct_costs.argmin()), is_prefill_only=False)

    def find_better_lane(self, lane: int, demand: Demand, moving_share: float) -> int | None:
        """Return a lane that is worth moving to from lane, which already counts the stream.

        moving_share is the share of this station's streams that are in a move.
        """
        costs = np.where(self._get_usable_lanes(demand), self._get_entry_costs(demand), np.inf)
        costs[lane] = np.inf
        best_lane = int(costs.argmin())
        if lane in self._draining_lanes:
            return best_lane if np.isfinite(costs[best_lane]) else None
        if demand.tier == FLEX_TIER:
            is_target = np.isfinite(costs) & self._find_flex_room()
            is_displaced = self._count_other_streams()[lane] and is_target.any()
            return self._choose_flex_lane(is_target) if is_displaced else None
        gain = 1 - costs[best_lane] / self._get_decode_costs(demand, 0, NEAR_SAMPLE_COUNT)[lane]
        min_gain = max(
            MIGRATION_GAIN + MIGRATION_GAIN_PER_MOVING_SHARE * moving_share,
            MIGRATION_MIN_SAVED_TOKEN_TIMES / max(demand.remaining_count, 1),
        )
        return best_lane if gain > min_gain else None

    def _choose_flex_lane(self, is_usable: NDArray[np.bool_]) -> int:
        """Return the slowest lane with a free slot, no other tier and no prefill. Others choose it last."""
        loads = self.loads.total
        is_full = loads[:, STREAMS] + 1 > self._get_stream_limits()
        is_shared, has_prefill = self._count_other_streams() > 0, loads[:, PREFILL_POSITIONS] > 0
        keys = (-self.outlook.token_time.max(axis=1), has_prefill, is_shared, is_full, ~is_usable)
        return int(np.lexsort(keys)[0])

    def _count_other_streams(self) -> NDArray[np.int64]:
        """Return each lane's streams that are not of the flex tier, also those that only prefill there."""
        loads = self.loads.total
        return loads[:, STREAMS] + loads[:, PREFILL_ONLY_STREAMS] - loads[:, FLEX_STREAMS]

    def _find_flex_room(self) -> NDArray[np.bool_]:
        """Return whether each lane has a free slot, and no stream of another tier."""
        has_room: NDArray[np.bool_] = self.loads.total[:, STREAMS] + 1 <= self._get_stream_limits()
        has_room &= self._count_other_streams() == 0
        return has_room

    def _get_hop_counts(self, demand: Demand) -> Costs:
        if demand.location is None:
            return np.zeros(len(self.loads.own))
        return self.outlook.get_hop_counts(demand.location.plan.lane)

    def _get_entry_costs(self, demand: Demand) -> Costs:
        hop_counts = self._get_hop_counts(demand)
        row_hop_counts = hop_counts * (demand.token_count - demand.prefill_count)
        penalties = COPY_PENALTY * (hop_counts > 0) + COPY_PENALTY_PER_ROW_HOP * row_hop_counts
        # tanh bounds the penalty and still prefers the nearer of two distant lanes.
        penalties = MAX_COPY_PENALTY * np.tanh(penalties / MAX_COPY_PENALTY)
        # On slow links a copy takes a large share of the time for which the outlook holds.
        copy_shares = self._get_copy_times(demand) / (SAMPLE_COUNT * SAMPLE_INTERVAL_S)
        costs: Costs = self._get_decode_costs(demand, 1, SAMPLE_COUNT) * (
            1 + np.maximum(penalties, copy_shares)
        )
        return costs

    def _get_copy_times(self, demand: Demand) -> Costs:
        cached_count = demand.token_count - demand.prefill_count
        times: Costs = np.sqrt(self._get_hop_counts(demand)) * cached_count * self.outlook.row_copy_time / 4
        return times

    def _get_stream_limits(self) -> Costs:
        outlook = self.outlook
        board_time = outlook.decode_board_time + PROMPT_POSITIONS_PER_TOKEN * outlook.prefill_board_time
        token_rates = np.minimum(
            OVERSUBSCRIPTION / outlook.bottleneck[:, 0], MAX_BOARD_SHARE * outlook.board_count / board_time
        )
        limits: Costs = token_rates * outlook.token_time[:, 0]
        return limits

    def _get_usable_lanes(self, demand: Demand) -> NDArray[np.bool_]:
        is_usable = self.find_memory(demand)
        is_usable &= self.outlook.get_model_mask(demand.model)
        is_usable[list(self._draining_lanes)] = False
        is_complete = is_usable.copy()
        is_complete[list(self.prober.incomplete_lanes)] = False
        if is_complete.any():
            is_usable = is_complete
        is_healthy = is_usable & (self._failed_until <= self._environment.now)
        return is_healthy if is_healthy.any() else is_usable

    def _get_decode_costs(self, demand: Demand, added_count: int, max_sample_count: int) -> Costs:
        """Return each lane's worst token time until the reply ends, with added_count more streams."""
        duration_s = TARGET_ALLOWANCE_SHARE * self._service.get_allowance(demand.prefill_count)
        duration_s += demand.remaining_count * self.outlook.token_time[:, 0].min()
        sample_count = min(self.outlook.count_samples(duration_s), max_sample_count)
        stream_counts = (self.loads.total[:, STREAMS] + added_count)[:, None]
        if demand.tier != FLEX_TIER and self._find_flex_room().sum() > 1:
            stream_counts -= self.loads.total[:, [FLEX_STREAMS]]  # Those leave a lane that another tier uses.
        token_time, bottleneck = (
            self.outlook.token_time[:, :sample_count],
            self.outlook.bottleneck[:, :sample_count],
        )
        backlog_s = self.loads.total[:, demand.competing_column] * self.outlook.prefill_board_time
        prompt_counts = np.minimum(backlog_s / BACKLOG_PER_STREAM_S, MAX_BACKLOG_STREAM_COUNT)[:, None]
        contention = CONTENTION_WEIGHT * (stream_counts + prompt_counts) * self.outlook.stage_time[:, None]
        times = np.maximum(token_time, stream_counts * bottleneck) + contention
        degraded_penalty = np.minimum(
            DEGRADED_PENALTY_BOARD_COUNT / self.outlook.board_count, MAX_DEGRADED_PENALTY
        )
        penalty = 1 + degraded_penalty * (self._degraded_until > self._environment.now)
        costs: Costs = times.max(axis=1) * penalty + DISTANCE_WEIGHT * self.outlook.route_delay
        return costs
