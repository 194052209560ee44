"""What a start learns from the entries in the logs of real etcd members. No maintainer runs."""

import asyncio
import shutil
from contextlib import closing
from dataclasses import replace
from itertools import combinations

import pytest

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd import start as etcd_start
from orbitmesh.store.etcd.channel import request_peer_port
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Witness
from tests.store.test_etcd_faults import (
    READ_ALL,
    change_disk,
    get_waiting_reason,
    wait_for_log_replay,
)
from tests.support.store_processes import EtcdCluster, execute_with_retries, stop_process


@pytest.fixture
def run():
    with asyncio.Runner() as runner:
        yield runner.run


@pytest.fixture
def cluster(tmp_path, run):
    with closing(EtcdCluster(tmp_path)) as cluster:
        run(cluster.start_all_members())
        yield cluster


async def execute_transaction(cluster, transaction):
    client = create_store_client(cluster.url, None, cluster.tls, cluster.witness)
    try:
        return (await execute_with_retries(client, transaction)).values
    finally:
        await client.close()


def test_committed_entries_conflict_only_between_copies_that_have_both_served(cluster, run, tmp_path):
    def save_value(value):
        run(cluster.start_all_members())
        for _ in range(5):
            run(execute_transaction(cluster, Transaction(writes={"saved": value})))
        cluster.close()
        return [cluster.get_disk(member).read_committed_entries() for member in cluster.members]

    shared_logs = save_value(b"shared")
    for member in cluster.members:
        shutil.copytree(tmp_path / member.name, tmp_path / f"{member.name}-copy")
    original_logs = save_value(b"original")
    for member in cluster.members:
        change_disk(cluster, member, "old")
    cluster.witness = Witness()
    clone_logs = save_value(b"clone")
    for logs in (original_logs, clone_logs):
        assert not any(log.has_conflict(other) for log, other in combinations(shared_logs + logs, 2))
    original, clone = (max(logs, key=lambda log: len(log.checksums)) for logs in (original_logs, clone_logs))
    assert original.has_conflict(clone) and clone.has_conflict(original)


def test_second_move_waits_while_the_source_replays_the_first(cluster, run, monkeypatch):
    source, *_ = cluster.members
    initial_entries = run(
        retry_store_call(lambda: request_peer_port(source.peer_url, "/members", cluster.tls))
    )
    for index in (1, 2):
        run(cluster.start_all_members())
        stop_process(cluster.processes[cluster.members[1]])
        run(execute_transaction(cluster, Transaction(writes={"saved": b"%d" % index})))
        run(cluster.start_member(source))
        if index == 2:
            cluster.close()
        change_disk(cluster, cluster.members[index], "wiped")
        cluster.members[index] = replace(cluster.members[index], peer_port=find_free_ports(1))
    run(cluster.start_process(source))
    run(wait_for_log_replay(cluster, source))

    async def request_during_replay(peer_url, path, tls):
        return initial_entries if path == "/members" else await request_peer_port(peer_url, path, tls)

    with monkeypatch.context() as patch:
        patch.setattr(etcd_start, "request_peer_port", request_during_replay)
        for member in cluster.members[1:]:
            assert "its address was" in run(get_waiting_reason(cluster, member))
    run(cluster.start_all_members())
    assert run(execute_transaction(cluster, READ_ALL)) == {"saved": b"2"}
