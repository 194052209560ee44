"""Which id each file of an earlier release receives. test_released_data.py has the real directories."""

import json
import sqlite3
from contextlib import closing

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host import store_migration
from orbitmesh.runtime.host.state_directory import StateDirectory, read_host_evidence
from orbitmesh.runtime.host.store_migration import migrate_store
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.witness import _FILE_MAGIC, Evidence, _encode_evidence


def open_directory(directory, released_id, witnesses, paths=()):
    """witnesses has (generation, revision) by node."""
    manifest = {"version": 3, "preloaded_digest": "ab", "store_identity": {"store_id": released_id}}
    files = {"lock": b"", "state.json": json.dumps(manifest).encode()} | dict.fromkeys(paths, b"")
    for name, fields in witnesses.items():
        files[f"{name}/store-witness"] = _encode_evidence(_FILE_MAGIC, *fields, 0, 0)
    for name, data in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(data)
    return StateDirectory(directory)


def list_data_paths(directory):
    return sorted(str(path.relative_to(directory)) for path in directory.glob("store-?/*/*"))


def test_files_of_another_generation_do_not_join_the_witnessed_one(tmp_path):
    paths = ["store-0/etcd/generation-5", "store-0/etcd/generation-7", "store-0/etcd.previous/generation-5"]
    paths += ["store-1/etcd/generation-9", "store-2/etcd/member"]
    state = open_directory(
        tmp_path, "ab", {".": (7, 10), "station-00": (5, 900), "station-01": (7, 12)}, paths
    )
    migrate_store(state, "unused")
    assert state.find_store_id() == "v1-ab-7"
    assert read_host_evidence(tmp_path, "v1-ab-7") == Evidence(12)
    assert list_data_paths(tmp_path) == [
        "store-0/v1-ab-5/etcd.previous",
        "store-0/v1-ab-7/etcd",
        "store-1/v1-ab-9/etcd",
        "store-2/v1-ab-0/etcd",
    ]


def test_embedded_store_moves_to_its_own_generation(tmp_path):
    state = open_directory(tmp_path, "ab", {".": (7, 10)})
    SqliteStore(path := tmp_path / "store-0/store.sqlite").close()
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("UPDATE version SET generation = 5, revision = 900")
    migrate_store(state, "")
    assert list_data_paths(tmp_path) == ["store-0/v1-ab-5/store.sqlite"]


def test_directory_without_an_id_is_unchanged_until_the_operator_names_it(tmp_path):
    state = open_directory(tmp_path, "", {".": (1, 10)}, ["store-1/etcd/member"])
    with pytest.raises(UsageError, match="orbitmesh migrate NAME"):
        migrate_store(state, "")
    assert list_data_paths(tmp_path) == ["store-1/etcd/member"]
    migrate_store(state, "ours")
    assert list_data_paths(tmp_path) == ["store-1/v1-ours-1/etcd"]


def test_interrupted_migration_continues_under_its_first_id(tmp_path, monkeypatch):
    state = open_directory(tmp_path, "", {".": (1, 10)}, ["store-0/etcd/member", "store-1/etcd/member"])
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(store_migration, "sync_directory", lambda _: 1 / 0)
        migrate_store(state, "first")
    state.manifest = state.read_manifest()
    migrate_store(state, "second")
    assert list_data_paths(tmp_path) == ["store-0/v1-first-1/etcd", "store-1/v1-first-1/etcd"]
    assert read_host_evidence(tmp_path, "v1-first-1") == Evidence(10)
