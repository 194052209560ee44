"""The store's record of the latest rollout, which launchers write and controllers and stations follow."""

from collections.abc import Collection, Iterable, Mapping
from typing import Literal

import msgspec

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.placement.plan import Plan
from orbitmesh.protocol.lane_records import CONTROL_PREFIX, ROLLOUT_PHASES, LaneRecord

ROLLOUT_KEY = CONTROL_PREFIX + "rollout"
MODEL_PREFIX = "models/v1/"
"""By weights digest, the ModelEntry of every model of any rollout. Their finished streams replay, so these
keys are outside CONTROL_PREFIX, and a backup copies them with the streams."""


class ModelEntry(msgspec.Struct, frozen=True):
    name: str
    source: str
    """An absolute directory or a Hub id, from which every host loads the model."""


class Rollout(msgspec.Struct, frozen=True):
    deployment: str = ""
    """The deployment whose lanes follow the fields other than models. Its prefix identifies FIRST_MODEL."""
    model: str = FIRST_MODEL
    previous_model: str = FIRST_MODEL
    intent: Literal["running", "cancelled", "failed"] = "running"
    error: str | None = None
    models: dict[str, ModelEntry] = {}
    """By weights digest, the models of the latest rollouts, oldest first."""
    tokenizer_digest: str = ""
    """That of model and previous_model. A start adds it to a rebuilt record, or an earlier release's."""

    @property
    def target_model(self) -> str:
        return self.model if self.intent == "running" else self.previous_model

    def covers_lanes(self, records: Iterable[LaneRecord]) -> bool:
        """Return False if a lane has a third model, which shows that a later record has been lost."""
        return all(record.plan.model in (self.model, self.previous_model) for record in records)

    def list_pending_lanes(self, records: Iterable[LaneRecord]) -> list[int]:
        """Return the lanes that do not serve target_model yet."""
        return [
            record.plan.lane
            for record in records
            if record.plan.model != self.target_model or record.phase in ROLLOUT_PHASES
        ]


class RolloutSnapshot(msgspec.Struct, frozen=True):
    """The models of a deployment, which a preload writes and a restore commits."""

    rollout: Rollout
    lane_models: dict[int, str]

    def assign_models(self, plan: Plan) -> Plan:
        return tuple(
            msgspec.structs.replace(each, model=self.lane_models.get(each.lane, self.rollout.target_model))
            for each in plan
        )


def decode_rollout(payload: bytes | None) -> Rollout:
    return msgspec.msgpack.decode(payload, type=Rollout) if payload else Rollout()


def encode_models(models: Mapping[str, ModelEntry]) -> dict[str, bytes]:
    return {MODEL_PREFIX + digest: msgspec.msgpack.encode(entry) for digest, entry in models.items()}


def decode_models(payloads: Mapping[str, bytes], damaged_keys: Iterable[str]) -> dict[str, ModelEntry]:
    """Take the results of verify_values. The key of a damaged entry still proves that its model served."""
    models = {}
    for key in [*payloads, *damaged_keys]:
        if key.startswith(MODEL_PREFIX):
            digest = key.removeprefix(MODEL_PREFIX)
            models[digest] = (
                msgspec.msgpack.decode(payloads[key], type=ModelEntry)
                if key in payloads
                else create_placeholder_entry(digest)
            )
    return models


def create_placeholder_entry(digest: str) -> ModelEntry:
    return ModelEntry(f"model-{digest[:12]}", "")


def rebuild_rollout(
    deployment: str, records: Collection[LaneRecord], entries: Mapping[str, ModelEntry]
) -> Rollout:
    """Return a record that continues in the direction of the lanes' latest change."""
    plans = sorted(
        (record.phase in ROLLOUT_PHASES, plan.epoch, plan.model)
        for record in records
        for plan in (record.plan, record.other_plan)
        if plan
    )
    models = list(dict.fromkeys(model for _, _, model in reversed(plans))) or [FIRST_MODEL]
    if models == [FIRST_MODEL]:
        return Rollout()
    warning = f"{ROLLOUT_KEY} was damaged, and is rebuilt from the lanes; cancel if this is the wrong model"
    return Rollout(
        deployment,
        model=models[0],
        previous_model=models[-1],
        error=warning if len(models) > 1 else None,
        models={key: entries.get(key) or create_placeholder_entry(key) for key in reversed(models) if key},
    )


def select_rollout(rollout: Rollout, deployment: str) -> Rollout:
    """Return rollout, or only its models if it belongs to another deployment."""
    return rollout if rollout.deployment == deployment else Rollout(models=rollout.models)
