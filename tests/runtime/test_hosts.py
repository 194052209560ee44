"""Clusters of several hosts, each on its own loopback address."""

import json
import select
import shutil
import signal
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import httpx
import psutil
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from orbitmesh.cli.main import create_app
from orbitmesh.errors import UsageError
from orbitmesh.placement.plan import LanePlan, Stage
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.host_assignment import assign_nodes, create_layout, divide_satellites
from orbitmesh.runtime.host.options import LaunchOptions
from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.scenario.loading import load_scenario
from tests.support.cluster import HOST_PORTS, READY_TIMEOUT_S, RunningCluster, wait_until

CLUSTER_KEY = "a shared secret for tests"
HOST_NAMES = ("a", "b", "c")
COMPLETION = {"prompt": [5, 6, 7], "max_tokens": 3, "ignore_eos": True}


def write_cluster_file(directory: Path, base_port: int = 10_000) -> Path:
    path = directory / "cluster.toml"
    path.write_text(
        "".join(
            f'[[hosts]]\nname = "{name}"\naddress = "127.0.0.{index + 2}"\nbase_port = {base_port}\n'
            for index, name in enumerate(HOST_NAMES)
        )
    )
    return path


def get_state_counts(cluster):
    return Counter(node["state"] for node in cluster.get_status()["nodes"])


def run_drain_command(cluster, *arguments):
    command = ["drain", *arguments, "--json", "--admin-url", cluster.admin_url]
    return json.loads(CliRunner().invoke(create_app(), command, catch_exceptions=False).stdout)


def create_lane(*stage_members):
    stages = tuple(Stage(index, index + 1, tuple(members)) for index, members in enumerate(stage_members))
    return LanePlan(0, 1, stages, (), (), "sharded", 1, 0.0)


def assign_lumara(plan, host_names, store="etcd", **roles):
    """Return the host name of each node, as one string. roles is by host name."""
    hosts = tuple(Host(name=name, address="127.0.0.1") for name in host_names)
    hosts += tuple(Host(name=name, address="127.0.0.1", roles=value) for name, value in roles.items())
    return "".join(host.name for host in assign_nodes(load_scenario("lumara"), plan, hosts, store).values())


def test_hosts_get_whole_bands_and_a_share_of_the_ground_nodes():
    bands = [create_lane(range(slot, 1056, 32), range(slot + 1, 1056, 32)) for slot in range(0, 32, 2)]
    assert assign_lumara(bands, "abc") == ("a" * 10 + "b" * 12 + "c" * 10) * 33 + "abc" * 4 + "cb" + "abc"


def test_hosts_get_only_the_nodes_of_their_roles():
    bands = [create_lane(range(slot, 1056, 32), range(slot + 1, 1056, 32)) for slot in range(0, 32, 2)]
    roles = {"a": ["satellite"], "b": ["station", "controller"], "c": ["satellite"], "d": ["station"]}
    expected = ("a" * 16 + "c" * 16) * 33 + "bd" * 6 + "bb"
    assert assign_lumara(bands, "", "etcd://127.0.0.1:1", **roles) == expected
    assert assign_lumara(bands, "", **roles, e=["store"], f=[]) == expected + "eee"
    with pytest.raises(UsageError, match='no host of --cluster has "store"'):
        assign_lumara(bands, "", **roles)


def test_more_hosts_than_bands_get_one_cell_of_a_band_each():
    rings = [range(slot, 66 * 64, 64) for slot in range(64)]
    bands = [replace(create_lane(*rings[slot : slot + 2]), decode_mode="band") for slot in range(0, 64, 2)]
    divide = partial(divide_satellites, load_scenario("lumara-4x"), bands)
    assert divide(32) == [slot // 2 for _ in range(66) for slot in range(64)]
    assert divide(64) == [slot // 2 * 2 + plane // 33 for plane in range(66) for slot in range(64)]


def test_hosts_get_whole_planes_if_the_lanes_follow_the_planes():
    lanes = [
        create_lane(*((node, node + 32) for node in range(32 * plane, 32 * plane + 32)))
        for plane in range(1, 32, 2)
    ]
    assert assign_lumara(lanes, "abcd")[:1056] == "a" * 9 * 32 + "b" * 8 * 32 + "c" * 8 * 32 + "d" * 8 * 32


def test_host_that_gets_other_satellites_preloads_them(tmp_path):
    options = dict.fromkeys(LaunchOptions.__dataclass_fields__)
    options |= {"cluster_file": write_cluster_file(tmp_path), "host_name": "a", "cluster_key": CLUSTER_KEY}
    digests = [
        create_layout(load_scenario("small"), plan, LaunchOptions(**options), "etcd").get_preload_digest("")
        for plan in ((), (), (create_lane(range(8)),))
    ]
    assert digests[0] == digests[1] != digests[2]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"cluster_key": None}, "needs a cluster key"),
        ({"host_name": "z"}, "use one of a, b, c"),
        ({"bind_address": "0.0.0.0"}, "set --api-key"),
        ({"cluster_file": None}, "add --cluster"),
        ({"cluster_file": Path(__file__)}, "correct the TOML syntax"),
    ],
)
def test_unsafe_or_incomplete_options_are_refused(tmp_path, changes, message):
    options = dict.fromkeys(LaunchOptions.__dataclass_fields__)
    options |= {"cluster_file": write_cluster_file(tmp_path), "host_name": "a", "cluster_key": CLUSTER_KEY}
    with pytest.raises(UsageError, match=message):
        create_layout(load_scenario("small"), (), LaunchOptions(**options | changes), "etcd")


@pytest.mark.parametrize(
    ("variable", "message"),
    [("ORBITMESH_CLUSTER_KEY", "has another cluster key"), ("ORBITMESH_API_KEY", "has other API keys")],
)
def test_hosts_whose_keys_differ_are_refused(tmp_path, tiny_model_directory, variable, message):
    cluster_file = write_cluster_file(tmp_path, find_free_ports(32, HOST_PORTS))
    keys = {"ORBITMESH_CLUSTER_KEY": CLUSTER_KEY, "ORBITMESH_API_KEY": "key"}
    with ExitStack() as stack:
        hosts = [
            stack.enter_context(
                RunningCluster(
                    tmp_path / name,
                    tiny_model_directory,
                    ["--cluster", str(cluster_file), "--host", name],
                    environment=keys | {variable: f"another-secret-of-host-{name}"},
                )
            )
            for name in "ab"
        ]
        refused = wait_until(lambda: next((host for host in hosts if host.process.poll() is not None), None))
        assert refused.process.returncode == 2
        assert f"{message}; set the same {variable}" in " ".join(refused.log_path.read_text().split())


def test_cluster_survives_the_drain_and_the_replacement_of_a_host(tmp_path, tiny_model_directory):
    cluster_file = write_cluster_file(tmp_path, find_free_ports(32, HOST_PORTS))
    with ExitStack() as stack:

        def start_host(name):
            arguments = ["--cluster", str(cluster_file), "--host", name, "--store", "etcd"]
            environment = {"ORBITMESH_CLUSTER_KEY": CLUSTER_KEY}
            return stack.enter_context(
                RunningCluster(tmp_path / name, tiny_model_directory, arguments, environment=environment)
            )

        def request_completion(station):
            response = httpx.post(
                f"{first.station_urls[station]}/v1/completions", json=COMPLETION, timeout=60
            )
            return response.json().get("state_digests")

        first, second, third = (start_host(name) for name in HOST_NAMES)
        hosts = {host.process.stdout: host for host in (first, second, third)}
        # If one host exits, the others wait for it. Its log has the cause.
        for stdout in dict.fromkeys([*select.select(list(hosts), [], [], READY_TIMEOUT_S)[0], *hosts]):
            hosts[stdout].wait_until_ready()
        assert get_state_counts(second) == {"running": 56}
        times = [host.get_status()["time"] for host in (first, second, third, first)]
        assert times[0] - 0.1 < times[1] < times[2] + 0.1 < times[3] + 0.2
        expected_digests = request_completion(0)
        other_digests = request_completion(2)
        assert expected_digests and other_digests, "a completion ended with an error"
        assert other_digests == expected_digests
        stream_id = httpx.post(f"{first.station_urls[2]}/v1/completions", json=COMPLETION, timeout=60).json()[
            "id"
        ]
        explanation = wait_until(
            lambda: httpx.get(f"{first.admin_url}/streams/{stream_id}").json().get("generations")
        )
        assert explanation[0]["station"] == "station-02"
        first.inject_fault("cut", nodes=["station-01"])
        wait_until(lambda: second.get_node("station-01")["details"]["is_delegating"])
        assert request_completion(1) == expected_digests
        third.clear_faults()
        wait_until(lambda: not second.get_node("station-01")["details"]["is_delegating"])

        assert second.stop() == 0
        assert "without a complete drain" not in second.log_path.read_text()
        drained = run_drain_command(first, "sat-00-03")["nodes"]
        assert "station-01" in drained and len(drained) > 12
        second = start_host("b")
        second.wait_until_ready()
        assert httpx.get(f"{first.admin_url}/drains").json() == {"nodes": ["sat-00-03"]}
        for nodes, message in (
            (["store-0"], "carries no streams"),
            (["station-00", "station-01", "station-02"], "no station in service"),
            ([f"sat-{plane:02}-{slot:02}" for plane in range(6) for slot in range(8)], "no lane in service"),
        ):
            response = httpx.post(f"{third.admin_url}/drains", json={"nodes": nodes})
            assert response.status_code == 400 and message in response.text
        assert run_drain_command(third, "--undo") == {"nodes": []}

        pids = {child.pid for child in psutil.Process(third.process.pid).children(recursive=True)}
        names = [node["name"] for node in first.get_status()["nodes"] if node["pid"] in pids]
        details = {name: third.get_node(name)["details"] for name in names}
        unreachable_count = len(names)
        assert unreachable_count >= 12 + 3
        first.inject_fault("kill", nodes=names[:1])
        third.wait_for_state(names[0], "killed")
        third.stop(signal.SIGKILL)
        wait_until(lambda: get_state_counts(first)["unreachable"] == unreachable_count)
        shutil.rmtree(third.state_directory)

        third = start_host("c")
        third.wait_until_ready()
        assert third.get_status()["time"] > times[3]
        for name in names[1:]:
            before, after = details[name], third.get_node(name)["details"]
            if after.get("epochs") == before.get("epochs"):
                assert after.get("block_count") == before.get("block_count")
            else:  # On a slow host, the repair of the killed satellite's lane has assigned further blocks.
                assert after["block_count"] >= before["block_count"]
        wait_until(lambda: get_state_counts(first) == {"running": 55, "killed": 1})
        wait_until(lambda: first.get_status()["migrated_bytes"] > 0)
        second.inject_fault("kill", nodes=["store-0"])
        first.wait_for_state("store-0", "killed")
        assert wait_until(lambda: request_completion(2)) == expected_digests
        httpx.delete(f"{second.admin_url}/faults").raise_for_status()
        wait_until(lambda: get_state_counts(first) == {"running": 56})
        assert first.get_status()["faults"] == third.get_status()["faults"] == []
