"""The stored format of files and batches. Each value has a checksum, and the structs are MessagePack.

batch/v1/files/SCOPE/ID             FileRecord
batch/v1/content/ID/PAGE/OFFSET     the file's bytes from OFFSET, where PAGE is OFFSET // PAGE_BYTES
batch/v1/batches/SCOPE/ID           BatchRecord
batch/v1/leases/SCOPE/ID            the Lease of an unfinished batch
batch/v1/requests/DIGEST            the id of the record that a POST has created, by its Idempotency-Key
batch-ledger/v1                     Ledger

A later object has a lower id, so the order of the keys is newest first.
"""

import re
import secrets
from typing import ClassVar, Literal

import msgspec

from orbitmesh.api.batch import limits
from orbitmesh.station.streams.records import encode_struct

PREFIX = "batch/v1/"
CONTENT_PREFIX = PREFIX + "content/"
REQUEST_PREFIX = PREFIX + "requests/"
ID_PATTERN = r"[\w-]{1,64}"
LEDGER_KEY = "batch-ledger/v1"
PAGE_BYTES = 128 * 1024
PIECE_BYTES = 10 * PAGE_BYTES
"""One transaction deletes the pages whose numbers differ only in the last digit."""
FILE_ID_LENGTH = len("file-") + 32

StopReason = Literal["cancelled", "expired", "storage_limit_exceeded", "file_damaged"]
Resource = Literal["bytes of files", "files", "unfinished batches"]
Amounts = dict[tuple[str, Resource], int]
"""By scope and resource."""


def encode_time(wall_time: float) -> str:
    return f"{2**64 - 1 - int(wall_time * 1e6):016x}"


def create_id(prefix: str, wall_time: float) -> str:
    return f"{prefix}{encode_time(wall_time)}{secrets.token_hex(8)}"


def decode_file_time(public_id: str) -> float | None:
    """Return the time in a FileRecord.public_id, or None for another text."""
    match = re.fullmatch("file-(?:[0-9a-f]{32}-([0-9a-f]{16})|([0-9a-f]{16})[0-9a-f]{16})", public_id)
    return (2**64 - 1 - int(match[1] or match[2], 16)) / 1e6 if match else None


def get_content_prefix(file_id: str) -> str:
    return f"{CONTENT_PREFIX}{file_id}/"


def get_piece_prefix(content_prefix: str, piece_index: int) -> str:
    return f"{content_prefix}{piece_index:05d}"


class Ledger(msgspec.Struct, frozen=True):
    """Each transaction that adds to what an API key holds is conditional on the ledger, and replaces it."""

    id: str
    totals: Amounts
    """All additions since id was drawn. No deletion lowers them."""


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
    reserved_bytes: int = 0
    """The size up to which an unpublished result file has been charged."""
    nonce: bytes = b""
    """Changes when a batch gets another run, so that earlier writers and concurrent deletions fail."""
    id_suffix: str = ""
    """The time of a result file's publication. A list continues after a deleted file by its id's time."""

    @property
    def public_id(self) -> str:
        return self.id + self.id_suffix

    @property
    def is_upload(self) -> bool:
        """Whether this is the record of an unfinished upload."""
        return self.state == "writing" and self.purpose == "batch"

    @property
    def expires_at(self) -> int:
        if self.state == "writing" and self.purpose == "batch_output":
            return self.created_at + limits.COMPLETION_WINDOW_S + limits.MAX_RETENTION_S
        return self.retained_until

    @property
    def charged_bytes(self) -> int:
        return max(self.byte_count, self.reserved_bytes)

    def list_prefixes(self) -> tuple[str, ...]:
        """Include only the first piece of the content."""
        return (*super().list_prefixes(), get_piece_prefix(get_content_prefix(self.id), 0))

    def get_page_prefix(self, offset: int) -> str:
        return f"{get_content_prefix(self.id)}{offset // PAGE_BYTES:06d}/"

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

    @property
    def lease_key(self) -> str:
        return f"{Lease.key_prefix}{self.scope}/{self.id}"

    @property
    def result_files(self) -> tuple[FileRecord, FileRecord]:
        return self.output_file, self.error_file


class Lease(Record, frozen=True, kw_only=True):
    """Each write of an unfinished batch is conditional on its lease, and replaces it. id is the batch's.

    An unfinished batch without one was stopped while the store was full.
    """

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
