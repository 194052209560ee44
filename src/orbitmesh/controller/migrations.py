"""The phases through which a lane moves from one epoch to the next."""

import logging
import math
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from orbitmesh.controller.fleet import Fleet
from orbitmesh.placement.memory import get_total_bytes
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.lane_records import ROLLOUT_PHASES, LaneRecord, Phase
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.store.lease import LEADERSHIP_TIMEOUT_S

PHASE_TIMEOUTS_S: dict[Phase, float] = {
    "preparing": 120.0,
    "draining": 60.0,
    "replacing": 60.0,
    "restoring": 60.0,
}
"""A retiring lane has no timeout, because only a station's use of the previous epoch delays it."""
HISTORY_LENGTH = 20

logger = logging.getLogger(__name__)


@dataclass
class Migration:
    record: LaneRecord
    start_time: float
    """When this controller first saw the record's phase, in Fleet.time."""
    required_bytes: dict[int, int]
    """By satellite, the blocks that the migration adds."""
    awaited_nodes: list[int] = field(default_factory=list)
    ready_time: float = math.inf
    """Since when awaited_nodes has been empty."""


class MigrationTracker:
    """Derives each lane's next record from its stored record and the reports, so any leader can continue."""

    def __init__(self, nodes: NodeDirectory, costs: CostModel, fleet: Fleet) -> None:
        self._costs = costs
        self._nodes = nodes
        self._fleet = fleet
        self._records: dict[int, LaneRecord] = {}
        self._migrations: dict[int, Migration] = {}
        self._history: deque[dict[str, Any]] = deque(maxlen=HISTORY_LENGTH)
        self._advance_time = -math.inf
        self.abandon_times: dict[int, float] = {}
        """By lane, the Fleet.time at which its last migration was abandoned."""

    def observe_records(self, records: Mapping[int, LaneRecord]) -> None:
        """Learn the stored records, and poll the satellites whose plans they change."""
        for lane, record in records.items():
            previous = self._records.get(lane, record)
            self._records[lane] = record
            migration = self._migrations.get(lane)
            if migration and migration.record.revision == record.revision:
                continue
            for plan in set(previous.live_plans) ^ set(record.live_plans):
                self._fleet.request_polls(plan.named_satellites)
            if migration:
                self._end_phase(self._migrations.pop(lane), record)
            if record.phase != "serving":
                logger.info("lane %d in epoch %d is %s", lane, record.plan.epoch, record.phase)
                self._migrations[lane] = Migration(
                    record, self._fleet.time, self._count_required_bytes(record)
                )

    def advance_migrations(self, now: float) -> list[LaneRecord]:
        """Return the next record of every lane whose phase is complete or has timed out."""
        if now - self._advance_time >= LEADERSHIP_TIMEOUT_S:
            for migration in self._migrations.values():
                migration.ready_time = math.inf  # The lane may have been in use since the previous call.
        self._advance_time = now
        records = (self._advance_migration(migration) for migration in self._migrations.values())
        return [record for record in records if record]

    def get_ready_duration(self, lane: int) -> float:
        """Return for how long the lane's phase has awaited no node, or a negative number."""
        return self._fleet.time - self._migrations[lane].ready_time

    def get_status(self) -> list[dict[str, Any]]:
        return [self._describe_migration(migration) for migration in self._migrations.values()]

    def get_abandoned_status(self) -> list[dict[str, Any]]:
        return list(self._history)

    def _advance_migration(self, migration: Migration) -> LaneRecord | None:
        record = migration.record
        plan, other_plan = record.plan, record.other_plan or record.plan
        if record.phase in ("draining", "emptying", "retiring"):
            previous_plan = other_plan if record.phase == "retiring" else plan
            migration.awaited_nodes = self._fleet.get_stations_using(previous_plan, record.revision)
        else:
            missing_bytes = self._get_missing_bytes(record)
            migration.awaited_nodes = [satellite for satellite, count in missing_bytes.items() if count != 0]
            self._fleet.request_polls(migration.awaited_nodes)
        migration.ready_time = (
            math.inf if migration.awaited_nodes else min(migration.ready_time, self._fleet.time)
        )
        if record.phase in ROLLOUT_PHASES:
            return None  # RolloutDriver advances these.
        if not migration.awaited_nodes:
            match record.phase:
                case "preparing":
                    return LaneRecord(other_plan, "retiring", plan)
                case "draining":
                    return LaneRecord(plan, "replacing", other_plan)
                case "replacing":
                    return LaneRecord(other_plan)
                case _:
                    return LaneRecord(plan)
        is_expired = self._fleet.time - migration.start_time >= PHASE_TIMEOUTS_S.get(record.phase, math.inf)
        awaits_failed = not self._fleet.failed_satellites.isdisjoint(migration.awaited_nodes)
        if is_expired or (record.phase == "preparing" and awaits_failed):
            return LaneRecord(plan, "restoring" if record.phase == "replacing" else "serving")
        return None

    def _get_missing_bytes(self, record: LaneRecord) -> dict[int, int | None]:
        """Cover every satellite of the target plan, except a failed one that gains nothing or is in a band.

        The value is None until the satellite has reported that plan.
        """
        plan, committed_blocks = _get_target_plan(record), record.plan.satellite_blocks
        return {
            satellite: self._fleet.get_missing_bytes(satellite, plan)
            for satellite, block_ids in plan.satellite_blocks.items()
            if satellite not in self._fleet.failed_satellites
            or not (plan.decode_mode == "band" or block_ids <= committed_blocks.get(satellite, set()))
        }

    def _count_required_bytes(self, record: LaneRecord) -> dict[int, int]:
        source_plan = record.other_plan if record.phase == "retiring" else record.plan
        keeps_blocks = record.phase not in (*ROLLOUT_PHASES, "restoring")
        held_blocks = source_plan.satellite_blocks if source_plan and keeps_blocks else {}
        return {
            satellite: int(get_total_bytes(block_ids - held_blocks.get(satellite, set()), self._costs))
            for satellite, block_ids in _get_target_plan(record).satellite_blocks.items()
        }

    def _end_phase(self, migration: Migration, record: LaneRecord) -> None:
        previous = migration.record
        if previous.phase == "retiring" or previous.other_plan is None:
            return
        if previous.other_plan not in (record.plan, record.other_plan):
            status = self._describe_migration(migration)
            logger.warning("abandoned a migration: %s", status)
            self._history.append(status)
            self.abandon_times[record.plan.lane] = self._fleet.time

    def _describe_migration(self, migration: Migration) -> dict[str, Any]:
        record = migration.record
        epochs = [plan.epoch for plan in (record.plan, record.other_plan) if plan]
        required_bytes = migration.required_bytes
        missing_bytes = {
            satellite: required_bytes[satellite] if count is None else count
            for satellite, count in self._get_missing_bytes(record).items()
        }
        return {
            "lane": record.plan.lane,
            "phase": record.phase,
            "from_epoch": min(epochs),
            "to_epoch": max(epochs),
            "age_s": self._fleet.time - migration.start_time,
            "missing_bytes": sum(missing_bytes.values()),
            # A satellite that has lost its disk also lacks the blocks that it had.
            "total_bytes": sum(max(required_bytes[node], count) for node, count in missing_bytes.items()),
            "waiting_for": [self._nodes.get_name(node) for node in migration.awaited_nodes],
        }


def _get_target_plan(record: LaneRecord) -> LanePlan:
    """Return the plan with which the lane serves once its migration succeeds."""
    return record.plan if record.phase == "retiring" else record.other_plan or record.plan
