"""The export of a stopped store has every confirmed write, or says that it lacks some."""

import asyncio
import functools
import hashlib
import shutil
from contextlib import closing
from itertools import count

import google_crc32c
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.lane_records import DEPLOYMENT_KEY, LAST_EPOCH_KEY
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.state_directory import StateDirectory, StoreAccess
from orbitmesh.runtime.launcher.store import exports
from orbitmesh.runtime.launcher.store.backups import create_backup
from orbitmesh.runtime.launcher.store.restores import read_pending_store_id, stage_restore
from orbitmesh.store.backup import read_backup
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd import log as etcd_log
from orbitmesh.store.etcd.members import QUOTA_VARIABLE, MemberDisk
from orbitmesh.store.interface import StoreFullError, StoreUnavailableError
from orbitmesh.store.witness import Evidence, Witness
from tests.support.backups import run_command, write_entries
from tests.support.store_processes import (
    EmbeddedStoreProcess,
    EtcdCluster,
    execute_with_retries,
    stop_process,
)

STORE_ID = "5" * 32
FIRST_ENTRIES = {DEPLOYMENT_KEY: b"d", LAST_EPOCH_KEY: b"1", "streams/empty": b""}
BACK_ENDS = pytest.mark.parametrize("host", ["embedded", "etcd"], indirect=True)
ETCD = pytest.mark.parametrize("host", ["etcd"], indirect=True)


class Host:
    """A state directory with real store processes and a witness, and without a launcher."""

    def __init__(self, directory, back_end, run):
        self.state, self.run, self.backup_path = (
            StateDirectory(directory / "state"),
            run,
            directory / "backup",
        )
        self.state.manifest.store_id, self.confirmed = STORE_ID, {}
        self.witness = Witness(path=self.state.get_witness_path(STORE_ID))
        if back_end == "etcd":
            self.store = EtcdCluster(directory)
            self.store.get_disk = lambda member: MemberDisk(
                self.get_directory(member.name), directory / f"{member.name}.lock"
            )
            run(self.store.start_all_members())
        else:
            self.get_directory().mkdir(parents=True)
            (directory / "store").symlink_to(self.get_directory())
            self.store = EmbeddedStoreProcess(directory)
        self.client = create_store_client(self.store.url, None, self.store.tls, self.witness)

    def get_directory(self, name="store-0"):
        return self.state.get_store_directory(name, STORE_ID)

    def write_entries(self, entries):
        self.run(execute_with_retries(self.client, Transaction(writes=entries)))
        self.confirmed |= entries

    def export_entries(self, is_loss_accepted=False):
        self.report = exports.export_store(self.state.path, self.backup_path, "", is_loss_accepted)
        return read_entries(self.backup_path)

    def hash_files(self):
        paths = filter(lambda path: path.is_file(), self.state.path.rglob("*"))
        return {path: hashlib.sha1(path.read_bytes()).digest() for path in paths}


def read_entries(path):
    return {key: value for page in read_backup(path) for key, value in page.items()}


@pytest.fixture
def host(request, tmp_path, monkeypatch):
    with asyncio.Runner() as runner:
        host = Host(tmp_path, request.param, runner.run)
        monkeypatch.setattr(
            exports, "StateDirectory", lambda *_, **__: host.state
        )  # This process has its lock.
        with closing(host.store):
            host.write_entries(FIRST_ENTRIES)
            yield host
            runner.run(host.client.close())


@BACK_ENDS
def test_export_after_sigkill_under_load_has_every_confirmed_write(host):
    async def write_until_failure(writer):
        for index in count():
            writes = {f"streams/{writer}/{index}": bytes([index % 256]) * 300}
            try:
                await host.client.execute([Transaction(writes=writes)])
            except StoreUnavailableError:
                return
            host.confirmed |= writes
            if len(host.confirmed) == 200:
                host.store.close()

    async def write_concurrently():
        await asyncio.gather(*map(write_until_failure, range(4)))

    host.run(write_concurrently())
    host.store.close()
    hashes = host.hash_files()
    assert host.confirmed.items() <= host.export_entries().items()
    assert host.hash_files() == hashes
    assert not list(host.backup_path.parent.glob("*.partial"))


@ETCD
def test_export_has_the_last_write_whose_commit_index_no_log_has(host):
    """A torn record follows that write in every log."""
    host.write_entries({"streams/last": b"1"})
    host.store.close()
    for path in host.state.path.rglob("*.wal"):
        *_, last_record = etcd_log._read_records(path.read_bytes())
        with path.open("r+b") as file:
            file.seek(last_record.end_offset)
            file.write((4000).to_bytes(8, "little") + b"\x08\x02\x10\x01\x1a\x7f" * 100)
    assert host.export_entries() == host.confirmed
    assert "(log term " in host.report


@BACK_ENDS
def test_old_data_needs_consent(host, tmp_path):
    names = [path.name for path in host.state.path.glob("store-[0-2]")]
    old_entries = dict(host.confirmed)
    if len(names) > 1:
        host.run(host.store.start_all_members())  # It returns once each has the write.
    for name in names:
        shutil.copytree(host.get_directory(name), tmp_path / "old" / name)
    host.write_entries({"streams/lost": b"1"})
    host.store.close()
    exports.stage_stale_store(host.state, "", None)
    assert not host.state.get_pending_restore_path().exists()

    for name in names:
        shutil.rmtree(host.get_directory(name))
        shutil.copytree(tmp_path / "old" / name, host.get_directory(name))
    with pytest.raises(UsageError, match=r"lacks confirmed writes .* --accept-data-loss"):
        host.export_entries()
    assert not host.backup_path.exists()
    assert host.export_entries(is_loss_accepted=True) == old_entries
    assert "lacks confirmed writes" in host.report
    exports.stage_stale_store(host.state, "", None)
    assert read_pending_store_id(host.state.get_pending_restore_path()) not in ("", STORE_ID)
    assert read_entries(host.state.get_pending_restore_path()) == old_entries


@BACK_ENDS
def test_restore_of_an_export_that_is_behind_the_witness_needs_consent(host):
    """The export's own host has not witnessed the later write."""
    host.store.close()
    host.export_entries()
    stage_restore(host.state, host.backup_path)
    (pending_path := host.state.get_pending_restore_path()).unlink()
    host.witness.record_evidence(Evidence(10**6))
    with pytest.raises(UsageError, match=r"lacks confirmed writes .* --accept-data-loss"):
        stage_restore(host.state, host.backup_path)
    assert not pending_path.exists()
    stage_restore(host.state, host.backup_path, is_loss_accepted=True)
    assert read_entries(pending_path) == host.confirmed


@ETCD
def test_export_takes_the_most_advanced_member_that_can_be_read(host):
    stop_process(host.store.processes[host.store.members[0]])
    host.write_entries({"streams/later": b"1"})
    host.store.close()
    assert host.export_entries() == host.confirmed
    for name in ("store-1", "store-2"):
        (host.get_directory(name) / "etcd/member/snap/db").write_bytes(b"damaged" * 10_000)
    with pytest.raises(UsageError, match=r"store-0.* lacks confirmed writes"):
        host.export_entries()
    host.state.get_witness_path(STORE_ID).unlink()
    with pytest.raises(UsageError, match="is behind a log that cannot be read"):
        host.export_entries()


@pytest.mark.parametrize("host", ["embedded"], indirect=True)
def test_damaged_data_is_not_taken_for_an_empty_store(host):
    host.store.close()
    for path in host.get_directory().glob("store.sqlite*"):
        path.write_bytes(b"damaged" * 1000)
    with pytest.raises(UsageError, match="move it away"):
        exports.stage_stale_store(host.state, "embedded", None)
    shutil.rmtree(host.get_directory())
    with pytest.raises(UsageError, match="has no data on this host"):
        host.export_entries()
    with pytest.raises(UsageError, match="is not among its stores"):
        exports.export_store(host.state.path, host.backup_path, "6" * 32, is_loss_accepted=True)
    assert host.export_entries(is_loss_accepted=True) == {}
    exports.stage_stale_store(host.state, "embedded", None)
    assert read_entries(host.state.get_pending_restore_path()) == {}


@pytest.fixture
def small_quota(monkeypatch):
    monkeypatch.setenv(QUOTA_VARIABLE, "1000000")


@ETCD
def test_full_etcd_is_exported_and_its_loss_can_be_accepted(small_quota, host):
    with pytest.raises(StoreFullError):
        for index in range(1000):
            writes = {f"streams/{index}": bytes(100_000)}
            host.run(host.client.execute([Transaction(writes=writes)]))
            host.confirmed |= writes
    host.store.close()
    assert host.confirmed.items() <= host.export_entries().items()
    Witness(path=host.state.get_witness_path(STORE_ID)).record_evidence(Evidence(10**6))
    exports.stage_stale_store(host.state, "", None)
    assert host.confirmed.items() <= read_entries(host.state.get_pending_restore_path()).items()


@ETCD
def test_external_etcd_is_exported_without_its_witness(host):
    url, tls, state = host.store.url, host.store.tls, host.state
    state.manifest.store = url
    tls_paths = [str(path) for path in (tls.ca, tls.certificate, tls.key)]
    state.save_store_access(StoreAccess(url, b"", tls_paths, STORE_ID, is_external=True))
    host.run(host.client.close())
    host.client = create_store_client(url, None, tls, Witness(), STORE_ID)
    host.write_entries({"streams/restored": b"1"})
    state.get_witness_path(STORE_ID).unlink()
    with pytest.raises(UsageError, match="restore is unfinished"):
        create_backup(state.path, host.backup_path)
    host.write_entries(FIRST_ENTRIES)
    assert create_backup(state.path, host.backup_path) == len(host.confirmed)

    evidence = host.witness.table.get_evidence()._replace(revision=1000)
    Witness(path=state.get_witness_path(STORE_ID)).record_evidence(evidence)
    with pytest.raises(UsageError, match="lacks confirmed writes up to revision 1000"):
        host.export_entries()
    assert host.export_entries(is_loss_accepted=True) == host.confirmed


@pytest.mark.parametrize("host", ["embedded"], indirect=True)
def test_store_that_6d5362c_has_partly_restored_needs_consent(host):
    host.write_entries({"control/restore": b"step"})
    host.store.close()
    with pytest.raises(UsageError, match="only a part of a restore"):
        host.export_entries()
    assert host.export_entries(is_loss_accepted=True) == FIRST_ENTRIES


def test_command_refuses_a_running_or_missing_directory(tmp_path):
    run_backup = functools.partial(run_command, "backup", tmp_path / "backup", expected_status=2)
    assert "no cluster has run there" in run_backup(tmp_path / "state", "--offline")
    assert not (tmp_path / "state").exists()
    StateDirectory(tmp_path / "state")
    assert "another cluster is using it" in run_backup(tmp_path / "state", "--offline")


def test_damaged_backup_is_unreadable(tmp_path):
    data = write_entries({"streams/a": b"1"}, tmp_path / "backup").read_bytes()
    for damaged_data in (b"", data[:-1], data[:-5] + bytes([data[-5] ^ 1]) + data[-4:], b"SQLite format 3"):
        (tmp_path / "damaged").write_bytes(damaged_data)
        with pytest.raises(UsageError, match="is unreadable"):
            read_entries(tmp_path / "damaged")


def test_snapshot_without_its_state_supersedes_a_longer_log_of_an_earlier_term(tmp_path):
    entry, snapshot = (etcd_log._encode_numbers(each) for each in ({2: 2, 3: 200}, {1: 150, 2: 3}))
    segment_path, checksum = tmp_path / "member/wal/0.wal", 0
    for path in (segment_path, tmp_path / "member/snap/db"):
        path.parent.mkdir(parents=True)
        path.write_bytes(b"" if path == segment_path else b"database")
    with segment_path.open("ab") as file:
        for record_type, data in ((etcd_log._ENTRY_RECORD, entry), (etcd_log._SNAPSHOT_RECORD, snapshot)):
            checksum = google_crc32c.extend(checksum, data)
            file.write(etcd_log._encode_frame(record_type, data, checksum))
    assert etcd_log.read_log_position(tmp_path) == (2, 200)
    etcd_log.commit_last_entry(tmp_path)
    *_, state = etcd_log._read_records(segment_path.read_bytes())
    assert etcd_log._decode_message(state.data)[0] == {1: 3, 3: 150}
