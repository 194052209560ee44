"""The committed plans that a driver has seen in the store, against which traces are checked."""

from typing import Any

import msgspec

from orbitmesh.controller.bootstrap import get_deployment_keys
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.lane_records import LaneRecord, verify_values
from orbitmesh.protocol.rollouts import ROLLOUT_KEY, Rollout, decode_rollout, select_rollout
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.runtime.common.deployment import Deployment

MAX_SUPERSEDED_PLAN_COUNT = 8192


class PlanHistory:
    def __init__(self, deployment: Deployment) -> None:
        self.keys = get_deployment_keys(deployment.initial_plan, deployment.context, deployment.placement)
        self.records: dict[int, LaneRecord] = {}
        self.rollout = Rollout()
        self.foreign_deployment = ""
        """The deployment to which the stored rollout belongs, if that is another one."""
        self._values: dict[str, bytes] = {}
        self._current_plans: dict[int, LanePlan] = {}
        self._superseded_plans: dict[tuple[int, int], msgspec.Raw] = {}
        """Entries of GET /plans by lane and epoch. A decoded plan takes about ten times the memory."""

    @property
    def rollout_value(self) -> bytes | None:
        return self._values.get(ROLLOUT_KEY)

    @property
    def is_rollout_damaged(self) -> bool:
        """Whether the leading controller must rebuild the stored record first."""
        value = self.rollout_value
        has_wrong_checksum = value is not None and bool(verify_values({ROLLOUT_KEY: value})[1])
        return has_wrong_checksum or not self.rollout.covers_lanes(self.records.values())

    def create_revision_transaction(self) -> Transaction:
        return Transaction(read_prefixes=(self.keys.revisions_key, ROLLOUT_KEY))

    def is_stale(self, result: TransactionResult) -> bool:
        """Take the result of the revision transaction, and return whether the plans must be read."""
        keys = (self.keys.revisions_key, ROLLOUT_KEY)
        return not self._current_plans or any(result.values.get(key) != self._values.get(key) for key in keys)

    def create_read_transaction(self) -> Transaction:
        return Transaction(read_prefixes=(self.keys.prefix, ROLLOUT_KEY))

    def add_plans(self, result: TransactionResult) -> list[LanePlan]:
        """Take the result of the read transaction, and return the plans that have become current."""
        previous_values, self._values = self._values, result.values
        new_plans = []
        changes = {key: value for key, value in result.values.items() if value != previous_values.get(key)}
        for key, value in verify_values(changes)[0].items():
            if key == ROLLOUT_KEY:
                stored = decode_rollout(value)
                self.rollout = select_rollout(stored, self.keys.deployment)
                self.foreign_deployment = "" if self.rollout == stored else stored.deployment
            for lane, record in self.keys.decode_records({key: value}).items():
                if record.revision >= self.records.get(lane, record).revision:
                    self.records[lane] = record
                if record.phase == "retiring" and record.other_plan:
                    self._add_plan(record.other_plan)
                if self._add_plan(record.plan):
                    new_plans.append(record.plan)
        return new_plans

    def get_latest_epoch(self) -> int:
        return max((plan.epoch for plan in self._current_plans.values()), default=0)

    def get_current_plans(self) -> list[LanePlan]:
        return list(self._current_plans.values())

    def encode_plans(self) -> bytes:
        """Return the body of GET /plans."""
        current_entries = [_encode_entry(plan, is_current=True) for plan in self._current_plans.values()]
        return msgspec.json.encode([*self._superseded_plans.values(), *current_entries])

    def describe_plans(self) -> list[dict[str, Any]]:
        return msgspec.json.decode(self.encode_plans(), type=list[dict[str, Any]])

    def _add_plan(self, plan: LanePlan) -> bool:
        current = self._current_plans.setdefault(plan.lane, plan)
        if current.epoch == plan.epoch:
            return current is plan
        older, newer = (current, plan) if current.epoch < plan.epoch else (plan, current)
        self._current_plans[plan.lane] = newer
        self._superseded_plans[older.lane, older.epoch] = _encode_entry(older, is_current=False)
        if len(self._superseded_plans) > MAX_SUPERSEDED_PLAN_COUNT:
            del self._superseded_plans[next(iter(self._superseded_plans))]
        return newer is plan


def _encode_entry(plan: LanePlan, is_current: bool) -> msgspec.Raw:
    return msgspec.Raw(msgspec.json.encode(msgspec.structs.asdict(plan) | {"current": is_current}))
