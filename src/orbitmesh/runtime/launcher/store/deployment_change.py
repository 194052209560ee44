"""Carries the operator's rollout and drains over to a start with another scenario, placement or release.

Plans belong to one deployment. A rollout belongs to the --model that it replaced, in any deployment.
"""

import logging
from collections.abc import Mapping
from pathlib import Path

import msgspec

from orbitmesh.controller.bootstrap import assign_epoch, get_first_model_prefix
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.checkpoint.library import describe_restart
from orbitmesh.placement.plan import Plan, find_sharing_lanes
from orbitmesh.protocol.drains import DRAINS_KEY, DeploymentDrainRecord, DrainRecord
from orbitmesh.protocol.lane_records import (
    COPY_PREFIX,
    DEPLOYMENT_KEY,
    LAST_EPOCH_KEY,
    DeploymentKeys,
    add_checksums,
    encode_first_plan,
    verify_values,
)
from orbitmesh.protocol.rollouts import (
    MODEL_PREFIX,
    ROLLOUT_KEY,
    Rollout,
    RolloutSnapshot,
    decode_models,
    decode_rollout,
    rebuild_rollout,
)
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.common.rollouts import MAX_MODEL_COUNT
from orbitmesh.satellite.weights.manifest import MANIFEST_FILE, decode_manifest
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.store.interface import StoreClient

logger = logging.getLogger(__name__)

_UNLISTED_DIGEST = "unlisted"
"""Stands for any model that a rebuilt or truncated list omits."""


async def transfer_operator_records(
    store: StoreClient, deployment: Deployment, state_path: Path | None = None
) -> None:
    """Call before DEPLOYMENT_KEY names deployment. Hosts may race.

    state_path has the satellites' disks, before their preload. Raises StoreUnavailableError and UsageError.
    """
    request_keys = (DEPLOYMENT_KEY, LAST_EPOCH_KEY, ROLLOUT_KEY, DRAINS_KEY, COPY_PREFIX, MODEL_PREFIX)
    nodes, deployment_id = deployment.context.nodes, deployment.get_id()
    prefixes: tuple[str, ...] = ()
    while True:
        (result,) = await store.execute([Transaction(read_prefixes=(*request_keys, *prefixes))])
        payloads, damaged_keys = verify_values(result.values)
        is_lost = ROLLOUT_KEY in damaged_keys and ROLLOUT_KEY not in payloads
        if is_lost and (keys := _get_previous_keys(payloads)).deployment != deployment_id:
            records, models = keys.decode_records(payloads).values(), decode_models(payloads, damaged_keys)
            payloads[ROLLOUT_KEY] = msgspec.msgpack.encode(rebuild_rollout(keys.deployment, records, models))
        if prefixes != (required_prefixes := _list_required_prefixes(payloads)):
            prefixes = required_prefixes
        elif DRAINS_KEY not in result.values and (drains := convert_released_drains(payloads, nodes)):
            await store.execute([Transaction(conditions={DRAINS_KEY: None}, writes=drains)])
        elif decode_rollout(payloads.get(ROLLOUT_KEY)).deployment not in ("", deployment_id):
            await store.execute([_create_rollout_transfer(result.values, payloads, deployment, state_path)])
        else:
            _check_tokenizer(snapshot := decode_snapshot(payloads), deployment)
            if not snapshot.rollout.deployment or snapshot.rollout.tokenizer_digest:
                return
            await store.execute([_create_tokenizer_update(result.values, snapshot.rollout, deployment)])


def convert_released_drains(payloads: Mapping[str, bytes], nodes: NodeDirectory) -> dict[str, bytes]:
    """Return the entry of DRAINS_KEY for the node ids that an earlier release saved, or no entry."""
    payload = payloads.get(_get_previous_keys(payloads).drains_key)
    if not payload or DRAINS_KEY in payloads:
        return {}
    nodes_by_owner = msgspec.msgpack.decode(payload, type=DeploymentDrainRecord).nodes_by_owner
    drainable = frozenset([*nodes.satellites, *nodes.stations])
    owners = {owner: frozenset(map(nodes.get_name, ids & drainable)) for owner, ids in nodes_by_owner.items()}
    return add_checksums({DRAINS_KEY: msgspec.msgpack.encode(DrainRecord(1, owners))})


def decode_snapshot(payloads: Mapping[str, bytes]) -> RolloutSnapshot:
    """Return the stored rollout, and the lanes' models in the deployment that it names."""
    rollout = decode_rollout(payloads.get(ROLLOUT_KEY))
    records = DeploymentKeys(rollout.deployment).decode_records(payloads)
    return RolloutSnapshot(rollout, {lane: record.plan.model for lane, record in records.items()})


def transfer_snapshot(
    snapshot: RolloutSnapshot, deployment: Deployment, state_path: Path | None = None
) -> RolloutSnapshot:
    """Return the rollout and the lanes' models with which deployment starts. Raises UsageError."""
    _check_tokenizer(snapshot, deployment)
    rollout = snapshot.rollout
    if rollout.deployment in ("", deployment.get_id()):
        return snapshot
    weights_digest = deployment.checkpoint.identity.weights_digest
    is_ambiguous = has_first_model(rollout, weights_digest) and any(
        has_first_model(rollout, digest) for digest in {*rollout.models, _UNLISTED_DIGEST} - {weights_digest}
    )
    saved_digests = _read_first_model_digests(state_path, rollout) if is_ambiguous and state_path else set()
    if not has_first_model(rollout, weights_digest) or (
        saved_digests and deployment.checkpoint.digest not in saved_digests
    ):
        logger.warning(
            "--model differs from that of the last rollout; serving %s on all lanes",
            deployment.checkpoint.config.name,
        )
        return RolloutSnapshot(Rollout(models=rollout.models), {})
    if is_ambiguous and not saved_digests:
        logger.warning(
            "the rollout record of an earlier release cannot show whether --model has changed, so its last "
            "rollout continues; if %s should serve instead, run `orbitmesh deploy` with that --model",
            deployment.checkpoint.config.name,
        )
    rollout = msgspec.structs.replace(rollout, deployment=deployment.get_id())
    can_continue = _can_continue_rollout(snapshot, deployment.initial_plan)
    return RolloutSnapshot(rollout, snapshot.lane_models if can_continue else {})


def has_first_model(rollout: Rollout, weights_digest: str) -> bool:
    """Return whether FIRST_MODEL in rollout stands for weights_digest."""
    if "-" in rollout.deployment:
        return rollout.deployment.startswith(get_first_model_prefix(weights_digest))
    # Up to 74abcb6, an id had no prefix. models listed the first model, and ended with the lanes' models.
    lane_models = (rollout.model, rollout.previous_model)
    candidates = [digest for digest in rollout.models if digest not in lane_models]
    if candidates and FIRST_MODEL in lane_models:
        return weights_digest == candidates[-1]
    is_incomplete = not candidates or len(rollout.models) >= MAX_MODEL_COUNT  # Rebuilt or truncated.
    return weights_digest not in lane_models if is_incomplete else weights_digest in candidates


def _check_tokenizer(snapshot: RolloutSnapshot, deployment: Deployment) -> None:
    """Raise UsageError if deployed weights would serve with another tokenizer than their own."""
    rollout, identity = snapshot.rollout, deployment.checkpoint.identity
    if (
        rollout.tokenizer_digest not in ("", identity.tokenizer_digest)
        and has_first_model(rollout, identity.weights_digest)
        and {rollout.target_model, *snapshot.lane_models.values()} != {FIRST_MODEL}
    ):
        raise UsageError(
            f"--model {deployment.checkpoint.directory} has another tokenizer.json, chat template or special "
            "token than the deployed model; to keep that model, give the previous --model; otherwise "
            f"{describe_restart(has_first_weights=True)}"
        )


def _create_tokenizer_update(
    values: Mapping[str, bytes], rollout: Rollout, deployment: Deployment
) -> Transaction:
    digest = deployment.checkpoint.identity.tokenizer_digest
    payload = msgspec.msgpack.encode(msgspec.structs.replace(rollout, tokenizer_digest=digest))
    return Transaction(
        conditions={ROLLOUT_KEY: values.get(ROLLOUT_KEY)}, writes=add_checksums({ROLLOUT_KEY: payload})
    )


def _read_first_model_digests(state_path: Path, rollout: Rollout) -> set[str]:
    """Return the Checkpoint.digest of each --model under which a satellite held a model of rollout."""
    deployed_models = {rollout.model, rollout.previous_model} - {FIRST_MODEL}
    manifests = (decode_manifest(path.read_bytes()) for path in state_path.glob(f"*/{MANIFEST_FILE}"))
    return {
        manifest.model_digest
        for manifest in manifests
        if manifest and any(plan.model in deployed_models for plan in manifest.plans)
    }


def _get_previous_keys(payloads: Mapping[str, bytes]) -> DeploymentKeys:
    return DeploymentKeys(payloads.get(DEPLOYMENT_KEY, b"").decode())


def _list_required_prefixes(payloads: Mapping[str, bytes]) -> tuple[str, ...]:
    named_ids = {
        _get_previous_keys(payloads).deployment,
        decode_rollout(payloads.get(ROLLOUT_KEY)).deployment,
    }
    return tuple(DeploymentKeys(each).prefix for each in sorted(named_ids - {""}))


def _can_continue_rollout(snapshot: RolloutSnapshot, plan: Plan) -> bool:
    """Return whether plan has the same lanes, one model on each satellite, and two independent lanes."""
    if snapshot.lane_models.keys() != {lane.lane for lane in plan}:
        return False
    satellite_models: dict[int, str] = {}
    return len(find_sharing_lanes(plan, plan[0])) < len(plan) and all(
        satellite_models.setdefault(satellite, lane.model) == lane.model
        for lane in snapshot.assign_models(plan)
        for satellite in lane.satellite_blocks
    )


def _create_rollout_transfer(
    values: Mapping[str, bytes],
    payloads: Mapping[str, bytes],
    deployment: Deployment,
    state_path: Path | None,
) -> Transaction:
    """Only the deployment that ROLLOUT_KEY names keeps plans with another model than FIRST_MODEL."""
    previous, keys = decode_snapshot(payloads), DeploymentKeys(deployment.get_id())
    previous_keys = DeploymentKeys(previous.rollout.deployment)
    snapshot = transfer_snapshot(previous, deployment, state_path)
    epochs = [record.plan.epoch for record in previous_keys.decode_records(payloads).values()]
    epoch = max([int(payloads.get(LAST_EPOCH_KEY, 0)), *epochs]) + 1
    plan = assign_epoch(snapshot.assign_models(deployment.initial_plan), epoch)
    writes = {
        ROLLOUT_KEY: msgspec.msgpack.encode(snapshot.rollout),
        LAST_EPOCH_KEY: b"%d" % epoch,
        keys.first_plan_key: encode_first_plan(plan),
    }
    return Transaction(
        conditions={key: values.get(key) for key in (ROLLOUT_KEY, LAST_EPOCH_KEY)},
        writes=add_checksums(writes),
        # etcd refuses a write inside a deleted range, so keys.prefix cannot be deleted as a whole.
        delete_prefixes=(previous_keys.prefix, keys.lane_prefix, keys.revisions_key),
    )
