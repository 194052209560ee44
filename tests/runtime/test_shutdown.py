"""What a launcher waits for when it starts, drains and stops."""

import asyncio
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing
from unittest.mock import AsyncMock, MagicMock

import httpx
import pytest

from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.launcher import launcher as launcher_module
from orbitmesh.runtime.launcher import peers
from orbitmesh.runtime.launcher.admin import drains as drains_module
from orbitmesh.runtime.launcher.admin.drains import DrainRequest, Drains
from orbitmesh.runtime.launcher.launcher import Launcher
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.etcd.channel import EtcdChannel
from orbitmesh.store.interface import StoreUnavailableError
from tests.support.cluster import start_cluster

HOST = Host(name="c", address="127.0.0.1")
TIMEOUT_S = 0.1


async def call_channel(port, _monkeypatch):
    async with aclosing(EtcdChannel([f"127.0.0.1:{port}"], None, TIMEOUT_S)) as channel:
        await channel.call_method("KV/Txn", {})


async def poll_peer(port, monkeypatch):
    monkeypatch.setattr(peers, "PEER_TIMEOUT_S", TIMEOUT_S)
    local_host = Host.model_construct(name="a", address="127.0.0.1", base_port=0)
    hosts = (local_host, Host.model_construct(name="b", address="127.0.0.1", base_port=port))
    layout = MagicMock(hosts=hosts, local_host=local_host, cluster_key=b"key")
    await peers.PeerExchange(layout, *[MagicMock()] * 5).exchange_states()


@pytest.mark.parametrize("iteration_count", range(4))
@pytest.mark.parametrize("send_request", [call_channel, poll_peer])
def test_cancellation_that_coincides_with_a_timeout_ends_the_task(send_request, iteration_count, monkeypatch):
    async def cancel_at_timeout(port):
        task = asyncio.create_task(send_request(port, monkeypatch))
        await asyncio.sleep(TIMEOUT_S / 2)
        time.sleep(TIMEOUT_S)  # The timer expires in the next iteration of the event loop.
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        is_cancel_requested = task.cancel()
        await asyncio.wait([task], timeout=10)
        assert task.cancelled() if is_cancel_requested else task.exception()

    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        asyncio.run(cancel_at_timeout(silent_server.getsockname()[1]))


def create_drains(execute):
    nodes = NodeDirectory(load_scenario("small"))
    cluster, layout = MagicMock(), MagicMock(hosts=(HOST,), local_host=HOST, node_hosts={0: HOST})
    cluster.deployment.context.nodes = nodes
    drains = Drains(cluster, layout, MagicMock(execute=execute))
    drains._check_remaining_service = AsyncMock(return_value={})
    drains.list_obstacles = lambda *_: []
    return drains


@pytest.mark.parametrize("failing_call_index", range(3))
def test_drain_outlasts_a_store_call_whose_reply_is_lost(failing_call_index):
    database, calls = SqliteStore(":memory:"), []

    async def execute(transactions):
        calls.append(database.execute(transactions))
        if len(calls) == failing_call_index + 1:
            raise StoreUnavailableError("etcdserver: leader changed")
        return calls[-1]

    drains = create_drains(execute)
    asyncio.run(drains.drain_nodes(DrainRequest(nodes=("sat-00-03",))))
    assert asyncio.run(drains.list_names()) == ["sat-00-03"]


def test_drain_of_a_shutdown_ends_at_its_timeout_during_a_store_call(monkeypatch, caplog):
    monkeypatch.setattr(drains_module, "SHUTDOWN_TIMEOUT_S", TIMEOUT_S)
    drains = create_drains(lambda _transactions: asyncio.Event().wait())
    asyncio.run(asyncio.wait_for(drains.drain_local_host(), 10))
    assert "without a complete drain" in caplog.text


@pytest.fixture
def launcher(monkeypatch):
    monkeypatch.setattr(launcher_module, "Cluster", MagicMock())
    monkeypatch.setattr(launcher_module, "POLL_INTERVAL_S", 0)
    launcher = Launcher(MagicMock(), MagicMock(), MagicMock(), MagicMock())
    launcher._cluster.exchange.peers = [HOST]
    return launcher


def test_last_host_ends_its_drain_once_the_others_count_as_unreachable(launcher):
    async def drain_local_host():
        launcher._cluster.exchange.is_reachable.return_value = False
        await asyncio.Event().wait()

    signals = asyncio.Queue()
    signals.put_nowait(signal.SIGTERM)
    shutdown = launcher._wait_for_shutdown(signals, MagicMock(drain_local_host=drain_local_host), MagicMock())
    asyncio.run(asyncio.wait_for(shutdown, 10))
    assert not launcher._cluster.exchange.is_reachable(HOST)


@pytest.mark.parametrize("is_prepared", [None, False, True])
def test_cold_start_waits_for_the_nodes_of_every_host(launcher, is_prepared):
    """None stands for a host that has never answered this one."""
    launcher._cluster.clock.is_started = False
    launcher._cluster.peer_states = (
        {} if is_prepared is None else {HOST.name: MagicMock(is_prepared=is_prepared)}
    )

    async def run_wait():
        task = asyncio.create_task(launcher._wait_for_prepared_hosts())
        for _ in range(20):
            await asyncio.sleep(0)
        return task.done()

    assert asyncio.run(run_wait()) == bool(is_prepared)


def test_signal_stops_the_launcher_while_a_deployment_reads_its_model(tmp_path, tiny_model_directory):
    (tmp_path / "model").mkdir()
    os.mkfifo(tmp_path / "model/config.json")
    with ThreadPoolExecutor(1) as executor, start_cluster(tmp_path, tiny_model_directory) as cluster:
        body = {"model": str(tmp_path / "model")}
        executor.submit(httpx.post, f"{cluster.admin_url}/deployments", json=body, timeout=None)
        with (tmp_path / "model/config.json").open("wb"):  # Returns once the launcher has opened it.
            assert cluster.stop() == 0
