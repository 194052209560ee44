"""Real store processes on loopback ports, for tests."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing
from pathlib import Path

from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.store.etcd.channel import EtcdChannel
from orbitmesh.store.etcd.client import check_store_version
from orbitmesh.store.etcd.maintenance import MemberMaintainer
from orbitmesh.store.etcd.members import (
    EtcdMember,
    MemberDisk,
    MemberReport,
    create_environment,
    get_etcd_url,
)
from orbitmesh.store.etcd.start import MemberStarter
from orbitmesh.store.etcd.tls import write_host_credentials
from orbitmesh.store.interface import StoreClient, StoreUnavailableError
from orbitmesh.store.witness import Witness

CLUSTER_KEY = b"a cluster key for tests"
_SERVER_PROGRAM = """
import asyncio, socket, sys
from orbitmesh.store.embedded.server import serve_store
from orbitmesh.store.embedded.sqlite import SqliteStore
store = SqliteStore(sys.argv[1])
asyncio.run(serve_store(store, socket.socket(fileno=int(sys.argv[2])), sys.argv[3].encode() or None))
"""


def stop_process(process: subprocess.Popen) -> None:
    process.kill()
    process.wait()


def pause_process(process: subprocess.Popen) -> None:
    """Return once every thread has stopped, which is later than the return of the signal's system call."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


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
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.tls = write_host_credentials(CLUSTER_KEY, "127.0.0.1", directory / "tls")
        self.witness = Witness()
        self.unreachable_hosts: set[EtcdMember] = set()
        self.waiting_reasons: dict[EtcdMember, str] = {}
        port = find_free_ports(6)  # They stay reserved, so no other test takes those of a stopped member.
        self.members = [EtcdMember(f"store-{i}", "127.0.0.1", port + i, port + i + 3) for i in range(3)]
        self.url = get_etcd_url(self.members)
        self.processes: dict[EtcdMember, subprocess.Popen] = {}
        self._executor = ThreadPoolExecutor(1)

    def get_disk(self, member: EtcdMember) -> MemberDisk:
        return MemberDisk(self.directory / member.name)

    async def request_report(self, member: EtcdMember) -> MemberReport | None:
        return None if member in self.unreachable_hosts else self.get_disk(member).read_report()

    async def call_member(self, member: EtcdMember, method: str, arguments: dict):
        async with aclosing(EtcdChannel([member.client_address], self.tls, 30)) as channel:
            return await channel.call_method(method, arguments)

    async def wait_for_proof(self, member: EtcdMember) -> tuple[list[str], int]:
        starter = MemberStarter(
            member, self.members, self.get_disk(member), self.tls, self.witness.table, self.request_report
        )
        return await starter.wait_for_proof(lambda reason: self.waiting_reasons.update({member: reason}))

    async def start_process(self, member: EtcdMember) -> None:
        command, descriptor = await self.wait_for_proof(member)
        self.processes[member] = subprocess.Popen(command, pass_fds=[descriptor], env=create_environment())
        os.close(descriptor)

    async def start_member(self, member: EtcdMember) -> None:
        """Return once the member serves. Like the supervisor, restart it if it exits."""
        async with asyncio.timeout(60), aclosing(EtcdChannel([member.client_address], self.tls)) as channel:
            while True:
                if member not in self.processes or self.processes[member].poll() is not None:
                    await self.start_process(member)
                try:
                    await check_store_version(channel, Witness().table)
                    return
                except StoreUnavailableError:
                    await asyncio.sleep(0.05)

    def wait_for_maintenance_thread(self) -> None:
        """A maintainer deletes previous data in a thread, which continues while the event loop is stopped."""
        self._executor.submit(lambda: None).result()

    async def maintain_members(self) -> None:
        asyncio.get_running_loop().set_default_executor(self._executor)
        async with asyncio.TaskGroup() as group:
            for member in self.members:
                maintainer = MemberMaintainer(member, self.get_disk(member), self.tls, self.witness)
                group.create_task(maintainer.maintain_member())

    async def start_all_members(self) -> None:
        await asyncio.gather(*map(self.start_member, self.members))

    def close(self) -> None:
        for process in self.processes.values():
            stop_process(process)
