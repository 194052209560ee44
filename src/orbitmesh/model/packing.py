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
from orbitmesh.model.source_weights import read_embedding, read_head, read_layer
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


def pack_blocks(reader: TensorReader, config: ModelConfig) -> Iterator[tuple[str, Block]]:
    """Yield the embedding, then each layer's attention, router and experts, then the head."""
    embedding = read_embedding(reader, config)
    yield "embedding", embedding.ravel()
    for layer in range(config.shape.layer_count):
        weights = read_layer(reader, config, layer)
        projections = weights.query, weights.key, weights.value, weights.output
        attention = pack_attention(weights.attention_gains, *projections, config.shape.head_group_count)
        yield get_attention_block_id(layer), attention
        yield get_router_block_id(layer), pack_tensors(weights.router_gains, weights.router)
        for expert, matrices in enumerate(weights.experts):
            yield get_expert_block_id(layer, expert), pack_tensors(*matrices)
    yield "head", pack_tensors(*read_head(reader, config, embedding))
    if reader.unread_names:
        raise reader.create_error(
            min(reader.unread_names), "is not part of the model that config.json describes"
        )
