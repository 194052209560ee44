"""The store's record of the latest rollout, which launchers write and controllers and stations follow."""

from collections.abc import Iterable
from typing import Literal

import msgspec

from orbitmesh.model.identity import FIRST_MODEL
from orbitmesh.protocol.lane_records import CONTROL_PREFIX, ROLLOUT_PHASES, LaneRecord

ROLLOUT_KEY = CONTROL_PREFIX + "rollout"


class ModelEntry(msgspec.Struct, frozen=True):
    name: str
    source: str
    """An absolute directory or a Hub id, from which every host loads the model."""


class Rollout(msgspec.Struct, frozen=True):
    deployment: str = ""
    """The deployment to which the fields other than models apply."""
    model: str = FIRST_MODEL
    previous_model: str = FIRST_MODEL
    intent: Literal["running", "cancelled", "failed"] = "running"
    error: str | None = None
    models: dict[str, ModelEntry] = {}
    """By weights digest, the models of all rollouts, oldest first. Their finished streams replay."""

    @property
    def target_model(self) -> str:
        return self.model if self.intent == "running" else self.previous_model

    def list_pending_lanes(self, records: Iterable[LaneRecord]) -> list[int]:
        """Return the lanes that do not serve target_model yet."""
        return [
            record.plan.lane
            for record in records
            if record.plan.model != self.target_model or record.phase in ROLLOUT_PHASES
        ]


def decode_rollout(payload: bytes | None) -> Rollout:
    return msgspec.msgpack.decode(payload, type=Rollout) if payload else Rollout()


def select_rollout(rollout: Rollout, deployment: str) -> Rollout:
    """Return rollout, or only its models if it belongs to another deployment."""
    return rollout if rollout.deployment == deployment else Rollout(models=rollout.models)
