import asyncio
import shutil
import signal
from contextlib import aclosing, closing

import pytest

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.store import etcd_client
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd_gateway import EtcdGateway
from orbitmesh.store.etcd_members import promote_member
from orbitmesh.store.interface import StoreUnavailableError
from tests.support.store_processes import EtcdCluster, execute_with_retries, stop_process

READ_ALL = Transaction(read_prefixes=("",))


@pytest.fixture
def run():
    with asyncio.Runner() as runner:
        yield runner.run


@pytest.fixture
def cluster(request, tmp_path, run):
    with closing(EtcdCluster(tmp_path, getattr(request, "param", ()))) as cluster:
        run(cluster.start_all_members())
        yield cluster


@pytest.fixture
def client(cluster, run):
    client = create_store_client(cluster.url, None, cluster.tls)
    yield client
    run(client.close())


async def call_member(cluster, member, method, arguments):
    async with aclosing(EtcdGateway([member.client_address], cluster.tls)) as gateway:
        return await gateway.call_method(method, arguments)


def write_key(run, client, key):
    run(execute_with_retries(client, Transaction(writes={key: b"1"})))


def read_keys(run, client):
    return set(run(execute_with_retries(client, READ_ALL)).values)


def test_paused_leader_lost_quorum_and_full_restart_lose_nothing(cluster, client, run):
    write_key(run, client, "first")
    statuses = {
        member: run(call_member(cluster, member, "maintenance/status", {})) for member in cluster.members
    }
    leader = next(
        member for member, status in statuses.items() if status["leader"] == status["header"]["member_id"]
    )
    cluster.processes[leader].send_signal(signal.SIGSTOP)
    write_key(run, client, "second")

    stop_process(cluster.processes[leader])
    stop_process(cluster.processes[next(member for member in cluster.members if member != leader)])
    for transaction in (Transaction(writes={"first": b"1"}), READ_ALL):
        with pytest.raises(StoreUnavailableError):
            run(client.execute([transaction]))

    cluster.close()
    run(cluster.start_all_members())
    assert read_keys(run, client) == {"first", "second"}


def test_member_with_an_old_or_empty_disk_is_a_learner_until_it_catches_up(cluster, client, run):
    old, wiped, other = cluster.members
    directory = cluster.directory
    cluster.processes[old].send_signal(signal.SIGSTOP)
    shutil.copytree(directory / old.name, directory / "backup")
    cluster.processes[old].send_signal(signal.SIGCONT)
    write_key(run, client, "first")
    stop_process(cluster.processes[old])
    shutil.rmtree(directory / old.name)
    (directory / "backup").rename(directory / old.name)
    write_key(run, client, "second")

    run(asyncio.wait_for(cluster.prepare_command(old), 60))
    with pytest.raises(TimeoutError):
        run(asyncio.wait_for(promote_member(old, cluster.members, cluster.tls), 0.5))
    run(call_member(cluster, other, "kv/range", {"key": b"any"}))
    entries = run(call_member(cluster, other, "cluster/member/list", {}))["members"]
    assert [entry["peerURLs"] for entry in entries if entry.get("isLearner")] == [[old.peer_url]]
    run(cluster.start_member(old))

    stop_process(cluster.processes[wiped])
    shutil.rmtree(directory / wiped.name)
    run(cluster.start_member(wiped))
    stop_process(cluster.processes[other])
    write_key(run, client, "third")
    assert read_keys(run, client) == {"first", "second", "third"}


def test_wiped_member_does_not_start_without_the_quorum_of_the_others(cluster, run):
    cluster.close()
    shutil.rmtree(cluster.directory / cluster.members[0].name)
    with pytest.raises(TimeoutError):
        run(asyncio.wait_for(cluster.prepare_command(cluster.members[0]), 0.5))


@pytest.mark.parametrize("cluster", [("--quota-backend-bytes=1000000",)], indirect=True)
def test_history_is_compacted_and_a_full_store_refuses_writes(cluster, client, run, monkeypatch):
    monkeypatch.setattr(etcd_client, "COMPACTION_INTERVAL_S", 0.05)
    write_key(run, client, "first")
    write_key(run, client, "first")

    async def read_first_revision_until_error():
        while True:
            await call_member(cluster, cluster.members[0], "kv/range", {"key": b"any", "revision": 1})
            await asyncio.sleep(0.05)

    with pytest.raises(StoreUnavailableError, match="compacted"):
        run(asyncio.wait_for(read_first_revision_until_error(), 30))

    confirmed_keys = {"first"}
    with pytest.raises(StoreUnavailableError, match="space exceeded"):
        for index in range(200):
            run(client.execute([Transaction(writes={f"large/{index}": bytes(300_000)})]))
            confirmed_keys.add(f"large/{index}")
    assert confirmed_keys <= read_keys(run, client)
