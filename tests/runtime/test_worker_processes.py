"""A station with workers on real processes: its sockets, metrics, status, faults and shutdown."""

import json
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import httpx
import psutil

from orbitmesh.dashboard.traffic import parse_sample
from orbitmesh.model.reference import ReferenceDecoder
from tests.support.cluster import REQUEST_TIMEOUT_S, start_cluster, wait_until
from tests.support.mesh_cluster import BANDS, RELIABLE_LINKS

SETTINGS = (*BANDS, *RELIABLE_LINKS, "service.station_worker_count=2", "service.connections_per_process=1")
STREAM_COUNT = 6
TOKEN_COUNT = 12


def list_processes(cluster):
    """Return the main process, the two workers and the scheduler of the first station."""
    return cluster.get_node("station-00")["details"].get("processes", [])


def wait_for_states(cluster, states):
    wait_until(lambda: [item["state"] for item in list_processes(cluster)] == states)
    return list_processes(cluster)


def check_concurrent_streams(url, checkpoint):
    """Return the ids of the streams."""

    def check_stream(index):
        body = {"prompt": [5, 6, 7 + index], "max_tokens": TOKEN_COUNT, "ignore_eos": True}
        body |= {"stream": True, "return_token_ids": True}
        text = (
            httpx.post(f"{url}/v1/completions", json=body, timeout=REQUEST_TIMEOUT_S).raise_for_status().text
        )
        chunks = [json.loads(line[6:]) for line in text.splitlines() if line.startswith("data: {")]
        return body["prompt"], chunks

    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        results = list(executor.map(check_stream, range(STREAM_COUNT)))
    for prompt, chunks in results:
        expected = ReferenceDecoder(checkpoint).decode(prompt, TOKEN_COUNT, True)
        assert [chunk["choices"][0]["token_ids"][0] for chunk in chunks] == expected.token_ids
    return [chunks[0]["id"] for _, chunks in results]


def scrape_token_count(url):
    return parse_sample(httpx.get(f"{url}/metrics", timeout=REQUEST_TIMEOUT_S).text).token_count


def test_station_with_workers_behaves_as_one(tmp_path, tiny_model):
    arguments = [text for setting in SETTINGS for text in ("--set", setting)]
    with start_cluster(tmp_path, tiny_model.directory, *arguments) as cluster, ExitStack() as sockets:
        url, total_count = cluster.station_urls[0], STREAM_COUNT * TOKEN_COUNT
        names = [node["name"] for node in cluster.get_status()["nodes"] if node["role"] == "station"]
        assert names == ["station-00", "station-01", "station-02"]
        wait_for_states(cluster, ["running", "idle", "idle", "running"])

        stream_ids = check_concurrent_streams(url, tiny_model)
        processes = wait_for_states(cluster, ["running"] * 4)
        wait_until(lambda: cluster.get_node("station-00")["details"]["saved_token_count"] == total_count)
        wait_until(lambda: scrape_token_count(url) == total_count)
        for stream_id in stream_ids:
            (generation,) = httpx.get(f"{cluster.admin_url}/streams/{stream_id}").json()["generations"]
            assert generation["station"] == "station-00"

        os.kill(processes[1]["pid"], signal.SIGKILL)
        for _ in range(STREAM_COUNT):  # Each open socket sends the next scrape to another process.
            sockets.enter_context(socket.create_connection(("127.0.0.1", httpx.URL(url).port)))
            assert scrape_token_count(url) == total_count
        wait_until(lambda: list_processes(cluster)[1]["pid"] not in (None, processes[1]["pid"]))
        check_concurrent_streams(url, tiny_model)
        wait_until(lambda: cluster.get_node("station-00")["details"]["saved_token_count"] == 2 * total_count)
        wait_until(lambda: scrape_token_count(url) == 2 * total_count)

        pids = [item["pid"] for item in list_processes(cluster)]
        cluster.inject_fault("pause", nodes=["station-00"])
        wait_until(lambda: all(psutil.Process(pid).status() == psutil.STATUS_STOPPED for pid in pids))
        cluster.restore_all_nodes()
        os.kill(pids[0], signal.SIGKILL)
        wait_until(lambda: not any(map(psutil.pid_exists, pids)))
        pids = [item["pid"] for item in wait_for_states(cluster, ["running", "idle", "idle", "running"])]
        cluster.inject_fault("wipe", nodes=["station-00"])
        wait_until(lambda: not any(map(psutil.pid_exists, pids)))
        cluster.restore_all_nodes()
        pids = [item["pid"] for item in list_processes(cluster)]
    assert not any(map(psutil.pid_exists, pids))
