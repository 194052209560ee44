"""Shares whose board time and link are reserved at the start of their step."""

from dataclasses import dataclass

import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.runtime.common.deployment import Deployment
from tests.support import mesh_cluster
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, split_experts, start_mesh


@dataclass(frozen=True)
class PreemptibleDeployment(Deployment):
    """Its boards refuse every commitment, so each share is sent by the event at its end."""

    def create_node(self, environment):
        environment.commit_operation = lambda work, priority: None
        return super().create_node(environment)


def decode_stream(checkpoint, plan, has_overlap=True, has_detour=False):
    """Return the token times, the board time and the number of board events of one reply."""
    cluster = start_mesh(checkpoint, (plan,), f"service.overlap={str(has_overlap).lower()}")
    if has_detour:
        # Member 1 then starts each pass late, so its partner's share arrives before its own is done.
        cluster.inject_fault(Fault(action="cut", links=[("sat-00-00", "sat-00-01")], duration_s=None))
    stream = open_stream(cluster, create_token_ids(4), 20)
    event_count = 0
    while stream.end_time is None and cluster.now < 60:
        timer = cluster.timers.get_next_timer()
        event_count += getattr(timer.callback, "__name__", None) == "_finish"
        cluster.run_until(timer.time)
    stream.check_reply()
    busy_s = sum(cluster._environments[node].get_report().busy_s for node in cluster.nodes.satellites)
    return stream.times, busy_s, event_count


@pytest.mark.parametrize("plan", [create_lane(), split_experts(create_lane())])
@pytest.mark.parametrize(("has_overlap", "has_detour"), [(True, False), (False, False), (False, True)])
def test_reservations_save_events_but_no_emulated_time(
    tiny_model, monkeypatch, plan, has_overlap, has_detour
):
    times, busy_s, event_count = decode_stream(tiny_model, plan, has_overlap, has_detour)
    create_deployment = mesh_cluster.create_deployment
    monkeypatch.setattr(
        mesh_cluster,
        "create_deployment",
        lambda *arguments: PreemptibleDeployment(**vars(create_deployment(*arguments))),
    )
    expected_times, expected_busy_s, preemptible_event_count = decode_stream(
        tiny_model, plan, has_overlap, has_detour
    )
    # An acknowledgement of a few bytes may travel on another frame.
    assert times == pytest.approx(expected_times, abs=1e-5)
    assert busy_s == pytest.approx(expected_busy_s)
    assert event_count < preemptible_event_count


def test_share_without_common_work_needs_no_board_event(tiny_model):
    _, _, event_count = decode_stream(tiny_model, create_lane(), has_overlap=False)
    assert event_count < 20 * 4 * 2, "20 passes have 4 layers on 2 members"
