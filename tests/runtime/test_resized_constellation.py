"""Saved values name the same nodes after a restart with another number of satellites."""

import httpx

from tests.support.cluster import start_cluster, wait_until

BODY = {"prompt": "Hello", "max_tokens": 3, "ignore_eos": True, "return_trace": True}


def test_traces_and_drains_keep_their_names(tiny_model_directory, tmp_path):
    names = ["sat-05-07", "station-02"]
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        result = httpx.post(f"{cluster.station_urls[0]}/v1/completions", json=BODY, timeout=60).json()
        httpx.post(f"{cluster.admin_url}/drains", json={"nodes": names}, timeout=60).raise_for_status()
    options = ["--set=constellation.plane_count=5", "--set=constellation.satellites_per_plane=9"]
    with start_cluster(tmp_path, tiny_model_directory, *options) as cluster:
        assert (
            httpx.get(f"{cluster.station_urls[0]}/v1/completions/{result['id']}", timeout=60).json() == result
        )
        assert httpx.get(f"{cluster.admin_url}/drains").json()["nodes"] == names
        wait_until(lambda: "drained" in httpx.get(f"{cluster.station_urls[2]}/health").text)
        undo = httpx.request("DELETE", f"{cluster.admin_url}/drains", json={"nodes": names[:1]}, timeout=60)
        assert undo.json()["nodes"] == names[1:]
