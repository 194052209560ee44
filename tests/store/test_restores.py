"""Restores under `orbitmesh up`, on one host and on several."""

import shutil
import signal
from contextlib import ExitStack

import pytest

from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.runtime.launcher.store.initialization import EPOCH_GAP
from tests.runtime.test_hosts import CLUSTER_KEY, HOST_NAMES, write_cluster_file
from tests.store.test_cluster_disks import create_stream, replay_stream, wait_for_replay
from tests.support.backups import run_command
from tests.support.cluster import RunningCluster, start_cluster


def test_restore_creates_a_store_with_later_epochs_and_keeps_the_earlier_one(tmp_path, tiny_model_directory):
    state, backup_path = tmp_path / "state", tmp_path / "backup"
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        stream, earlier_id = create_stream(cluster), cluster.get_status()["store_id"]
        run_command("backup", backup_path, state)
        later_stream = create_stream(cluster)
    store_id = run_command("restore", backup_path, state).split()[-1]
    # The setting makes this another deployment, whose first plan no controller can commit.
    with start_cluster(tmp_path, tiny_model_directory, "--set", "service.controller_count=0") as cluster:
        assert wait_for_replay(cluster, stream) == stream["choices"]
        assert replay_stream(cluster, later_stream).status_code == 404
        assert create_stream(cluster)["choices"] == stream["choices"]
        status = cluster.get_status()
        assert (status["store_id"], status["epoch"]) == (store_id, 1 + EPOCH_GAP)
    run_command("backup", backup_path, state, "--offline", "--store-id", earlier_id)
    run_command("restore", backup_path, state)
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        assert wait_for_replay(cluster, later_stream) == later_stream["choices"]


@pytest.fixture
def start_hosts(tmp_path, tiny_model_directory):
    cluster_file = write_cluster_file(tmp_path, find_free_ports(32, range(12_000, 16_000)))

    def start_host(name, options):
        arguments = ["--cluster", str(cluster_file), "--host", name, *options]
        environment = {"ORBITMESH_CLUSTER_KEY": CLUSTER_KEY}
        host = RunningCluster(tmp_path / name, tiny_model_directory, arguments, environment=environment)
        return stack.enter_context(host)

    def start_hosts(*options):
        hosts = [start_host(name, options) for name in HOST_NAMES]
        for host in hosts:
            host.wait_until_ready()
        return hosts

    with ExitStack() as stack:
        yield start_hosts


def stop_hosts(hosts):
    for host in hosts:
        host.stop(signal.SIGINT)


def test_export_of_one_host_is_restored_on_another_after_the_loss_of_all_members(start_hosts, tmp_path):
    hosts = start_hosts("--store=etcd")
    stream = create_stream(hosts[0])
    stop_hosts(hosts[::-1])
    run_command("backup", tmp_path / "backup", hosts[1].state_directory, "--offline", "--accept-data-loss")
    for directory in tmp_path.glob("*/state/store-[0-2]"):
        shutil.rmtree(directory)
    store_id = run_command("restore", tmp_path / "backup", hosts[2].state_directory).split()[-1]
    hosts = start_hosts("--store-id", store_id)
    assert wait_for_replay(hosts[0], stream) == stream["choices"]
    assert not list(tmp_path.glob("*/state/pending-restore"))
    stop_hosts(hosts)
