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
        # A deleted file has no target, and can be written only through a descriptor.
        if not (target if _find_descriptor(path) is None else path).is_file():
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
    return Path(tempfile.gettempdir()) if _is_stream(path) else path.resolve().parent


@contextmanager
def create_output_file(path: Path, inherits_owner: bool = False) -> Iterator[BinaryIO]:
    """Yield a private file, which path's target receives only if the block completes. Raises UsageError.

    A stream receives it afterwards too, so that a slow reader cannot make the store's snapshot time out.
    """
    with _convert_write_error(path):
        if _is_stream(path):
            with _open_stream(path) as stream, tempfile.TemporaryFile() as file:
                yield file
                file.seek(0)
                shutil.copyfileobj(file, stream)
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


def _is_stream(path: Path) -> bool:
    """Return whether path is a pipe or an open descriptor, whose reader would miss a renamed file."""
    return path.is_fifo() or _find_descriptor(path) is not None


def _find_descriptor(path: Path) -> int | None:
    """Return the descriptor of this process to which path leads, as /dev/stdout and /dev/fd/3 do."""
    while path.is_symlink() and path.exists():  # A loop of links does not exist.
        if path.parent.resolve() == Path("/proc/self/fd").resolve():
            return int(path.name)
        path = path.parent / path.readlink()
    return None


@contextmanager
def _open_stream(path: Path) -> Iterator[BinaryIO]:
    """A regular file keeps the offset and the append mode of its descriptor."""
    if path.is_fifo() or (descriptor := _find_descriptor(path)) is None:
        with path.open("wb") as pipe:
            yield pipe
        return
    with suppress(PermissionError):  # Another user opened the file, and chose its mode.
        os.fchmod(descriptor, 0o600)
    with os.fdopen(descriptor, "wb", closefd=False) as file:
        yield file
    os.fsync(descriptor)


@contextmanager
def _convert_write_error(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UsageError(
            f"cannot write {path}: {error.strerror}; use a writable file path, or a pipe that is read to its "
            "end and a TMPDIR with room for the backup"
        ) from error
