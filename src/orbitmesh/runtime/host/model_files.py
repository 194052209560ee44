"""The model library of real processes: sealed files in the launcher's memory, which the nodes map.

The copies in the state directory serve only the next start, which verifies them after it has sealed them.
"""

import hashlib
import logging
import os
import re
import shutil
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import numpy as np

from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.model.checkpoint.library import ModelLibrary
from orbitmesh.model.checkpoint.loading import ARITHMETIC_VERSION
from orbitmesh.model.checkpoint.sealed_files import (
    create_sealed_copy,
    create_sealed_file,
    get_descriptor_path,
)
from orbitmesh.runtime.common.disks import sync_directory
from orbitmesh.runtime.host.shared_memory import SharedSlots

DIGEST_BYTES = 32
FILE_NAME_PATTERN = re.compile(r"[0-9a-f]{64}\.(v[-0-9]+|partial)")
"""The launcher deletes only files with such a name, because an operator may keep others beside them."""

logger = logging.getLogger(__name__)


class ModelFiles(ModelLibrary):
    """A file has the blocks in the first model's order, and then the SHA-256 of its name and those bytes.

    Create it before the nodes are forked, and add models afterwards, so that no node inherits their memory.
    """

    def __init__(self, first_catalog: BlockCatalog, directory: Path) -> None:
        super().__init__(first_catalog)
        self._first_catalog = first_catalog
        self._directory = directory
        self._sealed_files: dict[str, BinaryIO] = {}
        self._locations = SharedSlots(1, dict[str, tuple[str, int]])
        """By model, the path and the inode of its sealed file."""
        self._mapped_catalogs: dict[str, BlockCatalog] = {}
        byte_count = sum(map(first_catalog.get_size, first_catalog.list_block_ids()))
        self._suffix = f".v1-{ARITHMETIC_VERSION}-{byte_count}"

    def find_catalog(self, model: str) -> BlockCatalog | None:
        locations = self._locations.read_value(0) or {}
        for released_model in self._mapped_catalogs.keys() - locations.keys():
            del self._mapped_catalogs[released_model]
        if model in locations and model not in self._mapped_catalogs:
            self._map_catalog(model, *locations[model])
        return super().find_catalog(model) or self._mapped_catalogs.get(model)

    def has_model(self, model: str) -> bool:
        return super().has_model(model) or model in (self._locations.read_value(0) or {})

    def add_catalog(self, model: str, catalog: BlockCatalog) -> None:
        """Raises OSError."""
        self.add_file(model, self._iterate_content(self._get_path(model).name, catalog))

    def read_range(self, model: str, start: int, byte_count: int) -> bytes:
        """Return part of the model's file, or nothing if this launcher lacks the model."""
        file = self._sealed_files.get(model)
        return os.pread(file.fileno(), byte_count, start) if file else b""

    def add_file(self, model: str, chunks: Iterable[bytes]) -> None:
        """Raises OSError, or ValueError for a wrong digest."""
        path = self._get_path(model)
        temporary_path = path.with_suffix(".partial")
        self._directory.mkdir(exist_ok=True)
        with create_sealed_file(chunks) as sealed_file:
            _verify_digest(path.name, sealed_file)
            sealed_file.seek(0)
            try:
                with temporary_path.open("wb") as file:
                    shutil.copyfileobj(sealed_file, file)
                    file.flush()
                    os.fsync(file.fileno())
                temporary_path.replace(path)
            finally:
                temporary_path.unlink(missing_ok=True)
            sync_directory(self._directory)
            self._add_sealed_file(model, sealed_file)

    def switch_store(self, previous_id: str, store_id: str) -> None:
        """Keep the files of the previous store as links in a subdirectory, and take back those of store_id.

        Call before load_saved_models. A file may be the only copy of its weights. Raises OSError.
        """
        if previous_id not in ("", store_id):
            _link_models(self._directory, self._directory / previous_id)
        if store_id and (directory := self._directory / store_id).exists():
            _link_models(directory, self._directory)
            shutil.rmtree(directory)

    def load_saved_models(self) -> None:
        """Call before the nodes start, because a satellite deletes the blocks that it cannot verify."""
        for path in self._directory.glob(f"*{self._suffix}"):
            try:
                with create_sealed_copy(path) as sealed_file:
                    _verify_digest(path.name, sealed_file)
                    self._add_sealed_file(path.stem, sealed_file)
            except (OSError, ValueError) as error:
                logger.warning("%s is damaged (%s); loading that model from its source again", path, error)

    def retain_models(self, models: Collection[str]) -> None:
        """Delete all other models from the memory and the disk."""
        released_files = [self._sealed_files.pop(model) for model in self._sealed_files.keys() - models]
        self._publish_locations()
        for file in released_files:
            file.close()
        # A file of another layout or release may be the only copy of a model that is not loaded yet.
        unloaded_models = set(models).difference(self._sealed_files)
        for path in set(self._directory.glob("*")).difference(map(self._get_path, models)):
            if path.stem not in unloaded_models and FILE_NAME_PATTERN.fullmatch(path.name):
                with suppress(OSError):  # A read-only disk must not block a rollout. Each call retries.
                    path.unlink()

    def _iterate_content(self, name: str, catalog: BlockCatalog) -> Iterator[bytes]:
        digest = hashlib.sha256(name.encode())
        for block_id in self._first_catalog.list_block_ids():
            digest.update(data := catalog.get_block(block_id).tobytes())
            yield data
        yield digest.digest()

    def _add_sealed_file(self, model: str, file: BinaryIO) -> None:
        self._sealed_files[model] = get_descriptor_path(file).open("rb")
        self._publish_locations()

    def _publish_locations(self) -> None:
        locations = {
            model: (str(get_descriptor_path(file)), os.fstat(file.fileno()).st_ino)
            for model, file in self._sealed_files.items()
        }
        self._locations.write_value(0, locations)

    def _map_catalog(self, model: str, path: str, inode: int) -> None:
        """The launcher may have released the model meanwhile, and reused its descriptor."""
        with suppress(OSError), Path(path).open("rb") as file:
            if os.fstat(file.fileno()).st_ino == inode:
                data = np.asarray(np.memmap(file, np.uint8, "r"))
                self._mapped_catalogs[model] = self._first_catalog.view_bytes(data)

    def _get_path(self, model: str) -> Path:
        return self._directory / f"{model}{self._suffix}"


def _link_models(source_directory: Path, target_directory: Path) -> None:
    for path in list(source_directory.glob("*")):
        if FILE_NAME_PATTERN.fullmatch(path.name) and not (target_directory / path.name).exists():
            target_directory.mkdir(exist_ok=True)
            (target_directory / path.name).hardlink_to(path)
            sync_directory(target_directory)


def _verify_digest(name: str, file: BinaryIO) -> None:
    """Raises ValueError, also for an empty file."""
    data, digest = np.memmap(file, np.uint8, "r"), hashlib.sha256(name.encode())
    digest.update(data[:-DIGEST_BYTES].data)
    if digest.digest() != data[-DIGEST_BYTES:].tobytes():
        raise ValueError("its SHA-256 does not match")
