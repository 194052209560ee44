"""Greedy decoding on one machine: the output that every stream must equal."""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np

from orbitmesh.errors import NumericRangeError, UsageError
from orbitmesh.model.arithmetic import Block, FixedArray, FloatArray, compile_kernel
from orbitmesh.model.checkpoint import Checkpoint
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.kernels import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT, Kernels
from orbitmesh.model.operations import (
    Parameters,
    embed_tokens,
    run_attention,
    run_expert,
    run_head,
    run_router,
)
from orbitmesh.model.simd import view_as_readonly

BATCHES_PER_CORE = 4


class ReferenceReply(NamedTuple):
    token_ids: list[int]
    state_digests: list[str]


@compile_kernel
def _generate_tokens(
    parameters: Parameters,
    frequencies: FloatArray,
    weights: Block,
    offsets: FixedArray,
    rows: FloatArray,
    token_ids: FixedArray,
    position: int,
    prompt_length: int,
    stop_ids: FixedArray,
    final_states: FixedArray,
) -> int:
    """Fill token_ids after the prompt and final_states, and return the length, or -1 on an overflow.

    rows [layer, position, row, group] must be valid before position.
    """
    model = parameters[0]
    # With Kernels' argument types (read-only inputs, no integer literals), no operation is compiled again.
    zero: Any = np.int64(0)
    slice_count, shard_count = zero + EXPERT_SLICE_COUNT, zero + HEAD_SHARD_COUNT
    for length in range(prompt_length, len(token_ids)):
        state, is_valid = embed_tokens(parameters, weights, token_ids[position:length])
        normalized = np.empty((len(state), model.hidden_size + 1), np.float32)
        gates = np.empty((len(state), model.expert_count), np.float32)
        input_state = view_as_readonly(state)
        expert_inputs, expert_gates = view_as_readonly(normalized), view_as_readonly(gates)
        for layer in range(len(rows)):
            index = 1 + layer * (2 + model.expert_count)
            # A row's sum is added after its input has been read, so state can be its own partial sum.
            block = weights[offsets[index] :]
            is_valid &= run_attention(
                parameters,
                frequencies,
                block,
                input_state,
                position,
                rows[layer],
                zero,
                model.group_count,
                state,
            )
            is_valid &= run_router(parameters, weights[offsets[index + 1] :], input_state, normalized, gates)
            for expert in range(model.expert_count):
                if len(state) > 1 or gates[0, expert] > 0:
                    block = weights[offsets[index + 2 + expert] :]
                    is_valid &= run_expert(
                        parameters, block, expert_inputs, expert_gates, expert, zero, slice_count, state
                    )
        for column in range(model.hidden_size):
            final_states[length - prompt_length, column] = state[-1, column]
        token_ids[length] = run_head(parameters, weights[offsets[-2] :], input_state, zero, shard_count)[1]
        if not is_valid or token_ids[length] < 0:
            return -1
        position = length
        if token_ids[length] in stop_ids:
            return length + 1
    return len(token_ids)


def validate_request(config: ModelConfig, prompt_token_ids: Sequence[int], max_tokens: int) -> None:
    if not prompt_token_ids:
        raise UsageError("prompt_token_ids is empty; give at least one token id")
    for token_id in (min(prompt_token_ids), max(prompt_token_ids)):
        if not 0 <= token_id < config.shape.vocabulary_size:
            raise UsageError(f"prompt_token_ids has {token_id}; use 0 to {config.shape.vocabulary_size - 1}")
    if not 0 <= max_tokens <= config.max_position_count - len(prompt_token_ids):
        raise UsageError(
            f"max_tokens = {max_tokens} is out of range; it must be 0 or more, and with the prompt's "
            f"{len(prompt_token_ids)} tokens at most {config.max_position_count}"
        )


class ReferenceDecoder:
    """Decodes one request at a time, and reuses the KV rows of the prefix shared with the previous one."""

    def __init__(self, checkpoint: Checkpoint) -> None:
        self._checkpoint = checkpoint
        self._kernels = Kernels(checkpoint.config)
        self._rows = self._allocate_rows(0)
        self._cached_ids: list[int] = []

    def decode(self, prompt_token_ids: Sequence[int], max_tokens: int, ignore_eos: bool) -> ReferenceReply:
        """Unless ignore_eos is set, an EOS token ends the reply and is its last token."""
        config, catalog = self._checkpoint.config, self._checkpoint.catalog
        validate_request(config, prompt_token_ids, max_tokens)
        if max_tokens == 0:
            return ReferenceReply([], [])
        token_ids = np.array([*prompt_token_ids, *[0] * max_tokens], np.int64)
        position = 0
        for cached_id, token_id in zip(self._cached_ids, prompt_token_ids[:-1], strict=False):
            if cached_id != token_id:
                break
            position += 1
        rows = self._allocate_rows(len(token_ids))
        rows[:, :position] = self._rows[:, :position]
        final_states = np.empty((max_tokens, config.shape.hidden_size), np.int64)
        length = _generate_tokens(
            self._kernels.parameters,
            self._kernels.frequencies,
            catalog.weights,
            catalog.offsets,
            rows,
            token_ids,
            position,
            len(prompt_token_ids),
            np.array([] if ignore_eos else sorted(config.eos_token_ids), np.int64),
            final_states,
        )
        if length < 0:
            raise NumericRangeError("forward pass")
        self._rows, self._cached_ids = rows, token_ids[: length - 1].tolist()
        reply_ids = token_ids[len(prompt_token_ids) : length].tolist()
        digests = [Kernels.get_state_digest(final_states[: index + 1]) for index in range(len(reply_ids))]
        return ReferenceReply(reply_ids, digests)

    def _allocate_rows(self, capacity: int) -> FloatArray:
        layer_count = self._checkpoint.config.shape.layer_count
        rows = self._kernels.allocate_rows(layer_count * capacity)
        return rows.reshape(layer_count, capacity, *rows.shape[1:])


def decode_requests(
    checkpoint: Checkpoint, requests: Sequence[tuple[Sequence[int], int, bool]]
) -> list[ReferenceReply]:
    """Decode (prompt_token_ids, max_tokens, ignore_eos) tuples on all usable cores, keeping their order."""
    core_count = len(os.sched_getaffinity(0))
    # Sorting makes the turns of a conversation consecutive, so that they share KV rows.
    order = sorted(range(len(requests)), key=lambda index: list(requests[index][0]))
    batch_size = max(1, len(order) // (core_count * BATCHES_PER_CORE))

    def decode_batch(start: int) -> dict[int, ReferenceReply]:
        decoder = ReferenceDecoder(checkpoint)
        return {index: decoder.decode(*requests[index]) for index in order[start : start + batch_size]}

    replies: dict[int, ReferenceReply] = {}
    with ThreadPoolExecutor(core_count) as executor:
        for batch in executor.map(decode_batch, range(0, len(order), batch_size)):
            replies |= batch
    return [replies[index] for index in range(len(requests))]
