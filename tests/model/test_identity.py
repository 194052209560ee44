"""The identity by which saved streams name their model never changes between releases."""

import json
import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from orbitmesh.model.checkpoint import loading as checkpoint
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.model.sampling_options import SamplingOptions
from tests.support.released_streams import MODEL_DIRECTORY


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(MODEL_DIRECTORY, tmp_path / "model")


def update_json(path, **values):
    path.write_text(json.dumps(json.loads(path.read_text()) | values))


def test_identity_equals_the_digests_that_release_0_1_0_saved():
    identity = load_checkpoint(MODEL_DIRECTORY).identity
    assert (identity.weights_digest[:16], identity.tokenizer_digest[:16]) == (
        "0fc76223191f4b6f",
        "b34da8a050a06cac",
    )


def test_stand_in_keeps_the_identity_of_release_0_1_0(stand_in):
    """Other weights would make every saved stream of the default model a 410."""
    identity = stand_in.identity
    assert (identity.weights_digest[:16], identity.tokenizer_digest[:16]) == (
        "713b4382293e830e",
        "73aec2af0afff203",
    )


def test_tokenizer_digest_without_a_chat_template_equals_that_of_release_0_1_0(
    tiny_model_directory, tmp_path
):
    ignore = shutil.ignore_patterns("tokenizer_config.json")
    directory = shutil.copytree(tiny_model_directory, tmp_path / "model", ignore=ignore)
    assert load_checkpoint(directory).identity.tokenizer_digest[:16] == "77544c75cabcc2c9"


def test_identity_of_a_granite_model_equals_that_of_release_0_1_0(directory):
    """This variant also has float32 tensors, a tied embedding and grouped heads."""
    tensors = {
        name: value.astype(np.float32) for name, value in load_file(directory / "model.safetensors").items()
    }
    del tensors["lm_head.weight"]
    for layer in range(2):
        prefix = f"model.layers.{layer}.block_sparse_moe"
        gate, up, down = (
            np.stack([tensors.pop(f"{prefix}.experts.{expert}.{name}.weight") for expert in range(4)])
            for name in ("w1", "w3", "w2")
        )
        tensors[f"{prefix}.input_linear.weight"] = np.concatenate([gate, up], axis=1)
        tensors[f"{prefix}.output_linear.weight"] = down
        tensors[f"{prefix}.router.layer.weight"] = tensors.pop(f"{prefix}.gate.weight")
        for name in (f"model.layers.{layer}.self_attn.{letter}_proj.weight" for letter in "kv"):
            tensors[name] = tensors[name][:16]
    save_file(tensors, directory / "model.safetensors")
    settings = {"num_attention_heads": 4, "tie_word_embeddings": True, "residual_multiplier": 0.22}
    update_json(directory / "config.json", model_type="granitemoe", torch_dtype="float32", **settings)
    assert load_checkpoint(directory).identity.weights_digest[:16] == "3651f16d2476d9a2"


def test_identity_ignores_the_arithmetic_version_and_unused_settings(directory, monkeypatch):
    original = load_checkpoint(directory)
    monkeypatch.setattr(checkpoint, "ARITHMETIC_VERSION", checkpoint.ARITHMETIC_VERSION + 1)
    update_json(directory / "config.json", attention_dropout=0.1)
    changed = load_checkpoint(directory)
    assert changed.digest != original.digest
    assert changed.identity == original.identity


def test_the_tokenizers_eos_token_ends_a_reply_and_keeps_the_identity_of_6d5362c(directory):
    (directory / "generation_config.json").write_text('{"eos_token_id": 1}')
    model = load_checkpoint(directory)
    assert (model.identity.get_fingerprint(), model.digest[:16]) == (
        "fp_04f14dbfcc6db34d",
        "43fb281dd6e787c6",
    )
    for token_id in (1, 2):
        options = SamplingOptions(logit_bias=((token_id, 100),))
        assert ReferenceDecoder(model).decode([5], 3, False, options).token_ids == [token_id]


def test_identity_covers_the_weights_the_settings_and_the_template(directory):
    identities = {load_checkpoint(directory).identity}
    tensors = load_file(directory / "model.safetensors")
    tensors["model.layers.1.block_sparse_moe.experts.3.w2.weight"].view(np.uint16)[-1, -1] ^= 1
    save_file(tensors, directory / "model.safetensors")
    identities.add(load_checkpoint(directory).identity)
    update_json(directory / "config.json", rms_norm_eps=1e-3)
    identities.add(load_checkpoint(directory).identity)
    update_json(directory / "tokenizer_config.json", chat_template="{{ messages[0].content }}")
    identities.add(load_checkpoint(directory).identity)
    assert len(identities) == 4
