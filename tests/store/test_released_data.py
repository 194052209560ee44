"""The state directories and backups that commit 022d613 wrote open whole."""

import json
import tarfile
from pathlib import Path

import httpx
import pytest

from orbitmesh.runtime.host.state_directory import read_host_evidence
from tests.store.test_restores import run_command
from tests.support.api_requests import parse_events
from tests.support.cluster import start_cluster
from tests.support.released_streams import MODEL_DIRECTORY

DATA_DIRECTORY = Path(__file__).parents[1] / "data/release-022d613"


def extract_archive(archive_path, directory):
    """TarFile.extractall has no filter parameter before Python 3.11.4, and warns without one from 3.12."""
    with tarfile.open(archive_path) as archive:
        for member in archive:
            path = directory / member.name
            (path if member.isdir() else path.parent).mkdir(mode=0o700, parents=True, exist_ok=True)
            if not member.isdir():
                path.write_bytes(archive.extractfile(member).read())
                path.chmod(member.mode)


@pytest.mark.parametrize("store", ["embedded", "etcd"])
@pytest.mark.parametrize("source", ["embedded", "etcd"])
def test_released_streams_replay_and_continue(tmp_path, source, store):
    """The same store opens the state directory, and the other one loads the backup."""
    directory = tmp_path / source
    extract_archive(DATA_DIRECTORY / f"{source}.tar.xz", directory)
    assert read_host_evidence(directory / "state").revision > 0
    if store != source:
        run_command("restore", directory / "streams.backup", tmp_path / store / "state")
    expected = json.loads((directory / "streams.json").read_bytes())
    options = ("--store", store, "--set", "service.retention_s=1e10")
    with start_cluster(tmp_path / store, MODEL_DIRECTORY, *options) as cluster:
        assert httpx.get(f"{cluster.admin_url}/usage", timeout=60).json() == expected["usage"]
        url = f"{cluster.station_urls[0]}/v1/completions"
        for name, stream in expected["streams"].items():
            resume = httpx.get(f"{url}/{stream['id']}?stream=true", timeout=60)
            repetition = httpx.post(url, json=stream["body"], headers={"Idempotency-Key": name}, timeout=60)
            *chunks, done = parse_events(resume.text)
            assert (done, parse_events(repetition.text)) == ("[DONE]", [*chunks, done])
            if name == "suspended":
                assert len(chunks) == stream["body"]["max_tokens"]
                del chunks[len(stream["chunks"]) :]
            assert chunks == stream["chunks"]
