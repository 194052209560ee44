"""An etcd member that still runs when the other two start without its host."""

import asyncio
import os
import signal
from contextlib import closing, suppress
from dataclasses import replace
from types import SimpleNamespace

import pytest

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host_store import HostStore
from orbitmesh.runtime.ports import find_free_ports
from orbitmesh.runtime.state_directory import LOCK_NAME, StateDirectory
from orbitmesh.store.etcd_start import MemberStarter, remove_omitted_member
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.store.witness import Witness
from tests.store.test_etcd_faults import change_disk, copy_disk, start_members, wait_for_condition
from tests.store.test_host_store import LOCAL_HOST, PEER
from tests.store.test_member_logs import execute_transaction
from tests.support.store_processes import EtcdCluster, pause_process

READ_STREAMS = Transaction(read_prefixes=("streams/",))


@pytest.fixture
def run():
    with asyncio.Runner() as runner:
        yield runner.run


@pytest.fixture
def cluster(tmp_path, run):
    (tmp_path / LOCK_NAME).touch()
    with closing(EtcdCluster(tmp_path)) as cluster:
        run(cluster.start_all_members())
        yield cluster


async def call_until_success(call):
    async with asyncio.timeout(60):
        while True:
            with suppress(StoreUnavailableError):
                return await call()
            await asyncio.sleep(0.05)


async def list_members(cluster):
    await cluster.start_member(cluster.members[0])
    return (await cluster.call_member(cluster.members[0], "cluster/member/list", {}))["members"]


async def move_leadership(cluster, target):
    """Each move starts a term."""
    target_id = (await cluster.call_member(target, "maintenance/status", {}))["header"]["member_id"]
    for member in cluster.members:
        status = await cluster.call_member(member, "maintenance/status", {})
        if status.get("leader") == status["header"]["member_id"]:
            await cluster.call_member(member, "maintenance/transfer-leadership", {"targetID": target_id})
            return
    raise StoreUnavailableError("no member is the leader")


def start_without_third_member(cluster, run, monkeypatch, disk):
    """Pause store-2 as the leader of a later term, and let a launcher accept the loss of the other disks."""
    *others, omitted = cluster.members
    for member in others:
        copy_disk(cluster, member)
    for member in cluster.members * 2:
        run(call_until_success(lambda member=member: move_leadership(cluster, member)))
    for index in range(30):
        run(execute_transaction(cluster, Transaction(writes={f"streams/lost/{index}": b"1"})))
    pause_process(cluster.processes[omitted])
    for member in others:
        pause_process(cluster.processes[member])
    for member in others:
        change_disk(cluster, member, disk)

    state, node_hosts = StateDirectory(cluster.directory), {0: LOCAL_HOST, 1: LOCAL_HOST, 2: PEER}
    layout = SimpleNamespace(
        hosts=(LOCAL_HOST, PEER), local_host=LOCAL_HOST, store="etcd", node_hosts=node_hosts
    )
    ports = SimpleNamespace(
        etcd_members=dict(enumerate(cluster.members)),
        store_url=cluster.url,
        store_key=b"",
        store_tls=cluster.tls,
    )
    host_store = HostStore(SimpleNamespace(stations=(), controllers=()), layout, ports, state, True)
    host_store.witness.record_evidence(cluster.witness.table.get_evidence())
    cluster.witness, cluster.unreachable_hosts = host_store.witness, {omitted}
    host_store._request_report = cluster.request_report
    wait_for_proof, descriptors = MemberStarter.wait_for_proof, {}

    async def record_descriptor(starter, report_reason):
        command, descriptors[starter.member] = await wait_for_proof(starter, report_reason)
        return command, descriptors[starter.member]

    async def wait_in_host_store(member):
        node = cluster.members.index(member)
        return await asyncio.to_thread(host_store.wait_for_member_start, node, print), descriptors[member]

    async def start_host():
        await start_members(cluster, others)
        assert (await host_store._read_report(others[0])).omitted_names == {omitted.name}
        client = host_store.create_client()
        await call_until_success(lambda: host_store.apply_operator_decisions(client, False))
        await client.close()

    with monkeypatch.context() as patch:
        patch.setattr(MemberStarter, "wait_for_proof", record_descriptor)
        patch.setattr(cluster, "wait_for_proof", wait_in_host_store)
        run(start_host())
    cluster.unreachable_hosts = set()
    run(execute_transaction(cluster, Transaction(writes={"streams/saved": b"1"})))


def continue_third_member(cluster, run):
    """Return the members whose processes have exited, as soon as there is one."""

    def list_exited_members():
        return [member for member, process in cluster.processes.items() if process.poll() is not None]

    cluster.processes[cluster.members[2]].send_signal(signal.SIGCONT)
    run(wait_for_condition(list_exited_members))
    return list_exited_members()


async def rejoin_third_member(cluster):
    maintenance = asyncio.create_task(cluster.maintain_members())  # It promotes the learner.
    await cluster.start_member(cluster.members[2])
    maintenance.cancel()


def remove_third_member(cluster, run):
    change_disk(cluster, cluster.members[2], "wiped")
    arguments = (cluster.members[2], cluster.members, cluster.tls, Witness().table)
    run(call_until_success(lambda: remove_omitted_member(*arguments)))


@pytest.mark.parametrize("disk", ["old", "wiped"])
def test_omitted_member_exits_at_its_return_and_rejoins(cluster, run, monkeypatch, disk):
    start_without_third_member(cluster, run, monkeypatch, disk)
    assert continue_third_member(cluster, run) == [cluster.members[2]]
    run(rejoin_third_member(cluster))
    assert [entry.get("isLearner") for entry in run(list_members(cluster))] == [None] * 3
    assert run(execute_transaction(cluster, READ_STREAMS)) == {"streams/saved": b"1"}


def test_member_that_serves_keeps_its_id(cluster, run, monkeypatch):
    monkeypatch.setattr("orbitmesh.store.etcd_gateway.CALL_TIMEOUT_S", 30)
    entries = run(list_members(cluster))
    arguments = (cluster.members[2], cluster.members, cluster.tls, Witness().table)
    run(remove_omitted_member(*arguments))
    assert run(list_members(cluster)) == entries


def test_removed_member_rejoins_at_another_address_after_an_unfinished_attempt(cluster, run):
    remove_third_member(cluster, run)
    for _ in range(2):
        cluster.members[2] = replace(cluster.members[2], peer_port=find_free_ports(1))
        os.close(run(asyncio.wait_for(cluster.wait_for_proof(cluster.members[2]), 60))[1])
    peer_urls = {url for entry in run(list_members(cluster)) for url in entry["peerURLs"]}
    assert peer_urls == {member.peer_url for member in cluster.members}


@pytest.mark.xfail(
    strict=True, reason="A new store does not know the id that the member got when it rejoined"
)
def test_omitted_member_that_has_rejoined_before_exits_at_its_return(cluster, run, monkeypatch):
    remove_third_member(cluster, run)
    run(rejoin_third_member(cluster))
    start_without_third_member(cluster, run, monkeypatch, "wiped")
    assert continue_third_member(cluster, run) == [cluster.members[2]]
