"""Tells the progress toward a stream's next token from work that is only repeated."""

from collections.abc import Hashable

Role = tuple[int, int]
"""(the stage's first step, the member's index)."""


class PrefillProgressFilter:
    """Progress is a new maximum since the last token, over all runs, jobs and slots.

    No key names a replacement or a run, so work that those repeat does not count. The stages before a
    lost block keep computing, so each role counts only one pass's steps until the next position finishes.
    """

    def __init__(self) -> None:
        self.row_count = 0
        """The most positions that have finished every layer."""
        self._passes: dict[Role, tuple[int, int]] = {}
        self._max_counts: dict[Hashable, int] = {}

    def record_positions(self, row_count: int) -> bool:
        """Record that row_count positions have finished every layer, and return whether that is progress."""
        if row_count <= self.row_count:
            return False
        self.row_count = row_count
        self._passes.clear()
        return True

    def record_step(self, role: Role, position: int, step: int) -> bool:
        """A pass after the next position counts from its second report, which shows that it is slow."""
        counted_position, counted_step = self._passes.get(role, (position, -1))
        if position < self.row_count or position != counted_position or step <= counted_step:
            return False
        self._passes[role] = (position, step)
        return position == self.row_count or counted_step >= 0

    def record_count(self, key: Hashable, count: int) -> bool:
        """Record the rows that the work named by key has computed or copied. Return whether they are new."""
        if count <= self._max_counts.get(key, 0):
            return False
        self._max_counts[key] = count
        return True
