"""Decoding on one machine: the output that every stream must equal."""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np

from orbitmesh.errors import NumericRangeError, UsageError
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.kernels.arithmetic import Block, FixedArray, FloatArray, compile_kernel
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT, Kernels
from orbitmesh.model.kernels.operations import (
    Parameters,
    embed_tokens,
    run_attention,
    run_expert,
    run_head,
    run_router,
    write_rows,
)
from orbitmesh.model.kernels.simd import view_as_readonly
from orbitmesh.model.sampling import Sampler, needs_logits
from orbitmesh.model.sampling_options import GREEDY, SamplingOptions, TokenLogprobs

BATCHES_PER_CORE = 4


ReferenceRequest = tuple[Sequence[int], int, bool] | tuple[Sequence[int], int, bool, SamplingOptions]
"""The arguments of ReferenceDecoder.decode."""


class ReferenceReply(NamedTuple):
    token_ids: list[int]
    state_digests: list[str]
    logprobs: list[TokenLogprobs] | None = None
    prompt_logprobs: list[TokenLogprobs] | None = None
    """For each token of the prompt but the first."""


@compile_kernel
def _run_layers(
    parameters: Parameters,
    frequencies: FloatArray,
    weights: Block,
    offsets: FixedArray,
    rows: FloatArray,
    token_ids: FixedArray,
    position: int,
    unused_count: int,
) -> tuple[FixedArray, bool]:
    """Return the final states of token_ids[unused_count:], and False after an overflow.

    token_ids start at position, and rows [layer, position, row, group] must be valid before it.
    """
    model = parameters[0]
    # With Kernels' argument types (read-only inputs, no integer literals), no operation is compiled again.
    zero: Any = np.int64(0)
    slice_count = zero + EXPERT_SLICE_COUNT
    state, is_valid = embed_tokens(parameters, weights, token_ids)
    normalized = np.empty((len(state), model.hidden_size + 1), np.float32)
    gates = np.empty((len(state), model.expert_count), np.float32)
    input_state = view_as_readonly(state)
    expert_inputs, expert_gates = view_as_readonly(normalized), view_as_readonly(gates)
    for layer in range(len(rows)):
        index = 1 + layer * (2 + model.expert_count)
        # A row's sum is added after its input has been read, so state can be its own partial sum.
        block = weights[offsets[index] :]
        if layer == len(rows) - 1 and unused_count:
            write_rows(parameters, frequencies, block, input_state[:unused_count], position, rows[layer])
            position += unused_count
            state, normalized, gates = state[unused_count:], normalized[unused_count:], gates[unused_count:]
            input_state = view_as_readonly(state)
            expert_inputs, expert_gates = view_as_readonly(normalized), view_as_readonly(gates)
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
            zero,
        )
        is_valid &= run_router(parameters, weights[offsets[index + 1] :], input_state, normalized, gates)
        for expert in range(model.expert_count):
            if len(state) > 1 or gates[0, expert] > 0:
                block = weights[offsets[index + 2 + expert] :]
                is_valid &= run_expert(
                    parameters, block, expert_inputs, expert_gates, expert, zero, slice_count, state
                )
    return state, is_valid


@compile_kernel
def _decode_greedily(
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

    It holds no GIL for a whole reply, so threads use all cores.
    """
    zero: Any = np.int64(0)
    head, shard_count = weights[offsets[-2] :], zero + HEAD_SHARD_COUNT
    for length in range(prompt_length, len(token_ids)):
        input_ids = token_ids[position:length]
        state, is_valid = _run_layers(
            parameters, frequencies, weights, offsets, rows, input_ids, position, len(input_ids) - 1
        )
        for column in range(state.shape[1]):
            final_states[length - prompt_length, column] = state[-1, column]
        token_ids[length] = run_head(parameters, head, view_as_readonly(state), zero, shard_count)[1]
        if not is_valid or token_ids[length] < 0:
            return -1
        position = length
        if token_ids[length] in stop_ids:
            return length + 1
    return len(token_ids)


def validate_request(
    config: ModelConfig, prompt_token_ids: Sequence[int], max_tokens: int, options: SamplingOptions = GREEDY
) -> None:
    if options.temperature and options.seed is None:
        raise UsageError(f"temperature = {options.temperature} needs a seed; give that of the request")
    for token_id, _ in options.logit_bias:
        if not 0 <= token_id < config.shape.vocabulary_size:
            raise UsageError(f"logit_bias has {token_id}; use 0 to {config.shape.vocabulary_size - 1}")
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
        self._kernels = kernels = Kernels(checkpoint.config)
        catalog = checkpoint.catalog
        self._model = (kernels.parameters, kernels.frequencies, catalog.weights, catalog.offsets)
        self._rows = self._allocate_rows(0)
        self._cached_ids: list[int] = []

    def decode(
        self,
        prompt_token_ids: Sequence[int],
        max_tokens: int,
        ignore_eos: bool,
        options: SamplingOptions = GREEDY,
    ) -> ReferenceReply:
        """Unless ignore_eos is set, an EOS token ends the reply and is its last token."""
        config, prompt_length = self._checkpoint.config, len(prompt_token_ids)
        validate_request(config, prompt_token_ids, max_tokens, options)
        token_ids = np.array([*prompt_token_ids, *[0] * max_tokens], np.int64)
        cached_ids = [] if options.returns_prompt_logprobs else self._cached_ids
        position = 0
        for cached_id, token_id in zip(cached_ids, prompt_token_ids[:-1], strict=False):
            if cached_id != token_id:
                break
            position += 1
        rows = self._allocate_rows(len(token_ids))
        rows[:, :position] = self._rows[:, :position]
        stop_ids = np.array([] if ignore_eos else sorted(config.eos_token_ids), np.int64)
        if needs_logits(options):
            sampler = Sampler(config, self._checkpoint.tokenizer, options, prompt_length)
            reply = self._sample_reply(rows, token_ids, position, sampler, stop_ids)
        else:
            final_states = np.empty((max_tokens, config.shape.hidden_size), np.int64)
            length = _decode_greedily(
                *self._model, rows, token_ids, position, prompt_length, stop_ids, final_states
            )
            if length < 0:
                raise NumericRangeError("forward pass")
            reply_ids = token_ids[prompt_length:length].tolist()
            digests = [Kernels.get_state_digest(state[None]) for state in final_states[: len(reply_ids)]]
            reply = ReferenceReply(reply_ids, digests)
        if reply.token_ids:
            self._rows, self._cached_ids = rows, [*prompt_token_ids, *reply.token_ids[:-1]]
        return reply

    def _sample_reply(
        self, rows: FloatArray, token_ids: FixedArray, position: int, sampler: Sampler, stop_ids: FixedArray
    ) -> ReferenceReply:
        """Fill token_ids after the prompt. rows must be valid before position."""
        options, prompt_length = sampler.options, sampler.prompt_length
        unused_count = 0 if options.returns_prompt_logprobs else prompt_length - position - 1
        states = self._compute_states(rows, token_ids[position:prompt_length], position, unused_count)
        prompt_logprobs = None
        if options.returns_prompt_logprobs:
            prompt_logprobs = [
                sampler.compute_logprobs(self._compute_logits(state[None]), token_id)
                for state, token_id in zip(states[:-1], token_ids[1:prompt_length].tolist(), strict=True)
            ]
        reply = ReferenceReply([], [], None if options.top_logprob_count is None else [], prompt_logprobs)
        for length in range(prompt_length, len(token_ids)):
            if reply.token_ids:
                states = self._compute_states(rows, token_ids[length - 1 : length], length - 1, 0)
            token_id, logprobs = sampler.choose_token(self._compute_logits(states), token_ids[:length])
            token_ids[length] = token_id
            reply.token_ids.append(token_id)
            reply.state_digests.append(Kernels.get_state_digest(states))
            if reply.logprobs is not None and logprobs is not None:
                reply.logprobs.append(logprobs)
            if token_id in stop_ids:
                break
        return reply

    def _compute_states(
        self, rows: FloatArray, token_ids: FixedArray, position: int, unused_count: int
    ) -> FixedArray:
        states, is_valid = _run_layers(*self._model, rows, token_ids, position, unused_count)
        if not is_valid:
            raise NumericRangeError("forward pass")
        return states

    def _compute_logits(self, states: FixedArray) -> FloatArray:
        return self._kernels.compute_logits(self._checkpoint.get_block("head"), states, 0, HEAD_SHARD_COUNT)

    def _allocate_rows(self, capacity: int) -> FloatArray:
        layer_count = self._checkpoint.config.shape.layer_count
        rows = self._kernels.allocate_rows(layer_count * capacity)
        return rows.reshape(layer_count, capacity, *rows.shape[1:])


def decode_requests(checkpoint: Checkpoint, requests: Sequence[ReferenceRequest]) -> list[ReferenceReply]:
    """Decode on all usable cores, and return the replies in the order of requests."""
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
