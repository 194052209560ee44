"""chat_template_kwargs and the reasoning effort reach the chat template."""

import httpx
import pytest

from tests.support.api_requests import CHAT_PATH, MESSAGES, assert_error, create_body
from tests.support.fake_station import serve_fake_station
from tests.support.reasoning_models import GENERATION_PROMPTS, TURNS, load_reasoning_model

EMPTY_BLOCK = "<think>\n\n</think>\n\n"
ENABLED_AND_DISABLED_ENDINGS = {
    "switch": ("", "<think></think>"),
    "off_by_default": ("<think>\n", ""),
    "always_open": ("<think>\n", EMPTY_BLOCK),
    "no_switch": ("", EMPTY_BLOCK),
}


def render_prompt(station, **fields):
    """Return the prompt's text, and assert that chat, Responses and /tokenize agree on it."""
    with httpx.Client(base_url=station.url, verify=False) as client:
        token_ids = client.post("/tokenize", json={"messages": MESSAGES} | fields).json()["tokens"]
        for path, body in [
            (CHAT_PATH, create_body()),
            ("/v1/responses", {"input": MESSAGES, "max_tokens": 1}),
        ]:
            client.post(path, json=body | fields).raise_for_status()
            assert list(station.get_last_request().prompt_token_ids) == token_ids
    return station.tokenizer.decode_tokens(token_ids)


@pytest.mark.parametrize("kind", GENERATION_PROMPTS)
def test_each_spelling_turns_reasoning_on_and_off(tiny_model_directory, tmp_path, kind):
    with serve_fake_station(load_reasoning_model(tiny_model_directory, tmp_path, kind)) as station:
        for effort, expected_ending in zip(("low", "none"), ENABLED_AND_DISABLED_ENDINGS[kind], strict=True):
            for fields in [
                {"reasoning_effort": effort},
                {"reasoning": {"effort": effort}},
                {"reasoning": {"enabled": effort != "none"}},
                {"chat_template_kwargs": {"enable_thinking": effort != "none"}},
                {"chat_template_kwargs": {"thinking": effort != "none", "enable_thinking": None}},
                {"chat_template_kwargs": {"reasoning_effort": effort}},
            ]:
                assert render_prompt(station, **fields).partition("assistant")[2] == expected_ending


def test_variables_reach_the_template_as_text(tiny_model_directory, tmp_path):
    template = "{{ reasoning_effort }},<{{ style.words[0] }}>" + TURNS
    with serve_fake_station(
        load_reasoning_model(tiny_model_directory, tmp_path, chat_template=template)
    ) as station:
        fields = {
            "reasoning_effort": "high",
            "chat_template_kwargs": {"style": {"words": ["a<s>b"]}, "unused": 1},
        }
        assert render_prompt(station, **fields).startswith("high,<a<s>b>")
        assert station.tokenizer.find_special_id("<s>") not in station.get_last_request().prompt_token_ids
        for word, code in [("s", "invalid_value"), ("a" * 200_000, "context_length_exceeded")]:
            body = create_body(chat_template_kwargs={"style": {"words": [word]}})
            assert_error(httpx.post(station.url + CHAT_PATH, json=body, verify=False), 400, code, "messages")


def test_a_model_without_reasoning_accepts_only_turning_it_off(station, client):
    for fields in ({"reasoning_effort": "none"}, {"chat_template_kwargs": {"enable_thinking": False}}):
        assert render_prompt(station, **fields) == render_prompt(station)
    response = client.post(CHAT_PATH, json=create_body(reasoning={"effort": "high"}))
    assert_error(response, 400, "unsupported_value", "reasoning")


@pytest.mark.parametrize(
    "variables",
    [
        {"messages": []},
        {"chat_template": "a"},
        {"tokenize": True},
        {"eos_token": "a"},
        {"enable_thinking": "false"},
        {"enable_thinking": True, "thinking": False},
    ],
)
def test_reserved_or_ambiguous_variables_are_refused(client, variables):
    response = client.post(CHAT_PATH, json=create_body(chat_template_kwargs=variables))
    assert_error(response, 400, "invalid_value", "chat_template_kwargs")


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("chat_template_kwargs", {"style": 1}),
        ("reasoning", {"effort": "high"}),
        ("tools", [{"type": "function", "function": {"name": "f"}}]),
    ],
)
def test_a_text_prompt_refuses_the_options_of_a_template(client, name, value):
    for path in ("/v1/completions", "/tokenize"):
        assert_error(client.post(path, json={"prompt": "a", name: value}), 400, "unsupported_value", name)


@pytest.mark.parametrize("options", [{"mode": "pro"}, {"context": "all_turns"}])
def test_reasoning_options_that_are_not_implemented_are_refused(client, options):
    response = client.post("/v1/responses", json={"input": "a", "reasoning": options})
    assert_error(response, 400, "invalid_value", "reasoning")
