"""`orbitmesh prefix`: its files, and its effect on a real cluster."""

import json

import httpx
import pytest
from typer.testing import CliRunner

from orbitmesh.cli.commands.prefix import read_prefix_file
from orbitmesh.cli.main import create_app
from orbitmesh.errors import UsageError
from tests.support import backups
from tests.support.byte_fallback import create_byte_fallback_model
from tests.support.cluster import REQUEST_TIMEOUT_S, start_cluster, wait_until

TEXT = "[Role] You assist the crew of a café.\nAnswer briefly, and never guess a position or a date.\n"
MESSAGES = [{"role": "system", "content": TEXT}, {"role": "user", "content": "Hello"}]


@pytest.mark.parametrize(
    ("name", "text", "message_count"),
    [
        ("prompt.md", TEXT, 1),
        ("request.JSON", json.dumps({"model": "x", "messages": MESSAGES}, indent=2), 2),
        ("messages", json.dumps(MESSAGES, ensure_ascii=False), 2),
        ("message.json", json.dumps(MESSAGES[0]), 1),
        ("messages.jsonl", "\n\n".join(map(json.dumps, MESSAGES)), 2),
    ],
)
def test_file_with_bom_and_crlf_gives_its_messages(tmp_path, name, text, message_count):
    (path := tmp_path / name).write_text(text, "utf-8-sig", newline="\r\n")
    assert read_prefix_file(path) == {"messages": MESSAGES[:message_count]}


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("prompt.txt", b" \n", "empty"),
        ("prompt.txt", TEXT.encode("utf-16"), "not UTF-8"),
        ("prompt.txt", "plain".encode("utf-16-le"), "NUL"),
        pytest.param("prompt.txt", b"a " * 70_000, "the limit is 131072", id="long"),
        ("prompt.json", b'{"messages": [],}', "trailing comma"),
        ("prompt.json", b'{"system": "text"}', "neither the key messages"),
        pytest.param("prompt.json", b"[" * 100_000, "give", id="deep"),
    ],
)
def test_bad_file_is_a_usage_error(tmp_path, name, content, message):
    (path := tmp_path / name).write_bytes(content)
    with pytest.raises(UsageError, match=message):
        read_prefix_file(path)


def run_command(cluster, *arguments):
    arguments = ["prefix", *arguments, "--json", "--admin-url", cluster.admin_url]
    return json.loads(CliRunner().invoke(create_app(), arguments, catch_exceptions=False).stdout)


def count_cached_tokens(cluster, api_key):
    body = {
        "messages": [MESSAGES[0], {"role": "user", "content": "a private question " * 9}],
        "max_tokens": 1,
    }
    url, headers = f"{cluster.station_urls[1]}/v1/chat/completions", {"Authorization": f"Bearer {api_key}"}
    response = httpx.post(url, json=body, headers=headers, timeout=REQUEST_TIMEOUT_S).raise_for_status()
    return response.json()["usage"]["prompt_tokens_details"]["cached_tokens"]


def test_prefix_outlasts_a_restore_under_another_tokenizer(tmp_path, tiny_model_directory):
    (path := tmp_path / "prompt.txt").write_text(TEXT)
    arguments = ("--api-key=a", "--api-key=b", "--set=board.gflops=500")
    with start_cluster(tmp_path / "first", tiny_model_directory, *arguments) as cluster:
        prefix = run_command(cluster, "add", str(path))
        assert [count_cached_tokens(cluster, key) for key in "ab"] == [prefix["token_count"] // 16 * 16] * 2
        assert run_command(cluster, "add", str(path)) == prefix
        for body in ({}, {"messages": []}, {"messages": [{"role": "crew"}]}, {"messages": MESSAGES, "x": 1}):
            assert httpx.post(f"{cluster.admin_url}/prefixes", json=body).status_code == 400
        backups.run_command("backup", tmp_path / "backup", cluster.state_directory)
    backups.run_command("restore", tmp_path / "backup", tmp_path / "second" / "state")
    other_model = create_byte_fallback_model(tiny_model_directory, tmp_path / "model")
    with start_cluster(tmp_path / "second", other_model, *arguments) as cluster:
        wait_until(lambda: run_command(cluster, "list")["prefixes"][0]["state"] == "cached")
        (restored,) = run_command(cluster, "list")["prefixes"]
        assert restored["id"] == prefix["id"] and restored["token_count"] > prefix["token_count"] + 16
        assert count_cached_tokens(cluster, "a") == restored["token_count"] // 16 * 16
        run_command(cluster, "remove", prefix["id"])
        assert count_cached_tokens(cluster, "b") == 0
        assert httpx.delete(f"{cluster.admin_url}/prefixes/{prefix['id']}").status_code == 404
