"""The etcd members that a launcher starts: their addresses, command lines and disks."""

import errno
import fcntl
import os
import shutil
import subprocess
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.store.etcd.log import (
    CommittedEntries,
    LogPosition,
    read_committed_entries,
    read_log_position,
    read_proposed_peer_urls,
)
from orbitmesh.store.etcd.tls import TlsFiles

DEFAULT_QUOTA_BYTES = 8 * 2**30
QUOTA_VARIABLE = "ORBITMESH_ETCD_QUOTA_BYTES"
DATA_DIRECTORY_NAME = "etcd"
RETAINED_DIRECTORY_PREFIX = "replaced-etcd-"
LOG_SEGMENT_BYTES = 64_000_000
HEAP_GROWTH_PERCENT = 300
"""Go's GOGC. A third of the default's collections, for twice the heap (journal/store-throughput.md)."""


@dataclass(frozen=True)
class EtcdMember:
    name: str
    host: str
    """The IP address that the member binds to, and at which the other hosts reach it."""
    client_port: int
    peer_port: int

    @property
    def client_address(self) -> str:
        return f"{self.host}:{self.client_port}"

    @property
    def peer_url(self) -> str:
        return f"https://{self.host}:{self.peer_port}"


class MemberReport(msgspec.Struct, frozen=True):
    is_running: bool
    """Whether a process holds the member's lock: it may vote, or is about to."""
    position: LogPosition
    previous_position: LogPosition
    proposed_peer_urls: frozenset[str] = frozenset()
    """The addresses in a running member's log, which it lists only once it has replayed them."""
    is_failing: bool = False
    """Whether etcd has exited repeatedly from the member's own data, in a launch that has not served."""

    @property
    def best_position(self) -> LogPosition:
        return max(self.position, self.previous_position)


class MemberDisk:
    """A member's data, and its previous data, which is kept until an empty replacement has caught up."""

    def __init__(self, directory: Path, lock_path: Path | None = None) -> None:
        self.data_directory = directory / DATA_DIRECTORY_NAME
        self._previous_directory = directory / f"{DATA_DIRECTORY_NAME}.previous"
        self._retention_path = directory / "retain-etcd"
        self._directory = directory
        self._lock_path = lock_path or directory.with_name(f"{directory.name}.lock")

    def acquire_lock(self) -> int:
        """Return a descriptor that marks the member as running until it is closed. etcd inherits it."""
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = self._open_lock()
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.set_inheritable(descriptor, True)
        return descriptor

    def check_free_space(self) -> None:
        """Raise the OSError of a full disk if etcd could not allocate a log segment, and would panic."""
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if shutil.disk_usage(self._directory).free < LOG_SEGMENT_BYTES:
            raise OSError(errno.ENOSPC, f"an etcd member needs {LOG_SEGMENT_BYTES / 1e6:.0f} MB for its log")

    def read_report(self) -> MemberReport:
        directories = (self.data_directory, self._previous_directory)
        while True:  # Repeat if the member renames its directories meanwhile.
            inodes = list(map(_get_inode, directories))
            with suppress(FileNotFoundError):
                positions = list(map(read_log_position, directories))
                is_running = self._is_locked()
                peer_urls = read_proposed_peer_urls(self.data_directory) if is_running else frozenset()
                if inodes == list(map(_get_inode, directories)):
                    return MemberReport(is_running, positions[0], positions[1], peer_urls)

    def read_committed_entries(self) -> CommittedEntries:
        """Return those of the data that activate_best_data would choose."""
        while True:  # Repeat if a running member purges a segment or renames its directories meanwhile.
            with suppress(FileNotFoundError):
                directory = max(self.data_directory, self._previous_directory, key=read_log_position)
                return read_committed_entries(directory)

    def activate_best_data(self) -> None:
        report = self.read_report()
        if report.previous_position > report.position:
            self._delete_directory(self.data_directory)
            self._previous_directory.rename(self.data_directory)

    def deactivate_data(self) -> None:
        """Leave the data directory absent, and the better of the two copies as the previous data."""
        report = self.read_report()
        if report.position > report.previous_position:
            self.delete_previous_data()
            self.data_directory.rename(self._previous_directory)
        self._delete_directory(self.data_directory)

    def get_previous_inode(self) -> int | None:
        return _get_inode(self._previous_directory)

    def begin_retention(self) -> None:
        """Make delete_previous_data rename the data instead, until end_retention, also in later launches."""
        self._retention_path.touch()

    def end_retention(self) -> None:
        self._retention_path.unlink(missing_ok=True)

    def delete_previous_data(self) -> None:
        if self._retention_path.exists():
            with suppress(FileNotFoundError):
                name = f"{RETAINED_DIRECTORY_PREFIX}{self.get_previous_inode()}"
                self._previous_directory.rename(self._directory / name)
            return
        self._delete_directory(self._previous_directory)

    def _delete_directory(self, directory: Path) -> None:
        """Rename it first, so that a crash leaves no partial copy that looks valid."""
        deleted_directory = directory.with_name(f"{directory.name}.deleted")
        shutil.rmtree(deleted_directory, ignore_errors=True)
        with suppress(FileNotFoundError):
            directory.rename(deleted_directory)
        shutil.rmtree(deleted_directory, ignore_errors=True)

    def _open_lock(self) -> int:
        return os.open(self._lock_path, os.O_CREAT | os.O_RDWR, 0o600)

    def _is_locked(self) -> bool:
        descriptor = self._open_lock()
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        finally:
            os.close(descriptor)
        return False


def _get_inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None


def get_etcd_url(members: Sequence[EtcdMember]) -> str:
    """Return the URL for create_store_client."""
    return "etcds://" + ",".join(member.client_address for member in members)


def find_etcd_program() -> str:
    program = shutil.which("etcd")
    if program is None:
        raise UsageError("--store is 'etcd', but etcd is not on PATH; install the etcd-server package")
    return program


def get_quota_bytes() -> int:
    value = os.environ.get(QUOTA_VARIABLE, str(DEFAULT_QUOTA_BYTES))
    if not value.isdecimal() or int(value) == 0:
        raise UsageError(f"{QUOTA_VARIABLE} is {value!r}; use a positive number of bytes")
    return int(value)


def create_command(member: EtcdMember, data_directory: Path, tls: TlsFiles) -> list[str]:
    """Return the command line, without the options that describe the initial cluster."""
    program = find_etcd_program()
    return [
        program,
        f"--name={member.name}",
        f"--data-dir={data_directory}",
        f"--listen-client-urls=https://{member.client_address}",
        f"--advertise-client-urls=https://{member.client_address}",
        f"--listen-peer-urls={member.peer_url}",
        f"--initial-advertise-peer-urls={member.peer_url}",
        *(
            option
            for prefix in ("--", "--peer-")
            for option in (
                f"{prefix}trusted-ca-file={tls.ca}",
                f"{prefix}cert-file={tls.certificate}",
                f"{prefix}key-file={tls.key}",
                f"{prefix}client-cert-auth=true",
            )
        ),
        # The source address of a host with several addresses can differ from the one in its certificate.
        f"--{'experimental-' * (_read_version(program) < (3, 6))}peer-skip-client-san-verification=true",
        f"--quota-backend-bytes={get_quota_bytes()}",
        "--snapshot-count=10000",
        # A request copies a buffer as large as the largest batch so far (journal/store-throughput.md).
        "--backend-batch-limit=1000",
        "--heartbeat-interval=50",
        "--election-timeout=500",
        "--pre-vote=true",
        "--logger=zap",
        "--log-level=error",
    ]


def create_environment() -> dict[str, str]:
    """Return a member's environment variables. The operator's take precedence."""
    return {"GOGC": str(HEAP_GROWTH_PERCENT), **os.environ}


def _read_version(program: str) -> tuple[int, ...]:
    """Return (major, minor) from the first line of the output, such as "etcd Version: 3.4.23"."""
    output = subprocess.run([program, "--version"], capture_output=True, text=True, check=True).stdout
    return tuple(map(int, output.split()[2].split(".")[:2]))
