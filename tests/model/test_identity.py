"""The identity by which saved streams name their model never changes between releases."""

import json
import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from orbitmesh.model import checkpoint
from orbitmesh.model.checkpoint import load_checkpoint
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


def test_tokenizer_digest_without_a_chat_template_equals_that_of_release_0_1_0(
    tiny_model_directory, tmp_path
):
    ignore = shutil.ignore_patterns("tokenizer_config.json")
    directory = shutil.copytree(tiny_model_directory, tmp_path / "model", ignore=ignore)
    assert load_checkpoint(directory).identity.tokenizer_digest[:16] == "77544c75cabcc2c9"


def test_identity_ignores_the_arithmetic_version_and_unused_settings(directory, monkeypatch):
    original = load_checkpoint(directory)
    monkeypatch.setattr(checkpoint, "ARITHMETIC_VERSION", checkpoint.ARITHMETIC_VERSION + 1)
    update_json(directory / "config.json", attention_dropout=0.1)
    changed = load_checkpoint(directory)
    assert changed.digest != original.digest
    assert changed.identity == original.identity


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
