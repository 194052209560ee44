"""A higher service tier is admitted first, and takes the seats of lower ones."""

import pytest

from orbitmesh.station.admission.preemption import TIER_ERROR
from orbitmesh.station.admission.queue import MAX_QUEUE_LENGTH, MAX_QUEUE_TIME_S
from tests.station.test_admission_queue import SlotMesh
from tests.station.test_fair_admission import start_slow_mesh
from tests.support.mesh_client import create_token_ids, open_stream


def list_states(generations):
    return [generation.state for generation in generations]


@pytest.mark.parametrize("station", [0, 1, 2])
def test_priority_takes_the_seats_of_flex_and_then_of_the_newest_default_stream(station):
    mesh, generations = SlotMesh(4), []
    for tier, other_station in [("flex", 1), ("default", 0), ("default", 1), ("default", 0)]:
        generations += mesh.submit_requests("a", 1, other_station, tier=tier)
        mesh.run_for(1)
    preempted_indexes = []
    for index in (0, 3, 2, 1):
        (urgent,) = mesh.submit_requests("a", 1, station, tier="priority")
        mesh.run_for(0.5)
        preempted_indexes.append(index)
        assert urgent.state == "running"
        assert list_states(generations) == [
            "preempted" if other in preempted_indexes else "running" for other in range(4)
        ]
    (excess,) = mesh.submit_requests("a", 1, station, tier="priority")
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    assert excess.state == "refused" and mesh.count_scopes("running") == {"a": 4}


def test_default_request_takes_a_flex_seat_and_no_other():
    mesh = SlotMesh(4)
    flex = mesh.submit_requests("a", 2, 1, tier="flex")
    mesh.run_for(1)
    default = mesh.submit_requests("a", 5)
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    assert list_states(flex + default) == ["preempted"] * 2 + ["running"] * 4 + ["refused"]


@pytest.mark.parametrize("tier", ["default", "priority"])
def test_flex_streams_give_way_before_the_seats_run_out(tier):
    mesh = SlotMesh(20)
    flex = mesh.submit_requests("flex", 10, 1, tier="flex")
    counts = []
    for _ in range(13):
        mesh.run_for(0.5)
        mesh.submit_requests("other", 1, tier=tier)
        mesh.deliver_messages()
        counts.append(list_states(flex).count("running"))
    assert counts == [10, *range(10, -1, -1), 0]
    assert mesh.count_scopes("running") == {"other": 13}


def test_flex_stream_that_alone_exceeds_the_load_limit_continues():
    mesh = SlotMesh(10)
    (flex,) = mesh.submit_requests("a", 1, slot_count=9, tier="flex")
    mesh.submit_requests("a", 1, 1, tier="flex")
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    assert flex.state == "running"


def test_freed_seat_is_not_taken_by_a_full_queue_of_another_station():
    mesh = SlotMesh(3)
    mesh.submit_requests("a", 3)
    mesh.run_for(1)
    for station in range(3):
        mesh.submit_requests("a", MAX_QUEUE_LENGTH, station)
    (urgent,) = mesh.submit_requests("a", 1, 2, tier="priority")
    mesh.run_for(0.5)
    assert urgent.state == "running" and mesh.count_scopes("preempted").total() == 1


def test_fair_sharing_ends_no_stream_of_a_higher_tier():
    mesh = SlotMesh(10)
    mesh.submit_requests("a", 10, tier="priority")
    mesh.submit_requests("b", 1, 1)
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    assert (mesh.count_scopes("running"), mesh.count_scopes("refused")) == ({"a": 10}, {"b": 1})


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_priority_requests_are_served_in_a_full_mesh_and_a_preempted_stream_resumes(tiny_model, layout):
    cluster = start_slow_mesh(tiny_model, layout)
    streams = []
    while not any(stream.error for stream in streams):
        for _ in range(30):
            streams.append(open_stream(cluster, create_token_ids(2, len(streams)), 40, len(streams) % 2))
        cluster.run_for(1)
    cluster.run_for(MAX_QUEUE_TIME_S)
    urgent_streams = [
        open_stream(cluster, create_token_ids(3, seed), 4, 2, service_tier="priority") for seed in range(8)
    ]
    for stream in urgent_streams:
        stream.check_reply()
    preempted = [stream for stream in streams if stream.error == TIER_ERROR]
    assert 0 < len(preempted) <= 2 * len(urgent_streams)
    for stream in streams:
        stream.disconnect()
    cluster.run_for(2)
    next(stream for stream in preempted if stream.tokens).resume(2).check_reply()


def test_priority_request_ends_one_stream_without_a_reply_from_the_scheduler(tiny_model):
    cluster = start_slow_mesh(tiny_model, "bands", "constellation.plane_count=3")
    open_stream(cluster, create_token_ids(2), 1, service_tier="priority").check_reply()
    streams = [open_stream(cluster, create_token_ids(2, seed), 500, 1) for seed in range(40)]
    cluster.wait_until(lambda: any(stream.error for stream in streams), 10)
    streams += [open_stream(cluster, create_token_ids(2, seed), 500, 1) for seed in range(40, 60)]
    cluster.run_for(2)
    urgent = open_stream(cluster, create_token_ids(2), 1, service_tier="priority")
    cluster.wait_until(lambda: any(stream.error == TIER_ERROR for stream in streams), 5)
    urgent.check_reply()
    delays_s = [stream.end_time - urgent.open_time for stream in streams if stream.error == TIER_ERROR]
    assert len(delays_s) == 1 and delays_s[0] < 0.1, (delays_s, urgent.open_time, urgent.times)


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_priority_prompt_passes_a_full_prefill_backlog(tiny_model, layout):
    cluster = start_slow_mesh(tiny_model, layout)
    streams = []
    while not any(stream.error for stream in streams):
        for _ in range(6):
            streams.append(open_stream(cluster, create_token_ids(300, len(streams)), 1, len(streams) % 2))
        cluster.run_for(1)
    urgent = open_stream(cluster, create_token_ids(300, 1000), 1, service_tier="priority")
    unfinished = [stream for stream in streams if stream.end_time is None]
    urgent.check_reply()
    assert sum(bool(stream.tokens) for stream in unfinished) < len(unfinished) / 4
