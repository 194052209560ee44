"""The blocks of a checkpoint and their digests."""

import hashlib
from collections.abc import Iterable
from copy import copy

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.kernels.arithmetic import Block
from orbitmesh.pointers import CACHE_LINE_BYTES


class BlockCatalog:
    """All blocks in one read-only array, which forked processes share.

    Block i is weights[offsets[i]:offsets[i + 1]], in the order of block_ids.
    """

    def __init__(self, named_blocks: Iterable[tuple[str, Block]]) -> None:
        blocks = dict(named_blocks)
        self.block_ids = tuple(blocks)
        self.offsets = np.cumsum([0, *map(len, blocks.values())])
        buffer = np.empty(self.offsets[-1] + CACHE_LINE_BYTES, blocks["head"].dtype)
        self.weights: Block = buffer[-buffer.ctypes.data % CACHE_LINE_BYTES // buffer.itemsize :][
            : self.offsets[-1]
        ]
        np.concatenate(list(blocks.values()), out=self.weights)
        self.weights.flags.writeable = False
        self._blocks = dict(zip(self.block_ids, np.split(self.weights, self.offsets[1:-1]), strict=True))

    def __contains__(self, block_id: str) -> bool:
        return block_id in self._blocks

    def add_blocks(self, named_blocks: Iterable[tuple[str, Block]]) -> None:
        """Add blocks that are derived from weights. Satellites hold and verify them like the others."""
        self._blocks.update(named_blocks)

    def view_bytes(self, data: NDArray[np.uint8]) -> "BlockCatalog":
        """Return a catalog of this layout whose blocks are views of data, in the order of list_block_ids."""
        catalog = copy(self)
        catalog.weights = data[: self.weights.nbytes].view(self.weights.dtype)
        parts = np.split(data, np.cumsum([block.nbytes for block in self._blocks.values()]))
        catalog._blocks = {
            name: part.view(block.dtype)
            for (name, block), part in zip(self._blocks.items(), parts, strict=False)
        }
        return catalog

    def list_block_ids(self) -> list[str]:
        """Return block_ids and the ids of the added blocks."""
        return list(self._blocks)

    def get_block(self, block_id: str) -> Block:
        return self._blocks[block_id]

    def get_digest(self, block_id: str) -> str:
        """Return the SHA-256 of the block's bytes, in hex."""
        return hashlib.sha256(self._blocks[block_id].data).hexdigest()

    def get_size(self, block_id: str) -> int:
        return self._blocks[block_id].nbytes

    def load_block(self, block_id: str, data: bytes) -> Block | None:
        """Return the shared array that equals data, or None if data differs from the block."""
        block = self._blocks.get(block_id)
        is_intact = block is not None and np.array_equal(block.view(np.uint8), np.frombuffer(data, np.uint8))
        return block if is_intact else None
