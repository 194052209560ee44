"""What a launcher saves about its store, without any node."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from orbitmesh.cli.main import create_app
from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.state_directory import ReleasedIdentity, StateDirectory
from orbitmesh.runtime.launcher.store.agreement import ColdStart, StoreClaim
from orbitmesh.runtime.launcher.store.host_store import HostStore, prepare_store_files
from orbitmesh.runtime.launcher.store.restores import stage_empty_store
from orbitmesh.store.witness import Evidence, Witness

HOSTS = tuple(Host(name=name, address="127.0.0.1") for name in "ab")


def create_layout(host_count, store="embedded"):
    return MagicMock(store=store, cluster_key=None, hosts=HOSTS[:host_count], local_host=HOSTS[0])


def open_host_store(state, layout, store_id=None):
    """Open the first host's store, beside peers with empty directories."""
    nodes = MagicMock(stations=(), controllers=(), get_name=lambda _: "store-0")
    ports, options = MagicMock(etcd_members={}, store_url=""), MagicMock(store_id=store_id, store_tls=None)
    host_store = HostStore(nodes, layout, ports, state, options)
    for host in layout.hosts[1:]:
        host_store.record_peer_claim(host, StoreClaim())
    asyncio.run(host_store.open_store(host_store.choose_store()))
    return host_store


@pytest.mark.parametrize("has_joined", [False, True])
def test_start_is_completed_only_if_every_host_has_joined_it(tmp_path, has_joined):
    """Otherwise the peer's first reply was outdated, and it has joined hosts that were still running."""
    host_store = open_host_store(StateDirectory(tmp_path), create_layout(2))
    claim = replace(host_store.get_claim(), evidence=Evidence(44))
    peer_claim = claim if has_joined else replace(claim, starts=(ColdStart("running", 4),))
    host_store._peer_claims[HOSTS[1]] = peer_claim
    host_store.complete_start()
    assert (host_store.get_claim().starts[-1].revision is not None) == has_joined


def test_directory_does_not_keep_a_mistyped_id_of_an_external_store(tmp_path, monkeypatch):
    monkeypatch.setattr(HostStore, "_check_adoption", AsyncMock())
    state = StateDirectory(tmp_path)
    open_host_store(state, create_layout(1, "etcd://127.0.0.1:1"), "aaaaaaaa")
    assert state.find_store_id() == ""


def test_migrated_external_store_has_one_id(tmp_path):
    state, layout = StateDirectory(tmp_path), create_layout(2, "etcd://127.0.0.1:1")
    state.manifest.preloaded_digest, state.manifest.store = "ab", layout.store
    state.manifest.version, state.manifest.store_identity = 3, ReleasedIdentity("cd")
    prepare_store_files(layout, MagicMock(accept_stale_store=False), state)
    assert state.find_store_id() == "v1-external-0"
    with pytest.raises(UsageError, match="no host's --state-directory has that store"):
        open_host_store(state, layout, "v1-cd-0")


def test_accepted_loss_holds_for_one_start_and_a_restore_until_it_is_loaded(tmp_path):
    state = StateDirectory(tmp_path)
    state.manifest.store_id = "aaaaaaaa"
    Witness(path=state.get_witness_path("aaaaaaaa")).record_evidence(Evidence(5))

    def has_pending_restore(has_option):
        options = MagicMock(accept_stale_store=has_option, store_id=None, store_tls=None)
        prepare_store_files(create_layout(1), options, state)
        state.manifest = state.read_manifest()
        return state.get_pending_restore_path().exists()

    assert has_pending_restore(True) and not has_pending_restore(False)
    stage_empty_store(state)
    assert has_pending_restore(False)


def test_staged_restore_of_a_returning_host_is_neither_claimed_nor_kept(tmp_path):
    state = StateDirectory(tmp_path)
    state.manifest.store_id = "aaaaaaaa"
    stage_empty_store(state)
    host_store = open_host_store(state, create_layout(1), "aaaaaaaa")
    assert not host_store.get_claim().has_pending_restore
    host_store.save_store_id()
    assert not state.get_pending_restore_path().exists()
    assert (tmp_path / "cancelled-restore").exists()


def test_interrupted_first_start_is_not_taken_for_an_earlier_release(tmp_path):
    state = StateDirectory(tmp_path)
    state.manifest.preloaded_digest = "incomplete"
    state.save_manifest()
    prepare_store_files(create_layout(2), MagicMock(accept_stale_store=False), state)
    assert state.find_store_id() == ""


def test_lost_manifest_is_rebuilt_with_the_store_of_the_last_start(tmp_path):
    state = StateDirectory(tmp_path)
    for store_id in ("aaaaaaaa", "bbbbbbbb", "cccccccc"):
        Witness(path=state.get_witness_path(store_id)).record_evidence(Evidence(5))
    with pytest.raises(UsageError, match="give --store-id"):
        state.find_store_id()
    open_host_store(state, create_layout(1), "bbbbbbbb")
    assert (state.read_manifest().store_id, state.find_store_id()) == ("", "bbbbbbbb")


def test_export_refuses_a_directory_without_the_store_that_the_environment_names(tmp_path):
    (tmp_path / "store-0/aaaaaaaa").mkdir(parents=True)
    (tmp_path / "lock").touch()
    arguments = ["backup", "--offline", str(tmp_path / "backup"), "--state-directory", str(tmp_path)]
    result = CliRunner().invoke(create_app(), arguments, env={"ORBITMESH_STORE_ID": "bbbbbbbb"})
    assert "'bbbbbbbb' is not among its stores" in str(result.exception)
