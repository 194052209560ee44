"""Hosts that clear different targets of one fault before they hear from each other."""

import signal
from contextlib import ExitStack

import httpx

from orbitmesh.runtime.host.ports import find_free_ports
from tests.runtime.test_hosts import CLUSTER_KEY, HOST_NAMES, write_cluster_file
from tests.support.cluster import HOST_PORTS, REQUEST_TIMEOUT_S, RunningCluster, wait_until


def test_concurrent_clears_restore_no_target(tmp_path, tiny_model_directory):
    path = write_cluster_file(tmp_path, find_free_ports(32, HOST_PORTS))
    settings = ("--set=constellation.plane_count=3", "--set=constellation.raan_spread_deg=15")
    names = ["sat-00-01", "sat-00-03", "sat-00-05", "sat-00-07"]
    with ExitStack() as stack:
        hosts = [
            stack.enter_context(
                RunningCluster(
                    tmp_path / name,
                    tiny_model_directory,
                    (f"--cluster={path}", f"--host={name}", *settings),
                    environment={"ORBITMESH_CLUSTER_KEY": CLUSTER_KEY},
                )
            )
            for name in HOST_NAMES
        ]

        def wait_for_targets(expected):
            wait_until(
                lambda: all(
                    [fault["nodes"] for fault in host.get_status()["faults"]] == [expected] for host in hosts
                ),
                30,
            )

        for host in hosts:
            stack.callback(host.process.send_signal, signal.SIGCONT)
            host.wait_until_ready()
        hosts[0].inject_fault("pause", nodes=names)
        wait_for_targets(names)
        for host in hosts:
            host.process.send_signal(signal.SIGSTOP)
        for host, name in zip(hosts, names, strict=False):
            host.process.send_signal(signal.SIGCONT)
            url = f"{host.admin_url}/faults"
            httpx.request("DELETE", url, json={"nodes": [name]}, timeout=REQUEST_TIMEOUT_S).raise_for_status()
            host.process.send_signal(signal.SIGSTOP)
        for host in hosts:
            host.process.send_signal(signal.SIGCONT)
        wait_for_targets(names[-1:])
        for name in names[:-1]:
            hosts[0].wait_for_state(name, "running")
        hosts[0].wait_for_state(names[-1], "paused")
