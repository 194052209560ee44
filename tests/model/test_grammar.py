import json
import re
from random import Random

import numpy as np
import pytest

from orbitmesh.model.grammar.exact_schema import narrow_schema
from orbitmesh.model.grammar.grammar import (
    GrammarError,
    GrammarMatcher,
    create_call_grammar,
    create_json_grammar,
)
from orbitmesh.model.grammar.grammar_process import check_grammar
from orbitmesh.model.text.call_formats import CALL_FORMATS, CallFormat

SCHEMA = {
    "type": "object",
    "properties": {
        "title": {"type": "string", "maxLength": 12, "description": "Not part of the grammar."},
        "unit": {"enum": ["°C", "</s>"]},
        "count": {"type": "integer", "minimum": 1, "maximum": 99},
    },
    "required": ["title", "unit", "count"],
    "additionalProperties": False,
}
CALL = '{"name": "f", "arguments": {"title": "a", "unit": "°C", "count": 3}}'


def create_matcher(checkpoint, grammar):
    return GrammarMatcher(checkpoint.tokenizer, checkpoint.config.shape.vocabulary_size, grammar)


def is_accepted(checkpoint, grammar, text):
    return accepts_pieces(checkpoint, grammar, [text])


@pytest.mark.parametrize("model_name", ["tiny_model", "byte_fallback_model"])
def test_random_allowed_tokens_satisfy_the_schema_and_a_new_matcher_agrees(request, model_name):
    checkpoint, grammar = request.getfixturevalue(model_name), create_json_grammar(SCHEMA)
    matcher = create_matcher(checkpoint, grammar)
    for seed in range(5):
        random, token_ids = Random(seed), []
        while not matcher.is_complete(token_ids):
            mask = matcher.compute_mask(token_ids)
            assert mask.shape == (checkpoint.config.shape.vocabulary_size,)
            assert np.array_equal(mask, create_matcher(checkpoint, grammar).compute_mask(token_ids))
            token_ids.append(int(random.choice(np.flatnonzero(mask))))
        value = json.loads(checkpoint.tokenizer.decode_tokens(token_ids, skip_special_tokens=True))
        assert list(value) == SCHEMA["required"] and len(value["title"]) <= 12
        assert value["unit"] in ("°C", "</s>") and 1 <= value["count"] <= 99
        eos_token_ids = sorted(checkpoint.config.eos_token_ids)
        for count in range(3):
            mask = matcher.compute_mask(token_ids + eos_token_ids[:1] * count)
            assert np.flatnonzero(mask).tolist() == eos_token_ids


def test_a_forbidden_token_raises_and_the_matcher_stays_usable(tiny_model):
    matcher = create_matcher(tiny_model, create_json_grammar(SCHEMA))
    expected = matcher.compute_mask([])
    with pytest.raises(GrammarError):
        matcher.compute_mask(tiny_model.tokenizer.encode_text("hello", False))
    assert np.array_equal(matcher.compute_mask([]), expected)


@pytest.mark.parametrize("call_format", [*CALL_FORMATS.values(), CallFormat(("<|user|>",))])
def test_call_grammars_accept_only_the_chosen_replies(tiny_model, call_format):
    replies = {
        "one": call_format.render_calls([CALL]),
        "two": call_format.render_calls([CALL, CALL]),
        "text": "Hello <b> there.",
        "both": "Let me see.\n" + call_format.render_calls([CALL]),
        "json": "[1]",
        "unknown": call_format.render_calls([CALL.replace('"f"', '"g"')]),
        "invalid": call_format.render_calls([CALL.replace("3", "300")]),
    }
    for options, expected in [
        ({}, "one two"),
        ({"allows_many_calls": False}, "one"),
        ({"allows_text": True}, "one two text both json"),
        ({"allows_text": True, "reply_schema": {"type": "array"}}, "one two json"),
    ]:
        grammar = create_call_grammar(tiny_model.tokenizer, call_format, {"f": (SCHEMA, True)}, **options)
        accepted = [name for name, text in replies.items() if is_accepted(tiny_model, grammar, text)]
        assert accepted == expected.split()


def accepts_pieces(checkpoint, grammar, pieces):
    """Each piece is encoded alone, so only a whole piece can be a special token."""
    token_ids = [token_id for piece in pieces for token_id in checkpoint.tokenizer.encode_text(piece, False)]
    token_ids += checkpoint.config.eos_token_ids
    matcher = create_matcher(checkpoint, grammar)
    return all(matcher.compute_mask(token_ids[:index])[token_id] for index, token_id in enumerate(token_ids))


@pytest.mark.parametrize("marker", [["<|user|>"], ["<|us", "er|>"], ["<tool_call>"]])
def test_every_spelling_of_every_marker_starts_a_constrained_call(tiny_model, marker):
    call_format, functions = CallFormat(("<|user|>", "<tool_call>")), {"f": (SCHEMA, True)}
    grammar = create_call_grammar(tiny_model.tokenizer, call_format, functions, False, allows_text=True)
    for calls, expected in [(CALL, True), (CALL.replace("3", "300"), False), (f"{CALL}, {CALL}", False)]:
        for text in ("", "See: "):
            assert accepts_pieces(tiny_model, grammar, [text, *marker, f"[{calls}]"]) == expected


@pytest.mark.parametrize(("reasoning", "start"), [("optional", "\n<think>"), ("open", "")])
def test_only_calls_after_the_reasoning_are_constrained(tiny_model, reasoning, start):
    call_format = CALL_FORMATS["hermes"]
    valid, invalid = (call_format.render_calls([call]) for call in (CALL, CALL.replace("3", "300")))
    grammar = create_call_grammar(
        tiny_model.tokenizer, call_format, {"f": (SCHEMA, True)}, allows_text=True, reasoning=reasoning
    )
    for reply, expected in [(valid, True), ("No.", True), (invalid, False), (f"<think>{invalid}", False)]:
        assert is_accepted(tiny_model, grammar, f"{start}{invalid}?</think>{reply}") == expected
    assert is_accepted(tiny_model, grammar, f"a <think>{invalid}") == (reasoning == "open")


@pytest.mark.parametrize(
    ("schema", "valid_values", "invalid_values"),
    [
        (
            {"type": "string", "format": "date"},
            ["2024-02-29", "2000-02-29", "2023-02-28", "2023-12-29", "2023-03-29", "2023-02-19"],
            ["2023-02-29", "1900-02-29", "2023-04-31"],
        ),
        (
            {
                "$ref": "#/components/a",
                "components": {"a": {"type": ["string", "null"], "format": "date-time"}},
            },
            ["2024-02-29T10:00:59.5+01:00", None],
            ["2023-02-29T10:00:00Z", "2023-02-28T10:00:60Z"],
        ),
        (
            {"type": "string", "format": "date"},
            ["0001-01-01", "0010-01-01", "0100-01-01", "1000-01-01", "0004-02-29"],
            ["0000-01-01", "0000-02-29"],
        ),
        ({"type": "string", "format": "date-time"}, ["0001-01-01T00:00:00Z"], ["0000-01-01T00:00:00Z"]),
        ({"type": "string", "format": "time"}, ["10:00:59Z"], ["10:00:60Z"]),
        ({"type": "string", "format": "hostname"}, ["a.example"], ["a." * 127 + "a"]),
        ({"type": "integer", "exclusiveMinimum": 2**53}, [2**53 + 10], [2**53]),
        ({"type": "integer", "maximum": 2**60 - 1}, [2**60 - 1000], [2**60]),
        ({"type": "integer", "minimum": 0, "maximum": 2**63 - 1}, [0, 2**62 + 1], [2**63]),
        ({"enum": [2**53, 10**18, 3.141592653589793]}, [2**53, 10**18, 3.141592653589793], [2**53 + 1]),
        ({"const": {"format": "date", "minProperties": 5}}, [{"format": "date", "minProperties": 5}], [{}]),
        ({"type": "object", "required": ["a"], "minProperties": 2}, [{"a": 1, "b": 2}], [{"a": 1}]),
    ],
)
def test_formats_and_large_numbers_allow_no_invalid_value(tiny_model, schema, valid_values, invalid_values):
    grammar, values = create_json_grammar(schema), valid_values + invalid_values
    assert [value for value in values if is_accepted(tiny_model, grammar, json.dumps(value))] == valid_values


@pytest.mark.parametrize(
    "pattern",
    [r'[^"\\]', r"[^\\]", r"[^'\"]", r"[^-a]", r"[^]\"]", r"[\x00-\x20]", r"\[?[\s\S]", r"\W", r"\D", "."],
)
def test_pattern_allows_a_quote_or_a_backslash_only_if_it_matches(tiny_model, pattern):
    grammar = create_json_grammar({"type": "string", "pattern": f"^{pattern}$"})
    for value in '"\\a-] \n':
        assert is_accepted(tiny_model, grammar, json.dumps(value)) == bool(re.fullmatch(pattern, value)), (
            value
        )


def create_nested_schema(depth):
    return {"type": "array", "items": create_nested_schema(depth - 1)} if depth else {}


@pytest.mark.parametrize(
    ("schema", "reason"),
    [
        (create_nested_schema(30), "nests more than"),
        ({"enum": list(range(10_000))}, "the limit is 32768"),
        ({"type": "array", "uniqueItems": True}, "uniqueItems"),
        ({"$ref": "other.json"}, "cannot be enforced"),
        ({"type": "integer", "minimum": 2, "maximum": 1}, "cannot be enforced"),
        ({"patternProperties": {f"^a{index}_b*$": {} for index in range(1500)}}, "s to compile"),
        ({"type": "integer", "multipleOf": 2**30, "minimum": 1, "maximum": 2**40}, "enforced|s to compile"),
        ({"properties": {"id": {"enum": [1, 2**53 + 1]}}}, "9007199254740993 in enum would be rounded"),
        ({"const": {"ids": [123456789.12345679]}}, "in const would be rounded"),
        ({"type": "integer", "const": 1e19}, "in const would be rounded"),
        ({"type": "integer", "minimum": 10**19}, "no number of 64 bits"),
        ({"type": "integer", "exclusiveMaximum": -1e19}, "no number of 64 bits"),
        ({"type": "object", "minProperties": 2}, "a key could repeat"),
        ({"type": "text"}, "cannot be enforced"),
    ],
)
def test_a_schema_that_cannot_be_enforced_is_refused(tiny_model, monkeypatch, schema, reason):
    # On a loaded host, the child needs more than the default wall-clock timeout to reach its CPU limit.
    monkeypatch.setattr("orbitmesh.model.grammar.grammar_process.MASK_TIMEOUT_S", 60)
    with pytest.raises(GrammarError, match=reason):
        check_grammar(
            tiny_model.tokenizer, tiny_model.config.shape.vocabulary_size, create_json_grammar(schema)
        )


def test_key_pattern_excludes_a_backslash(tiny_model):
    schema = {
        "type": "object",
        "patternProperties": {r'^[^"\\]$': {"const": 1}},
        "additionalProperties": False,
    }
    grammar = create_json_grammar(schema)
    assert [key for key in 'a\\"' if is_accepted(tiny_model, grammar, json.dumps({key: 1}))] == ["a"]


@pytest.mark.parametrize("pattern", ["[^;&&|]", "[^+--]", "[^~~]"])
def test_class_with_a_set_operator_is_refused(pattern):
    problems = []
    assert narrow_schema({"pattern": pattern}, problems) == {}
    assert "set operator" in problems[0]


@pytest.mark.parametrize("nul", [r"\x00", r"\u0000", r"\U00000000", r"\x{0}", r"\u{00}", "\0", "\\\0"])
@pytest.mark.parametrize("template", ['^(a[^"]|a%s)$', r'^a(%s|[^"\n])$'])
def test_alternative_with_nul_allows_no_excluded_quote(tiny_model, template, nul):
    grammar = create_json_grammar({"type": "string", "pattern": template % nul})
    assert [text for text in ('a"', "ab") if is_accepted(tiny_model, grammar, json.dumps(text))] == ["ab"]


@pytest.mark.filterwarnings("ignore:Possible nested set")
@pytest.mark.parametrize("pattern", ['[^["]]', '[^"[a]]', '[^"[]', r"a\x00", r"(b|\\x00)"])
def test_pattern_has_no_nested_classes_and_keeps_its_literals(tiny_model, pattern):
    grammar = create_json_grammar({"type": "string", "pattern": f"^{pattern}$"})
    for value in ('"', "[", "b", "b]", '"]', "a\0", "\\x00"):
        assert is_accepted(tiny_model, grammar, json.dumps(value)) == bool(re.fullmatch(pattern, value))


@pytest.mark.parametrize(
    ("keywords", "key"),
    [
        ({"properties": {"a": {"const": 1}}}, r"\u0061"),
        ({"properties": {"\n": {"const": 1}}}, r"\u000a"),
        ({"patternProperties": {"^[^b]$": {"const": 1}}}, r"\u0061"),
        ({"patternProperties": {"^[^b]$": {"const": 1}}}, r"\u0000"),
    ],
)
def test_escaped_key_does_not_evade_its_schema(tiny_model, keywords, key):
    grammar = create_json_grammar({"type": "array", "items": {"type": "object"} | keywords})
    assert is_accepted(tiny_model, grammar, '[{"b": 2}]')
    assert not is_accepted(tiny_model, grammar, f'[{{"{key}": 2}}]')


def test_object_without_unlisted_keys_allows_control_characters(tiny_model):
    value = {"title": "\x1b", "unit": "°C", "count": 1}
    assert is_accepted(tiny_model, create_json_grammar(SCHEMA), json.dumps(value, ensure_ascii=False))


@pytest.mark.parametrize(
    ("pattern", "valid_characters"),
    [
        (".", 'a" \x85\ufeff'),
        (r"\s", " \r\u2028\ufeff"),
        (r"\S", 'a"\x85'),
        (r'[^\s"]', "a\x85"),
        (r"[^\S\r]", " \u2028\ufeff"),
    ],
)
def test_dot_and_whitespace_have_the_meaning_of_ecma_262(tiny_model, pattern, valid_characters):
    grammar = create_json_grammar({"type": "string", "pattern": f"^{pattern}$"})
    texts = {character: json.dumps(character, ensure_ascii=False) for character in 'a" \r\x85\u2028\ufeff'}
    assert (
        "".join(key for key, text in texts.items() if is_accepted(tiny_model, grammar, text))
        == valid_characters
    )


@pytest.mark.parametrize("name", ["enum", "const", "properties", "day"])
@pytest.mark.parametrize("container", ["components", "$defs"])
def test_reference_cannot_reach_a_schema_that_is_not_narrowed(tiny_model, container, name):
    schema = {"$ref": f"#/{container}/{name}", container: {name: {"type": "string", "format": "date"}}}
    if container == "$defs" or name == "day":
        assert is_accepted(tiny_model, create_json_grammar(schema), '"2024-02-29"')
        assert not is_accepted(tiny_model, create_json_grammar(schema), '"2023-02-29"')
    else:
        with pytest.raises(GrammarError, match=r"\$defs"):
            create_json_grammar(schema)


@pytest.mark.parametrize(
    ("schema", "value"),
    [
        *(({"type": "string", "pattern": item}, "a") for item in ("(?!b)a", "(?<=^)a", r"\ba", r"(a)\1?")),
        *(
            ({"type": "string", "pattern": item}, "a")
            for item in (r"^(a(,|$))+$", r"[^\0]", r"\<?a", r"\cJ?")
        ),
        ({"type": "array", "items": {"pattern": r"^[^\uD800-\uDFFF]*$"}}, ["a"]),
        ({"type": "object", "patternProperties": {r"\0?": {}}, "additionalProperties": False}, {"a": 1}),
        ({"type": "object", "patternProperties": {"^a": {}, "b$": {}}}, {"ab": 1}),
        *(({"type": "number", "multipleOf": item}, 0) for item in (1 / 3, 1e-30, 2**30, 2**70)),
        ({"type": "number", "minimum": 1e-300}, 1),
        ({"type": "string", "required": True}, "a"),
        ({"type": "object", "patternProperties": {"^(?=a)": {}}, "additionalProperties": False}, {"a": 1}),
        ({"type": "number", "minimum": -1.7976931348623157e308, "maximum": 1.7976931348623157e308}, 1.5),
    ],
)
def test_function_that_is_not_strict_ignores_only_an_unenforceable_keyword(tiny_model, schema, value):
    properties = {"a": schema, "b": {"type": "string", "pattern": r"^[(?!\\b]\\1$"}}
    parameters = {"type": "object", "properties": properties}
    grammar = create_call_grammar(tiny_model.tokenizer, CALL_FORMATS["mistral"], {"f": (parameters, False)})
    for text, is_valid in [("!\\1", True), ("c", False)]:
        call = json.dumps({"name": "f", "arguments": {"a": value, "b": text}})
        assert is_accepted(tiny_model, grammar, CALL_FORMATS["mistral"].render_calls([call])) == is_valid


@pytest.mark.parametrize("character", [*map(chr, range(32)), "\x7f"])
def test_control_character_in_a_literal_of_an_open_object_is_kept(tiny_model, character):
    text, code = f"a{character}b", ord(character)
    literals = [text, rf"a\x{code:02x}b", rf"a\u{code:04X}b", rf"a\x{{{code:x}}}b"]
    schemas = [{"const": text}, {"enum": [text]}]
    schemas += [{"type": "string", "pattern": f"^{literal}$"} for literal in literals]
    for schema in schemas:
        grammar = create_json_grammar({"type": "object", "properties": {"a": schema}})
        assert is_accepted(tiny_model, grammar, json.dumps({"a": text}))
        assert not is_accepted(tiny_model, grammar, '{"a": "ab"}')
        assert not is_accepted(tiny_model, grammar, r'{"\u0061": 2}')


def test_control_character_in_a_class_of_an_open_object_is_not_omitted(tiny_model):
    value_schema = {"type": "string", "pattern": r"^(a[\x1f]b|c[\x00-\x7f])$"}
    grammar = create_json_grammar({"type": "object", "properties": {"a": value_schema}})
    assert is_accepted(tiny_model, grammar, r'{"a": "c\n", "b": 1}')
    assert not is_accepted(tiny_model, grammar, '{"a": "ab"}')


def test_closed_objects_do_not_make_the_branches_of_one_of_disjoint():
    branches = [{"type": "object", "properties": {key: {"const": "\x1b"}}, "required": [key]} for key in "ab"]
    with pytest.raises(GrammarError, match="oneOf"):
        create_json_grammar({"oneOf": branches})


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("(?s)^..$", ["\na", "a\n"]),
        ("^(?s:.).$", ["\na"]),
        ("(?is)^(?-s:(.)).$", ["a\n"]),
        ("^((?s).).$", ["\na"]),
        (r"^[(?s)]?\(?s?..$", []),
    ],
)
def test_dot_matches_a_newline_in_the_scope_of_the_flag_s(tiny_model, pattern, expected):
    grammar = create_json_grammar({"type": "string", "pattern": pattern})
    assert [text for text in ("\na", "a\n") if is_accepted(tiny_model, grammar, json.dumps(text))] == expected


@pytest.mark.parametrize(
    ("pattern", "valid_characters"),
    [
        (r"[+-\s]", "+- "),
        (r"[^+-\S]", " "),
        (r"[+-\d]", "+-1"),
        (r"[^+-\W]", "1d"),
        (r"[\s-1]", "-1 "),
        (r"[+\-\s]", "+- "),
        (r"[+-1\s]", "+-1 "),
        ("[:digit:]", ":d"),
        ("[]1]", "1]"),
    ],
)
def test_narrowing_keeps_the_characters_of_a_class(tiny_model, pattern, valid_characters):
    grammar = create_json_grammar({"type": "string", "pattern": f"^{pattern}$"})
    values = [value for value in "+-1:d] " if is_accepted(tiny_model, grammar, json.dumps(value))]
    assert "".join(values) == valid_characters


@pytest.mark.parametrize("pattern", ["[^]{2}[a-c]", "[][a]", "[^]*", "a|[]"])
def test_class_that_is_empty_only_in_ecma_262_is_refused(pattern):
    problems = []
    assert narrow_schema({"pattern": pattern}, problems) == {}
    assert "[] or [^]" in problems[0]


@pytest.mark.parametrize(
    ("keywords", "expected"),
    [
        ({"prefixItems": [{"const": 1}], "additionalItems": False}, ["[1]", "[1, 2]", "[1, 3]"]),
        ({"prefixItems": [{"const": 1}], "items": {"const": 3}, "additionalItems": {}}, ["[1]", "[1, 3]"]),
        ({"items": [{"const": 1}], "additionalItems": {"const": 2}}, ["[1]", "[1, 2]"]),
    ],
)
def test_additional_items_does_not_disable_prefix_items(tiny_model, keywords, expected):
    grammar = create_json_grammar({"type": "array"} | keywords)
    texts = ("[1]", "[2]", "[3]", "[1, 2]", "[1, 3]")
    assert [text for text in texts if is_accepted(tiny_model, grammar, text)] == expected


EARLIER_DRAFTS = [
    *(f"http://json-schema.org/draft-0{number}/schema#" for number in (4, 6, 7)),
    "https://json-schema.org/draft/2019-09/schema",
]


@pytest.mark.parametrize("draft", EARLIER_DRAFTS)
@pytest.mark.parametrize(
    ("keywords", "invalid_text"),
    [
        ({"const": 1}, "2"),
        ({"prefixItems": [{"enum": [1]}]}, "[2]"),
        ({"contains": {"enum": [1]}}, "[2]"),
        ({"propertyNames": {"enum": ["b"]}}, '{"a": 1}'),
        ({"if": {}, "then": {"enum": [1]}}, "2"),
        ({"dependentRequired": {"a": ["b"]}}, '{"a": 1}'),
        ({"dependentSchemas": {"a": False}}, '{"a": 1}'),
        ({"unevaluatedProperties": False}, '{"a": 1}'),
        ({"unevaluatedItems": False}, "[2]"),
        ({"type": "array", "items": {"$recursiveRef": "#"}}, "[2]"),
        ({"type": "array", "items": {"$dynamicRef": "#"}}, "[2]"),
    ],
)
def test_declared_draft_disables_no_keyword(tiny_model, draft, keywords, invalid_text):
    # llguidance reads the target of a reference in the draft of its source.
    reference = {"$defs": {"a": keywords}, "allOf": [{"$schema": draft, "$ref": "#/$defs/a"}]}
    for schema in ({"$schema": draft} | keywords, reference):
        try:
            assert not is_accepted(tiny_model, create_json_grammar(schema), invalid_text)
        except GrammarError as error:
            assert "cannot be enforced" in str(error)


@pytest.mark.parametrize("draft", EARLIER_DRAFTS)
def test_earlier_draft_keeps_its_tuples_and_const(tiny_model, draft):
    item = {"properties": {"if": {"const": {"a": 1}}}}
    grammar = create_json_grammar({"$schema": draft, "items": [item], "additionalItems": False})
    texts = ('[{"if": {"a": 1}}]', '[{"if": 2}]', "[{}, 1]")
    assert [is_accepted(tiny_model, grammar, text) for text in texts] == [True, False, False]


@pytest.mark.parametrize(
    "keywords", [{"items": [{}]}, {"$schema": EARLIER_DRAFTS[2], "items": False}], ids=["list", "draft"]
)
def test_disabled_prefix_items_is_refused_or_omitted(tiny_model, keywords):
    schema = {"type": "array", "prefixItems": [{"const": 1}]} | keywords
    with pytest.raises(GrammarError, match="prefixItems"):
        create_json_grammar(schema)
    grammar = create_call_grammar(tiny_model.tokenizer, CallFormat(("<tool_call>",)), {"f": (schema, False)})
    assert accepts_pieces(tiny_model, grammar, ["<tool_call>", '[{"name": "f", "arguments": [1]}]'])


@pytest.mark.parametrize(("bound", "expected"), [("Minimum", "3"), ("Maximum", "1")])
def test_boolean_exclusive_bound_applies_across_other_keywords(tiny_model, bound, expected):
    grammar = create_json_grammar({bound.lower(): 2, "enum": [1, 2, 3], f"exclusive{bound}": True})
    assert [text for text in "123" if is_accepted(tiny_model, grammar, text)] == [expected]


@pytest.mark.parametrize(
    ("schema", "valid_text", "invalid_text"),
    [
        ({"required": ["a"], "minProperties": 2}, '{"a": 1, "b": 1}', r'{"a": 1, "\u0061": 1}'),
        (
            {
                "properties": {"\n": {"const": 1}},
                "patternProperties": {"": {}},
                "additionalProperties": False,
            },
            r'{"\n": 1, "b": 2}',
            r'{"\u000a": 2}',
        ),
    ],
    ids=["required", "pattern"],
)
def test_escape_does_not_disguise_a_named_key(tiny_model, schema, valid_text, invalid_text):
    grammar = create_json_grammar(schema)
    assert [is_accepted(tiny_model, grammar, text) for text in (valid_text, invalid_text)] == [True, False]


def test_key_pattern_beside_a_named_key_and_a_control_character_is_refused():
    """The escape of the named key in upper case would match the pattern."""
    schema = {"properties": {"\x1f": {"const": True}}, "patternProperties": {"^.$": {"type": "boolean"}}}
    with pytest.raises(GrammarError, match="patternProperties beside named keys"):
        create_json_grammar(schema | {"additionalProperties": False})


def test_closed_object_keeps_a_key_that_only_required_names(tiny_model):
    grammar = create_json_grammar(
        {"required": ["a"], "minProperties": 1, "additionalProperties": {"enum": ["\x1f", 1]}}
    )
    texts = ('{"a": 1}', '{"a": 2}', r'{"a": 1, "\u0061": 1}')
    assert [is_accepted(tiny_model, grammar, text) for text in texts] == [True, False, False]


@pytest.mark.parametrize(
    ("keywords", "reason"),
    [
        *(({"pattern": item}, "POSIX class") for item in ("[[:digit:]]", "[+-[:^alpha:]]", "[][:digit:]]")),
        *(({key: 2}, "draft 3") for key in ("divisibleBy", "disallow", "extends")),
    ],
)
def test_keyword_that_validators_read_differently_is_refused(keywords, reason):
    with pytest.raises(GrammarError, match=reason):
        create_json_grammar(
            {"$schema": "http://json-schema.org/draft-03/schema#", "properties": {"a": keywords}}
        )


@pytest.mark.parametrize("pattern", [r"^[^\p{L}]$", r"^\P{L}$"])
def test_unicode_property_allows_no_code_point_that_a_later_version_can_assign(tiny_model, pattern):
    grammar = create_json_grammar({"type": "string", "pattern": pattern})
    assert [text for text in "a1€\U0003d000" if is_accepted(tiny_model, grammar, f'"{text}"')] == ["1", "€"]


def test_no_comma_follows_the_last_key_that_a_pattern_matches(tiny_model):
    schema = {"properties": {"a": {}}, "patternProperties": {"^a$": {}}, "additionalProperties": False}
    grammar = create_json_grammar(schema)
    assert is_accepted(tiny_model, grammar, '{"a": "b"}')
    assert not is_accepted(tiny_model, grammar, '{"a": "b", "a": "b"}')
