"""The sending side of a block transfer, which satellites and stations share. It keeps no transfer state."""

from collections.abc import Callable

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import BlockChunk, BlockUnavailable, ChunkRequest
from orbitmesh.routing.network import Network
from orbitmesh.satellite.weights.block_fetcher import CHUNK_METADATA_BYTES


class BlockServer:
    def __init__(
        self,
        network: Network,
        context: NodeContext,
        read_block_range: Callable[[str, str, int, int], bytes | None],
    ) -> None:
        """read_block_range takes the model, the block id, the start and the end."""
        self._network = network
        self._catalog = context.catalog
        self._costs = context.costs
        self._max_chunk_bytes = context.scenario.links.max_frame_bytes - CHUNK_METADATA_BYTES
        self._read_block_range = read_block_range
        self.sent_chunk_count = 0
        self.sent_bytes = 0
        """At full size."""
        network.subscribe(ChunkRequest, self._handle_request)

    def _is_valid_request(self, request: ChunkRequest) -> bool:
        """Return whether the block and the chunks exist, and each chunk fits in a frame."""
        return (
            request.block_id in self._catalog
            and all(0 <= index < request.chunk_count for index in request.chunk_indexes)
            and self._costs.get_block_bytes(request.block_id) <= request.chunk_count * self._max_chunk_bytes
        )

    def _handle_request(self, source: int, request: ChunkRequest) -> None:
        if not self._is_valid_request(request):
            self._network.count_malformed_message()
            return
        size = self._catalog.get_size(request.block_id)
        for index in request.chunk_indexes:
            start = index * size // request.chunk_count
            end = (index + 1) * size // request.chunk_count
            data = self._read_block_range(request.model, request.block_id, start, end)
            if data is None:
                self._network.send(source, BlockUnavailable(request.block_id))
                return
            chunk = BlockChunk(request.block_id, request.chunk_count, index, data, request.model)
            self._network.send(source, chunk, is_bulk=True)
            self.sent_chunk_count += 1
            self.sent_bytes += len(data) + chunk.get_extra_bytes(self._costs)
