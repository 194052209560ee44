"""The batches of all API keys: their creation, their stop and their retention."""

import hashlib
import re
from collections import Counter
from contextlib import aclosing
from functools import partial
from typing import Annotated, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from orbitmesh.api.batch import limits
from orbitmesh.api.batch.files import FileStore
from orbitmesh.api.batch.lines import ENDPOINT_BY_URL
from orbitmesh.api.batch.record_store import STATION_CLIENT, RecordStore
from orbitmesh.api.batch.records import (
    ID_PATTERN,
    BatchRecord,
    FileRecord,
    Lease,
    Resource,
    StopReason,
    create_id,
    create_lease,
    encode_entries,
    encode_time,
)
from orbitmesh.api.errors import ApiError
from orbitmesh.api.openai.parsing import Origin
from orbitmesh.api.openai.responses_request import Metadata
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.records import decode_struct


class ExpiresAfter(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    anchor: Literal["created_at"] = "created_at"
    seconds: Annotated[int, Meta(ge=limits.MIN_RETENTION_S, le=limits.MAX_RETENTION_S)] = (
        limits.MAX_RETENTION_S
    )


class BatchBody(msgspec.Struct):
    input_file_id: str
    endpoint: str
    completion_window: Literal["24h"] = "24h"
    metadata: Annotated[Metadata, Meta(max_length=16)] | None = None
    output_expires_after: ExpiresAfter = ExpiresAfter()


class BatchStore:
    def __init__(self, store: RecordStore, files: FileStore) -> None:
        self._store = store
        self._files = files

    async def create_batch(self, body: BatchBody, origin: Origin, model_names: list[str]) -> BatchRecord:
        if body.endpoint not in ENDPOINT_BY_URL:
            message = f"endpoint is {body.endpoint[:100]!r}; use one of {', '.join(ENDPOINT_BY_URL)}."
            raise ApiError("unsupported_value", message, "endpoint")
        digest = hashlib.sha256(msgspec.msgpack.encode(body, order="deterministic")).hexdigest()
        prepare = partial(self._prepare_batch, body, origin.scope, model_names)

        async def execute(transaction: Transaction) -> TransactionResult:
            byte_count = transaction.bulk_bytes or 0
            charge: dict[Resource, int] = {"unfinished batches": 1, "files": 2, "bytes of files": byte_count}
            return await self._files.quota.execute_charged(transaction, origin.scope, charge)

        return await self._store.create_record(BatchRecord, origin, digest, prepare, execute)

    async def get_batch(self, scope: str, batch_id: str) -> BatchRecord:
        """Return the batch as clients see it."""
        key, lease_key = (f"{each.key_prefix}{scope}/{batch_id}" for each in (BatchRecord, Lease))
        is_valid = re.fullmatch(ID_PATTERN, batch_id, re.ASCII)
        value, lease_value = (
            await self._store.read_values(scope, key, lease_key) if is_valid else (None, None)
        )
        if value is None or self._has_expired(batch := decode_struct(key, value, BatchRecord)):
            raise ApiError("batch_not_found", "The batch does not exist, or its retention has ended.", "id")
        return self._mark_stopped(batch) if batch.finished_at is None and lease_value is None else batch

    async def list_batches(self, scope: str, after_id: str, max_count: int) -> list[BatchRecord]:
        batches, leased_ids = [], {lease.id async for lease in self._store.iterate_records(Lease, scope)}
        async with aclosing(self._store.iterate_records(BatchRecord, scope, after_id)) as records:
            async for batch in records:
                if batch.finished_at is None and batch.id not in leased_ids:
                    batches.append(await self.get_batch(scope, batch.id))
                elif not self._has_expired(batch):
                    batches.append(batch)
                if len(batches) == max_count:
                    break
        return batches

    async def find_publication_time(self, scope: str, file_id: str) -> int | None:
        """Return the created_at of a result file whose id has no suffix, also after its deletion.

        7519c25f published those. The id has the same time as that of the file's batch.
        """
        first_id = "batch_" + file_id.removeprefix("file-")[:16]
        async with aclosing(self._store.iterate_records(BatchRecord, scope, first_id)) as records:
            batch = await anext(records, None)
        return (
            batch.finished_at
            if batch and file_id in (each.public_id for each in batch.result_files)
            else None
        )

    async def stop_batch(self, scope: str, batch_id: str, reason: StopReason) -> BatchRecord:
        """Revoke the lease, unless the batch has stopped. Its next run gives the other lines errors.

        A full store only deletes, so there the lease is removed, after which the batch's files can be too.
        """
        while True:
            batch = await self.get_batch(scope, batch_id)
            if batch.finished_at is None and self._store.is_full and reason in ("cancelled", "expired"):
                await self._store.execute(Transaction(delete_prefixes=(batch.lease_key,)), scope)
                return await self.get_batch(scope, batch_id)
            if batch.stop_reason or batch.finished_at is not None:
                return batch
            stopped = replace(batch, stop_reason=reason, stopped_at=int(self._store.get_time()))
            writes = encode_entries(stopped, create_lease(stopped))
            transaction = Transaction(conditions=batch.get_conditions(), writes=writes)
            if (await self._store.execute(transaction, scope)).succeeded:
                return stopped

    async def sweep_batches(self) -> None:
        """Delete the expired ones, and complete the stops that a full store could not record."""
        counts: Counter[str] = Counter()
        leased_ids = {lease.id async for lease in self._store.iterate_records(Lease)}
        async for batch in self._store.iterate_records(BatchRecord):
            counts[batch.scope] += 1
            is_excess = counts[batch.scope] > limits.MAX_RETAINED_BATCH_COUNT
            if batch.finished_at is None:
                if not (batch.id in leased_ids or self._store.is_full):
                    await self._record_stop(batch)
            elif is_excess or self._store.has_safely_passed(batch.retained_until):
                await self._store.execute(Transaction(delete_prefixes=batch.list_prefixes()), STATION_CLIENT)

    def _has_expired(self, batch: BatchRecord) -> bool:
        return batch.finished_at is not None and self._store.has_passed(batch.retained_until)

    def _mark_stopped(self, batch: BatchRecord) -> BatchRecord:
        if batch.stop_reason:
            return batch
        reason: StopReason = "expired" if self._store.has_passed(batch.expires_at) else "cancelled"
        return replace(batch, stop_reason=reason, stopped_at=int(self._store.get_time()))

    async def _record_stop(self, batch: BatchRecord) -> None:
        """Give a batch without a lease a new one. If one of its files was deleted, finish it as it is."""
        keys = [file.key for file in (batch.input_file, *batch.result_files)]
        values = dict(zip(keys, await self._store.read_values(STATION_CLIENT, *keys), strict=True))
        files = [decode_struct(key, value, FileRecord) for key, value in values.items() if value]
        stopped = self._mark_stopped(batch)
        if len(files) == len(keys):
            lease = create_lease(stopped)
            fenced_files = (replace(file, nonce=lease.nonce) for file in files)
            transaction = Transaction(writes=encode_entries(stopped, lease, *fenced_files))
        else:
            _, transaction = prepare_finish(stopped, self._store.get_time())
            writes = {key: value for key, value in transaction.writes.items() if values.get(key, True)}
            transaction = replace(transaction, writes=writes)
        conditions = batch.get_conditions() | values | {batch.lease_key: None}
        await self._store.execute(replace(transaction, conditions=conditions), STATION_CLIENT)

    async def _prepare_batch(
        self, body: BatchBody, scope: str, model_names: list[str]
    ) -> tuple[BatchRecord, Transaction]:
        input_file = await self._files.get_file(scope, body.input_file_id, "input_file_id")
        if input_file.purpose != "batch":
            message = f"input_file_id has the purpose {input_file.purpose!r}; upload a file for 'batch'."
            raise ApiError("invalid_value", message, "input_file_id")
        reserved_bytes = input_file.line_count * limits.RESERVED_BYTES_PER_LINE
        now = self._store.get_time()
        batch_id, created_at = create_id("batch_", now), int(now)
        output_file, error_file = (
            FileRecord(
                id=create_id("file-", now),
                scope=scope,
                created_at=created_at,
                retained_until=created_at,
                filename=f"{batch_id}_{name}.jsonl",
                purpose="batch_output",
                reserved_bytes=reserved_bytes if name == "error" else 0,
            )
            for name in ("output", "error")
        )
        batch = BatchRecord(
            id=batch_id,
            scope=scope,
            created_at=created_at,
            retained_until=created_at,
            url=body.endpoint,
            metadata=body.metadata,
            expires_at=created_at + limits.COMPLETION_WINDOW_S,
            output_retention_s=body.output_expires_after.seconds,
            input_file=input_file,
            output_file=output_file,
            error_file=error_file,
            model_names=tuple(model_names),
        )
        records = (create_lease(batch), replace(input_file, last_batch_id=batch_id), output_file, error_file)
        return batch, Transaction(
            conditions=input_file.get_conditions(), writes=encode_entries(*records), bulk_bytes=reserved_bytes
        )


def prepare_finish(batch: BatchRecord, wall_time: float) -> tuple[BatchRecord, Transaction]:
    """Return the finished batch, and a transaction that saves it and publishes the files that have lines."""
    now = int(wall_time)
    output_file, error_file = (
        replace(
            file,
            state="ready",
            created_at=now,
            retained_until=now + batch.output_retention_s,
            reserved_bytes=0,
            id_suffix=f"-{encode_time(wall_time)}",
        )
        for file in batch.result_files
    )
    batch = replace(
        batch,
        finished_at=now,
        retained_until=now + limits.MAX_RETENTION_S,
        output_file=output_file,
        error_file=error_file,
    )
    empty_keys = [key for file in batch.result_files if not file.line_count for key in file.list_prefixes()]
    writes = encode_entries(batch, *(file for file in batch.result_files if file.line_count))
    return batch, Transaction(writes=writes, delete_prefixes=(batch.lease_key, *empty_keys))
