"""The keys and values under which the store keeps plans. The key prefix holds the format's version."""

import re
import zlib
from collections.abc import Mapping
from contextlib import suppress
from functools import cached_property
from typing import Literal

import msgspec

from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.protocol.checksums import DamagedValueError, add_checksum, verify_checksum

CONTROL_PREFIX = "control/v1/"
DEPLOYMENT_KEY = CONTROL_PREFIX + "deployment"
"""The digest of the deployment that is running."""
LAST_EPOCH_KEY = CONTROL_PREFIX + "last-epoch"
"""The highest epoch number that any deployment has allocated, in decimal."""
LEASE_PREFIX = CONTROL_PREFIX + "lease/"
COPY_PREFIX = CONTROL_PREFIX + "copies/"
_COPIED_KEYS = frozenset(CONTROL_PREFIX + name for name in ("drains", "fleet", "rollout"))
"""Nothing else implies the operator's requests, so each write of these keys also writes a copy."""
_PLAN_KEY_PATTERN = re.compile(CONTROL_PREFIX + "plans/[^/]+/(first|revisions|lanes/.*)")

Phase = Literal[
    "serving", "preparing", "retiring", "draining", "replacing", "restoring", "emptying", "switching"
]
CLOSED_PHASES = ("draining", "replacing", "restoring")
"""The phases of a migration in which stations move streams off the lane."""
ROLLOUT_PHASES = ("emptying", "switching")
"""Like draining and replacing, for a change of model."""


class LaneRecord(msgspec.Struct, frozen=True, dict=True):
    plan: LanePlan
    """The committed plan."""
    phase: Phase = "serving"
    other_plan: LanePlan | None = None
    """The previous plan while retiring. Otherwise the next plan, if there is one."""
    revision: int = 0
    """Increases with each write to any lane of the deployment."""

    @cached_property
    def live_plans(self) -> tuple[LanePlan, ...]:
        """The plans whose blocks satellites must hold in this phase, the most urgent first."""
        if self.other_plan is None or self.phase in ("draining", "emptying"):
            return (self.plan,)
        return (
            (self.other_plan,) if self.phase in ("replacing", "switching") else (self.plan, self.other_plan)
        )


class DeploymentKeys:
    """The keys of one deployment. A lane without a key of its own is still in its first epoch."""

    def __init__(self, deployment: str) -> None:
        self.deployment = deployment
        self.prefix = f"{CONTROL_PREFIX}plans/{deployment}/"
        self.first_plan_key = self.prefix + "first"
        self.revisions_key = self.prefix + "revisions"
        self.drains_key = self.prefix + "drains"
        """Only earlier releases write it. See DRAINS_KEY."""
        self.lane_prefix = self.prefix + "lanes/"

    def get_lane_key(self, lane: int) -> str:
        return f"{self.lane_prefix}{lane:06d}"

    def decode_records(self, values: Mapping[str, bytes]) -> dict[int, LaneRecord]:
        """Return the records that values holds, by lane. values is from verify_values, with any keys."""
        records = {}
        if self.first_plan_key in values:
            plan = msgspec.msgpack.decode(zlib.decompress(values[self.first_plan_key]), type=Plan)
            records = {lane_plan.lane: LaneRecord(lane_plan) for lane_plan in plan}
        for key, value in values.items():
            if key.startswith(self.lane_prefix):
                record = msgspec.msgpack.decode(value, type=LaneRecord)
                records[record.plan.lane] = record
        return records

    def decode_revisions(self, values: Mapping[str, bytes]) -> dict[int, int]:
        """Return the revision of each lane that has a key of its own."""
        value = values.get(self.revisions_key)
        return msgspec.msgpack.decode(value, type=dict[int, int]) if value else {}


def is_plan_key(key: str) -> bool:
    """Return whether key holds a lane's record or revision, in any deployment."""
    return bool(_PLAN_KEY_PATTERN.fullmatch(key))


def get_copy_key(key: str) -> str:
    return COPY_PREFIX + key.removeprefix(CONTROL_PREFIX)


def add_checksums(payloads: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the values to write, with the copies of the operator's records."""
    copies = {get_copy_key(key): payload for key, payload in payloads.items() if key in _COPIED_KEYS}
    return {key: add_checksum(key, payload) for key, payload in {**payloads, **copies}.items()}


def verify_values(values: Mapping[str, bytes]) -> tuple[dict[str, bytes], list[str]]:
    """Return the payloads of the intact values, and the keys of the damaged ones.

    A damaged key has a payload too if values has its intact copy. The copies are in neither result.
    """
    payloads, damaged_keys = {}, []
    for key, value in values.items():
        if key.startswith(COPY_PREFIX):
            continue
        # 0.1.0 saved no checksums. Its other values belong to a deployment that no later release selects.
        is_unchecked = key == LAST_EPOCH_KEY and value.isdigit()
        try:
            payloads[key] = value if is_unchecked else verify_checksum(key, value)
        except DamagedValueError:
            damaged_keys.append(key)
            if (copy_key := get_copy_key(key)) in values:
                with suppress(DamagedValueError):
                    payloads[key] = verify_checksum(copy_key, values[copy_key])
    return payloads, damaged_keys


def encode_first_plan(plan: Plan) -> bytes:
    """Compress the plans of all lanes into one value, so that one transaction commits them all."""
    return zlib.compress(msgspec.msgpack.encode(plan))
