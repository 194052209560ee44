"""Runs `orbitmesh up small` as real processes on free ports."""

import os
import select
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import httpx
import psutil

from orbitmesh.runtime.host.ports import find_free_ports

HOST_PORTS = range(12_000, 16_000)
"""The candidates for a cluster file's base_port. The archives in tests/data have fixed ports outside it."""
READY_TIMEOUT_S = 240.0
REQUEST_TIMEOUT_S = 60.0
STATION_PORT_COUNT = 16
SCHEDULER_ERROR_TEXT = "a pass of the scheduler failed"
Result = TypeVar("Result")


def wait_until(get_result: Callable[[], Result], timeout_s: float = 60.0, interval_s: float = 0.05) -> Result:
    """Return the first truthy result."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"the condition did not hold within timeout_s={timeout_s}"
        time.sleep(interval_s)
    return result


class RunningCluster:
    """One launcher. Its log is in directory, and its state in directory / "state"."""

    def __init__(
        self,
        directory: Path,
        model_directory: Path,
        arguments: Sequence[str] = (),
        scenario: str = "small",
        environment: Mapping[str, str] | None = None,
    ) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        admin_port = find_free_ports(1 + STATION_PORT_COUNT)
        self.admin_url = f"http://127.0.0.1:{admin_port}"
        self.state_directory = directory / "state"
        self.log_path = directory / "launcher.log"
        command = [sys.executable, "-m", "orbitmesh", "up", scenario, "--model", str(model_directory)]
        command += ["--admin-port", str(admin_port), "--port", str(admin_port + 1)]
        command += ["--state-directory", str(self.state_directory), *arguments]
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=log_file, env={**os.environ, **(environment or {})}
            )

    def __enter__(self) -> "RunningCluster":
        return self

    def __exit__(self, *_: object) -> None:
        """A station survives its scheduler's exception, which must still fail the test."""
        self.stop()
        log = self.log_path.read_text(errors="replace") if self.log_path.exists() else ""
        assert SCHEDULER_ERROR_TEXT not in log, log

    def wait_until_ready(self) -> None:
        assert self.process.stdout is not None
        is_readable = select.select([self.process.stdout], [], [], READY_TIMEOUT_S)[0]
        assert is_readable and self.process.stdout.readline().startswith(b"ready"), self.log_path.read_text()

    def wait_for_start_error(self) -> str:
        """Return the last line of the log, once the launcher has refused to start."""
        assert self.process.stdout is not None
        is_readable = select.select([self.process.stdout], [], [], READY_TIMEOUT_S)[0]
        assert is_readable and not self.process.stdout.readline(), self.log_path.read_text()
        assert self.process.wait() == 2, self.log_path.read_text()
        return self.log_path.read_text().splitlines()[-1]

    def stop(self, signal_number: int = signal.SIGTERM) -> int:
        """Signal the launcher, and return its exit status."""
        self.process.send_signal(signal_number)
        try:
            self.process.communicate(timeout=REQUEST_TIMEOUT_S)
        finally:
            self.process.kill()
        return self.process.returncode

    @property
    def station_urls(self) -> list[str]:
        return self.get_status()["station_urls"]

    def get_status(self) -> dict[str, Any]:
        return httpx.get(f"{self.admin_url}/status", timeout=REQUEST_TIMEOUT_S).raise_for_status().json()

    def get_node(self, name: str) -> dict[str, Any]:
        return next(node for node in self.get_status()["nodes"] if node["name"] == name)

    def wait_for_state(self, name: str, state: str) -> dict[str, Any]:
        return wait_until(lambda: (node := self.get_node(name))["state"] == state and node)

    def inject_fault(self, action: str, duration_s: float | None = None, **targets: Any) -> None:
        """targets is nodes=[...] or links=[[a, b], ...]."""
        body = {"action": action, "duration_s": duration_s, **targets}
        httpx.post(f"{self.admin_url}/faults", json=body, timeout=REQUEST_TIMEOUT_S).raise_for_status()

    def kill_nodes(self, names: Sequence[str]) -> None:
        """Return once their processes have exited, which is later than the status shows. They stay down."""
        pids = [self.get_node(name)["pid"] for name in names]
        self.inject_fault("kill", nodes=names)
        wait_until(lambda: not any(pid and psutil.pid_exists(pid) for pid in pids))

    def clear_faults(self, **selection: Any) -> None:
        url = f"{self.admin_url}/faults"
        httpx.request("DELETE", url, json=selection, timeout=REQUEST_TIMEOUT_S).raise_for_status()

    def restore_all_nodes(self) -> None:
        """End every fault, and wait until the cluster is as healthy as at its start."""
        self.clear_faults()
        wait_until(lambda: all(node["state"] == "running" for node in self.get_status()["nodes"]))
        for url in self.station_urls:
            wait_until(lambda url=url: httpx.get(f"{url}/health", timeout=REQUEST_TIMEOUT_S).is_success)


@contextmanager
def start_cluster(directory: Path, model_directory: Path, *arguments: str) -> Iterator[RunningCluster]:
    """Start `small` with further arguments of `orbitmesh up`, and wait until it is ready."""
    with RunningCluster(directory, model_directory, arguments) as cluster:
        cluster.wait_until_ready()
        yield cluster
