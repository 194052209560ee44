"""No stream's state may stop the scheduler's station."""

import logging

import pytest

from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.protocol.prefix_messages import PrefillLocation
from orbitmesh.protocol.scheduler_messages import StationRequirements
from orbitmesh.station.bands.prefill.prompt import Prompt
from orbitmesh.station.bands.scheduler import scheduler_host
from tests.support.cluster import SCHEDULER_ERROR_TEXT
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh


@pytest.mark.parametrize("station_index", [0, 1])
def test_resume_uses_a_stopped_rebuild_that_included_unsaved_tokens(tiny_model, monkeypatch, station_index):
    """Until the stream stops, the lane gets no rows. They would close the finished job within 20 ms."""
    cluster = start_mesh(tiny_model, None, *BANDS)
    stream = open_stream(cluster, create_token_ids(40), 30)
    stream.wait_for_tokens(3)
    cluster.inject("pause", cluster.nodes.stores[:1], 7)
    cluster.run_for(1.5)
    (status,) = cluster.get_node(stream.station).get_status()["streams"]
    reports = record_messages(monkeypatch, StationRequirements)
    cluster.inject("kill", [satellite for satellite in status["holders"] if satellite % 2], 0.1)

    def has_finished_rebuild():
        streams = (item for report in reports for item in report.streams)
        return any(item.finished_counts and not item.prefill_count for item in streams)

    with monkeypatch.context() as context:
        filter_messages(context, lambda _network, _destination, message: not isinstance(message, RowsReply))
        cluster.wait_until(has_finished_rebuild, 6)
    locations = record_messages(monkeypatch, PrefillLocation)
    stream.disconnect()
    cluster.run_for(10)
    assert locations[0].source.row_count > 40 + len(stream.tokens)
    reports.clear()
    stream.resume(station_index).check_reply()
    assert {item.prefill_count for report in reports for item in report.streams} == {0}


def test_exception_in_a_pass_replaces_the_scheduler_and_ends_no_connection(tiny_model, monkeypatch, caplog):
    def raise_error(*_arguments):
        raise ValueError("math domain error")

    monkeypatch.setattr(logging.getLogger(scheduler_host.__name__), "filters", [])
    cluster = start_mesh(tiny_model, None, *BANDS)
    running = open_stream(cluster, create_token_ids(3), 80, station_index=2)
    running.wait_for_tokens(2)
    with monkeypatch.context() as context:
        context.setattr(Prompt, "choose_workers", raise_error)
        refused = open_stream(cluster, create_token_ids(20, seed=1), 2)
        refused.wait_for_end(5)
    assert refused.error.code == "overloaded" and "math domain error" in caplog.text
    assert SCHEDULER_ERROR_TEXT in caplog.text
    assert running.end_time is None
    open_stream(cluster, create_token_ids(20, seed=1), 2).check_reply()
    running.check_reply()


@pytest.mark.parametrize("other_count", [1, 6])
def test_stream_that_makes_every_pass_raise_blocks_no_other(tiny_model, monkeypatch, other_count):
    choose_workers = Prompt.choose_workers

    def raise_for_one_prompt(prompt):
        if prompt.stream.requirements.scope == "bad":
            raise ValueError("math domain error")
        return choose_workers(prompt)

    monkeypatch.setattr(logging.getLogger(scheduler_host.__name__), "filters", [])
    cluster = start_mesh(tiny_model, None, *BANDS)
    bad = open_stream(cluster, create_token_ids(900), 2, scope="bad")
    cluster.wait_until(lambda: bad.stream_id, 3)
    monkeypatch.setattr(Prompt, "choose_workers", raise_for_one_prompt)
    cluster.run_for(2)
    others = [open_stream(cluster, create_token_ids(20, seed), 2, seed % 3) for seed in range(other_count)]
    for stream in others:
        stream.check_reply()
    assert bad.end_time is None
