"""An etcd member that still runs when the other two start without its host."""

import asyncio
import os
import signal
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.runtime.host.state_directory import LOCK_NAME, StateDirectory
from orbitmesh.runtime.launcher.store.host_store import HostStore
from orbitmesh.store.etcd.fences import MemberFences
from orbitmesh.store.etcd.gateway import request_peer_port
from orbitmesh.store.etcd.members import EtcdMember
from orbitmesh.store.etcd.start import MemberStarter, find_entry
from orbitmesh.store.etcd.tls import write_host_credentials
from orbitmesh.store.interface import StoreUnavailableError
from tests.store.test_etcd_faults import change_disk, copy_disk, get_waiting_reason, start_members
from tests.store.test_host_store import LOCAL_HOST, PEER
from tests.store.test_member_logs import execute_transaction
from tests.support.store_processes import CLUSTER_KEY, EtcdCluster, pause_process, stop_process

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
    call = partial(cluster.call_member, cluster.members[0], "cluster/member/list", {})
    return (await call_until_success(call))["members"]


async def move_leadership(cluster, target):
    """Each move starts a term."""
    target_id = (await cluster.call_member(target, "maintenance/status", {}))["header"]["member_id"]
    for member in cluster.members:
        status = await cluster.call_member(member, "maintenance/status", {})
        if status.get("leader") == status["header"]["member_id"]:
            await cluster.call_member(member, "maintenance/transfer-leadership", {"targetID": target_id})
            return
    raise StoreUnavailableError("no member is the leader")


def create_member_host(cluster, directory, node_hosts, tls):
    """Return the HostStore of the members that node_hosts assigns to LOCAL_HOST."""
    layout = SimpleNamespace(
        hosts=(LOCAL_HOST, PEER),
        local_host=LOCAL_HOST,
        store="etcd",
        node_hosts=node_hosts,
        cluster_key=CLUSTER_KEY,
    )
    ports = SimpleNamespace(
        etcd_members=dict(enumerate(cluster.members)), store_url=cluster.url, store_key=b"", store_tls=tls
    )
    nodes = SimpleNamespace(stations=(), controllers=())
    return HostStore(nodes, layout, ports, StateDirectory(directory), True)


def start_without_third_member(cluster, run, monkeypatch, disk):
    """Pause store-2 as the leader of a later term, and let a launcher accept the loss of the other disks."""
    others, omitted = cluster.members[:2], cluster.members[2]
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

    tls = write_host_credentials(CLUSTER_KEY, LOCAL_HOST.address, cluster.directory / "local-tls")
    host_store = create_member_host(cluster, cluster.directory, {0: LOCAL_HOST, 1: LOCAL_HOST, 2: PEER}, tls)
    host_store.witness.record_evidence(cluster.witness.table.get_evidence())
    cluster.witness = host_store.witness

    async def request_report(member):
        return None if member == omitted else await host_store._read_report(member)

    host_store._request_report = request_report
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
    run(execute_transaction(cluster, Transaction(writes={"streams/saved": b"1"})))
    return host_store


async def wait_for_loss_of_leadership(cluster, member):
    """A leader sends heartbeats for an election timeout before it steps down."""
    async with asyncio.timeout(60):
        while cluster.processes[member].poll() is None:
            try:
                if not (await cluster.call_member(member, "maintenance/status", {})).get("leader"):
                    return
            except StoreUnavailableError as error:
                if "no leader" in str(error):
                    return
            await asyncio.sleep(0.05)


def check_return_of_third_member(cluster, run, host_store):
    """Continue store-2, and then do what its launcher does with the state of host_store's host."""
    *others, omitted = cluster.members
    other_processes = [cluster.processes[member] for member in others]
    omitted_process = cluster.processes[omitted]
    omitted_process.send_signal(signal.SIGCONT)
    run(wait_for_loss_of_leadership(cluster, omitted))
    assert [process.poll() for process in other_processes] == [None, None]
    assert run(execute_transaction(cluster, READ_STREAMS)) == {"streams/saved": b"1"}
    directory = cluster.directory / "omitted-host"
    directory.mkdir()
    (directory / LOCK_NAME).touch()
    omitted_host = create_member_host(cluster, directory, {0: PEER, 1: PEER, 2: LOCAL_HOST}, cluster.tls)
    omitted_host.admit_members(
        host_store.fences.get_required_names(),
        lambda node: stop_process(cluster.processes[cluster.members[node]]),
    )
    assert omitted_process.poll() is not None
    run(rejoin_third_member(cluster))
    assert [entry.get("isLearner") for entry in run(list_members(cluster))] == [None] * 3
    assert run(execute_transaction(cluster, READ_STREAMS)) == {"streams/saved": b"1"}
    assert [process.poll() for process in other_processes] == [None, None]  # list_members hides an exit.


async def rejoin_third_member(cluster):
    maintenance = asyncio.create_task(cluster.maintain_members())  # It promotes the learner.
    await cluster.start_member(cluster.members[2])
    maintenance.cancel()


def remove_third_member(cluster, run):
    """Leave the state in which release 0.1.0 may have been stopped."""
    change_disk(cluster, cluster.members[2], "wiped")

    async def remove_member():
        if entry := find_entry(await list_members(cluster), cluster.members[2]):
            await cluster.call_member(cluster.members[0], "cluster/member/remove", {"ID": entry["ID"]})

    run(call_until_success(remove_member))


@pytest.mark.parametrize("disk", ["old", "wiped"])
def test_omitted_member_changes_nothing_at_its_return_and_rejoins(cluster, run, monkeypatch, disk):
    host_store = start_without_third_member(cluster, run, monkeypatch, disk)
    check_return_of_third_member(cluster, run, host_store)


def test_removed_member_rejoins_at_another_address_after_an_unfinished_attempt(cluster, run):
    remove_third_member(cluster, run)
    for _ in range(2):
        cluster.members[2] = replace(cluster.members[2], peer_port=find_free_ports(1))
        os.close(run(asyncio.wait_for(cluster.wait_for_proof(cluster.members[2]), 60))[1])
    peer_urls = {url for entry in run(list_members(cluster)) for url in entry["peerURLs"]}
    assert peer_urls == {member.peer_url for member in cluster.members}


def test_omitted_member_that_has_rejoined_before_changes_nothing_at_its_return(cluster, run, monkeypatch):
    remove_third_member(cluster, run)
    run(rejoin_third_member(cluster))
    host_store = start_without_third_member(cluster, run, monkeypatch, "wiped")
    check_return_of_third_member(cluster, run, host_store)


def test_omitted_member_replaces_another_lost_one(cluster, run, monkeypatch):
    start_without_third_member(cluster, run, monkeypatch, "old")
    for process in cluster.processes.values():
        stop_process(process)
    cluster.get_disk(cluster.members[1]).record_generation(cluster.witness.table.get_version().generation)
    cluster.unreachable_hosts, cluster.is_loss_accepted = {cluster.members[0]}, True
    run(start_members(cluster, cluster.members[1:]))
    assert run(execute_transaction(cluster, READ_STREAMS)) == {"streams/saved": b"1"}


def test_omission_confirms_no_write_while_a_member_accepts_the_omitted_one(cluster, run, monkeypatch):
    """Only store-0 restarts at first. Once both do, they exclude store-2, which stays a voter."""
    restarted, running, omitted = cluster.members
    run(cluster.start_member(running))
    pause_process(cluster.processes[omitted])
    change_disk(cluster, restarted, "wiped")
    cluster.unreachable_hosts, cluster.is_loss_accepted = {omitted}, True
    assert "store-1 still accepts that member" in run(get_waiting_reason(cluster, restarted))

    cluster.unreachable_hosts, cluster.is_loss_accepted = set(), False
    cluster.processes[omitted].send_signal(signal.SIGCONT)
    run(cluster.start_all_members())
    start_without_third_member(cluster, run, monkeypatch, "wiped")
    assert [entry.get("isLearner") for entry in run(list_members(cluster))] == [None] * 3
    omitted_tls = write_host_credentials(CLUSTER_KEY, PEER.address, cluster.directory / "omitted-tls")
    monkeypatch.setattr("orbitmesh.store.etcd.gateway.CALL_TIMEOUT_S", 60)
    for member in (restarted, running):
        with pytest.raises(StoreUnavailableError):
            run(request_peer_port(member.peer_url, "/version", omitted_tls))


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="Nothing restarts store-0 with a fence")
def test_start_continues_if_a_host_is_lost_after_the_first_member_has_started(cluster, run):
    first, second, lost = cluster.members
    for process in cluster.processes.values():
        stop_process(process)
    change_disk(cluster, second, "wiped")
    cluster.is_loss_accepted = True
    run(cluster.start_process(first))
    cluster.unreachable_hosts = {lost}
    try:
        run(asyncio.wait_for(cluster.start_process(second), 5))
    except TimeoutError:
        assert "store-0 still accepts that member" in cluster.waiting_reasons[second]
        raise


def test_member_is_killed_once_for_each_process_that_has_omitted_it():
    members = [EtcdMember(f"store-{index}", "127.0.0.1", 1 + index, 4 + index) for index in range(3)]
    events = []
    fences = [MemberFences(members, [member], events.append) for member in members]

    def list_admission_events(index):
        events.clear()
        fences[index].admit_member(
            members[index], fences[0].get_required_names(), lambda: events.append("kill")
        )
        return events

    names = {"*.store-0", "*.store-1"}
    for _ in range(2):
        (option,) = fences[0].create_options(members[0], [members[2]])
        names.add(option.partition("=")[2])
        assert list_admission_events(1) == []
        assert list_admission_events(2) == ["kill", names]
        assert list_admission_events(2) == []
    assert fences[0].create_options(members[0], []) == []
    assert fences[0].get_required_names() == set()


def test_name_that_excludes_two_members_restarts_both():
    members = [EtcdMember(f"store-{index}", "127.0.0.1", 1 + index, 4 + index) for index in range(3)]
    fences = [MemberFences(members, [member], Mock()) for member in members]
    (option,) = fences[0].create_options(members[0], members[1:])
    assert option.endswith(".store-1.store-2")
    kill_member = Mock()
    for index in (1, 2):
        fences[index].admit_member(members[index], fences[0].get_required_names(), kill_member)
    assert kill_member.call_count == 2
    assert MemberFences(members, members, Mock()).create_options(members[0], members[1:]) == []
