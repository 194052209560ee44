"""ORBITMESH_API_KEY has one key, or several that cannot be the words of a passphrase."""

import pytest
from typer.testing import CliRunner

from orbitmesh.cli.main import create_app
from orbitmesh.errors import UsageError
from orbitmesh.runtime.launcher import launcher


@pytest.mark.parametrize(
    ("value", "arguments", "expected_keys"),
    [
        ("short\n", [], [("short",)]),
        ("first-long-key second-long-key", [], [("first-long-key", "second-long-key")]),
        ("a long secret phrase", [], []),
        ("a long secret phrase", ["--api-key", "a b", "--api-key", "c"], [("a b", "c")]),
    ],
)
def test_words_of_a_passphrase_do_not_become_keys(monkeypatch, value, arguments, expected_keys):
    keys = []
    monkeypatch.setattr(launcher, "run_launcher", lambda _, options: keys.append(options.api_keys))
    result = CliRunner().invoke(create_app(), ["up", "small", *arguments], env={"ORBITMESH_API_KEY": value})
    assert keys == expected_keys
    assert isinstance(result.exception, UsageError) == (not expected_keys)
