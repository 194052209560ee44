"""The store's first entries for a deployment: one model, scenario and placement."""

import hashlib

import msgspec

from orbitmesh.placement.plan import Plan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.lane_records import (
    CONTROL_PREFIX,
    DEPLOYMENT_KEY,
    LAST_EPOCH_KEY,
    DeploymentKeys,
    add_checksums,
    encode_first_plan,
    verify_values,
)
from orbitmesh.protocol.rollouts import ROLLOUT_KEY, RolloutSnapshot, decode_rollout
from orbitmesh.protocol.transactions import Transaction

RETAINED_VERSION_KEY = CONTROL_PREFIX + "retained-version"
"""A version of an earlier generation, up to which the store has every write, and so needs no snapshot."""
SNAPSHOT_GENERATION_KEY = CONTROL_PREFIX + "snapshot-generation"
"""The last generation of the store that has received the hosts' RolloutSnapshot, in decimal."""


def get_deployment_keys(initial_plan: Plan, context: NodeContext, placement: str) -> DeploymentKeys:
    parts = [context.model_digest, context.scenario.model_dump_json(), placement]
    parts += [lane_plan.digest.hex() for lane_plan in initial_plan]
    return DeploymentKeys(hashlib.blake2b("\n".join(parts).encode(), digest_size=8).hexdigest())


def create_bootstrap_transactions(
    initial_plan: Plan, context: NodeContext, placement: str
) -> list[Transaction]:
    """Return idempotent transactions that select the deployment and, in a new store, commit initial_plan.

    A store that has served another deployment has already used initial_plan's epoch number. There, the
    first leader commits initial_plan under a new number.
    """
    keys = get_deployment_keys(initial_plan, context, placement)
    last_epoch = max(lane_plan.epoch for lane_plan in initial_plan)
    return [
        # This is first, because an epoch counter without DEPLOYMENT_KEY marks an unfinished restore.
        Transaction(writes=add_checksums({DEPLOYMENT_KEY: keys.deployment.encode()})),
        Transaction(
            conditions={LAST_EPOCH_KEY: None},
            writes=add_checksums(
                {LAST_EPOCH_KEY: b"%d" % last_epoch, keys.first_plan_key: encode_first_plan(initial_plan)}
            ),
        ),
    ]


def create_snapshot_read(keys: DeploymentKeys) -> Transaction:
    return Transaction(
        read_prefixes=(
            SNAPSHOT_GENERATION_KEY,
            RETAINED_VERSION_KEY,
            LAST_EPOCH_KEY,
            ROLLOUT_KEY,
            keys.prefix,
        )
    )


def create_retained_version_transaction(version: tuple[int, int]) -> Transaction:
    """Record the store's (generation, revision) before it starts a generation without a loss.

    The transaction fails if the store still awaits the snapshot of an earlier loss.
    """
    return Transaction(
        conditions={**add_checksums({SNAPSHOT_GENERATION_KEY: b"%d" % version[0]})},
        writes=add_checksums({RETAINED_VERSION_KEY: b"%d %d" % version}),
    )


def create_snapshot_transactions(
    initial_plan: Plan,
    keys: DeploymentKeys,
    snapshot: RolloutSnapshot | None,
    generation: int,
    values: dict[str, bytes],
) -> list[Transaction]:
    """Put snapshot's models into a store that is new or rolled back. No node may serve meanwhile.

    Either case starts a generation, so only a generation's first start does this. Afterwards the store is at
    least as current as any snapshot. values is the result of create_snapshot_read.
    """
    payloads, damaged_keys = verify_values(values)
    marker = b"%d" % generation
    if payloads.get(SNAPSHOT_GENERATION_KEY) == marker:
        return []
    conditions = {SNAPSHOT_GENERATION_KEY: values.get(SNAPSHOT_GENERATION_KEY)}
    writes = add_checksums({SNAPSHOT_GENERATION_KEY: marker})
    retained_version = tuple(map(int, payloads.get(RETAINED_VERSION_KEY, b"").split()))
    if (
        snapshot is None
        or snapshot.store_version <= retained_version
        or {SNAPSHOT_GENERATION_KEY, LAST_EPOCH_KEY}.intersection(damaged_keys)
    ):
        return [Transaction(conditions=conditions, writes=writes)]
    lane_models = {lane: record.plan.model for lane, record in keys.decode_records(payloads).items()}
    if (decode_rollout(payloads.get(ROLLOUT_KEY)), lane_models) == (snapshot.rollout, snapshot.lane_models):
        return [Transaction(conditions=conditions, writes=writes)]
    writes |= add_checksums({ROLLOUT_KEY: msgspec.msgpack.encode(snapshot.rollout)})
    writes |= create_first_plan_transaction(snapshot.assign_models(initial_plan), keys, values).writes
    # An epoch counter without DEPLOYMENT_KEY marks an unfinished restore.
    writes |= add_checksums({DEPLOYMENT_KEY: keys.deployment.encode()})
    if keys.drains_key in values:
        writes[keys.drains_key] = values[keys.drains_key]
    return [Transaction(conditions=conditions, delete_prefixes=(keys.prefix,), writes=writes)]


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
