"""A restore fills a new store once, with later epochs than the backup's, and with the backup's models."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.library import ModelLibrary
from orbitmesh.protocol.lane_records import LAST_EPOCH_KEY, LEASE_PREFIX, add_checksums
from orbitmesh.protocol.rollouts import RolloutSnapshot
from orbitmesh.protocol.streams import Token
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.host.state_directory import Manifest, StateDirectory
from orbitmesh.runtime.launcher.store.backup_models import find_last_epoch
from orbitmesh.runtime.launcher.store.initialization import EPOCH_GAP, initialize_store
from orbitmesh.runtime.launcher.store.restores import read_pending_store_id, stage_empty_store, stage_restore
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.station.streams.records import SavedToken, encode_struct
from orbitmesh.store.backup import is_store_initialized
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.interface import StoreFullError
from tests.control.test_drains import set_drained_nodes
from tests.control.test_rollouts import BANDS, LANES, list_held_models, wait_for_end, wait_for_phase
from tests.support.backups import (
    create_async_client,
    read_entries,
    restore_backup,
    write_entries,
    write_format_1,
)
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import RELIABLE_LINKS, MeshCluster, create_lane, start_mesh
from tests.support.released_streams import ENTRIES

TWO_LANES = (create_lane(0), create_lane(1))
STREAM_ENTRIES = {f"streams/{index:03d}": b"x" * 5000 for index in range(250)}


@pytest.fixture(scope="module")
def deployment(tiny_model):
    return create_deployment(load_scenario("small"), tiny_model, "mesh")


@pytest.fixture
def state(tmp_path):
    return StateDirectory(tmp_path / "state")


@pytest.fixture
def initialize(state, deployment):
    path = state.get_pending_restore_path()
    return lambda client, quota_bytes=None: asyncio.run(
        initialize_store(client, path, deployment, Manifest(), quota_bytes)
    )


def restore_cluster(checkpoint, backup_path, state_path, overrides=LANES, **manifest_fields):
    with restore_backup(backup_path, state_path, **manifest_fields):
        plan = TWO_LANES if overrides is LANES else None
        return MeshCluster(checkpoint, [*RELIABLE_LINKS, *overrides], plan=plan)


def finish_stream(cluster):
    cluster.wait_until(
        lambda: all(cluster.get_node(node).can_serve() for node in cluster.nodes.stations), 200
    )
    stream = open_stream(cluster, create_token_ids(5), 5)
    stream.check_reply()
    return stream


def list_lane_models(cluster):
    return [plan.model for plan in cluster.get_current_plan()]


def test_empty_restore_equals_a_first_bootstrap(state, deployment, initialize):
    store, expected = SqliteStore(":memory:"), SqliteStore(":memory:")
    stage_empty_store(state)
    initialize(create_async_client(store))
    expected.execute(deployment.create_bootstrap_transactions())
    assert read_entries(store) == read_entries(expected)


def test_interrupted_restore_is_repeated_and_its_late_writes_change_nothing(state, initialize, tmp_path):
    store, sent_transactions = SqliteStore(":memory:"), []
    client = create_async_client(store)
    stage_restore(state, write_entries(STREAM_ENTRIES, tmp_path / "backup"))

    async def execute_first_write(transactions):
        results = store.execute(transactions[:1])
        if transactions[0].writes:
            sent_transactions.extend(transactions)
            raise InterruptedError
        return results

    with pytest.raises(InterruptedError):
        initialize(SimpleNamespace(execute=execute_first_write))
    assert 0 < len(read_entries(store)) < len(STREAM_ENTRIES)
    assert not asyncio.run(is_store_initialized(client))
    initialize(client)
    assert read_entries(store, "streams/") == STREAM_ENTRIES
    assert asyncio.run(is_store_initialized(client))

    store.execute([Transaction(delete_prefixes=("streams/",), writes={"streams/later": b""})])
    later_entries = read_entries(store)
    store.execute(sent_transactions)
    initialize(client)
    assert read_entries(store) == later_entries


def test_large_page_is_restored_in_bounded_requests(state, initialize, tmp_path):
    store, entries, request_sizes = (
        SqliteStore(":memory:"),
        {f"streams/{i}": bytes(2**17) for i in range(40)},
        [],
    )
    stage_restore(state, write_entries(entries, tmp_path / "backup"))

    async def measure_request(transactions):
        request_sizes.append(sum(len(value) for each in transactions for value in each.writes.values()))
        return store.execute(transactions)

    initialize(SimpleNamespace(execute=measure_request))
    assert max(request_sizes) <= 2**20 and read_entries(store, "streams/") == entries


def test_restore_waits_while_the_store_is_full(state, initialize, tmp_path, monkeypatch):
    store, errors = SqliteStore(":memory:"), [StoreFullError("the store is full")] * 3
    monkeypatch.setattr("orbitmesh.runtime.launcher.store.initialization.FULL_STORE_RETRY_DELAY_S", 0)
    stage_restore(state, write_entries(STREAM_ENTRIES, tmp_path / "backup"))

    async def execute_unless_full(transactions):
        if errors and transactions[0].writes:
            raise errors.pop()
        return store.execute(transactions)

    initialize(SimpleNamespace(execute=execute_unless_full))
    assert not errors and read_entries(store, "streams/") == STREAM_ENTRIES


def test_damaged_or_oversized_backup_is_refused_before_any_write(state, initialize, tmp_path):
    store = SqliteStore(":memory:")
    stage_restore(state, write_entries(STREAM_ENTRIES, tmp_path / "backup"))
    with pytest.raises(UsageError, match="raise the quota"):
        initialize(create_async_client(store), quota_bytes=1_000_000)
    path = state.get_pending_restore_path()
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(UsageError, match="is unreadable"):
        initialize(create_async_client(store))
    assert read_entries(store) == {}


def test_each_staging_draws_an_id_and_an_earlier_release_has_none(state, initialize, tmp_path):
    path, store = state.get_pending_restore_path(), SqliteStore(":memory:")
    assert read_pending_store_id(path) == ""
    write_format_1(STREAM_ENTRIES, path)
    with pytest.raises(UsageError, match=f"run `orbitmesh restore {path}"):
        read_pending_store_id(path)
    first_id, second_id = stage_restore(state, path)[0], stage_restore(state, path)[0]
    assert first_id != second_id == read_pending_store_id(path)
    initialize(create_async_client(store))
    assert read_entries(store, "streams/") == STREAM_ENTRIES


@pytest.mark.parametrize("overrides", [LANES, BANDS], ids=["lanes", "bands"])
def test_restored_cluster_uses_no_earlier_epoch(tiny_model, tmp_path, overrides):
    entries = add_checksums({LAST_EPOCH_KEY: b"7", f"{LEASE_PREFIX}holder": b"earlier"})
    path = write_entries(entries, tmp_path / "backup")
    cluster = restore_cluster(tiny_model, path, tmp_path / "state", overrides)
    assert read_entries(cluster.store, LEASE_PREFIX) == {}
    assert {token.epoch for token in finish_stream(cluster).tokens} == {7 + EPOCH_GAP}


@pytest.mark.parametrize("write_file", [write_format_1, write_entries], ids=["format-1", "damaged-counter"])
def test_tokens_give_the_last_epoch_without_a_counter(state, initialize, tmp_path, write_file):
    entries, store = {LAST_EPOCH_KEY: b"?"}, SqliteStore(":memory:")
    for index, epoch in enumerate([3, 9, 4]):
        key = f"streams/{index:032x}/tokens/000000"
        entries[key] = encode_struct(key, SavedToken(Token(0, 5, epoch, ""), "", None, "", 2))
    entries[f"streams/{3:032x}/tokens/000000"] = b"damaged"
    stage_restore(state, write_file(entries, tmp_path / "backup"))
    initialize(create_async_client(store))
    assert read_entries(store, LAST_EPOCH_KEY) == add_checksums({LAST_EPOCH_KEY: b"%d" % (9 + EPOCH_GAP)})


def test_epochs_of_release_0_1_0_are_found():
    assert find_last_epoch([ENTRIES]) == 1


def test_restore_continues_the_rollout_and_keeps_the_drains(tiny_model, next_model, tmp_path):
    cluster = start_mesh(tiny_model, TWO_LANES, *LANES)
    set_drained_nodes(cluster, cluster.nodes.stations[2:])
    cluster.deploy_model(next_model)
    wait_for_phase(cluster, "emptying")
    entries, digest = read_entries(cluster.store), next_model.identity.weights_digest
    drains = {key: value for key, value in entries.items() if key.endswith("/drains")}
    assert drains and sorted(list_lane_models(cluster)) == ["", digest]

    restored = restore_cluster(tiny_model, write_entries(entries, tmp_path / "backup"), tmp_path / "state")
    restored._deployment.add_model(next_model)
    restored.run_for(1)
    assert list_lane_models(restored) == list_lane_models(cluster)
    assert drains.items() <= read_entries(restored.store).items()
    wait_for_end(restored)
    assert list_held_models(restored) == {digest}


def test_format_1_takes_the_rollout_from_the_state_directory(tiny_model, next_model, tmp_path):
    cluster, digest = start_mesh(tiny_model, TWO_LANES, *LANES), next_model.identity.weights_digest
    cluster.deploy_model(next_model)
    wait_for_end(cluster)
    path, rollout = write_format_1(read_entries(cluster.store), tmp_path / "backup"), cluster._plans.rollout
    fields = {"rollout_deployment": rollout.deployment}

    with pytest.raises(UsageError, match="give that model as --model"):  # The manifest of 022d613.
        restore_cluster(tiny_model, path, tmp_path / "refused", **fields)
    with patch.object(ModelLibrary, "has_model", lambda _, model: model == digest):  # Its copy in models/.
        restore_cluster(next_model, path, tmp_path / "other-model", **fields)

    fields["rollout_snapshot"] = RolloutSnapshot(rollout, {0: digest, 1: digest})
    restored = restore_cluster(tiny_model, path, tmp_path / "state", **fields)
    restored.run_for(1)
    assert (restored._plans.rollout, list_lane_models(restored)) == (rollout, [digest, digest])
