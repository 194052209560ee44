"""Failover and reconnection of EtcdChannel, through a TCP proxy in front of real members."""

import asyncio
import socket
import subprocess
import sys
from contextlib import aclosing, asynccontextmanager, closing, suppress

import pytest

from orbitmesh.store.etcd.channel import EtcdChannel
from orbitmesh.store.interface import StoreUnavailableError
from tests.support.store_processes import EtcdCluster

TIMEOUT_S = 30


@pytest.fixture(scope="module")
def etcd(tmp_path_factory):
    with closing(EtcdCluster(tmp_path_factory.mktemp("etcd"))) as cluster:
        asyncio.run(cluster.start_all_members())
        yield cluster


class Proxy:
    def __init__(self, port):
        self._port = port
        self.writers = []
        """The client's side of each connection."""
        self.reply_gates = []
        """While its event is clear, a connection forwards no reply."""
        self.closed_count = 0

    async def forward_connection(self, reader, writer):
        member_reader, member_writer = await asyncio.open_connection("127.0.0.1", self._port)
        self.writers.append(writer)
        self.reply_gates.append(gate := asyncio.Event())
        gate.set()

        async def forward_replies():
            while data := await member_reader.read(65536):
                await gate.wait()
                writer.write(data)

        task = asyncio.create_task(forward_replies())
        with suppress(ConnectionError, asyncio.CancelledError), closing(writer), closing(member_writer):
            while data := await reader.read(65536):
                member_writer.write(data)
        task.cancel()
        self.closed_count += 1


@asynccontextmanager
async def connect_through_proxy(etcd, *other_addresses):
    proxy = Proxy(etcd.members[0].client_port)
    async with await asyncio.start_server(proxy.forward_connection, "127.0.0.1", 0) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with aclosing(EtcdChannel([address, *other_addresses], etcd.tls, TIMEOUT_S)) as channel:
            channel._member_index = 0
            await channel.call_method("Maintenance/Status", {})
            yield proxy, channel


def create_key(channel, key):
    request = {
        "compare": [{"key": key, "target": "VERSION", "version": 0}],
        "success": [{"request_put": {"key": key}}],
    }
    return channel.call_method("KV/Txn", request)


async def wait_for_key(etcd, key):
    async with asyncio.timeout(TIMEOUT_S):
        while not (await etcd.call_member(etcd.members[1], "KV/Range", {"key": key})).kvs:
            await asyncio.sleep(0.01)


def test_timeout_replaces_the_connection_and_spares_its_other_calls(etcd):
    async def run_calls():
        async with connect_through_proxy(etcd) as (proxy, channel):
            proxy.reply_gates[0].clear()
            slow_call = asyncio.create_task(create_key(channel, b"slow"))
            with pytest.raises(StoreUnavailableError, match=r"no reply within 0\.05 s"):
                await channel.call_method("Maintenance/Status", {}, 0.05)
            assert (await create_key(channel, b"next")).succeeded
            assert (len(proxy.writers), proxy.closed_count) == (2, 0)
            proxy.reply_gates[0].set()
            assert (await slow_call).succeeded
            while not proxy.closed_count:
                await asyncio.sleep(0.01)

    asyncio.run(asyncio.wait_for(run_calls(), TIMEOUT_S))


def test_sent_call_is_not_repeated_and_leaves_the_timeout_of_its_caller_intact(etcd):
    async def run_calls():
        async with connect_through_proxy(etcd, etcd.members[1].client_address) as (proxy, channel):

            async def drop_connection():
                await wait_for_key(etcd, b"sent")
                proxy.writers[0].transport.abort()

            proxy.reply_gates[0].clear()
            task = asyncio.create_task(drop_connection())
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(None) as timeout:
                    with pytest.raises(StoreUnavailableError, match="Connection lost"):
                        await create_key(channel, b"sent")
                    timeout.reschedule(0)
                    await asyncio.Future()
            await task
            assert (await create_key(channel, b"at the next member")).succeeded
            assert len(proxy.writers) == 1

    asyncio.run(run_calls())


def test_refused_call_is_repeated_at_the_next_member(etcd):
    async def run_call(port):
        addresses = [f"127.0.0.1:{port}", etcd.members[0].client_address]
        async with aclosing(EtcdChannel(addresses, etcd.tls, TIMEOUT_S)) as channel:
            channel._member_index = 0
            return await create_key(channel, b"refused")

    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        assert asyncio.run(run_call(closed_port.getsockname()[1])).succeeded


def test_launcher_loads_no_grpc_module_for_its_nodes_to_inherit():
    program = """
import sys
import orbitmesh.runtime.launcher.launcher
from orbitmesh.store.client import create_store_client
create_store_client("etcd://127.0.0.1:1", None)
print(sorted({"grpclib", "h2", "google.protobuf"} & sys.modules.keys()))
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "[]\n"
