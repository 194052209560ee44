"""KV rows by stream, within the board's KV memory."""

import hashlib
from array import array
from collections.abc import Callable, Iterable, Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from orbitmesh.pointers import get_address
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.kv_messages import count_reserved_rows
from orbitmesh.protocol.lane_messages import OpenRun
from orbitmesh.protocol.streams import StreamError

Rows = NDArray[np.float32]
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


class LayerRows:
    """One stream's rows in one layer. They may arrive in any order; row_count is the gapless prefix."""

    __slots__ = ("_bytes", "_is_present", "_row_bytes", "_waiters", "address", "row_count", "rows")

    def __init__(self, rows: Rows) -> None:
        self.rows = rows
        self.address = get_address(rows)
        self.row_count = 0
        self._bytes = rows.data.cast("B")
        """A slice of this touches far less memory than one of NumPy (journal/shared-inboxes.md)."""
        self._row_bytes: int = rows.strides[0]
        self._is_present = bytearray(len(rows) + 1)
        """Marks the rows that arrived after a gap."""
        self._waiters: dict[int, list[Callable[[], None]]] = {}

    def read_rows(self, position: int, end_position: int) -> bytes:
        return bytes(self._bytes[position * self._row_bytes : end_position * self._row_bytes])

    def write_rows(self, position: int, data: bytes) -> None:
        start = position * self._row_bytes
        self._bytes[start : start + len(data)] = data
        self.mark_present(position, len(data) // self._row_bytes)

    def mark_present(self, position: int, count: int) -> None:
        previous_count = self.row_count
        if position <= previous_count:
            self.row_count = max(previous_count, position + count)
        else:
            self._is_present[position : position + count] = b"\x01" * count
        while self._is_present[self.row_count]:
            self.row_count += 1
        if self._waiters:
            for row_count in range(previous_count + 1, self.row_count + 1):
                for callback in self._waiters.pop(row_count, ()):
                    callback()

    def wait_for_rows(self, row_count: int, callback: Callable[[], None]) -> None:
        self._waiters.setdefault(row_count, []).append(callback)

    def get_next_event_count(self) -> int:
        """Return the least row_count that calls a waiter or closes a gap, or the capacity plus 1."""
        count = self._is_present.find(1, self.row_count)
        count = len(self._is_present) if count < 0 else count
        for awaited_count in self._waiters:
            if self.row_count < awaited_count < count:
                count = awaited_count
        return count

    def clear_waiters(self) -> None:
        self._waiters.clear()


class StreamRows:
    """One stream's token ids, and its rows in the layers that this satellite serves."""

    def __init__(
        self, chain_root: bytes, capacity: int, public_root: bytes = b"", public_row_count: int = 0
    ) -> None:
        self.chain_root = chain_root
        self._public_root = public_root
        self._public_row_count = public_row_count
        self.token_ids = np.full(capacity, UNKNOWN_TOKEN_ID, np.int32)
        self.capacity: Final = capacity
        self._ids = self.token_ids.data
        self.layers: dict[int, LayerRows] = {}
        self.reserved_count = 0
        """The rows per layer that count against the KV memory. The others are never written."""
        self.run_count = 0
        self.expiry_time = 0.0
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
        return True

    def read_tokens(self, position: int, end_position: int) -> tuple[int, ...]:
        return tuple(self._ids[position:end_position])

    def get_layer_addresses(self, layer_count: int) -> bytes:
        """Return an int64 for each layer: the address of its rows, or 0."""
        if self._addresses[0] != len(self.layers):
            addresses = [
                self.layers[layer].address if layer in self.layers else 0 for layer in range(layer_count)
            ]
            self._addresses = (len(self.layers), array("q", addresses).tobytes())
        return self._addresses[1]

    def count_known_tokens(self, limit: int) -> int:
        """Return the number of leading positions, up to limit, whose token ids are known."""
        token_ids = self.read_tokens(0, limit)
        return token_ids.index(UNKNOWN_TOKEN_ID) if UNKNOWN_TOKEN_ID in token_ids else len(token_ids)

    def get_chain_digest(self, row_count: int) -> bytes:
        """Return the identity of the first row_count rows: the model, the scope and the token ids."""
        root = self.chain_root if row_count > self._public_row_count else self._public_root
        return hashlib.blake2b(self._ids[:row_count], key=root, digest_size=16).digest()


class KvCache:
    """Rows of streams with an open run are pinned. The rest are evicted, oldest first, or expire."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._streams: dict[str, StreamRows] = {}

    def get_stream(self, stream_id: str) -> StreamRows | None:
        return self._streams.get(stream_id)

    def acquire_stream(self, request: OpenRun | HoldRows, layers: Sequence[int]) -> StreamRows | None:
        """Pin the rows that request reserves in each of layers, or return None if they do not fit.

        The rows of its source are evicted last, because the caller is about to copy them.
        """
        stream, capacity = self._streams.get(request.stream_id), request.row_capacity
        if stream is None:
            public_root = hashlib.sha256((request.model or self._context.model_digest).encode()).digest()
            root = hashlib.sha256(public_root + request.scope.encode()).digest()
            stream = StreamRows(root, capacity, public_root, request.public_row_count)
        new_layers = [layer for layer in layers if layer not in stream.layers]
        row_count = max(count_reserved_rows(len(request.token_ids), capacity), stream.reserved_count)
        source_id = request.source.stream_id if request.source else None
        if not self._reserve_rows(stream, len(stream.layers) + len(new_layers), row_count, source_id):
            return None
        for layer in new_layers:
            stream.layers[layer] = LayerRows(self._context.kernels.allocate_rows(capacity))
        stream.run_count += 1
        self._streams[request.stream_id] = stream
        return stream

    def record_tokens(
        self, stream: StreamRows, position: int, token_ids: Sequence[int]
    ) -> StreamError | None:
        """Record the ids and reserve their rows, or return why the stream cannot continue here."""
        end_position = position + len(token_ids)
        if end_position > stream.reserved_count:
            row_count = min(end_position + GROWTH_ROW_COUNT, stream.capacity)
            if not self._reserve_rows(stream, len(stream.layers), row_count, None):
                return MEMORY_FULL
        return None if stream.record_tokens(position, token_ids) else TOKEN_CONFLICT

    def release_stream(self, stream: StreamRows, expiry_time: float) -> None:
        """Keep the rows until at least expiry_time. A stream's runs can close in any order."""
        stream.run_count -= 1
        stream.expiry_time = max(stream.expiry_time, expiry_time)
        if not stream.run_count:
            known_positions = np.flatnonzero(stream.token_ids != UNKNOWN_TOKEN_ID)
            stream.reserved_count = int(known_positions.max(initial=-1)) + 1
            # No more rows can arrive, and a blocked visit would keep the stream alive in a reference cycle.
            for rows in stream.layers.values():
                rows.clear_waiters()

    def expire_streams(self, now: float) -> None:
        for stream_id, stream in list(self._streams.items()):
            if stream.expiry_time < now and not stream.run_count:
                del self._streams[stream_id]

    def get_status(self) -> dict[str, int]:
        streams = self._streams.values()
        return {
            "kv_bytes": self._count_bytes(stream for stream in streams if stream.run_count),
            "kv_cache_bytes": self._count_bytes(stream for stream in streams if not stream.run_count),
        }

    def _count_bytes(self, streams: Iterable[StreamRows]) -> int:
        row_count = sum(len(stream.layers) * stream.reserved_count for stream in streams)
        return row_count * self._context.costs.kv_row_bytes

    def _reserve_rows(
        self, stream: StreamRows, layer_count: int, row_count: int, source_id: str | None
    ) -> bool:
        """Evict other streams until row_count rows fit in layer_count layers. Return False if they cannot."""
        costs = self._context.costs
        others = {key: rows for key, rows in self._streams.items() if rows is not stream}
        required_bytes = layer_count * row_count * costs.kv_row_bytes
        excess_bytes = self._count_bytes(others.values()) + required_bytes - costs.kv_capacity_bytes
        evictable = {key: rows for key, rows in others.items() if not rows.run_count}
        if excess_bytes > self._count_bytes(evictable.values()):
            return False
        for key in sorted(evictable, key=lambda key: (key == source_id, evictable[key].expiry_time)):
            if excess_bytes <= 0:
                break
            excess_bytes -= self._count_bytes([self._streams.pop(key)])
        stream.reserved_count = row_count
        return True
