"""Child processes that cannot outlive their parent."""

import ctypes
import logging
import os
import signal
from collections.abc import Callable

logger = logging.getLogger(__name__)

PR_SET_PDEATHSIG = 1
_set_process_option = ctypes.CDLL(None).prctl


def set_parent_death_signal(signal_number: int) -> None:
    """Have the kernel send signal_number to this process when its parent dies."""
    _set_process_option(PR_SET_PDEATHSIG, int(signal_number))


def fork_process(function: Callable[[], None], death_signal: int = signal.SIGKILL) -> int:
    """Return the pid of a child that runs function, and gets death_signal (0: none) if its parent dies."""
    parent_pid = os.getpid()
    if pid := os.fork():
        return pid
    exit_status = 1
    try:
        set_parent_death_signal(death_signal)
        if os.getppid() == parent_pid or not death_signal:
            function()
            exit_status = 0
    except BaseException:
        logger.exception("process failed")
    finally:
        os._exit(exit_status)
