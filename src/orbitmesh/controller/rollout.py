"""Empties one lane at a time and switches it to the rollout's model (journal/rollout.md)."""

from collections.abc import Callable, Mapping, Set

from msgspec.structs import replace

from orbitmesh.controller.fleet import Fleet
from orbitmesh.controller.migrations import MigrationTracker
from orbitmesh.placement.plan import LanePlan, find_sharing_lanes
from orbitmesh.protocol.lane_records import ROLLOUT_PHASES, LaneRecord
from orbitmesh.protocol.rollouts import Rollout
from orbitmesh.protocol.serving_lanes import list_serving_lanes
from orbitmesh.station.admission.model_loads import ModelLoadTable, get_stream_limit

RESUME_GRACE_PERIOD_S = 30.0
"""A model's last lane stays unused for this long before it switches, so that a client that has lost its
station can still resume."""


class RolloutDriver:
    """Derives the next records from the stored ones and the reports, so any leader can continue.

    A satellite holds one model, so lanes that share a satellite switch together, as a group.
    """

    def __init__(
        self,
        fleet: Fleet,
        tracker: MigrationTracker,
        loads: ModelLoadTable,
        assign_epoch: Callable[[LanePlan], LanePlan],
    ) -> None:
        self.waiting_reason: str | None = None
        self.blocked_lanes: set[int] = set()
        """Those that cannot close together with the lanes that share their satellites."""
        self._fleet = fleet
        self._tracker = tracker
        self._loads = loads
        self._assign_epoch = assign_epoch
        self._records: Mapping[int, LaneRecord] = {}
        self._drained_nodes: frozenset[int] = frozenset()
        self._unready_satellites: frozenset[int] = frozenset()

    def advance_rollout(
        self, rollout: Rollout, records: Mapping[int, LaneRecord], drained_nodes: frozenset[int]
    ) -> list[LaneRecord]:
        """Return the records that change now."""
        self.waiting_reason, model = None, rollout.target_model
        self.blocked_lanes = set()
        closed = [record for record in records.values() if record.phase in ROLLOUT_PHASES]
        if any(record.other_plan and record.other_plan.model != model for record in closed):
            return [self._reverse_switch(record, model) for record in closed]
        if not (pending_lanes := rollout.list_pending_lanes(records.values())):
            return []
        if self._fleet.is_outage:
            self.waiting_reason = "most satellites are silent"
            return [LaneRecord(record.plan) for record in closed if record.phase == "emptying"]
        self._records, self._drained_nodes = records, drained_nodes
        self._unready_satellites = self._fleet.find_unready_satellites(records.values())
        return self._advance_switch(closed) if closed else self._begin_switch(model, pending_lanes)

    def _reverse_switch(self, record: LaneRecord, model: str) -> LaneRecord:
        if record.phase == "emptying":
            return LaneRecord(record.plan)
        return LaneRecord(record.plan, "switching", self._assign_epoch(replace(record.plan, model=model)))

    def _begin_switch(self, model: str, pending_lanes: list[int]) -> list[LaneRecord]:
        """Lanes that cannot serve go first, so that the old model's last lane is one that works."""
        plans = [record.plan for record in self._records.values()]
        serving_lanes = {plan.lane for plan in self._list_other_lanes([], self._unready_satellites)}
        for lane in sorted(pending_lanes, key=lambda lane: (lane in serving_lanes, lane)):
            group = find_sharing_lanes(plans, self._records[lane].plan)
            if (service_loss := self._find_service_loss(group)) and len(group) > 1:
                self.blocked_lanes.add(lane)
                lanes = ", ".join(map(str, sorted(plan.lane for plan in group)))
                service_loss += f", because lanes {lanes} share satellites; restore or add a satellite"
            if reason := self._find_migration(group) or service_loss:
                self.waiting_reason = self.waiting_reason or reason
                continue
            self.waiting_reason = self._find_overload(group) if lane in serving_lanes else None
            if self.waiting_reason or not self._confirm_other_lane(group):
                break
            return [
                LaneRecord(plan, "emptying", self._assign_epoch(replace(plan, model=model))) for plan in group
            ]
        return []

    def _advance_switch(self, closed: list[LaneRecord]) -> list[LaneRecord]:
        ready_s = min(self._tracker.get_ready_duration(record.plan.lane) for record in closed)
        if closed[0].phase == "switching":
            return [LaneRecord(record.other_plan or record.plan) for record in closed] if ready_s >= 0 else []
        group = [record.plan for record in closed]
        self.waiting_reason = self._find_service_loss(group)
        if self.waiting_reason:
            return [LaneRecord(plan) for plan in group]
        is_last = self._is_last_group(group)
        if ready_s < (RESUME_GRACE_PERIOD_S if is_last else 0):
            self.waiting_reason = "the outgoing model's last streams must end" if is_last else None
        elif self._confirm_other_lane(group):
            return [replace(record, phase="switching") for record in closed]
        return []

    def _find_migration(self, group: list[LanePlan]) -> str | None:
        satellites = {satellite for plan in group for satellite in plan.satellite_blocks}
        is_migrating = any(
            plan and not satellites.isdisjoint(plan.satellite_blocks)
            for record in self._records.values()
            if record.phase != "serving"
            for plan in (record.plan, record.other_plan)
        )
        return "an earlier migration is in progress" if is_migrating else None

    def _find_service_loss(self, group: list[LanePlan]) -> str | None:
        """If group can serve, so must another lane, and one of its model unless group retires that model."""
        lane, model = group[0].lane, group[0].model
        reopened = {**self._records, **{plan.lane: LaneRecord(plan) for plan in group}}
        serving = list_serving_lanes(reopened.values(), self._drained_nodes, self._unready_satellites)
        others = self._list_other_lanes(group, self._unready_satellites)
        if serving and not others:
            return f"no other lane could serve while lane {lane} switches"
        if any(plan.model == model for plan in others) or self._is_last_group(group):
            return None
        if any(plan.model == model for plan in serving):
            return f"no other lane could serve the outgoing model while lane {lane} switches"
        return None

    def _find_overload(self, group: list[LanePlan]) -> str | None:
        model, counts = group[0].model, self._loads.count_streams()
        others = self._list_other_lanes(group, self._unready_satellites)
        if 0 < get_stream_limit(others, model, counts) < counts[model]:
            return f"the outgoing model's {counts[model]} streams still need lane {group[0].lane}"
        return None

    def _confirm_other_lane(self, group: list[LanePlan]) -> bool:
        """Return whether recent reports confirm a lane that serves without group. Otherwise poll one."""
        if not (others := self._list_other_lanes(group, self._unready_satellites)):
            return True  # _find_service_loss has established that group cannot serve either.
        candidate = max(others, key=lambda plan: (plan.model == group[0].model, plan.lane))
        stale = self._fleet.find_stale_satellites() - self._unready_satellites
        confirmed = self._list_other_lanes(group, self._unready_satellites | stale)
        if any(plan.model == candidate.model for plan in confirmed):
            return True
        self._fleet.request_polls(candidate.named_satellites & stale)
        self.waiting_reason = f"the satellites of lane {candidate.lane} must report first"
        return False

    def _is_last_group(self, group: list[LanePlan]) -> bool:
        return len(group) == sum(record.plan.model == group[0].model for record in self._records.values())

    def _list_other_lanes(self, group: list[LanePlan], failed: Set[int]) -> list[LanePlan]:
        lanes = {plan.lane for plan in group}
        others = (record for lane, record in self._records.items() if lane not in lanes)
        return list_serving_lanes(others, self._drained_nodes, failed)
