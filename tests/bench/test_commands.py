"""The commands, end to end on the scenario `small`."""

import json
import subprocess
import sys

import psutil
import pytest
from typer.testing import CliRunner

from orbitmesh.bench.history import read_history, write_history
from orbitmesh.cli.main import create_app
from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.ports import find_free_ports

COMMAND = [sys.executable, "-m", "orbitmesh"]
WORKLOAD = """
sessions = 3
duration_s = 6
station_exponent = 50

[turns]
prompt_tokens = { mean = 4 }
output_tokens = { mean = 40 }
pause_s = { mean = 0.01 }

[[faults]]
at_s = 2
action = "kill"
nodes = ["station-00"]
"""


def invoke_command(*arguments, input_text=""):
    return CliRunner().invoke(create_app(), list(map(str, arguments)), input_text, catch_exceptions=False)


@pytest.fixture
def run_workload(tiny_model_directory, tmp_path):
    workload_path = tmp_path / "workload.toml"
    workload_path.write_text(WORKLOAD)

    def run(command, output_name, *extra_options):
        options = ["--workload", workload_path, "--model", tiny_model_directory, "--return-trace", "--json"]
        options += ["--output-directory", tmp_path / output_name, *extra_options]
        result = subprocess.run([*COMMAND, command, "small", *options], capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        report = json.loads(result.stdout)
        assert report["traced_token_count"] == report["token_count"] > 0
        assert report["resume_count"] > 0 and report["replayed_stream_count"] > 0
        assert report["faults"][0]["error"] is None
        return tmp_path / output_name / "history.jsonl"

    return run


def test_simulation_is_reproducible(run_workload):
    assert run_workload("simulate", "first").read_bytes() == run_workload("simulate", "second").read_bytes()


def test_bench_records_a_history_that_verify_accepts_until_it_is_modified(run_workload):
    path = run_workload("bench", "results", "--seed=3", "--set=emulation.seed=10")
    result = invoke_command("verify", path, "--json")
    report = json.loads(result.stdout)
    role_costs = report["cpu_ms_per_token_by_role"]
    assert result.exit_code == 0 and report["steal_cores"] >= 0
    assert set(role_costs) == {"satellite", "station", "controller", "store", "launcher"}
    assert sum(role_costs.values()) == pytest.approx(report["cpu_ms_per_token"], abs=0.05)
    history = read_history(path)
    assert history.scenario.emulation.seed == 13
    next(request for request in history.requests if request.token_ids).token_ids[0] += 1
    write_history(path, history)
    result = invoke_command("verify", path, "--json")
    assert (result.exit_code, json.loads(result.stdout)["wrong_token_count"]) == (1, 1)


def test_demo_keeps_serving_the_terminal_client_and_stops_its_cluster(tiny_model_directory, tmp_path):
    admin_port = find_free_ports(4)
    options = [f"--port={admin_port + 1}", f"--admin-port={admin_port}", f"--output-directory={tmp_path}"]
    options += ["--sessions=2", "--duration=2", f"--model={tiny_model_directory}"]
    with subprocess.Popen([*COMMAND, "demo", "small", *options], stdout=subprocess.PIPE, text=True) as demo:
        try:
            assert any(line.startswith("Serving") for line in demo.stdout)
            processes = psutil.Process(demo.pid).children(recursive=True)
            admin_url = f"http://127.0.0.1:{admin_port}"
            chat = invoke_command(
                "chat", "--admin-url", admin_url, "--max-tokens=4", input_text="Hello\nAgain\n"
            )
            assert chat.exit_code == 0 and chat.stdout.strip(), chat.stderr
        finally:
            demo.terminate()
    assert not psutil.wait_procs(processes, timeout=30)[1]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["simulate", "small", "--workload", "missing"], "--workload missing"),
        (["simulate", "small", "--placement", "best"], "--placement best"),
        (["bench", "small", "--sessions", "0"], "sessions = 0"),
    ],
)
def test_bad_option_is_a_usage_error(arguments, message):
    with pytest.raises(UsageError, match=message):
        invoke_command(*arguments)
