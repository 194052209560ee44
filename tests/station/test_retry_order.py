"""The retries of refused requests are admitted after first attempts."""

import pytest

from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.station.admission.queue import MAX_QUEUE_LENGTH, MAX_QUEUE_TIME_S
from orbitmesh.station.admission.refusal_history import MAX_REFUSAL_COUNT, RETRY_PERIOD_S, RefusalHistory
from orbitmesh.station.bands.scheduler.backlog import Backlog
from tests.station.test_admission_queue import FakeGeneration, SlotMesh
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh


def create_request(token_id, scope=""):
    return StreamRequest(prompt_token_ids=(token_id,), max_tokens=1, scope=scope)


def submit_request(mesh, token_id, scope="", is_resume=False):
    mesh.generations.append(generation := FakeGeneration(create_request(token_id, scope), is_resume, 1))
    mesh.queues[0].submit_generation(generation)
    return generation


def create_full_mesh(*refused_scopes):
    """Each of refused_scopes has had a refusal for token id 1."""
    mesh = SlotMesh(1)
    mesh.may_preempt = False
    submit_request(mesh, 0)
    refused = [submit_request(mesh, 1, scope) for scope in refused_scopes]
    mesh.run_for(MAX_QUEUE_TIME_S + 0.2)
    assert {generation.state for generation in refused} == {"refused"}
    return mesh


def list_admission_order(mesh, generations):
    indexes = []
    for _ in generations:
        next(item for item in mesh.generations if item.state == "running").state = "finished"
        mesh.run_for(0.1)
        indexes += [index for index, item in enumerate(generations) if item.state == "running"]
    return indexes


def test_retry_follows_later_first_attempts_and_resumes_until_it_is_admitted():
    mesh = create_full_mesh("")
    waiting = [submit_request(mesh, 1), submit_request(mesh, 2), submit_request(mesh, 1, is_resume=True)]
    assert list_admission_order(mesh, waiting) == [2, 1, 0]
    assert list_admission_order(mesh, [submit_request(mesh, 1), submit_request(mesh, 2)]) == [0, 1]


def test_retry_of_a_key_with_fewer_streams_precedes_first_attempts():
    mesh = create_full_mesh("light")
    mesh.slot_count = 2
    submit_request(mesh, 2)
    waiting = [submit_request(mesh, 3), submit_request(mesh, 1, "light")]
    mesh.generations[0].state = "finished"
    mesh.run_for(0.1)
    assert [generation.state for generation in waiting] == ["waiting", "running"]


def test_full_queue_refuses_retries_first():
    mesh = create_full_mesh("")
    retry = submit_request(mesh, 1)
    others = [submit_request(mesh, 2 + index) for index in range(MAX_QUEUE_LENGTH)]
    assert (retry.state, {generation.state for generation in others}) == ("refused", {"waiting"})


def test_further_refusals_do_not_extend_the_retry_period():
    history, request = RefusalHistory(), create_request(1)
    for time in (0.0, RETRY_PERIOD_S - 1):
        history.record_refusal(request, time)
    assert history.is_retry(request, RETRY_PERIOD_S - 1) and not history.is_retry(request, RETRY_PERIOD_S)
    assert not history.is_retry(create_request(1, "other"), 1.0)
    history.record_refusal(request, RETRY_PERIOD_S)
    assert history.is_retry(request, 2 * RETRY_PERIOD_S - 1)


def test_history_drops_its_oldest_refusal():
    history = RefusalHistory()
    for token_id in range(MAX_REFUSAL_COUNT + 1):
        history.record_refusal(create_request(token_id), 0.0)
    assert [history.is_retry(create_request(token_id), 0.0) for token_id in (0, 1)] == [False, True]


@pytest.mark.parametrize("station_index", [0, 1])
def test_scheduler_admits_a_first_attempt_of_any_station_before_a_retry(
    tiny_model, monkeypatch, station_index
):
    monkeypatch.setattr(Backlog, "prompt_limit", 1)
    cluster = start_mesh(tiny_model, None, *BANDS)
    admitted = open_stream(cluster, create_token_ids(2000), 1)
    cluster.run_for(1)
    refused = open_stream(cluster, create_token_ids(4, 1), 1)
    refused.wait_for_end()
    assert refused.error.code == "overloaded"
    admitted.disconnect()  # Its generation continues for 2 s.
    retry = open_stream(cluster, refused.request.prompt_token_ids, 1)
    cluster.run_for(0.5)
    first_attempt = open_stream(cluster, create_token_ids(4, 2), 1, station_index)
    cluster.wait_until(lambda: retry.stream_id or first_attempt.stream_id, 5)
    assert first_attempt.stream_id and not retry.stream_id
    first_attempt.check_reply()
