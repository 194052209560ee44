"""The stand-in: a small, seeded Mixtral checkpoint with the routing behavior of a real one.

Its weights are random, except that the first dimensions of the hidden state have fixed meanings:

    CONSTANT   the same for all tokens; its router weights are the experts' biases
    FINAL      set for one word in FINAL_WORD_INTERVAL; the head answers it with EOS
    TOPICS     the token's topic, to which the first layer adds the mean of the context
    CONTENT    all other dimensions, which attention and the experts read and write
"""

import json
import math
from pathlib import Path
from random import Random

import numpy as np
import safetensors.numpy

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.packing import pack_attention, pack_tensors
from orbitmesh.model.checkpoint.stand_in_tokenizer import (
    BOS_TOKEN_ID,
    EOS_TOKEN_ID,
    FIRST_WORD_ID,
    VOCABULARY_SIZE,
    write_tokenizer,
)
from orbitmesh.model.config import ModelConfig, read_model_config
from orbitmesh.model.kernels.arithmetic import Block, FixedArray, FloatArray
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT, Kernels
from orbitmesh.model.text.vocabulary import (
    COMMON_WORD_COUNT,
    REPLY_WORD_COUNT,
    TOPIC_COUNT,
    draw_word_ranks,
    get_topic_ranks,
)

# Names the cached copy. Increment it when a change alters the files that a seed produces.
STAND_IN_VERSION = 2

HIDDEN_SIZE, HEAD_COUNT, HEAD_SIZE = 64, 16, 2
EXPERT_COUNT, TOP_K, EXPERT_SIZE = 8, 2, 32
CONSTANT, FINAL = 0, 1
TOPICS = slice(2, 2 + TOPIC_COUNT)
CONTENT = slice(TOPICS.stop, HIDDEN_SIZE)
CONTENT_SIZE = HIDDEN_SIZE - CONTENT.start
FINAL_WORD_INTERVAL = 251
CALIBRATION_LENGTH = 256


def create_stand_in(
    directory: Path | str, seed: int = 0, hot_expert_share: float | None = None, layer_count: int = 32
) -> None:
    """Write the checkpoint. One expert in each layer gets hot_expert_share of the activations, if given."""
    if seed < 0:
        raise UsageError(f"--seed {seed} is negative; use 0 or more")
    if hot_expert_share is not None and not 1 / EXPERT_COUNT <= hot_expert_share <= 1 / TOP_K:
        raise UsageError(
            f"--hot-expert-share {hot_expert_share} is out of range; use {1 / EXPERT_COUNT} to {1 / TOP_K}"
        )
    directory = Path(directory)
    directory.mkdir(parents=True, exist_ok=True)
    _write_config(directory, layer_count)
    write_tokenizer(directory)
    generator = np.random.default_rng(seed)
    embedding, head = _create_embedding_and_head(generator)
    layers = [_create_layer(generator, layer_count) for _ in range(layer_count)]
    _sharpen_attention(layers[0], layer_count)
    _add_topic_heads(layers[0])
    if hot_expert_share is not None:
        config = read_model_config(directory, directory.name, embedding.dtype)
        _calibrate_hot_experts(config, embedding, layers, hot_expert_share, Random(seed))
    tensors = {"model.embed_tokens": embedding, "model.norm": _create_gains(generator), "lm_head": head}
    for index, layer in enumerate(layers):
        tensors |= {f"model.layers.{index}.{name}": tensor for name, tensor in layer.items()}
    weights = {f"{name}.weight": tensor for name, tensor in tensors.items()}
    (directory / "model.safetensors").write_bytes(safetensors.numpy.save(weights, metadata={"format": "pt"}))


def _write_config(directory: Path, layer_count: int) -> None:
    config = {
        "architectures": ["MixtralForCausalLM"],
        "model_type": "mixtral",
        "dtype": "float32",
        "num_hidden_layers": layer_count,
        "num_local_experts": EXPERT_COUNT,
        "num_experts_per_tok": TOP_K,
        "num_attention_heads": HEAD_COUNT,
        "num_key_value_heads": HEAD_COUNT,
        "head_dim": HEAD_SIZE,
        "hidden_size": HIDDEN_SIZE,
        "intermediate_size": EXPERT_SIZE,
        "hidden_act": "silu",
        "vocab_size": VOCABULARY_SIZE,
        "max_position_embeddings": 32768,
        "rms_norm_eps": 1e-5,
        "rope_theta": 1e6,
        "sliding_window": None,
        "tie_word_embeddings": False,
        "bos_token_id": BOS_TOKEN_ID,
        "eos_token_id": EOS_TOKEN_ID,
    }
    (directory / "config.json").write_text(json.dumps(config, indent=2))


def _draw_values(generator: np.random.Generator, deviation: float, *shape: int) -> FloatArray:
    """Draw uniform values with mean 0. Unlike normal ones, they do not depend on the C math library."""
    return ((generator.random(shape) - 0.5) * (deviation * math.sqrt(12))).astype(np.float32)


def _create_gains(generator: np.random.Generator) -> FloatArray:
    return _draw_values(generator, 0.05, HIDDEN_SIZE) + np.float32(1)


def _create_input_matrix(generator: np.random.Generator, gain: float, output_size: int) -> FloatArray:
    matrix = np.zeros((output_size, HIDDEN_SIZE), np.float32)
    matrix[:, CONTENT] = _draw_values(generator, gain / math.sqrt(CONTENT_SIZE), output_size, CONTENT_SIZE)
    return matrix


def _create_output_matrix(generator: np.random.Generator, gain: float, input_size: int) -> FloatArray:
    matrix = np.zeros((HIDDEN_SIZE, input_size), np.float32)
    matrix[CONTENT] = _draw_values(generator, gain / math.sqrt(input_size), CONTENT_SIZE, input_size)
    return matrix


def _create_embedding_and_head(generator: np.random.Generator) -> tuple[FloatArray, FloatArray]:
    embedding = _create_input_matrix(generator, math.sqrt(CONTENT_SIZE), VOCABULARY_SIZE)
    embedding[:, CONSTANT] = 2.0
    # Every other token has the logit 0, far below the best of thousands of words.
    head = np.zeros_like(embedding)
    reply_words = slice(FIRST_WORD_ID, FIRST_WORD_ID + REPLY_WORD_COUNT)
    head[reply_words] = _create_input_matrix(generator, 1.0, REPLY_WORD_COUNT)
    head[FIRST_WORD_ID : FIRST_WORD_ID + COMMON_WORD_COUNT, CONSTANT] = 1.3
    for topic in range(TOPIC_COUNT):
        token_ids = FIRST_WORD_ID + np.array(get_topic_ranks(topic))
        embedding[token_ids, TOPICS.start + topic] = 1.0
        head[token_ids, TOPICS.start + topic] = 0.6
    embedding[FIRST_WORD_ID + COMMON_WORD_COUNT :: FINAL_WORD_INTERVAL, FINAL] = 2.0
    head[EOS_TOKEN_ID, FINAL] = 12.0
    return embedding, head


def _create_layer(generator: np.random.Generator, layer_count: int) -> dict[str, FloatArray]:
    attention_size, output_gain = HEAD_COUNT * HEAD_SIZE, 1 / math.sqrt(layer_count)
    router = _create_input_matrix(generator, 1.0, EXPERT_COUNT)
    router[:, CONSTANT] = _draw_values(generator, 0.25, EXPERT_COUNT)
    router[:, TOPICS] = _draw_values(generator, 0.2, EXPERT_COUNT, TOPIC_COUNT)
    layer = {
        "input_layernorm": _create_gains(generator),
        "self_attn.q_proj": _create_input_matrix(generator, 2.0, attention_size),
        "self_attn.k_proj": _create_input_matrix(generator, 2.0, attention_size),
        "self_attn.v_proj": _create_input_matrix(generator, 1.0, attention_size),
        "self_attn.o_proj": _create_output_matrix(generator, output_gain, attention_size),
        "post_attention_layernorm": _create_gains(generator),
        "block_sparse_moe.gate": router,
    }
    for expert in range(EXPERT_COUNT):
        prefix = f"block_sparse_moe.experts.{expert}"
        layer[f"{prefix}.w1"] = _create_input_matrix(generator, 1.0, EXPERT_SIZE)
        layer[f"{prefix}.w3"] = _create_input_matrix(generator, 1.0, EXPERT_SIZE)
        layer[f"{prefix}.w2"] = _create_output_matrix(generator, 2 * output_gain, EXPERT_SIZE)
    return layer


def _sharpen_attention(layer: dict[str, FloatArray], layer_count: int) -> None:
    """Make the output depend strongly on the position and context, which keeps replies out of loops.

    In every layer, this would also amplify rounding errors until tokens differ from transformers'.
    """
    layer["self_attn.q_proj"] *= 4
    layer["self_attn.o_proj"] *= 0.7 * math.sqrt(layer_count)


def _add_topic_heads(layer: dict[str, FloatArray]) -> None:
    """Make the first heads add the context's mean topic: a zero query weights all positions equally."""
    for name in ("q_proj", "v_proj"):
        layer[f"self_attn.{name}"][:TOPIC_COUNT] = 0
    layer["self_attn.o_proj"][:, :TOPIC_COUNT] = 0
    layer["self_attn.v_proj"][:TOPIC_COUNT, TOPICS] = np.eye(TOPIC_COUNT)
    layer["self_attn.o_proj"][TOPICS, :TOPIC_COUNT] = 5 * np.eye(TOPIC_COUNT)


def _calibrate_hot_experts(
    config: ModelConfig,
    embedding: FloatArray,
    layers: list[dict[str, FloatArray]],
    share: float,
    random: Random,
) -> None:
    """Set one expert's bias in each layer, while running one prompt per topic through the layers."""
    kernels = Kernels(config)
    ranks = [
        rank for topic in range(TOPIC_COUNT) for rank in draw_word_ranks(topic, CALIBRATION_LENGTH, random)
    ]
    state = kernels.embed_tokens(embedding.ravel(), [FIRST_WORD_ID + rank for rank in ranks])
    rows = kernels.allocate_rows(CALIBRATION_LENGTH)
    for layer in layers:
        query, key, value, output = (layer[f"self_attn.{name}_proj"] for name in "qkvo")
        attention = pack_attention(layer["input_layernorm"], query, key, value, output, HEAD_COUNT)
        for prompt_state in np.split(state, TOPIC_COUNT):
            prompt_state += kernels.run_attention(attention, prompt_state, 0, rows, 0, HEAD_COUNT)
        router = _bisect_bias(kernels, layer, state, random.randrange(EXPERT_COUNT), share)
        normalized, gates = kernels.run_router(router, state)
        for expert in range(EXPERT_COUNT):
            block = pack_tensors(
                *(layer[f"block_sparse_moe.experts.{expert}.w{index}"] for index in (1, 3, 2))
            )
            kernels.run_expert(block, normalized, gates, expert, 0, EXPERT_SLICE_COUNT, state)


def _bisect_bias(
    kernels: Kernels, layer: dict[str, FloatArray], state: FixedArray, expert: int, share: float
) -> Block:
    """Set the expert's bias so that it gets share of the activations, and return the router's block."""
    lower, upper = -8.0, 8.0
    for _ in range(12):
        bias = layer["block_sparse_moe.gate"][expert, CONSTANT] = (lower + upper) / 2
        router = pack_tensors(layer["post_attention_layernorm"], layer["block_sparse_moe.gate"])
        activation_count = np.count_nonzero(kernels.run_router(router, state)[1][:, expert])
        lower, upper = (bias, upper) if activation_count < share * TOP_K * len(state) else (lower, bias)
    return router
