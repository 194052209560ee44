"""Counting which experts the routers on one satellite choose together."""

from collections import defaultdict

import numpy as np
from numpy.typing import NDArray


class ActivationCounter:
    """Buffers gates, and does the arithmetic once per report. The report interval bounds the buffer."""

    def __init__(self) -> None:
        self._gates: defaultdict[int, list[NDArray[np.float32]]] = defaultdict(list)

    def count_activations(self, layer: int, gates: NDArray[np.float32]) -> None:
        """Record the router's gates [position count, expert count]. The caller must not modify them later."""
        self._gates[layer].append(gates)

    def flush_counts(self) -> dict[int, bytes]:
        """Return the counts since the last call, encoded for SatelliteReport.activations."""
        counts = {}
        for layer, gates in self._gates.items():
            is_chosen = (np.concatenate(gates) > 0).astype("<u4")
            counts[layer] = (is_chosen.T @ is_chosen).tobytes()
        self._gates.clear()
        return counts
