"""A wrong wall clock at one station does not shorten retention."""

import pytest

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.simulator import Simulation
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh

RETENTION_S = 100


@pytest.mark.parametrize("error_s", [-7200, 7200])
def test_stream_is_kept_for_the_retention_period_despite_a_wrong_clock(tiny_model, monkeypatch, error_s):
    errors_s = {}
    monkeypatch.setattr(
        Simulation, "get_wall_time", lambda _, clock: 1e6 + clock.now + errors_s.get(clock.node_id, 0)
    )
    cluster = start_mesh(tiny_model, None, *BANDS, f"service.retention_s={RETENTION_S}")
    errors_s[cluster.nodes.stations[0]] = error_s
    stream = open_stream(cluster, create_token_ids(4), 2)
    stream.check_reply()
    assert stream.station in errors_s

    def is_stored():
        (result,) = cluster.store.execute([Transaction(read_prefixes=("",))])
        return any(stream.stream_id in key for key in result.values)

    cluster.run_for(RETENTION_S / 2)
    errors_s.clear()
    cluster.run_for(RETENTION_S / 2)
    assert is_stored()
    cluster.run_for(60)
    assert is_stored() == (error_s > 0)
