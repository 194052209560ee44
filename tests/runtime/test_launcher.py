"""`orbitmesh up small` on real processes."""

import json
import os
import resource
import signal
import socket
import stat
import subprocess
import sys

import httpx
import psutil
import pytest

from orbitmesh.runtime.host.ports import find_free_ports
from tests.support.cluster import start_cluster, wait_until

COMPLETION = {"prompt": [5, 6, 7], "max_tokens": 3, "ignore_eos": True}


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory, tiny_model_directory):
    with start_cluster(
        tmp_path_factory.mktemp("cluster"), tiny_model_directory, "--api-key", "secret"
    ) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    """A worker may receive a module's tests in any order, so none may leave a fault behind."""
    yield shared_cluster
    shared_cluster.restore_all_nodes()


def run_command(*arguments, **options):
    command = [sys.executable, "-m", "orbitmesh", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, **options)


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_each_node_is_a_process_with_a_private_directory(cluster):
    status = json.loads(run_command("status", "--json", "--admin-url", cluster.admin_url).stdout)
    assert len({node["pid"] for node in status["nodes"]}) == 48 + 3 + 2 + 1
    assert {path.name for path in cluster.state_directory.iterdir()} >= {
        node["name"] for node in status["nodes"]
    }
    paths = [cluster.state_directory, *cluster.state_directory.glob("s*-0*/*[0-9e]")]
    assert len(paths) > 10
    assert not any(stat.S_IMODE(path.stat().st_mode) & 0o077 for path in paths)
    assert all(json.loads(line)["node"] for line in cluster.log_path.read_text().splitlines())


def test_station_serves_only_with_the_api_key(cluster):
    url = f"{cluster.station_urls[0]}/v1/completions"
    assert httpx.post(url, json=COMPLETION).status_code == 401
    response = httpx.post(url, json=COMPLETION, headers={"Authorization": "Bearer secret"}, timeout=60)
    assert response.json()["usage"]["completion_tokens"] == 3


@pytest.mark.parametrize(
    "headers", [{"Host": "example.test"}, {"Origin": "http://example.test"}, {"Sec-Fetch-Site": "cross-site"}]
)
def test_admin_api_refuses_foreign_requests(cluster, headers):
    fault = {"action": "isolate", "nodes": ["sat-05-07"]}
    assert httpx.post(f"{cluster.admin_url}/faults", json=fault, headers=headers).status_code == 403
    assert httpx.get(f"{cluster.admin_url}/", headers=headers).status_code == 403
    assert cluster.get_node("sat-05-07")["state"] == "running"


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ('{"action": "melt", "nodes": ["sat-00-00"]}', "action = 'melt'"),
        ('{"action": "drop", "nodes": ["sat-00-00"]}', "non-empty 'links'"),
        ('{"action": "cut", "nodes": ["controller-0"]}', "only satellites and stations"),
        ('{"action": "wipe", "nodes": ["store-0"]}', "no replica"),
        ('{"action": "kill", "nodes": ["store-2"]}', "has no process"),
        ("{", "Invalid JSON"),
    ],
)
def test_bad_fault_is_a_400_that_names_the_problem(cluster, body, message):
    response = httpx.post(f"{cluster.admin_url}/faults", content=body)
    assert (response.status_code, message in response.json()["detail"]) == (400, True)


def test_pause_stops_the_process_until_it_ends(cluster):
    process = psutil.Process(cluster.get_node("sat-05-00")["pid"])
    cluster.inject_fault("pause", 5, nodes=["sat-05-00"])
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
    wait_until(lambda: process.status() != psutil.STATUS_STOPPED)
    assert cluster.get_node("sat-05-00")["pid"] == process.pid


def test_killed_station_refuses_connections_and_restarts(cluster):
    url = f"{cluster.station_urls[1]}/health"
    cluster.kill_nodes(["station-01"])
    with pytest.raises(httpx.ConnectError):
        httpx.get(url)
    cluster.clear_faults()
    cluster.wait_for_state("station-01", "running")
    wait_until(lambda: httpx.get(url).status_code == 200)


def test_clear_ends_only_the_selected_faults(cluster):
    def clear_faults(**selection):
        return httpx.request("DELETE", f"{cluster.admin_url}/faults", json=selection)

    cluster.inject_fault("kill", nodes=["sat-05-01", "sat-05-02"])
    cluster.inject_fault("cut", 600, links=[["sat-05-03", "sat-05-04"], ["sat-05-05", "sat-05-06"]])
    assert clear_faults(nodes=[]).json() == {"cleared": []}
    assert clear_faults(nodes=["sat-99-99"]).status_code == clear_faults(node=[]).status_code == 400
    assert httpx.delete(f"{cluster.admin_url}/faults?nodes=sat-05-01").status_code == 400
    result = run_command(
        "fault", "clear", "sat-05-01", "sat-05-04:sat-05-03", "--admin-url", cluster.admin_url
    )
    assert result.stdout == "cleared kill sat-05-01\ncleared cut sat-05-03:sat-05-04\n", result.stderr
    cluster.wait_for_state("sat-05-01", "running")
    assert cluster.get_node("sat-05-02")["state"] == "killed"
    assert clear_faults(nodes=["sat-05-06"]).json()["cleared"][0]["links"] == [["sat-05-05", "sat-05-06"]]
    assert httpx.delete(f"{cluster.admin_url}/faults").json()["cleared"][-1]["nodes"] == ["sat-05-02"]
    cluster.wait_for_state("sat-05-02", "running")
    assert cluster.get_status()["faults"] == []


def test_station_without_coverage_is_named_and_serves_through_another(tmp_path, tiny_model_directory):
    stations = (
        '[{name = "Remote", latitude_deg = 0, longitude_deg = 105}, '
        '{name = "Svalbard", latitude_deg = 78.2, longitude_deg = 15.4}]'
    )
    with start_cluster(tmp_path, tiny_model_directory, f"--set=ground.stations={stations}") as cluster:
        messages = [json.loads(line)["message"] for line in cluster.log_path.read_text().splitlines()]
        assert any("station-00 (Remote) has no satellite in view" in message for message in messages)
        url, messages = cluster.station_urls[0], [{"role": "user", "content": "hello"}]
        wait_until(lambda: httpx.get(f"{url}/health").status_code == 200)
        bodies = {
            "completions": COMPLETION | {"n": 2},
            "chat/completions": {"messages": messages, "max_tokens": 3, "ignore_eos": True},
            "responses": {"input": messages, "max_output_tokens": 16},
        }
        usages = [
            httpx.post(f"{url}/v1/{path}", json=body, timeout=60).json()["usage"]
            for path, body in bodies.items()
        ]
        assert [usage["completion_tokens"] for usage in usages[:2]] == [6, 3]
        (total,) = httpx.get(f"{cluster.admin_url}/usage").json()["keys"]
        assert total["completion_tokens"] == 9 + usages[2]["output_tokens"] > 9
        assert run_command("fault", "cut", "station-01", "--admin-url", cluster.admin_url).returncode == 0
        wait_until(lambda: "no other station can generate" in httpx.get(f"{url}/health").text)
        result = run_command("fault", "clear", "station-01", "--admin-url", cluster.admin_url)
        assert result.stdout == "cleared cut station-01\n"
        wait_until(lambda: httpx.get(f"{url}/health").status_code == 200)


def test_wipe_erases_the_disk(cluster):
    directory = cluster.state_directory / "sat-04-03"
    assert any(directory.iterdir())
    result = run_command("fault", "wipe", "sat-04-03", "--admin-url", cluster.admin_url)
    assert result.returncode == 0, result.stderr
    wait_until(lambda: not directory.exists())
    assert "wipe sat-04-03 with no end" in run_command("status", "--admin-url", cluster.admin_url).stdout


def test_cut_reaches_the_node(cluster):
    cluster.inject_fault(
        "cut", links=[["sat-05-04", name] for name in ("sat-05-03", "sat-05-05", "sat-04-04")]
    )
    assert {"a": "sat-05-03", "b": "sat-05-04", "up": False} in cluster.get_status()["links"]
    wait_until(lambda: cluster.get_node("sat-05-04")["details"]["usable_link_count"] == 0, timeout_s=20)


def test_crashed_node_is_logged_and_restarted(cluster):
    pid = cluster.get_node("sat-03-03")["pid"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: cluster.get_node("sat-03-03")["pid"] not in (pid, None))
    cluster.wait_for_state("sat-03-03", "running")
    assert "sat-03-03 exited with status -9" in cluster.log_path.read_text()


def test_host_problems_are_one_line_errors(cluster, tmp_path):
    port = find_free_ports(5)
    arguments = ["up", "small", "--port", port, "--admin-port", port + 4, "--state-directory", tmp_path]
    with socket.create_server(("127.0.0.1", port + 1)):
        results = {f"--port: cannot bind 127.0.0.1:{port + 1}": run_command(*arguments)}
    results["open-file limit is 64"] = run_command(
        *arguments, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    )
    results["another cluster is using it"] = run_command(*arguments[:-1], cluster.state_directory)
    results["--placement"] = run_command(*arguments, "--placement", "nearest")
    for message, result in results.items():
        assert (result.returncode, result.stderr.count("\n")) == (2, 1), result.stderr
        assert message in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_the_launcher(tmp_path, tiny_model_directory, signal_number):
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        paused = psutil.Process(cluster.get_node("sat-00-00")["pid"])
        cluster.inject_fault("pause", nodes=["sat-00-00"])
        wait_until(lambda: paused.status() == psutil.STATUS_STOPPED)
        processes = psutil.Process(cluster.process.pid).children(recursive=True)
        assert len(processes) == 55
        assert cluster.stop(signal_number) == (0 if signal_number == signal.SIGINT else -signal.SIGKILL)
        wait_until(lambda: not any(map(is_alive, processes)), timeout_s=10)
