"""Hosts compare the committed entries of written logs, and retain data that may be another copy's."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import google_crc32c
import pytest

from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.runtime.launcher.cluster import Cluster
from orbitmesh.runtime.launcher.peers import StateRequest
from orbitmesh.runtime.launcher.store import host_store
from orbitmesh.runtime.launcher.store.agreement import ColdStart, StoreClaim
from orbitmesh.runtime.launcher.store.host_store import HostStore
from orbitmesh.store.etcd import log as etcd_log
from orbitmesh.store.etcd.members import EtcdMember, MemberDisk
from tests.store.test_host_store import HOSTS

STORE_ID = "v1-released-0"


def create_entries(term, *indexes, content=0):
    return [(etcd_log._ENTRY_RECORD, {2: term, 3: index, 5: content}) for index in indexes]


def create_state(term, commit_index):
    return etcd_log._STATE_RECORD, {1: term, 3: commit_index}


def create_snapshot(term, index):
    return etcd_log._SNAPSHOT_RECORD, {1: index, 2: term}


def write_log(directory, records):
    segment, checksum = b"", 0
    for record_type, numbers in records:
        data = etcd_log._encode_numbers(numbers)
        checksum = google_crc32c.extend(checksum, data)
        segment += etcd_log._encode_frame(record_type, data, checksum)
    for name, data in (("wal/0.wal", segment), ("snap/db", b"database")):
        path = directory / "etcd/member" / name
        path.parent.mkdir(parents=True)
        path.write_bytes(data)
    return MemberDisk(directory)


SHARED = [*create_entries(2, 1, 2), create_state(2, 2)]
ORIGINAL = [*SHARED, *create_entries(3, 3, 4, 5, 6), create_state(3, 6)]
DEPOSED = [*SHARED, *create_entries(2, 3, 4, 5)]
CLONE = [*SHARED, *create_entries(3, 3, content=1), create_state(3, 3)]
DISJOINT = [create_snapshot(3, 90), *create_entries(3, 91, content=1), create_state(3, 91)]


@pytest.mark.parametrize(
    ("records", "expected_indexes", "has_conflict"),
    [
        pytest.param([], (0, 0), False, id="empty"),
        pytest.param(DEPOSED, (1, 2), False, id="uncommitted-tail"),
        pytest.param(
            [*DEPOSED, *create_entries(3, 3), create_state(3, 3)], (1, 3), False, id="replaced-tail"
        ),
        pytest.param([*DEPOSED, create_state(3, 4)], (1, 2), False, id="state-before-snapshot"),
        pytest.param(
            [*DEPOSED, create_snapshot(3, 4), *create_entries(3, 5), create_state(3, 5)],
            (5, 1),
            False,
            id="snapshot-within-tail",
        ),
        pytest.param([*ORIGINAL, create_snapshot(3, 4)], (1, 6), False, id="local-snapshot"),
        pytest.param(DISJOINT, (91, 1), False, id="no-overlap"),
        pytest.param(
            [create_snapshot(2, 90), *create_entries(2, 91), create_state(2, 91)],
            (91, 1),
            True,
            id="later-index-of-an-earlier-term",
        ),
        pytest.param(CLONE, (1, 3), True, id="same-term"),
        pytest.param([*DEPOSED, create_state(2, 3)], (1, 3), True, id="other-term"),
    ],
)
def test_only_committed_entries_are_compared(tmp_path, records, expected_indexes, has_conflict):
    original = write_log(tmp_path / "original", ORIGINAL).read_committed_entries()
    log = write_log(tmp_path / "other", records).read_committed_entries()
    assert (log.first_index, len(log.checksums) // 4) == expected_indexes
    assert log.has_conflict(original) == original.has_conflict(log) == has_conflict


def create_host_store(directory, host, records, starts=()):
    state = StateDirectory(directory / host.name)
    state.write_json(f"store-starts-{STORE_ID}", starts)
    disk = write_log(state.get_store_directory("store-0", STORE_ID), records)
    layout = MagicMock(store="etcd", cluster_key=None, hosts=HOSTS, local_host=host, node_hosts=HOSTS)
    members = {index: EtcdMember("store-0", each.address, index, index) for index, each in enumerate(HOSTS)}
    ports = MagicMock(etcd_members=members, store_url="")
    nodes, options = MagicMock(stations=(), controllers=()), MagicMock(store_id=STORE_ID)
    return HostStore(nodes, layout, ports, state, options), disk


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("starts", [(), (ColdStart("upgrade", 6),)], ids=["released", "upgraded"])
def test_hosts_refuse_a_copy_that_diverged_under_an_earlier_release(tmp_path, starts):
    original, _ = create_host_store(tmp_path, HOSTS[0], ORIGINAL, starts)
    clone, _ = create_host_store(tmp_path, HOSTS[1], CLONE)
    files = read_files(tmp_path)
    assert "give an empty one" in original.record_peer_claim(HOSTS[1], clone.get_claim())
    assert "give an empty one" in clone.record_peer_claim(HOSTS[0], original.get_claim())
    assert original.choose_store() is None and read_files(tmp_path) == files


def test_data_without_a_common_index_is_retained_when_it_is_replaced(tmp_path):
    original, disk = create_host_store(tmp_path, HOSTS[0], ORIGINAL)
    clone, _ = create_host_store(tmp_path, HOSTS[1], DISJOINT)
    files, directory = read_files(disk.data_directory), disk.data_directory.parent
    assert original.record_peer_claim(HOSTS[1], clone.get_claim()) is None
    asyncio.run(original.open_store(original.choose_store()))
    assert original.get_claim(includes_logs=False).logs is None
    for _ in range(2):  # The second replacement follows the end of the retention.
        disk.deactivate_data()
        disk.delete_previous_data()
        disk.end_retention()
        assert [read_files(path) for path in directory.iterdir()] == [files]
        write_log(directory, DISJOINT)


def test_running_host_refuses_a_copy_that_is_behind(tmp_path):
    original, _ = create_host_store(tmp_path, HOSTS[0], ORIGINAL)
    original.record_peer_claim(HOSTS[1], StoreClaim(logs=()))
    asyncio.run(original.open_store(original.choose_store()))
    clone, _ = create_host_store(tmp_path, HOSTS[1], CLONE)
    assert clone.record_peer_claim(HOSTS[0], original.get_claim())


@pytest.mark.parametrize(("records", "has_conflict"), [(CLONE, True), (SHARED, False)], ids=["clone", "old"])
def test_joining_host_waits_for_the_logs_that_a_running_host_has_not_read(
    tmp_path, monkeypatch, records, has_conflict
):
    monkeypatch.setattr(host_store, "MemberMaintainer", lambda *_: AsyncMock())
    running, _ = create_host_store(tmp_path, HOSTS[0], ORIGINAL, (ColdStart("upgrade", 6),))
    joining, _ = create_host_store(tmp_path, HOSTS[1], records)
    cluster = MagicMock(**{"_programs.store": running})

    def poll_running_host(needs_logs):
        return Cluster._get_peer_state(cluster, StateRequest(False, needs_logs)).store_claim

    async def join_running_host():
        running.record_peer_claim(HOSTS[1], StoreClaim())
        await running.open_store(running.choose_store())
        maintenance = asyncio.create_task(running.maintain_store())
        assert joining.record_peer_claim(HOSTS[0], poll_running_host(True)) is None
        assert joining.choose_store() is None
        running.record_peer_claim(HOSTS[1], joining.get_claim())
        async with asyncio.timeout(30):
            while poll_running_host(True).logs is None:
                await asyncio.sleep(0.01)
        maintenance.cancel()

    asyncio.run(join_running_host())
    assert bool(joining.record_peer_claim(HOSTS[0], poll_running_host(True))) == has_conflict
    assert (joining.choose_store() is None) == has_conflict
    assert poll_running_host(False).logs is None
