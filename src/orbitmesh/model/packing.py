"""Conversion of Hugging Face tensors to the flat blocks that the kernels read.

A matrix is stored in tiles of 16 output columns: [tile, input, column], with zeros as padding.

    embedding   one row per token, not tiled
    attention   norm gains; per head group its query, key and value columns; output projection
    router      norm gains; one column per expert
    expert      gate, up and down projections
    head        norm gains; one column per token
"""

from collections.abc import Iterator

import numpy as np

from orbitmesh.model.arithmetic import Block
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.simd import LANE_COUNT
from orbitmesh.model.steps import get_attention_block_id, get_expert_block_id, get_router_block_id
from orbitmesh.model.tensors import TensorReader


def pack_tensors(*tensors: Block) -> Block:
    """Concatenate vectors as they are, and matrices [output, input] in tiles."""
    parts = []
    for tensor in tensors:
        if tensor.ndim == 2:
            padded = np.pad(tensor, ((0, -len(tensor) % LANE_COUNT), (0, 0)))
            tensor = padded.reshape(-1, LANE_COUNT, tensor.shape[1]).transpose(0, 2, 1)
        parts.append(tensor.ravel())
    return np.concatenate(parts)


def pack_attention(
    gains: Block, query: Block, key: Block, value: Block, output: Block, group_count: int
) -> Block:
    groups = [matrix.reshape(group_count, -1, len(gains)) for matrix in (query, key, value)]
    return pack_tensors(gains, np.concatenate(groups, axis=1).reshape(-1, len(gains)), output)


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


def pack_blocks(reader: TensorReader, config: ModelConfig) -> Iterator[tuple[str, Block]]:
    """Yield the embedding, then each layer's attention, router and experts, then the head."""
    shape, hidden_size = config.shape, config.shape.hidden_size
    embedding = reader.read_tensor("model.embed_tokens.weight", shape.vocabulary_size, hidden_size)
    yield "embedding", embedding.ravel()
    for layer in range(shape.layer_count):
        prefix = f"model.layers.{layer}"
        attention = pack_attention(
            reader.read_tensor(f"{prefix}.input_layernorm.weight", hidden_size),
            reader.read_tensor(f"{prefix}.self_attn.q_proj.weight", shape.query_size, hidden_size),
            reader.read_tensor(f"{prefix}.self_attn.k_proj.weight", shape.kv_size, hidden_size),
            reader.read_tensor(f"{prefix}.self_attn.v_proj.weight", shape.kv_size, hidden_size),
            reader.read_tensor(f"{prefix}.self_attn.o_proj.weight", hidden_size, shape.query_size),
            shape.head_group_count,
        )
        yield get_attention_block_id(layer), attention
        gains = reader.read_tensor(f"{prefix}.post_attention_layernorm.weight", hidden_size)
        router, experts = _read_router_and_experts(reader, config, f"{prefix}.block_sparse_moe")
        yield get_router_block_id(layer), pack_tensors(gains, router)
        for expert, matrices in enumerate(experts):
            yield get_expert_block_id(layer, expert), pack_tensors(*matrices)
    is_tied = config.has_tied_embedding and "lm_head.weight" not in reader.unread_names
    head = embedding if is_tied else reader.read_tensor("lm_head.weight", shape.vocabulary_size, hidden_size)
    yield "head", pack_tensors(reader.read_tensor("model.norm.weight", hidden_size), head)
    if reader.unread_names:
        raise reader.create_error(
            min(reader.unread_names), "is not part of the model that config.json describes"
        )
