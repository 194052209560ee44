"""The file of --api-keys, alone and in a real cluster."""

import json
import signal

import httpx
import pytest
from typer.testing import CliRunner

from orbitmesh.cli.main import create_app
from orbitmesh.errors import UsageError
from orbitmesh.protocol.accounts import Account
from orbitmesh.runtime.host.api_keys import MAX_KEY_COUNT, load_accounts
from orbitmesh.runtime.host.shared_memory import SharedSlots
from tests.support.cluster import REQUEST_TIMEOUT_S, start_cluster, wait_until


def format_key(name, key, *lines):
    return "\n".join(["[[keys]]", f'name = "{name}"', f'key = "{key}"', *lines, ""])


def test_largest_file_with_bom_and_crlf_fits_in_shared_memory(tmp_path):
    limits = ("weight = 2", f"max_streams = {2**62}", f"tokens_per_day = {2**62}")
    text = "".join(format_key(f"{index:064}", index, *limits) for index in range(MAX_KEY_COUNT))
    (path := tmp_path / "keys.toml").write_text(text, "utf-8-sig", newline="\r\n")
    slots = SharedSlots(1, dict[str, Account])
    slots.write_value(0, load_accounts(path))
    assert list(slots.read_value(0).values())[-1] == Account(f"{MAX_KEY_COUNT - 1:064}", 2, 2**62, 2**62)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "keys is missing"),
        ('ship = "secret"', "unknown key"),
        ('keys = ["secret"]', "should be a table"),
        ("secret\n", "TOML syntax"),
        pytest.param("secret = " + "9" * 5000, "too many digits", id="long integer"),
        pytest.param("secret = " + "[" * 5000, "nested too deeply", id="deep array"),
        (format_key("a/b", "secret"), r"keys\[0\].name"),
        (format_key("a", "secret "), r"keys\[0\].key"),
        (format_key("a", "secret", "weight = nan"), "weight"),
        (format_key("a", "secret", "max_stream = 1"), "did you mean max_streams"),
        (format_key("a", "secret") + format_key("b", "secret"), r"keys\[1\].key equals that of keys\[0\]"),
        (format_key("a", "secret") + format_key("a", "other"), "name equals"),
    ],
)
def test_invalid_file_is_refused_without_quoting_a_key(tmp_path_factory, text, message):
    (path := tmp_path_factory.mktemp("keys") / "keys.toml").write_text(text)
    with pytest.raises(UsageError, match=message) as error:
        load_accounts(path)
    assert "secret" not in str(error.value)


def post_completion(cluster, key):
    body = {"prompt": [5, 6, 7], "max_tokens": 4, "ignore_eos": True}
    url, headers = f"{cluster.station_urls[0]}/v1/completions", {"Authorization": f"Bearer {key}"}
    return httpx.post(url, json=body, headers=headers, timeout=REQUEST_TIMEOUT_S).status_code


def run_command(cluster, *arguments):
    arguments = [*arguments, "--admin-url", cluster.admin_url]
    return CliRunner().invoke(create_app(), arguments, catch_exceptions=False).stdout


def test_keys_reload_and_usage_survives_sigkill(tmp_path, tiny_model_directory):
    path = tmp_path / "keys.toml"
    path.write_text(format_key("ship", "old-secret") + format_key("mine", "mine-secret"))
    arguments = (tmp_path, tiny_model_directory, "--store=etcd", f"--api-keys={path}")
    with start_cluster(*arguments) as cluster:
        assert [post_completion(cluster, f"{key}-secret") for key in ("old", "mine", "new")] == [
            200,
            200,
            401,
        ]
        path.write_text(format_key("ship", "new-secret"))
        wait_until(lambda: post_completion(cluster, "new-secret") == 200)
        path.write_text("[[keys")
        wait_until(lambda: "previous keys stay in use" in run_command(cluster, "status"))
        pid = cluster.get_node("station-00")["pid"]
        cluster.inject_fault("kill", 0.1, nodes=["station-00"])
        wait_until(
            lambda: (node := cluster.get_node("station-00"))["pid"] != pid and node["state"] == "running"
        )
        wait_until(lambda: cluster.get_node("station-00")["details"].get("unavailable_reason", "") is None)
        assert [post_completion(cluster, f"{key}-secret") for key in ("old", "new")] == [401, 200]
        chat = {"station": 0, "messages": [{"role": "user", "content": "a"}], "max_tokens": 1}
        assert "[DONE]" in httpx.post(f"{cluster.admin_url}/dashboard/chat", json=chat, timeout=60).text
        cluster.stop(signal.SIGKILL)
    path.write_text(format_key("ship", "new-secret", "tokens_per_day = 1"))
    with start_cluster(*arguments) as cluster:
        dashboard, *keys = json.loads(run_command(cluster, "usage", "--json"))["keys"]
        assert (dashboard["name"], dashboard["completion_tokens"]) == ("dashboard", 1)
        assert [(key["name"], key["prompt_tokens"], key["completion_tokens"]) for key in keys] == [
            ("mine", 3, 4),
            ("ship", 9, 12),
        ]
        assert "Completion tokens" in run_command(cluster, "usage")
        assert run_command(cluster, "usage", "--until=2001-01-01") == "No usage until 2001-01-01\n"
        wait_until(lambda: post_completion(cluster, "new-secret") == 402, interval_s=1)
        assert "secret" not in cluster.log_path.read_text()
