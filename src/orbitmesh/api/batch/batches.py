"""The batches of all API keys: their creation, their stop and their retention."""

import hashlib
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
from orbitmesh.api.batch.record_store import RecordStore
from orbitmesh.api.batch.records import (
    BatchRecord,
    FileRecord,
    Lease,
    StopReason,
    create_id,
    create_lease,
    encode_entries,
)
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.fair_sharing import exceeds_fair_share
from orbitmesh.api.openai.parsing import Origin
from orbitmesh.api.openai.responses_request import Metadata
from orbitmesh.protocol.transactions import Transaction


class ExpiresAfter(msgspec.Struct, frozen=True):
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
        return await self._store.create_record(
            BatchRecord, origin, digest, partial(self._prepare_batch, body, origin.scope, model_names)
        )

    async def get_batch(self, scope: str, batch_id: str) -> BatchRecord:
        batch = await self._store.read_record(BatchRecord, scope, batch_id)
        if batch is None:
            raise ApiError("batch_not_found", "The batch does not exist, or its retention has ended.", "id")
        return batch

    async def list_batches(self, scope: str, after_id: str, max_count: int) -> list[BatchRecord]:
        batches = []
        async with aclosing(self._store.iterate_records(BatchRecord, scope, after_id)) as records:
            async for batch in records:
                batches.append(batch)
                if len(batches) == max_count:
                    break
        return batches

    async def stop_batch(self, scope: str, batch_id: str, reason: StopReason) -> BatchRecord:
        """Revoke the lease, unless the batch has stopped. Its next runner gives the other lines errors."""
        while True:
            batch = await self.get_batch(scope, batch_id)
            if batch.stop_reason or batch.finished_at is not None:
                return batch
            stopped = replace(batch, stop_reason=reason, stopped_at=int(self._store.get_time()))
            writes = encode_entries(stopped, create_lease(stopped))
            transaction = Transaction(conditions=batch.get_conditions(), writes=writes)
            if (await self._store.execute(transaction)).succeeded:
                return stopped

    async def delete_expired_batches(self) -> None:
        counts: Counter[str] = Counter()
        async for batch in self._store.iterate_records(BatchRecord):
            counts[batch.scope] += 1
            is_excess = counts[batch.scope] > limits.MAX_RETAINED_BATCH_COUNT
            if batch.finished_at is not None and (is_excess or self._store.has_passed(batch.retained_until)):
                await self._store.execute(Transaction(delete_prefixes=batch.list_prefixes()))

    async def _prepare_batch(
        self, body: BatchBody, scope: str, model_names: list[str]
    ) -> tuple[BatchRecord, Transaction]:
        input_file = await self._files.get_file(scope, body.input_file_id, "input_file_id")
        if input_file.purpose != "batch":
            message = f"input_file_id has the purpose {input_file.purpose!r}; upload a file for 'batch'."
            raise ApiError("invalid_value", message, "input_file_id")
        await self._check_batch_count(scope)
        await self._files.check_quota(scope, 0, 2)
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
        return batch, Transaction(conditions=input_file.get_conditions(), writes=encode_entries(*records))

    async def _check_batch_count(self, scope: str) -> None:
        scopes = [lease.scope async for lease in self._store.iterate_records(Lease)]
        if exceeds_fair_share(scopes.count(scope), 1, limits.MAX_UNFINISHED_BATCH_COUNT - len(scopes)):
            message = (
                f"This API key has {scopes.count(scope)} unfinished batches, which is its share of "
                f"{limits.MAX_UNFINISHED_BATCH_COUNT}. Retry when one has ended."
            )
            raise ApiError("rate_limit_exceeded", message)
