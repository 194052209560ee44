"""One station settles and sweeps, in few round trips, and its loss or a rival changes no total."""

from random import Random

import pytest

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.station.streams.records import decode_struct, encode_struct
from orbitmesh.station.streams.usage_ledger import SETTLEMENT_BATCH_SIZE, SETTLEMENT_PAGE_SIZE, settle_usage
from orbitmesh.station.streams.usage_records import (
    DAYS_PREFIX,
    PENDING_PREFIX,
    REVISION_KEY,
    SETTLER_LEASE_PREFIX,
    PendingUsage,
    TokenUsage,
)
from orbitmesh.store.lease import get_owner_key
from tests.support.stream_cluster import FakeStation, StreamCluster, create_request


def write_pending_usage(cluster, stream_count, token_count):
    """Each stream has an account of its own or a shared one, in turns."""
    writes = {}
    for index in range(stream_count):
        key, name = f"{PENDING_PREFIX}{index:032x}", f"ship-{index % 2 * index}"
        writes[key] = encode_struct(key, PendingUsage(name, 1_800_000_000, TokenUsage(1, 3, 0, token_count)))
    cluster.store.execute([Transaction(writes=writes)])


def read_settled_counts(cluster):
    """Return the requests and the completion tokens in the totals, without a settlement."""
    totals = [decode_struct(*item, TokenUsage) for item in cluster.read_values(DAYS_PREFIX).items()]
    return sum(each.requests for each in totals), sum(each.completion_tokens for each in totals)


def get_holder_id(cluster):
    (token,) = cluster.read_values(get_owner_key(SETTLER_LEASE_PREFIX)).values()
    return int(token.partition(b":")[0])


def record_senders(cluster, is_recorded):
    """Return a list that receives the node id of each request with a transaction that is_recorded."""
    senders = []
    for station in cluster.stations.values():

        def request_store(transactions, callback, station=station):
            if any(map(is_recorded, transactions)):
                senders.append(station.node_id)
            FakeStation.request_store(station, transactions, callback)

        station.request_store = request_store
    return senders


def run_procedure(cluster, procedure, transactions):
    with pytest.raises(StopIteration):
        while True:
            transactions = procedure.send(cluster.store.execute(transactions))


def test_settler_removes_pending_usage_only_after_its_stream_has_stopped():
    cluster = StreamCluster()
    client = FakeStation(cluster).create_stream(create_request(max_tokens=150))
    senders = record_senders(cluster, lambda each: PENDING_PREFIX in "".join(each.delete_prefixes))
    cluster.run_for(29)
    assert client.ending is None and read_settled_counts(cluster)[1] > 50 and not senders
    cluster.run_for(25)
    assert read_settled_counts(cluster)[1] == 150 and cluster.read_keys(PENDING_PREFIX) == []


def test_one_of_48_stations_settles_3300_streams_in_43_round_trips():
    cluster = StreamCluster()
    for node_id in range(48):
        FakeStation(cluster, node_id)
    cluster.run_for(5)
    write_pending_usage(cluster, 3300, 5)
    senders = record_senders(cluster, lambda each: any(PENDING_PREFIX in key for key in each.read_prefixes))
    cluster.run_for(6 + 43 * 0.05 + 0.1)
    assert read_settled_counts(cluster) == (3300, 3300 * 5)
    assert set(senders) == {get_holder_id(cluster)}
    assert cluster.read_keys(PENDING_PREFIX) == []


def test_only_the_holder_sweeps_and_another_station_takes_over():
    cluster = StreamCluster(retention_s=20)
    stations = [FakeStation(cluster, node_id) for node_id in range(4)]
    cluster.run_for(3)
    senders = record_senders(cluster, lambda each: "retention/" in each.read_prefixes)
    holder = stations[get_holder_id(cluster)]
    holder.create_stream(create_request())
    cluster.run_for(30)
    assert set(senders) == {holder.node_id}
    holder.is_running = False
    cluster.run_for(30)
    assert (cluster.read_stream_keys(), read_settled_counts(cluster)) == ([], (1, 10))


@pytest.mark.parametrize("seed", range(6))
def test_totals_are_exact_when_settlers_are_lost_and_requests_apply_late(seed):
    cluster, stream_count = StreamCluster(seed), SETTLEMENT_PAGE_SIZE + SETTLEMENT_BATCH_SIZE + 1
    random, healthy_behavior = cluster.random, cluster.draw_store_behavior

    def draw_store_behavior():
        delay_s = random.expovariate(5)
        behaviors = [(delay_s, 2 * delay_s), (None, None), (delay_s, None), (random.uniform(3, 30), None)]
        return random.choices(behaviors, [20, 1, 1, 2])[0]

    for node_id in range(3):
        FakeStation(cluster, node_id)
    cluster.run_for(1)
    cluster.draw_store_behavior = draw_store_behavior
    for token_count in range(1, 16):
        write_pending_usage(cluster, stream_count, token_count)
        cluster.run_for(random.uniform(0, 20))
        assert read_settled_counts(cluster)[1] <= stream_count * token_count
        cluster.stations.pop(
            get_holder_id(cluster), cluster.stations[max(cluster.stations)]
        ).is_running = False
        FakeStation(cluster, 3 + token_count)
    assert read_settled_counts(cluster)[1] > 0
    cluster.draw_store_behavior = healthy_behavior
    cluster.run_for(40)
    assert read_settled_counts(cluster) == (stream_count, stream_count * 15)


def test_late_chain_does_not_continue_the_chain_of_its_repetition():
    """A request has no atomicity, so any of its updates may apply between those of another."""
    cluster, stream_count = StreamCluster(), 3 * SETTLEMENT_BATCH_SIZE
    write_pending_usage(cluster, stream_count, 5)

    def advance_to_updates(procedure, transactions):
        while REVISION_KEY not in transactions[0].writes:
            transactions = procedure.send(cluster.store.execute(transactions))
        return transactions

    procedure, rival = settle_usage(Random(0)), settle_usage(Random(1))
    first_attempt = advance_to_updates(procedure, next(procedure))
    cluster.store.execute(advance_to_updates(rival, next(rival))[:1])
    write_pending_usage(cluster, stream_count, 7)
    second_attempt = advance_to_updates(procedure, procedure.send(cluster.store.execute(first_attempt)))
    cluster.store.execute(second_attempt[:1])
    assert not any(result.succeeded for result in cluster.store.execute(first_attempt[:3]))
    run_procedure(cluster, procedure, second_attempt)
    assert read_settled_counts(cluster) == (stream_count, stream_count * 7)


def test_settlement_completes_in_a_store_that_is_too_slow_for_a_chain():
    """etcd runs the updates of a chain one by one, so their request can time out every time."""
    cluster, stream_count = StreamCluster(), 2 * SETTLEMENT_PAGE_SIZE
    write_pending_usage(cluster, stream_count, 5)

    def draw_store_behavior():
        update_count = sum(REVISION_KEY in each.writes for each in cluster.requests[-1])
        return (0.4, None if update_count > 1 else 0.5)

    cluster.draw_store_behavior = draw_store_behavior
    FakeStation(cluster)
    cluster.run_for(20)
    assert read_settled_counts(cluster) == (stream_count, stream_count * 5)
