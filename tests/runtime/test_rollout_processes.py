"""`orbitmesh deploy` on real processes: progress, the API's model, restarts and a lost source."""

import json
import shutil
import signal
import subprocess
import sys

import httpx
import pytest

from orbitmesh.model.reference import ReferenceDecoder
from tests.support.cluster import REQUEST_TIMEOUT_S, RunningCluster, wait_until

PROMPT = list(range(300, 320))
SHELL = ("constellation.plane_count=4", "constellation.raan_spread_deg=20", "board.gflops=7.28")
SMALL_BLOCKS = ("cost_model.expert_size=344", "cost_model.vocabulary_size=8000")
LAYOUTS = {
    "lanes": ("service.layout=lanes",),
    "bands": ("service.layout=bands", "service.ring_direction=across_planes", "board.weight_memory_mb=262"),
}


def start_cluster(directory, checkpoint, layout="lanes", other_arguments=(), environment=None):
    arguments = [f"--set={value}" for value in (*SHELL, *SMALL_BLOCKS, *LAYOUTS[layout])]
    return RunningCluster(
        directory, checkpoint.directory, [*arguments, *other_arguments], environment=environment
    )


def run_command(cluster, *arguments):
    command = [sys.executable, "-m", "orbitmesh", *arguments, "--admin-url", cluster.admin_url]
    return subprocess.run(command, capture_output=True, text=True, check=False, timeout=280)


def create_completion(cluster, checkpoints):
    """Return the response, after checking it against the model that it names."""
    body = {"prompt": PROMPT, "max_tokens": 5, "ignore_eos": True, "return_token_ids": True}
    url = f"{cluster.station_urls[0]}/v1/completions"
    result = httpx.post(url, json=body, timeout=REQUEST_TIMEOUT_S).raise_for_status().json()
    (model,) = [
        item for item in checkpoints if item.identity.get_fingerprint() == result["system_fingerprint"]
    ]
    assert result["model"] == model.config.name
    assert result["state_digests"] == ReferenceDecoder(model).decode(PROMPT, 5, True).state_digests
    return result


def replay_completion(cluster, result):
    url = f"{cluster.station_urls[1]}/v1/completions/{result['id']}"
    return httpx.get(url, timeout=REQUEST_TIMEOUT_S).json()


def list_model_names(cluster):
    return [item["id"] for item in httpx.get(f"{cluster.station_urls[0]}/v1/models").json()["data"]]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_rollout_survives_a_restart(tiny_model, next_model, stand_in, tmp_path, layout):
    source = str(next_model.directory)
    with start_cluster(tmp_path, tiny_model, layout) as cluster:
        cluster.wait_until_ready()
        old_result = create_completion(cluster, [tiny_model])
        refused = run_command(cluster, "deploy", "--model", str(stand_in.directory))
        assert refused.returncode == 2 and "layer_count = 32" in refused.stderr
        assert cluster.get_status()["deployment"] is None
        assert "running" in run_command(cluster, "deploy", "--model", source, "--no-wait").stdout
        wait_until(lambda: cluster.get_status()["deployment"]["switched_lane_count"], 120, 0.5)
        assert list_model_names(cluster) == ["next-model", "tiny-model"]
        assert "running: next-model is on" in run_command(cluster, "status").stdout
        cluster.stop(signal.SIGKILL)
    (model_path,) = (cluster.state_directory / "models").iterdir()
    wait_until(
        lambda: not subprocess.run(["flock", "-n", cluster.state_directory / "lock", "true"]).returncode
    )
    if layout == "lanes":
        model_path.write_bytes(bytes(8) + model_path.read_bytes()[8:])
    with start_cluster(tmp_path, tiny_model, layout) as cluster:
        cluster.wait_until_ready()
        create_completion(cluster, [tiny_model, next_model])
        finished = run_command(cluster, "deploy", "--model", source, "--json")
        assert finished.returncode == 0 and json.loads(finished.stdout)["state"] == "complete"
        wait_until(lambda: list_model_names(cluster) == ["next-model"])
        new_result = create_completion(cluster, [next_model])
        assert replay_completion(cluster, old_result) == old_result
    # Another --model replaces the rollout's, also if it is the first one again.
    for checkpoint in (next_model, tiny_model) if layout == "lanes" else ():
        with start_cluster(tmp_path, checkpoint, layout) as cluster:
            cluster.wait_until_ready()
            create_completion(cluster, [checkpoint])
            assert [replay_completion(cluster, item) for item in (old_result, new_result)] == [
                old_result,
                new_result,
            ]
            assert cluster.get_status()["migrated_bytes"] < 1e9


def test_rollout_fails_and_returns_if_a_host_cannot_load_the_model(tiny_model, next_model, tmp_path):
    source = shutil.copytree(next_model.directory, tmp_path / "next-model")
    with start_cluster(tmp_path, tiny_model) as cluster:
        cluster.wait_until_ready()
        assert run_command(cluster, "deploy", "--cancel").returncode == 2
        run_command(cluster, "deploy", "--model", str(source), "--no-wait")
        wait_until(lambda: cluster.get_status()["deployment"]["switched_lane_count"], 120, 0.5)
    shutil.rmtree(source)
    shutil.rmtree(cluster.state_directory / "models")
    with start_cluster(tmp_path, tiny_model) as cluster:
        cluster.wait_until_ready()
        wait_until(lambda: cluster.get_status()["deployment"]["state"] == "failed")
        assert str(source) in cluster.get_status()["deployment"]["error"]
        create_completion(cluster, [tiny_model])
        assert "next-model is on 0 of" in run_command(cluster, "deploy", "--cancel").stdout.splitlines()[-1]
