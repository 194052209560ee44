"""Runs a workload on several launchers with etcd. One is paused, and later killed and replaced.

    python -m benchmarks.lost_host OUTPUT_DIRECTORY [--scenario lumara] [--sessions 400] [--set KEY=VALUE]

Each launcher has its own loopback address. The signals reach the launcher and all its processes, and the
replacement starts with an empty state directory. Times are emulated seconds. The exit status is 1 if a
promise is violated, if the replacement does not join, or if a fault misses MIN_RECOVERED_SHARES or
MIN_OUTPUT_SHARE. With --cpu-share, the host is starved instead of paused.
"""

import argparse
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from threading import Event

import httpx
import psutil

from orbitmesh.bench.cluster import STOP_TIMEOUT_S
from orbitmesh.bench.fault_targets import list_exposed_streams
from orbitmesh.bench.history import FaultRecord, read_history, write_history
from orbitmesh.bench.http_run import run_http_workload
from orbitmesh.bench.reports.results import Results
from orbitmesh.bench.workload import load_workload, override_workload
from orbitmesh.emulation.faults import Fault
from orbitmesh.runtime.host.forking import set_parent_death_signal
from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.scenario.loading import load_scenario

MIN_RECOVERED_SHARES = {"10_s": 0.95, "30_s": 1.0}
MIN_OUTPUT_SHARE = 0.8
REPLACEMENT_DELAY_S = 10.0
DUTY_CYCLE_S = 0.1


class Launchers:
    def __init__(self, options, scenario, directory):
        self._options = options
        self._directory = directory
        self._environment = os.environ | {"ORBITMESH_CLUSTER_KEY": secrets.token_hex(16)}
        self._port = options.port or find_free_ports(options.host_count + len(scenario.ground.stations))
        subnet = f"127.{secrets.randbelow(254) + 1}.{secrets.randbelow(256)}"
        (directory / "cluster.toml").write_text(
            "".join(
                f'[[hosts]]\nname = "host-{index}"\naddress = "{subnet}.{index + 1}"\n'
                for index in range(options.host_count)
            )
        )
        self.processes = {}
        self.admin_url = f"http://127.0.0.1:{self._port + (options.lost_host == 0)}"

    def start_launcher(self, index, *arguments):
        options = self._options
        command = [sys.executable, "-m", "orbitmesh", "up", options.scenario, "--store=etcd", *arguments]
        command += [f"--set={override}" for override in options.overrides]
        command += [f"--cluster={self._directory / 'cluster.toml'}", f"--host=host-{index}"]
        command += [f"--admin-port={self._port + index}", f"--port={self._port + options.host_count}"]
        command.append(f"--state-directory={tempfile.mkdtemp(dir=self._directory)}")
        with (options.output_directory / f"host-{index}.log").open("ab") as log_file:
            self.processes[index] = subprocess.Popen(
                command,
                stdout=subprocess.PIPE,
                stderr=log_file,
                env=self._environment,
                preexec_fn=lambda: set_parent_death_signal(signal.SIGKILL),
            )

    def wait_until_ready(self):
        for index, process in self.processes.items():
            if not any(line.startswith(b"ready") for line in process.stdout):
                sys.exit(f"host-{index} did not start; see its log in {self._options.output_directory}")

    def list_processes(self, index):
        with suppress(psutil.NoSuchProcess):
            launcher = psutil.Process(self.processes[index].pid)
            return [launcher, *launcher.children(recursive=True)]
        return []

    def get_status(self):
        return httpx.get(f"{self.admin_url}/status", timeout=60).raise_for_status().json()

    def stop_launchers(self):
        for index, process in self.processes.items():
            if process.poll() is None:
                send_signal(self.list_processes(index), signal.SIGCONT)
                process.terminate()
        for process in self.processes.values():
            with suppress(subprocess.TimeoutExpired):
                process.wait(STOP_TIMEOUT_S)
            process.kill()


def send_signal(processes, signal_number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def set_affinity(processes, cores):
    for process in processes:
        with suppress(psutil.NoSuchProcess, ProcessLookupError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)


def inject_faults(launchers, options, scenario, stop_event):
    """Return a FaultRecord for the pause and for the kill, with the cluster's times."""
    index, time_scale, records = options.lost_host, scenario.emulation.time_scale, []
    start_time, status = time.monotonic(), launchers.get_status()
    orbit_time_s = status["time"]
    pids = {process.pid for process in launchers.list_processes(index)}
    nodes = [node["name"] for node in status["nodes"] if node["pid"] in pids]

    def sleep_until(time_s):
        if stop_event.wait(start_time + time_s * time_scale - time.monotonic()):
            raise InterruptedError

    def inject_fault(action, signal_number, time_s, duration_s, cpu_share=0.0):
        sleep_until(time_s)
        fault = Fault(action=action, nodes=nodes, duration_s=duration_s)
        exposed_streams = list_exposed_streams(fault, scenario, launchers.get_status())
        now = orbit_time_s + (time.monotonic() - start_time) / time_scale
        processes, end_s = launchers.list_processes(index), now - orbit_time_s + duration_s
        send_signal(processes, signal_number)
        records.append(FaultRecord(time_s=now, fault=fault.model_dump(), exposed_streams=exposed_streams))
        if cpu_share:
            set_affinity(processes, [max(os.sched_getaffinity(0))])
        while cpu_share and time.monotonic() < start_time + end_s * time_scale and not stop_event.is_set():
            time.sleep((1 - cpu_share) * DUTY_CYCLE_S * time_scale)
            send_signal(processes, signal.SIGCONT)
            time.sleep(cpu_share * DUTY_CYCLE_S * time_scale)
            send_signal(processes, signal_number)
        sleep_until(end_s)

    inject_fault("pause", signal.SIGSTOP, options.pause_time, options.pause_duration, options.cpu_share)
    set_affinity(launchers.list_processes(index), os.sched_getaffinity(0))
    send_signal(launchers.list_processes(index), signal.SIGCONT)
    inject_fault("wipe", signal.SIGKILL, options.kill_time, REPLACEMENT_DELAY_S)
    launchers.processes[index].wait()
    launchers.start_launcher(index, f"--store-id={status['store_id']}")

    return records


def list_misses(report):
    for fault in report["faults"]:
        if not fault["exposed_count"]:
            yield f"{fault['description']}: no stream was exposed; use more sessions or another --lost-host"
        for name, min_share in MIN_RECOVERED_SHARES.items():
            if fault["exposed_count"] and fault["recovered_shares"][name] < min_share:
                yield f"{fault['description']}: recovered_shares.{name} is below {min_share}"
        if (fault["lowest_output_share"] or 0) < MIN_OUTPUT_SHARE:
            yield f"{fault['description']}: lowest_output_share is below {MIN_OUTPUT_SHARE}"


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", default="lumara")
    parser.add_argument("--set", dest="overrides", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--workload", default="chat")
    parser.add_argument("--sessions", type=int)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--duration", type=float, default=420)
    parser.add_argument("--host-count", type=int, default=8)
    parser.add_argument("--lost-host", type=int, default=0, help="Hosts 0 to 2 have the etcd members.")
    parser.add_argument("--pause-time", type=float, default=160)
    parser.add_argument("--pause-duration", type=float, default=60)
    parser.add_argument(
        "--cpu-share", type=float, default=0, help="The host's share of one core in the pause."
    )
    parser.add_argument("--kill-time", type=float, default=300)
    parser.add_argument("--port", type=int, help="The first of the admin ports, then of the stations' ports.")
    options = parser.parse_args()
    if options.host_count < 3 or not 0 <= options.lost_host < options.host_count:
        parser.error("--host-count must be at least 3, and greater than --lost-host")
    if not 0 <= options.cpu_share < 1:
        parser.error("--cpu-share must be at least 0, and less than 1")
    if not options.pause_time + options.pause_duration < options.kill_time <= options.duration - 30:
        parser.error("--kill-time must be after the pause, and at least 30 s before the end of --duration")
    return options


def main():
    options = parse_options()
    scenario = load_scenario(options.scenario, options.overrides)
    workload = override_workload(
        load_workload(options.workload), options.sessions, options.duration, options.seed
    )
    results = Results(options.output_directory)
    history_path, stop_event = results.get_history_path("mesh"), Event()
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as executor:
        launchers = Launchers(options, scenario, Path(directory))
        try:
            for index in range(options.host_count):
                launchers.start_launcher(index)
            launchers.wait_until_ready()
            records = executor.submit(inject_faults, launchers, options, scenario, stop_event)
            run_http_workload(launchers.admin_url, workload, history_path, lambda _time_s, _summary: None)
            has_joined = all(host["reachable"] for host in launchers.get_status()["hosts"])
        finally:
            stop_event.set()
            launchers.stop_launchers()
        history = read_history(history_path)
        faults = records.result()
        for record in faults:
            record.time_s -= history.header.orbit_time_s
        write_history(history_path, replace(history, faults=history.faults + faults))
        report = results.add_history(history_path)
    results.print_summary()
    misses = [*list_misses(report), *([] if has_joined else ["the replacement has not joined"])]
    print("\n".join(misses) or "Every recovery limit is met.")
    sys.exit(0 if results.has_passed and not misses else 1)


if __name__ == "__main__":
    main()
