"""A node that hangs without an injected fault is not reported as healthy."""

import os
import signal

import httpx

from tests.support.cluster import REQUEST_TIMEOUT_S, start_cluster, wait_until


def test_hung_nodes_are_unresponsive_until_they_report_again(tiny_model_directory, tmp_path):
    settings = ("--set=constellation.plane_count=2", "--set=constellation.raan_spread_deg=10")
    with start_cluster(tmp_path, tiny_model_directory, "--store=etcd", *settings) as cluster:
        names = ("sat-00-00", "station-00", "controller-0", "controller-1", "store-2")
        pids = {name: cluster.get_node(name)["pid"] for name in names}
        for pid in pids.values():
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(cluster.get_node(name)["state"] == "unresponsive" for name in names), 30, 0.5)
        metrics = httpx.get(f"{cluster.admin_url}/metrics", timeout=REQUEST_TIMEOUT_S).text.splitlines()
        assert {'orbitmesh:station_ready{node="station-00"} 0.0', "orbitmesh:leaders 0.0"} <= set(metrics)
        assert cluster.get_node("store-0")["state"] == "running"
        for name, pid in pids.items():
            os.kill(pid, signal.SIGCONT)
            cluster.wait_for_state(name, "running")
