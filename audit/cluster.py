"""The product's launchers and their admin API."""

import asyncio
import os
import secrets
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import aiohttp
import psutil

COMMAND = (sys.executable, "-m", "orbitmesh")
START_TIMEOUT_S = 300.0
EXIT_TIMEOUT_S = 10.0
KILL_TIMEOUT_S = 60.0
"""On saturated cores, a killed process can hold its ports and locks for many seconds."""
ADMIN_TIMEOUT_S = 20.0


class Host:
    """One `orbitmesh up` process and its descendants."""

    def __init__(self, name: str, admin_port: int, state_directory: Path, log_path: Path) -> None:
        self.name = name
        self.admin_port = admin_port
        self.state_directory = state_directory
        self.is_available = False
        """Whether the launcher has printed `ready`, and has received no signal since."""
        self._log_path = log_path
        self._launcher: asyncio.subprocess.Process | None = None

    async def start_launcher(self, arguments: list[str], environment: dict[str, str]) -> None:
        command = [*COMMAND, "up", *arguments, f"--admin-port={self.admin_port}"]
        command.append(f"--state-directory={self.state_directory}")
        with self._log_path.open("ab") as log:
            self._launcher = await asyncio.create_subprocess_exec(
                *command, stdout=asyncio.subprocess.PIPE, stderr=log, env=environment
            )
        assert self._launcher.stdout
        async with asyncio.timeout(START_TIMEOUT_S):
            async for line in self._launcher.stdout:
                if line.startswith(b"ready"):
                    self.is_available = True
                    return
        await self._launcher.wait()
        raise RuntimeError(f"orbitmesh up exited before it was ready; see {self._log_path}")

    def list_processes(self) -> list[psutil.Process]:
        """Return the launcher first. Process.children would scan all of /proc, and delay the clients."""
        pids = [self._launcher.pid] if self._launcher and self._launcher.returncode is None else []
        processes = []
        for pid in pids:
            with suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
                processes.append(psutil.Process(pid))
                for task in Path(f"/proc/{pid}/task").iterdir():
                    with suppress(FileNotFoundError, ProcessLookupError):
                        pids += map(int, (task / "children").read_text().split())
        return processes

    async def stop_launcher(self, signal_number: signal.Signals) -> list[int]:
        """Signal only the launcher. Kill the processes that outlive EXIT_TIMEOUT_S, and return their ids."""
        self.is_available = False
        processes = self.list_processes()
        send_signal(processes[:1], signal_number)
        survivors = await wait_for_exit(processes, EXIT_TIMEOUT_S)
        send_signal(survivors, signal.SIGKILL)
        await wait_for_exit(survivors, KILL_TIMEOUT_S)
        return [process.pid for process in survivors]


class Cluster:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        directory: Path,
        admin_port: int,
        arguments: list[str],
        host_count: int = 1,
    ) -> None:
        """Host i has the admin port admin_port + i. Several hosts each have their own loopback address."""
        self._session = session
        self._environment = dict(os.environ)
        self.arguments = list(arguments)
        self.hosts = [
            Host(
                f"host-{index}",
                admin_port + index,
                directory / f"state-{index}",
                directory / f"host-{index}.log",
            )
            for index in range(host_count)
        ]
        if host_count > 1:
            subnet = f"127.{secrets.randbelow(254) + 1}.{secrets.randbelow(256)}"
            (directory / "cluster.toml").write_text(
                "".join(
                    f'[[hosts]]\nname = "{host.name}"\naddress = "{subnet}.{index + 1}"\n'
                    for index, host in enumerate(self.hosts)
                )
            )
            self.arguments.append(f"--cluster={directory / 'cluster.toml'}")
            self._environment["ORBITMESH_CLUSTER_KEY"] = secrets.token_hex(16)

    @property
    def state_directory(self) -> Path:
        (host,) = self.hosts
        return host.state_directory

    async def start_host(self, host: Host, source_directory: Path | None = None) -> None:
        """source_directory holds the orbitmesh package of another release."""
        environment = dict(self._environment)
        if source_directory:
            paths = [str(source_directory), environment.get("PYTHONPATH")]
            environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        host_arguments = [f"--host={host.name}"] if len(self.hosts) > 1 else []
        await host.start_launcher([*self.arguments, *host_arguments], environment)

    async def start_launchers(self, source_directory: Path | None = None) -> None:
        tasks = [asyncio.create_task(self.start_host(host, source_directory)) for host in self.hosts]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def stop_launchers(self, signal_number: signal.Signals) -> list[int]:
        """Return the ids of the processes that outlived their launcher."""
        results = await asyncio.gather(*(host.stop_launcher(signal_number) for host in self.hosts))
        return [pid for pids in results for pid in pids]

    async def call_admin(
        self, path: str, body: dict[str, Any] | None = None, method: str = "", host: Host | None = None
    ) -> Any:
        """Call host, or the last available one. A request that a host fault interrupts goes to the next."""
        method = method or ("GET" if body is None else "POST")
        for target in [host] if host else (item for item in reversed(self.hosts) if item.is_available):
            url = f"http://127.0.0.1:{target.admin_port}{path}"
            try:
                async with (
                    asyncio.timeout(ADMIN_TIMEOUT_S),
                    self._session.request(method, url, json=body, allow_redirects=False) as response,
                ):
                    if response.status >= 300:
                        raise RuntimeError(f"{method} {path}: {response.status} {await response.text()}")
                    return await response.json()
            except (aiohttp.ClientError, OSError):
                if target.is_available:
                    raise
        raise RuntimeError(f"{method} {path}: no host is available")


async def wait_for_exit(processes: list[psutil.Process], timeout_s: float) -> list[psutil.Process]:
    """Return the processes that are still alive after timeout_s."""
    deadline_s = time.monotonic() + timeout_s
    while processes and time.monotonic() < deadline_s:
        await asyncio.sleep(0.2)
        processes = [process for process in processes if is_process_alive(process.pid)]
    return processes


def send_signal(processes: list[psutil.Process], signal_number: signal.Signals) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def is_process_alive(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
