"""The stored format of files and batches. Each value has a checksum, and the structs are MessagePack.

batch/v1/files/SCOPE/ID             FileRecord
batch/v1/content/ID/PAGE/OFFSET     the file's bytes from OFFSET, where PAGE is OFFSET // PAGE_BYTES
batch/v1/batches/SCOPE/ID           BatchRecord
batch/v1/leases/SCOPE/ID            the Lease of an unfinished batch
batch/v1/requests/DIGEST            the id of the record that a POST has created, by its Idempotency-Key

A later object has a lower id, so the order of the keys is newest first.
"""

import secrets
from typing import ClassVar, Literal

import msgspec

from orbitmesh.station.streams.records import encode_struct

PREFIX = "batch/v1/"
CONTENT_PREFIX = PREFIX + "content/"
REQUEST_PREFIX = PREFIX + "requests/"
ID_PATTERN = r"[\w-]{1,64}"
PAGE_BYTES = 128 * 1024

StopReason = Literal["cancelled", "expired", "storage_limit_exceeded", "file_damaged"]


def create_id(prefix: str, wall_time: float) -> str:
    return f"{prefix}{2**64 - 1 - int(wall_time * 1e6):016x}{secrets.token_hex(8)}"


class Record(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Defaults are not saved, so a record is encoded the same after its type gains a field that has one."""

    key_prefix: ClassVar[str]
    id: str
    scope: str

    @property
    def key(self) -> str:
        return f"{self.key_prefix}{self.scope}/{self.id}"

    def get_conditions(self) -> dict[str, bytes | None]:
        """Return those that hold while the saved record equals this one."""
        return {**encode_entries(self)}


def encode_entries(*records: Record) -> dict[str, bytes]:
    return {record.key: encode_struct(record.key, record) for record in records}


class ClientRecord(Record, frozen=True, kw_only=True):
    """An object of the API."""

    created_at: int
    retained_until: int
    request_key: str = ""
    """The key under REQUEST_PREFIX that names this record, if a POST has created it."""
    request_digest: str = ""

    def list_prefixes(self) -> tuple[str, ...]:
        return (self.key, self.request_key) if self.request_key else (self.key,)


class FileRecord(ClientRecord, frozen=True, kw_only=True):
    key_prefix = PREFIX + "files/"
    filename: str
    purpose: Literal["batch", "batch_output"]
    state: Literal["writing", "ready", "deleted"] = "writing"
    """Clients see only a ready file. A deleted one remains while an unfinished batch reads it."""
    byte_count: int = 0
    line_count: int = 0
    """The lines that are not blank."""
    last_batch_id: str = ""
    """Changes when a batch of this input file is created, so that a concurrent deletion fails."""

    def list_prefixes(self) -> tuple[str, ...]:
        return (*super().list_prefixes(), f"{CONTENT_PREFIX}{self.id}/")

    def get_page_prefix(self, offset: int) -> str:
        return f"{CONTENT_PREFIX}{self.id}/{offset // PAGE_BYTES:06d}/"

    def get_chunk_key(self, offset: int) -> str:
        return f"{self.get_page_prefix(offset)}{offset:012d}"


class TokenCounts(msgspec.Struct, frozen=True, gc=False):
    input_count: int = 0
    cached_count: int = 0
    output_count: int = 0
    reasoning_count: int = 0

    def add_counts(self, other: "TokenCounts") -> "TokenCounts":
        pairs = zip(msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True)
        return TokenCounts(*map(sum, pairs))


class BatchRecord(ClientRecord, frozen=True, kw_only=True):
    """One transaction extends the result files and marks their lines as done, so a line has one result."""

    key_prefix = PREFIX + "batches/"
    url: str
    metadata: dict[str, str] | None
    expires_at: int
    output_retention_s: int
    input_file: FileRecord
    output_file: FileRecord
    error_file: FileRecord
    model_names: tuple[str, ...] = ()
    """Those listed at the batch's creation. A line that has one of them gets that model or an error."""
    next_line_number: int = 1
    pending_line_numbers: tuple[int, ...] = ()
    """The lines before next_line_number that have no result."""
    usage: TokenCounts = TokenCounts()
    stop_reason: StopReason | None = None
    """Why no further line is generated."""
    stopped_at: int | None = None
    finished_at: int | None = None


class Lease(Record, frozen=True, kw_only=True):
    """Each write of an unfinished batch is conditional on its lease, and replaces it. id is the batch's."""

    key_prefix = PREFIX + "leases/"
    file_ids: tuple[str, ...]
    """The batch's files, which are kept while the lease exists."""
    expires_at: int
    """The batch's."""
    is_stopped: bool
    owner: str
    """The id of the runner that generates the batch, or "" if any may take it."""
    nonce: bytes


def create_lease(batch: BatchRecord, owner: str = "") -> Lease:
    return Lease(
        id=batch.id,
        scope=batch.scope,
        file_ids=(batch.input_file.id, batch.output_file.id, batch.error_file.id),
        expires_at=batch.expires_at,
        is_stopped=batch.stop_reason is not None,
        owner=owner,
        nonce=secrets.token_bytes(8),
    )
