import asyncio
import os
import resource
import shutil
import signal
import socket
import sqlite3
import stat
from contextlib import closing

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.store.client import create_store_client
from orbitmesh.store.embedded import client as embedded_client
from orbitmesh.store.embedded import server
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.store.witness import Witness, read_evidence
from tests.store.test_host_store import create_layout, open_host_store
from tests.support.store_processes import EmbeddedStoreProcess, execute_with_retries, stop_process

READ_ALL = Transaction(read_prefixes=("",))


@pytest.fixture
def store(tmp_path):
    with closing(EmbeddedStoreProcess(tmp_path, key="secret")) as store:
        yield store


@pytest.fixture
def run():
    with asyncio.Runner() as runner:
        yield runner.run


@pytest.fixture
def client(store, run):
    client = create_store_client(store.url, b"secret")
    run(execute_with_retries(client, Transaction(writes={"saved": b"1"})))
    yield client
    run(client.close())


def test_confirmed_write_survives_sigkill(store, client, run):
    stop_process(store.process)
    store.start_process()
    assert run(execute_with_retries(client, READ_ALL)).values == {"saved": b"1"}


def test_request_to_a_paused_store_times_out(store, client, run, monkeypatch):
    monkeypatch.setattr(embedded_client, "STORE_TIMEOUT_S", 0.3)
    store.process.send_signal(signal.SIGSTOP)
    with pytest.raises(StoreUnavailableError, match="TimeoutError"):
        run(client.execute([READ_ALL]))
    store.process.send_signal(signal.SIGCONT)
    assert run(execute_with_retries(client, READ_ALL)).values == {"saved": b"1"}


def test_full_disk_fails_writes_and_recovers(store, client, run):
    original_limits = resource.prlimit(store.process.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(store.process.pid, resource.RLIMIT_FSIZE, (200_000, original_limits[1]))
    write = Transaction(writes={"large": bytes(500_000)})
    with pytest.raises(StoreUnavailableError, match="SQLite failed"):
        run(client.execute([write]))
    assert run(client.execute([READ_ALL]))[0].values == {"saved": b"1"}
    resource.prlimit(store.process.pid, resource.RLIMIT_FSIZE, original_limits)
    assert run(client.execute([write]))[0].succeeded


@pytest.mark.parametrize("key", [None, b"other"])
def test_client_with_another_key_is_refused(store, client, run, key):
    with pytest.raises(StoreUnavailableError, match="another cluster key"):
        run(create_store_client(store.url, key).execute([Transaction(delete_prefixes=("",))]))
    assert run(client.execute([READ_ALL]))[0].values == {"saved": b"1"}


def test_server_closes_a_connection_that_sends_no_valid_proof(store, client, run):
    async def send_invalid_handshake():
        reader, writer = await asyncio.open_connection("127.0.0.1", store.port)
        with closing(writer):
            writer.write(bytes(48))
            return await reader.read()

    assert len(run(send_invalid_handshake())) == 48
    assert run(client.execute([READ_ALL]))[0].succeeded


def test_files_are_private(store, client):
    paths = [store.path.parent, *store.path.parent.iterdir()]
    assert len(paths) >= 3
    assert [stat.S_IMODE(path.stat().st_mode) & 0o077 for path in paths] == [0] * len(paths)


def test_second_process_cannot_open_the_database(store, client):
    with pytest.raises(UsageError, match="locked"):
        SqliteStore(store.path)


def test_other_schema_version_and_damaged_file_are_refused(tmp_path):
    with closing(sqlite3.connect(tmp_path / "newer")) as connection:
        connection.execute("PRAGMA user_version = 3")
    with pytest.raises(UsageError, match="schema version is 3, expected at most 2"):
        SqliteStore(tmp_path / "newer")
    (tmp_path / "damaged").write_bytes(b"x" * 4096)
    with pytest.raises(UsageError, match="not a database"):
        SqliteStore(tmp_path / "damaged")


@pytest.mark.parametrize(
    "url", ["", "redis://a:1", "etcd://", "etcd://a", "etcd://a:99999", "embedded://a:1,b:2"]
)
def test_invalid_url_is_a_usage_error(url):
    with pytest.raises(UsageError, match="--store is"):
        create_store_client(url, None)


@pytest.mark.parametrize("has_log", [False, True])
def test_truncated_database_is_refused(tmp_path, has_log):
    path = tmp_path / "store/store.sqlite"
    with closing(SqliteStore(path)) as store:
        store.execute([Transaction(writes={f"{index:04}": bytes(1000) for index in range(100)})])
    with closing(SqliteStore(path)) as store:
        if has_log:
            store.execute([Transaction(writes={"last": bytes(10_000)})])
        shutil.copytree(path.parent, tmp_path / "copy")
    os.truncate(tmp_path / "copy/store.sqlite", 40_960)
    with pytest.raises(UsageError, match="put an intact copy"):
        SqliteStore(tmp_path / "copy/store.sqlite")


def flip_key_bit(path, copy_index, byte_index, mask):
    """Damage the key b/2 in the table (copy_index 0) or in its index (1)."""
    data = path.read_bytes()
    offset = (data.index(b"b/2"), data.rindex(b"b/2"))[copy_index] + byte_index
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes([data[offset] ^ mask]))


@pytest.fixture
def database_path(tmp_path):
    path = tmp_path / "store.sqlite"
    with closing(SqliteStore(path)) as store:
        store.execute([Transaction(writes=dict.fromkeys(["a/1", "b/1", "b/2", "d/1", "d/2"], b"value"))])
    return path


def test_damaged_index_key_is_refused_at_the_start(database_path):
    flip_key_bit(database_path, 1, 0, 1)
    with pytest.raises(UsageError, match="put an intact copy"):
        SqliteStore(database_path)


@pytest.mark.parametrize("copy_index", [0, 1])
def test_key_that_is_damaged_after_the_start_is_never_reported_as_absent(database_path, copy_index):
    with closing(SqliteStore(database_path)) as store:
        intact_data = database_path.read_bytes()
        for bit_index in range(24):
            flip_key_bit(database_path, copy_index, bit_index // 8, 1 << bit_index % 8)
            store._connection.execute("PRAGMA shrink_memory")  # As when other pages have filled the cache.
            for transaction in (Transaction(read_prefixes=("b/",)), Transaction(conditions={"b/2": None})):
                with pytest.raises(StoreUnavailableError, match="a key differs"):
                    store.execute([transaction])
            with pytest.raises(sqlite3.DatabaseError, match="a key differs"):
                list(store.read_snapshot())
            database_path.write_bytes(intact_data)


async def start_local_server(store, witness=None):
    listening_socket = socket.create_server(("127.0.0.1", 0))
    client = create_store_client(f"embedded://127.0.0.1:{listening_socket.getsockname()[1]}", None)
    return asyncio.create_task(server.serve_store(store, listening_socket, None, witness)), client


def test_server_stops_once_its_file_proves_corrupt(database_path, run):
    with closing(SqliteStore(database_path)) as store:
        task, client = run(start_local_server(store))
        flip_key_bit(database_path, 1, 0, 1)
        store._connection.execute("PRAGMA shrink_memory")
        for transaction in (READ_ALL, Transaction(read_prefixes=("d/2",))):
            with pytest.raises(StoreUnavailableError):
                run(client.execute([transaction]))
        run(asyncio.wait_for(task, 30))


def test_stalled_snapshot_ends_and_frees_the_log(database_path, run, monkeypatch):
    monkeypatch.setattr(server, "SNAPSHOT_IDLE_TIMEOUT_S", 0.05, raising=False)

    async def stall_snapshot(store):
        task, client = await start_local_server(store)
        await client.execute([Transaction(writes=dict.fromkeys("uvwxyz", bytes(200_000)))])
        snapshot = client.read_snapshot()
        await anext(snapshot)
        await asyncio.sleep(0.2)
        for index in range(24):
            await client.execute([Transaction(writes={f"large/{index}": bytes(500_000)})])
        assert database_path.with_name("store.sqlite-wal").stat().st_size < 6_000_000
        with pytest.raises(StoreUnavailableError, match="snapshot ended"):
            await anext(snapshot)
        await client.close()
        task.cancel()

    with closing(SqliteStore(database_path)) as store:
        run(stall_snapshot(store))


def test_witness_file_is_synced_before_the_reply_is_returned(store, client, run, tmp_path, monkeypatch):
    path, synced_revisions = tmp_path / "store-witness", [0]
    monkeypatch.setattr(os, "fdatasync", lambda _: synced_revisions.append(read_evidence(path).revision))
    witnessed_client = create_store_client(store.url, b"secret", witness=Witness(path=path))
    run(witnessed_client.execute([Transaction(writes={"token": b"1"})]))
    run(witnessed_client.close())
    assert synced_revisions[-1] == read_evidence(path).revision > 1


def test_value_whose_type_is_damaged_keeps_its_bytes(database_path):
    with closing(sqlite3.connect(database_path)) as connection, connection:
        connection.execute("UPDATE entries SET value = CAST(x'c1ff' AS TEXT)")
    with closing(SqliteStore(database_path)) as store:
        assert store.execute([READ_ALL])[0].values["b/2"] == b"\xc1\xff"


def test_host_refuses_an_old_file_although_only_another_host_has_witnessed_the_commit(tmp_path, run):
    host_store = open_host_store(StateDirectory(tmp_path), create_layout(1))

    async def write_from_another_host(store):
        task, client = await start_local_server(store, Witness(host_store.commit_evidence))
        await client.execute([Transaction(writes={"token": b"1"})])
        await client.close()
        task.cancel()

    with closing(host_store.open_embedded_store(0, print)) as store:
        run(write_from_another_host(store))
    host_store.open_embedded_store(0, print).close()
    assert host_store.get_claim().evidence.revision == 0  # Otherwise a client would skip its sync.
    shutil.rmtree(tmp_path / "store-0")
    host_store.open_embedded_store(0, print).close()
    assert host_store.get_claim().evidence.revision == 1


def test_stale_server_stops_when_the_current_directory_is_back(store, client, run, tmp_path, monkeypatch):
    monkeypatch.setattr(server, "REPLACEMENT_DELAY_S", 0.05, raising=False)
    stop_process(store.process)  # The saved entry is then only in the write-ahead log.
    store.path.parent.rename(tmp_path / "current")

    async def replace_directory(empty_store):
        task, stale_client = await start_local_server(empty_store)
        stale_client._witness = client._witness
        store.path.parent.rename(tmp_path / "empty")
        (tmp_path / "current").rename(store.path.parent)
        while not task.done():
            with pytest.raises(StoreUnavailableError):
                await stale_client.execute([READ_ALL])

    with closing(SqliteStore(store.path)) as empty_store:
        run(asyncio.wait_for(replace_directory(empty_store), 10))
    store.start_process()
    assert run(execute_with_retries(client, READ_ALL)).values == {"saved": b"1"}


def test_full_disk_is_logged_once_although_reads_succeed(database_path, run, caplog):
    with closing(SqliteStore(database_path)) as store:
        task, client = run(start_local_server(store))
        store._connection.execute("PRAGMA max_page_count = 8")
        for _ in range(3):
            with pytest.raises(StoreUnavailableError, match="full"):
                run(client.execute([Transaction(writes={"large": bytes(100_000)})]))
            run(client.execute([READ_ALL]))
        run(client.close())
        task.cancel()
    assert caplog.text.count("cannot commit") == 1


def test_quota_is_bounded_by_the_disk_also_after_the_directory_has_moved(tmp_path):
    with closing(SqliteStore(tmp_path / "first" / "store.sqlite")) as store:
        (tmp_path / "first").rename(tmp_path / "second")
        (result,) = store.execute([Transaction(bulk_bytes=0)])
    assert result.succeeded and result.space.quota_bytes <= shutil.disk_usage(tmp_path).total


@pytest.mark.xfail(strict=True, raises=StoreUnavailableError, reason="the log reserves no disk space")
def test_entries_can_be_deleted_while_no_file_can_grow(tmp_path):
    path, limits = tmp_path / "store.db", resource.getrlimit(resource.RLIMIT_FSIZE)
    with closing(SqliteStore(path)) as store:
        store.execute([Transaction(writes={"content": bytes(2**20)})])
        try:
            resource.setrlimit(resource.RLIMIT_FSIZE, (path.with_suffix(".db-wal").stat().st_size, limits[1]))
            store.execute([Transaction(delete_prefixes=("content",))])
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert store.execute([READ_ALL])[0].values == {}
