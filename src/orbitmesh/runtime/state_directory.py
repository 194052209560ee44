"""The launcher's directory, which holds one subdirectory per node."""

import fcntl
import os
import shutil
from pathlib import Path

import msgspec

from orbitmesh.errors import UsageError

STATE_VERSION = 1
MANIFEST_NAME = "state.json"
LOCK_NAME = "lock"


class Manifest(msgspec.Struct):
    version: int = STATE_VERSION
    preloaded_digest: str = ""
    """The deployment whose first placement the satellites' disks have received."""
    etcd_port: int = 0
    """The first etcd port on a single host. etcd records its ports, so they cannot change between starts."""


class StateDirectory:
    """Private to its owner, and locked for as long as any process of the cluster lives."""

    def __init__(self, path: Path) -> None:
        self._path = path.absolute()
        try:
            path.mkdir(parents=True, exist_ok=True)
            if not (path / LOCK_NAME).exists() and any(path.iterdir()):
                raise self._create_error("it holds other files; use an empty or new directory")
            path.chmod(0o700)
            descriptor = os.open(path / LOCK_NAME, os.O_CREAT | os.O_RDWR, 0o600)
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise self._create_error("another cluster is using it; stop that or use another one") from error
        except OSError as error:
            raise self._create_error(f"{error.strerror}; use a writable directory") from error
        self.manifest = self._read_manifest()
        self.save_manifest()

    def get_node_directory(self, name: str) -> Path:
        return self._path / name

    def get_shared_block_directory(self) -> Path:
        return self._path / "blocks"

    def get_tls_directory(self) -> Path:
        return self._path / "tls"

    def wipe_node_directory(self, name: str) -> None:
        if (directory := self.get_node_directory(name)).exists():
            shutil.rmtree(directory)

    def save_manifest(self) -> None:
        temporary_path = self._path / f"{MANIFEST_NAME}.partial"
        with temporary_path.open("wb") as file:
            file.write(msgspec.json.encode(self.manifest))
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(self._path / MANIFEST_NAME)

    def _read_manifest(self) -> Manifest:
        try:
            manifest = msgspec.json.decode((self._path / MANIFEST_NAME).read_bytes(), type=Manifest)
        except FileNotFoundError:
            return Manifest()
        except msgspec.DecodeError as error:
            raise self._create_error(f"{MANIFEST_NAME} is damaged ({error}); delete that file") from error
        if manifest.version != STATE_VERSION:
            raise self._create_error(
                f"its version is {manifest.version}, not {STATE_VERSION}; use another one"
            )
        return manifest

    def _create_error(self, reason: str) -> UsageError:
        return UsageError(f"--state-directory is {self._path}: {reason}")
