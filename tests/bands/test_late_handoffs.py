"""One member gets a pass on a later route at once, and the second one only in the middle of the stage."""

import pytest
from msgspec.structs import replace

from orbitmesh.protocol.decode_messages import GroupHandoff
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import PAIR_PRICE, STRIP_SHELL, start_mesh

LAST_RING_STEP = 33
"""A stage of the tiny model is so short that the members can send all its shares again."""


@pytest.mark.parametrize(("group_size", "spare_price"), [(2, PAIR_PRICE), (3, 0)])
def test_stage_continues_from_its_present_layer(stand_in, monkeypatch, group_size, spare_price):
    overrides = (*STRIP_SHELL, "service.ring_direction=across_planes", f"service.spare_price={spare_price}")
    cluster = start_mesh(stand_in, None, *overrides)
    stream = open_stream(cluster, create_token_ids(10), 12)
    stream.wait_for_tokens(3)
    usual_s, group_sizes = stream.times[-1] - stream.times[-2], []
    delays_s = {13 + index: share * usual_s for index, share in enumerate((0.024, 0.15, 0.3, 0.44, 0.47))}

    def delay_later_route(network, destination, message):
        if not (isinstance(message, GroupHandoff) and message.step == LAST_RING_STEP):
            return True
        group, sender = message.route.lane.groups[1], network._node_id
        if message.position not in delays_s or sender in group:
            return True
        later = replace(message, route=replace(message.route, attempt=message.route.attempt + 1))
        if destination != group[1]:
            send(network, destination, later)
            return False
        group_sizes.append(len(group))
        time = cluster.now + delays_s[message.position]
        cluster.call_at(time, cluster.call_node, sender, send, network, destination, later)
        return True

    send = filter_messages(monkeypatch, delay_later_route)
    stream.check_reply()
    assert group_sizes == [group_size] * len(delays_s)
    assert stream.get_max_gap() < usual_s + 0.07
