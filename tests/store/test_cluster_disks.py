"""Old, empty, damaged and full disks under `orbitmesh up`, seen through its HTTP APIs."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import aclosing

import httpx
import pytest

from orbitmesh.runtime.common.disks import TEMPORARY_NAME
from orbitmesh.store.etcd.channel import EtcdChannel
from orbitmesh.store.etcd.log import LogPosition
from orbitmesh.store.etcd.members import MemberReport
from orbitmesh.store.etcd.start import find_blocking_members
from orbitmesh.store.etcd.tls import TlsFiles
from tests.support.cluster import RunningCluster, start_cluster, wait_until

REQUEST = {"prompt": [5, 6, 7], "max_tokens": 4, "ignore_eos": True}


def create_stream(cluster):
    url = f"{cluster.station_urls[0]}/v1/completions"
    return wait_until(
        lambda: (reply := httpx.post(url, json=REQUEST, timeout=60)).is_success and reply
    ).json()


def replay_stream(cluster, stream):
    return httpx.get(f"{cluster.station_urls[1]}/v1/completions/{stream['id']}", timeout=60)


def wait_for_replay(cluster, stream):
    reply = wait_until(lambda: (reply := replay_stream(cluster, stream)).status_code != 503 and reply)
    return reply.raise_for_status().json()["choices"]


def get_store_directory(cluster, name):
    return cluster.state_directory / name / cluster.get_status()["store_id"]


def get_start_error(directory, model_directory, *arguments):
    with RunningCluster(directory, model_directory, arguments) as cluster:
        return cluster.wait_for_start_error()


def test_stale_embedded_store_is_refused_until_it_is_accepted(tmp_path, tiny_model_directory):
    state, copy = tmp_path / "state", tmp_path / "copy"
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        early_stream = create_stream(cluster)
    shutil.copytree(state / "store-0", copy)
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        late_stream = create_stream(cluster)
        # The stations lose their memory and their disks together with the store.
        stations = [node["name"] for node in cluster.get_status()["nodes"] if node["role"] == "station"]
        cluster.inject_fault("wipe", nodes=[*stations, "controller-0", "controller-1"])
        cluster.kill_nodes(["store-0"])
        shutil.rmtree(state / "store-0")
        cluster.clear_faults()
        cluster.wait_for_state("store-0", "running")
        cluster.wait_for_state("station-01", "running")
        wait_until(lambda: "rolled back or emptied" in (cluster.get_status().get("store_error") or ""), 20)
        for reply in (replay_stream(cluster, late_stream), httpx.get(f"{cluster.station_urls[1]}/health")):
            assert reply.status_code == 503 and "rolled back or emptied" in reply.text
        cluster.stop(signal.SIGKILL)

    shutil.rmtree(state / "store-0")
    shutil.copytree(copy, state / "store-0")
    error = get_start_error(tmp_path, tiny_model_directory)
    assert "rolled back or emptied" in error and "--accept-stale-store" in error
    with start_cluster(tmp_path, tiny_model_directory, "--accept-stale-store") as cluster:
        assert wait_for_replay(cluster, early_stream) == early_stream["choices"]
        assert replay_stream(cluster, late_stream).status_code == 404
        create_stream(cluster)


def test_truncated_database_gives_one_error_and_an_intact_copy_restores_service(
    tmp_path, tiny_model_directory
):
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        store_directory, copy = get_store_directory(cluster, "store-0"), tmp_path / "copy"
        stream = create_stream(cluster)
        cluster.kill_nodes(["store-0"])
        shutil.copytree(store_directory, copy)
        (store_directory / "store.sqlite-wal").unlink()
        os.truncate(store_directory / "store.sqlite", 50)
        cluster.clear_faults()
        node = wait_until(lambda: (node := cluster.get_node("store-0"))["details"] and node)
        assert "put an intact copy" in node["details"]["waiting_reason"]
        wait_until(lambda: "cannot open the store" in cluster.log_path.read_text())
    assert cluster.log_path.read_text().count("cannot open the store") == 1
    assert "put an intact copy" in get_start_error(tmp_path, tiny_model_directory)
    assert "Traceback" not in cluster.log_path.read_text()

    shutil.rmtree(store_directory)
    copy.rename(store_directory)
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        assert wait_for_replay(cluster, stream) == stream["choices"]


def fill_node_disk(state_directory, name):
    """Each write to /dev/full fails with ENOSPC. A failed write deletes this link."""
    (state_directory / name).mkdir(exist_ok=True)
    (state_directory / name / TEMPORARY_NAME).symlink_to("/dev/full")


def test_full_disk_at_the_start_gives_one_error(tmp_path, tiny_model_directory):
    state = tmp_path / "state"
    state.mkdir()
    (state / "lock").touch()
    (state / "store-access.json.partial").symlink_to("/dev/full")
    assert "its disk is full" in get_start_error(tmp_path, tiny_model_directory)
    for slot in range(8):
        fill_node_disk(state, f"sat-00-{slot:02d}")
    assert "its disk is full" in get_start_error(tmp_path, tiny_model_directory)
    log = (tmp_path / "launcher.log").read_text()
    assert log.count("its disk is full") == 2 and "Traceback" not in log


def test_satellite_with_a_full_disk_keeps_running(tmp_path, tiny_model_directory):
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        name = "sat-00-00"
        block_count = wait_until(lambda: cluster.get_node(name)["details"].get("block_count"))
        cluster.kill_nodes([name])
        shutil.rmtree(cluster.state_directory / name)
        fill_node_disk(cluster.state_directory, name)
        cluster.clear_faults()
        wait_until(lambda: "its disk is full" in cluster.log_path.read_text())
        wait_until(lambda: cluster.get_node(name)["details"].get("block_count") == block_count)
        assert "Traceback" not in (log := cluster.log_path.read_text()) and "will restart" not in log


@pytest.fixture
def etcd_cluster(tmp_path, tiny_model_directory):
    with start_cluster(tmp_path, tiny_model_directory, "--store", "etcd") as cluster:
        yield cluster


def test_damaged_etcd_databases_end_the_start_until_they_are_moved_away(tmp_path, tiny_model_directory):
    with start_cluster(tmp_path, tiny_model_directory, "--store", "etcd") as cluster:
        create_stream(cluster)
        directories = [get_store_directory(cluster, f"store-{index}") for index in range(3)]
    for directory in directories:
        os.truncate(directory / "etcd/member/snap/db", 9000)
    error = get_start_error(tmp_path, tiny_model_directory)
    assert f"/{directories[0].name}" in error and "move that data out" in error
    for directory in directories:
        directory.rename(tmp_path / directory.parent.name)
    assert "--accept-stale-store" in get_start_error(tmp_path, tiny_model_directory)


@pytest.mark.parametrize(
    ("log_indexes", "failing_names", "expected_names"),
    [((9, 9, 9), "a", ""), ((9, 9, 8), "a", ""), ((9, 8, 8), "a", "a"), ((9, 9, 9), "ab", "ab")],
)
def test_failing_members_block_a_start_only_without_a_current_quorum(
    log_indexes, failing_names, expected_names
):
    reports = {
        name: MemberReport(False, LogPosition(1, index), LogPosition(), is_failing=name in failing_names)
        for name, index in zip("abc", log_indexes, strict=True)
    }
    assert find_blocking_members(reports) == list(expected_names)


def test_stale_etcd_members_do_not_outvote_the_intact_one(etcd_cluster):
    cluster = etcd_cluster
    cluster.kill_nodes(["store-0"])
    stream = create_stream(cluster)
    cluster.kill_nodes(["store-1", "store-2"])
    shutil.rmtree(get_store_directory(cluster, "store-2") / "etcd/member")
    names = ["store-2", "store-0"]
    cluster.clear_faults(nodes=names)
    wait_until(
        lambda: all("behind that of store-1" in str(cluster.get_node(name)["details"]) for name in names)
    )
    cluster.clear_faults()
    assert wait_for_replay(cluster, stream) == stream["choices"]


def test_etcd_survives_a_wipe_while_another_member_rejoins(etcd_cluster):
    cluster = etcd_cluster
    stream = create_stream(cluster)
    cluster.kill_nodes(["store-1"])
    create_stream(cluster)  # Its log is now behind, so it restarts without its data directory.
    (marker := get_store_directory(cluster, "store-1") / "etcd/marker").touch()
    cluster.clear_faults()
    wait_until(lambda: not marker.exists(), interval_s=0.001)
    cluster.inject_fault("wipe", 1, nodes=["store-2"])
    cluster.wait_for_state("store-2", "running")
    create_stream(cluster)
    assert wait_for_replay(cluster, stream) == stream["choices"]


def test_directory_remembers_its_store_even_without_its_manifest(
    etcd_cluster, tmp_path, tiny_model_directory
):
    stream = create_stream(etcd_cluster)
    etcd_cluster.stop()
    assert "--store etcd, not embedded" in get_start_error(tmp_path, tiny_model_directory, "--store=embedded")
    (etcd_cluster.state_directory / "state.json").write_bytes(b'{"version": \xff')
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        assert wait_for_replay(cluster, stream) == stream["choices"]


def test_etcd_with_a_space_alarm_starts_and_serves_again(etcd_cluster, tmp_path, tiny_model_directory):
    state = etcd_cluster.state_directory
    address = f"127.0.0.1:{json.loads((state / 'state.json').read_bytes())['etcd_port']}"
    tls = TlsFiles(*(state / "tls" / name for name in ("ca.pem", "certificate.pem", "key.pem")))

    async def raise_alarm():
        async with aclosing(EtcdChannel([address], tls, 60)) as channel:
            member_id = (await channel.call_method("Maintenance/Status", {})).header.member_id
            arguments = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member_id}
            await channel.call_method("Maintenance/Alarm", arguments)

    stream = create_stream(etcd_cluster)
    etcd_cluster.process.send_signal(signal.SIGSTOP)
    asyncio.run(raise_alarm())
    etcd_cluster.stop(signal.SIGKILL)
    with start_cluster(tmp_path, tiny_model_directory, "--store", "etcd") as cluster:
        create_stream(cluster)
        assert wait_for_replay(cluster, stream) == stream["choices"]


def test_backup_of_the_embedded_store_restores_into_etcd(tmp_path, tiny_model_directory):
    def run_command(name, directory):
        command = [sys.executable, "-m", "orbitmesh", name, tmp_path / "backup"]
        return subprocess.run(
            [*command, "--state-directory", directory / "state"], capture_output=True, text=True
        )

    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        early_stream = create_stream(cluster)
        assert run_command("backup", tmp_path).returncode == 0
        late_stream = create_stream(cluster)
        assert "another cluster is using it" in run_command("restore", tmp_path).stderr
    assert (tmp_path / "backup").stat().st_mode & 0o077 == 0
    assert "no cluster is running" in run_command("backup", tmp_path).stderr
    assert run_command("restore", tmp_path / "new").returncode == 0
    with start_cluster(tmp_path / "new", tiny_model_directory, "--store", "etcd") as cluster:
        assert wait_for_replay(cluster, early_stream) == early_stream["choices"]
        assert replay_stream(cluster, late_stream).status_code == 404
        assert not (cluster.state_directory / "pending-restore").exists()
        assert run_command("backup", tmp_path / "new").returncode == 0
