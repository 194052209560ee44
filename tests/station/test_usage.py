"""Usage counts each saved token once, whatever happens to stations and to the store's replies."""

import asyncio
from datetime import date, timedelta
from types import SimpleNamespace

import msgspec
import pytest

from orbitmesh.protocol.accounts import Account
from orbitmesh.protocol.checksums import DamagedValueError, add_checksum
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.launcher.admin.usage_report import create_usage_report
from orbitmesh.station.streams.usage_ledger import SETTLEMENT_BATCH_SIZE
from orbitmesh.station.streams.usage_records import DAYS_PREFIX, PENDING_PREFIX, get_utc_day
from tests.support.stream_cluster import FakeStation, StreamCluster, create_request

ACCOUNTS = {"a": Account("ship", tokens_per_day=50), "b": Account("ship-2")}


def start_station(cluster):
    station = FakeStation(cluster)
    station.accounts.accounts = ACCOUNTS
    return station


def read_report(cluster, first_day=date.min, last_day=date.max):
    async def execute(transactions):
        return cluster.store.execute(transactions)

    return asyncio.run(create_usage_report(SimpleNamespace(execute=execute), first_day, last_day))


def read_usage(cluster, first_day=date.min, last_day=date.max):
    keys = read_report(cluster, first_day, last_day)["keys"]
    return {key["name"]: (key["requests"], key["prompt_tokens"], key["completion_tokens"]) for key in keys}


@pytest.mark.parametrize("seed", range(8))
def test_each_token_counts_once_across_crashes_races_and_unknown_outcomes(seed):
    cluster = StreamCluster(seed, retention_s=200)
    random, healthy_behavior = cluster.random, cluster.draw_store_behavior

    def draw_store_behavior():
        delay_s = random.expovariate(4)
        behaviors = [(delay_s, 2 * delay_s), (None, None), (delay_s, None), (random.uniform(3, 30), None)]
        return random.choices(behaviors, [27, 1, 1, 1])[0]

    cluster.draw_store_behavior = draw_store_behavior
    stations = [start_station(cluster) for _ in range(6)]
    count = SETTLEMENT_BATCH_SIZE + 3
    requests = [
        create_request(60, scope=scope, idempotency_key=str(i)) for scope in "ab" for i in range(count)
    ]
    for _ in range(20):
        for request in random.choices(requests, k=30):
            random.choice(stations).create_stream(request)
        cluster.run_for(random.uniform(0, 8))
        stations.pop(random.randrange(len(stations))).is_running = False
        stations.append(start_station(cluster))
    cluster.draw_store_behavior = healthy_behavior
    cluster.run_for(40)
    clients = [stations[0].create_stream(request) for request in requests]
    cluster.run_for(14)
    assert {client.ending for client in clients} == {("length", 60)}
    expected = dict.fromkeys(["ship", "ship-2"], (count, 3 * count, 60 * count))
    assert read_usage(cluster) == expected
    cluster.run_for(300)
    assert (cluster.read_stream_keys(), read_usage(cluster)) == ([], expected)


def test_tiers_have_their_own_totals_and_share_the_daily_limit():
    cluster = StreamCluster()
    station = start_station(cluster)
    for token_count, tier in enumerate(["default", "flex", "priority"] * 2, 1):
        station.create_stream(create_request(token_count, scope="a", service_tier=tier))
        cluster.run_for(15)
    cluster.run_for(15)
    rows = read_report(cluster)["tiers"]
    assert {row["service_tier"]: row["completion_tokens"] for row in rows} == {
        "default": 5,
        "flex": 7,
        "priority": 9,
    }
    assert read_usage(cluster) == {"ship": (6, 18, 21)}
    assert station.accounts.daily_token_counts == {"ship": 39}


def test_pending_usage_of_earlier_releases_counts_at_the_default_tier():
    cluster, key = StreamCluster(), PENDING_PREFIX + 32 * "0"
    value = add_checksum(key, msgspec.msgpack.encode(["ship", 1_800_000_000, [1, 3, 0, 5]]))
    cluster.store.execute([Transaction(writes={key: value})])
    (row,) = read_report(cluster)["tiers"]
    assert (row["name"], row["service_tier"], row["completion_tokens"]) == ("ship", "default", 5)


def test_retention_waits_for_the_settlement_of_an_expired_stream(monkeypatch):
    cluster = StreamCluster(retention_s=10)
    station = start_station(cluster)
    client = station.create_stream(create_request(10, scope="a"))
    cluster.run_for(1)
    assert read_usage(cluster) == {"ship": (1, 3, len(client.tokens))}
    cluster.run_for(2)
    station.is_running = False
    monkeypatch.setattr("orbitmesh.station.streams.manager.UsageSettler", lambda *_: None)
    start_station(cluster)
    cluster.run_for(100)
    assert read_usage(cluster) == {"ship": (1, 3, 10)}
    cluster.run_for(20)
    assert cluster.read_stream_keys() == []


def test_resumed_stream_counts_its_new_tokens_on_their_own_day():
    cluster = StreamCluster(retention_s=10**6)
    station = start_station(cluster)
    day, client = get_utc_day(station.wall_time), station.create_stream(create_request(10, scope="a"))
    cluster.run_for(0.9)
    client.disconnect()
    cluster.run_for(30)
    assert station.accounts.daily_token_counts == {"ship": 3 + 4}
    station.is_running = False
    cluster.run_for(86_400)
    station = start_station(cluster)
    station.resume_stream(client.stream_id, scope="a")
    cluster.run_for(30)
    assert station.accounts.daily_token_counts == {"ship": 6}
    assert read_usage(cluster, day, day) == {"ship": (1, 3, 4)}
    assert read_usage(cluster, day + timedelta(1)) == {"ship": (0, 0, 6)}


def test_damaged_total_is_reported_and_stops_no_retention():
    cluster = StreamCluster(retention_s=10)
    station = start_station(cluster)
    station.create_stream(create_request(200, scope="a"))
    cluster.run_for(20)
    cluster.store.execute([Transaction(writes=dict.fromkeys(cluster.read_keys(DAYS_PREFIX), b"x"))])
    cluster.run_for(120)
    assert cluster.read_stream_keys() == []
    with pytest.raises(DamagedValueError, match="ship"):
        read_usage(cluster)


def test_removed_key_loses_its_connections():
    cluster = StreamCluster()
    station = start_station(cluster)
    clients = [station.create_stream(create_request(scope=scope)) for scope in "ab"]
    cluster.run_for(1)
    station.accounts.accounts = {"b": ACCOUNTS["b"]}
    cluster.run_for(2)
    assert [client.ending for client in clients] == ["invalid_api_key", ("length", 10)]


@pytest.mark.parametrize("delay_s", [0.0, 0.05, 0.1, 0.15, 0.2])
def test_key_that_is_removed_before_its_stream_starts_gets_no_token(delay_s):
    """delay_s varies the time until the periodic check of the keys."""
    cluster = StreamCluster()
    station = start_station(cluster)
    cluster.run_for(1 + delay_s)
    client = station.create_stream(create_request(1, scope="a"))
    station.accounts.accounts = {"b": ACCOUNTS["b"]}
    cluster.run_for(2)
    assert (client.ending, client.tokens, read_usage(cluster)) == ("invalid_api_key", [], {})


def test_running_stream_counts_under_its_accounts_new_name():
    cluster = StreamCluster()
    station = start_station(cluster)
    station.create_stream(create_request(scope="a"))
    cluster.run_for(0.9)
    assert read_usage(cluster) == {"ship": (1, 3, 4)}
    station.accounts.accounts = {"a": Account("renamed")}
    cluster.run_for(2)
    assert read_usage(cluster) == {"ship": (1, 3, 4), "renamed": (0, 0, 6)}


def test_station_reads_the_totals_as_soon_as_the_store_returns():
    cluster = StreamCluster()
    start_station(cluster).create_stream(create_request(scope="a"))
    cluster.run_for(30)
    healthy_behavior, cluster.draw_store_behavior = cluster.draw_store_behavior, lambda: (None, None)
    restarted = start_station(cluster)
    cluster.run_for(3.1)
    assert restarted.accounts.daily_token_counts is None
    cluster.draw_store_behavior = healthy_behavior
    cluster.run_for(1)
    assert restarted.accounts.daily_token_counts == {"ship": 13}
