import json
from random import Random

import numpy as np
import pytest

from orbitmesh.model.call_formats import CALL_FORMATS, CallFormat
from orbitmesh.model.grammar import (
    GrammarError,
    GrammarMatcher,
    create_call_grammar,
    create_json_grammar,
)
from orbitmesh.model.grammar_process import check_grammar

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
    matcher = create_matcher(checkpoint, grammar)
    token_ids = [*checkpoint.tokenizer.encode_text(text, False), *checkpoint.config.eos_token_ids]
    return all(matcher.compute_mask(token_ids[:index])[token_id] for index, token_id in enumerate(token_ids))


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
        ({"patternProperties": {f"^a{index}_.*$": {} for index in range(1500)}}, "s to compile"),
        ({"type": "integer", "multipleOf": 2**30}, "s to compile"),
        ({"type": "text"}, "cannot be enforced"),
    ],
)
def test_a_schema_that_cannot_be_enforced_is_refused(tiny_model, schema, reason):
    with pytest.raises(GrammarError, match=reason):
        check_grammar(
            tiny_model.tokenizer, tiny_model.config.shape.vocabulary_size, create_json_grammar(schema)
        )
