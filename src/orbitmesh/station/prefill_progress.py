"""Tells the progress of a prefill from work that is only repeated."""

Role = tuple[int, int]
"""(the stage's first step, the member's index)."""


class PrefillProgressFilter:
    """Progress is a position that has finished every layer, or new work toward the next such position.

    The stages before a lost block keep computing, and do so again after each restart. Therefore each role
    (a stage's member on any lane) counts only the steps of one pass, and its highest number of copied rows,
    until the next position finishes.
    """

    def __init__(self) -> None:
        self._run_id: int | None = None
        self._row_count = 0
        self._passes: dict[Role, tuple[int, int]] = {}
        self._copied_counts: dict[Role, int] = {}

    def record_positions(self, run_id: int, row_count: int) -> bool:
        """Record that a run has finished row_count positions, and return whether that is progress."""
        if run_id == self._run_id and row_count <= self._row_count:
            return False
        self._run_id, self._row_count = run_id, row_count
        self._passes.clear()
        self._copied_counts.clear()
        return True

    def record_step(self, role: Role, position: int, step: int) -> bool:
        counted_position, counted_step = self._passes.get(role, (position, -1))
        if position != counted_position or step <= counted_step:
            return False
        self._passes[role] = (position, step)
        return True

    def record_copy(self, role: Role, row_count: int) -> bool:
        if row_count <= self._copied_counts.get(role, 0):
            return False
        self._copied_counts[role] = row_count
        return True
