"""A grammar allows every valid reply that a model may have meant, and still no invalid one."""

import json
import re
from itertools import permutations
from random import Random

import numpy as np
import pytest
from llguidance import LLParserLimits

from orbitmesh.api.openai.call_parser import CallParser
from orbitmesh.model.grammar import grammar as grammar_module
from orbitmesh.model.grammar.grammar import (
    MAX_GRAMMAR_BYTES,
    GrammarError,
    create_call_grammar,
    create_json_grammar,
)
from orbitmesh.model.text.call_formats import CALL_FORMATS, CallFormat
from tests.model.test_grammar import CALL, SCHEMA, accepts_pieces, create_matcher, is_accepted

FUNCTIONS = {"f": (SCHEMA, True)}
INVALID_CALL = CALL.replace("3", "300")
SPECIAL_FORMAT = CallFormat(("<|user|>", "<tool_call>"))
SPELLINGS = [["<|user|>"], ["<|us", "er|>"], ["<tool_call>"]]
INTEGER = {"type": "integer"}
OBJECT = {"type": "object", "properties": dict.fromkeys("abc", INTEGER), "required": ["b", "c"]}


def list_accepted_arguments(checkpoint, schema, texts, is_strict=True):
    call_format = CALL_FORMATS["hermes"]
    grammar = create_call_grammar(checkpoint.tokenizer, call_format, {"f": (schema, is_strict)})
    replies = {text: call_format.render_calls([f'{{"name": "f", "arguments": {text}}}']) for text in texts}
    return [text for text, reply in replies.items() if is_accepted(checkpoint, grammar, reply)]


def render_object(keys):
    return "{" + ", ".join(f'"{key}": 1' for key in keys) + "}"


@pytest.mark.parametrize("marker", SPELLINGS)
def test_reply_schema_allows_a_call_after_every_spelling_of_every_marker(tiny_model, marker):
    grammar = create_call_grammar(tiny_model.tokenizer, SPECIAL_FORMAT, FUNCTIONS, True, True, OBJECT)
    for calls in (
        f"[{CALL}]",
        CALL,
        f"\n[\n  {json.dumps(json.loads(CALL), indent=2, ensure_ascii=False)}\n]",
    ):
        assert accepts_pieces(tiny_model, grammar, [*marker, calls])
        assert not accepts_pieces(tiny_model, grammar, [*marker, calls.replace("3", "300")])
    assert not accepts_pieces(tiny_model, grammar, [*marker, " is a marker."])


@pytest.mark.parametrize("allows_many_calls", [False, True])
@pytest.mark.parametrize("marker", SPELLINGS)
def test_text_can_mention_a_marker(tiny_model, marker, allows_many_calls):
    grammar = create_call_grammar(
        tiny_model.tokenizer, SPECIAL_FORMAT, FUNCTIONS, allows_many_calls, True, reasoning="optional"
    )
    for suffix in ("", " starts a call.", "[1] or", " {...} or"):
        mention = ["The tag ", *marker, suffix]
        assert accepts_pieces(tiny_model, grammar, mention)
        assert accepts_pieces(tiny_model, grammar, [*mention, *marker, f"[{CALL}]"])
        assert not accepts_pieces(tiny_model, grammar, [*mention, *marker, f"[{INVALID_CALL}]"])


@pytest.mark.parametrize("format_name", CALL_FORMATS)
@pytest.mark.parametrize("allows_many_calls", [False, True])
def test_grammar_constrains_exactly_the_calls_that_the_parser_finds(
    tiny_model, format_name, allows_many_calls
):
    call_format, random = CALL_FORMATS[format_name], Random(0)
    grammar = create_call_grammar(
        tiny_model.tokenizer, call_format, FUNCTIONS, allows_many_calls, True, reasoning="optional"
    )
    fragments = [*call_format.start_markers * 3, call_format.end_marker, *"[],\n\xa0x", "<think>", "</think>"]
    fragments += [CALL, CALL, INVALID_CALL]
    for _ in range(150):
        text = "".join(random.choices(fragments, k=6))
        parts = CallParser(format_name, "optional").add_text(text, is_last=True)
        calls = [part.text for part in parts if part.name]
        is_valid = "300" not in str(calls) and (allows_many_calls or len(calls) < 2)
        if allows_many_calls or not (calls and is_valid):  # No text can follow the only call.
            assert is_accepted(tiny_model, grammar, text) == is_valid, text


@pytest.mark.parametrize("allows_text", [False, True])
def test_only_call_can_end_with_the_comma_before_a_second_one(tiny_model, allows_text):
    grammar = create_call_grammar(tiny_model.tokenizer, SPECIAL_FORMAT, FUNCTIONS, False, allows_text)
    text = f"<tool_call>[{CALL}, "
    assert is_accepted(tiny_model, grammar, text) and not is_accepted(tiny_model, grammar, text + CALL)
    assert [part.name for part in CallParser("granite").add_text(text, is_last=True)] == ["f"]


@pytest.mark.parametrize("is_closed", [False, True])
def test_arguments_can_have_any_order(tiny_model, is_closed):
    valid = [render_object(keys) for subset in ("bc", "abc") for keys in permutations(subset)]
    unlisted = [render_object(keys) for keys in ("bcx", "cbxya")]
    invalid = [render_object(keys) for keys in ("", "ab", "bcb", "abca", "xbc")] + [
        '{"c": 1, "b": 1, "a": ""}'
    ]
    schema = OBJECT | {"additionalProperties": not is_closed}
    accepted = list_accepted_arguments(tiny_model, schema, valid + unlisted + invalid)
    assert accepted == valid + unlisted * (not is_closed)


def test_reply_keeps_the_order_of_only_its_required_keys(tiny_model):
    grammar = create_json_grammar(OBJECT)
    orders = ["".join(keys) for keys in permutations("abc")]
    accepted = [keys for keys in orders if is_accepted(tiny_model, grammar, render_object(keys))]
    assert accepted == ["abc", "bac", "bca"]


REFERENCE = {"$ref": "#/$defs/a~1b"}


@pytest.mark.parametrize(
    ("schema", "template"),
    [
        (OBJECT, "%s"),
        (OBJECT | {"type": ["object", "null"], "x-order": 1}, "%s"),
        (REFERENCE, "%s"),
        ({"allOf": [REFERENCE], "type": "object"}, "%s"),
        ({"allOf": [{"properties": {"a": INTEGER}}, {"required": ["b", "c"]}]}, "%s"),
        ({"anyOf": [REFERENCE, {"type": "null"}]}, "%s"),
        ({"oneOf": [OBJECT, {"type": "string"}]}, "%s"),
        ({"type": "array", "items": REFERENCE, "minItems": 1, "maxItems": 2}, "[%s]"),
        ({"type": "object", "additionalProperties": REFERENCE}, '{"key": %s}'),
        ({"anyOf": [REFERENCE, {"$ref": "#"}]}, '{"value": {"value": %s}}'),
        ({"prefixItems": [INTEGER, REFERENCE], "items": False}, "[1, %s]"),
        ({"items": [INTEGER], "additionalItems": REFERENCE}, "[1, %s]"),
        ({"patternProperties": {"^x": REFERENCE}, "additionalProperties": False}, r'{"x\\": %s}'),
        (OBJECT | {"patternProperties": {"^x": INTEGER}}, "%s"),
        ({"$ref": "#name", "$defs": {"a": OBJECT | {"$anchor": "name"}}}, "%s"),
        ({"$ref": "a.json", "$defs": {"a": OBJECT | {"$id": "a.json"}}}, "%s"),
        ({"$id": "urn:a", "$ref": "#/$defs/a~1b/items", "$defs": {"a/b": {"items": OBJECT}}}, "%s"),
        (OBJECT | {"minProperties": 3, "additionalProperties": False}, "%s"),
        ({"anyOf": [REFERENCE, False, {"enum": []}]}, "%s"),
    ],
)
def test_nested_objects_can_have_any_order(tiny_model, schema, template):
    root = {
        "type": "object",
        "properties": {"value": schema},
        "required": ["value"],
        "$defs": {"a/b": OBJECT},
    }
    values = ['{"c": 1, "b": 2, "a": 3}', '{"c": 1, "b": 2, "a": ""}', '{"c": 1, "a": 3}']
    texts = [f'{{"value": {template % value}}}' for value in values]
    assert list_accepted_arguments(tiny_model, root, texts) == texts[:1]


@pytest.mark.parametrize(
    ("bounds", "expected_counts"),
    [({}, [0, 1, 2, 3]), ({"minItems": 2}, [2, 3]), ({"maxItems": 1}, [0, 1]), ({"maxItems": 0}, [0])],
)
def test_array_of_objects_keeps_its_bounds(tiny_model, bounds, expected_counts):
    grammar = create_json_grammar({"type": "array", "items": OBJECT} | bounds)
    texts = [json.dumps([{"b": 1, "c": 1}] * count) for count in range(4)]
    assert [
        count for count, text in enumerate(texts) if is_accepted(tiny_model, grammar, text)
    ] == expected_counts


@pytest.mark.parametrize("count", [2**31 - 1, 2**31, 2**53 - 1])
@pytest.mark.parametrize(
    ("schema", "keyword", "text"),
    [
        ({"type": "array", "items": {"type": "integer"}}, "maxItems", "[1, 2, 3]"),
        ({"type": "object"}, "maxProperties", '{"a": 1, "b": 2}'),
    ],
)
def test_maximum_count_beyond_int32_is_served(tiny_model, schema, keyword, text, count):
    assert is_accepted(tiny_model, create_json_grammar(schema | {keyword: count}), text)


def test_maximum_length_just_beyond_int32_is_served(tiny_model):
    assert is_accepted(tiny_model, create_json_grammar({"type": "string", "maxLength": 2**31}), '"abc"')


@pytest.mark.parametrize("fields", [{}, {"required": ["a"]}, {"required": True}])
def test_boolean_required_of_a_property_is_enforced(tiny_model, fields):
    properties = {"a": {"type": "string", "required": True}, "required": {"required": False}}
    grammar = create_json_grammar({"type": "object", "properties": properties} | fields)
    texts = ['{"a": "x"}', '{"a": "x", "required": 1}', "{}", '{"required": 1}', '{"a": 1}']
    assert [text for text in texts if is_accepted(tiny_model, grammar, text)] == texts[:2]


@pytest.mark.parametrize(
    "schema", [OBJECT | {"not": {"required": ["a"]}}, {"oneOf": [OBJECT, OBJECT]}], ids=["not", "oneOf"]
)
def test_unenforceable_keyword_of_an_object_is_refused_only_if_strict(tiny_model, schema):
    texts = [render_object("cba")]
    assert list_accepted_arguments(tiny_model, schema, texts, is_strict=False) == texts
    with pytest.raises(GrammarError, match="cannot be enforced"):
        list_accepted_arguments(tiny_model, schema, texts)


@pytest.mark.parametrize("required_count", [1, 64, 70])
def test_object_can_have_more_keys_than_a_parameter_has_bits(tiny_model, required_count):
    keys = [f"k{index}" for index in range(70)]
    schema = {"properties": dict.fromkeys(keys, INTEGER), "required": keys[:required_count]}
    valid = [render_object(keys), render_object(keys[:required_count] + keys[required_count:][::-1])]
    invalid = [render_object(keys[1:]), render_object(keys).replace('"k69": 1', '"k69": ""')]
    assert set(list_accepted_arguments(tiny_model, schema, valid + invalid)) == set(valid)


def test_object_with_more_required_keys_than_bits_allows_a_late_optional_key(tiny_model):
    keys = [f"k{index}" for index in range(70)]
    schema = {"properties": dict.fromkeys(["a", *keys], INTEGER), "required": keys}
    texts = [render_object([*keys, "a"]), render_object([*keys[1:], "a"])]
    assert list_accepted_arguments(tiny_model, schema, texts) == texts[:1]


@pytest.mark.parametrize(
    ("keywords", "expected"),
    [
        ({"required": ["b"], "maxProperties": 2, "additionalProperties": False}, ["b", "ba", "cb"]),
        ({"minProperties": 2, "additionalProperties": False}, ["ba", "cb", "cba"]),
        ({"required": [*"abc"], "maxProperties": 4}, ["cba", "cbax"]),
        ({"required": [*"abc"], "minProperties": 4}, ["cbax", "cbaxy"]),
    ],
)
def test_count_of_keys_is_enforced_in_any_order(tiny_model, keywords, expected):
    schema = {"properties": OBJECT["properties"]} | keywords
    texts = [render_object(keys) for keys in ("", "b", "ba", "cb", "cba", "cbax", "cbaxy")]
    assert list_accepted_arguments(tiny_model, schema, texts) == [render_object(keys) for keys in expected]


@pytest.mark.parametrize("pattern", ["^a", "a$", "^(a|xa)$", r"^\d|a$", "[^]$b-z|^]", "^(?i:A)"])
def test_key_pattern_applies_to_listed_and_unlisted_keys(tiny_model, pattern):
    schema = {
        "properties": {"a": INTEGER, "b": INTEGER},
        "patternProperties": {pattern: {"minimum": 2}},
        "additionalProperties": {"maximum": 1},
    }
    for key in ("a", "ax", "xa", "1", "x", "Ax"):
        texts = [json.dumps({"b": 1, key: value}) for value in (1, 2)]
        assert list_accepted_arguments(tiny_model, schema, texts) == [texts[bool(re.search(pattern, key))]]


def test_schema_without_rules_for_any_order_is_refused_or_ignored(tiny_model):
    schema, texts = OBJECT | {"patternProperties": {"(^x|^y)": INTEGER}}, [render_object("cba")]
    assert list_accepted_arguments(tiny_model, schema, texts, is_strict=False) == texts
    with pytest.raises(GrammarError, match="inner anchor"):
        list_accepted_arguments(tiny_model, schema, texts)


def test_schema_whose_rules_exceed_the_size_limit_is_still_enforced(tiny_model):
    properties = {f"k{index}": {"const": index} for index in range(700)}
    grammar = create_json_grammar({"properties": properties, "additionalProperties": False})
    assert len(grammar) <= MAX_GRAMMAR_BYTES
    texts = [json.dumps({"k99": 99, "k7": value}) for value in (7, 8)]
    assert [is_accepted(tiny_model, grammar, text) for text in texts] == [True, False]


@pytest.mark.parametrize("schema", [False, {"enum": []}, {"type": "object", "anyOf": [INTEGER]}])
def test_optional_key_can_allow_no_value(tiny_model, schema):
    texts = [render_object(keys) for keys in ("bc", "abc", "bca")]
    root = OBJECT | {"properties": OBJECT["properties"] | {"a": schema}}
    assert list_accepted_arguments(tiny_model, root, texts) == texts[:1]


def test_string_can_have_unicode_escapes(tiny_model):
    schema = {"type": "object", "properties": {"a": {"type": "string", "maxLength": 2}}}
    texts = [json.dumps({"a": value}) for value in ("ø😀", "ø😀x")] + [r'{"a": "\ud83d"}']
    assert list_accepted_arguments(tiny_model, schema, texts) == texts[:1]


def test_bounded_string_outlasts_the_cached_states_of_the_lexer(tiny_model, monkeypatch):
    grammar = create_json_grammar({"type": "string", "maxLength": 4000})
    token_ids = tiny_model.tokenizer.encode_text('"' + "the " * 1000, False)
    expected_matcher = create_matcher(tiny_model, grammar)
    monkeypatch.setattr(grammar_module, "MAX_CACHED_STATE_COUNT", 2000)
    matcher = create_matcher(tiny_model, grammar)
    for count in range(len(token_ids) + 1):
        prefix = token_ids[:count]
        assert np.array_equal(matcher.compute_mask(prefix), expected_matcher.compute_mask(prefix))


def test_replay_of_a_long_string_outlasts_the_fuel_of_the_lexer(tiny_model, monkeypatch):
    monkeypatch.setattr(grammar_module, "MAX_INITIAL_FUEL", LLParserLimits().initial_lexer_fuel)
    length = LLParserLimits().initial_lexer_fuel // 8
    matcher = create_matcher(tiny_model, create_json_grammar({"type": "string", "maxLength": length}))
    token_ids = tiny_model.tokenizer.encode_text('"' + "the " * (length // 4), False)
    matcher.compute_mask([])
    allowed_ids = np.flatnonzero(matcher.compute_mask(token_ids))
    assert {tiny_model.tokenizer.get_token_bytes(token_id)[:1] for token_id in allowed_ids} == {b'"'}


@pytest.mark.parametrize(
    ("schema", "valid_texts", "invalid_texts"),
    [
        ({"type": "object"}, [r'{"\/\u00e9": ["a\/b", {"c": "\ud83d\ude00"}]}'], [r'{"a": "\ud83d"}']),
        ({"items": {"minLength": 2, "maxLength": 2}}, [r'["\/\ud83d\ude00", 1]'], [r'["\/"]', r'["\/ab"]']),
        ({"enum": ["é/", "a"]}, ['"é/"', r'"\u00e9/"', r'"\u00e9\/"', r'"é\/"'], [r'"\u00e9"']),
        ({"enum": ["é/", "a"], "maxLength": 1}, ['"a"'], ['"é/"', r'"\u00e9/"']),
    ],
)
def test_strings_can_have_the_escapes_of_common_encoders(tiny_model, schema, valid_texts, invalid_texts):
    grammar = create_json_grammar(schema)
    texts = valid_texts + invalid_texts
    assert [text for text in texts if is_accepted(tiny_model, grammar, text)] == valid_texts


@pytest.mark.xfail(strict=True, reason="llguidance matches patterns, and has no escaped slash.")
def test_string_with_a_pattern_can_escape_a_slash(tiny_model):
    assert is_accepted(tiny_model, create_json_grammar({"type": "string", "pattern": "^a"}), r'"a\/b"')
