"""The sending side of a block transfer, which satellites and stations share. It keeps no transfer state."""

from collections.abc import Callable

from orbitmesh.protocol.control_messages import BlockChunk, BlockUnavailable, ChunkRequest
from orbitmesh.routing.network import Network


class BlockServer:
    def __init__(self, network: Network, get_block_data: Callable[[str], bytes | None]) -> None:
        self._network = network
        self._get_block_data = get_block_data
        self.sent_chunk_count = 0
        network.subscribe(ChunkRequest, self._handle_request)

    def _handle_request(self, source: int, request: ChunkRequest) -> None:
        data = self._get_block_data(request.block_id)
        if data is None:
            self._network.send(source, BlockUnavailable(request.block_id))
            return
        for index in request.chunk_indexes:
            start = index * len(data) // request.chunk_count
            end = (index + 1) * len(data) // request.chunk_count
            chunk = BlockChunk(request.block_id, request.chunk_count, index, bytes(data[start:end]))
            self._network.send(source, chunk, is_bulk=True)
            self.sent_chunk_count += 1
