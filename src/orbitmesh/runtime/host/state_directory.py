"""The launcher's directory, which holds one subdirectory per node, and remembers its store."""

import fcntl
import logging
import mmap
import os
import re
import shutil
from collections import Counter
from contextlib import suppress
from functools import reduce
from pathlib import Path

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.protocol.rollouts import RolloutSnapshot
from orbitmesh.runtime.common.disks import replace_file
from orbitmesh.runtime.host.disk_errors import convert_full_disk_error
from orbitmesh.runtime.host.options import EMBEDDED_STORE, MANAGED_ETCD_STORE
from orbitmesh.scenario.nodes import STORE_COUNT
from orbitmesh.store.etcd.members import DATA_DIRECTORY_NAME
from orbitmesh.store.interface import STORE_ID_PATTERN
from orbitmesh.store.witness import Evidence, read_evidence

logger = logging.getLogger(__name__)

STATE_VERSION = 4
MANIFEST_NAME = "state.json"
LOCK_NAME = "lock"
DATABASE_NAME = "store.sqlite"
WITNESS_NAME = "store-witness"
STORE_ACCESS_NAME = "store-access.json"
PENDING_RESTORE_NAME = "pending-restore"
_STORE_DATA_PATTERNS = {
    EMBEDDED_STORE: f"store-*/**/{DATABASE_NAME}",
    MANAGED_ETCD_STORE: f"store-*/**/{DATA_DIRECTORY_NAME}*",
}
_ETCD_MEMBER_PATTERN = re.compile(rb'"peerURLs":\["https://127\.0\.0\.1:(\d+)"\],"name":"store-(\d)"')


class ReleasedIdentity(msgspec.Struct, frozen=True):
    store_id: str = ""


class Manifest(msgspec.Struct):
    version: int = STATE_VERSION
    preloaded_digest: str = ""
    """The deployment whose first placement the satellites' disks have received."""
    etcd_port: int = 0
    """The first etcd port on a single host. etcd records its ports, so they cannot change between starts."""
    store: str = ""
    """The --store of the last start that reached its store. Version 1 did not record it."""
    rollout_deployment: str = ""
    """The deployment in which a rollout may have replaced the preloaded blocks."""
    rollout_snapshot: RolloutSnapshot | None = None
    store_id: str = ""
    """The store that the last start found initialized, and whose plans the satellites' disks have."""
    last_epoch: int = 0
    """The highest epoch counter that any start has found. A restore continues above it."""
    accepted_store_id: str = ""
    """The id of the last restore that --accept-stale-store staged, which holds for that start only."""
    migrated_store_id: str = ""
    """The id that store_migration gave the store of an earlier version."""
    store_identity: ReleasedIdentity = ReleasedIdentity()
    """Only version 3 set it."""


class StoreAccess(msgspec.Struct):
    """How the directory's owner reaches the store of the running launcher."""

    url: str
    key: bytes
    tls_paths: list[str]
    store_id: str
    is_external: bool


def read_store_access(path: Path) -> StoreAccess:
    try:
        with (path / LOCK_NAME).open() as lock_file:
            with suppress(BlockingIOError):
                fcntl.flock(lock_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                raise ProcessLookupError("it is not locked")
            return _decode_store_access(path)
    except (OSError, msgspec.DecodeError) as error:
        raise UsageError(
            f"--state-directory is {path}: no cluster is running there ({error}); give that of "
            "`orbitmesh up`, or add --offline"
        ) from error


def _decode_store_access(path: Path) -> StoreAccess:
    return msgspec.json.decode((path / STORE_ACCESS_NAME).read_bytes(), type=StoreAccess)


def read_host_evidence(path: Path, store_id: str) -> Evidence:
    """Merge the witness files of the launcher and of every node in the state directory at path."""
    name = f"{WITNESS_NAME}-{store_id}"
    witness_paths = [path / name, *path.glob(f"*/{name}")]
    return reduce(Evidence.merge_with, map(read_evidence, witness_paths))


def inherit_owner(path: Path) -> None:
    """Give a new file the owner of its directory, whose service could not open a private file of root."""
    if os.geteuid() == 0 and (parent := path.parent.stat()).st_uid != 0:
        os.chown(path, parent.st_uid, parent.st_gid, follow_symlinks=False)


class StateDirectory:
    """Private to its owner, and locked for as long as any process of the cluster lives."""

    def __init__(self, path: Path, is_read_only: bool = False) -> None:
        """With is_read_only, the directory must have a lock file, and stays unchanged."""
        self.path = path.absolute()
        try:
            if not is_read_only:
                self._create_directory()
            with convert_full_disk_error(path):
                descriptor = os.open(path / LOCK_NAME, os.O_RDONLY if is_read_only else os.O_RDWR)
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise self._create_error("another cluster is using it; stop that or use another one") from error
        except OSError as error:
            raise self._create_error(f"{error.strerror}; use a writable directory") from error
        with convert_full_disk_error(path):
            self.manifest = self.read_manifest()
            self.manifest.etcd_port = self.manifest.etcd_port or self._recover_etcd_port()

    def choose_store(self, store: str | None, is_single_host: bool) -> str:
        """Return the value of --store, which defaults to the directory's store and may not contradict it."""
        known_stores = [self.manifest.store] if self.manifest.store else self.find_stores_with_data()
        if store is None:
            was_external = is_single_host and self.manifest.preloaded_digest and not known_stores
            if len(known_stores) > 1 or was_external:
                raise self._create_error("it does not record which store has its streams; give --store")
            return known_stores[0] if known_stores else EMBEDDED_STORE
        if "://" in store and not self.manifest.store:
            return store  # Local data may be left over. A start refuses that store if it is empty.
        # The addresses of an operator's cluster may change. The witnesses refuse one that lacks the data.
        if known_stores and not any(
            each == store or ("://" in each and "://" in store) for each in known_stores
        ):
            raise self._create_error(
                f"its streams are in --store {known_stores[0]}, not {store}; "
                "omit --store, or use another directory"
            )
        return store

    def get_node_directory(self, name: str) -> Path:
        return self.path / name

    def get_store_directory(self, name: str, store_id: str) -> Path:
        return self.path / name / store_id

    def get_witness_path(self, store_id: str, name: str = "") -> Path:
        """Return the witness file of the node name, or else the launcher's."""
        return self.path / name / f"{WITNESS_NAME}-{store_id}"

    def get_pending_restore_path(self) -> Path:
        return self.path / PENDING_RESTORE_NAME

    def list_store_ids(self) -> set[str]:
        """Return the ids of the stores that have data here, or have answered the launcher."""
        paths = [path for path in self.path.glob(f"{WITNESS_NAME}-*") if read_evidence(path).revision]
        paths += self.path.glob("store-[0-9]/*")
        names = {path.name.removeprefix(f"{WITNESS_NAME}-") for path in paths}
        return {name for name in names if re.fullmatch(STORE_ID_PATTERN, name)}

    def find_store_id(self) -> str:
        """Return the id of the store that the directory has last served, or "". Raises UsageError."""
        store_ids = [self.manifest.store_id] if self.manifest.store_id else sorted(self.list_store_ids())
        if len(store_ids) > 1:
            with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
                if (opened_id := _decode_store_access(self.path).store_id) in store_ids:
                    return opened_id
            raise self._create_error(f"it does not record which of {store_ids} it serves; give --store-id")
        return store_ids[0] if store_ids else ""

    def get_shared_block_directory(self) -> Path:
        return self.path / "blocks"

    def get_model_directory(self) -> Path:
        return self.path / "models"

    def get_tls_directory(self) -> Path:
        return self.path / "tls"

    def wipe_node_directory(self, name: str, store_id: str = "") -> None:
        """With store_id, keep the files of other stores."""
        directory = self.get_store_directory(name, store_id)
        for path in directory.glob("*"):
            try:
                if path.is_dir() and not path.is_symlink():
                    shutil.rmtree(path)
                else:
                    path.unlink()
            except OSError as error:
                logger.error("the wipe of %s is incomplete: %s", name, error)
        with suppress(OSError):  # A mount point, or a link to another disk, stays.
            directory.rmdir()

    def save_manifest(self) -> None:
        self.manifest.version = STATE_VERSION
        self.write_json(MANIFEST_NAME, self.manifest)

    def save_store_access(self, access: StoreAccess) -> None:
        self.write_json(STORE_ACCESS_NAME, access)

    def write_json(self, name: str, value: object) -> None:
        replace_file(self.path / name, msgspec.json.encode(value), self.path / f"{name}.partial")
        inherit_owner(self.path / name)

    def read_manifest(self) -> Manifest:
        try:
            manifest = msgspec.json.decode((self.path / MANIFEST_NAME).read_bytes(), type=Manifest)
        except FileNotFoundError:
            return Manifest()
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            logger.warning("%s is damaged (%s); rebuilding it from the other files", MANIFEST_NAME, error)
            return Manifest()
        if not 1 <= manifest.version <= STATE_VERSION:
            raise self._create_error(
                f"its version is {manifest.version}, and this release opens 1 to {STATE_VERSION}; "
                "use the release that wrote it"
            )
        return manifest

    def find_stores_with_data(self) -> list[str]:
        stores = [store for store, pattern in _STORE_DATA_PATTERNS.items() if any(self.path.glob(pattern))]
        return stores or ([MANAGED_ETCD_STORE] if self.manifest.etcd_port else [])

    def find_single_host_etcd_port(self, store_id: str) -> int:
        """Return the first port on loopback if the directory has most etcd members' data, or else 0."""
        paths = self.path.glob(f"store-*/{store_id}/{DATA_DIRECTORY_NAME}*")
        member_count = len({path.parent for path in paths})
        return self._recover_etcd_port(store_id) if 2 * member_count > STORE_COUNT else 0

    def _create_directory(self) -> None:
        self.path.mkdir(parents=True, exist_ok=True)
        if not (lock_path := self.path / LOCK_NAME).exists():
            if any(self.path.iterdir()):
                raise self._create_error("it holds other files; use an empty or new directory")
            lock_path.touch(0o600)
            inherit_owner(lock_path)
        self.path.chmod(0o700)

    def _recover_etcd_port(self, store_pattern: str = "**") -> int:
        """Return the first port according to the member lists in the etcd databases, or 0 without any."""
        first_ports: Counter[int] = Counter()
        for path in self.path.glob(f"store-*/{store_pattern}/{DATA_DIRECTORY_NAME}*/member/snap/db"):
            with (
                suppress(ValueError),  # An empty file cannot be mapped.
                path.open("rb") as file,
                mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data,
            ):
                members = set(_ETCD_MEMBER_PATTERN.findall(data))
                first_ports.update(int(peer_port) - 2 * int(index) - 1 for peer_port, index in members)
        return max(first_ports, key=first_ports.__getitem__, default=0)

    def _create_error(self, reason: str) -> UsageError:
        return UsageError(f"--state-directory is {self.path}: {reason}")
