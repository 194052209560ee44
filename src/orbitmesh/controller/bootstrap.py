"""The store's first entries for a deployment: one model, scenario and placement."""

import hashlib

import msgspec

from orbitmesh.placement.plan import Plan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.lane_records import (
    DEPLOYMENT_KEY,
    LAST_EPOCH_KEY,
    DeploymentKeys,
    add_checksums,
    encode_first_plan,
    verify_values,
)
from orbitmesh.protocol.rollouts import ROLLOUT_KEY, RolloutSnapshot
from orbitmesh.protocol.transactions import Transaction


def get_deployment_keys(initial_plan: Plan, context: NodeContext, placement: str) -> DeploymentKeys:
    parts = [context.model_digest, context.scenario.model_dump_json(), placement]
    parts += [lane_plan.digest.hex() for lane_plan in initial_plan]
    return DeploymentKeys(hashlib.blake2b("\n".join(parts).encode(), digest_size=8).hexdigest())


def create_bootstrap_transactions(
    initial_plan: Plan, context: NodeContext, placement: str, snapshot: RolloutSnapshot | None = None
) -> list[Transaction]:
    """Return idempotent transactions that select the deployment and, in a new store, commit initial_plan.

    A store that has served another deployment has already used initial_plan's epoch number. There, the
    first leader commits initial_plan under a new number.
    """
    keys = get_deployment_keys(initial_plan, context, placement)
    last_epoch = max(lane_plan.epoch for lane_plan in initial_plan)
    rollout_transactions = []
    if snapshot and snapshot.rollout.deployment == keys.deployment:
        initial_plan = tuple(
            msgspec.structs.replace(
                plan, model=snapshot.lane_models.get(plan.lane, snapshot.rollout.target_model)
            )
            for plan in initial_plan
        )
        writes = add_checksums({ROLLOUT_KEY: msgspec.msgpack.encode(snapshot.rollout)})
        rollout_transactions.append(Transaction(conditions={ROLLOUT_KEY: None}, writes=writes))
    return [
        # This is first, because an epoch counter without DEPLOYMENT_KEY marks an unfinished restore.
        Transaction(writes=add_checksums({DEPLOYMENT_KEY: keys.deployment.encode()})),
        *rollout_transactions,
        Transaction(
            conditions={LAST_EPOCH_KEY: None},
            writes=add_checksums(
                {LAST_EPOCH_KEY: b"%d" % last_epoch, keys.first_plan_key: encode_first_plan(initial_plan)}
            ),
        ),
    ]


def create_first_plan_transaction(
    initial_plan: Plan, keys: DeploymentKeys, values: dict[str, bytes]
) -> Transaction:
    """Commit initial_plan under a new epoch, for a deployment that has no controller to do that.

    values has the entry of LAST_EPOCH_KEY. The transaction fails if the deployment already has a plan.
    """
    epoch = int(verify_values(values)[0].get(LAST_EPOCH_KEY, 0)) + 1
    plan = tuple(msgspec.structs.replace(lane_plan, epoch=epoch) for lane_plan in initial_plan)
    return Transaction(
        conditions={LAST_EPOCH_KEY: values.get(LAST_EPOCH_KEY), keys.first_plan_key: None},
        writes=add_checksums({LAST_EPOCH_KEY: b"%d" % epoch, keys.first_plan_key: encode_first_plan(plan)}),
    )
