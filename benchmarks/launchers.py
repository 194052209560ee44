"""Runs the launchers of many hosts on one machine, each on its own loopback address."""

import os
import secrets
import signal
import sys
import tempfile
import time
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from unittest.mock import patch

from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.drivers.satellite_driver import compile_wait_loop
from orbitmesh.runtime.host.cluster_file import DEFAULT_BASE_PORT
from orbitmesh.runtime.host.forking import fork_process
from orbitmesh.runtime.host.options import LaunchOptions
from orbitmesh.runtime.launcher import launcher

START_TIMEOUT_S = 600


def add_port_options(parser):
    parser.add_argument("--port", type=int, default=8100, help="that of the first station")
    parser.add_argument("--admin-port", type=int, default=8200, help="that of the first host")
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT, help="that of every host")


def run_host(scenario, options, log_path):
    with log_path.open("ab") as log_file:
        os.dup2(log_file.fileno(), sys.stdout.fileno())
        os.dup2(log_file.fileno(), sys.stderr.fileno())
    launcher.run_launcher(scenario, options)


def wait_for_hosts(pids, log_paths):
    """Exit as soon as any launcher has, because the others would wait for it until START_TIMEOUT_S."""
    deadline, awaited = time.monotonic() + START_TIMEOUT_S, dict(zip(pids, log_paths, strict=True))
    try:
        while awaited := {
            pid: path for pid, path in awaited.items() if "\nready: " not in "\n" + path.read_text()
        }:
            flags = os.WEXITED | os.WNOHANG | os.WNOWAIT
            exited = {pid: path for pid, path in awaited.items() if os.waitid(os.P_PID, pid, flags)}
            if exited or time.monotonic() > deadline:
                awaited = exited or awaited
                sys.exit(1)
            time.sleep(0.1)
    finally:
        for path in awaited.values():
            print(f"{path.stem} did not start:\n{path.read_text()[-2000:]}", file=sys.stderr)


@contextmanager
def start_launchers(scenario, host_count, arguments):
    """Yield the first host's admin URL and the launchers' pids, once all are ready.

    They share one deployment and its compiled code, which each real host creates for itself.
    """
    deployment = create_deployment(scenario, load_checkpoint(None), "mesh")
    compile_wait_loop(deployment)
    names, cluster_key, pids = [f"host-{index}" for index in range(host_count)], secrets.token_hex(16), []
    with (
        tempfile.TemporaryDirectory() as name,
        patch.object(launcher, "create_deployment", lambda *_: deployment),
    ):
        directory = Path(name)
        tables = [
            f'[[hosts]]\nname = "{name}"\naddress = "127.0.1.{index + 1}"\n'
            f"base_port = {arguments.base_port}\n"
            for index, name in enumerate(names)
        ]
        (directory / "cluster.toml").write_text("".join(tables))
        log_paths, start_time = [directory / f"{name}.log" for name in names], time.monotonic()
        sys.stdout.flush()
        try:
            for index, name in enumerate(names):
                options = LaunchOptions(
                    model=None,
                    placement="mesh",
                    port=arguments.port,
                    admin_port=arguments.admin_port + index,
                    state_directory=directory / name,
                    store="etcd",
                    store_id=None,
                    accept_stale_store=False,
                    store_tls=None,
                    bind_address=None,
                    cluster_file=directory / "cluster.toml",
                    host_name=name,
                    log_level="INFO",
                    api_keys=(),
                    api_keys_file=None,
                    cluster_key=cluster_key,
                )
                log_paths[index].touch()
                pids.append(fork_process(partial(run_host, scenario, options, log_paths[index])))
            wait_for_hosts(pids, log_paths)
            print(f"{host_count} hosts were ready after {time.monotonic() - start_time:.1f} s", flush=True)
            yield f"http://127.0.0.1:{arguments.admin_port}", pids
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGINT)
            for pid in pids:
                os.waitpid(pid, 0)
