"""Expert activation counts for the first placement, before there is any traffic."""

from contextlib import suppress
from pathlib import Path
from random import Random

import numpy as np
from numpy.typing import NDArray

from orbitmesh.errors import NumericRangeError
from orbitmesh.model.checkpoint.loading import (
    LARGE_MODEL_BYTES,
    Checkpoint,
    fetch_config_file,
    load_checkpoint,
)
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT, Kernels
from orbitmesh.model.steps import get_attention_block_id, get_expert_block_id, get_router_block_id
from orbitmesh.model.text.vocabulary import TOPIC_COUNT, create_prompt
from orbitmesh.scenario.costs import ModelShape

CALIBRATION_TEXT = (
    "The ship left port on Tuesday with 240 containers, and the captain asked how long the storm would last. "
    "Could you explain why the pump at the mine keeps overheating? First check the filter, then measure the "
    "pressure, and write a short report for the engineer."
)
TOPIC_PROMPT_LENGTH = 128
# Prompts are added until their tokens times the model's weights reach this, which bounds the run time.
WEIGHT_BUDGET = 10**10


def profile_model(model: str | None) -> tuple[ModelShape, NDArray[np.int64]]:
    """Return the shape, and activation counts that are all zero unless the weights are small and local."""
    if model is not None:
        file = fetch_config_file(model)
        if file.estimate_weight_bytes() >= LARGE_MODEL_BYTES or not any(Path(model).glob("*.safetensors")):
            shape = file.create_shape()
            return shape, np.zeros((shape.layer_count, shape.expert_count, shape.expert_count), np.int64)
    checkpoint = load_checkpoint(model)
    return checkpoint.config.shape, measure_activations(checkpoint)


def measure_activations(checkpoint: Checkpoint) -> NDArray[np.int64]:
    """Return [layer, expert, expert]: the tokens that chose both experts. The diagonal counts activations."""
    shape, kernels = checkpoint.config.shape, Kernels(checkpoint.config)
    random = Random(0)
    texts = [
        CALIBRATION_TEXT,
        *(create_prompt(topic, TOPIC_PROMPT_LENGTH, random) for topic in range(TOPIC_COUNT)),
    ]
    counts = np.zeros((shape.layer_count, shape.expert_count, shape.expert_count), np.int64)
    token_count = 0
    for text in texts:
        token_ids = checkpoint.tokenizer.encode_text(text)
        with suppress(NumericRangeError):  # An overflow on this text must not prevent serving others.
            state = kernels.embed_tokens(checkpoint.get_block("embedding"), token_ids)
            rows = kernels.allocate_rows(len(state))
            for layer in range(shape.layer_count):
                attention = checkpoint.get_block(get_attention_block_id(layer))
                state += kernels.run_attention(attention, state, 0, rows, 0, shape.head_group_count)
                router = checkpoint.get_block(get_router_block_id(layer))
                normalized, gates = kernels.run_router(router, state)
                for expert in range(shape.expert_count):
                    block = checkpoint.get_block(get_expert_block_id(layer, expert))
                    kernels.run_expert(block, normalized, gates, expert, 0, EXPERT_SLICE_COUNT, state)
                chosen = (gates > 0).astype(np.int64)
                counts[layer] += chosen.T @ chosen
        token_count += len(token_ids)
        if token_count * checkpoint.catalog.weights.size >= WEIGHT_BUDGET:
            break
    return counts
