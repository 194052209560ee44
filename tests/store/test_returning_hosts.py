"""Three real launchers, whose state directories return with an old copy or with another store."""

import shutil
import signal
from contextlib import ExitStack

import httpx
import pytest

from orbitmesh.runtime.host.ports import find_free_ports
from tests.runtime.test_hosts import CLUSTER_KEY, HOST_NAMES, write_cluster_file
from tests.store.test_cluster_disks import create_stream, wait_for_replay
from tests.support.backups import run_command
from tests.support.cluster import HOST_PORTS, READY_TIMEOUT_S, RunningCluster, wait_until


@pytest.fixture
def start_hosts(tmp_path, tiny_model_directory):
    cluster_file = write_cluster_file(tmp_path, find_free_ports(32, HOST_PORTS))
    with ExitStack() as stack:

        def start_host(name, arguments):
            arguments = ["--cluster", str(cluster_file), "--host", name, *arguments]
            environment = {"ORBITMESH_CLUSTER_KEY": CLUSTER_KEY}
            return stack.enter_context(
                RunningCluster(tmp_path / name, tiny_model_directory, arguments, environment=environment)
            )

        yield lambda *arguments, names=HOST_NAMES: [start_host(name, arguments) for name in names]


def wait_for_hosts(hosts):
    for host in hosts:
        host.wait_until_ready()
    return hosts


def stop_hosts(hosts):
    for host in hosts:
        host.stop(signal.SIGINT)


def read_store_files(host, store_id):
    paths = [path for path in host.state_directory.rglob("*") if store_id in str(path) and path.is_file()]
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in paths}


def test_host_with_the_earlier_store_and_its_own_restore_changes_nothing(start_hosts, tmp_path):
    first, _, third = hosts = wait_for_hosts(start_hosts("--store=etcd"))
    earlier_id, restored_stream = first.get_status()["store_id"], create_stream(first)
    run_command("backup", tmp_path / "backup", first.state_directory)
    stop_hosts(hosts)
    for host in (third, first):
        store_id = run_command("restore", tmp_path / "backup", host.state_directory).split()[-1]
    earlier_files = [read_store_files(host, earlier_id) for host in hosts]

    for host in start_hosts(names="ab"):
        error = host.wait_for_start_error()
        assert earlier_id in error and "--store-id" in error

    third.state_directory.rename(tmp_path / "lost")
    hosts = wait_for_hosts(start_hosts("--store=etcd", "--store-id", store_id))
    later_stream = create_stream(hosts[0])
    stop_hosts(hosts)

    shutil.rmtree(third.state_directory)
    (tmp_path / "lost").rename(third.state_directory)
    hosts = wait_for_hosts(start_hosts("--store-id", store_id))
    for stream in (restored_stream, later_stream):
        assert wait_for_replay(hosts[2], stream) == stream["choices"]
    assert not (third.state_directory / "pending-restore").exists()
    assert all(earlier_files) and [read_store_files(host, earlier_id) for host in hosts] == earlier_files


def test_export_of_one_host_is_restored_on_another_after_the_loss_of_all_members(start_hosts, tmp_path):
    hosts = wait_for_hosts(start_hosts("--store=etcd"))
    stream = create_stream(hosts[0])
    stop_hosts(hosts[::-1])
    run_command("backup", tmp_path / "backup", hosts[1].state_directory, "--offline", "--accept-data-loss")
    for directory in tmp_path.glob("*/state/store-[0-2]"):
        shutil.rmtree(directory)
    store_id = run_command("restore", tmp_path / "backup", hosts[2].state_directory).split()[-1]
    hosts = wait_for_hosts(start_hosts("--store-id", store_id))
    assert wait_for_replay(hosts[0], stream) == stream["choices"]
    assert not list(tmp_path.glob("*/state/pending-restore"))
    stop_hosts(hosts)


def test_directory_of_a_host_that_left_first_does_not_start_beside_empty_ones(start_hosts):
    *others, last = wait_for_hosts(start_hosts("--store=etcd"))
    request = {"nodes": ["station-00", "station-01"]}
    httpx.post(f"{last.admin_url}/drains", json=request, timeout=60).raise_for_status()
    last.stop(signal.SIGTERM)
    assert "stopping without a complete drain" in last.log_path.read_text()
    stop_hosts(others)
    for host in others:
        shutil.rmtree(host.state_directory)
    hosts = start_hosts("--store=etcd")
    exited = wait_until(lambda: [host for host in hosts if host.process.poll() is not None], READY_TIMEOUT_S)
    assert "rolled back" in exited[0].wait_for_start_error()


def test_old_embedded_store_waits_for_every_witness_although_a_peer_runs(start_hosts, tmp_path):
    first, second, third = wait_for_hosts(start_hosts())
    second.process.send_signal(signal.SIGSTOP)
    try:
        first.kill_nodes(["store-0"])
        shutil.copytree(first.state_directory / "store-0", tmp_path / "copy")
        first.clear_faults()
        create_stream(first)
        stop_hosts([first, third])
    finally:
        second.process.send_signal(signal.SIGCONT)
    shutil.rmtree(first.state_directory / "store-0")
    (tmp_path / "copy").rename(first.state_directory / "store-0")

    (first,) = start_hosts(names="a")
    wait_until(lambda: "only current witness may be on the hosts ['c']" in first.log_path.read_text())
    start_hosts(names="c")
    assert "rolled back" in first.wait_for_start_error()


def test_option_that_accepts_a_loss_is_refused_on_several_hosts(start_hosts):
    (host,) = start_hosts("--accept-stale-store", names="a")
    assert "backup --offline" in host.wait_for_start_error()
