"""State directories of release 0.1.0, witness files and the durability of node disks."""

import os
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.disks import DeduplicatingDisk, DirectoryDisk
from orbitmesh.runtime.host.state_directory import StateDirectory, read_host_evidence
from orbitmesh.satellite.weights.block_store import BLOCK_FILE_PREFIX
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.witness import Evidence, Witness

EMBEDDED_DATA, ETCD_DATA = "store-0/store.sqlite", "store-1/etcd/member"


def open_version_1_directory(directory, data_paths):
    (directory / "lock").touch()
    (directory / "state.json").write_text('{"version": 1, "preloaded_digest": "ab", "etcd_port": 0}')
    for path in data_paths:
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).touch()
    return StateDirectory(directory)


@pytest.mark.parametrize(
    ("data_path", "store", "other"), [(EMBEDDED_DATA, "embedded", "etcd"), (ETCD_DATA, "etcd", "embedded")]
)
def test_version_1_directory_keeps_the_store_that_has_data(tmp_path, data_path, store, other):
    state = open_version_1_directory(tmp_path, [data_path])
    assert state.choose_store(None, True) == state.choose_store(store, True) == store
    with pytest.raises(UsageError, match=f"its streams are in --store {store}, not {other}"):
        state.choose_store(other, True)


@pytest.mark.parametrize(("data_paths", "store"), [([], "etcd://a:1"), ([EMBEDDED_DATA, ETCD_DATA], "etcd")])
def test_ambiguous_version_1_directory_needs_the_option(tmp_path, data_paths, store):
    state = open_version_1_directory(tmp_path, data_paths)
    with pytest.raises(UsageError, match="give --store"):
        state.choose_store(None, True)
    assert state.choose_store(store, True) == store


def test_schema_1_database_keeps_its_entries_and_gains_a_revision(tmp_path):
    path = tmp_path / "store.sqlite"
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("""
            CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB);
            INSERT INTO entries VALUES (x'61', x'31');
            PRAGMA user_version = 1;
        """)
    with closing(SqliteStore(path)) as store:
        store.execute([Transaction(writes={"b": b"2"})])
    with closing(SqliteStore(path)) as store:
        assert store.execute([Transaction(read_prefixes=("",))])[0].values == {"a": b"1", "b": b"2"}
        assert store.revision == 1


def test_old_empty_and_damaged_witness_files_do_not_hide_a_current_one(tmp_path):
    evidences = {"old": (5, 80), "current": (70, 0), "damaged": (6, 0), "empty": ()}
    for name, evidence in evidences.items():
        (tmp_path / name).mkdir()
        Witness(path=tmp_path / name / "store-witness-own").record_evidence(Evidence(*evidence))
    Witness(path=tmp_path / "old/store-witness-other").record_evidence(Evidence(900, 999))
    damaged_path = tmp_path / "damaged/store-witness-own"
    damaged_path.write_bytes(damaged_path.read_bytes().replace(b"\x06", b"\xf6", 1))
    assert read_host_evidence(tmp_path, "own") == Evidence(70, 80)


@pytest.mark.parametrize("is_shared", [False, True])
def test_block_is_synced_before_its_name_and_its_name_before_the_return(tmp_path, monkeypatch, is_shared):
    directory, name = tmp_path / "node", BLOCK_FILE_PREFIX + "a"
    disk = DeduplicatingDisk(directory, tmp_path / "shared") if is_shared else DirectoryDisk(directory)
    syncs = []

    def record_sync(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}").resolve()
        syncs.append((path if path.is_dir() else path.read_bytes(), (directory / name).exists()))

    monkeypatch.setattr(os, "fsync", record_sync)
    disk.write_file(name, b"weights")
    assert syncs[:1] + syncs[-1:] == [(b"weights", False), (directory, True)]


def test_wipe_empties_a_directory_that_is_a_link_to_another_disk(tmp_path):
    state, other_disk = StateDirectory(tmp_path / "state"), tmp_path / "other-disk"
    (other_disk / "etcd/member").mkdir(parents=True)
    (other_disk / "store-witness").touch()
    state.get_node_directory("store-1").symlink_to(other_disk)
    for name in ("store-1", "store-2"):
        state.wipe_node_directory(name)
    assert state.get_node_directory("store-1").is_symlink() and not list(other_disk.iterdir())
