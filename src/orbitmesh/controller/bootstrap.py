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
from orbitmesh.protocol.transactions import Transaction


def get_deployment_keys(initial_plan: Plan, context: NodeContext, placement: str) -> DeploymentKeys:
    parts = [context.model_digest, context.scenario.model_dump_json(), placement]
    parts += [lane_plan.digest.hex() for lane_plan in initial_plan]
    digest = hashlib.blake2b("\n".join(parts).encode(), digest_size=8).hexdigest()
    return DeploymentKeys(get_first_model_prefix(context.model_identity.weights_digest) + digest)


def get_first_model_prefix(weights_digest: str) -> str:
    """Return how the id of every deployment of that --model begins, in any release."""
    return f"{weights_digest[:16]}-"


def create_bootstrap_transactions(
    initial_plan: Plan, context: NodeContext, placement: str
) -> list[Transaction]:
    """Return idempotent transactions that select the deployment and, in a new store, commit initial_plan.

    A store that has served another deployment has already used initial_plan's epoch number. There, the
    first leader commits initial_plan under a new number.
    """
    keys = get_deployment_keys(initial_plan, context, placement)
    return [
        Transaction(writes=add_checksums({DEPLOYMENT_KEY: keys.deployment.encode()})),
        create_initial_transaction(initial_plan, keys),
    ]


def create_initial_transaction(plan: Plan, keys: DeploymentKeys) -> Transaction:
    """Create the epoch counter, which ends the initialization of a store. It fails in any other store."""
    payloads = {
        DEPLOYMENT_KEY: keys.deployment.encode(),
        LAST_EPOCH_KEY: b"%d" % max(lane_plan.epoch for lane_plan in plan),
        keys.first_plan_key: encode_first_plan(plan),
    }
    return Transaction(conditions={LAST_EPOCH_KEY: None}, writes=add_checksums(payloads))


def assign_epoch(plan: Plan, epoch: int) -> Plan:
    return tuple(msgspec.structs.replace(lane_plan, epoch=epoch) for lane_plan in plan)


def create_first_plan_transaction(
    initial_plan: Plan, keys: DeploymentKeys, values: dict[str, bytes]
) -> Transaction:
    """Commit initial_plan under a new epoch, for a deployment that has no controller to do that.

    values has the entry of LAST_EPOCH_KEY. The transaction fails if the deployment already has a plan.
    """
    epoch = int(verify_values(values)[0].get(LAST_EPOCH_KEY, 0)) + 1
    plan = assign_epoch(initial_plan, epoch)
    return Transaction(
        conditions={LAST_EPOCH_KEY: values.get(LAST_EPOCH_KEY), keys.first_plan_key: None},
        writes=add_checksums({LAST_EPOCH_KEY: b"%d" % epoch, keys.first_plan_key: encode_first_plan(plan)}),
    )
