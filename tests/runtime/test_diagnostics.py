"""`explain`, `status` and the admin API's metrics, on real processes in both layouts."""

import json
import re
from collections import deque
from pathlib import Path
from types import SimpleNamespace

import httpx
import pytest
from prometheus_client.parser import text_string_to_metric_families
from typer.testing import CliRunner

from orbitmesh.cli.main import create_app
from orbitmesh.runtime.host.shared_timelines import TIMELINES_PER_STATION, SharedTimelines
from orbitmesh.station.timeline import MAX_EVENT_COUNT, TimelineRecorder
from tests.support.cluster import REQUEST_TIMEOUT_S, start_cluster, wait_until
from tests.support.mesh_cluster import SLICED_BANDS

ALERTS_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"


@pytest.fixture(params=[(), SLICED_BANDS], ids=["lanes", "bands"])
def cluster(request, tmp_path, tiny_model_directory):
    """Not shared: one test needs an unused cluster, another loses a station, and their order may vary."""
    arguments = [f"--set={setting}" for setting in request.param]
    with start_cluster(tmp_path, tiny_model_directory, *arguments) as cluster:
        yield cluster


def run_command(cluster, *arguments):
    return (
        CliRunner()
        .invoke(create_app(), [*arguments, "--admin-url", cluster.admin_url], catch_exceptions=False)
        .stdout
    )


def read_chunks(response):
    return (json.loads(line[6:]) for line in response.iter_lines() if line.startswith("data: {"))


def wait_for_generations(cluster, stream_id, states):
    def get_generations():
        generations = httpx.get(f"{cluster.admin_url}/streams/{stream_id}").json().get("generations", [])
        has_decoded = all("decode" in item["phase_durations_s"] for item in generations)
        return has_decoded and [item["state"] for item in generations] == states and generations

    return wait_until(get_generations)


def scrape_metrics(url):
    families = text_string_to_metric_families(httpx.get(f"{url}/metrics").raise_for_status().text)
    return {(item.name, *item.labels.values()): item.value for family in families for item in family.samples}


def test_phases_add_up_and_a_repeated_prompt_is_cached(cluster):
    body = {"prompt": list(range(5, 45)), "max_tokens": 6, "ignore_eos": True}
    for is_cached in (False, True):
        reply = httpx.post(
            f"{cluster.station_urls[0]}/v1/completions", json=body, timeout=REQUEST_TIMEOUT_S
        ).json()
        (generation,) = wait_for_generations(cluster, reply["id"], ["ended"])
        first, *_, last = generation["events"]
        assert sum(generation["phase_durations_s"].values()) == pytest.approx(last["time"] - first["time"])
        assert (first["kind"], last["token_count"], last["detail"]) == ("queue", 6, "the last token")
        assert generation["cached_token_count"] == reply["usage"]["prompt_tokens_details"]["cached_tokens"]
        assert (
            generation["cached_token_count"] >= 32
            if is_cached
            else generation["phase_durations_s"]["prefill"] > 0
        )
    assert re.search(
        r"station-00: .* ended\n  queue .* decode ", run_command(cluster, "explain", reply["id"][5:13])
    )
    assert re.search(r"streams +0 running.*\nlatency .*\n +ITL p50 [1-9]", run_command(cluster, "status"))
    assert httpx.get(f"{cluster.admin_url}/streams/00000000").status_code == 404
    assert httpx.get(f"{cluster.admin_url}/streams/0").status_code == 400


def test_alert_rules_use_only_metrics_that_exist(cluster):
    names = {key[0] for url in (cluster.admin_url, cluster.station_urls[0]) for key in scrape_metrics(url)}
    used_names = set(re.findall(r"(?:orbitmesh|vllm):\w+", ALERTS_PATH.read_text()))
    assert len(used_names) > 10 and used_names - names == set()


def test_lost_station_appears_in_the_explanation_and_the_metrics(cluster):
    body = {"prompt": [5, 6, 7], "max_tokens": 400, "ignore_eos": True, "stream": True}
    urls = [f"{url}/v1/completions" for url in cluster.station_urls]
    with httpx.stream("POST", urls[1], json=body, timeout=REQUEST_TIMEOUT_S) as response:
        chunks = read_chunks(response)
        stream_id = next(chunks)["id"]
        cluster.inject_fault("isolate", nodes=["station-01"])  # The stream cannot finish before the kill.
        wait_for_generations(cluster, stream_id, ["running"])
        cluster.inject_fault("kill", nodes=["station-01"])
    with httpx.stream("GET", f"{urls[0]}/{stream_id}?stream=true", timeout=REQUEST_TIMEOUT_S):
        lost, resumed = wait_for_generations(cluster, stream_id, ["lost", "running"])
    assert (lost["station"], resumed["station"]) == ("station-01", "station-00")
    assert resumed["events"][0]["token_count"] > 0
    assert re.match(r"health +degraded, 2 of 3 .*\ncause +station-01: killed", run_command(cluster, "status"))
    metrics = scrape_metrics(cluster.admin_url)
    assert [metrics["orbitmesh:station_ready", f"station-0{index}"] for index in (0, 1)] == [1, 0]
    assert metrics["orbitmesh:nodes", "station", "killed"] == metrics["orbitmesh:store_up",] == 1
    assert 0 < metrics["orbitmesh:links_up",] <= metrics["orbitmesh:links_scheduled",]


def test_timelines_are_bounded_and_a_long_stream_is_kept():
    environment, timelines = SimpleNamespace(node_id=7, now=0.5), SharedTimelines(range(7, 8))
    recorders = [
        TimelineRecorder(environment, f"{index:08x}" * 4, 1, deque())
        for index in range(TIMELINES_PER_STATION + 2)
    ]
    for _ in range(1000):
        recorders[0].record_event("failover", 100_000, "é" * 500)
    for recorder in (*recorders, recorders[0]):
        timelines.write_timeline(recorder)
    (entry,) = timelines.find_timelines("00000000")
    assert (len(entry.timeline.events), entry.timeline.event_counts) == (MAX_EVENT_COUNT, {"failover": 1000})
    assert timelines.find_timelines("00000001") == []
    assert len(timelines.find_timelines(f"{TIMELINES_PER_STATION:08x}")) == 1
