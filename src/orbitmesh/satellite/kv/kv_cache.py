"""KV rows by stream, within the board's KV memory. A page that several streams reference counts once."""

import hashlib
from array import array
from collections.abc import Sequence
from typing import Final

import numpy as np

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.kv_messages import RowSource, count_reserved_rows
from orbitmesh.protocol.lane_messages import OpenRun
from orbitmesh.protocol.streams import StreamError
from orbitmesh.satellite.kv.layer_rows import PAGE_ROW_COUNT, LayerRows
from orbitmesh.satellite.kv.pages import PagePool

UNKNOWN_TOKEN_ID: Final = -1
GROWTH_ROW_COUNT: Final = 32
TOKEN_CONFLICT: Final = StreamError(
    "token_conflict", "A token id of this stream differs from the one that its KV rows were computed from."
)
MEMORY_FULL: Final = StreamError(
    "overloaded", "The stream has outgrown the free KV memory of its satellites. Resume it later."
)


def get_backup_id(stream_id: str) -> str:
    """Return the id under which a member caches the rows of another stage, so that no run pins them."""
    return f"{stream_id}/backup"


class StreamRows:
    """One stream's token ids, and its rows in the layers that this satellite serves."""

    def __init__(
        self, chain_root: bytes, capacity: int, public_root: bytes = b"", public_row_count: int = 0
    ) -> None:
        self.chain_root = chain_root
        self._public_root = public_root
        self.public_row_count: Final = public_row_count
        self.token_ids = np.full(capacity, UNKNOWN_TOKEN_ID, np.int32)
        self.capacity: Final = capacity
        self._ids = self.token_ids.data
        self.layers: dict[int, LayerRows] = {}
        self.page_digests: list[bytes] = []
        """Each includes the previous one. extend_page_digests brings them up to date."""
        self.reference_count = 0
        """The pages that all layers reference."""
        self.reserved_count = 0
        """The rows per layer that count against the KV memory. The others are never written."""
        self.run_count = 0
        self.expiry_time = 0.0
        self.end_position = 0
        """The end of the furthest position whose token id has been recorded."""
        self._known_count = 0
        """The leading positions whose token ids are known."""
        self._chain_digests: dict[tuple[int, bool], bytes] = {}
        """By the arguments of get_chain_digest. A copy needs the same ones in each layer."""
        self._addresses = (-1, b"")
        """The number of layers, which only grows, and get_layer_addresses for them."""

    def record_tokens(self, position: int, token_ids: Sequence[int]) -> bool:
        """Return False, and record nothing, if an id differs from the one that its position has."""
        for index, token_id in enumerate(token_ids):
            known_id = self._ids[position + index]
            if known_id != token_id and known_id != UNKNOWN_TOKEN_ID:
                return False
        for index, token_id in enumerate(token_ids):
            self._ids[position + index] = token_id
        if token_ids:
            self.end_position = max(self.end_position, position + len(token_ids))
        while self._known_count < self.end_position and self._ids[self._known_count] != UNKNOWN_TOKEN_ID:
            self._known_count += 1
        return True

    def read_tokens(self, position: int, end_position: int) -> tuple[int, ...]:
        return tuple(self._ids[position:end_position])

    def get_layer_addresses(self, layer_count: int) -> bytes:
        """Return two int64 for each layer: the addresses of its rows and of its page table, or 0."""
        if self._addresses[0] != len(self.layers):
            addresses = [0] * (2 * layer_count)
            for layer, rows in self.layers.items():
                addresses[2 * layer : 2 * layer + 2] = [rows.address, rows.page_table_address]
            self._addresses = (len(self.layers), array("q", addresses).tobytes())
        return self._addresses[1]

    def count_known_tokens(self, limit: int) -> int:
        """Return the number of leading positions, up to limit, whose token ids are known."""
        return min(self._known_count, limit)

    def get_chain_digest(self, row_count: int, is_public: bool = False) -> bytes:
        """Identify the first row_count rows by the model, the token ids and, unless is_public, the scope.

        It does not depend on public_row_count, so a scope's rows outlast a change of the public prefixes.
        """
        digest = self._chain_digests.get((row_count, is_public))
        if digest is None:
            root = self._public_root if is_public else self.chain_root
            digest = hashlib.blake2b(self._ids[:row_count], key=root, digest_size=16).digest()
            if row_count <= self._known_count:
                self._chain_digests[row_count, is_public] = digest
        return digest

    def has_chain_digest(self, row_count: int, digest: bytes) -> bool:
        """Return whether a stream with that result of get_chain_digest may read the first row_count rows."""
        return digest == self.get_chain_digest(row_count) or (
            row_count <= self.public_row_count and digest == self.get_chain_digest(row_count, True)
        )

    def extend_page_digests(self) -> None:
        """Add the pages whose token ids have become known. Those of a public prefix have no scope."""
        digests = self.page_digests
        while (end := (len(digests) + 1) * PAGE_ROW_COUNT) <= self._known_count:
            root = self.chain_root if end > self.public_row_count else self._public_root
            chain = hashlib.blake2b(digests[-1] if digests else b"", key=root, digest_size=16)
            chain.update(self._ids[end - PAGE_ROW_COUNT : end])
            digests.append(chain.digest())

    def has_page(self, index: int, digest: bytes) -> bool:
        return 0 <= index < len(self.page_digests) and self.page_digests[index] == digest

    def count_common_rows(self, other: "StreamRows") -> int:
        """Return the rows of the pages that both streams reference."""
        count = 0
        while count < len(self.page_digests) and other.has_page(count, self.page_digests[count]):
            count += 1
        return count * PAGE_ROW_COUNT

    def count_private_rows(self) -> int:
        """Return the reserved rows of all layers that are in no page."""
        return len(self.layers) * self.reserved_count - self.reference_count * PAGE_ROW_COUNT


class KvCache:
    """Streams with an open run pin their rows. The other streams are evicted, oldest first, or expire."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._capacity: int = context.costs.kv_capacity_bytes // context.costs.kv_row_bytes
        """In rows of one layer."""
        self.streams: Final[dict[str, StreamRows]] = {}
        self.pool: Final = PagePool(context.model.shape.layer_count)

    def get_stream(self, stream_id: str) -> StreamRows | None:
        return self.streams.get(stream_id)

    def list_streams_with_page(self, index: int, digest: bytes) -> list[str]:
        return [key for key, stream in self.streams.items() if stream.has_page(index, digest)]

    def acquire_stream(self, request: OpenRun | HoldRows, layers: Sequence[int]) -> StreamRows | None:
        """Pin the rows that request reserves in each of layers, or return None if they do not fit.

        The new layers take the rows of request.source that are here, before anything is evicted.
        """
        stream, capacity = self._prepare_stream(request), request.row_capacity
        new_layers = [layer for layer in layers if layer not in stream.layers]
        row_count = max(count_reserved_rows(len(request.token_ids), capacity), stream.reserved_count)
        if not self._can_pin(stream, [*stream.layers, *new_layers], row_count):
            return None
        for layer in new_layers:
            stream.layers[layer] = LayerRows(self._context.kernels.allocate_rows(capacity))
        self._add_run(stream)
        stream.reserved_count = row_count
        self.streams[request.stream_id] = stream
        self._update_pages(stream)
        if request.source is not None and new_layers:
            self.share_rows(stream, request.source, new_layers)
        self._evict_streams()
        return stream

    def can_fit_after_release(self, request: HoldRows, end_position: int, others: list[StreamRows]) -> bool:
        """Return whether request's rows would fit up to end_position, with one run less of each of others."""
        stream = self._prepare_stream(request)
        layers = [*stream.layers, *(layer for layer in request.layers if layer not in stream.layers)]
        row_count = max(
            count_reserved_rows(len(request.token_ids), stream.capacity),
            min(end_position + GROWTH_ROW_COUNT, stream.capacity),
            stream.reserved_count,
        )
        for other in others:
            self._remove_run(other)
        can_pin = self._can_pin(stream, layers, row_count)
        for other in others:
            self._add_run(other)
        return can_pin

    def share_rows(self, stream: StreamRows, source: RowSource, layers: Sequence[int]) -> None:
        """Give stream the rows of source that are here: any stream's pages, and a copy of the rest."""
        self._update_pages(stream)
        for key in self.list_streams_with_page(0, stream.page_digests[0]) if stream.page_digests else []:
            self._update_pages(self.streams[key])
        origin, row_count = self.streams.get(source.stream_id), source.row_count
        if origin is stream:
            origin = None
        elif origin is not None:
            digest = stream.get_chain_digest(row_count, row_count <= stream.public_row_count)
            origin = origin if origin.has_chain_digest(row_count, digest) else None
        for layer in layers:
            rows = stream.layers[layer]
            rows.seal_pages(row_count)
            if origin is not None and layer in origin.layers:
                end_row = min(row_count, origin.layers[layer].row_count)
                if rows.row_count < end_row:
                    rows.write_rows(rows.row_count, origin.layers[layer].read_rows(rows.row_count, end_row))

    def record_tokens(
        self, stream: StreamRows, position: int, token_ids: Sequence[int]
    ) -> StreamError | None:
        """Record the ids and reserve their rows, or return why the stream cannot continue here."""
        end_position = position + len(token_ids)
        if end_position > stream.reserved_count:
            row_count = min(end_position + GROWTH_ROW_COUNT, stream.capacity)
            if not self._can_pin(stream, list(stream.layers), row_count):
                return MEMORY_FULL
            stream.reserved_count = row_count
            self._update_pages(stream)
            self._evict_streams()
        return None if stream.record_tokens(position, token_ids) else TOKEN_CONFLICT

    def release_stream(self, stream: StreamRows, expiry_time: float) -> None:
        """Keep the rows until at least expiry_time. A stream's runs can close in any order."""
        if stream.run_count == 1:
            stream.reserved_count = min(stream.end_position, stream.reserved_count)
            self._update_pages(stream)
            for rows in stream.layers.values():
                # No more rows can arrive, and a blocked visit would keep the stream in a reference cycle.
                rows.clear_waiters()
        self._remove_run(stream)
        stream.expiry_time = max(stream.expiry_time, expiry_time)

    def expire_streams(self, now: float) -> None:
        for stream_id, stream in list(self.streams.items()):
            if stream.expiry_time < now and not stream.run_count:
                self._remove_stream(stream_id)

    def get_status(self) -> dict[str, int]:
        pinned_count, row_bytes = self._count_pinned_rows(), self._context.costs.kv_row_bytes
        return {
            "kv_bytes": pinned_count * row_bytes,
            "kv_cache_bytes": (self._count_used_rows() - pinned_count) * row_bytes,
        }

    def _prepare_stream(self, request: OpenRun | HoldRows) -> StreamRows:
        """Return request's stream with its token ids. A new one is not in streams."""
        stream = self.streams.get(request.stream_id)
        if stream is None:
            public_root = hashlib.sha256((request.model or self._context.model_digest).encode()).digest()
            root = hashlib.sha256(public_root + request.scope.encode()).digest()
            stream = StreamRows(root, request.row_capacity, public_root, request.public_row_count)
        stream.record_tokens(0, request.token_ids)  # The caller's record_tokens reports a conflict.
        return stream

    def _add_run(self, stream: StreamRows) -> None:
        if not stream.run_count:
            for rows in stream.layers.values():
                self.pool.pin_pages(rows.pages)
        stream.run_count += 1

    def _remove_run(self, stream: StreamRows) -> None:
        stream.run_count -= 1
        if not stream.run_count:
            for rows in stream.layers.values():
                self.pool.unpin_pages(rows.pages)

    def _count_pinned_rows(self) -> int:
        private_count = sum(
            stream.count_private_rows() for stream in self.streams.values() if stream.run_count
        )
        return self.pool.pinned_count * PAGE_ROW_COUNT + private_count

    def _count_used_rows(self) -> int:
        private_count = sum(stream.count_private_rows() for stream in self.streams.values())
        return self.pool.page_count * PAGE_ROW_COUNT + private_count

    def _can_pin(self, stream: StreamRows, layers: list[int], row_count: int) -> bool:
        """Return whether row_count rows in each of layers fit beside the rows that other streams pin."""
        stream.extend_page_digests()
        digests = stream.page_digests[: row_count // PAGE_ROW_COUNT]
        page_count = sum(self.pool.count_unpinned_pages(layer, digests) for layer in layers)
        private_count = len(layers) * (row_count - len(digests) * PAGE_ROW_COUNT)
        private_count -= stream.count_private_rows() if stream.run_count else 0
        return self._count_pinned_rows() + page_count * PAGE_ROW_COUNT + private_count <= self._capacity

    def _update_pages(self, stream: StreamRows) -> None:
        """Reference the reserved pages whose token ids are known, and fill those whose rows are present.

        No pass calls this, so a token costs the host nothing for pages.
        """
        stream.extend_page_digests()
        digests = stream.page_digests[: stream.reserved_count // PAGE_ROW_COUNT]
        for layer, rows in stream.layers.items():
            if len(rows.pages) < len(digests):
                pages = [self.pool.acquire_page(layer, digest) for digest in digests[len(rows.pages) :]]
                rows.pages += pages
                stream.reference_count += len(pages)
                if stream.run_count:
                    self.pool.pin_pages(pages)
            rows.seal_pages(0)

    def _evict_streams(self) -> None:
        """An evicted stream frees only the pages that no other stream references."""
        if self._count_used_rows() > self._capacity:
            evictable = [key for key, stream in self.streams.items() if not stream.run_count]
            evictable.sort(key=lambda key: self.streams[key].expiry_time, reverse=True)
            while evictable and self._count_used_rows() > self._capacity:
                self._remove_stream(evictable.pop())

    def _remove_stream(self, stream_id: str) -> None:
        for layer, rows in self.streams.pop(stream_id).layers.items():
            self.pool.release_pages(layer, rows.pages)
