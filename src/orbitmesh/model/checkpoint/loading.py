"""Loading of a checkpoint from a directory, the Hugging Face Hub or the stand-in's cache."""

import hashlib
import json
from dataclasses import dataclass, replace
from pathlib import Path

import platformdirs
import psutil
from filelock import FileLock

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.model.checkpoint.config_file import (
    CONFIG_FILE_NAMES,
    ConfigFile,
    read_config_file,
    validate_config,
)
from orbitmesh.model.checkpoint.files import read_json_object, reject_file_changes
from orbitmesh.model.checkpoint.hub import fetch_checkpoint_files, fetch_config_files
from orbitmesh.model.checkpoint.identity import ModelIdentity, compute_identity, get_settings
from orbitmesh.model.checkpoint.packing import pack_blocks
from orbitmesh.model.checkpoint.stand_in import STAND_IN_VERSION, create_stand_in
from orbitmesh.model.checkpoint.tensors import TensorReader
from orbitmesh.model.config import ModelConfig, read_model_config
from orbitmesh.model.kernels.arithmetic import Block
from orbitmesh.model.text.tokenizer import OPTIONAL_FILE_NAMES, Tokenizer

# Part of every model digest. Increment it when a change to the kernels or the block layout changes any bit.
ARITHMETIC_VERSION = 2
LARGE_MODEL_BYTES = 500_000_000
"""From this size, one host cannot run a thousand satellites or store a copy of each one's blocks."""
LOADING_MEMORY_FACTOR = 2.2
"""Loading holds every block twice, plus the largest tensor in float32."""
LOADED_FILE_PATTERNS = (
    *CONFIG_FILE_NAMES,
    *OPTIONAL_FILE_NAMES,
    "tokenizer.json",
    "additional_chat_templates/*.jinja",
    "*.safetensors",
    "*.safetensors.index.json",
)


@dataclass(frozen=True, eq=False)
class Checkpoint:
    directory: Path
    config: ModelConfig
    digest: str
    """Covers the blocks' layout and the arithmetic, unlike identity."""
    identity: ModelIdentity
    catalog: BlockCatalog
    tokenizer: Tokenizer

    def get_block(self, block_id: str) -> Block:
        return self.catalog.get_block(block_id)

    def get_block_data(self, block_id: str) -> bytes:
        return self.catalog.get_block(block_id).tobytes()


def load_checkpoint(directory_or_hub_id: str | Path | None) -> Checkpoint:
    """Load and validate a checkpoint. None selects the stand-in with seed 0."""
    if directory_or_hub_id is None:
        directory, name = _cache_stand_in(), "stand-in"
    else:
        # An unsupported or oversized model is rejected before its weights are downloaded.
        _check_memory(directory_or_hub_id, read_config_file(fetch_config_files(directory_or_hub_id)))
        directory = fetch_checkpoint_files(directory_or_hub_id)
        name = directory.name if Path(directory_or_hub_id).is_dir() else str(directory_or_hub_id)
    with reject_file_changes(directory, LOADED_FILE_PATTERNS):
        return _read_checkpoint(directory, name)


def _read_checkpoint(directory: Path, name: str) -> Checkpoint:
    reader = TensorReader(directory)
    config = read_model_config(directory, name, reader.block_dtype)
    tokenizer = Tokenizer(directory, config.configured_eos_token_ids, config.shape.vocabulary_size)
    config = replace(config, eos_token_ids=tokenizer.eos_token_ids)
    if tokenizer.base_vocabulary_size > config.shape.vocabulary_size:
        raise UsageError(
            f"model {directory}: tokenizer.json has {tokenizer.base_vocabulary_size} tokens, but "
            f"vocab_size = {config.shape.vocabulary_size}; use the tokenizer that belongs to the weights"
        )
    blocks = list(pack_blocks(reader, config))
    identity = compute_identity(directory, reader, config)
    del reader  # Frees its copy of the files before the catalog copies the blocks.
    catalog = BlockCatalog(blocks)
    return Checkpoint(directory, config, _compute_model_digest(config, catalog), identity, catalog, tokenizer)


def fetch_config_file(directory_or_hub_id: str | Path) -> ConfigFile:
    """Return the validated config.json without downloading any weights. That file's path is accepted too."""
    if (path := Path(directory_or_hub_id)).is_file():
        return validate_config(path, read_json_object(path))
    return read_config_file(fetch_config_files(directory_or_hub_id))


def _check_memory(directory_or_hub_id: str | Path, config_file: ConfigFile) -> None:
    required_bytes = LOADING_MEMORY_FACTOR * config_file.estimate_weight_bytes()
    available_bytes = psutil.virtual_memory().available
    if required_bytes > available_bytes:
        raise UsageError(
            f"--model {directory_or_hub_id} needs {required_bytes / 1e9:.1f} GB of memory to load, and "
            f"{available_bytes / 1e9:.1f} GB is available; use a smaller model or a larger host"
        )


def _compute_model_digest(config: ModelConfig, catalog: BlockCatalog) -> str:
    block_digests = [catalog.get_digest(block_id) for block_id in catalog.block_ids]
    content = json.dumps([ARITHMETIC_VERSION, get_settings(config), block_digests], sort_keys=True)
    return hashlib.sha256(content.encode()).hexdigest()


def _cache_stand_in() -> Path:
    directory = (
        platformdirs.user_cache_path("orbitmesh", ensure_exists=True) / f"stand-in-v{STAND_IN_VERSION}"
    )
    with FileLock(directory.with_suffix(".lock")):
        if not directory.exists():
            create_stand_in(directory.with_suffix(".partial"))
            directory.with_suffix(".partial").rename(directory)
    return directory
