"""Starts 50 real launchers and etcd for `lumara-10x`, and times their start and the admin API.

    python -m benchmarks.launcher_scale [--scenario lumara-10x] [--host-count 50]

One mock process per host publishes the statuses of all its nodes, which are those of an idle cluster.
"""

import argparse
import os
import time
from http.client import HTTPConnection
from statistics import median
from unittest.mock import patch

import psutil

from benchmarks.launchers import add_port_options, start_launchers
from orbitmesh.emulation.node_report import NodeReport
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.runtime.common.status import NodeStatus
from orbitmesh.runtime.drivers.process_driver import ProcessDriver
from orbitmesh.runtime.host.forking import fork_process
from orbitmesh.runtime.launcher import launcher
from orbitmesh.runtime.launcher.local_host import LocalHost
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.scenario.loading import load_scenario

PATHS = ("/status", "/status?summary=true", "/dashboard/state", "/metrics", "/metrics?summary=true")
REQUEST_COUNT = 7
REQUEST_INTERVAL_S = 1.1
"""Longer than the lifetime of the dashboard's cached state."""
IDLE_S = 10


def simulate_reports():
    """Return a real node's report for each role."""
    simulation = Simulation(load_scenario("strip", ["service.layout=bands"]), load_checkpoint(None))
    simulation.run_until(10)
    return {node["role"]: NodeReport(details=node["details"]) for node in simulation.get_status()["nodes"]}


def publish_statuses(programs, reports):
    nodes = programs.deployment.context.nodes
    while True:
        for node in programs.ports.local_nodes.difference(nodes.stores):
            programs.shared.pids[node] = os.getpid()
            status = NodeStatus("running", os.getpid(), 1, reports[nodes.get_role(node)], is_ready=True)
            programs.shared.statuses.write_value(node, status)
        time.sleep(ProcessDriver.status_interval_s)


def create_mock_host(programs, reports):
    fork_process(lambda: publish_statuses(programs, reports))
    host = LocalHost(programs)
    host.start_nodes = lambda _should_preload: host.start_stores()
    return host


def time_request(port, path):
    """Return the duration and the body's size."""
    connection, start_time = HTTPConnection("127.0.0.1", port), time.perf_counter()
    connection.request("GET", path)
    response = connection.getresponse()
    body = response.read()
    connection.close()
    if response.status != 200:
        raise RuntimeError(f"GET {path} returned status {response.status}")
    return time.perf_counter() - start_time, len(body)


def read_cpu_time(pid):
    return sum(psutil.Process(pid).cpu_times()[:2])


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--scenario", default="lumara-10x")
    parser.add_argument("--host-count", type=int, default=50)
    add_port_options(parser)
    arguments, reports = parser.parse_args(), simulate_reports()
    scenario = load_scenario(arguments.scenario, ["service.controller_count=0"])
    with (
        patch.object(launcher, "LocalHost", lambda programs: create_mock_host(programs, reports)),
        start_launchers(scenario, arguments.host_count, arguments) as (_, pids),
    ):

        def measure_idle_cores():
            start_times = list(map(read_cpu_time, pids))
            time.sleep(IDLE_S)
            return [
                (read_cpu_time(pid) - start) / IDLE_S for pid, start in zip(pids, start_times, strict=True)
            ]

        cores = measure_idle_cores()
        print(f"an idle launcher uses {median(cores):.3f} cores, and at most {max(cores):.3f}")
        print(f"{'path':<24}{'median ms':>10}{'max ms':>8}{'CPU ms':>8}{'kB':>8}")
        for path in PATHS:
            results, start_cpu_s, start_time = [], read_cpu_time(pids[0]), time.monotonic()
            for _ in range(REQUEST_COUNT):
                time.sleep(REQUEST_INTERVAL_S)
                results.append(time_request(arguments.admin_port, path))
            cpu_s = read_cpu_time(pids[0]) - start_cpu_s - cores[0] * (time.monotonic() - start_time)
            durations_s = [duration_s for duration_s, _ in results]
            print(
                f"{path:<24}{1000 * median(durations_s):>10.0f}{1000 * max(durations_s):>8.0f}"
                f"{1000 * cpu_s / REQUEST_COUNT:>8.0f}{results[-1][1] / 1000:>8.0f}"
            )


if __name__ == "__main__":
    main()
