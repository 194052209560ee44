"""A checkpoint's tensors by role, whatever its architecture calls them. Matrices are [output, input]."""

from dataclasses import dataclass

import numpy as np

from orbitmesh.model.checkpoint.tensors import MATRIX_NAMES, TensorReader
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.kernels.arithmetic import Block


@dataclass(frozen=True)
class LayerWeights:
    attention_gains: Block
    query: Block
    key: Block
    value: Block
    output: Block
    router_gains: Block
    router: Block
    experts: list[list[Block]]
    """Each routed expert's gate, up and down matrices."""
    # The remaining lists are empty if the model lacks the tensors.
    input_biases: list[Block]
    """For the query, key and value."""
    output_biases: list[Block]
    head_gains: list[Block]
    """For the query heads and the key heads."""
    shared_expert: list[Block]
    """Its gate, up and down matrices, and the matrix of one row whose sigmoid scales its output."""


def read_embedding(reader: TensorReader, config: ModelConfig) -> Block:
    shape = config.shape
    return reader.read_tensor("model.embed_tokens.weight", shape.vocabulary_size, shape.hidden_size)


def read_layer(reader: TensorReader, config: ModelConfig, layer: int) -> LayerWeights:
    shape, hidden_size, prefix = config.shape, config.shape.hidden_size, f"model.layers.{layer}"

    def read_vectors(is_present: bool, suffix: str, **sizes: int) -> list[Block]:
        names = {f"{prefix}.self_attn.{letter}_{suffix}": size for letter, size in sizes.items()}
        return [reader.read_tensor(name, size) for name, size in names.items() if is_present]

    return LayerWeights(
        reader.read_tensor(f"{prefix}.input_layernorm.weight", hidden_size),
        reader.read_tensor(f"{prefix}.self_attn.q_proj.weight", shape.query_size, hidden_size),
        reader.read_tensor(f"{prefix}.self_attn.k_proj.weight", shape.kv_size, hidden_size),
        reader.read_tensor(f"{prefix}.self_attn.v_proj.weight", shape.kv_size, hidden_size),
        reader.read_tensor(f"{prefix}.self_attn.o_proj.weight", hidden_size, shape.query_size),
        reader.read_tensor(f"{prefix}.post_attention_layernorm.weight", hidden_size),
        *_read_router_and_experts(reader, config, prefix),
        read_vectors(shape.has_input_bias, "proj.bias", q=shape.query_size, k=shape.kv_size, v=shape.kv_size),
        read_vectors(shape.has_output_bias, "proj.bias", o=hidden_size),
        read_vectors(shape.has_head_norms, "norm.weight", q=config.head_size, k=config.head_size),
        _read_shared_expert(reader, config, f"{prefix}.mlp.shared_expert"),
    )


def read_head(reader: TensorReader, config: ModelConfig, embedding: Block) -> tuple[Block, Block]:
    """Return the final norm's gains and the output matrix."""
    is_tied = config.has_tied_embedding and not reader.has_tensor("lm_head.weight")
    matrix = embedding if is_tied else reader.read_tensor("lm_head.weight", *embedding.shape)
    return reader.read_tensor("model.norm.weight", config.shape.hidden_size), matrix


def _read_router_and_experts(
    reader: TensorReader, config: ModelConfig, prefix: str
) -> tuple[Block, list[list[Block]]]:
    """Return the router's matrix and each expert's gate, up and down matrices."""
    shape = config.shape
    count, hidden_size, size = shape.routed_expert_count, shape.hidden_size, shape.expert_size
    prefix += ".mlp" if config.architecture.startswith("qwen") else ".block_sparse_moe"
    if config.architecture == "granitemoe":
        inputs = reader.read_tensor(f"{prefix}.input_linear.weight", count, 2 * size, hidden_size)
        outputs = reader.read_tensor(f"{prefix}.output_linear.weight", count, hidden_size, size)
        experts = [[*np.split(inputs[expert], 2), outputs[expert]] for expert in range(count)]
        return reader.read_tensor(f"{prefix}.router.layer.weight", count, hidden_size), experts
    experts = [_read_expert(reader, config, f"{prefix}.experts.{expert}", size) for expert in range(count)]
    return reader.read_tensor(f"{prefix}.gate.weight", count, hidden_size), experts


def _read_shared_expert(reader: TensorReader, config: ModelConfig, prefix: str) -> list[Block]:
    if not config.shared_expert_size:
        return []
    matrices = _read_expert(reader, config, prefix, config.shared_expert_size)
    return [*matrices, reader.read_tensor(f"{prefix}_gate.weight", 1, config.shape.hidden_size)]


def _read_expert(reader: TensorReader, config: ModelConfig, prefix: str, size: int) -> list[Block]:
    hidden_size = config.shape.hidden_size
    shapes = (size, hidden_size), (size, hidden_size), (hidden_size, size)
    return [
        reader.read_tensor(f"{prefix}.{name}.weight", *shape)
        for name, shape in zip(MATRIX_NAMES[config.architecture], shapes, strict=True)
    ]
