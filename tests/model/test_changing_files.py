"""A checkpoint whose files change while it is loaded is refused, and cannot end the process."""

import os
import shutil

import numpy as np
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint import loading as checkpoint
from orbitmesh.model.checkpoint.tensors import TensorReader
from orbitmesh.runtime.host.forking import fork_process


@pytest.fixture
def directory(tiny_model_directory, tmp_path):
    return shutil.copytree(tiny_model_directory, tmp_path / "model")


@pytest.mark.parametrize("mode", ["r+b", "wb"], ids=["overwritten", "truncated"])
def test_tensors_do_not_follow_their_file(directory, mode):
    def read_twice():
        path, reader = directory / "model.safetensors", TensorReader(directory)
        expected = reader.read_tensor("model.norm.weight", 64)
        with path.open(mode) as file:
            file.write(bytes(path.stat().st_size))
        assert np.array_equal(reader.read_tensor("model.norm.weight", 64), expected)

    assert os.waitstatus_to_exitcode(os.waitpid(fork_process(read_twice), 0)[1]) == 0


@pytest.mark.parametrize("name", ["model.safetensors", "tokenizer_config.json"])
def test_file_that_changes_during_the_load_is_named(directory, next_model, monkeypatch, name):
    compute_identity = checkpoint.compute_identity

    def change_file_and_compute_identity(*arguments):
        with (directory / name).open("r+b") as file:
            file.write((next_model.directory / name).read_bytes())
        return compute_identity(*arguments)

    monkeypatch.setattr(checkpoint, "compute_identity", change_file_and_compute_identity)
    with pytest.raises(UsageError, match=f"{name} changed while it was loaded"):
        checkpoint.load_checkpoint(directory)
