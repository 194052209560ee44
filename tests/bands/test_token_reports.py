"""A token reaches its station although the member that normally reports it skips the end of its pass."""

import pytest

from orbitmesh.protocol.decode_messages import HeadCandidate, RouteUpdate
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import BANDS, PAIR_PRICE, start_mesh


@pytest.mark.parametrize("ring_count", [2, 3])
def test_member_that_announces_a_new_route_reports_the_last_token(tiny_model, monkeypatch, ring_count):
    """The first member gets no candidate, so the announcement of the next pass replaces its head."""
    overrides = (f"service.ring_count={ring_count}", f"service.spare_price={PAIR_PRICE}")
    cluster = start_mesh(tiny_model, None, *BANDS, *overrides)
    stream = open_stream(cluster, create_token_ids(10), 120)
    stream.wait_for_tokens(12)
    lanes = []

    def drop_first_candidate(_network, destination, message):
        if isinstance(message, RouteUpdate):
            lanes.append(message.route.lane)
        return not (isinstance(message, HeadCandidate) and lanes and destination == lanes[-1].groups[0][0])

    filter_messages(monkeypatch, drop_first_candidate)
    cluster.wait_until(lambda: lanes, 5)
    cluster.propose_lane(cluster.initial_plan[lanes[-1].band])
    stream.check_reply()
    assert len({token.epoch for token in stream.tokens}) == 2
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)
