"""Real store processes on loopback ports, for tests."""

import asyncio
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.store.etcd_members import EtcdMember, get_etcd_url, prepare_member, promote_member
from orbitmesh.store.interface import StoreClient, StoreUnavailableError
from orbitmesh.store.tls import write_host_credentials

CLUSTER_KEY = b"a cluster key for tests"
_SERVER_PROGRAM = """
import asyncio, socket, sys
from orbitmesh.store.server import serve_store
asyncio.run(serve_store(sys.argv[1], socket.socket(fileno=int(sys.argv[2])), sys.argv[3].encode() or None))
"""


def stop_process(process: subprocess.Popen) -> None:
    process.kill()
    process.wait()


async def execute_with_retries(client: StoreClient, transaction: Transaction) -> TransactionResult:
    async with asyncio.timeout(60):
        while True:
            try:
                return (await client.execute([transaction]))[0]
            except StoreUnavailableError:
                await asyncio.sleep(0.05)


class EmbeddedStoreProcess:
    tls = None

    def __init__(self, directory: Path, key: str = "") -> None:
        self.path = directory / "store" / "store.sqlite"
        self._key = key
        self._socket = socket.create_server(("127.0.0.1", 0))
        self.port = self._socket.getsockname()[1]
        self.url = f"embedded://127.0.0.1:{self.port}"
        self.start_process()

    def start_process(self) -> None:
        descriptor = self._socket.fileno()
        command = [sys.executable, "-c", _SERVER_PROGRAM, str(self.path), str(descriptor), self._key]
        self.process = subprocess.Popen(command, pass_fds=[descriptor])

    def close(self) -> None:
        stop_process(self.process)
        self._socket.close()


class EtcdCluster:
    def __init__(self, directory: Path, options: tuple[str, ...] = ()) -> None:
        self.directory = directory
        self.tls = write_host_credentials(CLUSTER_KEY, "127.0.0.1", directory / "tls")
        self._options = options
        with ExitStack() as stack:
            sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(6)]
            ports = [each.getsockname()[1] for each in sockets]
        self.members = [EtcdMember(f"store-{i}", "127.0.0.1", ports[i], ports[i + 3]) for i in range(3)]
        self.url = get_etcd_url(self.members)
        self.processes: dict[EtcdMember, subprocess.Popen] = {}

    async def prepare_command(self, member: EtcdMember) -> list[str]:
        return await prepare_member(member, self.members, self.directory / member.name, self.tls)

    async def start_member(self, member: EtcdMember) -> None:
        async with asyncio.timeout(60):
            self.processes[member] = subprocess.Popen([*await self.prepare_command(member), *self._options])
            await promote_member(member, self.members, self.tls)

    async def start_all_members(self) -> None:
        await asyncio.gather(*map(self.start_member, self.members))

    def close(self) -> None:
        for process in self.processes.values():
            stop_process(process)
