"""`orbitmesh fleet` and upgrades on real processes, under load.

ORBITMESH_FLEET_LAYOUTS=lanes,bands runs both tests on both layouts. With -s, they print each step's time.
"""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import httpx
import pytest
from typer.testing import CliRunner

from orbitmesh.cli.main import create_app
from orbitmesh.protocol.version import PROTOCOL_VERSION
from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.runtime.launcher.store.backups import create_backup
from tests.runtime.test_hosts import CLUSTER_KEY, HOST_NAMES, write_cluster_file
from tests.runtime.test_rollout_processes import create_completion, start_cluster
from tests.support.backups import run_command
from tests.support.cluster import HOST_PORTS, REQUEST_TIMEOUT_S, wait_until
from tests.support.stream_load import run_load

DEAD = ["sat-00-01", "sat-03-06"]
ARGUMENTS = [f"--set=constellation.dead_satellites={json.dumps(DEAD)}", "--set=cost_model.hidden_size=512"]
NO_CHANGES = dict.fromkeys(["dead", "joining", "added", "relay_only", "retiring", "retired"], [])  # noqa: RUF024


def list_layouts(default):
    return os.environ.get("ORBITMESH_FLEET_LAYOUTS", default).split(",")


@contextmanager
def print_duration(step):
    start_time = time.monotonic()
    yield
    print(f"{step}: {time.monotonic() - start_time:.1f} s")


def run_fleet_command(cluster, *arguments):
    command = ["fleet", *arguments, "--json", "--admin-url", cluster.admin_url]
    with print_duration(" ".join(arguments)):
        return json.loads(CliRunner().invoke(create_app(), command, catch_exceptions=False).stdout)


def find_busy_satellite(cluster):
    """Return a satellite that holds a run, and is no neighbor of a dead one."""
    nodes = (node for node in cluster.get_status()["nodes"] if node["details"].get("run_count"))
    return next((node["name"] for node in nodes if node["name"][4:6] in ("01", "02")), None)


def check_fleet(cluster, added, retired):
    dead = sorted(set(DEAD) - set(added))
    assert run_fleet_command(cluster, "list") == NO_CHANGES | {
        "dead": dead,
        "added": added,
        "retired": retired,
    }
    assert cluster.get_status()["dead_satellites"] == sorted(dead + retired)
    assert all(cluster.get_node(name)["pid"] is None for name in dead + retired)
    for name in added:
        wait_until(lambda name=name: cluster.get_node(name)["details"].get("block_count"))


def check_stop_during_change(cluster, satellite):
    cluster.inject_fault("kill", nodes=[satellite])
    url = f"{cluster.admin_url}/fleet"
    with ThreadPoolExecutor(1) as executor:
        request = executor.submit(httpx.post, url, json={"add": [satellite]}, timeout=REQUEST_TIMEOUT_S)
        wait_until(lambda: httpx.get(url, timeout=REQUEST_TIMEOUT_S).json()["joining"])
        assert cluster.stop() == 0
    assert request.result().status_code == 503
    assert "the launcher is stopping" in request.result().json()["detail"]


def create_release(directory, release, protocol_version):
    """Return the environment in which a launcher takes this source for another release."""
    (directory / "orbitmesh-9.dist-info").mkdir(parents=True)
    (directory / "orbitmesh-9.dist-info" / "METADATA").write_text(f"Name: orbitmesh\nVersion: {release}\n")
    code = f"from orbitmesh.protocol import version\nversion.PROTOCOL_VERSION = {protocol_version}\n"
    (directory / "sitecustomize.py").write_text(code)
    return {"PYTHONPATH": str(directory)}


@pytest.mark.parametrize("layout", list_layouts("lanes"))
def test_changes_outlast_a_restart_and_are_in_backups(tiny_model, tmp_path, layout):
    with start_cluster(tmp_path, tiny_model, layout, ARGUMENTS) as cluster:
        cluster.wait_until_ready()
        live = [f"sat-{plane:02}-{slot:02}" for plane in range(4) for slot in range(8)]
        for body, message in (
            ({}, "either add or retire"),
            ({"add": DEAD, "retire": ["sat-01-01"]}, "either add or retire"),
            ({"add": DEAD[0]}, "add"),
            ({"add": [DEAD[0], "sat-09-09"]}, "'sat-09-09' does not exist"),
            ({"add": [DEAD[0], "sat-01-01"]}, "sat-01-01 is already in the fleet"),
            ({"retire": ["station-00"]}, "'station-00' is a station"),
            ({"retire": DEAD}, "sat-00-01 is in dead_satellites"),
            ({"retire": sorted(set(live) - set(DEAD))}, "no lane in service"),
        ):
            response = httpx.post(f"{cluster.admin_url}/fleet", json=body, timeout=REQUEST_TIMEOUT_S)
            assert response.status_code == 400 and message in response.text, response.text
        check_fleet(cluster, [], [])
        with run_load(tiny_model, cluster.station_urls) as load:
            retired = wait_until(lambda: find_busy_satellite(cluster))
            assert run_fleet_command(cluster, "retire", retired)["retired"] == [retired]
            wait_until(lambda: not (cluster.state_directory / retired).exists())
            cluster.inject_fault("kill", nodes=DEAD[:1])
            body = {"add": DEAD[:1], "timeout_s": 0}
            response = httpx.post(f"{cluster.admin_url}/fleet", json=body, timeout=REQUEST_TIMEOUT_S)
            assert response.status_code == 504 and "continues: sat-00-01 is killed" in response.text
            cluster.clear_faults()
            assert run_fleet_command(cluster, "add", DEAD[0])["added"] == DEAD[:1]
            details = cluster.get_node(DEAD[0])["details"]
            assert details["migrated_bytes"] >= details["weight_bytes"] > 0
        print(vars(load)["interruptions"], load.completed_count, load.max_gap_s)
        create_backup(cluster.state_directory, tmp_path / "backup")
    for is_restored in (False, True):
        if is_restored:
            shutil.rmtree(tmp_path / "state")
            run_command("restore", tmp_path / "backup", tmp_path / "state")
        with start_cluster(tmp_path, tiny_model, layout, ARGUMENTS) as cluster:
            cluster.wait_until_ready()
            check_fleet(cluster, DEAD[:1], [retired])
            create_completion(cluster, [tiny_model])
            if is_restored:
                check_stop_during_change(cluster, DEAD[1])


@pytest.mark.parametrize("layout", list_layouts("bands"))
def test_three_hosts_change_their_fleet_and_their_release_without_a_failed_stream(
    tiny_model, tmp_path, layout
):
    cluster_file = write_cluster_file(tmp_path, find_free_ports(32, HOST_PORTS))
    ports = {name: find_free_ports(3) for name in HOST_NAMES}
    with ExitStack() as stack:

        def start_host(name, environment=()):
            arguments = [*ARGUMENTS, f"--cluster={cluster_file}", f"--host={name}", "--store=etcd"]
            variables = {"ORBITMESH_CLUSTER_KEY": CLUSTER_KEY, **dict(environment)}
            host = start_cluster(
                tmp_path / name, tiny_model, layout, [*arguments, f"--port={ports[name]}"], variables
            )
            stack.enter_context(host)
            stack.callback(host.stop, signal.SIGINT)
            return host

        hosts = {name: start_host(name) for name in HOST_NAMES}
        for host in hosts.values():
            host.wait_until_ready()
        with run_load(tiny_model, hosts["a"].station_urls) as load:
            assert run_fleet_command(hosts["b"], "add", *DEAD)["added"] == DEAD
            retired = wait_until(lambda: find_busy_satellite(hosts["a"]))
            assert run_fleet_command(hosts["c"], "retire", retired)["retired"] == [retired]
            print(load.interruptions, load.completed_count, load.max_gap_s)

            next_release = create_release(tmp_path / "next", "9.0", PROTOCOL_VERSION)
            for name in HOST_NAMES if "ORBITMESH_FLEET_LAYOUTS" in os.environ else "c":
                with print_duration(f"stop {name}"):
                    assert hosts[name].stop() == 0
                if name == "c":
                    refused = start_host(
                        name, create_release(tmp_path / "other", "10.0", PROTOCOL_VERSION + 1)
                    )
                    error = refused.wait_for_start_error()
                    assert f"it has protocol version {PROTOCOL_VERSION} (release " in error
                    assert (
                        f"has {PROTOCOL_VERSION + 1} (release 10.0)" in error and "stop every host" in error
                    )
                with print_duration(f"start {name}"):
                    hosts[name] = start_host(name, next_release)
                    hosts[name].wait_until_ready()
            completed_count = load.completed_count
            wait_until(lambda: load.completed_count > completed_count + 3)
        print(load.interruptions, load.completed_count, load.max_gap_s)
        assert hosts["a"].get_status()["hosts"][2] == {"name": "c", "reachable": True, "release": "9.0"}
        for host in hosts.values():
            check_fleet(host, DEAD, [retired])
