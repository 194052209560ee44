"""Errors that a restart cannot fix, such as a full disk. The launcher reports them once for all its nodes."""

import asyncio
import errno
import logging
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.shared_memory import SharedSlots

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.1
RETRY_INTERVAL_S = 1.0
LOG_INTERVAL_S = 60.0
Result = TypeVar("Result")


@contextmanager
def convert_full_disk_error(state_directory: Path) -> Iterator[None]:
    """Raise UsageError instead of the OSError of a full disk, or of a file of another user."""
    try:
        yield
    except OSError as error:
        if isinstance(error, PermissionError) and error.filename:
            raise UsageError(
                f"--state-directory is {state_directory}: this user cannot access {error.filename} "
                f"({error.strerror}); as root, run `chown -R {os.geteuid()} {state_directory}/`"
            ) from error
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        raise UsageError(
            f"--state-directory is {state_directory}: its disk is full ({error.strerror}); "
            "free some space or use another directory"
        ) from error


class DiskErrors:
    """The launcher creates it before it forks. Nodes write the latest error, and the launcher reads it."""

    def __init__(self, state_directory: Path) -> None:
        self._state_directory = state_directory
        self._latest_error = SharedSlots(1, tuple[str, float])
        """The message, and the value of time.monotonic when it was written."""

    @contextmanager
    def suppress_full_disk(self) -> Iterator[None]:
        """Pass the error of a full disk to the launcher, instead of raising it."""
        try:
            with convert_full_disk_error(self._state_directory):
                yield
        except UsageError as error:
            self._write_error(error)

    def retry_call(
        self, function: Callable[[], Result], report_reason: Callable[[str], object] = str
    ) -> Result:
        """Call function until it has neither a full disk nor a UsageError. Pass those to the launcher."""
        while True:
            try:
                with convert_full_disk_error(self._state_directory):
                    return function()
            except UsageError as error:
                self._write_error(error)
                report_reason(str(error))
            time.sleep(RETRY_INTERVAL_S)

    async def watch_errors(self, is_ready: Callable[[], bool]) -> None:
        """Raise UsageError before is_ready. Afterwards, log each message once in LOG_INTERVAL_S."""
        next_log_times: dict[str, float] = {}
        while True:
            if latest_error := self._latest_error.read_value(0):
                message, error_time = latest_error
                if not is_ready():
                    raise UsageError(message)
                if error_time >= next_log_times.get(message, 0.0):
                    next_log_times[message] = error_time + LOG_INTERVAL_S
                    logger.error("%s", message)
            await asyncio.sleep(POLL_INTERVAL_S)

    def _write_error(self, error: UsageError) -> None:
        self._latest_error.write_value(0, (str(error), time.monotonic()))
