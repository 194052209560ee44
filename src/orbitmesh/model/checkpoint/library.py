"""The models of a rollout, which differ only in their weights."""

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.model.checkpoint.identity import FIRST_MODEL, get_settings
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.model.config import ModelConfig


class ModelLibrary:
    """The blocks of each model, by model id. The nodes of a host share them, as they share the first model's.

    A satellite computes with a block only after it has received equal bytes over its links.
    """

    def __init__(self, first_catalog: BlockCatalog) -> None:
        self._catalogs = {FIRST_MODEL: first_catalog}

    def find_catalog(self, model: str) -> BlockCatalog | None:
        """Return None if this host has not loaded the model."""
        return self._catalogs.get(model)

    def has_model(self, model: str) -> bool:
        return model in self._catalogs

    def add_catalog(self, model: str, catalog: BlockCatalog) -> None:
        self._catalogs[model] = catalog


def check_compatibility(served: Checkpoint, new: Checkpoint) -> None:
    """Raise UsageError unless new has the settings and the tokenizer of served."""
    served_settings, new_settings = _flatten_settings(served.config), _flatten_settings(new.config)
    differences = [
        f"{key} = {new_settings.get(key)}, and the served model has {served_settings.get(key)}"
        for key in served_settings | new_settings
        if served_settings.get(key) != new_settings.get(key)
    ]
    if served.identity.tokenizer_digest != new.identity.tokenizer_digest:
        differences.append("another tokenizer.json, chat template or special token than the served model")
    served_settings, new_settings = served.tokenizer.get_settings(), new.tokenizer.get_settings()
    differences += [
        f"another {key} than the served model"
        for key in served_settings | new_settings
        if served_settings.get(key) != new_settings.get(key)
    ]
    if differences:
        has_first_weights = new.identity.weights_digest == served.identity.weights_digest
        raise UsageError(
            f"model {new.directory} has {differences[0]}; a rollout can change only the weights, "
            f"so {describe_restart(has_first_weights)}"
        )


def describe_restart(has_first_weights: bool) -> str:
    """Return how to serve a model without a rollout. Only a --model with other weights discards one."""
    first_step = "with the deployed model, if any, as --model, and then " if has_first_weights else ""
    return f"restart the cluster {first_step}with this --model instead"


def _flatten_settings(config: ModelConfig) -> dict[str, object]:
    settings = get_settings(config)
    shape = settings.pop("shape")
    assert isinstance(shape, dict)
    return shape | settings
