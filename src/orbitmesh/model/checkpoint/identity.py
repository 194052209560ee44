"""The digests by which saved streams name their model and tokenizer, in every release.

Both serializations are stored formats, and independent of the blocks that the kernels read. A new setting
may enter them only if it changes the output, and only when its value is not the default.
"""

import hashlib
import json
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path

import numpy as np

from orbitmesh.model.checkpoint.files import read_json_object
from orbitmesh.model.checkpoint.source_weights import read_embedding, read_head, read_layer
from orbitmesh.model.checkpoint.tensors import TensorReader
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.kernels.arithmetic import Block

FIRST_MODEL = ""
"""The model id of the model with which a cluster was started. Any other model's id is its weights_digest."""

_SERIALIZATION_VERSION = 1
_INTERLEAVED_ROW_COUNT = 16
_MISSING_TEMPLATE = "{{ raise_exception('the model has no chat template; use /v1/completions') }}"


@dataclass(frozen=True)
class ModelIdentity:
    weights_digest: str
    """Covers the source weights and the settings that change the output."""
    tokenizer_digest: str
    tokenizer_definition: str = field(default="", repr=False)
    """The text of tokenizer.json, with which streams of format 1 are decoded."""

    def get_model_id(self, weights_digest: str) -> str:
        """Return the id of weights_digest in a cluster that was started with this model."""
        return FIRST_MODEL if weights_digest == self.weights_digest else weights_digest

    def get_weights_digest(self, model: str) -> str:
        return model or self.weights_digest

    def get_fingerprint(self, model: str = FIRST_MODEL) -> str:
        return f"fp_{self.get_weights_digest(model)[:12]}{self.tokenizer_digest[:4]}"


def compute_identity(directory: Path, reader: TensorReader, config: ModelConfig) -> ModelIdentity:
    group_digests = [_hash_tensors(tensors) for tensors in _read_tensor_groups(reader, config)]
    definition = (directory / "tokenizer.json").read_text(encoding="utf-8")
    return ModelIdentity(
        _hash_json([_SERIALIZATION_VERSION, get_settings(config), group_digests], should_sort_keys=True),
        _hash_json([definition, *_read_tokenizer_settings(directory)], should_sort_keys=False),
        definition,
    )


def _read_tensor_groups(reader: TensorReader, config: ModelConfig) -> Iterator[list[Block]]:
    embedding = read_embedding(reader, config)
    yield [embedding.ravel()]
    for layer in range(config.shape.layer_count):
        weights, shape = read_layer(reader, config, layer), config.shape
        projections = [
            matrix.reshape(shape.head_group_count, -1, shape.hidden_size)
            for matrix in (weights.query, weights.key, weights.value)
        ]
        projections_by_group = np.concatenate(projections, axis=1).reshape(-1, shape.hidden_size)
        yield [weights.attention_gains, projections_by_group, weights.output]
        yield [weights.router_gains, weights.router]
        yield from weights.experts
        optional_groups = (
            weights.input_biases,
            weights.output_biases,
            weights.head_gains,
            weights.shared_expert,
        )
        yield from filter(None, optional_groups)
    yield list(read_head(reader, config, embedding))


def _hash_tensors(tensors: list[Block]) -> str:
    """Hash vectors as they are, and matrices in zero-padded groups of interleaved rows."""
    digest = hashlib.sha256()
    for tensor in tensors:
        if tensor.ndim == 2:
            padded = np.pad(tensor, ((0, -len(tensor) % _INTERLEAVED_ROW_COUNT), (0, 0)))
            tensor = padded.reshape(-1, _INTERLEAVED_ROW_COUNT, tensor.shape[1]).swapaxes(1, 2)
        digest.update(tensor.ravel().data)
    return digest.hexdigest()


def get_settings(config: ModelConfig) -> dict[str, object]:
    """Return the settings that change the output."""
    shape = config.shape
    optional_settings = {
        "yarn": config.yarn and asdict(config.yarn),
        "has_input_bias": shape.has_input_bias,
        "has_output_bias": shape.has_output_bias,
        "has_head_norms": shape.has_head_norms,
        "has_unnormalized_gates": not config.has_normalized_gates,
        "shared_expert_size": config.shared_expert_size,
    }
    return {key: value for key, value in optional_settings.items() if value} | {
        "name": None,
        "architecture": config.architecture,
        "shape": {
            "layer_count": shape.layer_count,
            "expert_count": shape.routed_expert_count,
            "top_k": shape.routed_top_k,
            "head_group_count": shape.head_group_count,
            "hidden_size": shape.hidden_size,
            "expert_size": shape.expert_size,
            "vocabulary_size": shape.vocabulary_size,
            "query_size": shape.query_size,
            "kv_size": shape.kv_size,
        },
        "eos_token_ids": sorted(config.configured_eos_token_ids),
        "max_position_count": config.max_position_count,
        "head_size": config.head_size,
        "rope_theta": config.rope_theta,
        "norm_epsilon": config.norm_epsilon,
        "embedding_scale": config.embedding_scale,
        "attention_scale": config.attention_scale,
        "residual_scale": config.residual_scale,
        "logit_divisor": config.logit_divisor,
        "has_tied_embedding": config.has_tied_embedding,
        "block_dtype": str(config.block_dtype),
    }


def _read_tokenizer_settings(directory: Path) -> tuple[object, dict[str, object]]:
    """Return the chat template and the special tokens."""
    settings = read_json_object(directory / "tokenizer_config.json", is_required=False)
    path = directory / "chat_template.jinja"
    template = path.read_text(encoding="utf-8") if path.exists() else settings.get("chat_template")
    if isinstance(template, list):
        template = {entry["name"]: entry["template"] for entry in template}.get("default")
    special_tokens = {
        key: value["content"] if isinstance(value, dict) else value
        for key in ("bos_token", "eos_token", "unk_token", "pad_token")
        if (value := settings.get(key))
    }
    return template or _MISSING_TEMPLATE, special_tokens


def _hash_json(value: object, should_sort_keys: bool) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=should_sort_keys).encode()).hexdigest()
