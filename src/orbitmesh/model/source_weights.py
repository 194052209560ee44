"""A checkpoint's tensors by role, whatever its architecture calls them. Matrices are [output, input]."""

from dataclasses import dataclass

import numpy as np

from orbitmesh.model.arithmetic import Block
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.tensors import TensorReader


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
    """Each expert's gate, up and down matrices."""


def read_embedding(reader: TensorReader, config: ModelConfig) -> Block:
    shape = config.shape
    return reader.read_tensor("model.embed_tokens.weight", shape.vocabulary_size, shape.hidden_size)


def read_layer(reader: TensorReader, config: ModelConfig, layer: int) -> LayerWeights:
    shape, hidden_size, prefix = config.shape, config.shape.hidden_size, f"model.layers.{layer}"
    return LayerWeights(
        reader.read_tensor(f"{prefix}.input_layernorm.weight", hidden_size),
        reader.read_tensor(f"{prefix}.self_attn.q_proj.weight", shape.query_size, hidden_size),
        reader.read_tensor(f"{prefix}.self_attn.k_proj.weight", shape.kv_size, hidden_size),
        reader.read_tensor(f"{prefix}.self_attn.v_proj.weight", shape.kv_size, hidden_size),
        reader.read_tensor(f"{prefix}.self_attn.o_proj.weight", hidden_size, shape.query_size),
        reader.read_tensor(f"{prefix}.post_attention_layernorm.weight", hidden_size),
        *_read_router_and_experts(reader, config, f"{prefix}.block_sparse_moe"),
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
    count, hidden_size, size = config.shape.expert_count, config.shape.hidden_size, config.shape.expert_size
    if config.architecture == "granitemoe":
        inputs = reader.read_tensor(f"{prefix}.input_linear.weight", count, 2 * size, hidden_size)
        outputs = reader.read_tensor(f"{prefix}.output_linear.weight", count, hidden_size, size)
        experts = [[*np.split(inputs[expert], 2), outputs[expert]] for expert in range(count)]
        return reader.read_tensor(f"{prefix}.router.layer.weight", count, hidden_size), experts
    shapes = {"w1": (size, hidden_size), "w3": (size, hidden_size), "w2": (hidden_size, size)}
    experts = [
        [
            reader.read_tensor(f"{prefix}.experts.{expert}.{name}.weight", *shape)
            for name, shape in shapes.items()
        ]
        for expert in range(count)
    ]
    return reader.read_tensor(f"{prefix}.gate.weight", count, hidden_size), experts
