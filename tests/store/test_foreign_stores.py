"""Another cluster's store or directory, where this cluster's was."""

import asyncio
from contextlib import AsyncExitStack, closing

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.state_directory import StoreAccess, read_host_evidence
from orbitmesh.runtime.launcher.store.backups import create_backup
from orbitmesh.store.client import create_store_client
from orbitmesh.store.identity import StoreIdentity, choose_store_id, complete_identity
from orbitmesh.store.interface import StoreRefusedError, StoreVersion
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Evidence
from tests.store.test_host_store import DEFAULT_EVIDENCE, PEER, THIRD_HOST, create_host_store
from tests.store.test_store_identity import record_peer
from tests.store.test_upgraded_store import open_host, start_host, write_revisions
from tests.support.store_processes import EmbeddedStoreProcess, EtcdCluster

WRITE = Transaction(conditions={"streams/new": None}, writes={"streams/new": b"1"})


async def execute_and_close(client, transaction):
    async with AsyncExitStack() as stack:
        stack.push_async_callback(client.close)
        return (await retry_store_call(lambda: client.execute([transaction])))[0]


def test_running_host_uses_a_later_generation_of_etcd_only_with_its_own_id(tmp_path, monkeypatch):
    async def create_later_store(etcd):
        await etcd.start_all_members()
        client = create_store_client(etcd.url, b"", etcd.tls, is_external=True)
        await retry_store_call(client.accept_stale_store)
        await retry_store_call(lambda: complete_identity(client, StoreIdentity("later")))
        await client.close()

    def create_running_host(etcd, store_id):
        host_store = create_host_store(tmp_path / store_id, store_id=store_id)
        host_store._ports.store_url, host_store._ports.store_tls = etcd.url, etcd.tls
        tls_paths = list(map(str, (etcd.tls.ca, etcd.tls.certificate, etcd.tls.key)))
        host_store._state.save_store_access(StoreAccess(etcd.url, b"", tls_paths))
        host_store._state.save_manifest()
        return host_store

    with closing(EtcdCluster(tmp_path)) as etcd:
        asyncio.run(create_later_store(etcd))
        monkeypatch.setattr("orbitmesh.store.etcd.gateway.CALL_TIMEOUT_S", 30)
        with pytest.raises(StoreRefusedError, match="its id is later"):
            asyncio.run(execute_and_close(create_running_host(etcd, "real").create_client(), WRITE))
        with pytest.raises(UsageError, match="its id is later"):
            create_backup(tmp_path / "real", tmp_path / "backup")
        assert read_host_evidence(tmp_path / "real") == DEFAULT_EVIDENCE
        read = Transaction(conditions=WRITE.conditions)
        assert asyncio.run(
            execute_and_close(create_running_host(etcd, "later").create_client(), read)
        ).succeeded


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="A directory of 022d613 does not name its cluster"
)
def test_foreign_directory_is_refused_at_the_first_start_after_the_upgrade(tmp_path):
    """The two peers have served another store, whose revision is lower."""
    with closing(EmbeddedStoreProcess(tmp_path)) as foreign_server:
        host_store = open_host(
            tmp_path / "state", foreign_server, asyncio.run(write_revisions(foreign_server, 9))
        )
        for host in (PEER, THIRD_HOST):
            record_peer(host_store, host, StoreIdentity(version_before_id=StoreVersion(0, 5)), Evidence(0, 5))
        with pytest.raises(UsageError, match="another store"):
            asyncio.run(start_host(host_store))


@pytest.mark.parametrize(
    ("earlier_restore_ids", "restore_ids"),
    [
        ([], ["second"]),
        (["first"], ["second"]),
        ([], []),
        pytest.param(
            ["first"],
            [],
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="The directories equal those of one old disk after a restore",
            ),
        ),
    ],
)
def test_most_hosts_with_the_earlier_store_do_not_replace_one_that_started_under_an_earlier_clock(
    tmp_path, earlier_restore_ids, restore_ids
):
    host_store = create_host_store(tmp_path)
    host_store._state.save_store_identity(StoreIdentity("current", frozenset(restore_ids)))
    for host in (PEER, THIRD_HOST):
        record_peer(
            host_store, host, StoreIdentity("earlier", frozenset(earlier_restore_ids)), Evidence(9, 1)
        )
    with pytest.raises(UsageError, match="another store"):
        host_store.select_store()


@pytest.mark.parametrize(
    "earlier_restore_ids",
    [
        [],
        pytest.param(
            ["first"],
            marks=pytest.mark.xfail(strict=True, raises=UsageError, reason="A backup has no restore ids"),
        ),
    ],
)
def test_one_earlier_directory_counts_as_old_after_a_restore_into_new_ones(earlier_restore_ids):
    stores = {"a": ("restored", 9), "b": ("restored", 9), "c": ("earlier", 5)}
    restore_ids = dict.fromkeys("ab", frozenset(["second"])) | {"c": frozenset(earlier_restore_ids)}
    assert choose_store_id(stores, restore_ids, 3) == "restored"
