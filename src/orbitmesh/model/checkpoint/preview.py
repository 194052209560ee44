"""The matrices with which a group knows a layer's experts before the attention step's sum is complete.

The router is linear up to RMSNorm's scalar, which changes no ranking. So its logits are the sum of a term
for the layer's input and a term for each head's output. The preview only decides on which experts a board
starts. The router itself still chooses them, so a preview that differs by rounding costs time and no bit.
It omits the output projection's bias, with the same effect.
"""

import numpy as np

from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.model.checkpoint.packing import convert_to_floats, unpack_matrix, unpack_output
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.kernels.arithmetic import FloatArray
from orbitmesh.model.steps import get_attention_block_id, get_router_block_id


def derive_previews(catalog: BlockCatalog, config: ModelConfig) -> FloatArray:
    """Return [layer, the input's columns then the heads' outputs, expert]."""
    shape, previews = config.shape, []
    for layer in range(shape.layer_count):
        router = convert_to_floats(catalog.get_block(get_router_block_id(layer)))
        gains, tiles = np.split(router, [shape.hidden_size])
        inputs = (unpack_matrix(tiles, shape.hidden_size)[: shape.expert_count] * gains).T
        output = unpack_output(catalog.get_block(get_attention_block_id(layer)), shape)
        output = convert_to_floats(output) * config.residual_scale
        # Each layer's matrix is a block that hosts exchange, so the sum needs an order that no CPU changes.
        heads = sum(map(np.outer, output, inputs))
        previews.append(np.concatenate([inputs, heads]))
    return np.array(previews, np.float32)
