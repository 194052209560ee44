"""Restores and accepted losses under `orbitmesh up`, on one host and on several."""

import asyncio
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest

from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.store.backup import load_backup
from orbitmesh.store.embedded.sqlite import SqliteStore
from tests.runtime.test_hosts import CLUSTER_KEY, HOST_NAMES, write_cluster_file
from tests.store.test_cluster_disks import create_stream, get_start_error, replay_stream, wait_for_replay
from tests.support.cluster import RunningCluster, start_cluster


def run_command(name, backup_path, state_directory):
    command = [sys.executable, "-m", "orbitmesh", name, backup_path, "--state-directory", state_directory]
    subprocess.run(command, check=True)


def interrupt_restore(backup_path, state_directory):
    """Run a restore until its first write of a stream's entry."""
    with closing(SqliteStore(state_directory / "store-0/store.sqlite")) as store:

        async def execute(transactions):
            if any(key.startswith("streams/") for each in transactions for key in each.writes):
                raise InterruptedError
            return store.execute(transactions)

        with pytest.raises(InterruptedError):
            asyncio.run(load_backup(SimpleNamespace(execute=execute), backup_path))


def test_partly_restored_store_is_refused_until_the_loss_is_accepted(tmp_path, tiny_model_directory):
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        stream = create_stream(cluster)
        run_command("backup", tmp_path / "backup", cluster.state_directory)
    interrupt_restore(tmp_path / "backup", cluster.state_directory)
    assert "a restore was interrupted" in get_start_error(tmp_path, tiny_model_directory)
    # The setting makes this another deployment, whose first plan no controller can commit.
    options = ("--accept-stale-store", "--set", "service.controller_count=0")
    with start_cluster(tmp_path, tiny_model_directory, *options) as cluster:
        assert replay_stream(cluster, stream).status_code == 404
        assert create_stream(cluster)["choices"] == stream["choices"]
        assert cluster.get_status()["epoch"] == 2


@pytest.fixture
def start_host(tmp_path, tiny_model_directory):
    cluster_file = write_cluster_file(tmp_path, find_free_ports(32, range(12_000, 16_000)))
    with ExitStack() as stack:
        yield lambda name, *options: stack.enter_context(
            RunningCluster(
                tmp_path / name,
                tiny_model_directory,
                ["--cluster", str(cluster_file), "--host", name, *options],
                environment={"ORBITMESH_CLUSTER_KEY": CLUSTER_KEY},
            )
        )


def wait_for_hosts(hosts):
    for host in hosts:
        host.wait_until_ready()
    return hosts


def stop_hosts(hosts):
    for host in hosts:
        host.stop(signal.SIGINT)


def test_no_host_keeps_running_across_an_accepted_loss(start_host):
    hosts = wait_for_hosts([start_host(name) for name in HOST_NAMES])
    stop_hosts(hosts[:1])
    shutil.rmtree(hosts[0].state_directory / "store-0")
    assert "stop every host" in start_host("a", "--accept-stale-store").wait_for_start_error()
    stop_hosts(hosts[1:2])

    # Host c is unreachable, so the others start without it. It must not serve when it returns.
    hosts[2].process.send_signal(signal.SIGSTOP)
    try:
        restarted_hosts = wait_for_hosts([start_host("a"), start_host("b", "--accept-stale-store")])
    finally:
        hosts[2].process.send_signal(signal.SIGCONT)
    assert "start this host again" in hosts[2].wait_for_start_error()
    stop_hosts(restarted_hosts)


def test_restore_that_some_hosts_have_staged_loads_after_the_loss_of_all_members(start_host, tmp_path):
    hosts = wait_for_hosts([start_host(name, "--store=etcd") for name in HOST_NAMES])
    stream = create_stream(hosts[0])
    run_command("backup", tmp_path / "backup", hosts[0].state_directory)
    stop_hosts(hosts)
    for directory in tmp_path.glob("*/state/store-[0-2]"):
        shutil.rmtree(directory)
    for host in hosts[1:]:
        run_command("restore", tmp_path / "backup", host.state_directory)
    hosts = wait_for_hosts([start_host(name) for name in HOST_NAMES])
    assert wait_for_replay(hosts[0], stream) == stream["choices"]
    assert not list(tmp_path.glob("*/state/pending-restore"))
    stop_hosts(hosts)
