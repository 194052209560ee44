"""Moves the store's files of a state directory of version 1 to 3 to the paths that have a store id.

Those versions kept successive histories, called generations, at one path. Each file goes to the id of its own
generation. Nothing is written to the store, so a full one migrates too.
"""

import sqlite3
from contextlib import closing
from pathlib import Path

from orbitmesh.errors import UsageError
from orbitmesh.runtime.common.disks import sync_directory
from orbitmesh.runtime.host.state_directory import DATABASE_NAME, WITNESS_NAME, StateDirectory
from orbitmesh.store.etcd.members import DATA_DIRECTORY_NAME
from orbitmesh.store.interface import EXTERNAL_STORE_NAME, MIGRATED_ID_PREFIX
from orbitmesh.store.witness import read_witness_file

_GENERATION_FILE_PREFIX = "generation-"


def migrate_store(state: StateDirectory, name: str) -> None:
    """name is for a store that version 3 has not named. Repeat after an interruption. Raises UsageError."""
    manifest = state.manifest
    witnesses = {
        path: generation if evidence.revision else None
        for path in [*state.path.glob(WITNESS_NAME), *state.path.glob(f"*/{WITNESS_NAME}")]
        for generation, evidence in [read_witness_file(path)]
    }
    data = {path: _read_sqlite_generation(path) for path in state.path.glob(f"store-*/{DATABASE_NAME}")}
    for path in state.path.glob(f"store-*/{DATA_DIRECTORY_NAME}*"):
        # Version 3 marked each member that had caught up, and earlier versions marked none.
        data[path] = _read_member_generation(path) or (0 if manifest.store_identity.store_id else None)
    if not manifest.store_id and (manifest.preloaded_digest or witnesses or data):
        name = EXTERNAL_STORE_NAME if "://" in manifest.store else manifest.store_identity.store_id or name
        if not name:
            raise UsageError(
                f"--state-directory is {state.path}: an earlier release wrote it, and it does not name its "
                "cluster; check that it belongs to this one, and run `orbitmesh migrate NAME` on it, with "
                "the same NAME on every host"
            )
        witnessed = [each for each in witnesses.values() if each is not None]
        generation = max(witnessed or filter(None, data.values()), default=0)
        manifest.store_id = manifest.migrated_store_id = f"{MIGRATED_ID_PREFIX}{name}-{generation}"
        state.save_manifest()
    if not manifest.migrated_store_id:
        return
    prefix, _, host_generation = manifest.migrated_store_id.rpartition("-")
    for path, file_generation in (witnesses | data).items():
        store_id = f"{prefix}-{host_generation if file_generation is None else file_generation}"
        target = path.parent / (f"{path.name}-{store_id}" if path in witnesses else f"{store_id}/{path.name}")
        if not target.exists():
            _move_with_log(path, target)


def _move_with_log(path: Path, target: Path) -> None:
    """SQLite leaves a write-ahead log only if it could not move the log's content into the database."""
    target.parent.mkdir(mode=0o700, exist_ok=True)
    for suffix in ("-wal", ""):
        if (source := path.with_name(path.name + suffix)).exists():
            source.rename(target.with_name(target.name + suffix))
    sync_directory(target.parent)
    sync_directory(path.parent)


def _read_sqlite_generation(path: Path) -> int | None:
    """Return None if the file is damaged, so that the start names it."""
    try:
        with closing(sqlite3.connect(path)) as connection:
            if connection.execute("PRAGMA user_version").fetchone() < (2,):
                return 0
            return int(connection.execute("SELECT generation FROM version").fetchone()[0])
    except sqlite3.Error:
        return None


def _read_member_generation(path: Path) -> int:
    suffixes = (each.name.rpartition("-")[2] for each in path.glob(f"{_GENERATION_FILE_PREFIX}*"))
    return max((int(suffix) for suffix in suffixes if suffix.isdecimal()), default=0)
