"""A background response whose station cannot serve finishes without a poll or a resume."""

import pytest

from orbitmesh.api import limits
from tests.support.cluster import wait_until
from tests.support.stream_api import call_in_loop, serve_stream_cluster

BODY = {"input": "Hello", "max_output_tokens": 60, "background": True}


@pytest.fixture(autouse=True)
def shorten_leases(monkeypatch):
    monkeypatch.setattr(limits, "BACKGROUND_LEASE_TIMEOUT_S", 0.3)


def count_saved_tokens(station, stream_id):
    return len(call_in_loop(station, station.cluster.read_token_keys, stream_id))


def test_other_station_finishes_the_responses_and_deletes_the_lease(tiny_model):
    with serve_stream_cluster(tiny_model) as (lost, other):
        lost.prefill_s = 10**6
        stream_ids = [lost.client.post("/v1/responses", json=BODY).json()["id"][-32:] for _ in range(3)]
        assert call_in_loop(other, other.cluster.read_keys, "background/")
        lost.refusal, lost.unavailable_reason = "no_lane_available", "the station is drained"
        lost.fail_generations("no_lane_available")
        wait_until(lambda: all(count_saved_tokens(other, key) == 60 for key in stream_ids), 60)
        wait_until(lambda: not call_in_loop(other, other.cluster.read_keys, "background/"), 60)
