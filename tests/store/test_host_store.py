"""What a launcher requires of the store before its nodes may use it."""

import asyncio
import shutil
from contextlib import closing, nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.lane_records import DEPLOYMENT_KEY
from orbitmesh.protocol.rollouts import Rollout, RolloutSnapshot
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.runtime.launcher.cluster import Cluster
from orbitmesh.runtime.launcher.store.backups import stage_restore
from orbitmesh.runtime.launcher.store.host_store import HostStore
from orbitmesh.store.backup import write_backup
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.etcd.client import KEY_NAMESPACE
from orbitmesh.store.identity import StoreIdentity
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Evidence, Witness
from tests.store.test_state_directory import EMBEDDED_DATA, open_version_1_directory
from tests.support.store_processes import EtcdCluster


def test_version_1_directory_with_local_data_accepts_only_an_external_store_that_was_used(tmp_path):
    async def start_twice(etcd):
        await etcd.start_all_members()
        (tmp_path / "state").mkdir()
        state = open_version_1_directory(tmp_path / "state", [EMBEDDED_DATA])
        layout = SimpleNamespace(store=state.choose_store(etcd.url, True), hosts=())
        ports = SimpleNamespace(etcd_members={}, store_url=etcd.url, store_key=b"", store_tls=etcd.tls)
        host_store = HostStore(SimpleNamespace(stations=(), controllers=()), layout, ports, state, False)
        client = host_store.create_client()
        with pytest.raises(UsageError, match="has the streams of --store embedded"):
            await retry_store_call(lambda: host_store.apply_operator_decisions(client, False))
        entry = {"key": (KEY_NAMESPACE + DEPLOYMENT_KEY).encode(), "value": b"0123456789abcdef"}
        await etcd.call_member(etcd.members[0], "kv/put", entry)
        await retry_store_call(lambda: host_store.apply_operator_decisions(client, False))
        await client.close()
        assert state.read_evidence().generation > 1

    with closing(EtcdCluster(tmp_path)) as etcd:
        asyncio.run(start_twice(etcd))


HOSTS = LOCAL_HOST, PEER, THIRD_HOST = tuple(Host(name=name, address="127.0.0.1") for name in "abc")


DEFAULT_EVIDENCE = Evidence(5, 10)


def create_host_store(
    directory, was_single_host=False, store_id="", has_accept_option=False, evidence=DEFAULT_EVIDENCE
):
    """With store_id None, the directory keeps its identity."""
    state = StateDirectory(directory)
    state.manifest.was_single_host = was_single_host
    if store_id is not None:
        state.manifest.store_identity = StoreIdentity(store_id, state.manifest.store_identity.restore_ids)
    Witness(path=state.get_witness_path()).record_evidence(evidence)
    ports = SimpleNamespace(etcd_members={}, store_url="", store_key=b"", store_tls=None)
    return HostStore(
        SimpleNamespace(stations=(), controllers=()),
        SimpleNamespace(hosts=HOSTS, local_host=LOCAL_HOST, store="embedded"),
        ports,
        state,
        has_accept_option,
    )


def test_later_generation_of_a_peer_counts_only_once_the_store_has_accepted_it(tmp_path):
    host_store = create_host_store(tmp_path)
    for evidence, has_reached_store, expected_version in [
        (Evidence(9, 1), False, (5, 10)),
        (Evidence(5, 20), False, (5, 20)),
        (Evidence(9, 1), True, (9, 1)),
    ]:
        host_store.record_peer_evidence(PEER, evidence, has_reached_store)
        assert host_store.witness.table.get_version() == expected_version


@pytest.mark.parametrize(("was_single_host", "has_reached_store"), [(False, True), (True, False)])
def test_directory_of_another_store_is_refused(tmp_path, was_single_host, has_reached_store):
    with pytest.raises(UsageError, match="has served another store than that of host 'b'"):
        create_host_store(tmp_path, was_single_host).record_peer_evidence(
            PEER, Evidence(2, 70), has_reached_store
        )


def handle_peer_states(host_store, hosts, store_id, evidence, is_prepared):
    """Return the Cluster of host_store after a poll of each of hosts."""
    cluster = MagicMock(peer_states={}, _configuration_digest="digest")
    cluster._programs.store, cluster.clock.is_started = host_store, False
    state = MagicMock(
        configuration_digest="digest",
        api_key_digest=cluster.keys.digest,
        is_prepared=is_prepared,
        report=None,
        store_evidence=evidence,
        store_identity=StoreIdentity(store_id),
        store_decision=None,
    )
    for host in hosts:
        Cluster._handle_peer_state(cluster, host, state)
    return cluster


@pytest.mark.parametrize(("hosts", "peer_store_id"), [([PEER, THIRD_HOST], "own"), ([PEER], "other")])
def test_refusal_beside_running_hosts_names_the_remedy_without_loss_first(tmp_path, hosts, peer_store_id):
    host_store = create_host_store(tmp_path, store_id="own")
    with pytest.raises(UsageError, match=r"omitted that host, stop it, or every host.*otherwise.*empty"):
        handle_peer_states(host_store, hosts, peer_store_id, Evidence(2, 70), is_prepared=True)


def test_host_restarts_while_an_omitted_host_still_runs(tmp_path):
    """PEER still runs with generation 2 of the store whose generation 5 has omitted it, and then restarts."""
    host_store = create_host_store(tmp_path, store_id="own")
    cluster = handle_peer_states(host_store, [PEER], "own", Evidence(2, 70), is_prepared=True)
    assert not cluster.peer_states and not cluster.clock.advance_time.called
    cluster = handle_peer_states(host_store, [PEER], "own", Evidence(2, 70), is_prepared=False)
    assert cluster.peer_states.keys() == {PEER.name}
    assert host_store.witness.table.get_evidence() == DEFAULT_EVIDENCE


@pytest.mark.parametrize(
    ("hosts", "peer_store_id", "is_exit_expected"),
    [([PEER, THIRD_HOST], "own", True), ([PEER], "own", False), ([PEER, THIRD_HOST], "other", False)],
)
def test_omitted_host_exits_once_most_hosts_restart_with_a_later_generation(
    tmp_path, hosts, peer_store_id, is_exit_expected
):
    host_store = create_host_store(tmp_path, store_id="own")
    host_store._served_generation = DEFAULT_EVIDENCE.generation
    handle_peer_states(host_store, hosts, peer_store_id, Evidence(9, 1), is_prepared=False)
    with pytest.raises(UsageError if is_exit_expected else TimeoutError):
        asyncio.run(asyncio.wait_for(host_store.watch_generation(), 0.01))
    assert host_store.witness.table.get_evidence() == DEFAULT_EVIDENCE


@pytest.mark.parametrize("peer_store_id", ["", "own", "other"])
def test_former_single_host_is_refused_only_for_another_id(tmp_path, peer_store_id):
    host_store = create_host_store(tmp_path, was_single_host=True, store_id="own")
    host_store.record_peer_identity(PEER, StoreIdentity(peer_store_id))
    with pytest.raises(UsageError, match="another store") if peer_store_id == "other" else nullcontext():
        host_store.record_peer_evidence(PEER, Evidence(9, 1), has_reached_store=False)
    assert host_store.witness.table.get_evidence() == DEFAULT_EVIDENCE


def test_old_disk_does_not_repeat_a_restore_but_the_operator_can(tmp_path):
    database, backup_path = SqliteStore(":memory:"), tmp_path / "backup"
    store = AsyncMock(execute=AsyncMock(side_effect=database.execute), read_snapshot=MagicMock())
    with backup_path.open("wb") as file:
        asyncio.run(write_backup(store, file))
    for name in ("first", "second"):
        stage_restore(tmp_path / name, backup_path)
    for index, (name, is_restored) in enumerate([("first", True), ("first", False), ("second", True)]):
        database.execute([Transaction(writes={"streams/later": b"1"})])
        host_store = create_host_store(shutil.copytree(tmp_path / name, tmp_path / str(index)))
        asyncio.run(host_store.apply_operator_decisions(store, is_cluster_running=False))
        assert database.execute([Transaction(conditions={"streams/later": None})])[0].succeeded == is_restored


@pytest.mark.parametrize("newest_deployment", ["own", "other", ""])
def test_replaced_host_bootstraps_with_the_newest_rollout_that_a_peer_remembers(newest_deployment):
    snapshots = [
        None,
        RolloutSnapshot(Rollout("own", "v2"), {}, (5, 90)),
        RolloutSnapshot(Rollout(newest_deployment, "v3"), {}, (6, 20)),
        RolloutSnapshot(Rollout("other", "v3"), {}, (6, 10)),
    ]
    peer_states = {index: SimpleNamespace(rollout_snapshot=each) for index, each in enumerate(snapshots)}
    cluster = MagicMock(peer_states=peer_states)
    cluster.plans.keys.deployment, cluster._programs.state.manifest.rollout_snapshot = "own", None
    assert Cluster.find_rollout_snapshot(cluster) == (snapshots[2] if newest_deployment == "own" else None)
