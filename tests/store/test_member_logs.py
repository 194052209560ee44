"""What a start learns from the entries in the logs of real etcd members. No maintainer runs."""

import asyncio
from contextlib import aclosing, closing
from dataclasses import replace

import pytest

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd import start as etcd_start
from orbitmesh.store.etcd.gateway import request_peer_port
from orbitmesh.store.etcd.log import GENERATION_KEY, read_proposed_generations
from orbitmesh.store.etcd.maintenance import MemberMaintainer
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Evidence, Witness
from tests.store.test_etcd_faults import (
    READ_ALL,
    change_disk,
    copy_disk,
    get_waiting_reason,
    start_members,
    wait_for_log_replay,
)
from tests.support.store_processes import EtcdCluster, execute_with_retries, stop_process


@pytest.fixture
def run():
    with asyncio.Runner() as runner:
        yield runner.run


@pytest.fixture
def cluster(tmp_path, run):
    """Every disk has recorded the first generation."""
    with closing(EtcdCluster(tmp_path)) as cluster:
        run(cluster.start_all_members())
        generation = run(start_generation(cluster, cluster.witness))
        run(cluster.start_all_members())
        for member in cluster.members:
            cluster.get_disk(member).record_generation(generation)
        yield cluster


async def execute_transaction(cluster, transaction, witness=None):
    client = create_store_client(cluster.url, None, cluster.tls, witness or cluster.witness)
    try:
        return (await execute_with_retries(client, transaction)).values
    finally:
        await client.close()


async def start_generation(cluster, witness):
    """Accept the loss of a later revision than the store's, and return the new generation."""
    if (evidence := cluster.witness.table.get_evidence()) != Evidence():
        witness.record_evidence(evidence._replace(revision=evidence.revision + 1000))
    client = create_store_client(cluster.url, None, cluster.tls, witness)
    await retry_store_call(client.accept_stale_store)
    await client.close()
    await execute_transaction(cluster, Transaction(writes={"saved": b"1"}), witness)
    return witness.table.get_version().generation


@pytest.mark.parametrize(("recorded_count", "is_witnessed"), [(0, True), (1, True), (1, False), (0, False)])
def test_members_start_after_a_stop_just_after_a_new_generation(cluster, run, recorded_count, is_witnessed):
    generation = run(start_generation(cluster, cluster.witness if is_witnessed else Witness()))
    run(cluster.start_all_members())
    cluster.close()
    for member in cluster.members[:recorded_count]:
        cluster.get_disk(member).record_generation(generation)
    run(cluster.start_all_members())
    assert run(execute_transaction(cluster, READ_ALL)) == {"saved": b"1"}


def test_longer_log_without_the_entry_of_the_generation_stays_old(cluster, run):
    """That log reaches the witnessed position, and a client value in it imitates the entry."""
    for member in cluster.members:
        copy_disk(cluster, member)
    next_generation = 2**40
    forged_put = GENERATION_KEY + b"\x12\x0d%d" % next_generation
    for index in range(20):
        run(execute_transaction(cluster, Transaction(writes={f"lost/{index}": forged_put})))
    run(cluster.start_all_members())
    cluster.close()
    for member in cluster.members:
        assert next_generation not in read_proposed_generations(cluster.get_disk(member).data_directory)
    *others, returning = cluster.members
    for member in others:
        change_disk(cluster, member, "old")
    (cluster.directory / returning.name).rename(cluster.directory / "lost")
    cluster.witness.record_evidence(Evidence(next_generation - 1, 1))
    cluster.is_loss_accepted = True
    run(start_members(cluster, others))
    assert run(start_generation(cluster, cluster.witness)) == next_generation
    cluster.is_loss_accepted = False
    run(start_members(cluster, others))
    cluster.close()
    (cluster.directory / "lost").rename(cluster.directory / returning.name)
    report = cluster.get_disk(returning).read_report()
    assert report.position.entry_index > cluster.witness.table.get_evidence().log_index

    run(get_waiting_reason(cluster, returning))
    assert cluster.get_disk(returning).read_report() == report
    run(cluster.start_all_members())
    assert run(execute_transaction(cluster, READ_ALL)) == {"saved": b"1"}


def test_maintainer_changes_no_disk_for_a_generation_that_its_host_has_not_witnessed(cluster, run):
    member, *peers = cluster.members
    disk, previous_generation = cluster.get_disk(member), cluster.witness.table.get_version().generation
    (cluster.directory / member.name / "etcd.previous").mkdir()
    generation = run(start_generation(cluster, Witness()))

    async def check_member():
        maintainer = MemberMaintainer(member, peers, disk, cluster.tls, cluster.witness)
        async with aclosing(maintainer._gateway):
            await retry_store_call(maintainer._check_member)
        return disk.read_report().generation, disk.get_previous_inode() is not None

    assert run(check_member()) == (previous_generation, True)
    run(execute_transaction(cluster, READ_ALL))
    assert run(check_member()) == (generation, False)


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
