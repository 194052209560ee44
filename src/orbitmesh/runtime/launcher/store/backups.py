"""`orbitmesh backup`, which reaches the store of a running cluster through its state directory."""

import asyncio
from functools import partial
from pathlib import Path
from typing import BinaryIO

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.state_directory import StoreAccess, read_host_evidence, read_store_access
from orbitmesh.runtime.launcher.store.output_files import check_backup_path, create_output_file
from orbitmesh.store.backup import is_store_initialized, write_backup
from orbitmesh.store.client import StoreUnavailableError, create_store_client
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Witness


def create_backup(state_path: Path, backup_path: Path, store_id: str = "") -> int:
    """Copy the store of the cluster that runs in state_path, and return the number of entries."""
    access = read_store_access(state_path)
    check_backup_path(backup_path, state_path)
    if store_id not in ("", access.store_id):
        raise UsageError(f"--store-id is {store_id}, and the cluster serves {access.store_id}; omit it")
    witness = Witness()
    witness.record_evidence(read_host_evidence(state_path, access.store_id))
    external_store_id = access.store_id if access.is_external else ""

    async def copy_entries(file: BinaryIO) -> int:
        store = create_store_client(access.url, access.key, get_tls_files(access), witness, external_store_id)
        try:
            if not await retry_store_call(partial(is_store_initialized, store)):
                raise UsageError(
                    "a restore is unfinished, so the backup would be partial; wait for the 'ready' line"
                )
            return await write_backup(store, file)
        except StoreUnavailableError as error:
            raise UsageError(f"cannot read the store of {state_path}: {error}") from error
        finally:
            await store.close()

    with create_output_file(backup_path) as file:
        return asyncio.run(copy_entries(file))


def get_tls_files(access: StoreAccess) -> TlsFiles | None:
    return TlsFiles(*map(Path, access.tls_paths)) if access.tls_paths else None
