"""A command that cannot start says why in one line."""

import json
import os
import subprocess
import sys
import threading
import tomllib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import huggingface_hub
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import load_checkpoint

ONE_SATELLITE = ("--set=constellation.plane_count=1", "--set=constellation.satellites_per_plane=1")


class FailingHub(BaseHTTPRequestHandler):
    """Answers with the status that is the model's name, or closes the connection for the name "closed"."""

    def do_GET(self):
        name = self.path.split("/")[4]
        if name != "closed":
            self.send_error(int(name))


@pytest.fixture(scope="module")
def hub_environment(tmp_path_factory):
    with ThreadingHTTPServer(("127.0.0.1", 0), FailingHub) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield {
            "HF_ENDPOINT": f"http://127.0.0.1:{server.server_port}",
            "HF_HOME": str(tmp_path_factory.mktemp("hub")),
        }
        server.shutdown()


def run_orbitmesh(*arguments, **variables):
    environment = {key: value for key, value in os.environ.items() if not key.startswith("HF_")} | variables
    command = [sys.executable, "-m", "orbitmesh", *arguments]
    return subprocess.run(command, capture_output=True, text=True, env=environment, timeout=300)


def assert_one_error_line(result, expected_text):
    assert (result.returncode, result.stdout, result.stderr.count("\n")) == (2, "", 1), result.stderr
    assert expected_text in result.stderr


@pytest.mark.parametrize(
    ("name", "expected_text"),
    [
        ("403", "no such model or denies access to it (HTTP 403)"),
        ("404", "no such model or denies access to it (HTTP 404)"),
        ("500", "its download failed (HfHubHTTPError: "),
        ("closed", "check the connection"),
        ("a--b", "is not a valid id"),
    ],
)
def test_failed_download(hub_environment, name, expected_text):
    assert_one_error_line(run_orbitmesh("plan", f"--model=owner/{name}", **hub_environment), expected_text)


def test_download_error_that_is_not_an_os_error(monkeypatch):
    def fail_download(hub_id, allow_patterns):
        raise OverflowError("timeout is too large")

    monkeypatch.setattr(huggingface_hub, "snapshot_download", fail_download)
    with pytest.raises(UsageError, match=r"OverflowError: timeout is too large.*HF_\* environment"):
        load_checkpoint("owner/name")


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ((*ONE_SATELLITE, "--set=board.weight_memory_mb=9000"), "give no link between satellites"),
        (
            ("--set=constellation.plane_count=200", "--set=constellation.satellites_per_plane=200"),
            "give 40000 satellites; use at most 10000",
        ),
        (("--set=links.snapshot_s=0.0001",), "links.snapshot_s = 0.0001 is invalid"),
    ],
)
def test_impossible_scenario(tiny_model_directory, arguments, expected_text):
    result = run_orbitmesh("plan", f"--model={tiny_model_directory}", *arguments)
    assert_one_error_line(result, expected_text)


def test_warnings_and_the_last_output_of_a_crashed_program_are_logged_as_json():
    program = """
import warnings
from orbitmesh.runtime.host.logs import configure_logging, execute_with_json_logs
configure_logging("store-0", "INFO")
warnings.warn("deprecated")
execute_with_json_logs(["/bin/sh", "-c", "echo panic >&2; exit 3"])
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=60)
    warning, panic = map(json.loads, result.stderr.splitlines())
    assert "deprecated" in warning["message"]
    assert (result.returncode, panic["node"], panic["message"]) == (3, "store-0", "panic")


def test_version():
    project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
    result = run_orbitmesh("--version")
    assert (result.returncode, result.stdout) == (0, f"orbitmesh {project['version']}\n")
