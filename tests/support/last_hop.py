"""An unreliable TCP link in front of a loopback server, and `orbitmesh gateway` as a process."""

import asyncio
import contextlib
import math
import subprocess
import sys
import time
from dataclasses import dataclass, field

import httpx

from orbitmesh.runtime.host.ports import find_free_ports
from tests.support.fake_station import serve_in_thread


@dataclass
class LastHop:
    faults: list[tuple[str, int]] = field(default_factory=list)
    """For each next connection: drop, stall or outage, and the response bytes that pass before it."""
    outage_s: float = 0.0
    """An outage stalls its connection, and every one that opens within this time."""
    responses: dict[int, bytes] = field(default_factory=dict)
    """What a proxy sends in the server's place, by the connection's number, which starts at 1."""
    connection_count: int = 0
    _outage_end_time: float = 0.0

    def serve_link(self, url):
        """Return a context manager that yields the URL of this link to url."""

        async def forward_connection(reader, writer):
            self.connection_count += 1
            with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
                if response := self.responses.get(self.connection_count):
                    writer.write(response)
                    writer.write_eof()
                if response or time.monotonic() < self._outage_end_time:
                    await reader.read()
                    return
                server_reader, server_writer = await asyncio.open_connection("127.0.0.1", httpx.URL(url).port)
                await asyncio.gather(
                    self._copy_bytes(reader, server_writer),
                    self._copy_bytes(server_reader, writer, *(self.faults.pop(0) if self.faults else ())),
                )

        async def serve_connections(listening_socket):
            await asyncio.start_server(forward_connection, sock=listening_socket)
            await asyncio.Future()

        return serve_in_thread(serve_connections)

    async def _copy_bytes(self, reader, writer, action="drop", remaining_bytes=math.inf):
        with contextlib.suppress(OSError):
            while remaining_bytes and (data := await reader.read(min(remaining_bytes, 4096))):
                writer.write(data)
                remaining_bytes -= len(data)
        if action == "drop":
            writer.close()
        elif action == "outage":
            self._outage_end_time = time.monotonic() + self.outage_s


@contextlib.contextmanager
def start_gateway(urls, *arguments):
    """Yield the gateway's URL."""
    port = find_free_ports(1)
    command = [sys.executable, "-m", "orbitmesh", "gateway", "--url", *urls, f"--port={port}", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline().startswith(b"ready")
            yield f"http://127.0.0.1:{port}"
        finally:
            process.terminate()
    assert process.returncode == 0
