"""Qwen2-MoE and Qwen3-MoE equal transformers, and each of their settings is honored or refused by name."""

import json
import shutil

import numpy as np
import pytest
import transformers
from safetensors.numpy import load_file, save_file
from transformers.modeling_rope_utils import ROPE_INIT_FUNCTIONS

from orbitmesh.model.checkpoint.loading import fetch_config_file, load_checkpoint
from orbitmesh.model.config import read_model_config
from orbitmesh.model.kernels.rope import compute_frequencies
from tests.model.test_checkpoint import assert_rejected, update_config
from tests.model.test_transformers import assert_equal_to_transformers
from tests.support.random_models import QWEN_MODELS, create_qwen_model, save_model

PROMPT = list(range(500, 560))
FLOAT32 = np.dtype(np.float32)


def copy_model(checkpoint, tmp_path, *removed_keys, **values):
    directory = shutil.copytree(checkpoint.directory, tmp_path / "model")
    (directory / "generation_config.json").unlink()
    config = json.loads((directory / "config.json").read_text())
    kept_values = {key: value for key, value in config.items() if key not in removed_keys}
    (directory / "config.json").write_text(json.dumps(kept_values | values))
    return directory


@pytest.mark.parametrize("name", QWEN_MODELS)
def test_tokens_and_logits_equal_transformers(load_model, name):
    assert_equal_to_transformers(load_model(name), [PROMPT], 30)


@pytest.mark.parametrize("name", QWEN_MODELS)
def test_fused_and_sharded_tensors_give_the_same_model(load_model, name, tmp_path):
    checkpoint = load_model(name)
    assert b".experts.1.up_proj.weight" in (checkpoint.directory / "model.safetensors").read_bytes()
    options = {"save_original_format": False, "max_shard_size": "1MB"}
    fused = load_checkpoint(save_model(create_qwen_model(name), tmp_path, checkpoint.directory, **options))
    assert ".experts.gate_up_proj" in (tmp_path / "model.safetensors.index.json").read_text()
    assert (fused.digest, fused.identity) == (checkpoint.digest, checkpoint.identity)


@pytest.mark.parametrize("name", ["qwen2", "qwen3-bias-yarn"])
def test_absent_keys_have_the_defaults_of_transformers(load_model, name, tmp_path):
    keys = ("rope_parameters", "norm_topk_prob", "qkv_bias", "eos_token_id", "sliding_window", "layer_types")
    checkpoint = load_checkpoint(copy_model(load_model(name), tmp_path, *keys))
    assert checkpoint.config.configured_eos_token_ids == set()
    assert_equal_to_transformers(checkpoint, [PROMPT], 5)


@pytest.mark.parametrize("name", ["qwen2", "qwen3-bias-yarn"])
def test_sliding_window_limits_the_context_only_if_it_is_used(load_model, name, tmp_path):
    directory = copy_model(load_model(name), tmp_path, "layer_types", sliding_window=70)
    assert load_checkpoint(directory).digest == load_model(name).digest
    update_config(directory, use_sliding_window=True)
    checkpoint = load_checkpoint(directory)
    assert checkpoint.config.max_position_count == 70
    assert_equal_to_transformers(checkpoint, [PROMPT], 70 - len(PROMPT))


@pytest.mark.parametrize(
    ("rope", "values"),
    [
        ({"type": "yarn", "original_max_position_embeddings": 32_768}, {}),
        ({"rope_type": "yarn"}, {}),
        ({"rope_type": "yarn", "truncate": False, "beta_fast": 16, "beta_slow": 2}, {}),
        ({"rope_type": "yarn", "attention_factor": 0.8, "beta_fast": 0}, {}),
        ({"rope_type": "yarn", "mscale": 1.0, "mscale_all_dim": 0.7}, {}),
        ({"rope_type": "yarn", "mscale": 0.7, "original_max_position_embeddings": 6}, {}),
        ({"type": "yarn", "original_max_position_embeddings": 64}, {"original_max_position_embeddings": 999}),
    ],
)
def test_yarn_equals_transformers(load_model, tmp_path, rope, values):
    values = values | {"rope_scaling": rope | {"factor": 4.0}, "rope_theta": 1e6, "head_dim": 128}
    directory = copy_model(load_model("qwen3"), tmp_path, "rope_parameters", **values)
    config, expected = (
        read_model_config(directory, "", FLOAT32),
        transformers.AutoConfig.from_pretrained(directory),
    )
    expected_frequencies, attention_factor = ROPE_INIT_FUNCTIONS["yarn"](expected)
    frequencies = compute_frequencies(config.rope_theta, 128, config.yarn)
    np.testing.assert_allclose(frequencies, expected_frequencies.numpy(), rtol=1e-6)
    assert config.attention_scale == pytest.approx(attention_factor**2 / 128**0.5)
    original_length = expected.rope_parameters["original_max_position_embeddings"]
    assert config.max_position_count == max(32_768, 4 * original_length)


@pytest.mark.parametrize(
    ("name", "values", "expected_text"),
    [
        ("qwen3", {"mlp_only_layers": [1]}, "mlp_only_layers = [1] must be empty"),
        ("qwen2", {"decoder_sparse_step": 2}, "decoder_sparse_step = 2 must be 1"),
        ("qwen2", {"num_experts": 0}, "num_experts = 0"),
        ("qwen2", {"num_experts_per_tok": 16}, "num_experts_per_tok = 16"),
        ("qwen3", {"moe_intermediate_size": 40}, "moe_intermediate_size = 40"),
        ("qwen2", {"shared_expert_intermediate_size": 0}, "shared_expert_intermediate_size = 0"),
        ("qwen2", {"shared_expert_intermediate_size": 10**6}, "shared_expert_intermediate_size = 1000000"),
        (
            "qwen2",
            {"shared_expert_intermediate_size": 80},
            "shared_expert.gate_proj.weight has shape (72, 48)",
        ),
        ("qwen2", {"layer_types": ["sliding_attention"] * 3}, "layer_types = "),
        ("qwen2", {"layer_types": ["linear_attention"] * 3}, "layer_types[0] = 'linear_attention'"),
        ("qwen2", {"use_sliding_window": True, "sliding_window": 0}, "sliding_window = 0"),
        ("qwen2", {"qkv_bias": False}, "k_proj.bias is not part of the model"),
        ("qwen3", {"attention_bias": True}, "q_proj.bias is missing"),
        ("qwen3", {"rope_scaling": {"type": "yarn", "factor": 0.5}}, "factor = 0.5"),
        ("qwen3", {"rope_scaling": {"type": "yarn", "factor": 2, "beta": 3}}, "rope_scaling.beta = 3"),
        ("qwen3", {"rope_scaling": {"rope_type": "longrope"}}, "rope_type = 'longrope'"),
        ("qwen3", {"hidden_act": "gelu"}, "hidden_act = 'gelu'"),
        ("qwen3", {"quantization_config": {"quant_method": "fp8"}}, "quantization_config = "),
        ("qwen3", {"model_type": "qwen3"}, "model_type = 'qwen3'"),
    ],
)
def test_unsupported_setting_is_named(load_model, tmp_path, name, values, expected_text):
    assert_rejected(copy_model(load_model(name), tmp_path, **values), expected_text)


@pytest.mark.parametrize("name", ["qwen2", "qwen3-bias-yarn"])
def test_digest_and_identity_cover_each_added_tensor_and_setting(load_model, name, tmp_path):
    directory = copy_model(load_model(name), tmp_path)
    checkpoints, tensors = [load_checkpoint(directory)], load_file(directory / "model.safetensors")
    for tensor_name, tensor in tensors.items():
        if "layers.1." in tensor_name and any(part in tensor_name for part in ("bias", "_norm", "shared")):
            save_file(tensors | {tensor_name: tensor + 1}, directory / "model.safetensors")
            checkpoints.append(load_checkpoint(directory))
    yarn = {"type": "yarn", "factor": 2}
    for values in (
        {"norm_topk_prob": True},
        {"rope_scaling": yarn},
        {"rope_scaling": yarn | {"beta_slow": 9}},
    ):
        update_config(directory, **values)
        checkpoints.append(load_checkpoint(directory))
    assert len({item.digest for item in checkpoints}) == len(checkpoints) >= 10
    assert len({item.identity for item in checkpoints}) == len(checkpoints)


@pytest.mark.parametrize("name", ["qwen2", "qwen3"])
def test_weight_estimate_is_close_to_the_real_size(load_model, name):
    checkpoint = load_model(name)
    estimate = fetch_config_file(checkpoint.directory).estimate_weight_bytes()
    assert estimate == pytest.approx(checkpoint.catalog.weights.nbytes, rel=0.005)
