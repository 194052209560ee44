"""Detection of repeated sequence numbers."""

from typing import Final

WINDOW_SIZE: Final = 1024
WINDOW_MASK: Final = (1 << WINDOW_SIZE) - 1


class DuplicateFilter:
    """A sliding bitmap of the WINDOW_SIZE sequence numbers that end at the highest one received.

    A sender starts from a random base, so a number outside the window is taken as a restart.
    """

    def __init__(self) -> None:
        self._highest = 0
        self._bitmap = 0

    def add_sequence(self, sequence: int) -> bool:
        """Record sequence, and return whether it is new."""
        advance = sequence - self._highest
        if -WINDOW_SIZE < advance <= 0:
            bit = 1 << -advance
            is_new = not self._bitmap & bit
            self._bitmap |= bit
            return is_new
        self._bitmap = (self._bitmap << advance | 1) & WINDOW_MASK if 0 < advance < WINDOW_SIZE else 1
        self._highest = sequence
        return True
