"""The state directories and backups that 8b50e60 (release 0.1.0), 022d613 and 6d5362c wrote open whole."""

import json
import shutil
import signal
import tarfile
import tomllib
from contextlib import ExitStack
from pathlib import Path

import httpx
import pytest

from orbitmesh.runtime.host.ports import NON_EPHEMERAL_PORTS
from orbitmesh.runtime.host.state_directory import StateDirectory, read_host_evidence
from orbitmesh.runtime.host.store_migration import migrate_store
from orbitmesh.store.backup import read_backup
from tests.runtime.test_hosts import CLUSTER_KEY, HOST_NAMES
from tests.store.test_cluster_disks import get_start_error
from tests.support.backups import run_command
from tests.support.cluster import HOST_PORTS, RunningCluster, start_cluster
from tests.support.released_directories import (
    DATA_DIRECTORY,
    RETENTION_OPTIONS,
    ROLLOUT_SETTINGS,
    check_released_streams,
    extract_archive,
)
from tests.support.released_streams import MODEL_DIRECTORY

RELEASES = pytest.mark.parametrize("release", ["0.1.0", "022d613", "6d5362c"])
STORES = pytest.mark.parametrize("store", ["embedded", "etcd"])
ROLLOUT_OPTIONS = (*RETENTION_OPTIONS, *(f"--set={setting}" for setting in ROLLOUT_SETTINGS))


def read_stream_entries(path):
    """Omit what a station may have changed between the backup and the stop."""
    entries = {key: value for page in read_backup(path) for key, value in page.items()}
    return {key: value for key, value in entries.items() if "/tokens/" in key or key.endswith("/request")}


def list_fixed_addresses(path):
    """Return each (address, port) that a start of the archive may bind. A host uses fewer than 64 ports."""
    with tarfile.open(path) as archive:
        for member in archive:
            if member.name == "cluster.toml":
                hosts = tomllib.load(archive.extractfile(member))["hosts"]
                return [(host["address"], host["base_port"] + index) for host in hosts for index in range(64)]
            if member.name == "state/state.json":
                port = json.load(archive.extractfile(member))["etcd_port"]
                return [("127.0.0.1", port + index) for index in range(6 if port else 0)]
    pytest.fail(f"{path} has neither cluster.toml nor state/state.json")


def test_fixed_ports_collide_with_no_other_test():
    """etcd records its addresses, so they cannot be redrawn. Only one test may start each such archive."""
    addresses = [each for path in DATA_DIRECTORY.glob("*/*.tar.xz") for each in list_fixed_addresses(path)]
    assert len(set(addresses)) == len(addresses) > 0
    first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    for candidates in (HOST_PORTS, NON_EPHEMERAL_PORTS, range(first, last)):
        # A search returns the first of up to 64 ports.
        assert not {port for _, port in addresses}.intersection(range(candidates.start, candidates.stop + 64))


@RELEASES
@STORES
def test_directory_of_one_host_opens(tmp_path, release, store):
    extract_archive(release, store, tmp_path)
    with start_cluster(tmp_path, MODEL_DIRECTORY, *RETENTION_OPTIONS) as cluster:
        check_released_streams(cluster, tmp_path)


@pytest.mark.parametrize("release", ["022d613", "6d5362c"])
@STORES
def test_migration_keeps_the_witnessed_revision(tmp_path, release, store):
    state = StateDirectory(extract_archive(release, store, tmp_path) / "state")
    migrate_store(state, "released")
    assert read_host_evidence(state.path, state.find_store_id()).revision > 0


@RELEASES
@STORES
def test_directories_of_three_hosts_open(tmp_path, release, store):
    extract_archive(release, f"{store}-hosts", tmp_path)
    options = [*RETENTION_OPTIONS, "--store", store, "--cluster", str(tmp_path / "cluster.toml")]
    environment = {"ORBITMESH_CLUSTER_KEY": CLUSTER_KEY}
    with ExitStack() as stack:
        hosts = []
        for name in HOST_NAMES:
            if release != "6d5362c":
                run_command("migrate", "released", tmp_path / name / "state")
            arguments = [*options, "--host", name]
            host = RunningCluster(tmp_path / name, MODEL_DIRECTORY, arguments, environment=environment)
            hosts.append(stack.enter_context(host))
            stack.callback(host.process.send_signal, signal.SIGINT)
        for host in hosts:
            host.wait_until_ready()
        check_released_streams(hosts[0], tmp_path)


@pytest.mark.parametrize("release", ["022d613", "6d5362c"])
@pytest.mark.parametrize(("source", "store"), [("embedded", "etcd"), ("etcd", "embedded")])
def test_backup_loads_into_the_other_store(tmp_path, release, source, store):
    directory = extract_archive(release, source, tmp_path / "released")
    run_command("restore", directory / "streams.backup", tmp_path / "state")
    with start_cluster(tmp_path, MODEL_DIRECTORY, "--store", store, *RETENTION_OPTIONS) as cluster:
        check_released_streams(cluster, directory)


@pytest.mark.parametrize("release", ["022d613", "6d5362c"])
@STORES
def test_export_has_the_streams_of_the_backup(tmp_path, release, store):
    extract_archive(release, f"{store}-hosts", tmp_path)
    run_command("migrate", "released", tmp_path / "a/state")
    report = run_command("backup", tmp_path / "export", tmp_path / "a/state", "--offline")
    assert ("export the other members' hosts too" in report) == (store == "etcd")
    assert read_stream_entries(tmp_path / "export") == read_stream_entries(tmp_path / "streams.backup") != {}


def test_etcd_with_a_learner_is_exported_and_restored(tmp_path):
    extract_archive("0.1.0", "etcd-learner", tmp_path)
    assert "backup --offline" in get_start_error(tmp_path, MODEL_DIRECTORY)
    run_command("backup", tmp_path / "export", tmp_path / "state", "--offline")
    run_command("restore", tmp_path / "export", tmp_path / "state")
    with start_cluster(tmp_path, MODEL_DIRECTORY, *RETENTION_OPTIONS) as cluster:
        check_released_streams(cluster, tmp_path)


@pytest.mark.parametrize(("release", "backup_format"), [("022d613", None), ("6d5362c", 1), ("6d5362c", 2)])
def test_deployed_model_continues(tmp_path, release, backup_format):
    """The model's source is gone, so only the state directory has its weights."""
    extract_archive(release, "embedded-rollout", tmp_path)
    if backup_format == 2:
        run_command("backup", tmp_path / "streams.backup", tmp_path / "state", "--offline")
        shutil.rmtree(tmp_path / "state/store-0")
    if backup_format:
        run_command("restore", tmp_path / "streams.backup", tmp_path / "state")
    deployed = json.loads((tmp_path / "streams.json").read_bytes())["streams"]["deployed"]
    with start_cluster(tmp_path, MODEL_DIRECTORY, *ROLLOUT_OPTIONS) as cluster:
        check_released_streams(cluster, tmp_path)
        body = deployed["body"] | {"stream": False}
        reply = httpx.post(f"{cluster.station_urls[0]}/v1/completions", json=body, timeout=60).json()
        assert reply["state_digests"] == [chunk["state_digest"] for chunk in deployed["chunks"]]


def test_deployed_model_outlasts_changed_settings_and_another_first_plan(tmp_path):
    extract_archive("6d5362c", "embedded-rollout", tmp_path)
    deployed = json.loads((tmp_path / "streams.json").read_bytes())["streams"]["deployed"]
    for setting in ("service.retention_s=2e10", "constellation.satellites_per_plane=9"):
        with start_cluster(tmp_path, MODEL_DIRECTORY, *ROLLOUT_OPTIONS, f"--set={setting}") as cluster:
            body = deployed["body"] | {"stream": False}
            reply = httpx.post(f"{cluster.station_urls[0]}/v1/completions", json=body, timeout=60).json()
            assert reply["state_digests"] == [chunk["state_digest"] for chunk in deployed["chunks"]]
            assert cluster.get_status()["migrated_bytes"] == 0


def test_restore_that_would_revert_the_model_of_022d613_is_refused(tmp_path):
    extract_archive("022d613", "embedded-rollout", tmp_path)
    run_command("restore", tmp_path / "streams.backup", tmp_path / "state")
    assert "give that model as --model" in get_start_error(tmp_path, MODEL_DIRECTORY, *ROLLOUT_OPTIONS)
