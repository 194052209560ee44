"""Child processes that share their parent's memory and cannot outlive it."""

import ctypes
import gc
import logging
import os
import signal
from collections.abc import Callable

logger = logging.getLogger(__name__)

PR_SET_PDEATHSIG = 1
M_MMAP_THRESHOLD = -3
MMAP_THRESHOLD_BYTES = 256 * 1024
GC_THRESHOLDS = (50_000, 20, 20)
_libc = ctypes.CDLL(None)
_set_process_option = _libc.prctl


def freeze_heap() -> None:
    """Minimize the pages that each child forked from now on copies."""
    # A collection writes to every object that it tracks.
    gc.collect()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    # Without a fixed threshold, a buffer such as a block file stays in the heap after it is freed.
    _libc.mallopt(M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES)
    _libc.malloc_trim(0)


def set_parent_death_signal(signal_number: int) -> None:
    """Have the kernel send signal_number to this process when its parent dies."""
    _set_process_option(PR_SET_PDEATHSIG, int(signal_number))


def fork_process(function: Callable[[], None]) -> int:
    """Run function in a child that receives SIGKILL when this process dies, and return its pid."""
    parent_pid = os.getpid()
    if pid := os.fork():
        return pid
    exit_status = 1
    try:
        set_parent_death_signal(signal.SIGKILL)
        if os.getppid() == parent_pid:
            function()
            exit_status = 0
    except BaseException:
        logger.exception("process failed")
    finally:
        os._exit(exit_status)
