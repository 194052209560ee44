"""Conversion of Hugging Face tensors to the flat blocks that the kernels read.

A matrix is stored in tiles of 16 output columns: [tile, input, column], with zeros as padding.

    embedding   one row per token, not tiled
    attention   norm gains; per head group its query, key and value columns; output projection; then,
                where the model has them: output bias; those columns' biases; query and key heads' norm gains
    router      norm gains; one column per expert
    expert      gate, up and down projections. A shared expert is several, with equal router columns
    head        norm gains; one column per token
    quarter     for each expert, a quarter of its gate and up columns and of its down rows, not tiled
"""

from collections.abc import Callable, Iterator

import ml_dtypes
import numpy as np

from orbitmesh.model.checkpoint.source_weights import LayerWeights, read_embedding, read_head, read_layer
from orbitmesh.model.checkpoint.tensors import TensorReader
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.kernels.arithmetic import Block
from orbitmesh.model.kernels.simd import LANE_COUNT
from orbitmesh.model.steps import (
    QUARTER_COUNT,
    get_attention_block_id,
    get_expert_block_id,
    get_quarter_block_id,
    get_router_block_id,
)
from orbitmesh.scenario.costs import ModelShape


def pack_tensors(*tensors: Block) -> Block:
    """Concatenate vectors as they are, and matrices [output, input] in tiles."""
    parts = []
    for tensor in tensors:
        if tensor.ndim == 2:
            padded = np.pad(tensor, ((0, -len(tensor) % LANE_COUNT), (0, 0)))
            tensor = padded.reshape(-1, LANE_COUNT, tensor.shape[1]).transpose(0, 2, 1)
        parts.append(tensor.ravel())
    return np.concatenate(parts)


def unpack_matrix(tiles: Block, input_count: int) -> Block:
    """Return the matrix [output, input] that pack_tensors made tiles of, with its padding."""
    return tiles.reshape(-1, input_count, LANE_COUNT).transpose(0, 2, 1).reshape(-1, input_count)


def convert_to_floats(block: Block) -> Block:
    return block.view(ml_dtypes.bfloat16).astype(np.float32) if block.dtype == np.uint16 else block


def pack_quarters(get_block: Callable[[str], Block], shape: ModelShape) -> Iterator[tuple[str, Block]]:
    """Yield each layer's quarters, which have the weights that those slices of its experts read."""
    for layer in range(shape.layer_count):
        matrices = []
        for expert in range(shape.expert_count):
            gate, up, down = np.split(get_block(get_expert_block_id(layer, expert)), 3)
            matrices += [unpack_matrix(tiles, shape.hidden_size) for tiles in (gate, up)]
            matrices.append(unpack_matrix(down, shape.expert_size).T)
        for quarter, weights in enumerate(np.split(np.array(matrices), QUARTER_COUNT, axis=1)):
            yield get_quarter_block_id(layer, quarter), weights.ravel()


def pack_attention(
    gains: Block, query: Block, key: Block, value: Block, output: Block, group_count: int
) -> Block:
    groups = [matrix.reshape(group_count, -1, len(gains)) for matrix in (query, key, value)]
    return pack_tensors(gains, np.concatenate(groups, axis=1).reshape(-1, len(gains)), output)


def unpack_output(attention: Block, shape: ModelShape) -> Block:
    """Return the output projection of an attention block."""
    column_count = shape.query_size + 2 * shape.kv_size
    tiles = attention[shape.hidden_size * (1 + column_count + -column_count % LANE_COUNT) :]
    return unpack_matrix(tiles[: shape.hidden_size * shape.query_size], shape.query_size)


def pack_blocks(reader: TensorReader, config: ModelConfig) -> Iterator[tuple[str, Block]]:
    """Yield the embedding, then each layer's attention, router and experts, then the head."""
    embedding = read_embedding(reader, config)
    yield "embedding", embedding.ravel()
    for layer in range(config.shape.layer_count):
        weights = read_layer(reader, config, layer)
        projections = weights.query, weights.key, weights.value, weights.output
        attention = pack_attention(weights.attention_gains, *projections, config.shape.head_group_count)
        yield get_attention_block_id(layer), pack_tensors(attention, *_list_vectors(weights, config.shape))
        router, experts = _merge_shared_expert(weights, config.shape)
        yield get_router_block_id(layer), pack_tensors(weights.router_gains, router)
        for expert, matrices in enumerate(experts):
            yield get_expert_block_id(layer, expert), pack_tensors(*matrices)
    yield "head", pack_tensors(*read_head(reader, config, embedding))
    if reader.unread_names:
        raise reader.create_error(
            min(reader.unread_names), "is not part of the model that config.json describes"
        )


def _list_vectors(weights: LayerWeights, shape: ModelShape) -> list[Block]:
    """Return the optional vectors of an attention block, each padded to whole tiles."""
    groups = [bias.reshape(shape.head_group_count, -1) for bias in weights.input_biases]
    vectors = [
        np.concatenate(parts, axis=-1).ravel()
        for parts in (weights.output_biases, groups, weights.head_gains)
        if parts
    ]
    return [np.pad(vector, (0, -len(vector) % LANE_COUNT)) for vector in vectors]


def _merge_shared_expert(weights: LayerWeights, shape: ModelShape) -> tuple[Block, list[list[Block]]]:
    """Return the router's matrix and the experts, with the shared expert cut into experts of the same size.

    An expert's output is a sum over its intermediate columns, to which the padding's zeros add nothing.
    """
    if not weights.shared_expert:
        return weights.router, weights.experts
    gate, up, down, router_row = weights.shared_expert
    count = shape.shared_expert_count
    padding = ((0, count * shape.expert_size - len(gate)), (0, 0))
    gates, ups, downs = (np.split(np.pad(matrix, padding), count) for matrix in (gate, up, down.T))
    parts = [[gates[index], ups[index], downs[index].T] for index in range(count)]
    return np.concatenate([weights.router, *[router_row] * count]), weights.experts + parts
