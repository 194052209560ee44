"""Which lanes start a migration, and when."""

import math
from collections.abc import Callable, Iterator, Mapping, Set
from functools import partial

from orbitmesh.controller.activations import ActivationHistory
from orbitmesh.controller.fleet import Fleet
from orbitmesh.placement.lanes.rebalance import is_returning_home
from orbitmesh.placement.lanes.repair import get_home_plan
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.placement.planner import fits_during_move, revise_lane
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.lane_records import CLOSED_PHASES, LaneRecord, Phase
from orbitmesh.protocol.serving_lanes import list_serving_lanes

REVISIONS_PER_TICK = 2
"""Calls of revise_lane in one tick, few enough that the lease is renewed on time."""
REVISION_INTERVAL_S = 30.0
REPAIR_INTERVAL_S = 5.0
"""The time between revisions of a lane that has a failed satellite, or can return to its home layout."""
ABANDON_BACKOFF_S = 30.0
MAX_MIGRATION_COUNT = 8
"""A retiring lane does not count, because it transfers nothing."""
MAX_CLOSED_LANE_COUNT = 2
MIN_LANES_PER_CLOSED_LANE = 8


class MigrationScheduler:
    def __init__(self, context: NodeContext, fleet: Fleet, activations: ActivationHistory) -> None:
        self._context = context
        self._fleet = fleet
        self._activations = activations
        self._proposals: dict[int, LanePlan] = {}
        self._revision_times: dict[int, float] = {}

    def propose_lane(self, lane_plan: LanePlan) -> None:
        self._proposals[lane_plan.lane] = lane_plan

    def start_migrations(
        self,
        records: Mapping[int, LaneRecord],
        abandon_times: Mapping[int, float],
        time: float,
        assign_epoch: Callable[[LanePlan], LanePlan],
        drained_nodes: frozenset[int],
        is_rollout_pending: bool,
        blocked_lanes: Set[int],
    ) -> list[LaneRecord]:
        """Return the first record of each migration that starts now. time is the time into the orbit.

        blocked_lanes give up the other lanes' satellites that repairs gave them, if they can serve without.
        """
        records = dict(records)
        started = []
        for proposal in self._iterate_proposals(
            records, abandon_times, time, drained_nodes, is_rollout_pending, blocked_lanes
        ):
            lane = proposal.lane
            if not self._can_start(records, proposal):
                continue
            is_fitting = fits_during_move(_get_plan(records), proposal, self._context.costs)
            if is_fitting or self._can_close_lane(records, lane, drained_nodes):
                phase: Phase = "preparing" if is_fitting else "draining"
                records[lane] = LaneRecord(records[lane].plan, phase, assign_epoch(proposal))
                started.append(records[lane])
                self._proposals.pop(lane, None)
        return started

    def _iterate_proposals(
        self,
        records: Mapping[int, LaneRecord],
        abandon_times: Mapping[int, float],
        time: float,
        drained_nodes: frozenset[int],
        is_rollout_pending: bool,
        blocked_lanes: Set[int],
    ) -> Iterator[LanePlan]:
        """Yield the explicit proposals, then the planner's. records may change between items.

        A rollout postpones all but the repairs of fixed lanes, on which it may depend.
        """
        if not is_rollout_pending:
            yield from list(self._proposals.values())
        context, fleet = self._context, self._fleet
        if fleet.is_outage:
            return
        due_lanes = sorted(
            (interval_s, self._revision_times.get(lane, 0.0), lane)
            for lane, record in records.items()
            if record.phase == "serving"
            and lane not in self._proposals
            and fleet.time - abandon_times.get(lane, -math.inf) >= ABANDON_BACKOFF_S
            and fleet.time - self._revision_times.get(lane, 0.0)
            >= (interval_s := self._get_interval(record, lane in blocked_lanes))
            and (
                not is_rollout_pending
                or (interval_s == REPAIR_INTERVAL_S and record.plan.decode_mode != "band")
            )
        )
        for _, _, lane in due_lanes[:REVISIONS_PER_TICK]:
            self._revision_times[lane] = fleet.time
            revise = partial(
                revise_lane,
                _get_plan(records),
                lane,
                context.scenario,
                context.contact_plan,
                context.costs,
                self._activations.get_counts(),
                fleet.get_unavailable_satellites(),
                time,
            )
            excluded = _find_excluded_satellites(records, lane, drained_nodes)
            separated = lane in blocked_lanes and revise(excluded | _find_foreign_satellites(records, lane))
            if proposal := separated or revise(excluded):
                yield proposal

    def _get_interval(self, record: LaneRecord, is_blocked: bool) -> float:
        failed_satellites = self._fleet.failed_satellites
        has_failure = not failed_satellites.isdisjoint(record.plan.satellite_blocks)
        is_urgent = has_failure or is_blocked or is_returning_home(record.plan, failed_satellites)
        return REPAIR_INTERVAL_S if is_urgent else REVISION_INTERVAL_S

    def _can_start(self, records: Mapping[int, LaneRecord], proposal: LanePlan) -> bool:
        """Check that the lane is idle, and that no other migration counts on the memory that it needs."""
        migrating = [record for record in records.values() if record.phase != "serving"]
        transfer_count = sum(record.phase != "retiring" for record in migrating)
        if records[proposal.lane].phase != "serving" or transfer_count >= MAX_MIGRATION_COUNT:
            return False
        changing_plans = tuple(
            plan for record in migrating for plan in (record.plan, record.other_plan) if plan
        )
        satellites = proposal.satellite_blocks.keys()
        return all(satellites.isdisjoint(plan.satellite_blocks) for plan in changing_plans) or (
            fits_during_move(_get_plan(records) + changing_plans, proposal, self._context.costs)
        )

    def _can_close_lane(
        self, records: Mapping[int, LaneRecord], lane: int, drained_nodes: frozenset[int]
    ) -> bool:
        """Check that the streams of one more closed lane would have other lanes to move to."""
        limit = min(MAX_CLOSED_LANE_COUNT, math.ceil((len(records) - 1) / MIN_LANES_PER_CLOSED_LANE))
        if sum(record.phase in CLOSED_PHASES for record in records.values()) >= limit:
            return False
        unready = self._fleet.find_unready_satellites(records.values())
        others = [record for record in records.values() if record.plan.lane != lane]
        models_before, models_after = (
            {plan.model for plan in list_serving_lanes(items, drained_nodes, unready)}
            for items in (records.values(), others)
        )
        return models_before == models_after


def _find_excluded_satellites(
    records: Mapping[int, LaneRecord], lane: int, drained_nodes: frozenset[int]
) -> frozenset[int]:
    """Return the nodes that lane must not gain: they would close it, or hold blocks of two models."""
    current = records[lane].plan
    plans = (plan for record in records.values() for plan in (record.plan, record.other_plan) if plan)
    holders = (plan.satellite_blocks for plan in plans if plan.model != current.model)
    return drained_nodes.union(*holders).difference(current.satellite_blocks)


def _find_foreign_satellites(records: Mapping[int, LaneRecord], lane: int) -> set[int]:
    """Return those of the other lanes, except the ones of lane's own home layout."""
    others = (plan for plan in _get_plan(records) if plan.lane != lane)
    satellites = {satellite for plan in others for satellite in plan.satellite_blocks}
    return satellites - get_home_plan(records[lane].plan).satellite_blocks.keys()


def _get_plan(records: Mapping[int, LaneRecord]) -> Plan:
    """Return the plan that will hold once the migrations in progress have committed."""
    return tuple(
        record.other_plan if record.other_plan and record.phase != "retiring" else record.plan
        for _, record in sorted(records.items())
    )
