"""The properties that make the stand-in a sensitive and realistic test model."""

import dataclasses

import numpy as np
import pytest

from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.checkpoint.stand_in import STAND_IN_VERSION, create_stand_in
from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.model.profile import measure_activations
from orbitmesh.model.reference import ReferenceDecoder, decode_requests
from orbitmesh.model.text.vocabulary import TOPIC_COUNT
from tests.support.models import ForwardPass, create_chat_prompt


def generate_turns(checkpoint, max_tokens):
    """Return (prompt, reply) for every topic."""
    prompts = [create_chat_prompt(checkpoint, topic) for topic in range(TOPIC_COUNT)]
    replies = decode_requests(checkpoint, [(prompt, max_tokens, True) for prompt in prompts])
    return [(prompt, reply.token_ids) for prompt, reply in zip(prompts, replies, strict=True)]


def measure_shares(checkpoint, token_ids):
    """Return each expert's share of the activations, [layer, expert]."""
    forward_pass = ForwardPass(checkpoint, len(token_ids))
    forward_pass.run_tokens(token_ids)
    return forward_pass.activation_counts / (2 * len(token_ids))


@pytest.fixture(scope="module")
def turns(stand_in):
    return generate_turns(stand_in, 600)


def test_output_of_this_version_is_the_same_on_every_host(stand_in):
    """After an intended change, increment STAND_IN_VERSION or ARITHMETIC_VERSION and update the values."""
    digest = ReferenceDecoder(stand_in).decode([1, 3, 500, 600], 50, True).state_digests[-1]
    actual = (STAND_IN_VERSION, stand_in.digest[:16], digest)
    assert actual == (2, "62cf4e3183d628fe", "8098d15406b09078175132a40853c313")


def test_seed_determines_the_weights(tiny_model, tmp_path):
    for seed in (0, 1):
        create_stand_in(tmp_path / str(seed), seed, layer_count=4)
    assert load_checkpoint(tmp_path / "0").digest == tiny_model.digest
    assert load_checkpoint(tmp_path / "1").digest != tiny_model.digest


def test_replies_do_not_loop(turns):
    for _, reply in turns:
        sequences = [tuple(reply[index : index + 8]) for index in range(len(reply) - 7)]
        assert len(set(sequences)) > 0.97 * len(sequences)


def test_eos_occurs_every_few_hundred_tokens(stand_in, turns):
    token_ids = [token_id for _, reply in turns for token_id in reply]
    eos_count = sum(token_id in stand_in.config.eos_token_ids for token_id in token_ids)
    assert len(token_ids) / 800 < eos_count < len(token_ids) / 100


def test_replies_reencode_to_the_same_ids_also_in_the_next_turn(stand_in, turns):
    tokenizer = stand_in.tokenizer
    for prompt, reply in turns:
        text = tokenizer.decode_tokens(reply)
        assert tokenizer.encode_text(text) == reply
        messages = [
            {"role": "user", "content": tokenizer.decode_tokens(prompt[2:-2])},
            {"role": "assistant", "content": text},
            {"role": "user", "content": "Continue."},
        ]
        assert tokenizer.encode_chat(messages, ignore_eos=True)[: len(prompt + reply)] == prompt + reply


@pytest.mark.parametrize("layer", [0, 15, 31])
def test_wrong_expert_changes_the_reply(stand_in, turns, layer):
    prompt, reply = turns[0]
    expert = measure_shares(stand_in, prompt + reply)[layer].argmax()
    blocks = {block_id: stand_in.get_block(block_id) for block_id in stand_in.catalog.block_ids}
    blocks[f"layer-{layer}-expert-{expert}"] = blocks[f"layer-{layer}-expert-{(expert + 1) % 8}"]
    damaged = dataclasses.replace(stand_in, catalog=BlockCatalog(blocks.items()))
    assert ReferenceDecoder(damaged).decode(prompt, 100, True).token_ids != reply[:100]


@pytest.mark.parametrize("layer", [0, 15, 31])
def test_one_wrong_kv_row_changes_every_later_state_and_the_reply(stand_in, turns, layer):
    prompt, reply = turns[0]
    states = []
    for source_position in (10, 11):
        forward_pass = ForwardPass(stand_in, len(prompt + reply))
        forward_pass.run_tokens(prompt)
        forward_pass.rows[layer][10] = forward_pass.rows[layer][source_position]
        states.append(forward_pass.run_tokens(reply[:-1]))
    assert (states[0] != states[1]).any(axis=1).all()
    token_ids = [
        forward_pass.kernels.run_head(stand_in.get_block("head"), state[None], 0, HEAD_SHARD_COUNT)[1]
        for state in states[1]
    ]
    assert token_ids != reply[1:]


def test_routing_is_uneven_and_depends_on_the_topic(stand_in, turns):
    shares = np.array([measure_shares(stand_in, prompt + reply) for prompt, reply in turns])
    assert 0.17 < shares.mean(axis=0).max(axis=1).mean() < 0.3
    first, second, other_topic = (
        measure_shares(stand_in, create_chat_prompt(stand_in, topic, 400, seed))
        for topic, seed in [(0, 1), (0, 2), (1, 3)]
    )
    assert np.abs(first - other_topic).sum() > 2 * np.abs(first - second).sum()


def test_hot_expert_gets_its_share_of_generated_tokens(tmp_path):
    create_stand_in(tmp_path, hot_expert_share=0.4)
    checkpoint = load_checkpoint(tmp_path)
    shares = [measure_shares(checkpoint, prompt + reply) for prompt, reply in generate_turns(checkpoint, 200)]
    highest_shares = np.mean(shares, axis=0).max(axis=1)
    assert highest_shares.mean() == pytest.approx(0.4, abs=0.02)
    assert highest_shares == pytest.approx(0.4, abs=0.05)


def test_activation_profile_predicts_generated_traffic(stand_in, turns):
    counts = measure_activations(stand_in)
    activation_counts = counts.diagonal(axis1=1, axis2=2)
    assert np.array_equal(counts.sum(axis=2), 2 * activation_counts)
    shares = np.mean([measure_shares(stand_in, prompt + reply) for prompt, reply in turns], axis=0)
    assert np.corrcoef(activation_counts.ravel(), shares.ravel())[0, 1] > 0.85
