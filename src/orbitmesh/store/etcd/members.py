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
from typing import NamedTuple

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.store.etcd.log import (
    LogPosition,
    read_log_position,
    read_proposed_generations,
    read_proposed_peer_urls,
)
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.witness import Evidence

DEFAULT_QUOTA_BYTES = 8 * 2**30
QUOTA_VARIABLE = "ORBITMESH_ETCD_QUOTA_BYTES"
DATA_DIRECTORY_NAME = "etcd"
LOG_SEGMENT_BYTES = 64_000_000
GENERATION_FILE_PREFIX = "generation-"
"""An empty file in the data directory, for each of the store's generations that the member has served."""
UNKNOWN_GENERATION = -1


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


class DataRank(NamedTuple):
    """Orders copies of the data. Log positions are comparable only within one generation."""

    is_current: bool
    generation: int
    position: LogPosition


def _rank_data(generation: int, position: LogPosition, evidence: Evidence) -> DataRank:
    if generation in (UNKNOWN_GENERATION, evidence.generation):
        return DataRank(evidence.is_in_log(position), generation, position)
    return DataRank(generation > evidence.generation, generation, position)


class MemberReport(msgspec.Struct, frozen=True):
    is_running: bool
    """Whether a process holds the member's lock: it may vote, or is about to."""
    position: LogPosition
    previous_position: LogPosition
    generation: int = UNKNOWN_GENERATION
    previous_generation: int = UNKNOWN_GENERATION
    proposed_peer_urls: frozenset[str] = frozenset()
    """The addresses in a running member's log, which it lists only once it has replayed them."""
    witnessed_generation: int = 0
    """The generation of the evidence on the member's host."""
    omitted_names: frozenset[str] = frozenset()
    """The members whose disks that host has omitted from a comparison, until it has reached the store."""

    def rank_active_data(self, evidence: Evidence) -> DataRank:
        return _rank_data(self.generation, self.position, evidence)

    def rank_previous_data(self, evidence: Evidence) -> DataRank:
        return _rank_data(self.previous_generation, self.previous_position, evidence)

    def rank_best_data(self, evidence: Evidence) -> DataRank:
        return max(self.rank_active_data(evidence), self.rank_previous_data(evidence))


class MemberDisk:
    """A member's data, and its previous data, which is kept until an empty replacement has caught up."""

    def __init__(self, directory: Path) -> None:
        self.data_directory = directory / DATA_DIRECTORY_NAME
        self._previous_directory = directory / f"{DATA_DIRECTORY_NAME}.previous"
        self._directory = directory
        self._lock_path = directory.with_name(f"{directory.name}.lock")

    def acquire_lock(self) -> int:
        """Return a descriptor that marks the member as running until it is closed. etcd inherits it."""
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = self._open_lock()
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.set_inheritable(descriptor, True)
        return descriptor

    def check_free_space(self) -> None:
        """Raise the OSError of a full disk if etcd could not allocate a log segment, and would panic."""
        if shutil.disk_usage(self._directory.parent).free < LOG_SEGMENT_BYTES:
            raise OSError(errno.ENOSPC, f"an etcd member needs {LOG_SEGMENT_BYTES / 1e6:.0f} MB for its log")

    def read_report(self) -> MemberReport:
        directories = (self.data_directory, self._previous_directory)
        while True:  # Repeat if the member renames its directories meanwhile.
            inodes = list(map(_get_inode, directories))
            with suppress(FileNotFoundError):
                positions = list(map(read_log_position, directories))
                generations = list(map(_read_generation, directories, positions))
                is_running = self._is_locked()
                peer_urls = read_proposed_peer_urls(self.data_directory) if is_running else frozenset()
                if inodes == list(map(_get_inode, directories)):
                    return MemberReport(
                        is_running, positions[0], positions[1], generations[0], generations[1], peer_urls
                    )

    def record_generation(self, generation: int) -> None:
        _write_generation(self.data_directory, generation)

    def recover_generation(self, generation: int) -> None:
        """Record generation in each copy whose member stopped after the entry that starts it.

        generation must be known to have started, because the log does not show whether that entry applied.
        A copy without any record keeps its rank by position: its peers may have the entry only in a snapshot.
        """
        for directory in (self.data_directory, self._previous_directory):
            with suppress(FileNotFoundError):  # A maintainer may be deleting the previous data.
                recorded = _read_generation(directory, read_log_position(directory))
                is_earlier = UNKNOWN_GENERATION < recorded < generation
                if is_earlier and generation in read_proposed_generations(directory):
                    _write_generation(directory, generation)

    def activate_best_data(self, evidence: Evidence) -> None:
        report = self.read_report()
        if report.rank_previous_data(evidence) > report.rank_active_data(evidence):
            self._delete_directory(self.data_directory)
            self._previous_directory.rename(self.data_directory)

    def deactivate_data(self, evidence: Evidence) -> None:
        """Leave the data directory absent, and the better of the two copies as the previous data."""
        report = self.read_report()
        if report.rank_active_data(evidence) > report.rank_previous_data(evidence):
            self._delete_directory(self._previous_directory)
            self.data_directory.rename(self._previous_directory)
        self._delete_directory(self.data_directory)

    def get_previous_inode(self) -> int | None:
        return _get_inode(self._previous_directory)

    def delete_previous_data(self) -> None:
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


def _write_generation(data_directory: Path, generation: int) -> None:
    path = data_directory / f"{GENERATION_FILE_PREFIX}{generation}"
    if not path.exists():
        # The member may be restarting, or its disk full. The caller repeats this.
        with suppress(OSError), path.open("wb") as file:
            os.fsync(file.fileno())


def _read_generation(data_directory: Path, position: LogPosition) -> int:
    paths = data_directory.glob(f"{GENERATION_FILE_PREFIX}*") if position.entry_index else ()
    suffixes = (path.name.removeprefix(GENERATION_FILE_PREFIX) for path in paths)
    return max((int(suffix) for suffix in suffixes if suffix.isdecimal()), default=UNKNOWN_GENERATION)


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
        "--heartbeat-interval=50",
        "--election-timeout=500",
        "--pre-vote=true",
        "--logger=zap",
        "--log-level=error",
    ]


def _read_version(program: str) -> tuple[int, ...]:
    """Return (major, minor) from the first line of the output, such as "etcd Version: 3.4.23"."""
    output = subprocess.run([program, "--version"], capture_output=True, text=True, check=True).stdout
    return tuple(map(int, output.split()[2].split(".")[:2]))
