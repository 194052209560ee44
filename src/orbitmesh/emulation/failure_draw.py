"""The random failures of inter-satellite links."""

import struct
from collections.abc import Sequence
from hashlib import blake2b

from orbitmesh.emulation.clock import ROUNDING_MARGIN_S
from orbitmesh.scenario.settings import Scenario

LOOKAHEAD_SNAPSHOT_COUNT = 16
_pack_draw_input = struct.Struct("<IIq").pack


class FailureDraw:
    """A keyed hash per link and snapshot, so that both ends of a link agree without communication."""

    def __init__(self, scenario: Scenario, seed: int) -> None:
        self._key = blake2b(str(seed).encode(), digest_size=16).digest()
        self._snapshot_s = scenario.links.snapshot_s
        self._threshold = int(scenario.links.failure_probability * 2**64)
        self._satellite_count = scenario.constellation.satellite_count

    def is_failed(self, a: int, b: int, start_time: float, end_time: float) -> bool:
        """Return whether the link is down at any time from start_time to end_time."""
        snapshots = range(self.get_snapshot(start_time), self.get_snapshot(end_time) + 1)
        return any(self._draw_failure(a, b, snapshot) for snapshot in snapshots)

    def get_next_change(self, node: int, neighbors: Sequence[int], time: float) -> float:
        """Return the next snapshot boundary at which a link of node changes, or the end of the lookahead."""
        current = self.get_snapshot(time)
        failures = [self._draw_failure(node, neighbor, current) for neighbor in neighbors]
        snapshot = current + 1
        while snapshot < current + LOOKAHEAD_SNAPSHOT_COUNT and failures == [
            self._draw_failure(node, neighbor, snapshot) for neighbor in neighbors
        ]:
            snapshot += 1
        return snapshot * self._snapshot_s + ROUNDING_MARGIN_S

    def get_snapshot(self, time: float) -> int:
        return int(time // self._snapshot_s)

    def _draw_failure(self, a: int, b: int, snapshot: int) -> bool:
        low, high = (a, b) if a < b else (b, a)
        if high >= self._satellite_count:
            return False
        digest = blake2b(_pack_draw_input(low, high, snapshot), key=self._key, digest_size=8).digest()
        return int.from_bytes(digest) < self._threshold
