"""`orbitmesh chat` with long conversations and bad input."""

import json

import pytest
import typer
from typer.testing import CliRunner

from orbitmesh.api import limits
from orbitmesh.cli.commands.chat import register_commands
from orbitmesh.client.chat import limit_history
from orbitmesh.errors import UsageError
from tests.support.fake_station import serve_fake_station


@pytest.fixture
def run_chat(tiny_model):
    with serve_fake_station(tiny_model) as station:
        station.reply_text = "blue"
        register_commands(app := typer.Typer())
        command = ["--url", station.url, "--retry-timeout=0"]
        yield lambda data, *options: CliRunner().invoke(app, [*command, *options], input=data)


def test_conversation_continues_after_it_has_filled_the_context(run_chat):
    result = run_chat((" red" * 500 + "\n") * 20)
    assert (result.exit_code, result.stdout) == (0, "blue\n" * 20)


@pytest.mark.parametrize(("content", "turn_count"), [("a", 5000), ("湖" * 1000, 100)], ids=["count", "bytes"])
def test_history_stays_within_the_limits_of_a_request(content, turn_count):
    history = [{"role": role, "content": content} for role in ["user", "assistant"] * turn_count + ["user"]]
    messages = limit_history(history)
    assert messages[0]["role"] == "user" and 50 < len(messages) < limits.MAX_CONTAINER_COUNT
    assert len(json.dumps(messages)) < limits.MAX_BODY_BYTES


def test_line_that_is_not_utf_8_is_reported_and_skipped(run_chat):
    result = run_chat(b"a\ncaf\xe9\nb\n")
    assert (result.exit_code, result.stdout) == (1, "blue\n" * 2)
    assert "byte 3 of the line is not utf-8" in result.stderr


def test_api_key_with_a_newline_is_refused(run_chat):
    exception = run_chat("a\n", "--api-key", "secret\n").exception
    assert isinstance(exception, UsageError) and "--api-key has a newline" in str(exception)
