"""Checkpoints that all test packages share. Tests must not modify their directories."""

from collections.abc import Callable
from functools import cache
from pathlib import Path

import pytest

from orbitmesh.model.checkpoint.loading import Checkpoint, load_checkpoint
from orbitmesh.model.checkpoint.stand_in import create_stand_in
from tests.support.byte_fallback import create_byte_fallback_model


@pytest.fixture(scope="session")
def stand_in_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("stand-in", numbered=False)
    create_stand_in(directory)
    return directory


@pytest.fixture(scope="session")
def stand_in(stand_in_directory: Path) -> Checkpoint:
    return load_checkpoint(stand_in_directory)


@pytest.fixture(scope="session")
def tiny_model_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("tiny-model", numbered=False)
    create_stand_in(directory, layer_count=4)
    return directory


@pytest.fixture(scope="session")
def tiny_model(tiny_model_directory: Path) -> Checkpoint:
    return load_checkpoint(tiny_model_directory)


@pytest.fixture(scope="session")
def next_model(tmp_path_factory: pytest.TempPathFactory) -> Checkpoint:
    """tiny_model with other weights."""
    directory = tmp_path_factory.mktemp("next-model", numbered=False)
    create_stand_in(directory, seed=1, layer_count=4)
    return load_checkpoint(directory)


@pytest.fixture(scope="session")
def load_model(
    tiny_model: Checkpoint, tmp_path_factory: pytest.TempPathFactory
) -> Callable[[str], Checkpoint]:
    """Return a function that gives a model of QWEN_MODELS by its name."""

    @cache
    def load_named_model(name: str) -> Checkpoint:
        from tests.support.random_models import create_qwen_model, save_model  # PyTorch loads slowly.

        directory = tmp_path_factory.mktemp(name)
        return load_checkpoint(save_model(create_qwen_model(name), directory, tiny_model.directory))

    return load_named_model


@pytest.fixture(scope="session")
def byte_fallback_model(tiny_model_directory: Path, tmp_path_factory: pytest.TempPathFactory) -> Checkpoint:
    directory = tmp_path_factory.mktemp("byte-fallback") / "model"
    return load_checkpoint(create_byte_fallback_model(tiny_model_directory, directory))


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Start the longest file first. At the end of a worker's queue, it would run while the others idle."""
    items.sort(key=lambda item: item.path.name != "test_rollout_processes.py")
