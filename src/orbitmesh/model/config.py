"""The settings that the kernels read, whatever a model's family calls them."""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from orbitmesh.model.checkpoint.config_file import Architecture, GraniteFile, QwenFile, read_config_file
from orbitmesh.model.kernels.rope import RopeSettings, YarnScaling
from orbitmesh.scenario.costs import ModelShape


@dataclass(frozen=True)
class ModelConfig:
    name: str
    architecture: Architecture
    shape: ModelShape
    eos_token_ids: frozenset[int]
    """The tokens that end a reply. load_checkpoint adds the tokenizer's own to configured_eos_token_ids."""
    configured_eos_token_ids: frozenset[int]
    """Those of config.json or generation_config.json. Only they are part of the model's identity."""
    max_position_count: int
    head_size: int
    rope_theta: float
    yarn: YarnScaling | None
    norm_epsilon: float
    embedding_scale: float
    attention_scale: float
    residual_scale: float
    logit_divisor: float
    has_tied_embedding: bool
    has_normalized_gates: bool
    """Whether the router's softmax covers only the chosen experts, instead of all routed ones."""
    shared_expert_size: int
    """The width in the checkpoint, or 0."""
    block_dtype: np.dtype[Any]
    """uint16 (bfloat16 bits) for a bfloat16 checkpoint, and otherwise float32."""


def read_model_config(directory: Path, name: str, block_dtype: np.dtype[Any]) -> ModelConfig:
    file = read_config_file(directory)
    granite = file if isinstance(file, GraniteFile) else None
    eos_token_ids = [file.eos_token_id] if isinstance(file.eos_token_id, int) else file.eos_token_id or []
    # As in transformers, a rope_scaling that is not empty replaces all of rope_parameters.
    rope = (
        file.rope_scaling
        if file.rope_scaling and file.rope_scaling.model_fields_set
        else file.rope_parameters or RopeSettings()
    )
    rope_theta = rope.rope_theta or file.rope_theta or (1e6 if file.model_type == "mixtral" else 1e4)
    attention_scale = granite.attention_multiplier if granite else 1 / math.sqrt(file.head_size)
    position_count, yarn = file.max_position_embeddings, None
    if rope.is_yarn:
        original_length = (
            file.original_max_position_embeddings or rope.original_max_position_embeddings or position_count
        )
        yarn = rope.create_yarn_scaling(rope_theta, file.head_size, original_length)
        position_count = max(position_count, int(yarn.factor * original_length))
        attention_factor = rope.compute_attention_factor()
        attention_scale *= attention_factor * attention_factor
    return ModelConfig(
        name=name,
        architecture=file.model_type,
        shape=file.create_shape(),
        eos_token_ids=frozenset(eos_token_ids),
        configured_eos_token_ids=frozenset(eos_token_ids),
        # Within its window, sliding-window attention equals full attention.
        max_position_count=min(position_count, file.window_length or position_count),
        head_size=file.head_size,
        rope_theta=rope_theta,
        yarn=yarn,
        norm_epsilon=file.rms_norm_eps,
        embedding_scale=granite.embedding_multiplier if granite else 1.0,
        attention_scale=attention_scale,
        residual_scale=granite.residual_multiplier if granite else 1.0,
        logit_divisor=granite.logits_scaling if granite else 1.0,
        has_tied_embedding=file.tie_word_embeddings,
        has_normalized_gates=file.norm_topk_prob if isinstance(file, QwenFile) else True,
        shared_expert_size=file.shared_expert_size,
        block_dtype=block_dtype,
    )
