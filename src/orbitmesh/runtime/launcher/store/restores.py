"""A state directory's pending restore: the id and the content of the store that its next start creates."""

import re
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.runtime.host.store_migration import read_evidence_by_store
from orbitmesh.runtime.launcher.store.agreement import LAGGING_EXPORT_ADVICE
from orbitmesh.runtime.launcher.store.output_files import create_output_file
from orbitmesh.store.backup import (
    PENDING_HEADER_PREFIX,
    create_backup_writer,
    open_backup,
    read_pending_header,
)
from orbitmesh.store.witness import StorePosition

STORE_ID_BYTES = 16


def stage_restore(
    state: StateDirectory, backup_path: Path, is_loss_accepted: bool = False
) -> tuple[str, int]:
    """Return the id of the store that the next start creates, and its number of entries. Raises UsageError.

    The pending restore has exactly the pages that were verified, since backup_path is read only once.
    """
    with open_backup(backup_path) as reader:
        position = None if is_loss_accepted else reader.position
        if position and (loss := position.describe_loss(read_evidence_by_store(state))):
            raise UsageError(
                f"the export {backup_path} {loss}, which {state.path} has witnessed; {LAGGING_EXPORT_ADVICE}"
            )
        with (
            create_pending_restore(state) as (store_id, file),
            create_backup_writer(file, position) as writer,
        ):
            for page in reader.read_pages():
                writer.write_page(page)
    return store_id, writer.entry_count


def stage_empty_store(state: StateDirectory) -> str:
    """Return the id of a new store without entries."""
    with create_pending_restore(state) as (store_id, _):
        return store_id


@contextmanager
def create_pending_restore(state: StateDirectory) -> Iterator[tuple[str, BinaryIO]]:
    """Yield a new store id, and the file to which the block writes a backup."""
    store_id = secrets.token_hex(STORE_ID_BYTES)
    with create_output_file(state.get_pending_restore_path(), inherits_owner=True) as file:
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
            f"`orbitmesh restore {path} --state-directory {path.parent}`, and otherwise move it away"
        )
    return store_id


def has_backup(path: Path) -> bool:
    """Return False if the pending restore at path creates an empty store."""
    with path.open("rb") as file:
        read_pending_header(file)
        return bool(file.read(1))


def read_pending_position(path: Path) -> StorePosition | None:
    """Return the position of the export in the pending restore at path, unless its loss is accepted."""
    if not has_backup(path):
        return None
    with open_backup(path) as reader:
        return reader.position
