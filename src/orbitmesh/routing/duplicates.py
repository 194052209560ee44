"""Detection of repeated sequence numbers."""

from typing import Final

WINDOW_SIZE: Final = 1024
WINDOW_MASK: Final = (1 << WINDOW_SIZE) - 1


class DuplicateFilter:
    """A sliding bitmap of the WINDOW_SIZE sequence numbers that end at the highest one received.

    A set bit marks a missing number, so the bitmap is 0 while frames arrive in order.
    A sender starts from a random base, so a number outside the window is taken as a restart.
    """

    def __init__(self) -> None:
        self._highest = 0
        self._missing = WINDOW_MASK

    def add_sequence(self, sequence: int) -> bool:
        """Record sequence, and return whether it is new."""
        advance = sequence - self._highest
        if -WINDOW_SIZE < advance <= 0:
            bit = 1 << -advance
            is_new = bool(self._missing & bit)
            self._missing &= ~bit
            return is_new
        if not 0 < advance < WINDOW_SIZE:
            self._missing = WINDOW_MASK - 1
        elif self._missing or advance > 1:
            self._missing = (self._missing << advance | (1 << advance) - 2) & WINDOW_MASK
        self._highest = sequence
        return True
