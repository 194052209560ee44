"""Polls of background responses whose station is lost, at a station with workers, on real processes."""

import socket
import sqlite3
import time
from contextlib import ExitStack, closing

import httpx
import pytest

from orbitmesh.api.limits import BACKGROUND_TAKEOVER_S
from tests.runtime.test_worker_processes import SETTINGS
from tests.support.cluster import REQUEST_TIMEOUT_S, start_cluster, wait_until

BODY = {"input": "Hello", "max_output_tokens": 1000, "ignore_eos": True, "background": True}
TAKEOVER_TIMEOUT_S = 8.0


def poll_response(url, response_id):
    response = httpx.get(f"{url}/v1/responses/{response_id}", timeout=REQUEST_TIMEOUT_S)
    assert response.raise_for_status().json()["status"] == "in_progress"


def delete_leases(cluster):
    """Leave the responses as an earlier release did, so that only polls continue them."""
    (path,) = cluster.state_directory.glob("store-0/*/store.sqlite")
    with closing(sqlite3.connect(path, timeout=REQUEST_TIMEOUT_S)) as connection, connection:
        assert connection.execute("DELETE FROM entries WHERE CAST(key AS TEXT) LIKE 'background/%'").rowcount


def test_two_polls_at_different_processes_continue_a_background_response(tmp_path, tiny_model):
    arguments = [text for setting in SETTINGS for text in ("--set", setting)]
    with start_cluster(tmp_path, tiny_model.directory, *arguments) as cluster, ExitStack() as sockets:
        lost_url, url, _ = cluster.station_urls

        def create_response():
            response = httpx.post(f"{lost_url}/v1/responses", json=BODY, timeout=REQUEST_TIMEOUT_S)
            return response.is_success and response.json()["id"]

        def count_streams():
            return cluster.get_node("station-01")["details"]["stream_count"]

        control_id, response_id = wait_until(create_response), wait_until(create_response)
        cluster.kill_nodes(["station-00"])
        time.sleep(1)  # The store may still apply the station's last saves.
        delete_leases(cluster)
        poll_response(url, control_id)
        poll_response(url, response_id)
        time.sleep(BACKGROUND_TAKEOVER_S)
        assert count_streams() == 0
        poll_response(url, control_id)
        wait_until(lambda: count_streams() == 1)

        for _ in range(2):  # The next socket then goes to a worker.
            sockets.enter_context(socket.create_connection(("127.0.0.1", httpx.URL(url).port)))
        poll_response(url, response_id)
        time.sleep(TAKEOVER_TIMEOUT_S)
        if count_streams() != 2:
            pytest.fail(f"the second poll did not continue response_id={response_id}")
