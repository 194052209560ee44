"""Links that change only at the boundaries of fixed intervals.

The links of an interval are a pure function of its number, so nodes agree on them whenever they start.
"""

from collections.abc import Callable

HANDOVER_INTERVAL_S = 15.0
LOOKAHEAD_INTERVAL_COUNT = 4
CACHED_INTERVAL_COUNT = 16


class IntervalLinks:
    def __init__(self, get_neighbors: Callable[[int, int], tuple[int, ...]]) -> None:
        """get_neighbors takes a node and an interval."""
        self._get_neighbors = get_neighbors

    def get_neighbors(self, node: int, t: float) -> tuple[int, ...]:
        return self._get_neighbors(node, get_interval(t))

    def get_lasting_neighbors(self, node: int, t: float, duration_s: float) -> tuple[int, ...]:
        """Return the neighbors that are assigned during all of [t, t + duration_s]."""
        neighbors = self.get_neighbors(node, t)
        for interval in range(get_interval(t) + 1, get_interval(t + duration_s) + 1):
            later_neighbors = self._get_neighbors(node, interval)
            neighbors = tuple(neighbor for neighbor in neighbors if neighbor in later_neighbors)
        return neighbors

    def get_next_change(self, node: int, t: float, neighbor: int | None = None) -> float:
        """Return a time up to which the node's links, or its link to neighbor, do not change."""
        first_interval = get_interval(t)
        neighbors = set(self._get_neighbors(node, first_interval))
        end_interval = first_interval + LOOKAHEAD_INTERVAL_COUNT
        for interval in range(first_interval + 1, end_interval + 1):
            changes = neighbors.symmetric_difference(self._get_neighbors(node, interval))
            if changes and (neighbor is None or neighbor in changes):
                return interval * HANDOVER_INTERVAL_S
        return (end_interval + get_node_phase(node)) * HANDOVER_INTERVAL_S


def get_node_phase(node: int) -> float:
    """Return a value in [0, 1) that spreads the periodic work of consecutive node ids evenly."""
    return node * 0.6180339887498949 % 1.0


def get_interval(t: float) -> int:
    return int(t // HANDOVER_INTERVAL_S)
