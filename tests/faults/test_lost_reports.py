"""A lane whose token reports are lost keeps its run."""

import pytest

from orbitmesh.protocol.link_messages import NeighborProbe
from orbitmesh.protocol.run_messages import TokenReport
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import SLICED_BANDS, start_mesh


@pytest.mark.parametrize("has_silent_satellite", [False, True], ids=["one report", "past the deadline"])
def test_lost_reports_are_read_from_the_token_log(tiny_model, monkeypatch, has_silent_satellite):
    cluster = start_mesh(tiny_model, None, *SLICED_BANDS)
    stream = open_stream(cluster, create_token_ids(10), 80)
    stream.wait_for_tokens(5)
    end_time, dropped = cluster.now + 1.2, []

    def should_send(_network, _destination, message):
        is_lossy = cluster.now < end_time if has_silent_satellite else not dropped
        if is_lossy and isinstance(message, TokenReport):
            dropped.append(message)
            return False
        return True

    filter_messages(monkeypatch, should_send)
    if has_silent_satellite:
        victim = (min(stream.get_satellites()) + 36) % 72
        neighbor = cluster.context.contact_plan.get_scheduled_neighbors(victim, cluster.now)[0]
        cluster.inject("kill", [victim])
        cluster.call_node(neighbor, cluster.get_node(neighbor).network.send, victim, NeighborProbe(0))
    stream.check_reply()
    assert dropped and not cluster.sum_statuses("restart_total", cluster.nodes.stations)
