"""One of any number of clients compacts a real etcd, and none does so under a snapshot."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import pytest

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd import channel, compaction
from orbitmesh.store.etcd import client as etcd_client
from tests.support.store_processes import EtcdCluster, execute_with_retries


class ManualClock:
    """Replaces the time of the compaction module."""

    def __init__(self):
        self.now = 0.0
        self.sleepers = asyncio.Queue()

    async def sleep(self, _):
        self.sleepers.put_nowait(future := asyncio.get_running_loop().create_future())
        await future

    async def run_interval(self, client_count):
        """Let each client take its turn, and return once all of them sleep again."""
        self.now += compaction.COMPACTION_INTERVAL_S
        for index in range(2):
            for future in [await self.sleepers.get() for _ in range(client_count)]:
                self.sleepers.put_nowait(future) if index else future.set_result(None)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with closing(EtcdCluster(tmp_path_factory.mktemp("etcd"))) as cluster:
        asyncio.run(cluster.start_all_members())
        yield cluster


@pytest.fixture
def clock(monkeypatch):
    clock = ManualClock()
    monkeypatch.setattr(channel, "CALL_TIMEOUT_S", 60)
    monkeypatch.setattr(compaction, "asyncio", SimpleNamespace(sleep=clock.sleep))
    monkeypatch.setattr(compaction, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


@pytest.fixture
def compactions(monkeypatch):
    """Receives the revision of each compaction."""
    revisions, call_method = [], channel.EtcdChannel.call_method

    async def record_call(self, method, arguments, *rest, **options):
        if method == "KV/Compact":
            revisions.append(arguments["revision"])
        return await call_method(self, method, arguments, *rest, **options)

    monkeypatch.setattr(channel.EtcdChannel, "call_method", record_call)
    return revisions


def test_one_client_compacts_per_interval_until_the_last_is_lost(cluster, clock, compactions):
    async def run_clients():
        clients = [create_store_client(cluster.url, None, cluster.tls) for _ in range(5)]
        for client in clients:
            await execute_with_retries(client, Transaction(writes={"key": b""}))
        counts = []
        while clients:
            compactions.clear()
            for _ in range(2):
                await execute_with_retries(clients[0], Transaction(writes={"key": b""}))
                await clock.run_interval(len(clients))
            counts.append(len(compactions))
            await clients.pop().close()
            futures = [clock.sleepers.get_nowait() for _ in range(clock.sleepers.qsize())]
            for future in futures:
                if not future.cancelled():
                    clock.sleepers.put_nowait(future)
        return counts

    assert set(asyncio.run(run_clients())) <= {1, 2}


def test_snapshot_outlasts_several_intervals(cluster, clock, compactions, monkeypatch):
    monkeypatch.setattr(etcd_client, "SNAPSHOT_PAGE_SIZE", 1)
    keys = [f"key-{index}" for index in range(6)]

    async def read_slowly():
        client = create_store_client(cluster.url, None, cluster.tls)
        await execute_with_retries(
            client, Transaction(delete_prefixes=("",), writes=dict.fromkeys(keys, b"old"))
        )
        entries = {}
        async for page in client.read_snapshot():
            entries |= page
            await execute_with_retries(client, Transaction(writes=dict.fromkeys(keys, b"new")))
            await clock.run_interval(1)
        compactions.clear()
        await clock.run_interval(1)
        await client.close()
        return entries

    assert asyncio.run(read_slowly()) == dict.fromkeys(keys, b"old")
    assert len(compactions) == 1
