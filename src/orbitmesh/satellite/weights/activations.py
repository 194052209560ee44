"""Recording which experts the routers on one satellite choose together."""

from collections import defaultdict
from typing import Final

import numpy as np
from numpy.typing import NDArray

MAX_REPORT_BYTES: Final = 262_144
"""Half of the smallest links.max_frame_bytes. Positions beyond it are left out of the sample."""


class ActivationCounter:
    """Buffers gates, and encodes them once per report. The report interval bounds the buffer."""

    def __init__(self) -> None:
        self._gates: defaultdict[int, list[NDArray[np.float32]]] = defaultdict(list)

    def count_activations(self, layer: int, gates: NDArray[np.float32]) -> None:
        """Record the router's gates [position count, expert count]. The caller must not modify them later."""
        self._gates[layer].append(gates)

    def flush_counts(self) -> dict[int, bytes]:
        """Return the choices since the last call, encoded for SatelliteReport.activations."""
        choices = {}
        for layer, gates in self._gates.items():
            masks = np.packbits(np.concatenate(gates) > 0, axis=1)
            choices[layer] = masks[: MAX_REPORT_BYTES // len(self._gates) // masks.shape[1]].tobytes()
        self._gates.clear()
        return choices
