"""The files to which `backup` and `restore` write, which never have a part of a failed backup."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from orbitmesh.errors import UsageError
from orbitmesh.runtime.common.disks import sync_directory
from orbitmesh.runtime.host.state_directory import inherit_owner
from orbitmesh.store.backup import open_backup


def check_backup_path(path: Path, state_path: Path) -> None:
    """Raise UsageError unless path leads to a pipe, to a new file, or to a file that may be replaced."""
    with _convert_write_error(path):
        if path.is_symlink():
            with suppress(FileNotFoundError):
                path.stat()  # It raises for a loop of links.
        if path.is_fifo() or not path.exists():
            return
        target = path.resolve()
        if not target.is_file():  # Also a link in /proc to a deleted file.
            raise UsageError(f"cannot write {path}: it is neither a regular file nor a pipe; give one")
    if target.is_relative_to(state_path.resolve()):
        try:
            with open_backup(target):
                pass
        except UsageError as error:
            raise UsageError(
                f"cannot write {path}: it is a file of --state-directory; give another"
            ) from error


def get_temporary_directory(path: Path) -> Path:
    """Return the directory for the temporary files of a backup to path."""
    return Path(tempfile.gettempdir()) if path.is_fifo() else path.resolve().parent


@contextmanager
def create_output_file(path: Path, inherits_owner: bool = False) -> Iterator[BinaryIO]:
    """Yield a private file, which path's target receives only if the block completes. Raises UsageError.

    A pipe receives it afterwards too, so that a slow reader cannot make the store's snapshot time out.
    """
    with _convert_write_error(path):
        if path.is_fifo():
            with path.open("wb") as pipe, tempfile.TemporaryFile() as file:
                yield file
                file.seek(0)
                shutil.copyfileobj(file, pipe)
            return
        target = path.resolve()
        descriptor, temporary_name = tempfile.mkstemp(".partial", target.name, target.parent)
        try:
            with os.fdopen(descriptor, "wb") as file:
                if inherits_owner:
                    inherit_owner(Path(temporary_name))
                yield file
                file.flush()
                os.fsync(descriptor)
            Path(temporary_name).replace(target)
            sync_directory(target.parent)
        finally:
            Path(temporary_name).unlink(missing_ok=True)


@contextmanager
def _convert_write_error(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UsageError(
            f"cannot write {path}: {error.strerror}; use a writable file path, or a pipe that is read to its "
            "end and a TMPDIR with room for the backup"
        ) from error
