"""The dashboard's view of real stations' statuses, in the simulator."""

import msgspec
import pytest

from orbitmesh.dashboard.streams import FaultTracker, collect_streams
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import SLICED_BANDS, start_mesh


@pytest.mark.parametrize("settings", [(), SLICED_BANDS], ids=["lanes", "bands"])
def test_a_killed_member_is_attributed_to_its_stream(tiny_model, settings):
    cluster = start_mesh(tiny_model, None, *settings)
    tracker = FaultTracker(cluster.nodes)

    def add_sample():
        status = msgspec.to_builtins(cluster.get_status())
        return tracker.add_sample(status, collect_streams(status, cluster.initial_plan, cluster.nodes))

    stream = open_stream(cluster, create_token_ids(10), 20)
    stream.wait_for_tokens(10)
    assert add_sample() == []
    cluster.inject("kill", {min(stream.get_satellites())}, 60)
    stream.check_reply()
    ((before, after),) = add_sample()[0].streams
    assert (before.state, after.state) == ("decoding", "finished")
    assert after.token_count > before.token_count
    assert after.longest_gap_s > before.longest_gap_s > 0


def test_a_fault_between_two_samples_is_listed_once(tiny_model):
    cluster = start_mesh(tiny_model, None)
    tracker = FaultTracker(cluster.nodes)
    assert tracker.add_sample(cluster.get_status(), {}) == []
    cluster.inject("pause", {0}, 0.5)
    for _ in range(2):
        cluster.run_for(1)
        (effect,) = tracker.add_sample(cluster.get_status(), {})
        assert (effect.fault["action"], effect.fault["is_active"], effect.streams) == ("pause", False, [])
