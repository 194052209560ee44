"""Starts `orbitmesh up` as a child process, and stops it again."""

import os
import select
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.forking import set_parent_death_signal

READY_TIMEOUT_S = 900.0
STOP_TIMEOUT_S = 30.0


@dataclass(frozen=True)
class Cluster:
    process: subprocess.Popen[bytes]
    admin_url: str


@contextmanager
def start_cluster(
    arguments: Sequence[str], port: int, admin_port: int, log_path: Path, api_key: str | None = None
) -> Iterator[Cluster]:
    """Run `orbitmesh up` with arguments and a temporary state directory, and wait until it is ready.

    From then on SIGTERM raises KeyboardInterrupt in this process, so that the directory is removed.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="orbitmesh-") as state_directory, log_path.open("wb") as log_file:
        command = [sys.executable, "-m", "orbitmesh", "up", *arguments, "--state-directory", state_directory]
        command += ["--port", str(port), "--admin-port", str(admin_port)]
        with subprocess.Popen(
            command,
            bufsize=0,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=log_file,
            env=dict(os.environ) | ({"ORBITMESH_API_KEY": api_key} if api_key else {}),
            preexec_fn=lambda: set_parent_death_signal(signal.SIGTERM),
        ) as process:
            try:
                _wait_until_ready(process, log_path)
                yield Cluster(process, f"http://127.0.0.1:{admin_port}")
            finally:
                process.terminate()
                with suppress(subprocess.TimeoutExpired):
                    process.wait(STOP_TIMEOUT_S)
                process.kill()


def _wait_until_ready(process: subprocess.Popen[bytes], log_path: Path) -> None:
    assert process.stdout is not None
    while select.select([process.stdout], [], [], READY_TIMEOUT_S)[0] and (line := process.stdout.readline()):
        if line.startswith(b"ready"):
            return
    last_line = log_path.read_text(errors="replace").strip().rpartition("\n")[2].removeprefix("error: ")
    raise UsageError(f"the cluster did not start: {last_line or 'no output'} (log: {log_path})")
