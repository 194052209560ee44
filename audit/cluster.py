"""The product's commands and its admin API."""

import asyncio
import json
import os
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import aiohttp
import psutil

from audit.records import Stream
from audit.sampling import create_reference_request, list_reference_logprobs

COMMAND = (sys.executable, "-m", "orbitmesh")
START_TIMEOUT_S = 180.0
EXIT_TIMEOUT_S = 10.0


class Cluster:
    def __init__(
        self, session: aiohttp.ClientSession, directory: Path, admin_port: int, arguments: list[str]
    ) -> None:
        self._session = session
        self._log_path = directory / "cluster.log"
        self._admin_url = f"http://127.0.0.1:{admin_port}"
        self.state_directory = directory / "state"
        self.arguments = [
            *arguments,
            f"--admin-port={admin_port}",
            f"--state-directory={self.state_directory}",
        ]
        self._launcher: asyncio.subprocess.Process | None = None

    async def start_launcher(self, source_directory: Path | None = None) -> None:
        """source_directory holds the orbitmesh package of another release."""
        environment = dict(os.environ)
        if source_directory:
            paths = [str(source_directory), environment.get("PYTHONPATH")]
            environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        with self._log_path.open("ab") as log:
            self._launcher = await asyncio.create_subprocess_exec(
                *COMMAND, "up", *self.arguments, stdout=asyncio.subprocess.PIPE, stderr=log, env=environment
            )
        assert self._launcher.stdout
        async with asyncio.timeout(START_TIMEOUT_S):
            async for line in self._launcher.stdout:
                if line.startswith(b"ready"):
                    return
        await self._launcher.wait()
        raise RuntimeError(f"orbitmesh up exited before it was ready; see {self._log_path}")

    def list_processes(self) -> list[psutil.Process]:
        if self._launcher is None or self._launcher.returncode is not None:
            return []
        launcher = psutil.Process(self._launcher.pid)
        return [launcher, *launcher.children(recursive=True)]

    async def stop_launcher(self, signal_number: signal.Signals) -> list[int]:
        """Signal only the launcher. Kill the processes that outlive EXIT_TIMEOUT_S, and return their ids."""
        if processes := self.list_processes():
            processes[0].send_signal(signal_number)
        deadline_s = time.monotonic() + EXIT_TIMEOUT_S
        while processes and time.monotonic() < deadline_s:
            await asyncio.sleep(0.2)
            processes = [process for process in processes if is_process_alive(process.pid)]
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        return [process.pid for process in processes]

    async def call_admin(self, path: str, body: dict[str, Any] | None = None) -> Any:
        method = "GET" if body is None else "POST"
        async with self._session.request(method, self._admin_url + path, json=body) as response:
            if not response.ok:
                raise RuntimeError(f"{method} {path} returned {response.status}: {await response.text()}")
            return await response.json()


async def add_reference_output(model_directory: str, streams: list[Stream]) -> None:
    """Set Stream.expected for as many tokens as any connection received."""
    counts = [(stream, stream.count_tokens("read", "replay", "continue", "retired")) for stream in streams]
    counts = [(stream, count) for stream, count in counts if count]
    requests = "".join(json.dumps(create_reference_request(stream, count)) + "\n" for stream, count in counts)
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        *COMMAND, "reference", "--model", model_directory, stdin=pipe, stdout=pipe
    )
    output, _ = await process.communicate(requests.encode())
    for (stream, _), reply in zip(counts, map(json.loads, output.splitlines()), strict=True):
        stream.expected = list(zip(reply["token_ids"], reply["state_digests"], strict=True))
        stream.expected_logprobs = list_reference_logprobs(reply)


def is_process_alive(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
