"""Gives a host's other processes precedence over its satellites while the host is short of CPU time.

With an equal share among hundreds of runnable satellites, a station could not send tokens or errors in time.
At any other time, a difference only makes satellites wait (journal/host-transport.md).
"""

import contextlib
import math
import os
from collections.abc import Collection, Iterable, Iterator

import psutil

MIN_NICENESS = -20
MAX_NICENESS = 19
LOWERED_DURATION_S = 5.0


class GroundPriority:
    """Raising a priority needs CAP_SYS_NICE or a sufficient RLIMIT_NICE, also to undo a lowering."""

    def __init__(self) -> None:
        self._base_niceness = os.getpriority(os.PRIO_PROCESS, 0)
        self._raised_pids: set[int] = set()
        self._lowered_pids: Collection[int] = ()
        self._restore_time = math.inf

    def raise_processes(self, pids: Collection[int]) -> None:
        """The processes of an earlier call return to their niceness unless pids has them."""
        previous, self._raised_pids = self._raised_pids, set(pids)
        set_niceness(_iterate_threads(self._raised_pids - previous), MIN_NICENESS)
        set_niceness(_iterate_threads(previous - self._raised_pids), self._base_niceness)

    def lower_satellites(self, pids: Collection[int], now: float) -> None:
        """They then also yield to every other program, so this lasts only for LOWERED_DURATION_S."""
        set_niceness(set(pids).difference(self._lowered_pids), MAX_NICENESS)
        self._lowered_pids, self._restore_time = pids, now + LOWERED_DURATION_S

    def restore_satellites_if_due(self, now: float) -> None:
        if now >= self._restore_time:
            set_niceness(self._lowered_pids, self._base_niceness)
            self._lowered_pids, self._restore_time = (), math.inf


def _iterate_threads(pids: Iterable[int]) -> Iterator[int]:
    """Linux keeps a niceness for each thread."""
    for pid in pids:
        with contextlib.suppress(psutil.NoSuchProcess):
            yield from (thread.id for thread in psutil.Process(pid).threads())


def set_niceness(thread_ids: Iterable[int], niceness: int) -> None:
    for thread_id in thread_ids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.setpriority(os.PRIO_PROCESS, thread_id, niceness)
