"""A deployed model outlasts the loss of its source and of the store, and the addition of hosts."""

import shutil

import httpx

from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.runtime.launcher.store.backups import create_backup
from tests.runtime.test_hosts import CLUSTER_KEY, write_cluster_file
from tests.runtime.test_rollout_processes import create_completion, replay_completion, start_cluster
from tests.support.backups import run_command
from tests.support.cluster import HOST_PORTS, REQUEST_TIMEOUT_S, wait_until

SETTINGS = (
    "constellation.plane_count=2",
    "constellation.raan_spread_deg=10",
    "ground.rate_mbit_s=1000",
    "cost_model.hidden_size=256",
    "emulation.time_scale=0.4",
)
ARGUMENTS = [f"--set={value}" for value in SETTINGS]


def complete_rollout(tiny_model, next_model, directory):
    """Deploy, back up and stop. Return a completion of tiny_model."""
    source = shutil.copytree(next_model.directory, directory / "next-model")
    with start_cluster(directory, tiny_model, other_arguments=ARGUMENTS) as cluster:
        cluster.wait_until_ready()
        result = create_completion(cluster, [tiny_model])
        httpx.post(f"{cluster.admin_url}/deployments", json={"model": str(source)}, timeout=REQUEST_TIMEOUT_S)
        wait_until(lambda: cluster.get_status()["deployment"]["state"] == "complete", 240, 0.5)
        create_backup(cluster.state_directory, directory / "backup")
    return result


def list_drained_nodes(cluster):
    return httpx.get(f"{cluster.admin_url}/drains", timeout=REQUEST_TIMEOUT_S).json()["nodes"]


def get_service(cluster):
    return httpx.get(f"{cluster.admin_url}/status?service=true", timeout=REQUEST_TIMEOUT_S).json()["service"]


def test_deployed_model_outlasts_the_store_and_reaches_new_hosts(tiny_model, next_model, tmp_path):
    directory, old_result = tmp_path, complete_rollout(tiny_model, next_model, tmp_path)
    shutil.rmtree(directory / "state")
    run_command("restore", directory / "backup", directory / "state")
    with start_cluster(directory, tiny_model, other_arguments=ARGUMENTS) as cluster:
        cluster.wait_until_ready()
        create_completion(cluster, [next_model])
        assert replay_completion(cluster, old_result) == old_result
        assert cluster.get_status()["migrated_bytes"] == 0
    shutil.rmtree(directory / "next-model")

    (directory / "state" / "state.json").write_bytes(b"")
    cluster_file = write_cluster_file(directory, find_free_ports(32, HOST_PORTS))

    def start_host(name):
        arguments = [*ARGUMENTS, "--cluster", str(cluster_file), "--host", name]
        host_directory = directory if name == "a" else directory / name
        return start_cluster(
            host_directory, tiny_model, "lanes", arguments, {"ORBITMESH_CLUSTER_KEY": CLUSTER_KEY}
        )

    with start_host("a") as first, start_host("b") as second, start_host("c") as third:
        for host in (first, second, third):
            host.wait_until_ready()

        def have_satellites_fetched():
            details = [
                node["details"] for node in first.get_status()["nodes"] if node["details"].get("epochs")
            ]
            return all(item["model"] and not item["missing_block_count"] for item in details)

        wait_until(have_satellites_fetched, 120, 0.5)
        assert first.get_node("sat-00-00")["details"]["migrated_bytes"] == 0
        create_completion(first, [next_model])
        third.stop()
        assert list_drained_nodes(first)

    shutil.rmtree(directory / "state" / "models")
    with start_cluster(directory, tiny_model, other_arguments=ARGUMENTS) as cluster:
        wait_until(lambda: "cannot follow the rollout" in cluster.log_path.read_text())
        assert str(directory / "next-model") in get_service(cluster)["causes"][0]
        wait_until(lambda: not list_drained_nodes(cluster))
