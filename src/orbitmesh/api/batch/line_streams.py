"""Releases the streams of the lines that a stopped batch has left without a reply."""

from collections import defaultdict
from contextlib import aclosing, suppress
from functools import partial

from orbitmesh.api.batch.line_generator import LineGenerator
from orbitmesh.api.batch.pipelining import map_pipelined
from orbitmesh.api.batch.record_store import STATION_CLIENT, RecordStore
from orbitmesh.api.batch.records import PAGE_BYTES, BatchRecord
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.records import get_retention_key, parse_retention_key

_CLIENT = f"{STATION_CLIENT}/streams"
"""A client of the window apart from the leases, whose renewals must not wait for prompts."""


async def release_abandoned_streams(store: RecordStore, generator: LineGenerator) -> None:
    """A line's streams are in the retention index at its batch's expires_at, whichever run started them."""
    if store.is_full:
        return
    batch_ids: defaultdict[int, set[str]] = defaultdict(set)
    async for batch in store.iterate_records(BatchRecord):
        if batch.stop_reason and not store.has_passed(batch.expires_at):
            batch_ids[batch.expires_at].add(batch.id)

    async def list_stream_ids(expires_at: int) -> tuple[int, list[str]]:
        entries = store.iterate_entries(get_retention_key("", expires_at), _CLIENT)
        return expires_at, [parse_retention_key(key)[0] async for key, _ in entries]

    async def release_stream(expires_at: int, stream_id: str) -> None:
        with suppress(DamagedValueError):  # Such a stream is deleted after expires_at.
            request = await _read_request(store, stream_id)
            if request and request.retained_until == expires_at:
                batch_id = await _find_batch_id(store, request)
                if batch_id is None or batch_id in batch_ids[expires_at]:
                    generator.release_streams({stream_id: request})

    async with aclosing(map_pipelined(list_stream_ids, batch_ids)) as listings:
        async for expires_at, stream_ids in listings:
            async for _ in map_pipelined(partial(release_stream, expires_at), stream_ids):
                pass


async def _find_batch_id(store: RecordStore, request: StreamRequest) -> str | None:
    """Return None if the first choice of request's line is deleted, after which no batch reads request.

    A first choice's Idempotency-Key starts with the batch's id, and a later one's with the first's stream id.
    """
    parent_id = (request.idempotency_key or "").partition("\n")[0]
    if parent_id.startswith("batch_"):
        return parent_id
    first_request = await _read_request(store, parent_id)
    return await _find_batch_id(store, first_request) if first_request else None


async def _read_request(store: RecordStore, stream_id: str) -> StreamRequest | None:
    entries = StreamEntries(stream_id)
    result = await store.execute(entries.build_read_request(), _CLIENT, PAGE_BYTES)
    record = entries.decode_record(result.values)
    return record.request if record else None
