"""The behavior that both back ends must have, checked against real server processes."""

import asyncio
from contextlib import closing
from random import Random
from types import SimpleNamespace

import pytest

from orbitmesh.protocol.accounts import Account
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.entries import BLOCK_TOKEN_COUNT, MAX_PACK_BYTES
from orbitmesh.station.streams.retention import SWEEP_BATCH_SIZE
from orbitmesh.station.streams.usage_ledger import SETTLEMENT_BATCH_SIZE
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd import channel as etcd_channel
from orbitmesh.store.etcd import client as etcd_client
from orbitmesh.store.etcd.members import DEFAULT_QUOTA_BYTES
from tests.station.test_settler import read_settled_counts
from tests.support.store_processes import EmbeddedStoreProcess, EtcdCluster, execute_with_retries
from tests.support.stream_cluster import FakeStation, StreamCluster, create_request, list_token_keys


@pytest.fixture(scope="module", params=["embedded", "etcd"])
def store(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp(request.param)
    with closing(
        EtcdCluster(directory) if request.param == "etcd" else EmbeddedStoreProcess(directory)
    ) as store:
        if request.param == "etcd":
            asyncio.run(store.start_all_members())
        yield store


@pytest.fixture
def runner():
    with asyncio.Runner() as runner:
        yield runner


@pytest.fixture
def client(store, runner, monkeypatch):
    # A timeout is a valid outcome, and a loaded host causes it. test_etcd_faults.py keeps the real value.
    monkeypatch.setattr(etcd_channel, "CALL_TIMEOUT_S", 60)
    client = create_store_client(store.url, None, store.tls)
    runner.run(execute_with_retries(client, Transaction(delete_prefixes=("",))))
    yield client
    runner.run(client.close())


@pytest.fixture
def execute(client, runner):
    return lambda *transactions: runner.run(client.execute(list(transactions)))


def read_prefix(execute, prefix="", limit=0):
    return execute(Transaction(read_prefixes=(prefix,), read_limit=limit))[0].values


def test_empty_request_and_empty_transaction_succeed(execute):
    assert execute() == []
    assert execute(Transaction()) == [TransactionResult(True, {})]


def test_packed_stream_survives_a_lost_station_lost_replies_and_repeated_requests(client, execute, runner):
    """The first block nearly fills a pack."""
    cluster, token_count, requests = StreamCluster(), BLOCK_TOKEN_COUNT + 3, []
    cluster.reply_token_ids = [97 + number % 26 for number in range(token_count)]
    cluster.store = SimpleNamespace(execute=lambda each: requests.append(each) or execute(*each))
    cluster.draw_store_behavior = lambda: (0.025, None if len(cluster.requests) % 15 == 0 else 0.05)
    cluster.is_token_saved = lambda *_: True  # The simulated tests check that, at two reads per token.
    for station in (stations := [FakeStation(cluster, node_id) for node_id in (1, 2)]):
        station.token_time_s, station.digest_suffix = 0.001, "-" * 180
    first = stations[0].create_stream(create_request(token_count))
    cluster.run_for(0.6)
    stations[0].is_running = False
    second = stations[1].resume_stream(first.stream_id, len(first.tokens) - 1)
    cluster.run_for(20)
    assert first.tokens and second.ending == ("length", token_count)
    for request in requests[::-1]:
        execute(*request)
    replay = stations[1].resume_stream(first.stream_id)
    cluster.run_for(10)
    assert replay.tokens == first.tokens + second.tokens
    prefix = f"streams/{first.stream_id}/"
    assert cluster.read_keys(prefix + "tokens/") == []
    assert len(cluster.read_keys(prefix + "packs/")) == 2
    assert len(cluster.read_values(prefix + "packs/")[prefix + "packs/00000"]) > 0.8 * MAX_PACK_BYTES

    async def read_snapshot():
        return {key: value async for page in client.read_snapshot() for key, value in page.items()}

    assert len(list_token_keys(runner.run(read_snapshot()))) == token_count


def test_full_pages_of_settlement_and_retention_fit_the_store(execute):
    """Every stream has an account of its own, which maximizes a transaction's operations."""
    cluster, stream_count = StreamCluster(retention_s=1), SETTLEMENT_BATCH_SIZE + SWEEP_BATCH_SIZE
    cluster.store = SimpleNamespace(execute=lambda transactions: execute(*transactions))
    station, scopes = FakeStation(cluster), list(map(str, range(stream_count)))
    station.accounts.accounts = {scope: Account(scope) for scope in scopes}
    for scope in scopes:
        station.create_stream(create_request(1, scope=scope, idempotency_key="key"))
    cluster.run_for(45)
    assert (cluster.read_stream_keys(), read_settled_counts(cluster)) == ([], (stream_count, stream_count))


def test_read_start_key_skips_lower_keys_under_its_own_prefix_only(execute):
    execute(Transaction(writes=dict.fromkeys(["a", "b/1", "b/2", "b/3", "b/4", "c"], b"")))
    transaction = Transaction(read_prefixes=("a", "b/", "c"), read_start_key="b/2", read_limit=2)
    assert list(execute(transaction)[0].values) == ["a", "b/2", "b/3", "c"]


def test_read_end_key_skips_itself_and_higher_keys_under_its_own_prefix_only(execute):
    execute(Transaction(writes=dict.fromkeys(["a", "b/1", "b/2", "b/3", "b/4", "c"], b"")))
    for start_key, expected in {"": ["b/1", "b/2"], "b/2": ["b/2"], "b/3": [], "b/4": []}.items():
        transaction = Transaction(
            read_prefixes=("a", "b/", "c"), read_start_key=start_key, read_end_key="b/3"
        )
        assert list(execute(transaction)[0].values) == ["a", *expected, "c"]


def test_conditions_distinguish_absent_empty_and_other_values(execute):
    execute(Transaction(writes={"empty": b"", "full": b"\x00\xff"}))
    for key, actual in {"absent": None, "empty": b"", "full": b"\x00\xff"}.items():
        for expected in (None, b"", b"\x00\xff", b"other"):
            assert execute(Transaction(conditions={key: expected}))[0].succeeded == (expected == actual)


def test_failed_transaction_reads_but_changes_nothing(execute):
    execute(Transaction(writes={"a": b"1"}))
    transaction = Transaction(
        conditions={"a": b"1", "b": b"1"}, writes={"c": b"1"}, delete_prefixes=("a",), read_prefixes=("",)
    )
    assert execute(transaction) == [TransactionResult(False, {"a": b"1"})]
    assert read_prefix(execute) == {"a": b"1"}


def test_reads_precede_deletions_which_precede_writes(execute):
    execute(Transaction(writes={"a/1": b"1", "a/2": b"2", "a/3": b"3"}))
    result = execute(Transaction(read_prefixes=("a/",), delete_prefixes=("a/",), writes={"a/2": b"new"}))
    assert result[0].values == {"a/1": b"1", "a/2": b"2", "a/3": b"3"}
    assert read_prefix(execute) == {"a/2": b"new"}


def test_prefix_reads_are_exact_ordered_and_limited(execute):
    execute(Transaction(writes=dict.fromkeys(["a0", "a/\U0001f6f0", "a/é", "a/%", "a/", "a", "A/x"], b"")))
    assert list(read_prefix(execute, "a/")) == ["a/", "a/%", "a/é", "a/\U0001f6f0"]
    assert list(read_prefix(execute, "a/", limit=2)) == ["a/", "a/%"]


def test_requests_may_exceed_etcd_limits(execute):
    values = {f"small/{i}": b"x" for i in range(500)} | {f"large/{i}": bytes(400_000) for i in range(8)}
    results = execute(
        *(Transaction(conditions={key: None}, writes={key: value}) for key, value in values.items())
    )
    assert [result.succeeded for result in results] == [True] * len(values)
    assert read_prefix(execute) == values


def test_exactly_one_concurrent_writer_succeeds(client, runner, execute):
    async def write_concurrently():
        transactions = [Transaction(conditions={"key": None}, writes={"key": b"%d" % i}) for i in range(30)]
        return await asyncio.gather(*(client.execute([transaction]) for transaction in transactions))

    winners = [i for i, results in enumerate(runner.run(write_concurrently())) if results[0].succeeded]
    assert [b"%d" % i for i in winners] == [read_prefix(execute)["key"]]


def test_dependent_transactions_match_a_sequential_model(execute):
    random = Random(0)
    keys = ["a", "a/1", "a/2", "ab", "b", "b/1", "c", "d", "e"]
    transactions = [
        Transaction(
            conditions={
                key: random.choice([None, b"0", b"1"]) for key in random.sample(keys, random.randrange(2))
            },
            writes={key: random.choice([b"0", b"1"]) for key in random.sample(keys, random.randrange(3))},
            delete_prefixes=tuple(random.sample(keys, random.choice([0, 0, 0, 1, 2]))),
            read_prefixes=tuple(random.sample(keys, random.randrange(3))),
        )
        for _ in range(300)
    ]
    model = {}
    for transaction, result in zip(transactions, execute(*transactions), strict=True):
        expected = sorted(item for item in model.items() if item[0].startswith(transaction.read_prefixes))
        assert list(result.values.items()) == expected
        assert result.succeeded == all(
            model.get(key) == value for key, value in transaction.conditions.items()
        )
        if result.succeeded:
            model = {
                key: value for key, value in model.items() if not key.startswith(transaction.delete_prefixes)
            }
            model |= transaction.writes
    assert read_prefix(execute) == model


def test_snapshot_is_of_one_moment_while_writes_continue(client, runner, execute, monkeypatch):
    monkeypatch.setattr(etcd_client, "SNAPSHOT_PAGE_SIZE", 3)
    random = Random(0)
    keys = ["", "s", "é", *(f"streams/{random.getrandbits(12):x}" for _ in range(400))]
    entries = {key: random.randbytes(1000) for key in keys}
    execute(*(Transaction(writes={key: value}) for key, value in entries.items()))

    async def read_pages():
        pages = []
        async for page in client.read_snapshot():
            pages.append(page)
            await client.execute([Transaction(delete_prefixes=("streams/",), writes={"z": b"later"})])
        return pages

    pages = runner.run(read_pages())
    assert len(pages) > 2
    assert sorted(entry for page in pages for entry in page.items()) == sorted(entries.items())


def test_bulk_transaction_applies_only_within_its_share_of_the_quota(store, execute):
    space = execute(Transaction(bulk_bytes=0))[0].space
    assert 0 < space.used_bytes < space.quota_bytes
    assert not store.tls or space.quota_bytes == DEFAULT_QUOTA_BYTES
    results = execute(
        Transaction(writes={"a": b"small"}, bulk_bytes=5),
        Transaction(writes={"b": b""}, delete_prefixes=("a",), read_prefixes=("a",), bulk_bytes=2**62),
        Transaction(writes={"c": b"token"}),
    )
    assert [(each.succeeded, each.space is None) for each in results] == [
        (True, False),
        (False, False),
        (True, True),
    ]
    assert results[1].values == {"a": b"small"}
    assert read_prefix(execute) == {"a": b"small", "c": b"token"}
