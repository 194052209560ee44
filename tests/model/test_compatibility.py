"""A rollout keeps the served tokenizer, so it refuses a model whose own would give other prompts."""

import json
import shutil

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.library import check_compatibility
from orbitmesh.model.checkpoint.loading import load_checkpoint
from tests.model.test_identity import update_json


@pytest.fixture
def directory(next_model, tmp_path):
    return shutil.copytree(next_model.directory, tmp_path / "model")


def assert_refused(served, directory, difference):
    with pytest.raises(UsageError, match=f"another {difference} than"):
        check_compatibility(served, load_checkpoint(directory))


def test_tool_template_in_the_settings_is_refused(tiny_model, directory):
    path = directory / "tokenizer_config.json"
    templates = [{"name": "default", "template": json.loads(path.read_text())["chat_template"]}]
    update_json(path, chat_template=templates, model_max_length=77, padding_side="left")
    check_compatibility(tiny_model, load_checkpoint(directory))
    update_json(path, chat_template=[*templates, {"name": "tool_use", "template": "{{ tools }}"}])
    assert_refused(tiny_model, directory, "chat template 'tool_use'")


@pytest.mark.parametrize(
    ("name", "text", "difference"),
    [
        ("additional_chat_templates/tool_use.jinja", "{{ tools }}", "chat template '.*'"),
        ("special_tokens_map.json", '{"sep_token": "<s>"}', "sep_token"),
        ("added_tokens.json", '{"<extra>": 32000}', "tokenizer added_tokens"),
    ],
)
def test_difference_in_an_optional_file_is_refused(tiny_model, directory, name, text, difference):
    (directory / name).parent.mkdir(exist_ok=True)
    (directory / name).write_text(text)
    assert_refused(tiny_model, directory, difference)
