"""The state directories and backups in tests/data, which the releases wrote."""

import json
import tarfile
from pathlib import Path

import httpx

from tests.support.api_requests import parse_events
from tests.support.released_streams import MODEL_DIRECTORY

DATA_DIRECTORY = Path(__file__).parents[1] / "data"
RETENTION_OPTIONS = ("--set", "service.retention_s=1e10")
ROLLOUT_SETTINGS = (
    "constellation.plane_count=2",
    "constellation.raan_spread_deg=10",
    "ground.rate_mbit_s=1000",
    "cost_model.hidden_size=256",
    "cost_model.expert_size=64",
    "board.weight_memory_mb=18",
    "service.layout=lanes",
)


def extract_archive(release, name, directory):
    """TarFile.extractall has no filter parameter before Python 3.11.4, and warns without one from 3.12."""
    with tarfile.open(DATA_DIRECTORY / f"release-{release}/{name}.tar.xz") as archive:
        for member in archive:
            path = directory / member.name
            (path if member.isdir() else path.parent).mkdir(mode=0o700, parents=True, exist_ok=True)
            if not member.isdir():
                path.write_bytes(archive.extractfile(member).read())
                path.chmod(member.mode)
    return directory


def check_released_streams(cluster, directory):
    """Assert that cluster has the usage and every stream of the archive in directory, and continues one."""
    expected = json.loads((directory / "streams.json").read_bytes())
    if "usage" in expected:
        tiers = [key | {"service_tier": "default"} for key in expected["usage"]["keys"]]
        report = httpx.get(f"{cluster.admin_url}/usage", timeout=60).json()
        assert report == expected["usage"] | {"tiers": tiers}
    url = f"{cluster.station_urls[0]}/v1/completions"
    for name, stream in expected["streams"].items():
        resume = httpx.get(f"{url}/{stream['id']}?stream=true", timeout=60)
        repetition = httpx.post(url, json=stream["body"], headers={"Idempotency-Key": name}, timeout=60)
        *chunks, done = parse_events(resume.text)
        assert (done, parse_events(repetition.text)) == ("[DONE]", [*chunks, done])
        if name == "suspended":
            assert len(chunks) == stream["body"]["max_tokens"]
            del chunks[len(stream["chunks"]) :]
        assert chunks == [_upgrade_chunk(chunk, chunks[0]) for chunk in stream["chunks"]], name


def _upgrade_chunk(chunk, first_chunk):
    """The model has the name of its directory. 0.1.0 sent no fingerprint, and its own finish_reason."""
    (choice,) = chunk["choices"]
    if choice["finish_reason"] == "cancelled":
        choice |= {"finish_reason": "length", "stop_reason": "cancelled"}
    model = MODEL_DIRECTORY.name if chunk["model"] == "first" else chunk["model"]
    return {"system_fingerprint": first_chunk["system_fingerprint"]} | chunk | {"model": model}
