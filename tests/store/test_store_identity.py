"""An old or foreign disk replaces neither the store, nor its streams, nor its rollout."""

import asyncio
import shutil
from contextlib import closing
from unittest.mock import AsyncMock, MagicMock

import pytest

from orbitmesh.controller.bootstrap import create_snapshot_read, create_snapshot_transactions
from orbitmesh.errors import UsageError
from orbitmesh.protocol.lane_records import add_checksums
from orbitmesh.protocol.rollouts import Rollout, RolloutSnapshot
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.common.plan_history import PlanHistory
from orbitmesh.runtime.common.rollouts import create_rollout_transaction
from orbitmesh.runtime.host.state_directory import STATE_VERSION, StateDirectory, read_host_evidence
from orbitmesh.runtime.launcher.cluster import Cluster
from orbitmesh.runtime.launcher.store.backups import stage_restore
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.store.backup import write_backup
from orbitmesh.store.client import create_store_client
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.identity import (
    STORE_ID_KEY,
    StoreIdentity,
    choose_store_id,
    complete_identity,
    read_identity,
)
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Evidence
from tests.store.test_cluster_disks import create_stream, get_start_error, wait_for_replay
from tests.store.test_host_store import PEER, THIRD_HOST, create_host_store
from tests.support.cluster import start_cluster, wait_until
from tests.support.store_processes import EtcdCluster


def create_store():
    return AsyncMock(execute=AsyncMock(side_effect=SqliteStore(":memory:").execute))


def start_host(host_store, store, is_cluster_running=False):
    asyncio.run(host_store.apply_operator_decisions(store, is_cluster_running))
    return host_store._state.manifest.store_identity


def record_peer(host_store, host, identity, evidence, decision=None, has_reached_store=False):
    host_store.record_peer_identity(host, identity)
    host_store.record_peer_decision(host, decision, False)
    host_store.record_peer_evidence(host, evidence, has_reached_store)


@pytest.fixture(params=["applied", "cancelled", "replaced"])
def finished_restore(tmp_path, request):
    """Return the identity that a peer has saved after it, and a directory in which it is still pending."""
    with (tmp_path / "backup").open("wb") as file:
        asyncio.run(write_backup(AsyncMock(read_snapshot=MagicMock()), file))
    stage_restore(tmp_path / "staged", tmp_path / "backup")
    store = create_store()
    directory = shutil.copytree(tmp_path / "staged", tmp_path / "current")
    if request.param == "cancelled":
        (directory / "pending-restore").unlink()
    if request.param == "replaced":
        stage_restore(directory, directory / "pending-restore")
        directory = shutil.copytree(directory, tmp_path / "unlocked")
    start_host(create_host_store(directory), store)
    identity = start_host(create_host_store(tmp_path / "peer"), store)
    return identity, shutil.copytree(tmp_path / "staged", tmp_path / "old")


@pytest.mark.parametrize("is_cluster_running", [False, True])
def test_old_disk_accepts_no_loss_for_a_finished_restore(finished_restore, is_cluster_running):
    identity, directory = finished_restore
    host_store, store = create_host_store(directory), create_store()
    record_peer(host_store, PEER, identity, Evidence(5, 20))
    assert not host_store.is_loss_accepted() and not host_store.is_missing_host_accepted()
    assert start_host(host_store, store, is_cluster_running) == identity
    assert asyncio.run(read_identity(store)) == StoreIdentity(identity.store_id, identity.restore_ids)
    store.accept_stale_store.assert_not_awaited()
    assert not list(directory.glob("pending-restore*"))


def test_peer_accepts_no_loss_for_a_finished_restore(finished_restore, tmp_path):
    identity, directory = finished_restore
    host_store, decision = create_host_store(tmp_path / "new"), create_host_store(directory).pending_decision
    record_peer(host_store, PEER, StoreIdentity(), Evidence(), decision)
    assert host_store.is_loss_accepted()
    record_peer(host_store, THIRD_HOST, identity, Evidence(5, 20))
    assert not host_store.is_loss_accepted()


def test_accepted_loss_returns_to_the_old_disk_with_its_restore(finished_restore):
    identity, directory = finished_restore
    host_store, store = create_host_store(directory, has_accept_option=True), create_store()
    asyncio.run(store.execute([Transaction(writes={"streams/replaced": b"1"})]))
    for host in (PEER, THIRD_HOST):
        record_peer(host_store, host, identity, Evidence(5, 20))
    assert start_host(host_store, store) == identity
    assert asyncio.run(store.execute([Transaction(conditions={"streams/replaced": None})]))[0].succeeded


@pytest.mark.parametrize("peer_generation", [2, 5])
def test_directory_of_another_cluster_is_refused_at_a_cold_start(tmp_path, peer_generation):
    host_store = create_host_store(tmp_path, store_id="foreign")
    for host in (PEER, THIRD_HOST):
        record_peer(host_store, host, StoreIdentity("real"), Evidence(peer_generation, 70))
    with pytest.raises(UsageError, match="has served another store"):
        host_store.select_store()
    assert read_host_evidence(tmp_path) == Evidence(5, 10)


@pytest.mark.parametrize(
    ("stores", "expected_id"),
    [
        pytest.param([], "", id="first-start"),
        pytest.param([("", 1), ("", 0), ("", 0)], "", id="022d613"),
        pytest.param([("x", 9), ("x", 5), ("x", 5)], "x", id="accepted-loss-on-one-host"),
        pytest.param([("x", 9), ("x", 5), ("", 5)], "x", id="empty-host-with-adopted-evidence"),
        pytest.param([("x", 5), ("y", 9), ("y", 9)], "y", id="old-disk-after-a-restore-in-new-directories"),
        pytest.param([("y", 9), ("", 0), ("", 0)], None, id="foreign-disk-at-the-upgrade"),
        pytest.param([("y", 9), ("", 9), ("x", 5)], None, id="foreign-disk-and-empty-host"),
        pytest.param([("x", 0), ("x", 0), ("y", 0)], None, id="equal-generations"),
    ],
)
def test_store_choice(stores, expected_id):
    """Only store y has had a restore."""
    stores = dict(zip("abc", stores, strict=False))
    restore_ids = {name: frozenset(["restore"] * (store[0] == "y")) for name, store in stores.items()}
    if expected_id is None:
        with pytest.raises(UsageError, match="has served another store"):
            choose_store_id(stores, restore_ids, 3)
    else:
        assert choose_store_id(stores, restore_ids, 3) == expected_id


def test_host_adopts_the_id_together_with_the_generation(tmp_path):
    host_store = create_host_store(tmp_path, store_id="old")
    record_peer(host_store, PEER, StoreIdentity("new"), Evidence(9, 1), has_reached_store=True)
    assert read_host_evidence(tmp_path) == Evidence(9, 1)
    assert '"store_id":"new"' in (tmp_path / "state.json").read_text()


def test_damaged_id_is_written_again(tmp_path):
    store = create_store()
    asyncio.run(store.execute([Transaction(writes={STORE_ID_KEY: b"damaged"})]))
    assert start_host(create_host_store(tmp_path, store_id="x"), store) == StoreIdentity("x")


def test_version_2_directory_gains_an_identity(tmp_path):
    (tmp_path / "lock").touch()
    (tmp_path / "state.json").write_text('{"version": 2, "store": "etcd", "rollout_deployment": "d"}')
    state = StateDirectory(tmp_path)
    state.save_store_identity(StoreIdentity("x"))
    manifest = state._read_manifest()
    assert (manifest.version, manifest.store, manifest.rollout_deployment) == (STATE_VERSION, "etcd", "d")
    assert STATE_VERSION > 2 and manifest.store_identity.store_id == "x"


def replace_store(directory):
    """Rename the embedded store's directory to real, and put a store of a later generation in its place."""
    with closing(SqliteStore(directory / "foreign/store.sqlite")) as store:
        store.start_generation(read_host_evidence(directory / "state").generation + 1)
        store.execute([Transaction(writes=add_checksums({STORE_ID_KEY: b"foreign"}))])
    (directory / "state/store-0").rename(directory / "real")
    (directory / "foreign").rename(directory / "state/store-0")


def return_store(directory):
    shutil.rmtree(directory / "state/store-0")
    (directory / "real").rename(directory / "state/store-0")


def test_running_cluster_does_not_open_a_foreign_store(tmp_path, tiny_model_directory):
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        stream = create_stream(cluster)
        cluster.kill_nodes(["store-0"])
        replace_store(tmp_path)
        cluster.clear_faults()
        wait_until(lambda: "its id is foreign" in str(cluster.get_node("store-0")["details"]))
        cluster.kill_nodes(["store-0"])
        return_store(tmp_path)
        cluster.clear_faults()
        assert wait_for_replay(cluster, stream) == stream["choices"]


def test_foreign_external_store_leaves_the_witnesses_unchanged(tmp_path):
    async def start_on_foreign_store(etcd):
        await etcd.start_all_members()
        foreign_client = create_store_client(etcd.url, b"", etcd.tls, is_external=True)
        await retry_store_call(foreign_client.accept_stale_store)
        await retry_store_call(lambda: complete_identity(foreign_client, StoreIdentity("foreign")))
        await foreign_client.close()
        host_store = create_host_store(tmp_path / "state", store_id="real")
        host_store._ports.store_url, host_store._ports.store_tls = etcd.url, etcd.tls
        host_store.select_store()
        client = host_store.create_client()
        with pytest.raises(UsageError, match="its id is foreign"):
            await retry_store_call(lambda: host_store.apply_operator_decisions(client, False))
        await client.close()

    with closing(EtcdCluster(tmp_path)) as etcd:
        asyncio.run(start_on_foreign_store(etcd))
    assert read_host_evidence(tmp_path / "state") == Evidence(5, 10)


def test_foreign_store_leaves_the_witnesses_unchanged(tmp_path, tiny_model_directory):
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        stream = create_stream(cluster)
    replace_store(tmp_path)
    assert "its id is foreign" in get_start_error(tmp_path, tiny_model_directory)
    return_store(tmp_path)
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        assert wait_for_replay(cluster, stream) == stream["choices"]


@pytest.fixture(scope="module")
def deployment(tiny_model):
    return create_deployment(load_scenario("small"), tiny_model, "mesh")


def create_snapshot(deployment, model):
    return RolloutSnapshot(
        Rollout(deployment.get_id(), model), {plan.lane: model for plan in deployment.initial_plan}
    )


def bootstrap_store(deployment, database, snapshot, generation):
    """Return the plans afterwards."""
    plans = PlanHistory(deployment)
    (result,) = database.execute([create_snapshot_read(plans.keys)])
    arguments = (deployment.initial_plan, plans.keys, snapshot, generation, result.values)
    database.execute(create_snapshot_transactions(*arguments) + deployment.create_bootstrap_transactions())
    plans.add_plans(database.execute([plans.create_read_transaction()])[0])
    return plans


def test_old_disk_starts_no_rollout_in_a_current_store(deployment):
    database = SqliteStore(":memory:")
    bootstrap_store(deployment, database, None, 5)
    plans = bootstrap_store(deployment, database, create_snapshot(deployment, "rejected"), 5)
    assert plans.rollout_value is None and not any(plan.model for plan in plans.get_current_plans())


def test_rejoining_host_writes_no_snapshot(deployment):
    store, cluster = create_store(), MagicMock(plans=PlanHistory(deployment), deployment=deployment)
    cluster.find_rollout_snapshot.return_value = create_snapshot(deployment, "rejected")
    cluster.get_store_version().generation = 5
    for is_started in (True, False):
        cluster.clock.is_started = is_started
        asyncio.run(Cluster.apply_rollout_snapshot(cluster, store))
        assert bool(asyncio.run(store.execute([Transaction(read_prefixes=("",))]))[0].values) != is_started


@pytest.mark.parametrize("has_earlier_rollout", [False, True])
def test_rolled_back_store_serves_the_deployed_model_in_a_new_epoch(deployment, has_earlier_rollout):
    database, snapshot = SqliteStore(":memory:"), create_snapshot(deployment, "v3")
    plans = bootstrap_store(deployment, database, None, 5)
    if has_earlier_rollout:
        database.execute([create_rollout_transaction(plans, Rollout(deployment.get_id(), "v2"))])
    for generation in (6, 7):  # The second start finds the same models, and keeps the epoch.
        plans = bootstrap_store(deployment, database, snapshot, generation)
        assert plans.rollout == snapshot.rollout
        assert {(plan.model, plan.epoch) for plan in plans.get_current_plans()} == {("v3", 2)}
