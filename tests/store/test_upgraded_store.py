"""Stores of release 022d613 have no id, and unrelated ones share generation 0."""

import asyncio
import shutil
from contextlib import AsyncExitStack, closing
from unittest.mock import AsyncMock, MagicMock

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.state_directory import read_host_evidence
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd.maintenance import MemberMaintainer
from orbitmesh.store.identity import StoreIdentity
from orbitmesh.store.interface import StaleStoreError, StoreVersion
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Evidence, Witness
from tests.store.test_host_store import PEER, THIRD_HOST, create_host_store
from tests.store.test_store_identity import record_peer
from tests.support.store_processes import EmbeddedStoreProcess, execute_with_retries


async def write_revisions(server, count):
    """Return the evidence of a client that starts no generation."""
    witness = Witness()
    async with AsyncExitStack() as stack:
        client = create_store_client(server.url, b"", server.tls, witness)
        stack.push_async_callback(client.close)
        for index in range(count):
            await execute_with_retries(client, Transaction(writes={"streams/a": b"%d" % index}))
    return witness.table.get_evidence()


def open_host(directory, server, evidence):
    host_store = create_host_store(directory, evidence=evidence)
    host_store._ports.store_url, host_store._ports.store_tls = server.url, server.tls
    return host_store


async def start_host(host_store, is_cluster_running=False):
    host_store.select_store()
    async with AsyncExitStack() as stack:
        client = host_store.create_client()
        stack.push_async_callback(client.close)
        await retry_store_call(lambda: host_store.apply_operator_decisions(client, is_cluster_running))
    return host_store._state.manifest.store_identity, host_store.witness.table.get_evidence()


def record_upgrading_peer(host_store, evidence):
    identity = StoreIdentity(version_before_id=StoreVersion(evidence.generation, evidence.revision))
    record_peer(host_store, PEER, identity, evidence)


@pytest.fixture
def server(tmp_path):
    with closing(EmbeddedStoreProcess(tmp_path)) as process:
        yield process


@pytest.fixture
def upgraded_peer(tmp_path, server):
    """Return its identity and evidence, and its evidence from before the upgrade."""
    old_evidence = asyncio.run(write_revisions(server, 5))
    return *asyncio.run(start_host(open_host(tmp_path / "peer", server, old_evidence))), old_evidence


def test_foreign_directory_is_refused_and_changes_no_witness(tmp_path, server, upgraded_peer):
    identity, evidence, _ = upgraded_peer
    host_store = create_host_store(tmp_path / "real", store_id=identity.store_id, evidence=evidence)
    record_upgrading_peer(host_store, Evidence(0, 300))
    assert read_host_evidence(tmp_path / "real") == evidence
    foreign_host_store = open_host(tmp_path / "foreign", server, Evidence(0, 300))
    record_peer(foreign_host_store, PEER, identity, evidence)
    with pytest.raises(UsageError, match="has served another store"):
        foreign_host_store.select_store()


@pytest.mark.parametrize("revision_count", [2, 300])
def test_foreign_store_does_not_receive_the_id(tmp_path, upgraded_peer, revision_count):
    identity, evidence, old_evidence = upgraded_peer
    with closing(EmbeddedStoreProcess(tmp_path / "foreign")) as foreign_server:
        foreign_evidence = asyncio.run(write_revisions(foreign_server, revision_count))
        host_store = open_host(tmp_path / "state", foreign_server, min(old_evidence, foreign_evidence))
        record_peer(host_store, PEER, identity, evidence)
        with pytest.raises(StaleStoreError):
            asyncio.run(start_host(host_store))


def test_own_disk_from_before_the_upgrade_joins_after_an_accepted_loss(tmp_path, server, upgraded_peer):
    identity, evidence, old_evidence = upgraded_peer
    lost_evidence = evidence._replace(revision=evidence.revision + 100)
    directory = shutil.copytree(tmp_path / "peer", tmp_path / "accepting")
    accepting = create_host_store(directory, store_id=None, has_accept_option=True, evidence=lost_evidence)
    accepting._ports.store_url = server.url
    identity, evidence = asyncio.run(start_host(accepting))
    assert evidence.generation > lost_evidence.generation
    host_store = open_host(tmp_path / "old", server, old_evidence)
    record_peer(host_store, PEER, identity, evidence)
    record_peer(host_store, THIRD_HOST, StoreIdentity(), old_evidence)
    assert asyncio.run(start_host(host_store)) == (identity, evidence)


def test_hosts_start_one_generation_together(tmp_path, server):
    async def start_hosts():
        old_evidence = await write_revisions(server, 5)
        hosts = [
            open_host(tmp_path / name, server, evidence)
            for name, evidence in [("a", old_evidence), ("b", old_evidence), ("empty", Evidence())]
        ]
        for host_store in hosts:
            record_upgrading_peer(host_store, old_evidence)
        await asyncio.gather(*map(start_host, hosts))
        return {host_store._served_generation for host_store in hosts}

    (generation,) = asyncio.run(start_hosts())
    assert generation > 0


def test_upgrade_does_not_supersede_a_later_generation_of_a_peer(tmp_path, server):
    old_evidence = asyncio.run(write_revisions(server, 5))
    host_store = open_host(tmp_path / "state", server, old_evidence)
    record_upgrading_peer(host_store, Evidence(1, 9))
    with pytest.raises(StaleStoreError):
        asyncio.run(start_host(host_store))
    assert asyncio.run(write_revisions(server, 1)).generation == 0


def test_host_that_joins_running_hosts_starts_no_generation(tmp_path, server):
    host_store = open_host(tmp_path / "state", server, asyncio.run(write_revisions(server, 5)))
    assert asyncio.run(start_host(host_store, is_cluster_running=True))[1].generation == 0


@pytest.mark.parametrize("generation", [0, 5])
def test_etcd_disk_does_not_record_the_generation_that_a_start_ends(monkeypatch, generation):
    """Otherwise a stop just after the upgrade would leave only disks that count as old."""
    check_version = AsyncMock(return_value=StoreVersion(generation, 9))
    monkeypatch.setattr("orbitmesh.store.etcd.maintenance.check_store_version", check_version)
    maintainer = MagicMock(_gateway=MagicMock(call_method=AsyncMock(return_value={})))
    maintainer._witness.table.get_version.return_value = StoreVersion(generation, 9)
    maintainer._disk.get_previous_inode.return_value = None
    asyncio.run(MemberMaintainer._check_member(maintainer))
    assert maintainer._disk.record_generation.called == bool(generation)
