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

    def add_counts(self, counts: Mapping[int, bytes]) -> bool:
        """Return False, and add nothing, if a layer or a size in counts does not match the model."""
        byte_count = self._counts[0].size * np.dtype("<u4").itemsize
        if not all(
            0 <= layer < len(self._counts) and len(data) == byte_count for layer, data in counts.items()
        ):
            return False
        for layer, data in counts.items():
            self._counts[layer] += np.frombuffer(data, "<u4").reshape(self._counts.shape[1:])
        return True

    def decay_counts(self, duration_s: float) -> None:
        position_counts = np.trace(self._counts, axis1=1, axis2=2) / self._top_k
        self._counts[position_counts > MIN_POSITION_COUNT] *= 0.5 ** (duration_s / HALF_LIFE_S)

    def get_counts(self) -> NDArray[np.int64]:
        """Return [layer, expert, expert] counts, whose diagonals count each expert's activations."""
        return np.rint(self._counts).astype(np.int64)
