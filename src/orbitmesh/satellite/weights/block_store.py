"""A satellite's verified blocks, in memory and on disk, within its weight memory."""

from collections.abc import Collection
from typing import Any

from numpy.typing import NDArray

from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Disk

BLOCK_FILE_PREFIX = "block-v1-"


class BlockStore:
    def __init__(self, disk: Disk, context: NodeContext) -> None:
        self._disk = disk
        self.model = FIRST_MODEL
        """The one model whose blocks this store holds."""
        self.catalog: BlockCatalog | None = context.catalog
        """None until the host has loaded model."""
        self._costs = context.costs
        self.blocks: dict[str, NDArray[Any]] = {}
        self.used_bytes = 0
        """The full size of blocks."""
        self.corrupt_block_count = 0
        self.change_count = 0
        """Increases with each change of blocks or catalog."""

    def switch_model(self, model: str, catalog: BlockCatalog | None) -> None:
        self.retain_blocks(())
        self.model, self.catalog = model, catalog

    def load_blocks(self, block_ids: Collection[str]) -> None:
        """Load those of block_ids whose files are intact and fit, and delete every other block file."""
        for name in self._disk.list_files():
            if name.startswith(BLOCK_FILE_PREFIX):
                block_id = name.removeprefix(BLOCK_FILE_PREFIX)
                if block_id not in block_ids or not self._admit_block(block_id, self._read_file(block_id)):
                    self._disk.delete_file(name)

    def has_capacity(self, block_id: str) -> bool:
        byte_count = self.used_bytes + self._costs.get_block_bytes(block_id)
        return self.catalog is not None and byte_count <= self._costs.weight_capacity_bytes

    def add_block(self, block_id: str, data: bytes) -> bool:
        """Keep the block if it fits and the digest of data is right. Return whether it is kept."""
        is_admitted = self._admit_block(block_id, data)
        if is_admitted:
            self._disk.write_file(BLOCK_FILE_PREFIX + block_id, data)
        return is_admitted

    def retain_blocks(self, block_ids: Collection[str]) -> None:
        """Delete every block that is not in block_ids."""
        self.change_count += 1
        for block_id in [block_id for block_id in self.blocks if block_id not in block_ids]:
            del self.blocks[block_id]
            self.used_bytes -= self._costs.get_block_bytes(block_id)
            self._disk.delete_file(BLOCK_FILE_PREFIX + block_id)

    def read_block_range(self, model: str, block_id: str, start: int, end: int) -> bytes | None:
        if model != self.model or block_id not in self.blocks:
            return None
        data = self._disk.read_file_range(BLOCK_FILE_PREFIX + block_id, start, end)
        if len(data) == end - start:
            return data
        return self.blocks[block_id].view("uint8")[start:end].tobytes()  # A full disk has dropped the file.

    def _read_file(self, block_id: str) -> bytes:
        return self._disk.read_file(BLOCK_FILE_PREFIX + block_id) or b""

    def _admit_block(self, block_id: str, data: bytes) -> bool:
        if self.catalog is None or not self.has_capacity(block_id):
            return False
        block = self.catalog.load_block(block_id, data)
        if block is None:
            self.corrupt_block_count += 1
            return False
        self.blocks[block_id] = block
        self.change_count += 1
        self.used_bytes += self._costs.get_block_bytes(block_id)
        return True


class MissingBlockError(Exception):
    """The block was retired, or has not been fetched and verified."""
