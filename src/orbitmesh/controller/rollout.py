"""Empties one lane at a time and switches it to the rollout's model (journal/rollout.md)."""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from orbitmesh.controller.fleet import Fleet
from orbitmesh.controller.migrations import MigrationTracker
from orbitmesh.placement.plan import LanePlan, find_sharing_lanes
from orbitmesh.protocol.lane_records import ROLLOUT_PHASES, LaneRecord
from orbitmesh.protocol.rollouts import Rollout
from orbitmesh.station.model_loads import ModelLoadTable, get_stream_limit

RESUME_GRACE_PERIOD_S = 30.0
"""A model's last lane stays unused for this long before it switches, so that a client that has lost its
station can still resume."""


class RolloutDriver:
    """Derives the next records from the stored ones and the reports, so any leader can continue.

    A satellite holds one model, so lanes that share a satellite switch together.
    """

    def __init__(
        self,
        fleet: Fleet,
        tracker: MigrationTracker,
        loads: ModelLoadTable,
        assign_epoch: Callable[[LanePlan], LanePlan],
    ) -> None:
        self.waiting_reason: str | None = None
        self._fleet = fleet
        self._tracker = tracker
        self._loads = loads
        self._assign_epoch = assign_epoch

    def advance_rollout(
        self, rollout: Rollout, records: Mapping[int, LaneRecord], drained_nodes: frozenset[int]
    ) -> list[LaneRecord]:
        """Return the records that change now."""
        self.waiting_reason, model = None, rollout.target_model
        closed = [record for record in records.values() if record.phase in ROLLOUT_PHASES]
        if any(record.other_plan and record.other_plan.model != model for record in closed):
            return [self._reverse_switch(record, model) for record in closed]
        if not (pending_lanes := rollout.list_pending_lanes(records.values())):
            return []
        if self._fleet.is_outage:
            self.waiting_reason = "most satellites are silent"
            return []
        if closed:
            return self._advance_switch(closed, records)
        return self._begin_switch(model, min(pending_lanes), records, drained_nodes)

    def _reverse_switch(self, record: LaneRecord, model: str) -> LaneRecord:
        if record.phase == "emptying":
            return LaneRecord(record.plan)
        return LaneRecord(record.plan, "switching", self._assign_epoch(replace(record.plan, model=model)))

    def _begin_switch(
        self, model: str, lane: int, records: Mapping[int, LaneRecord], drained_nodes: frozenset[int]
    ) -> list[LaneRecord]:
        plans = [record.plan for record in records.values()]
        group = find_sharing_lanes(plans, records[lane].plan)
        others = [plan for plan in plans if plan not in group and plan.can_serve_without(drained_nodes)]
        old_model, counts = records[lane].plan.model, self._loads.count_streams()
        if any(record.phase != "serving" for record in records.values()):
            self.waiting_reason = "an earlier migration is in progress"
        elif not others:
            self.waiting_reason = f"no other lane could serve while lane {lane} switches"
        elif 0 < get_stream_limit(others, old_model, counts) < counts[old_model]:
            self.waiting_reason = f"the old model's {counts[old_model]} streams still need lane {lane}"
        else:
            return [
                LaneRecord(plan, "emptying", self._assign_epoch(replace(plan, model=model))) for plan in group
            ]
        return []

    def _advance_switch(
        self, closed: list[LaneRecord], records: Mapping[int, LaneRecord]
    ) -> list[LaneRecord]:
        ready_s = min(self._tracker.get_ready_duration(record.plan.lane) for record in closed)
        if closed[0].phase == "switching":
            return [LaneRecord(record.other_plan or record.plan) for record in closed] if ready_s >= 0 else []
        is_last = all(item in closed for item in records.values() if item.plan.model == closed[0].plan.model)
        if ready_s >= (RESUME_GRACE_PERIOD_S if is_last else 0):
            return [replace(record, phase="switching") for record in closed]
        if is_last:
            self.waiting_reason = "the old model's last streams must end"
        return []
