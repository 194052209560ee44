"""The model library of real processes: one file per model, which the launcher writes and the nodes map."""

import hashlib
import logging
import os
from collections.abc import Collection
from pathlib import Path

import numpy as np

from orbitmesh.model.blocks import BlockCatalog
from orbitmesh.model.checkpoint import ARITHMETIC_VERSION
from orbitmesh.model.library import ModelLibrary
from orbitmesh.runtime.disks import sync_directory

DIGEST_BYTES = 32
MAX_MAPPED_COUNT = 2
"""A rollout has two models, and a mapped file keeps its disk space after its deletion."""

logger = logging.getLogger(__name__)


class ModelFiles(ModelLibrary):
    """A file has the blocks in the first model's order, and then the SHA-256 of its name and those bytes."""

    def __init__(self, first_catalog: BlockCatalog, directory: Path) -> None:
        super().__init__(first_catalog)
        self._first_catalog = first_catalog
        self._directory = directory
        self._mapped_catalogs: dict[str, BlockCatalog] = {}
        byte_count = sum(map(first_catalog.get_size, first_catalog.list_block_ids()))
        self._suffix = f".v1-{ARITHMETIC_VERSION}-{byte_count}"

    def find_catalog(self, model: str) -> BlockCatalog | None:
        catalog = super().find_catalog(model) or self._mapped_catalogs.get(model)
        if catalog is None and self.has_model(model):
            data = np.asarray(np.memmap(self._get_path(model), np.uint8, "r"))
            catalog = self._mapped_catalogs[model] = self._first_catalog.view_bytes(data)
            self._mapped_catalogs = dict(list(self._mapped_catalogs.items())[-MAX_MAPPED_COUNT:])
        return catalog

    def has_model(self, model: str) -> bool:
        return super().has_model(model) or self._get_path(model).exists()

    def add_catalog(self, model: str, catalog: BlockCatalog) -> None:
        """Raises OSError."""
        path = self._get_path(model)
        temporary_path, digest = path.with_suffix(".partial"), hashlib.sha256(path.name.encode())
        self._directory.mkdir(exist_ok=True)
        try:
            with temporary_path.open("wb") as file:
                for block_id in self._first_catalog.list_block_ids():
                    digest.update(data := catalog.get_block(block_id).tobytes())
                    file.write(data)
                file.write(digest.digest())
                file.flush()
                os.fsync(file.fileno())
            temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)
        sync_directory(self._directory)

    def delete_damaged_files(self) -> None:
        """Call before the nodes start, because they verify their blocks against these files."""
        for path in self._directory.glob(f"*{self._suffix}"):
            digest = hashlib.sha256(path.name.encode())
            data = np.memmap(path, np.uint8, "r") if path.stat().st_size else np.empty(0, np.uint8)
            digest.update(data[:-DIGEST_BYTES].data)
            if digest.digest() != data[-DIGEST_BYTES:].tobytes():
                logger.warning("%s is damaged; loading that model from its source again", path)
                path.unlink()

    def retain_models(self, models: Collection[str]) -> None:
        for path in set(self._directory.glob("*")).difference(map(self._get_path, models)):
            path.unlink()

    def _get_path(self, model: str) -> Path:
        return self._directory / f"{model}{self._suffix}"
