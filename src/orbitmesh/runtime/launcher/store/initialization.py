"""Fills a new store, from a backup or with nothing, before any node uses it.

Every write requires that the epoch counter is absent, and the last one creates it. So a repeated or late
write changes nothing in a store that serves.
"""

import asyncio
import logging
import time
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import chain
from pathlib import Path

import msgspec

from orbitmesh.controller.bootstrap import assign_epoch, create_initial_transaction
from orbitmesh.errors import UsageError
from orbitmesh.protocol.lane_records import (
    CONTROL_PREFIX,
    DEPLOYMENT_KEY,
    LAST_EPOCH_KEY,
    LEASE_PREFIX,
    DeploymentKeys,
    add_checksums,
    is_plan_key,
    verify_values,
)
from orbitmesh.protocol.rollouts import ROLLOUT_KEY, Rollout, RolloutSnapshot
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.host.state_directory import Manifest
from orbitmesh.runtime.launcher.store.backup_models import find_last_epoch, infer_model_entries
from orbitmesh.runtime.launcher.store.deployment_change import (
    convert_released_drains,
    decode_snapshot,
    transfer_snapshot,
)
from orbitmesh.runtime.launcher.store.restores import has_backup
from orbitmesh.store.backup import is_store_initialized, read_backup
from orbitmesh.store.etcd.members import QUOTA_VARIABLE
from orbitmesh.store.interface import StoreClient, StoreFullError
from orbitmesh.store.retries import retry_store_call

logger = logging.getLogger(__name__)

EPOCH_GAP = 1_000_000
"""Skips the epochs that the earlier store allocated after the backup or its last start."""
FULL_STORE_TIMEOUT_S = 300.0
"""How long a write waits for a full etcd to reclaim space, as after a start with a higher quota."""
FULL_STORE_RETRY_DELAY_S = 0.5
MAX_TRANSACTION_WRITES = 100
MAX_TRANSACTION_BYTES = 2**18
MAX_REQUEST_BYTES = 2**20
"""A request must end within the store's timeout, also on a slow link or disk. A page can have any size."""


async def initialize_store(
    store: StoreClient, path: Path, deployment: Deployment, manifest: Manifest, quota_bytes: int | None
) -> None:
    """Load the pending restore at path, and commit the first plan.

    After StoreUnavailableError, call it again. It changes no store that is already initialized.
    """
    if await is_store_initialized(store):
        return
    keys, plan = DeploymentKeys(deployment.get_id()), deployment.initial_plan
    if has_backup(path):
        logger.warning("restoring %s into a new store", path)
        control_entries = await asyncio.to_thread(_read_control_entries, path, quota_bytes)
        payloads, _ = verify_values(control_entries)
        added_entries = convert_released_drains(payloads, deployment.context.nodes)
        if control_entries:
            snapshot = transfer_snapshot(decode_snapshot(payloads), deployment)
        else:
            snapshot = transfer_snapshot(_get_saved_snapshot(manifest, deployment, path), deployment)
            added_entries |= await asyncio.to_thread(infer_model_entries, read_backup(path))
        if ROLLOUT_KEY in payloads or not control_entries:
            added_entries |= add_checksums({ROLLOUT_KEY: msgspec.msgpack.encode(snapshot.rollout)})
        last_epoch = int(payloads.get(LAST_EPOCH_KEY, 0)) or await asyncio.to_thread(
            find_last_epoch, read_backup(path)
        )
        plan = assign_epoch(snapshot.assign_models(plan), max(last_epoch, manifest.last_epoch) + EPOCH_GAP)
        for page in chain(read_backup(path), [added_entries]):
            for transactions in _split_requests(_create_page_transactions(page)):
                await _execute_writes(store, transactions)
    await _execute_writes(store, [create_initial_transaction(plan, keys)])


async def read_last_epoch(store: StoreClient) -> int:
    """Return 0 if the counter is damaged. Raises StoreUnavailableError."""
    (result,) = await store.execute([Transaction(read_prefixes=(LAST_EPOCH_KEY,))])
    return int(verify_values(result.values)[0].get(LAST_EPOCH_KEY, 0))


def _read_control_entries(path: Path, quota_bytes: int | None) -> dict[str, bytes]:
    """Verify the whole file before the first write. Raises UsageError."""
    entries, byte_count = {}, 0
    for page in read_backup(path):
        entries.update({key: value for key, value in page.items() if key.startswith(CONTROL_PREFIX)})
        byte_count += sum(map(len, page)) + sum(map(len, page.values()))
    if quota_bytes is not None and byte_count > quota_bytes:
        raise UsageError(
            f"{QUOTA_VARIABLE} is {quota_bytes}, and the backup {path} holds {byte_count} bytes; "
            "raise the quota, or move that file away to cancel the restore"
        )
    return entries


def _get_saved_snapshot(manifest: Manifest, deployment: Deployment, path: Path) -> RolloutSnapshot:
    """Return the models that the state directory remembers, for a backup of format 1. Raises UsageError."""
    if manifest.rollout_snapshot:
        return manifest.rollout_snapshot
    # The state directory has a copy of each deployed model, and none of the first model.
    is_deployed = deployment.context.models.has_model(deployment.checkpoint.identity.weights_digest)
    if manifest.rollout_deployment and not is_deployed:
        raise UsageError(
            f"a rollout has run in this state directory under 022d613, and neither it nor {path} names the "
            "deployed model; give that model as --model or, to serve the present --model, restore the backup "
            "in a new directory"
        )
    return RolloutSnapshot(Rollout(), {})


def _create_page_transactions(page: dict[str, bytes]) -> Iterator[Transaction]:
    """Split page for etcd's limits, without the entries that describe the earlier cluster's processes."""
    writes: dict[str, bytes] = {}
    byte_count = 0
    for key, value in page.items():
        if key.startswith((DEPLOYMENT_KEY, LAST_EPOCH_KEY, LEASE_PREFIX)) or is_plan_key(key):
            continue
        if len(writes) == MAX_TRANSACTION_WRITES or (
            writes and byte_count + len(value) > MAX_TRANSACTION_BYTES
        ):
            yield Transaction(conditions={LAST_EPOCH_KEY: None}, writes=writes)
            writes, byte_count = {}, 0
        writes[key] = value
        byte_count += len(value)
    yield Transaction(conditions={LAST_EPOCH_KEY: None}, writes=writes)


def _split_requests(transactions: Iterable[Transaction]) -> Iterator[list[Transaction]]:
    request: list[Transaction] = []
    request_bytes = 0
    for transaction in transactions:
        byte_count = sum(map(len, transaction.writes.values()))
        if request and request_bytes + byte_count > MAX_REQUEST_BYTES:
            yield request
            request, request_bytes = [], 0
        request.append(transaction)
        request_bytes += byte_count
    yield request


async def _execute_writes(store: StoreClient, transactions: list[Transaction]) -> None:
    """Repeat the transactions, so that one election does not restart a long restore."""
    deadline = time.monotonic() + FULL_STORE_TIMEOUT_S
    while True:
        try:
            await retry_store_call(partial(store.execute, transactions))
            return
        except StoreFullError as error:
            if time.monotonic() > deadline:
                raise UsageError(
                    f"the store has been full for {FULL_STORE_TIMEOUT_S:g} s during the restore; raise "
                    f"{QUOTA_VARIABLE}, or compact, defragment and disarm your own etcd, and start again"
                ) from error
        await asyncio.sleep(FULL_STORE_RETRY_DELAY_S)
