"""transformers in float32 is the independent check of the kernels and the tokenizer."""

import os
import shutil
from random import Random

import numpy as np
import pytest
import torch
import transformers

from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.model.reference import ReferenceDecoder
from tests.support.models import ForwardPass, create_chat_prompt
from tests.support.random_models import YARN, create_random_model

MESSAGES = [
    {"role": "system", "content": "Be brief."},
    {"role": "user", "content": "用中文写一句关于卫星的话。🙂"},
]
SMALL_SHAPE = {
    "vocab_size": 32_003,
    "hidden_size": 48,
    "intermediate_size": 48,
    "num_hidden_layers": 3,
    "num_attention_heads": 6,
    "num_key_value_heads": 3,
    "num_local_experts": 20,
    "num_experts_per_tok": 5,
    "initializer_range": 0.2,
    "rope_parameters": {"rope_type": "default", "rope_theta": 500.0},
}
GRANITE_OPTIONS = {
    "embedding_multiplier": 1.5,
    "attention_multiplier": 0.2,
    "residual_multiplier": 0.7,
    "logits_scaling": 6.0,
    "tie_word_embeddings": True,
}


def assert_equal_to_transformers(checkpoint, prompts, max_tokens):
    """Compare the greedy tokens, the best logit of every head shard, and the digests of a split pass."""
    torch.set_num_threads(1)
    model = transformers.AutoModelForCausalLM.from_pretrained(checkpoint.directory, dtype=torch.float32)
    for prompt in prompts:
        reply = ReferenceDecoder(checkpoint).decode(prompt, max_tokens, True)
        token_ids = prompt + reply.token_ids[:-1]
        with torch.no_grad():
            expected_logits = model(torch.tensor([token_ids])).logits[0, len(prompt) - 1 :].numpy()
        assert reply.token_ids == expected_logits.argmax(axis=1).tolist()
        forward_pass = ForwardPass(checkpoint, len(token_ids), Random(1))
        states, kernels = forward_pass.run_tokens(token_ids), forward_pass.kernels
        for index, expected in enumerate(expected_logits):
            state = states[: len(prompt) + index]
            results = [
                kernels.run_head(checkpoint.get_block("head"), state, shard, shard + 1)
                for shard in range(HEAD_SHARD_COUNT)
            ]
            logits, best_ids = zip(*results, strict=True)
            np.testing.assert_allclose(logits, expected[list(best_ids)], atol=1e-3, rtol=0)
            assert kernels.get_state_digest(state) == reply.state_digests[index]


def assert_same_chat_tokens(checkpoint):
    tokenizer = transformers.AutoTokenizer.from_pretrained(checkpoint.directory)
    expected = tokenizer.apply_chat_template(MESSAGES, add_generation_prompt=True, return_dict=False)
    assert checkpoint.tokenizer.encode_chat(MESSAGES) == expected
    assert checkpoint.tokenizer.encode_text("Hello, world.\n") == tokenizer.encode("Hello, world.\n")


def test_stand_in(stand_in):
    assert_same_chat_tokens(stand_in)
    assert_equal_to_transformers(stand_in, [create_chat_prompt(stand_in, topic) for topic in range(3)], 100)


@pytest.mark.parametrize(
    ("config", "dtype"),
    [
        (transformers.MixtralConfig(**SMALL_SHAPE, head_dim=12), torch.float16),
        (transformers.GraniteMoeConfig(**SMALL_SHAPE, **GRANITE_OPTIONS), torch.bfloat16),
        (
            transformers.GraniteMoeConfig(
                **SMALL_SHAPE | {"rope_parameters": YARN}, **GRANITE_OPTIONS, attention_bias=True
            ),
            torch.float32,
        ),
    ],
    ids=["mixtral", "granitemoe", "granitemoe-bias-yarn"],
)
def test_sharded_checkpoint_written_by_transformers(config, dtype, tiny_model_directory, tmp_path):
    model = create_random_model(config, dtype)
    model.save_pretrained(tmp_path, max_shard_size="1MB")
    shutil.copy(tiny_model_directory / "tokenizer.json", tmp_path)
    checkpoint = load_checkpoint(tmp_path)
    assert_equal_to_transformers(checkpoint, [list(range(500, 540))], 30)

    fused_directory = tmp_path / "fused"
    model.save_pretrained(fused_directory, save_original_format=False)
    shutil.copy(tiny_model_directory / "tokenizer.json", fused_directory)
    assert b".experts.gate_up_proj" in (fused_directory / "model.safetensors").read_bytes()
    assert load_checkpoint(fused_directory).digest == checkpoint.digest


@pytest.mark.skipif("ORBITMESH_TEST_GRANITE" not in os.environ, reason="downloads 2.7 GB")
def test_published_granite():
    checkpoint = load_checkpoint("ibm-granite/granite-3.1-1b-a400m-instruct")
    assert_same_chat_tokens(checkpoint)
    assert_equal_to_transformers(checkpoint, [checkpoint.tokenizer.encode_chat(MESSAGES)], 30)
