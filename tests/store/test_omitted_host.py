"""A start with --accept-stale-store that omits a host, whose witness may be the only current one."""

import asyncio
import shutil
from contextlib import closing
from unittest.mock import AsyncMock, MagicMock

import pytest

from orbitmesh.controller.bootstrap import create_snapshot_read, create_snapshot_transactions
from orbitmesh.protocol.lane_records import DeploymentKeys
from orbitmesh.protocol.rollouts import ROLLOUT_KEY, Rollout, RolloutSnapshot
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.launcher.store.backups import stage_restore
from orbitmesh.store.backup import write_backup
from orbitmesh.store.witness import Evidence
from tests.store.test_host_store import PEER, THIRD_HOST, create_host_store
from tests.store.test_member_start import MEMBERS
from tests.store.test_store_identity import record_peer
from tests.store.test_upgraded_store import open_host, start_host, write_revisions
from tests.support.store_processes import EmbeddedStoreProcess, execute_with_retries


@pytest.fixture
def restart(tmp_path):
    """Return the HostStore of a second start, which has the option, and the result of the first start."""
    with closing(EmbeddedStoreProcess(tmp_path)) as server:
        identity, evidence = asyncio.run(start_host(open_host(tmp_path / "first", server, Evidence())))
        host_store = create_host_store(
            tmp_path / "second", store_id=identity.store_id, has_accept_option=True, evidence=evidence
        )
        host_store._ports.store_url = server.url
        yield host_store, identity, evidence


def test_newer_witness_of_the_omitted_host_does_not_make_the_store_stale(restart):
    host_store, identity, evidence = restart
    record_peer(host_store, PEER, identity, evidence)
    _, accepted_evidence = asyncio.run(start_host(host_store))
    record_peer(host_store, THIRD_HOST, identity, evidence._replace(revision=evidence.revision + 100))
    assert host_store.witness.table.get_evidence() == accepted_evidence


@pytest.mark.parametrize("is_peer_prepared", [False, True])
def test_generation_continues_if_all_hosts_answer_or_one_is_prepared(restart, is_peer_prepared):
    host_store, identity, evidence = restart
    for host in [PEER] if is_peer_prepared else [PEER, THIRD_HOST]:
        record_peer(host_store, host, identity, evidence, has_reached_store=is_peer_prepared)
    assert asyncio.run(start_host(host_store))[1].generation == evidence.generation


def test_generation_starts_if_a_member_is_omitted_after_its_host_has_answered(restart):
    host_store, identity, evidence = restart
    for host in (PEER, THIRD_HOST):
        record_peer(host_store, host, identity, evidence)
    host_store._members = MEMBERS
    host_store._record_omitted_member(MEMBERS[2])
    assert asyncio.run(start_host(host_store))[1].generation > evidence.generation
    assert host_store._list_omitted_members() == []


@pytest.mark.parametrize("is_cluster_running", [False, True])
def test_only_a_start_of_the_whole_cluster_omits_a_host(tmp_path, is_cluster_running):
    """A running cluster starts no generation, so the omitted disk could win a later comparison."""
    host_store = create_host_store(tmp_path, has_accept_option=True)
    host_store.record_peer_decision(PEER, None, is_cluster_running)
    assert host_store.is_missing_host_accepted() != is_cluster_running


@pytest.mark.parametrize("has_lost_writes", [False, True])
def test_rollout_snapshot_replaces_the_record_only_after_a_loss(restart, has_lost_writes):
    host_store, identity, _ = restart
    keys = DeploymentKeys("deployment")

    async def apply_snapshot(snapshot):
        """Return whether it has replaced the record."""
        client = host_store.create_client()
        (result,) = await client.execute([create_snapshot_read(keys)])
        generation = host_store.witness.table.get_version().generation
        transactions = create_snapshot_transactions((), keys, snapshot, generation, result.values)
        await client.execute(transactions)
        await client.close()
        return any(ROLLOUT_KEY in each.writes for each in transactions)

    asyncio.run(apply_snapshot(None))
    evidence = host_store.witness.table.get_evidence()
    evidence = evidence._replace(revision=evidence.revision + 100 * has_lost_writes)
    record_peer(host_store, PEER, identity, evidence)
    assert asyncio.run(start_host(host_store))[1].generation > evidence.generation
    snapshot = RolloutSnapshot(Rollout(keys.deployment, "next"), {}, (evidence.generation, evidence.revision))
    assert asyncio.run(apply_snapshot(snapshot)) == has_lost_writes


def test_accepted_loss_returns_to_the_old_disk_with_its_restore_while_a_host_is_omitted(tmp_path):
    """The peer has seen that restore finish. The store is an old disk too, from before the restore."""

    async def execute_transaction(host_store, transaction):
        client = host_store.create_client()
        result = await execute_with_retries(client, transaction)
        await client.close()
        return result

    with (tmp_path / "backup").open("wb") as file:
        asyncio.run(write_backup(AsyncMock(read_snapshot=MagicMock()), file))
    stage_restore(tmp_path / "staged", tmp_path / "backup")
    with closing(EmbeddedStoreProcess(tmp_path / "current-store")) as server:
        directory = shutil.copytree(tmp_path / "staged", tmp_path / "current")
        identity, evidence = asyncio.run(start_host(open_host(directory, server, Evidence())))
    with closing(EmbeddedStoreProcess(tmp_path / "old-store")) as server:
        asyncio.run(write_revisions(server, 1))
        directory = shutil.copytree(tmp_path / "staged", tmp_path / "old")
        host_store = create_host_store(directory, has_accept_option=True, evidence=Evidence())
        host_store._ports.store_url = server.url
        record_peer(host_store, PEER, identity, evidence)
        accepted_identity, accepted_evidence = asyncio.run(start_host(host_store))
        assert accepted_identity == identity and accepted_evidence.generation > evidence.generation
        assert not asyncio.run(
            execute_transaction(host_store, Transaction(read_prefixes=("streams/",)))
        ).values
