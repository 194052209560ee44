"""The implementations of a node's disk."""

import os
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from urllib.parse import quote, unquote

from filelock import FileLock

from orbitmesh.satellite.weights.block_store import BLOCK_FILE_PREFIX

COMPARISON_BYTES = 2**20
TEMPORARY_NAME = "#partial"
"""Cannot collide with a node's file, whose name is percent-encoded."""


def replace_file(path: Path, data: bytes, temporary_path: Path) -> None:
    """Replace the file atomically, and return once it survives a power loss."""
    try:
        with temporary_path.open("wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
    except OSError:
        temporary_path.unlink(missing_ok=True)  # On a full disk, the store needs its space.
        raise
    temporary_path.replace(path)
    sync_directory(path.parent)


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


LOCK_NAME = "#lock"


class MemoryDisk:
    def __init__(self, shared_files: dict[str, bytes] | None = None) -> None:
        """Disks with the same shared_files keep one copy of a file that has the same name and content."""
        self.files: dict[str, bytes] = {}
        self._shared_files = {} if shared_files is None else shared_files

    def read_file(self, name: str) -> bytes | None:
        return self.files.get(name)

    def read_file_range(self, name: str, start: int, end: int) -> bytes:
        return self.files.get(name, b"")[start:end]

    def write_file(self, name: str, data: bytes) -> None:
        if self._shared_files.get(name) != data:
            self._shared_files[name] = data
        self.files[name] = self._shared_files[name]

    def delete_file(self, name: str) -> None:
        self.files.pop(name, None)

    def list_files(self) -> list[str]:
        return sorted(self.files)


class DirectoryDisk:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self.guard_write: Callable[[], AbstractContextManager[None]] = nullcontext
        """Encloses each write, and may suppress its error. The file is then old or missing."""

    def read_file(self, name: str) -> bytes | None:
        try:
            return self._get_path(name).read_bytes()
        except FileNotFoundError:
            return None

    def read_file_range(self, name: str, start: int, end: int) -> bytes:
        try:
            with self._get_path(name).open("rb") as file:
                file.seek(start)
                return file.read(end - start)
        except FileNotFoundError:
            return b""

    def write_file(self, name: str, data: bytes) -> None:
        with self.guard_write():
            self._replace_file(name, data)

    def delete_file(self, name: str) -> None:
        self._get_path(name).unlink(missing_ok=True)

    def list_files(self) -> list[str]:
        return sorted(unquote(path.name) for path in self._directory.iterdir() if path.name != TEMPORARY_NAME)

    def _replace_file(self, name: str, data: bytes) -> None:
        replace_file(self._get_path(name), data, self._directory / TEMPORARY_NAME)

    def _get_path(self, name: str) -> Path:
        return self._directory / quote(name, safe="")


class DeduplicatingDisk(DirectoryDisk):
    """A disk whose block files are hard links into a directory that the host's nodes share.

    Deleting or rewriting a file affects one node. Damage in place affects every holder of that block.
    """

    def __init__(self, directory: Path, shared_directory: Path) -> None:
        super().__init__(directory)
        self._shared_disk = DirectoryDisk(shared_directory)

    def _replace_file(self, name: str, data: bytes) -> None:
        if not name.startswith(BLOCK_FILE_PREFIX):
            super()._replace_file(name, data)
            return
        path, shared_path = self._get_path(name), self._shared_disk._get_path(name)
        if not self._is_shared(name, data):
            # A link to a file that another node is replacing would fail.
            with FileLock(self._shared_disk._directory / LOCK_NAME):
                if not self._is_shared(name, data):
                    self._shared_disk.write_file(name, data)
        path.unlink(missing_ok=True)
        path.hardlink_to(shared_path)
        sync_directory(self._directory)

    def _is_shared(self, name: str, data: bytes) -> bool:
        return all(
            self._shared_disk.read_file_range(name, start, start + COMPARISON_BYTES)
            == data[start : start + COMPARISON_BYTES]
            for start in range(0, len(data) + 1, COMPARISON_BYTES)
        )
