"""Moves the store's files of a state directory of version 1 to 3 to the paths that have a store id.

Those versions kept successive histories, called generations, at one path. Each file goes to the id of its own
generation. Nothing is written to the store, so a full one migrates too.
"""

import sqlite3
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from orbitmesh.errors import UsageError
from orbitmesh.runtime.common.disks import sync_directory
from orbitmesh.runtime.host.state_directory import (
    DATABASE_NAME,
    STATE_VERSION,
    WITNESS_NAME,
    StateDirectory,
    inherit_owner,
    read_host_evidence,
)
from orbitmesh.store.etcd.members import DATA_DIRECTORY_NAME
from orbitmesh.store.interface import EXTERNAL_STORE_NAME, MIGRATED_ID_PREFIX
from orbitmesh.store.witness import Evidence, read_evidence, read_witness_file

_GENERATION_FILE_PREFIX = "generation-"
ANY_NAME = "*"
"""Stands for the name of a store that is read before its migration."""


def migrate_store(state: StateDirectory, name: str) -> None:
    """name is for a store that version 3 has not named. Repeat after an interruption. Raises UsageError."""
    previous_id = state.manifest.store_id
    store_ids = plan_migration(state, name, read_sqlite_generation)
    if state.manifest.store_id != previous_id:
        state.save_manifest()
    for path, store_id in store_ids.items():
        is_witness = path.name == WITNESS_NAME
        target = path.parent / (f"{path.name}-{store_id}" if is_witness else f"{store_id}/{path.name}")
        if not target.exists():
            _move_with_log(path, target)


def read_evidence_by_store(state: StateDirectory) -> dict[str, Evidence]:
    """Include the witnesses that are not migrated yet. Their ids depend on no database."""
    evidence = {store_id: read_host_evidence(state.path, store_id) for store_id in state.list_store_ids()}
    for path, store_id in plan_migration(state, ANY_NAME, lambda _: None).items():
        if path.name == WITNESS_NAME:
            evidence[store_id] = read_evidence(path).merge_with(evidence.get(store_id, Evidence()))
    return evidence


def plan_migration(
    state: StateDirectory, name: str, read_generation: Callable[[Path], int | None]
) -> dict[Path, str]:
    """Return the store id of each path that has none, and set the ids in state.manifest, without a write.

    read_generation takes the path of an SQLite file. Raises UsageError.
    """
    manifest = state.manifest
    witnesses = {
        path: generation if evidence.revision else None
        for path in [*state.path.glob(WITNESS_NAME), *state.path.glob(f"*/{WITNESS_NAME}")]
        for generation, evidence in [read_witness_file(path)]
    }
    data = {path: read_generation(path) for path in state.path.glob(f"store-*/{DATABASE_NAME}")}
    for path in state.path.glob(f"store-*/{DATA_DIRECTORY_NAME}*"):
        # Version 3 marked each member that had caught up, and earlier versions marked none.
        data[path] = _read_member_generation(path) or (0 if manifest.store_identity.store_id else None)
    has_earlier_start = manifest.version < STATE_VERSION and manifest.preloaded_digest
    if not manifest.store_id and (has_earlier_start or witnesses or data):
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
    if not manifest.migrated_store_id:
        return {}
    prefix, _, host_generation = manifest.migrated_store_id.rpartition("-")
    return {
        path: f"{prefix}-{host_generation if file_generation is None else file_generation}"
        for path, file_generation in (witnesses | data).items()
    }


def _move_with_log(path: Path, target: Path) -> None:
    """SQLite leaves a write-ahead log only if it could not move the log's content into the database."""
    target.parent.mkdir(mode=0o700, exist_ok=True)
    if target.parent != path.parent:
        inherit_owner(target.parent)
    for suffix in ("-wal", ""):
        if (source := path.with_name(path.name + suffix)).exists():
            source.rename(target.with_name(target.name + suffix))
    sync_directory(target.parent)
    sync_directory(path.parent)


def read_sqlite_generation(path: Path) -> int | None:
    """Return None if the file is damaged, so that the start names it. SQLite may checkpoint its log."""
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
