"""No stream's state may stop the scheduler's station."""

import logging

from orbitmesh.station.bands import scheduler_host
from orbitmesh.station.bands.worker_choice import WorkerChooser
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh


def test_exception_in_a_pass_replaces_the_scheduler_and_ends_no_connection(tiny_model, monkeypatch, caplog):
    def raise_error(*_arguments):
        raise ValueError("math domain error")

    monkeypatch.setattr(logging.getLogger(scheduler_host.__name__), "filters", [])
    cluster = start_mesh(tiny_model, None, *BANDS)
    running = open_stream(cluster, create_token_ids(3), 80, station_index=2)
    running.wait_for_tokens(2)
    with monkeypatch.context() as context:
        context.setattr(WorkerChooser, "place_job", raise_error)
        refused = open_stream(cluster, create_token_ids(20, seed=1), 2)
        refused.wait_for_end(5)
    assert refused.error.code == "overloaded" and "math domain error" in caplog.text
    assert running.end_time is None
    open_stream(cluster, create_token_ids(20, seed=1), 2).check_reply()
    running.check_reply()
