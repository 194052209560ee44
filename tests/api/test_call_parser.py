import json
import re
from itertools import pairwise
from random import Random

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
        ("granite", '<tool_call>[{"name": "f", "arguments": {}, {"name": "g"}]', [("f", "{}"), ("g", "{}")]),
        ("granite", '<tool_call>{"name": "f", "arguments": {} Done.', [("f", "{}"), (None, "Done.")]),
        ("hermes", '<tool_call>{"name": "f", "arguments": {}, "x": 1}', [("f", "{}"), (None, ', "x": 1}')]),
        ("hermes", '<tool_call>{"name": "f"}\n<tool_call>', [("f", "{}"), (None, "<tool_call>")]),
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
        '<tool_call>{"name": "f", "city": "Oslo"}',
    ],
    ids=range(7),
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


@pytest.mark.parametrize("format_name", CALL_FORMATS)
@pytest.mark.parametrize(
    ("unclosed_call", "expected_arguments"),
    [
        ('{"name": "g", "arguments": {"a": 1}', '{"a": 1}'),
        ('{"name": "g", "arguments": {"a": 1', '{"a": 1'),
        ('{"name": "g", "arguments": {"a": 1}, "b": {', '{"a": 1}'),
        ('{"name": "g"', None),
        ("{", None),
    ],
)
def test_a_call_after_an_unclosed_call_is_parsed(format_name, unclosed_call, expected_arguments):
    call_format = CALL_FORMATS[format_name]
    text = call_format.start_markers[0] + unclosed_call + call_format.end_marker
    parts = parse_pieces(format_name, text + call_format.render_calls([CALL]))
    expected = [("g", expected_arguments)] * bool(expected_arguments) + [("f", ARGUMENTS)]
    assert [part for part in parts if part[0]] == expected


@pytest.mark.parametrize("format_name", CALL_FORMATS)
def test_damaged_calls_lose_no_word_in_any_split(format_name):
    call_format = CALL_FORMATS[format_name]
    markers = [*call_format.start_markers, call_format.end_marker]
    calls = [
        '{|"name"|:|"WORD"|,|"arguments"|:|{|"WORD"|:|"WORD"|}|}',
        '{|"name"|:|"WORD"|,|"arguments"|:|{|"WORD"|:|{|"WORD"|:|[|]|}|}|,|"WORD"|:|"WORD"|}',
        '{|"arguments"|:|{|"WORD"|:|"WORD"|}|,|"name"|:|"WORD"|}',
        '{|"name"|:|"WORD"|,|"WORD"|:|"WORD"|}',
    ]
    noise = [*markers, *'{}[],"\\\n<', " WORD ", "<think>", "<tool_"]
    for seed in range(500):
        random, fragments = Random(seed), []
        for _ in range(random.randint(1, 3)):
            fragments += [" WORD ", markers[0], "[", *random.choice(calls).split("|"), "]", markers[-1]]
        for _ in range(random.randint(0, 3)):
            index = random.randrange(len(fragments))
            fragments[index : index + random.randint(0, 1)] = random.choices(noise, k=random.randint(0, 1))
        first, *others = "".join(fragments).split("WORD")
        text = first + "".join(f"w{index}w{other}" for index, other in enumerate(others))
        text = text[: random.choice([len(text), random.randrange(len(text))])]
        parts = parse_pieces(format_name, [text])
        output = " ".join(f"{name} {part_text}" for name, part_text in parts)
        assert sorted(re.findall(r"w\d+w", output)) == sorted(re.findall(r"w\d+w", text)), (seed, text)
        indices = sorted(random.choices(range(len(text) + 1), k=8))
        pieces = [text[start:end] for start, end in pairwise([0, *indices, len(text)])]
        assert parse_pieces(format_name, pieces) == parse_pieces(format_name, text) == parts, (seed, text)
