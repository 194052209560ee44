"""The operator's changes to the rollout record, and its status, for both drivers."""

from collections import Counter
from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.checkpoint.library import describe_restart
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.placement.plan import find_sharing_lanes
from orbitmesh.protocol.lane_records import add_checksums
from orbitmesh.protocol.rollouts import ROLLOUT_KEY, ModelEntry, Rollout, encode_models
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.common.plan_history import PlanHistory

MAX_MODEL_COUNT = 32
"""Stations poll the record, so older models remain only under MODEL_PREFIX."""


def start_rollout(deployment: Deployment, plans: PlanHistory, checkpoint: Checkpoint, source: str) -> Rollout:
    """Return the record that rolls checkpoint out. Raises UsageError."""
    if not deployment.context.nodes.controllers:
        raise UsageError(
            f"model {source}: a rollout needs a controller, and service.controller_count is 0; restart the "
            "cluster with one, or with this --model"
        )
    first, rollout, digest = deployment.checkpoint, plans.rollout, checkpoint.identity.weights_digest
    model, lanes = first.identity.get_model_id(digest), plans.get_current_plans()
    # Saved streams repeat the name, so another directory of known weights changes only the source.
    known_entry = (
        rollout.models.get(digest) if model != FIRST_MODEL else _get_entry(deployment, rollout, model)
    )
    entry = ModelEntry(
        known_entry.name if known_entry and known_entry.source else checkpoint.config.name, source
    )
    if is_rollout_pending(plans):
        if model != rollout.model:
            raise UsageError(
                f"model {source}: the rollout of {_get_entry(deployment, rollout, rollout.model).name} still "
                "changes lanes; wait for its end, or for the end of `orbitmesh deploy --cancel`"
            )
        return replace(rollout, intent="running", error=None, models=rollout.models | {digest: entry})
    if model != rollout.target_model and len(find_sharing_lanes(lanes, lanes[0])) == len(lanes):
        raise UsageError(
            f"model {source}: a rollout needs two lanes without a common satellite, so that one serves while "
            f"the other switches; {describe_restart(model == FIRST_MODEL)}"
        )
    models = {first.identity.weights_digest: _get_entry(deployment, rollout, FIRST_MODEL)} | rollout.models
    for key in (first.identity.get_weights_digest(rollout.target_model), digest):
        models[key] = models.pop(key, ModelEntry("", ""))
    models[digest] = entry
    models = dict(list(models.items())[-MAX_MODEL_COUNT:])
    return Rollout(
        plans.keys.deployment,
        model,
        rollout.target_model,
        models=models,
        tokenizer_digest=first.identity.tokenizer_digest,
    )


def stop_rollout(plans: PlanHistory, error: str | None = None) -> Rollout:
    """Return the record that takes the switched lanes back. Raises UsageError if no rollout is running."""
    if not is_rollout_pending(plans):
        raise UsageError("no rollout is running; to return to an earlier model, deploy that model")
    if plans.rollout.intent != "running":
        return plans.rollout
    return replace(plans.rollout, intent="failed" if error else "cancelled", error=error)


def is_rollout_pending(plans: PlanHistory) -> bool:
    return bool(plans.rollout.list_pending_lanes(plans.records.values()))


def create_rollout_transaction(plans: PlanHistory, rollout: Rollout) -> Transaction:
    """The transaction fails if the record has changed since plans read it."""
    writes = add_checksums({ROLLOUT_KEY: msgspec.msgpack.encode(rollout), **encode_models(rollout.models)})
    return Transaction(conditions={ROLLOUT_KEY: plans.rollout_value}, writes=writes)


def describe_rollout(deployment: Deployment, plans: PlanHistory, leader: Mapping[str, Any]) -> dict[str, Any]:
    """Return the fields of GET /status about models. leader is the leading controller's status."""
    rollout, identity, is_pending = plans.rollout, deployment.checkpoint.identity, is_rollout_pending(plans)
    lane_counts = Counter(item.plan.model for item in plans.records.values() if item.phase != "switching")
    models = dict.fromkeys([FIRST_MODEL, *map(identity.get_model_id, rollout.models)])
    entries = {model: _get_entry(deployment, rollout, model) for model in models}
    progress = {
        "state": "complete" if rollout.intent == "running" and not is_pending else rollout.intent,
        "model": entries[rollout.model].name,
        "previous_model": entries[rollout.previous_model].name,
        "is_changing_lanes": is_pending,
        "switched_lane_count": lane_counts[rollout.model],
        "pending_lane_count": len(rollout.list_pending_lanes(plans.records.values())),
        "lane_count": len(plans.records),
        "waiting_reason": leader.get("rollout_waiting_reason") if is_pending else None,
        "error": rollout.error,
    }
    return {
        "model": entries[rollout.previous_model if is_pending else rollout.target_model].source,
        "models": [
            {
                "name": entry.name,
                "source": entry.source,
                "system_fingerprint": identity.get_fingerprint(model),
                "lane_count": lane_counts[model],
            }
            for model, entry in entries.items()
        ],
        "deployment": progress if rollout.deployment else None,
    }


def _get_entry(deployment: Deployment, rollout: Rollout, model: str) -> ModelEntry:
    first = deployment.checkpoint
    return rollout.models[model] if model else ModelEntry(first.config.name, str(first.directory.absolute()))
