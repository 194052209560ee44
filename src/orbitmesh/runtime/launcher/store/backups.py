"""`orbitmesh backup` and `orbitmesh restore`, which reach the store through a state directory."""

import asyncio
import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from orbitmesh.errors import UsageError
from orbitmesh.runtime.common.disks import sync_directory
from orbitmesh.runtime.host.state_directory import (
    StateDirectory,
    read_host_evidence,
    read_host_store_id,
    read_store_access,
)
from orbitmesh.store.backup import count_entries, write_backup
from orbitmesh.store.client import StoreUnavailableError, create_store_client
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.witness import Witness


def create_backup(state_path: Path, backup_path: Path) -> int:
    """Copy the streams of the cluster that runs in state_path, and return the number of entries."""
    access = read_store_access(state_path)
    witness = Witness()
    witness.record_evidence(read_host_evidence(state_path))
    tls = TlsFiles(*map(Path, access.tls_paths)) if access.tls_paths else None

    async def copy_entries(file: BinaryIO) -> int:
        store = create_store_client(
            access.url, access.key, tls, witness, get_store_id=lambda: read_host_store_id(state_path)
        )
        try:
            return await write_backup(store, file)
        except StoreUnavailableError as error:
            raise UsageError(f"cannot read the store of {state_path}: {error}") from error
        finally:
            await store.close()

    with _create_file_atomically(backup_path) as file:
        return asyncio.run(copy_entries(file))


def stage_restore(state_path: Path, backup_path: Path) -> int:
    """Have the next start in state_path load the backup, and return its number of entries."""
    entry_count = count_entries(backup_path)
    state = StateDirectory(state_path)
    with _create_file_atomically(state.get_pending_restore_path()) as file:
        with backup_path.open("rb") as backup_file:
            shutil.copyfileobj(backup_file, file)
        file.flush()
        state.finish_restore()  # After the copy, because backup_path may be the earlier pending file.
        with _create_file_atomically(state.get_restore_id_path()) as id_file:
            id_file.write(secrets.token_bytes(16))
    return entry_count


@contextmanager
def _create_file_atomically(path: Path) -> Iterator[BinaryIO]:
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
