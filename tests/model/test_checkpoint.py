"""Unsupported and damaged checkpoints give one-line errors, and blocks are verified."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import transformers
from safetensors.numpy import load_file, save_file

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import load_checkpoint


@pytest.fixture
def directory(tiny_model_directory, tmp_path):
    return shutil.copytree(tiny_model_directory, tmp_path / "model")


def update_config(directory, file_name="config.json", **values):
    path = directory / file_name
    path.write_text(json.dumps(json.loads(path.read_text()) | values))


def assert_rejected(model, expected_text):
    with pytest.raises(UsageError) as error:
        load_checkpoint(model)
    assert expected_text in str(error.value)
    assert "\n" not in str(error.value)


@pytest.mark.parametrize(
    ("values", "expected_text"),
    [
        ({"model_type": "llama"}, "model_type = 'llama'"),
        ({"hidden_act": "gelu"}, "hidden_act = 'gelu'"),
        ({"attention_bias": True}, "attention_bias = True"),
        ({"rope_scaling": {"type": "linear", "factor": 2}}, "rope_scaling.type = 'linear'"),
        ({"rope_parameters": {"partial_rotary_factor": 0.5}}, "partial_rotary_factor = 0.5"),
        ({"transformers_weights": "other.safetensors"}, "transformers_weights = "),
        ({"per_layer_config": {"1": {"rms_norm_eps": 0.1}}}, "per_layer_config = "),
        ({"is_causal": False}, "is_causal = False"),
        ({"repetition_penalty": 1.2}, "config.json: repetition_penalty = 1.2"),
        ({"rope_parameters": {"rope_type": "dynamic"}}, "rope_type = 'dynamic'"),
        ({"rope_parameters": {"rope_type": "yarn"}}, "factor = None"),
        ({"num_hidden_layers": 10**9}, "num_hidden_layers = 1000000000"),
        ({"quantization_config": {"bits": 4}}, "quantization_config = "),
        ({"num_experts_per_tok": 9}, "num_experts_per_tok = 9"),
        ({"num_key_value_heads": 5}, "num_key_value_heads = 5"),
        ({"head_dim": 3}, "head_dim = 3"),
        ({"hidden_size": 60}, "hidden_size = 60"),
        ({"vocab_size": 1000}, "vocab_size = 1000"),
        ({"intermediate_size": 64}, "has shape (32, 64)"),
        ({"num_hidden_layers": 5}, "model.layers.4.input_layernorm.weight is missing"),
        ({"num_hidden_layers": 3}, "is not part of the model"),
    ],
)
def test_unsupported_configuration(directory, values, expected_text):
    update_config(directory, **values)
    assert_rejected(directory, expected_text)


@pytest.mark.parametrize("name", ["config.json", "model.safetensors", "tokenizer.json"])
def test_truncated_or_missing_file(directory, name):
    (directory / name).write_bytes((directory / name).read_bytes()[:-20])
    assert_rejected(directory, name)
    (directory / name).unlink()
    assert_rejected(directory, name)


@pytest.mark.parametrize("name", ["tokenizer_config.json", "special_tokens_map.json", "chat_template.jinja"])
def test_damaged_tokenizer_file_is_named(directory, name):
    (directory / name).write_bytes(b"{\xff")
    assert_rejected(directory, f"{name} is unreadable")


@pytest.mark.parametrize(
    ("tensor", "expected_text"),
    [(np.full(64, np.nan, np.float32), "NaN"), (np.ones(64, np.int8), "dtype I8")],
)
def test_invalid_tensor(directory, tensor, expected_text):
    path = directory / "model.safetensors"
    save_file(load_file(path) | {"model.norm.weight": tensor}, path)
    assert_rejected(directory, expected_text)


def test_sliding_window_limits_the_context(directory):
    update_config(directory, sliding_window=100)
    assert load_checkpoint(directory).config.max_position_count == 100


def test_generation_config_overrides_the_eos_ids(directory):
    (directory / "generation_config.json").write_text('{"eos_token_id": [2, 7]}')
    assert load_checkpoint(directory).config.eos_token_ids == {2, 7}


@pytest.mark.parametrize(
    "values",
    [
        {"repetition_penalty": 1.1},
        {"no_repeat_ngram_size": 3},
        {"suppress_tokens": [5]},
        {"min_new_tokens": 4},
        {"num_beams": 2},
        {"stop_strings": ["end"]},
        {"forced_bos_token_id": 0},
    ],
)
def test_generation_setting_that_changes_greedy_output_is_named(directory, values):
    (directory / "generation_config.json").write_text(json.dumps(values))
    assert_rejected(directory, f"generation_config.json: {next(iter(values))} = ")


def test_neutral_and_sampling_generation_settings_are_accepted(directory, tiny_model):
    values = transformers.GenerationConfig._get_default_generation_params()
    (directory / "generation_config.json").write_text(json.dumps(values | {"do_sample": True, "top_p": 0.9}))
    assert load_checkpoint(directory).digest == tiny_model.digest


def test_adapter_is_named(directory):
    (directory / "adapter_config.json").write_text('{"peft_type": "LORA"}')
    assert_rejected(directory, "adapter_config.json")


@pytest.mark.parametrize(
    "values",
    [{"auto_map": {"AutoTokenizer": ["custom.Custom", None]}}, {"clean_up_tokenization_spaces": True}],
)
def test_unsupported_tokenizer_setting_is_named(directory, values):
    update_config(directory, "tokenizer_config.json", **values)
    assert_rejected(directory, f"tokenizer_config.json: {next(iter(values))} = ")


def test_added_token_without_an_embedding_is_accepted(directory, tiny_model):
    update_config(directory, "tokenizer_config.json", pad_token="[PAD]")
    assert load_checkpoint(directory).digest == tiny_model.digest


@pytest.mark.parametrize(
    "values",
    [
        {"rope_scaling": {"type": "default"}},
        {"rope_scaling": {"rope_type": "default", "factor": 1.0, "rope_theta": 77.0}},
        {"rope_scaling": {}, "rope_parameters": {"rope_theta": 55.0, "partial_rotary_factor": 1.0}},
        {"rope_scaling": {"type": "default"}, "rope_parameters": {"rope_theta": 55.0}, "rope_theta": 33.0},
    ],
)
def test_configuration_is_read_as_in_transformers(directory, values):
    update_config(directory, **values)
    config, expected = load_checkpoint(directory).config, transformers.AutoConfig.from_pretrained(directory)
    assert config.rope_theta == expected.rope_parameters["rope_theta"]


def write_shards(directory, shards):
    weight_map = {}
    for index, tensors in enumerate(shards):
        save_file(tensors, directory / f"model-{index}.safetensors")
        weight_map |= dict.fromkeys(tensors, f"model-{index}.safetensors")
    (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))


def test_single_file_wins_over_a_stale_index(directory, tiny_model):
    tensors = load_file(directory / "model.safetensors")
    write_shards(directory, [tensors | {"model.norm.weight": tensors["model.norm.weight"] + 1}])
    assert load_checkpoint(directory).digest == tiny_model.digest


def test_tensor_in_two_shards_is_named(directory):
    tensors = load_file(directory / "model.safetensors")
    write_shards(directory, [tensors, {"model.norm.weight": tensors["model.norm.weight"] + 1}])
    (directory / "model.safetensors").unlink()
    assert_rejected(directory, "model.norm.weight is stored twice")


def test_rotary_buffers_are_ignored(directory, tiny_model):
    path = directory / "model.safetensors"
    save_file(
        load_file(path) | {"model.layers.0.self_attn.rotary_emb.inv_freq": np.ones(1, np.float32)}, path
    )
    assert load_checkpoint(directory).digest == tiny_model.digest


def test_digest_depends_on_the_configuration_but_not_the_directory(directory, tiny_model):
    assert load_checkpoint(directory).digest == tiny_model.digest
    update_config(directory, rms_norm_eps=1e-3)
    assert load_checkpoint(directory).digest != tiny_model.digest


def test_missing_directory(tmp_path):
    assert_rejected(tmp_path / "absent", "is not a directory")


def test_concurrent_loads_share_one_cached_stand_in(monkeypatch, tmp_path, stand_in):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    with ThreadPoolExecutor(2) as executor:
        checkpoints = list(executor.map(load_checkpoint, [None, None]))
    assert {checkpoint.digest for checkpoint in checkpoints} == {stand_in.digest}
    assert checkpoints[0].directory.is_relative_to(tmp_path)


def test_load_block_verifies_the_data(tiny_model):
    block_id, catalog = "layer-2-expert-5", tiny_model.catalog
    data = tiny_model.get_block_data(block_id)
    block = catalog.load_block(block_id, data)
    assert block is tiny_model.get_block(block_id) and not block.flags.writeable
    assert catalog.get_size(block_id) == len(data)
    assert catalog.load_block(block_id, data[:-1] + bytes([data[-1] ^ 1])) is None
    assert catalog.load_block("layer-2-expert-4", data) is None
