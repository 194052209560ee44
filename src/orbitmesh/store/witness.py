"""Evidence, outside the store, of how far the store has advanced. A store that is behind it serves nothing.

Every client records the version of each reply before it returns the reply, and every request requires the
highest version that its host has recorded. So a store with an old or empty disk neither answers nor advances.
"""

import mmap
import os
import struct
import zlib
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from orbitmesh.store.interface import StoreVersion

_FILE_FORMAT = struct.Struct("<8s3q")
_FILE_MAGIC = b"witness1"
_CHECKSUM_BYTES = 4
_FIELD_COUNT = 3


class Evidence(NamedTuple):
    generation: int = 0
    revision: int = 0
    log_index: int = 0
    """An index that the launched etcd members have committed in their Raft log."""

    def merge_with(self, other: "Evidence") -> "Evidence":
        if self.generation != other.generation:
            return max(self, other)
        return Evidence(*map(max, self, other))


class EvidenceTable:
    """Shared with forked processes. Each slot has one writer, and no lock, since a writer may be paused."""

    def __init__(self, slot_count: int) -> None:
        values = memoryview(mmap.mmap(-1, slot_count * _FIELD_COUNT * 8)).cast("q")
        self._columns = [values[index::_FIELD_COUNT] for index in range(_FIELD_COUNT)]

    def get_version(self) -> StoreVersion:
        return StoreVersion(*max(zip(self._columns[0], self._columns[1], strict=True)))

    def get_evidence(self) -> Evidence:
        evidence = Evidence()
        for values in zip(*self._columns, strict=True):
            evidence = evidence.merge_with(Evidence(*values))
        return evidence

    def write_slot(self, slot: int, evidence: Evidence) -> None:
        # The generation is read first and written last, so it never labels an earlier generation's revision.
        for index in reversed(range(_FIELD_COUNT)):
            self._columns[index][slot] = evidence[index]


class Witness:
    """One process's slot of its host's table, and the file that carries the slot across launches."""

    def __init__(self, table: EvidenceTable | None = None, slot: int = 0, path: Path | None = None) -> None:
        self.table = table or EvidenceTable(1)
        self._slot = slot
        self._evidence = self.table.get_evidence()
        self._descriptor = None if path is None else os.open(path, os.O_CREAT | os.O_WRONLY, 0o600)

    def record_evidence(self, evidence: Evidence) -> None:
        evidence = self._evidence.merge_with(evidence)
        if evidence == self._evidence:
            return
        self._evidence = evidence
        self.table.write_slot(self._slot, evidence)
        if self._descriptor is not None:
            with suppress(OSError):  # With a full disk, the table and the other files still hold it.
                os.pwrite(self._descriptor, _encode_evidence(evidence), 0)

    def sync_file(self) -> None:
        if self._descriptor is not None:
            with suppress(OSError):
                os.fsync(self._descriptor)


def read_evidence(path: Path) -> Evidence:
    """Return what a Witness wrote to path. A missing or damaged file proves nothing."""
    with suppress(OSError, struct.error):
        data = path.read_bytes()[: _FILE_FORMAT.size + _CHECKSUM_BYTES]
        evidence = Evidence(*_FILE_FORMAT.unpack_from(data)[1:])
        if data == _encode_evidence(evidence):
            return evidence
    return Evidence()


def _encode_evidence(evidence: Evidence) -> bytes:
    data = _FILE_FORMAT.pack(_FILE_MAGIC, *evidence)
    return data + zlib.crc32(data).to_bytes(_CHECKSUM_BYTES)
