"""The receiving side of block transfers: one block at a time, in paced and windowed chunks."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import islice
from typing import Any

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import AssignmentUpdate, BlockChunk, BlockUnavailable, ChunkRequest
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.routing.network import Network
from orbitmesh.satellite.weights.block_store import BlockStore

MAX_CHUNK_FRAME_BYTES = 256 * 1024
"""The charged size of a chunk's frame. A token waits for at most one such frame on each link."""
CHUNK_METADATA_BYTES = 512
MAX_CHUNK_DATA_BYTES = 32 * 1024
"""The real size of a chunk, which limits a chunk only when the checkpoint is near its full size."""
WINDOW_CHUNK_COUNT = 16
REQUEST_CHUNK_COUNT = 4
LINK_SHARE = 0.4
"""The share of one link's rate that a satellite requests at most."""
CHUNK_TIMEOUT_S = 1.0
PENDING_RETRY_INTERVAL_S = 0.25
"""A holder that is itself waiting for a block is asked again after this time."""
PENDING_TIMEOUT_S = 60.0
"""After this time without the block, the next source is asked instead."""


@dataclass
class Transfer:
    block_id: str
    chunk_count: int
    chunks: dict[int, bytes] = field(default_factory=dict)
    pending_indexes: set[int] = field(default_factory=set)
    senders: set[int] = field(default_factory=set)
    source: int | None = None
    has_progressed: bool = False
    """Whether a chunk has arrived since the last timeout."""
    progress_time: float = 0.0
    source_start_time: float = 0.0


class BlockFetcher:
    """Fetches the missing blocks into the store.

    Received chunks survive a change of source. handle_change runs after a block is added, and when a
    block has no source left.
    """

    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        store: BlockStore,
        handle_change: Callable[[], None],
    ) -> None:
        self._environment = environment
        self._context = context
        self._network = network
        self._store = store
        self._handle_change = handle_change
        frame_bytes = min(MAX_CHUNK_FRAME_BYTES, context.scenario.links.max_frame_bytes)
        self._chunk_bytes = max(1, frame_bytes - CHUNK_METADATA_BYTES)
        self._missing_block_ids: list[str] = []
        self._sources: dict[str, list[int]] = {}
        self._pending_holders: set[int] = set()
        self._transfer: Transfer | None = None
        self._timer: Cancellable | None = None
        self._next_request_time = -math.inf
        self._fetched_bytes = 0
        self._timeout_count = 0
        self._has_dropped_source = False
        """Whether a timeout has removed a source since the holders were last requested."""
        network.subscribe(BlockChunk, self._handle_chunk)
        network.subscribe(BlockUnavailable, self._handle_unavailable)

    def set_missing_blocks(self, block_ids: Sequence[str]) -> None:
        """Fetch block_ids in order, and abandon the transfer of any other block."""
        self._missing_block_ids = list(block_ids)
        self._sources = {block_id: self._sources.get(block_id, []) for block_id in block_ids}
        if self._transfer and self._transfer.block_id not in self._sources:
            self._transfer = None
        self._advance_transfer()

    def forget_sources(self) -> None:
        """Abandon all transfers, because the store has switched its model."""
        self._pending_holders.clear()
        self.set_missing_blocks(())

    def add_sources(self, update: AssignmentUpdate, station: int) -> None:
        """Learn the holders of blocks. station is the last resort for each of them."""
        if update.model != self._store.model:
            return
        self._pending_holders.difference_update(*update.block_holders.values())
        self._pending_holders.update(update.pending_holders)
        for block_id, holders in update.block_holders.items():
            if block_id in self._sources and not self._sources[block_id]:
                self._sources[block_id] = [*holders, station]
        self._advance_transfer()

    def get_unlocated_blocks(self) -> tuple[str, ...]:
        return tuple(block_id for block_id, sources in self._sources.items() if not sources)

    def get_status(self) -> dict[str, Any]:
        transfer = self._transfer
        return {
            "missing_block_count": len(self._missing_block_ids),
            "staged_bytes": self._context.costs.get_block_bytes(transfer.block_id) if transfer else 0,
            "migrated_bytes": self._fetched_bytes,
            "transfer_timeout_count": self._timeout_count,
        }

    def _create_transfer(self) -> Transfer | None:
        """Stage the first missing block if it fits. The store does not grow until the transfer ends."""
        if not self._missing_block_ids or not self._store.has_capacity(self._missing_block_ids[0]):
            return None
        block_id = self._missing_block_ids[0]
        chunk_count = max(
            math.ceil(self._context.costs.get_block_bytes(block_id) / self._chunk_bytes),
            math.ceil(self._context.catalog.get_size(block_id) / MAX_CHUNK_DATA_BYTES),
        )
        return Transfer(block_id, chunk_count)

    def _advance_transfer(self) -> None:
        """Send the request that is due, and set the timer for the next request or for the timeout."""
        if self._timer:
            self._timer.cancel()
            self._timer = None
        transfer = self._transfer = self._transfer or self._create_transfer()
        if transfer is None or not self._sources[transfer.block_id]:
            return
        now = self._environment.now
        source = self._sources[transfer.block_id][0]
        if source != transfer.source:
            transfer.source, transfer.source_start_time = source, now
            transfer.pending_indexes.clear()
            transfer.has_progressed = False
        if now >= self._next_request_time and self._can_request(transfer):
            self._request_chunks(transfer, source)
        if self._can_request(transfer):
            self._timer = self._environment.call_at(self._next_request_time, self._advance_transfer)
        else:
            timeout = transfer.progress_time + CHUNK_TIMEOUT_S
            self._timer = self._environment.call_at(timeout, self._handle_timeout, transfer, source)

    @staticmethod
    def _can_request(transfer: Transfer) -> bool:
        pending_count = len(transfer.pending_indexes)
        return (
            pending_count + REQUEST_CHUNK_COUNT <= WINDOW_CHUNK_COUNT
            and pending_count + len(transfer.chunks) < transfer.chunk_count
        )

    def _request_chunks(self, transfer: Transfer, source: int) -> None:
        unrequested = (
            index
            for index in range(transfer.chunk_count)
            if index not in transfer.chunks and index not in transfer.pending_indexes
        )
        indexes = tuple(islice(unrequested, REQUEST_CHUNK_COUNT))
        transfer.pending_indexes.update(indexes)
        transfer.progress_time = self._environment.now
        costs = self._context.costs
        byte_count = len(indexes) * costs.get_block_bytes(transfer.block_id) // transfer.chunk_count
        self._next_request_time = self._environment.now + costs.get_transmission_time(byte_count) / LINK_SHARE
        self._network.send(
            source, ChunkRequest(transfer.block_id, transfer.chunk_count, indexes, self._store.model)
        )

    def _handle_chunk(self, source: int, chunk: BlockChunk) -> None:
        if chunk.block_id not in self._context.catalog or not 0 <= chunk.chunk_index < chunk.chunk_count:
            self._network.count_malformed_message()
            return
        self._fetched_bytes += len(chunk.data) + chunk.get_extra_bytes(self._context.costs)
        transfer = self._transfer
        if transfer is None or (self._store.model, transfer.block_id, transfer.chunk_count) != (
            chunk.model,
            chunk.block_id,
            chunk.chunk_count,
        ):
            return
        transfer.chunks[chunk.chunk_index] = chunk.data
        transfer.pending_indexes.discard(chunk.chunk_index)
        transfer.senders.add(source)
        transfer.has_progressed = True
        transfer.progress_time = self._environment.now
        if len(transfer.chunks) == transfer.chunk_count:
            self._finish_transfer(transfer)
        else:
            self._advance_transfer()

    def _finish_transfer(self, transfer: Transfer) -> None:
        self._transfer = None
        data = b"".join(data for _, data in sorted(transfer.chunks.items()))
        if self._store.add_block(transfer.block_id, data):
            if self._has_dropped_source and transfer.source in self._context.nodes.stations:
                # A ground link is slow and shared, so request the holders again. They may have returned.
                self._has_dropped_source = False
                self._sources = {block_id: [] for block_id in self._sources}
            self._handle_change()
            self._advance_transfer()
        else:
            self._remove_sources(transfer.senders, [transfer.block_id])

    def _handle_unavailable(self, source: int, message: BlockUnavailable) -> None:
        transfer = self._transfer
        if source not in self._pending_holders:
            if message.block_id in self._sources:
                self._remove_sources({source}, [message.block_id])
        elif transfer and (transfer.block_id, transfer.source) == (message.block_id, source):
            if self._environment.now >= transfer.source_start_time + PENDING_TIMEOUT_S:
                self._remove_sources({source}, [message.block_id])
                return
            transfer.pending_indexes.clear()
            transfer.has_progressed = True
            self._next_request_time = self._environment.now + PENDING_RETRY_INTERVAL_S
            self._advance_transfer()

    def _handle_timeout(self, transfer: Transfer, source: int) -> None:
        """Request the lost chunks again. A source that sent nothing is dropped for all blocks."""
        self._timeout_count += 1
        transfer.pending_indexes.clear()
        if transfer.has_progressed:
            transfer.has_progressed = False
            self._advance_transfer()
        else:
            self._has_dropped_source = True
            self._remove_sources({source}, self._missing_block_ids)

    def _remove_sources(self, sources: set[int], block_ids: Sequence[str]) -> None:
        for block_id in block_ids:
            self._sources[block_id] = [node for node in self._sources[block_id] if node not in sources]
        if self.get_unlocated_blocks():
            self._handle_change()
        self._advance_transfer()
