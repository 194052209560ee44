"""Evidence, outside the store, of how far the store has advanced. A store that is behind it serves nothing.

Every client syncs the revision of each reply to disk before it returns the reply. Every request requires the
highest revision that its host knows. So a store with an old or empty disk neither answers nor advances.
"""

import asyncio
import mmap
import os
import struct
import zlib
from collections.abc import Mapping
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path
from typing import NamedTuple

from orbitmesh.protocol.transactions import STORE_TIMEOUT_S
from orbitmesh.store.etcd.log import LogPosition
from orbitmesh.store.interface import StoreUnavailableError

_FILE_MAGIC = b"witness2"
_FILE_FORMATS = {b"witness1": struct.Struct("<8s3q"), _FILE_MAGIC: struct.Struct("<8s4q")}
"""A generation, which only earlier releases set, and then the Evidence. Version 1 has no log_term."""
_CHECKSUM_BYTES = 4
_FIELD_COUNT = 3


class Evidence(NamedTuple):
    revision: int = 0
    """Increases with every write to the store."""
    log_index: int = 0
    """An index that the launched etcd members have committed in their Raft log, at or after revision."""
    log_term: int = 0
    """The term of a committed entry, and at least that of revision."""

    def is_in_log(self, position: LogPosition) -> bool:
        """Return whether a log that ends at position has every witnessed write.

        The index alone does not show that: a deposed leader's log can end with uncommitted entries.
        """
        return position.term >= self.log_term and position.entry_index >= self.log_index

    def merge_with(self, other: "Evidence") -> "Evidence":
        return Evidence(*map(max, self, other))


class StorePosition(NamedTuple):
    """How far a copy of a store has advanced."""

    store_id: str
    """A glob pattern, if the store is from an earlier release and has no name yet."""
    revision: int = 0
    log: LogPosition | None = None
    """Only the data of a launched etcd member has one."""

    def describe_loss(self, evidence_by_store: Mapping[str, Evidence]) -> str:
        """Return which witnessed writes the copy lacks, as a predicate, or ""."""
        for store_id, evidence in evidence_by_store.items():
            if not (fnmatchcase(store_id, self.store_id) or fnmatchcase(self.store_id, store_id)):
                continue
            if self.revision < evidence.revision:
                return f"lacks confirmed writes up to revision {evidence.revision}"
            if self.log and not evidence.is_in_log(self.log):
                return (
                    f"lacks confirmed writes up to log term {evidence.log_term}, index {evidence.log_index}"
                )
        return ""


class EvidenceTable:
    """Shared with forked processes. Each slot has one writer, and no lock, since a writer may be paused."""

    def __init__(self, slot_count: int) -> None:
        values = memoryview(mmap.mmap(-1, slot_count * _FIELD_COUNT * 8)).cast("q")
        self._columns = [values[index::_FIELD_COUNT] for index in range(_FIELD_COUNT)]

    def get_revision(self) -> int:
        return max(self._columns[0])

    def get_evidence(self) -> Evidence:
        return Evidence(*map(max, self._columns))

    def write_slot(self, slot: int, evidence: Evidence) -> None:
        # The revision is read first and written last, so the log position always covers it.
        for index in reversed(range(_FIELD_COUNT)):
            self._columns[index][slot] = evidence[index]


class Witness:
    """One process's slot of its host's table, and the file that carries the slot across launches."""

    def __init__(self, table: EvidenceTable | None = None, slot: int = 0, path: Path | None = None) -> None:
        self.table = table or EvidenceTable(1)
        self._slot = slot
        self._evidence = self._file_evidence = self.table.get_evidence()
        self._descriptor = None if path is None else os.open(path, os.O_CREAT | os.O_WRONLY, 0o600)

    def record_evidence(self, evidence: Evidence) -> None:
        """Adopt evidence that another witness has saved."""
        self._write_file(evidence)
        self._evidence = self._evidence.merge_with(evidence)
        self.table.write_slot(self._slot, self._evidence)

    async def save_evidence(self, evidence: Evidence) -> None:
        """Return once evidence survives a power loss. Raises StoreUnavailableError.

        It enters the table only then, so a reply whose revision the table has needs no further sync.
        """
        if self._descriptor is not None:
            self._write_file(evidence)
            try:
                async with asyncio.timeout(STORE_TIMEOUT_S):
                    await asyncio.to_thread(self.sync_file)
            except TimeoutError as error:
                raise StoreUnavailableError("the sync of the store-witness file timed out") from error
        self.record_evidence(evidence)

    def sync_file(self) -> None:
        if self._descriptor is not None:
            with suppress(OSError):
                os.fdatasync(self._descriptor)

    def _write_file(self, evidence: Evidence) -> None:
        evidence = self._file_evidence.merge_with(evidence)
        if self._descriptor is not None and evidence != self._file_evidence:
            with suppress(OSError):  # With a full disk, the table and the other files still hold it.
                os.pwrite(self._descriptor, _encode_evidence(_FILE_MAGIC, 0, *evidence), 0)
                self._file_evidence = evidence


def read_evidence(path: Path) -> Evidence:
    """Return what a Witness wrote to path. A missing or damaged file proves nothing."""
    return read_witness_file(path)[1]


def read_witness_file(path: Path) -> tuple[int, Evidence]:
    """Return the generation too."""
    with suppress(OSError, KeyError, struct.error):
        data = path.read_bytes()
        magic, *fields = _FILE_FORMATS[data[: len(_FILE_MAGIC)]].unpack_from(data)
        if data.startswith(_encode_evidence(magic, *fields)):
            return fields[0], Evidence(*fields[1:])
    return 0, Evidence()


def _encode_evidence(magic: bytes, *fields: int) -> bytes:
    data = _FILE_FORMATS[magic].pack(magic, *fields)
    return data + zlib.crc32(data).to_bytes(_CHECKSUM_BYTES)
