"""ORBITMESH_API_KEY is one key."""

from typer.testing import CliRunner

from orbitmesh.cli.main import create_app
from orbitmesh.runtime.launcher import launcher


def test_variable_with_spaces_is_one_key_and_the_option_overrides_it(monkeypatch):
    keys = []
    monkeypatch.setattr(launcher, "run_launcher", lambda _, options: keys.append(options.api_keys))
    for arguments in ([], ["--api-key", "first", "--api-key", "second"]):
        CliRunner().invoke(create_app(), ["up", "small", *arguments], env={"ORBITMESH_API_KEY": "a long key"})
    assert keys == [("a long key",), ("first", "second")]
