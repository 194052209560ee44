"""A state directory's pending restore: the id and the content of the store that its next start creates."""

import os
import re
import secrets
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from orbitmesh.errors import UsageError
from orbitmesh.runtime.common.disks import sync_directory
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.store.backup import PENDING_HEADER_PREFIX, read_pending_header

STORE_ID_BYTES = 16


def stage_restore(state: StateDirectory, backup_path: Path | None) -> str:
    """Return the id of a new store, which the next start fills from the verified backup, or with nothing."""
    with create_pending_restore(state) as (store_id, file):
        if backup_path is not None:
            with backup_path.open("rb") as backup_file:
                read_pending_header(backup_file)  # It may be the earlier pending restore.
                shutil.copyfileobj(backup_file, file)
    return store_id


@contextmanager
def create_pending_restore(state: StateDirectory) -> Iterator[tuple[str, BinaryIO]]:
    """Yield a new store id, and the file to which the block writes a backup."""
    store_id = secrets.token_hex(STORE_ID_BYTES)
    with create_file_atomically(state.get_pending_restore_path()) as file:
        file.write(PENDING_HEADER_PREFIX + store_id.encode() + b"\n")
        yield store_id, file


def read_pending_store_id(path: Path) -> str:
    """Return the id of the pending restore at path, or "" without that file. Raises UsageError."""
    if not path.exists():
        return ""
    with path.open("rb") as file:
        store_id = read_pending_header(file)
    if not re.fullmatch(f"[0-9a-f]{{{2 * STORE_ID_BYTES}}}", store_id):
        # An old disk can bring back a file that 022d613 or 6d5362c has already loaded.
        raise UsageError(
            f"{path} names no store, because an earlier release staged it or it is damaged; to load it, run "
            f"`orbitmesh restore {path} --state-directory {path.parent}`, and otherwise delete it"
        )
    return store_id


def has_backup(path: Path) -> bool:
    """Return False if the pending restore at path creates an empty store."""
    with path.open("rb") as file:
        read_pending_header(file)
        return bool(file.read(1))


@contextmanager
def create_file_atomically(path: Path) -> Iterator[BinaryIO]:
    """Yield a private file, which replaces path only if the block completes."""
    try:
        descriptor, temporary_name = tempfile.mkstemp(".partial", path.name, path.parent)
        try:
            with os.fdopen(descriptor, "wb") as file:
                yield file
                file.flush()
                os.fsync(descriptor)
            Path(temporary_name).replace(path)
            sync_directory(path.parent)
        finally:
            Path(temporary_name).unlink(missing_ok=True)
    except OSError as error:
        raise UsageError(f"cannot write {path}: {error.strerror}; use a writable file path") from error
