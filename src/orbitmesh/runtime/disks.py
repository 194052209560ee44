"""The two implementations of a node's disk."""

from pathlib import Path
from urllib.parse import quote, unquote

TEMPORARY_NAME = "#partial"
"""Cannot collide with a node's file, whose name is percent-encoded."""


class MemoryDisk:
    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}

    def read_file(self, name: str) -> bytes | None:
        return self.files.get(name)

    def write_file(self, name: str, data: bytes) -> None:
        self.files[name] = data

    def delete_file(self, name: str) -> None:
        self.files.pop(name, None)

    def list_files(self) -> list[str]:
        return sorted(self.files)


class DirectoryDisk:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory

    def read_file(self, name: str) -> bytes | None:
        try:
            return self._get_path(name).read_bytes()
        except FileNotFoundError:
            return None

    def write_file(self, name: str, data: bytes) -> None:
        temporary_path = self._directory / TEMPORARY_NAME
        temporary_path.write_bytes(data)
        temporary_path.replace(self._get_path(name))

    def delete_file(self, name: str) -> None:
        self._get_path(name).unlink(missing_ok=True)

    def list_files(self) -> list[str]:
        return sorted(unquote(path.name) for path in self._directory.iterdir() if path.name != TEMPORARY_NAME)

    def _get_path(self, name: str) -> Path:
        return self._directory / quote(name, safe="")
