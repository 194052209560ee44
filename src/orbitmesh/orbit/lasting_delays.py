"""A cache of all link delays by second, which route searches read and a host's processes can share.

Computing them costs several times a search (journal/route-search.md). Nobody holds a lock. A writer that was
paused can mix the delays of two seconds, which at worst lengthens the routes of one bucket.
"""

import mmap
from collections.abc import Callable
from typing import Any, Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.pointers import view_memory

HORIZON_S: Final = 5.0
SLOT_COUNT: Final = 8


class LastingDelays:
    """Each slot has its second, and then the delays of the links that stay scheduled for HORIZON_S."""

    def __init__(self, link_count: int, get_link_delays: Callable[[float, float], FloatArray]) -> None:
        self._get_link_delays = get_link_delays
        self._set_slots(np.empty((SLOT_COUNT, 1 + link_count)))

    def share_with_children(self) -> None:
        """Move the cache to memory that later forks share. Call this before reading address."""
        self._set_slots(np.frombuffer(mmap.mmap(-1, self._slots.nbytes)).reshape(self._slots.shape))

    def get_delays(self, second: int) -> FloatArray:
        """Return a view that is valid until the next call."""
        slot: FloatArray = self._slots[second % SLOT_COUNT]
        if slot.item(0) != second:
            delays = self._get_link_delays(float(second), HORIZON_S)
            slot[0] = np.nan
            slot[1:] = delays
            slot[0] = second
        return slot[1:]

    def _set_slots(self, slots: FloatArray) -> None:
        slots[:, 0] = np.nan
        self._slots = slots
        self.address: int = slots.ctypes.data


@compile_cached
def find_cached_delays(cache: int, link_count: int, second: int) -> Any:
    """As LastingDelays.get_delays, for the cache at an address. The result is empty after a cache miss."""
    slot = view_memory(cache, (SLOT_COUNT, 1 + link_count), np.float64)[second % SLOT_COUNT]
    return slot[1:] if slot[0] == second else slot[:0]
