"""Launchers' stores on real state directories: which files and keys they use, and what they refuse."""

import asyncio
import shutil
from contextlib import closing
from dataclasses import replace
from itertools import product
from unittest.mock import MagicMock

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.state_directory import DATABASE_NAME, StateDirectory, read_host_evidence
from orbitmesh.runtime.host.store_migration import migrate_store
from orbitmesh.runtime.launcher.store.agreement import StoreClaim
from orbitmesh.runtime.launcher.store.host_store import HostStore, prepare_store_files
from orbitmesh.runtime.launcher.store.restores import stage_restore
from orbitmesh.store.backup import write_backup
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.etcd.channel import request_peer_port
from orbitmesh.store.etcd.tls import get_host_files
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.store.witness import Evidence, StorePosition, Witness
from tests.store.test_etcd_faults import change_disk, get_waiting_reason, start_members
from tests.store.test_member_logs import execute_transaction
from tests.store.test_store_migration import open_directory
from tests.support import store_processes
from tests.support.backups import create_async_client
from tests.support.released_streams import CONTROL_ENTRIES
from tests.support.store_processes import CLUSTER_KEY, EtcdCluster

HOSTS = tuple(Host(name=name, address="127.0.0.1") for name in "abc")
STORE_ID, OTHER_ID = "a" * 32, "b" * 32
DIRECTORIES = {"current": (STORE_ID, 5), "other": (OTHER_ID, 9), "empty": None}
"""The id and revision of each. A foreign directory and that of an earlier store both have another id."""


def create_host_store(state, local_host=HOSTS[0], store_id=None, hosts=HOSTS, members=()):
    layout = MagicMock(store="embedded", cluster_key=CLUSTER_KEY, hosts=hosts, local_host=local_host)
    nodes = MagicMock(stations=(), controllers=(), get_name=lambda _: "store-0")
    ports = MagicMock(etcd_members=dict(enumerate(members)), store_url="")
    options = MagicMock(accept_stale_store=False, store_id=store_id, store_tls=None)
    prepare_store_files(layout, options, state)
    return HostStore(nodes, layout, ports, state, options)


def create_directory(path, kind):
    state = StateDirectory(path)
    if DIRECTORIES[kind]:
        store_id, revision = DIRECTORIES[kind]
        state.manifest.store_id = store_id
        Witness(path=state.get_witness_path(store_id)).record_evidence(Evidence(revision))
        with closing(SqliteStore(state.get_store_directory("store-0", store_id) / DATABASE_NAME)) as store:
            for index in range(revision):
                store.execute([Transaction(writes={f"streams/{index}": b"1"})])
    return state


def exchange_claims(host_stores):
    for host_store, (host, peer) in product(host_stores, zip(HOSTS, host_stores, strict=True)):
        if peer is not host_store and (conflict := host_store.record_peer_claim(host, peer.get_claim())):
            raise UsageError(conflict)


def open_stores(host_stores):
    for host_store in host_stores:
        exchange_claims(host_stores)
        asyncio.run(host_store.open_store(host_store.choose_store()))


def read_other_files(directory):
    paths = (path for path in directory.rglob("*") if OTHER_ID in str(path) and path.is_file())
    return {path: path.read_bytes() for path in paths}


@pytest.mark.parametrize("has_option", [False, True])
def test_directories_of_another_store_are_refused_or_count_as_empty_and_never_change(tmp_path, has_option):
    for kinds in product(DIRECTORIES, repeat=3):
        if not {"current", "other"} <= set(kinds):
            continue
        directory = tmp_path / "-".join(kinds)
        states = [create_directory(directory / str(index), kind) for index, kind in enumerate(kinds)]
        other_files = read_other_files(directory)
        store_id = STORE_ID if has_option else None
        host_stores = [create_host_store(*pair, store_id) for pair in zip(states, HOSTS, strict=True)]
        if has_option:
            open_stores(host_stores)
            assert [read_host_evidence(state.path, STORE_ID) for state in states] == [Evidence(5)] * 3, kinds
            with closing(host_stores[0].open_embedded_store(0, print)) as store:
                assert store.revision == (5 if kinds[0] == "current" else 0), kinds
        else:
            with pytest.raises(UsageError, match="--store-id of the right one"):
                open_stores(host_stores)
        assert other_files and read_other_files(directory) == other_files, kinds


def test_foreign_store_in_this_hosts_directory_is_not_opened_and_changes_no_witness(tmp_path):
    state, foreign = (create_directory(tmp_path / kind, kind) for kind in ("current", "other"))
    shutil.rmtree(state.path / "store-0")
    (foreign.path / "store-0").rename(state.path / "store-0")
    other_files = read_other_files(state.path)
    host_store = create_host_store(state, hosts=HOSTS[:1])
    asyncio.run(host_store.open_store(host_store.choose_store()))
    with closing(host_store.open_embedded_store(0, print)) as store:
        assert store.revision == 0
    assert read_host_evidence(state.path, STORE_ID) == Evidence(5)
    assert other_files and read_other_files(state.path) == other_files


def test_foreign_directory_is_refused_at_the_first_start_after_the_upgrade(tmp_path):
    """The two peers have served another store, whose revision is lower."""
    states = []
    for host, revision, name in zip(HOSTS, (9, 5, 5), ("foreign", "ours", "ours"), strict=True):
        states.append(open_directory(tmp_path / host.name, "", {".": (0, revision)}))
        with pytest.raises(UsageError, match="orbitmesh migrate NAME"):
            create_host_store(states[-1], host)
        migrate_store(states[-1], name)
    with pytest.raises(UsageError, match="has the store v1-ours-0, expected v1-foreign-0"):
        open_stores(list(map(create_host_store, states, HOSTS)))


@pytest.mark.parametrize(
    "entries",
    [{}, {"streams/a": b"1"}, CONTROL_ENTRIES | {"control/restore": b"step"}],
    ids=["unused", "cancelled-restore", "interrupted-restore-of-6d5362c"],
)
def test_store_that_is_unused_or_partly_restored_is_refused(tmp_path, entries):
    host_store = create_host_store(create_directory(tmp_path, "current"), hosts=HOSTS[:1])
    store = SqliteStore(":memory:")
    store.execute([Transaction(writes=entries)])
    with pytest.raises(UsageError, match="is empty or partly restored"):
        asyncio.run(host_store.ensure_initialized(create_async_client(store), MagicMock()))
    store.execute([Transaction(delete_prefixes=("control/restore",), writes=CONTROL_ENTRIES)])
    asyncio.run(host_store.ensure_initialized(create_async_client(store), MagicMock()))


def test_host_that_learns_a_new_store_from_a_follower_waits_for_its_initialization(tmp_path):
    first, second, third = (create_host_store(StateDirectory(tmp_path / host.name), host) for host in HOSTS)
    third.record_peer_claim(HOSTS[0], first.get_claim())
    first.record_peer_claim(HOSTS[1], second.get_claim())
    first.record_peer_claim(HOSTS[2], third.get_claim())
    asyncio.run(first.open_store(first.choose_store()))
    second.record_peer_claim(HOSTS[0], first.get_claim())
    asyncio.run(second.open_store(second.choose_store()))
    third.record_peer_claim(HOSTS[1], second.get_claim())
    asyncio.run(third.open_store(third.choose_store()))
    with pytest.raises(StoreUnavailableError):
        asyncio.run(third.ensure_initialized(create_async_client(SqliteStore(":memory:")), MagicMock()))


def test_export_that_is_behind_a_peers_witness_stops_the_start_until_the_loss_is_accepted(tmp_path):
    """The restoring host's own witness is as old as the export."""
    states = [create_directory(tmp_path / host.name, "current") for host in HOSTS]
    Witness(path=states[2].get_witness_path(STORE_ID)).record_evidence(Evidence(6))
    with (path := tmp_path / "export").open("wb") as file:
        asyncio.run(write_backup(None, file, StorePosition(STORE_ID, 5)))

    def start_hosts(is_loss_accepted):
        store_id, _ = stage_restore(states[0], path, is_loss_accepted)
        open_stores([create_host_store(*pair, store_id) for pair in zip(states, HOSTS, strict=True)])

    with pytest.raises(UsageError, match=r"lacks confirmed writes up to revision 6.*--accept-data-loss"):
        start_hosts(is_loss_accepted=False)
    start_hosts(is_loss_accepted=True)


def test_member_accepts_no_host_of_another_store_or_cluster_file(tmp_path, monkeypatch):
    """The fence needs no write to the store, so it holds for a full one too."""

    def open_host(name, store_id, hosts):
        state = StateDirectory(tmp_path / name)
        host_store = create_host_store(state, hosts=hosts, members=[MagicMock()])
        asyncio.run(host_store.open_store(StoreClaim(store_id)))
        return host_store.derive_key("embedded"), get_host_files(state.get_tls_directory())

    key, tls = open_host("member", STORE_ID, HOSTS)
    monkeypatch.setattr(store_processes, "write_host_credentials", lambda *_: tls)
    monkeypatch.setattr("orbitmesh.store.etcd.channel.CALL_TIMEOUT_S", 60)
    with closing(EtcdCluster(tmp_path)) as cluster:
        asyncio.run(cluster.start_all_members())
        url = cluster.members[0].peer_url
        peer_key, peer_tls = open_host("peer", STORE_ID, HOSTS)
        assert peer_key == key and asyncio.run(request_peer_port(url, "/version", peer_tls))
        replaced_hosts = (*HOSTS[:2], Host(name="c", address="127.0.0.2"))
        for name, store_id, hosts in [("earlier", OTHER_ID, HOSTS), ("replaced", STORE_ID, replaced_hosts)]:
            other_key, other_tls = open_host(name, store_id, hosts)
            assert other_key != key
            with pytest.raises(StoreUnavailableError):  # It trusts the member, so only the member can refuse.
                asyncio.run(request_peer_port(url, "/version", replace(other_tls, ca=tls.ca)))


def test_start_continues_once_a_host_that_was_lost_after_the_first_member_started_is_replaced(tmp_path):
    with asyncio.Runner() as runner, closing(EtcdCluster(tmp_path)) as cluster:
        first, second, lost = cluster.members
        runner.run(cluster.start_all_members())
        runner.run(execute_transaction(cluster, Transaction(writes={"streams/saved": b"1"})))
        runner.run(cluster.start_all_members())  # It returns once each has the write.
        cluster.close()
        change_disk(cluster, second, "wiped")
        runner.run(cluster.start_process(first))
        cluster.unreachable_hosts = {lost}
        assert lost.name in runner.run(get_waiting_reason(cluster, second))
        change_disk(cluster, lost, "wiped")
        cluster.unreachable_hosts = set()
        runner.run(start_members(cluster, [second, lost]))
        values = runner.run(execute_transaction(cluster, Transaction(read_prefixes=("streams/",))))
        assert values == {"streams/saved": b"1"}
