"""Real etcd members with current, old, empty and damaged disks."""

import asyncio
import os
import shutil
import signal
import time
from contextlib import closing, suppress
from dataclasses import replace
from random import Random

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd import channel as etcd_channel
from orbitmesh.store.etcd import client as etcd_client
from orbitmesh.store.etcd import compaction
from orbitmesh.store.etcd import maintenance as etcd_maintenance
from orbitmesh.store.etcd.log import LogPosition, read_log_position
from orbitmesh.store.etcd.members import QUOTA_VARIABLE, MemberDisk, MemberReport, create_command
from orbitmesh.store.etcd.start import StaleLogsError, choose_source
from orbitmesh.store.interface import StaleStoreError, StoreFullError, StoreUnavailableError
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Evidence, Witness
from tests.support.store_processes import EtcdCluster, execute_with_retries, pause_process, stop_process

READ_ALL = Transaction(read_prefixes=("",))
SEEDS = range(*map(int, os.environ.get("ORBITMESH_DISK_SEEDS", "0:1").split(":")))


@pytest.fixture
def runner():
    with asyncio.Runner() as runner:
        yield runner


@pytest.fixture
def run(runner):
    return runner.run


@pytest.fixture
def cluster(request, tmp_path, runner, monkeypatch):
    if quota_bytes := getattr(request, "param", None):
        monkeypatch.setenv(QUOTA_VARIABLE, str(quota_bytes))
    with closing(EtcdCluster(tmp_path)) as cluster:
        runner.run(cluster.start_all_members())
        maintenance = runner.get_loop().create_task(cluster.maintain_members())
        yield cluster
        assert not maintenance.done()


@pytest.fixture
def client(cluster, run):
    client = create_store_client(cluster.url, None, cluster.tls, cluster.witness)
    yield client
    run(client.close())


def write_key(run, client, key, value=b"1"):
    run(execute_with_retries(client, Transaction(writes={key: value})))


def write_large_value(run, client, key):
    """Raises StoreFullError. A timeout, which a busy disk can cause, is retried."""
    run(retry_store_call(lambda: client.execute([Transaction(writes={key: bytes(300_000)})])))


def read_keys(run, client):
    return set(run(execute_with_retries(client, READ_ALL)).values)


def copy_disk(cluster, member):
    pause_process(cluster.processes[member])
    cluster.wait_for_maintenance_thread()
    shutil.rmtree(cluster.directory / f"{member.name}-copy", ignore_errors=True)
    shutil.copytree(cluster.directory / member.name, cluster.directory / f"{member.name}-copy")
    cluster.processes[member].send_signal(signal.SIGCONT)


def change_disk(cluster, member, disk):
    stop_process(cluster.processes[member])
    cluster.wait_for_maintenance_thread()
    directory = cluster.directory / member.name
    if disk != "current":
        shutil.rmtree(directory / "etcd/member" if disk == "empty" else directory, ignore_errors=True)
    if disk == "old":
        shutil.copytree(cluster.directory / f"{member.name}-copy", directory)


async def wait_for_condition(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.05)


async def get_waiting_reason(cluster, member):
    cluster.waiting_reasons.clear()
    start = asyncio.create_task(cluster.wait_for_proof(member))
    await wait_for_condition(lambda: start.done() or member in cluster.waiting_reasons)
    assert start.cancel(), f"{member.name} started"
    return cluster.waiting_reasons[member]


async def wait_for_peer_port(cluster, member):
    """Return once it lists all members, which another member requires before it starts."""
    while True:
        with suppress(StoreUnavailableError):
            if len(await etcd_channel.request_peer_port(member.peer_url, "/members", cluster.tls) or ()) == 3:
                return
        await asyncio.sleep(0.05)


async def start_members(cluster, members, delays_s=(0, 0, 0)):
    async def start_member(member, delay_s):
        await asyncio.sleep(delay_s)
        await cluster.start_member(member)

    await asyncio.gather(*map(start_member, members, delays_s))


def test_paused_leader_lost_quorum_and_full_restart_lose_nothing(cluster, client, run):
    write_key(run, client, "first")
    statuses = {
        member: run(cluster.call_member(member, "Maintenance/Status", {})) for member in cluster.members
    }
    leader = next(member for member, status in statuses.items() if status.leader == status.header.member_id)
    pause_process(cluster.processes[leader])
    write_key(run, client, "second")

    stop_process(cluster.processes[leader])
    stop_process(cluster.processes[next(member for member in cluster.members if member != leader)])
    for transaction in (Transaction(writes={"first": b"1"}), READ_ALL):
        with pytest.raises(StoreUnavailableError):
            run(client.execute([transaction]))

    cluster.close()
    run(cluster.start_all_members())
    assert read_keys(run, client) == {"first", "second"}


def test_first_start_succeeds_when_one_member_is_early(tmp_path, run):
    with closing(EtcdCluster(tmp_path)) as cluster:
        run(start_members(cluster, cluster.members, [0, 1, 1]))
        assert len(run(cluster.call_member(cluster.members[2], "Cluster/MemberList", {})).members) == 3


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_stale_members_wait_for_the_only_current_one(cluster, client, run, disk):
    lagging, current, stale = cluster.members
    copy_disk(cluster, stale)
    stop_process(cluster.processes[lagging])
    write_key(run, client, "saved")
    cluster.close()
    change_disk(cluster, stale, disk)
    for member in (lagging, stale):
        assert "behind that of store-1" in run(get_waiting_reason(cluster, member))
    cluster.unreachable_hosts = {current}
    assert "the host of store-1" in run(get_waiting_reason(cluster, lagging))

    cluster.unreachable_hosts = set()
    run(cluster.start_all_members())
    stop_process(cluster.processes[current])
    assert read_keys(run, client) == {"saved"}


@pytest.mark.parametrize("current_index", range(3))
def test_lower_index_starts_first_when_two_members_acquire_their_locks_together(
    cluster, client, run, monkeypatch, current_index
):
    current = cluster.members[current_index]
    first, second = (member for member in cluster.members if member != current)
    stop_process(cluster.processes[first])
    write_key(run, client, "saved")
    cluster.close()
    change_disk(cluster, second, "wiped")
    barriers = {member: asyncio.Barrier(2) for member in cluster.members}

    async def request_report_in_lockstep(member):
        """Each of the two starters reads the locks before the other one can act on its own reading."""
        await barriers[member].wait()
        report = cluster.get_disk(member).read_report()
        await barriers[member].wait()
        return report

    async def start_in_lockstep():
        await cluster.start_process(current)
        await wait_for_peer_port(cluster, current)
        with monkeypatch.context() as patch:
            patch.setattr(cluster, "request_report", request_report_in_lockstep)
            starts = [asyncio.create_task(cluster.start_process(member)) for member in (first, second)]
            await asyncio.wait(starts, return_when=asyncio.FIRST_COMPLETED)
        assert starts[1].cancel()
        await starts[0]

    run(asyncio.wait_for(start_in_lockstep(), 60))
    assert f"waiting for {second.name} to catch up" in cluster.waiting_reasons[first]
    assert f"waiting for {first.name} to catch up" in cluster.waiting_reasons[second]
    run(cluster.start_all_members())
    assert read_keys(run, client) == {"saved"}


def test_start_does_not_wait_for_a_paused_peer_when_the_other_is_down(cluster, run, monkeypatch):
    paused, down, restarted = cluster.members
    pause_process(cluster.processes[paused])
    for member in (down, restarted):
        stop_process(cluster.processes[member])
    monkeypatch.setattr(etcd_channel, "CALL_TIMEOUT_S", 3600)
    cluster.unreachable_hosts = {paused}
    assert "the host of store-0" in run(get_waiting_reason(cluster, restarted))


def test_restart_keeps_the_previous_data_and_survives_the_loss_of_another_disk(cluster, client, run):
    first, restarted, wiped = cluster.members
    write_key(run, client, "saved")
    stop_process(cluster.processes[restarted])
    for peer in (first, wiped):  # Without their quorum, it would start from its own data.
        run(cluster.start_member(peer))
    disk = cluster.get_disk(restarted)
    position = disk.read_report().position
    os.close(run(cluster.wait_for_proof(restarted))[1])
    assert disk.read_report().previous_position == position > LogPosition()

    change_disk(cluster, wiped, "wiped")
    run(start_members(cluster, [restarted, wiped]))
    assert read_keys(run, client) == {"saved"}
    run(wait_for_condition(lambda: disk.get_previous_inode() is None))


def test_copy_of_a_disk_is_not_concurrent_with_the_deletion_of_its_previous_data(
    cluster, client, run, monkeypatch
):
    member, deletions = cluster.members[0], []
    delete_previous_data = MemberDisk.delete_previous_data

    def delete_slowly(disk):
        deletions.append(disk.get_previous_inode())
        time.sleep(0.5)
        delete_previous_data(disk)

    monkeypatch.setattr(MemberDisk, "delete_previous_data", delete_slowly)
    stop_process(cluster.processes[member])
    write_key(run, client, "later")  # Its log is now behind, so its data becomes the previous data.
    run(cluster.start_member(member))
    # The start calls delete_previous_data too, so wait for the call that has the present inode.
    get_inode = cluster.get_disk(member).get_previous_inode
    run(wait_for_condition(lambda: deletions and get_inode() in (None, *deletions)))
    copy_disk(cluster, member)
    assert [path.name for path in cluster.directory.glob(f"{member.name}-copy/*")] == ["etcd"]


def test_one_member_restarts_while_another_stays_down(cluster, client, run):
    down, restarted, _ = cluster.members
    stop_process(cluster.processes[down])
    write_key(run, client, "saved")
    stop_process(cluster.processes[restarted])
    run(cluster.start_member(restarted))
    assert read_keys(run, client) == {"saved"}


def test_rollback_of_every_disk_is_refused(cluster, client, run):
    write_key(run, client, "first")
    for member in cluster.members:
        copy_disk(cluster, member)
    write_key(run, client, "second")
    copied_index = max(read_log_position(path).entry_index for path in cluster.directory.glob("*-copy/etcd"))
    run(wait_for_condition(lambda: cluster.witness.table.get_evidence().log_index > copied_index))
    cluster.close()
    for member in cluster.members:
        change_disk(cluster, member, "old")
    for member in cluster.members:
        with pytest.raises(StaleLogsError, match="every member's disk is old or empty"):
            run(cluster.wait_for_proof(member))

    cluster.witness = Witness()  # The members start, as if only the client had witnessed the last write.
    run(cluster.start_all_members())
    for transaction in (READ_ALL, Transaction(writes={"refused": b"1"})):
        with pytest.raises(StaleStoreError, match="rolled back or emptied"):
            run(retry_store_call(lambda transaction=transaction: client.execute([transaction])))
    new_client = create_store_client(cluster.url, None, cluster.tls)
    assert read_keys(run, new_client) == {"first"}
    run(new_client.close())


@pytest.mark.parametrize("seed", SEEDS)
def test_random_disks_and_orders_of_return_lose_nothing(cluster, client, run, seed):
    random, confirmed_keys = Random(seed), set()
    for member in cluster.members:
        copy_disk(cluster, member)

    async def write_until_cancelled(prefix):
        while True:
            key = f"{prefix}/{len(confirmed_keys)}"
            await execute_with_retries(client, Transaction(writes={key: b"1"}))
            confirmed_keys.add(key)

    async def run_round(round_index):
        members = random.sample(cluster.members, 3)
        writers = [asyncio.create_task(write_until_cancelled(f"{round_index}/{index}")) for index in range(4)]
        # Every confirmed write is on two disks, or on the two that remain while members[0] is down.
        has_lagging_member = random.random() < 0.5
        if has_lagging_member:
            stop_process(cluster.processes[members[0]])
        key_count = len(confirmed_keys)
        await wait_for_condition(lambda: len(confirmed_keys) > key_count + 20)
        stopped_members = members[: random.choice([2, 3])]
        for member in stopped_members:
            cluster.processes[member].kill()
        for member in stopped_members:
            is_lost = member == members[1] or (member == members[0] and has_lagging_member)
            change_disk(cluster, member, random.choice(["old", "empty", "wiped"]) if is_lost else "current")
        await start_members(cluster, stopped_members, [random.uniform(0, 1) for _ in stopped_members])
        for writer in writers:
            writer.cancel()

    for round_index in range(3):
        run(run_round(round_index))
        assert confirmed_keys <= read_keys(run, client)


def test_log_position_ends_before_a_damaged_record(cluster, client, run):
    member = cluster.members[0]
    write_key(run, client, "first", b"the first value")
    write_key(run, client, "second")
    run(cluster.start_member(member))
    status = run(cluster.call_member(member, "Maintenance/Status", {}))
    cluster.close()
    data_directory = cluster.get_disk(member).data_directory
    position = read_log_position(data_directory)
    assert position == (status.raftTerm, status.raftIndex)
    (segment,) = data_directory.glob("member/wal/*.wal")
    segment.write_bytes(segment.read_bytes().replace(b"the first value", b"the first walue"))
    assert 0 < read_log_position(data_directory).entry_index <= position.entry_index - 2
    run(cluster.start_all_members())
    assert read_keys(run, client) == {"first", "second"}


def test_history_is_compacted(cluster, client, run, monkeypatch):
    monkeypatch.setattr(compaction, "COMPACTION_INTERVAL_S", 0.05)
    write_key(run, client, "first")
    write_key(run, client, "first")

    async def read_first_revision_until_error():
        while True:
            await cluster.call_member(cluster.members[0], "KV/Range", {"key": b"any", "revision": 1})
            await asyncio.sleep(0.05)

    with pytest.raises(StoreUnavailableError, match="compacted"):
        run(asyncio.wait_for(read_first_revision_until_error(), 30))


@pytest.mark.parametrize("cluster", [2_000_000], indirect=True)
def test_full_store_refuses_writes_until_deletions_free_it(cluster, client, run, monkeypatch):
    monkeypatch.setattr(etcd_maintenance, "RECLAIM_INTERVAL_S", 0.0)
    confirmed_keys = set()
    with pytest.raises(StoreFullError, match="space exceeded"):
        for index in range(200):
            write_large_value(run, client, f"large/{index}")
            confirmed_keys.add(f"large/{index}")
    assert confirmed_keys <= read_keys(run, client)
    run(execute_with_retries(client, Transaction(delete_prefixes=("large/",))))
    write_key(run, client, "small")
    assert read_keys(run, client) == {"small"}


@pytest.mark.parametrize(
    ("version", "prefix"), [("3.5.21", "--experimental-"), ("3.6.0", "--"), ("3.7.0-rc.1", "--")]
)
def test_options_match_the_release_of_etcd(tmp_path, monkeypatch, version, prefix):
    program = tmp_path / "etcd"
    program.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    program.chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path))
    cluster = EtcdCluster(tmp_path)
    command = create_command(cluster.members[0], tmp_path, cluster.tls)
    assert [option for option in command if "-san-" in option or option.startswith("--experimental")] == [
        f"{prefix}peer-skip-client-san-verification=true"
    ]


@pytest.mark.parametrize("last_request", ["write", "read", "deletion"])
def test_member_without_the_last_confirmed_change_does_not_start(tmp_path, run, last_request):
    """No maintainer runs, as in the moment between two of its rounds."""
    with closing(EtcdCluster(tmp_path)) as cluster:
        run(cluster.start_all_members())
        client, other_client = (
            create_store_client(cluster.url, None, cluster.tls, each) for each in (cluster.witness, Witness())
        )
        lagging, *current_members = cluster.members
        write_key(run, client, "first")
        stop_process(cluster.processes[lagging])
        if last_request == "deletion":
            run(execute_with_retries(client, Transaction(delete_prefixes=("first",))))
        elif last_request == "write":
            write_key(run, client, "last")
        else:
            write_key(run, other_client, "last")
            read_keys(run, client)
        run(other_client.close())
        cluster.close()
        for member in current_members:
            (tmp_path / member.name).rename(tmp_path / f"{member.name}-unmounted")
        with pytest.raises(StaleLogsError, match="every member's disk is old or empty"):
            run(cluster.wait_for_proof(lagging))

        for member in current_members:
            (tmp_path / f"{member.name}-unmounted").rename(tmp_path / member.name)
        run(start_members(cluster, current_members))
        assert read_keys(run, client) == (set() if last_request == "deletion" else {"first", "last"})
        run(client.close())


def test_long_log_of_a_deposed_leader_is_not_current():
    reports = {"store-0": MemberReport(False, LogPosition(term=2, entry_index=90), LogPosition())}
    with pytest.raises(StaleLogsError, match="old or empty"):
        choose_source("store-0", reports, Evidence(revision=40, log_index=50, log_term=3))


@pytest.mark.parametrize("is_running", [False, True])
def test_member_with_a_new_address_votes_again(tmp_path, run, is_running):
    with closing(EtcdCluster(tmp_path)) as cluster:
        run(cluster.start_all_members())
        client = create_store_client(cluster.url, None, cluster.tls, cluster.witness)
        first, second, lost = cluster.members
        write_key(run, client, "saved")
        run(cluster.start_member(first))
        change_disk(cluster, lost, "wiped")
        if not is_running:  # The second member must then join a cluster that lists the previous address.
            cluster.close()
            change_disk(cluster, second, "wiped")
        cluster.members[2] = replace(lost, peer_port=find_free_ports(1))
        run(cluster.start_all_members())
        stop_process(cluster.processes[first])
        assert read_keys(run, client) == {"saved"}
        run(client.close())


async def wait_for_log_replay(cluster, member):
    """A restarted member answers on its peer port before it has applied the entries of its log."""
    async with asyncio.timeout(60):
        while True:
            with suppress(StoreUnavailableError):
                version = await etcd_channel.request_peer_port(member.peer_url, "/version", cluster.tls)
                if version["etcdcluster"] != "not_decided":
                    return
            await asyncio.sleep(0.05)


def test_move_of_two_members_without_their_data_is_refused_and_loses_nothing(tmp_path, run):
    """As in the growth from one host to three."""
    with closing(EtcdCluster(tmp_path)) as cluster:
        run(cluster.start_all_members())
        client = create_store_client(cluster.url, None, cluster.tls, cluster.witness)
        write_key(run, client, "saved")
        run(cluster.start_member(cluster.members[0]))
        cluster.close()
        first, *others = cluster.members
        for member in others:
            change_disk(cluster, member, "wiped")
        cluster.members[1:] = [replace(member, peer_port=find_free_ports(1)) for member in others]
        run(cluster.start_process(first))
        run(wait_for_log_replay(cluster, first))
        for member in cluster.members[1:]:
            with pytest.raises(UsageError, match="only one member at a time"):
                run(asyncio.wait_for(cluster.wait_for_proof(member), 60))
        cluster.close()
        cluster.members[1:] = others
        run(cluster.start_all_members())
        assert read_keys(run, client) == {"saved"}
        run(client.close())


def test_snapshot_survives_the_loss_of_the_member_that_it_reads(cluster, client, run, monkeypatch):
    monkeypatch.setattr(etcd_client, "SNAPSHOT_PAGE_SIZE", 1)
    for key in "abc":
        write_key(run, client, key)

    def get_contacted_process():
        return cluster.processes[cluster.members[client._channel._member_index]]

    async def read_snapshot_keys():
        (paused_process := get_contacted_process()).send_signal(signal.SIGSTOP)
        pages = client.read_snapshot()
        keys = list(await anext(pages))
        paused_process.send_signal(signal.SIGCONT)
        monkeypatch.setattr(etcd_client, "SNAPSHOT_TIMEOUT_S", 1.0)
        get_contacted_process().send_signal(signal.SIGSTOP)
        return keys + [key async for page in pages for key in page]

    assert run(read_snapshot_keys()) == ["a", "b", "c"]


def test_member_without_a_leader_counts_as_responsive(cluster, run):
    member, *peers = cluster.members
    for peer in peers:
        stop_process(cluster.processes[peer])
    maintainer = etcd_maintenance.MemberMaintainer(
        member, cluster.get_disk(member), cluster.tls, cluster.witness
    )

    async def wait_for_reply():
        with pytest.raises(StoreUnavailableError, match="no leader"):
            while True:
                await cluster.call_member(member, "Maintenance/Status", {})
                await asyncio.sleep(0.1)
        maintenance = asyncio.create_task(maintainer.maintain_member())
        while not maintainer.reply_time:
            await asyncio.sleep(0.1)
        maintenance.cancel()
        await asyncio.wait([maintenance])

    run(asyncio.wait_for(wait_for_reply(), 30))
    assert maintainer.reply_time > 0
