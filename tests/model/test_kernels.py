"""The kernels give the same bits for any batch, split and order."""

from random import Random

import numba
import numpy as np
import pytest

from orbitmesh.model.checkpoint.packing import pack_tensors
from orbitmesh.model.kernels.arithmetic import compute_cosine_and_sine, compute_exp
from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT, Kernels
from orbitmesh.model.kernels.simd import LANE_COUNT, load_vector, store_vector
from orbitmesh.model.reference import ReferenceDecoder
from tests.support.models import ForwardPass, create_chat_prompt, split_range
from tests.support.random_models import QWEN_MODELS


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("name", ["stand-in", *QWEN_MODELS])
def test_random_chunks_groups_slices_and_shards_equal_the_reference(stand_in, load_model, name, seed):
    random, checkpoint = Random(seed), stand_in if name == "stand-in" else load_model(name)
    prompt = create_chat_prompt(checkpoint, seed)
    reply = ReferenceDecoder(checkpoint).decode(prompt, 20, True)
    token_ids = prompt + reply.token_ids[:-1]
    forward_pass = ForwardPass(checkpoint, len(token_ids), random)
    states = np.concatenate(
        [forward_pass.run_tokens(token_ids[first:end]) for first, end in split_range(len(token_ids), random)]
    )
    for index, (token_id, digest) in enumerate(zip(*reply[:2], strict=True)):
        state = states[: len(prompt) + index]
        candidates = [
            forward_pass.kernels.run_head(checkpoint.get_block("head"), state, *shards)
            for shards in split_range(HEAD_SHARD_COUNT, random)
        ]
        assert max(candidates, key=lambda candidate: candidate[0])[1] == token_id
        assert forward_pass.kernels.get_state_digest(state) == digest


def test_attention_reads_and_writes_only_its_groups(tiny_model):
    kernels, block = Kernels(tiny_model.config), tiny_model.get_block("layer-1-attention")
    state = kernels.embed_tokens(tiny_model.get_block("embedding"), range(300, 310))
    all_rows, rows = kernels.allocate_rows(10), np.full_like(kernels.allocate_rows(10), np.nan)
    kernels.run_attention(block, state, 0, all_rows, 0, 16)
    partial = kernels.run_attention(block, state, 0, rows, 3, 8)
    assert np.array_equal(rows[:, :, 3:8], all_rows[:, :, 3:8])
    assert np.isnan(rows[:, :, :3]).all() and np.isnan(rows[:, :, 8:]).all()
    assert np.array_equal(partial, kernels.run_attention(block, state, 0, all_rows, 3, 8))


def test_read_only_unaligned_inputs_give_the_same_result(tiny_model):
    def copy_unaligned(array):
        return np.frombuffer(b"\0" + array.tobytes(), array.dtype, offset=1).reshape(array.shape)

    kernels = Kernels(tiny_model.config)
    state = kernels.embed_tokens(tiny_model.get_block("embedding"), range(300, 320))
    results = []
    for convert in (np.copy, copy_unaligned):
        rows = kernels.allocate_rows(len(state))
        partial = kernels.run_attention(
            tiny_model.get_block("layer-0-attention"), convert(state), 0, rows, 0, 8
        )
        normalized, gates = kernels.run_router(tiny_model.get_block("layer-0-router"), convert(state))
        block = tiny_model.get_block("layer-0-expert-1")
        kernels.run_expert(block, convert(normalized), convert(gates), 1, 0, 4, partial)
        results.append(
            (partial.tolist(), kernels.run_head(tiny_model.get_block("head"), convert(state), 0, 32))
        )
    assert results[0] == results[1]


@pytest.mark.parametrize("weight_scale", [0, 1, 1e6])
def test_router_chooses_exactly_top_k_for_tied_and_extreme_logits(tiny_model, weight_scale):
    kernels = Kernels(tiny_model.config)
    matrix = np.random.default_rng(0).normal(0, weight_scale, (8, 64)).astype(np.float32)
    state = kernels.embed_tokens(tiny_model.get_block("embedding"), range(300, 400))
    _, gates = kernels.run_router(pack_tensors(np.ones(64, np.float32), matrix), state)
    assert (np.count_nonzero(gates > 0, axis=1) == 2).all()
    assert gates.sum(axis=1) == pytest.approx(1)


def test_head_tie_goes_to_the_lowest_id(tiny_model):
    kernels = Kernels(tiny_model.config)
    block = pack_tensors(np.ones(64, np.float32), np.ones((32_000, 64), np.float32))
    state = kernels.embed_tokens(tiny_model.get_block("embedding"), [300])
    assert kernels.run_head(block, state, 0, 32)[1] == 0
    assert kernels.run_head(block, state, 16, 32)[1] == 16_000


def test_out_of_range_arguments_raise(tiny_model):
    kernels, get_block = Kernels(tiny_model.config), tiny_model.get_block
    state = kernels.embed_tokens(get_block("embedding"), [300, 301])
    normalized, gates = kernels.run_router(get_block("layer-0-router"), state)
    with pytest.raises(ValueError, match="vocabulary"):
        kernels.embed_tokens(get_block("embedding"), [32_000])
    with pytest.raises(ValueError, match="capacity"):
        kernels.run_attention(get_block("layer-0-attention"), state, 3, kernels.allocate_rows(4), 0, 16)
    with pytest.raises(ValueError, match="end_group"):
        kernels.run_attention(get_block("layer-0-attention"), state, 0, kernels.allocate_rows(4), 0, 17)
    with pytest.raises(ValueError, match="shapes"):
        kernels.run_expert(get_block("layer-0-expert-0"), normalized, gates, 0, 0, 4, state[:1])
    with pytest.raises(ValueError, match="end_shard"):
        kernels.run_head(get_block("head"), state, 0, 33)


@numba.njit
def evaluate_functions(values):
    exponentials = np.empty_like(values)
    for index in range(0, len(values), LANE_COUNT):
        store_vector(exponentials, index, compute_exp(load_vector(values, index)))
    return exponentials, [compute_cosine_and_sine(abs(value) * 2000.0) for value in values]


def test_exp_cosine_and_sine_have_float32_accuracy():
    values = np.linspace(-60, 60, 1000 * LANE_COUNT, dtype=np.float32)
    exponentials, rotations = evaluate_functions(values)
    angles = np.abs(values.astype(np.float64)) * 2000
    np.testing.assert_allclose(exponentials, np.exp(values.astype(np.float64)), rtol=2e-7)
    np.testing.assert_allclose(
        rotations, np.stack([np.cos(angles), np.sin(angles)], axis=1), atol=6e-8, rtol=0
    )
