"""The fleet's co-activation counts of decode passes, weighted toward recent traffic."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from orbitmesh.scenario.costs import ModelShape

HALF_LIFE_S = 60.0
MIN_POSITION_COUNT = 5000
"""A layer's counts stop decaying at this many positions, so that an idle period leaves a usable sample."""


class ActivationHistory:
    def __init__(self, shape: ModelShape) -> None:
        self._top_k = shape.top_k
        self._counts = np.zeros((shape.layer_count, shape.expert_count, shape.expert_count))

    def add_counts(self, choices: Mapping[int, bytes]) -> bool:
        """Add a SatelliteReport's activations. Return False, and add none, if they do not match the model."""
        layer_count, expert_count, _ = self._counts.shape
        mask_size = -(-expert_count // 8)
        if not all(
            0 <= layer < layer_count and len(data) % mask_size == 0 for layer, data in choices.items()
        ):
            return False
        samples = {
            layer: np.unpackbits(np.frombuffer(data, np.uint8).reshape(-1, mask_size), 1, expert_count)
            for layer, data in choices.items()
        }
        if any((is_chosen.sum(axis=1) != self._top_k).any() for is_chosen in samples.values()):
            return False
        for layer, is_chosen in samples.items():
            self._counts[layer] += np.matmul(is_chosen.T, is_chosen, dtype=np.float64)
        return True

    def decay_counts(self, duration_s: float) -> None:
        position_counts = np.trace(self._counts, axis1=1, axis2=2) / self._top_k
        self._counts[position_counts > MIN_POSITION_COUNT] *= 0.5 ** (duration_s / HALF_LIFE_S)

    def get_counts(self) -> NDArray[np.int64]:
        """Return [layer, expert, expert] counts, whose diagonals count each expert's activations."""
        return np.rint(self._counts).astype(np.int64)
