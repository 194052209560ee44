"""What a generation's timeline records, in the simulator."""

import pytest

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import SLICED_BANDS, start_mesh


@pytest.mark.parametrize("settings", [(), SLICED_BANDS], ids=["lanes", "bands"])
def test_tokens_record_nothing_and_a_failover_names_the_satellite(tiny_model, settings):
    cluster = start_mesh(tiny_model, None, *settings)
    stream = open_stream(cluster, create_token_ids(10), 200)
    stream.wait_for_tokens(20)
    recorders = cluster.get_node(stream.station).changed_recorders
    timeline = recorders[0].timeline
    recorders.clear()
    stream.wait_for_tokens(30)
    assert not recorders

    satellite = min(stream.get_satellites())
    cluster.inject("kill", {satellite}, 60)
    stream.check_reply()
    details = [event.detail for event in timeline.events if event.kind == "failover"]
    assert f"without {cluster.nodes.get_name(satellite)}" in details, timeline.events
    assert timeline.phase is None
