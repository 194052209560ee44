"""Several stores in one etcd cluster that no launcher starts."""

import asyncio
from contextlib import aclosing, closing, nullcontext
from unittest.mock import MagicMock

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.runtime.launcher.store import store_copies
from orbitmesh.runtime.launcher.store.host_store import HostStore
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd.channel import EtcdChannel
from orbitmesh.store.etcd.client import list_store_ids
from orbitmesh.store.interface import StaleStoreError, StoreRefusedError
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Witness
from tests.store.test_host_store import create_layout
from tests.support.store_processes import EtcdCluster


@pytest.fixture(scope="module")
def etcd(tmp_path_factory):
    with closing(EtcdCluster(tmp_path_factory.mktemp("external"))) as cluster:
        asyncio.run(cluster.start_all_members())
        yield cluster


def write_and_read(etcd, store_id, writes, witness=None):
    """Return all entries of the store."""

    async def use_client():
        client = create_store_client(etcd.url, None, etcd.tls, witness, store_id)
        try:
            await retry_store_call(lambda: client.execute([Transaction(writes=writes)]))
            return {key: value async for page in client.read_snapshot() for key, value in page.items()}
        finally:
            await client.close()

    return asyncio.run(use_client())


def find_store_ids(etcd):
    async def use_channel():
        async with aclosing(EtcdChannel([each.client_address for each in etcd.members], etcd.tls)) as channel:
            return await retry_store_call(lambda: list_store_ids(channel))

    return asyncio.run(use_channel())


def test_each_id_has_its_own_entries_and_revision(etcd):
    witness = Witness()
    assert write_and_read(etcd, "aaaaaaaa", {"a": b"1"}, witness) == {"a": b"1"}
    assert write_and_read(etcd, "bbbbbbbb", {"b": b"1"}) == {"b": b"1"}
    with pytest.raises(StaleStoreError):  # As when the address of another cluster's etcd is given.
        write_and_read(etcd, "cccccccc", {"c": b"1"}, witness)
    assert write_and_read(etcd, "cccccccc", {}) == {}
    assert find_store_ids(etcd)[:2] == ["aaaaaaaa", "bbbbbbbb"]


@pytest.mark.parametrize("is_in_use", [False, True])
def test_empty_directory_adopts_a_store_only_if_no_cluster_writes_to_it(
    etcd, tmp_path, monkeypatch, is_in_use
):
    async def renew_lease(_delay_s):
        if is_in_use:
            await asyncio.to_thread(write_and_read, etcd, "dddddddd", {"heartbeat": b""})

    write_and_read(etcd, "dddddddd", {"saved": b"1"})
    monkeypatch.setattr(store_copies, "asyncio", MagicMock(sleep=renew_lease))
    nodes, ports = MagicMock(stations=(), controllers=()), MagicMock(etcd_members={}, store_url="")
    options = MagicMock(store_id="dddddddd", store_tls=etcd.tls)
    host_store = HostStore(nodes, create_layout(1, etcd.url), ports, StateDirectory(tmp_path), options)
    with pytest.raises(UsageError, match="a running cluster") if is_in_use else nullcontext():
        asyncio.run(host_store.open_store(host_store.choose_store()))
    assert host_store.get_store_id() == ("" if is_in_use else "dddddddd")


def test_migrated_store_is_refused_with_another_generation(etcd):
    for key, value in {b"orbitmesh/generation": b"7", b"orbitmesh/v1/saved": b"1"}.items():
        put = {"success": [{"request_put": {"key": key, "value": value}}]}
        asyncio.run(retry_store_call(lambda put=put: etcd.call_member(etcd.members[0], "KV/Txn", put)))
    for store_id in ("v1-other-0", "v1-other-8"):
        with pytest.raises(StoreRefusedError, match="another store"):
            write_and_read(etcd, store_id, {"saved": b"2"})
    assert write_and_read(etcd, "v1-own-7", {}) == {"saved": b"1"}
    assert find_store_ids(etcd)[-1] == "v1-external-7"
