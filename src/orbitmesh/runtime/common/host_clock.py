"""The emulated time that all processes of a host share."""

import math
import mmap
import time
from typing import Final

from orbitmesh.pointers import get_address
from orbitmesh.scenario.settings import Scenario

_read_monotonic_clock: Final = time.monotonic


class HostClock:
    """Emulated time on this host's monotonic clock. It starts once, and is only ever moved forward."""

    def __init__(self, scenario: Scenario) -> None:
        self.time_scale: float = scenario.emulation.time_scale
        self._origin = memoryview(mmap.mmap(-1, 8)).cast("d")
        self._origin[0] = math.inf
        self.origin_address = get_address(self._origin)

    @property
    def is_started(self) -> bool:
        return self._origin[0] < math.inf

    def get_time(self) -> float:
        """Return the emulated time, which is -inf before the start."""
        origin: float = self._origin[0]
        return (_read_monotonic_clock() - origin) / self.time_scale

    def get_monotonic_time(self, emulated_time: float) -> float:
        origin: float = self._origin[0]
        return origin + emulated_time * self.time_scale

    def advance_time(self, emulated_time: float) -> None:
        self._origin[0] = min(self._origin[0], _read_monotonic_clock() - emulated_time * self.time_scale)
