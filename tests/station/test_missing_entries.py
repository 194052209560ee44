"""An entry whose key is damaged is absent from every read, and its checksum cannot show that."""

import pytest

from orbitmesh.protocol.transactions import Transaction
from tests.support.stream_cluster import FakeStation, StreamCluster, create_request


@pytest.mark.parametrize("settlement_delay_s", [0, 30])
@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("name", ["request", "tokens/", "packs/"])
def test_stream_without_its_request_pack_or_last_token_is_damaged(name, is_cancelled, settlement_delay_s):
    cluster = StreamCluster()
    station = FakeStation(cluster)
    first = station.create_stream(create_request(max_tokens=50))
    cluster.run_for(1.5)
    first.disconnect()
    if is_cancelled:
        station.streams.delete_stream(first.stream_id, "", lambda _: None)
    cluster.run_for(1 + settlement_delay_s)
    lost_key = cluster.read_keys(f"streams/{first.stream_id}/{name}")[-1]
    cluster.store.execute([Transaction(delete_prefixes=(lost_key,))])
    second = FakeStation(cluster, node_id=2).resume_stream(first.stream_id)
    cluster.run_for(1)
    assert (second.tokens, second.ending) == ([], "stream_damaged")
