import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from orbitmesh.api.openai.call_parser import CallParser, merge_parts
from orbitmesh.model.text.call_formats import CALL_FORMATS

ARGUMENTS = '{"a": {"b": "}\\\\\\"{ </tool_call>"}, "c": [1, {}]}'
CALL = f'{{"name": "f", "arguments": {ARGUMENTS}}}'


def parse_pieces(format_name, pieces):
    """Return (name, text) for each call, and (None, text) for content."""
    parser = CallParser(format_name)
    parts = [part for piece in pieces for part in parser.add_text(piece, False)] + parser.add_text("", True)
    return [(part.name, part.text) for part in merge_parts(parts)]


@pytest.mark.parametrize("format_name", CALL_FORMATS)
def test_calls_are_separated_from_text(format_name):
    text = "Let me [see] <b>.\n" + CALL_FORMATS[format_name].render_calls([CALL, CALL]) + "\n Done <"
    expected = [(None, "Let me [see] <b>.\n"), ("f", ARGUMENTS), ("f", ARGUMENTS), (None, "Done <")]
    assert parse_pieces(format_name, text) == parse_pieces(format_name, [text]) == expected


@pytest.mark.parametrize(
    ("format_name", "text", "expected"),
    [
        ("granite", '<tool_call>[{"arguments": {"x":"é"}, "name": "f"}]', [("f", '{"x": "é"}')]),
        ("granite", '<|tool_call|>{"name": "f"}', [("f", "{}")]),
        ("mistral", '[TOOL_CALLS] [{"name": "f", "arguments": {}, "id": "abcdefghi"}]', [("f", "{}")]),
        ("hermes", '<tool_call>\n{"name": "f", "arguments": "{}"}\n</tool_call>\n', [("f", "{}")]),
        ("hermes", '<tool_call>\n{"name": "f", "arguments": {"x": "cut', [("f", '{"x": "cut')]),
    ],
)
def test_variants_of_a_call(format_name, text, expected):
    assert parse_pieces(format_name, text) == expected


@pytest.mark.parametrize(
    "text",
    [
        "<tool_call> is a tag",
        '<tool_call>{"x": 1} and more',
        '<tool_call>{"name": "f',
        '<tool_call>{"name": "\\ud800"}',
        "<tool_call>" + '{"a":' * 5000 + "1" + "}" * 5000,
        "a </tool_call> <tool_",
    ],
    ids=range(6),
)
def test_text_that_is_no_call_is_kept(text):
    assert parse_pieces("hermes", text) == [(None, text)]


def test_json_content_keeps_a_spelled_marker():
    text = '{"a": "<|tool_call|>"}'
    assert CallParser("granite", "none", ["<|tool_call|>"]).add_text(text, True) == [(text, None, None)]


def test_arguments_are_released_before_the_call_ends():
    parser = CallParser("hermes")
    assert parser.add_text('<tool_call>{"name": "f", "arguments": {"a', False) == [('{"a', 0, "f")]
    assert not parser.has_complete_calls
    assert parser.add_text('": 1}}', False) == [('": 1}', 0, None)]
    assert parser.has_complete_calls


@settings(derandomize=True, database=None, deadline=None)
@given(
    st.sampled_from(list(CALL_FORMATS)),
    st.lists(st.dictionaries(st.text(), st.text() | st.lists(st.integers())), min_size=1, max_size=3),
)
def test_any_arguments_come_back_unchanged(format_name, all_arguments):
    calls = [json.dumps({"name": "f", "arguments": arguments}) for arguments in all_arguments]
    expected = [("f", json.dumps(arguments)) for arguments in all_arguments]
    assert parse_pieces(format_name, CALL_FORMATS[format_name].render_calls(calls)) == expected
