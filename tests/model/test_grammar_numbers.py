"""A grammar keeps each number that its schema allows, and allows no other."""

import json
import operator
from decimal import Decimal
from fractions import Fraction
from random import Random

import numpy as np
import pytest

from orbitmesh.model.grammar.grammar import GrammarError, create_json_grammar
from orbitmesh.model.grammar.grammar_process import check_grammar
from orbitmesh.model.sampling import Sampler
from orbitmesh.model.sampling_options import SamplingOptions
from tests.model.test_grammar import create_matcher

COMPARISONS = {
    "minimum": operator.ge,
    "exclusiveMinimum": operator.gt,
    "maximum": operator.le,
    "exclusiveMaximum": operator.lt,
}
STEPS = [1, 2, 3, 7, 10, 250, 86_400, 0.5, 0.25, 0.1, 0.01, 0.05, 0.07, 0.003, 0.0003, 1.5, 1e-6]
CONTAINERS = [
    (lambda schema: schema, "", ""),
    (lambda schema: {"type": "array", "items": schema, "minItems": 1, "maxItems": 1}, "[", "]"),
    (lambda schema: {"anyOf": [{"type": "null"}, schema]}, "", ""),
    (lambda schema: {"$ref": "#/$defs/a", "$defs": {"a": schema | {"x-unit": "m"}}}, "", ""),
    (lambda schema: {"allOf": [{key: value} for key, value in schema.items()]}, "", ""),
    (lambda schema: {"type": "object", "additionalProperties": schema}, '{"a":', "}"),
    (lambda schema: {"type": "object", "properties": {"a": schema}, "required": ["a"]}, '{"a":', "}"),
]


def draw_number(random):
    exponent = random.choice([0, 0, 0, -1, -1, -2, -2, -3, 1, 2, -9, 9])
    digits = random.choice([0, 1, 5, 9, 10, 99, random.randrange(100), random.randrange(10_000)])
    number = Decimal(random.choice([1, 1, -1]) * digits).scaleb(exponent)
    return int(number) if exponent >= 0 else float(number)


def draw_schema(random):
    schema = {"type": random.choice(["number", "number", "integer"])}
    low, high = sorted(draw_number(random) for _ in range(2))
    for keywords, bound in [(["minimum", "exclusiveMinimum"], low), (["maximum", "exclusiveMaximum"], high)]:
        if random.random() < 0.7:
            schema[random.choice(keywords)] = bound
    if random.random() < 0.4:
        schema["multipleOf"] = random.choice(STEPS)
    if random.random() < 0.15:
        schema["enum"] = [low, high, *(draw_number(random) for _ in range(6))]
    elif random.random() < 0.05:
        schema["const"] = low
    return schema


def is_valid(schema, text):
    """Bounds hold both for the exact value and for the float64 that most parsers make of it."""
    value, exact = Fraction(text), json.loads(json.dumps(schema), parse_float=Fraction)
    return (
        all(
            compare(value, exact[key]) and compare(json.loads(text), schema[key])
            for key, compare in COMPARISONS.items()
            if key in schema
        )
        and (schema["type"] == "number" or value.denominator == 1)
        and ("multipleOf" not in schema or value % exact["multipleOf"] == 0)
        and value in exact.get("enum", [value])
        and value == exact.get("const", value)
    )


def list_candidates(schema, random):
    """Return values at and near each number of schema."""
    numbers = [0, draw_number(random), *schema.get("enum", ())]
    numbers += [schema[key] for key in [*COMPARISONS, "const"] if key in schema]
    step = Decimal(str(schema.get("multipleOf", 1)))
    return [
        (value + 0).normalize()
        for number in map(Decimal, map(str, numbers))
        for offset in (-1, 0, 1)
        for value in (number + offset * Decimal("0.001"), (number // step + offset) * step)
    ]


def list_spellings(schema, value):
    plain = f"{value:f}"
    literals = schema.get("enum", [schema["const"]] if "const" in schema else [])
    has_fractions = any(isinstance(item, float) for item in literals)
    if (schema["type"] == "integer" or (literals and not has_fractions)) and "." not in plain:
        return [plain]
    spellings = [plain, *(plain + "." * ("." not in plain) + "0" * count for count in (1, 3))]
    if len(value.as_tuple().digits) <= (3 if "multipleOf" in schema else 7):
        spellings += [f"{value:e}", f"{value:E}".replace("+", ""), f"{float(value):e}"]
    return spellings


class Writer:
    """Writes one character per token."""

    def __init__(self, checkpoint, schema):
        self.tokenizer, self.grammar = checkpoint.tokenizer, create_json_grammar(schema)
        self.matcher = create_matcher(checkpoint, self.grammar)
        self.eos_id = min(checkpoint.tokenizer.eos_token_ids)

    def encode_text(self, text):
        return [self.tokenizer.encode_text(character, False)[0] for character in text]

    def accepts_text(self, text):
        token_ids = [*self.encode_text(text), self.eos_id]
        return all(self.matcher.compute_mask(token_ids[:index])[item] for index, item in enumerate(token_ids))

    def draw_text(self, prefix, random):
        """A state without an allowed token would raise GrammarError."""
        text, id_by_character = "", {item: self.encode_text(item)[0] for item in "0123456789.eE+-"}
        while len(text) < 24:
            mask = self.matcher.compute_mask(self.encode_text(prefix + text))
            if not (allowed := [key for key, token_id in id_by_character.items() if mask[token_id]]):
                break
            text += random.choice([*allowed, allowed[0], allowed[-1]])
        return text


@pytest.mark.parametrize("seed", range(4))
def test_each_valid_number_can_be_written_and_each_reply_is_valid(tiny_model, seed):
    random, valid_count, reply_count = Random(seed), 0, 0
    for _ in range(20):
        schema, (wrap_schema, prefix, suffix) = draw_schema(random), random.choice(CONTAINERS)
        texts = {text for value in list_candidates(schema, random) for text in list_spellings(schema, value)}
        try:
            writer = Writer(tiny_model, wrap_schema(schema))
        except GrammarError:
            assert not any(is_valid(schema, text) for text in texts), schema
            continue
        for text in sorted(texts):
            assert writer.accepts_text(prefix + text + suffix) == is_valid(schema, text), (schema, text)
            valid_count += is_valid(schema, text)
        for _ in range(5 * any(is_valid(schema, text) for text in texts)):
            text = writer.draw_text(prefix, random)
            for part in (text[:end] for end in range(1, len(text) + 1)):
                if writer.accepts_text(prefix + part + suffix) and len(part.lower().partition("e")[2]) < 5:
                    assert is_valid(schema, part), (schema, part)
                    reply_count += 1
    assert valid_count > 100 and reply_count > 100


@pytest.mark.parametrize(
    ("schema", "valid_texts", "invalid_texts"),
    [
        ({"exclusiveMinimum": 0, "exclusiveMaximum": 1}, "5e-324 0.50", "1e-400 0.99999999999999999"),
        ({"minimum": -90, "maximum": 90}, "-0.50 -0 -0.0 90.00 1.25e1", "90.01 9.1e1 -0.91e2"),
        ({"minimum": 1e-300, "maximum": 3.4e38}, "1e-300 6.02e23 25e6 0.5e1", "9e-301 3.5e38"),
        ({"type": "integer", "maximum": 2**64 - 1}, f"{2**64 - 1} 1e6 -25E+3", f"{2**64} 2e19 1e-1"),
        ({"type": "integer", "exclusiveMinimum": 2**53}, f"{2**53 + 1}", f"{2**53}"),
        ({"type": "integer", "$schema": "http://json-schema.org/draft-04/schema#"}, "1000", "1e3 1.0"),
        ({"type": ["number", "string"], "minimum": 1, "maxLength": 1}, '1.50 "a"', '0.50 "ab" null'),
        ({"enum": [0.1, 0.105, "a", True]}, '0.10 1e-1 "a" true', "0.11 1 false"),
        ({"allOf": [{"multipleOf": 0.4}, {"multipleOf": 0.6}]}, "1.20 6", "0.4 0.6"),
        ({"minimum": 4096, "maximum": 2**32, "multipleOf": 4096}, f"4096 8192.0 {2**32}", "0 4097 8192.5"),
        ({"minimum": 1 - 2**31, "maximum": 2**31, "multipleOf": 8192}, f"-8192 {2**31}", f"4096 {-(2**31)}"),
        ({"oneOf": [{"type": "null"}, {"type": "number", "exclusiveMaximum": 1}]}, "null 0.10", "1"),
    ],
)
def test_extreme_bounds_and_combined_keywords_are_exact(tiny_model, schema, valid_texts, invalid_texts):
    writer = Writer(tiny_model, schema)
    assert list(filter(writer.accepts_text, f"{valid_texts} {invalid_texts}".split())) == valid_texts.split()


def write_reply(checkpoint, schema, text):
    """The model's first choice is the next character of text, and its second choice is the digit 1."""
    writer, vocabulary_size = Writer(checkpoint, schema), checkpoint.config.shape.vocabulary_size
    sampler = Sampler(checkpoint.config, checkpoint.tokenizer, SamplingOptions(grammar=writer.grammar), 0)
    token_ids = []
    for preferred_id in writer.encode_text(text):
        logits = np.zeros(vocabulary_size, np.float32)
        logits[[*writer.encode_text("],1"), preferred_id]] = [2, 1, 3, 4]
        if not writer.matcher.is_complete(token_ids):
            token_ids.append(sampler.choose_token(logits, np.array(token_ids, np.int32)).token_id)
    return checkpoint.tokenizer.decode_tokens(token_ids)


@pytest.mark.parametrize(
    ("schema", "text", "expected"),
    [
        ({"type": "array", "items": {"type": "integer"}}, "[5.0]", "[5]"),
        ({"type": "array", "items": {"enum": [5, 51]}}, "[5.0]", "[5]"),
        ({"type": "array", "items": {"type": "number"}, "minItems": 2}, "[0.5]", "[0.5,"),
    ],
)
def test_forbidden_token_ends_a_valid_number(tiny_model, schema, text, expected):
    assert write_reply(tiny_model, schema, text) == expected


@pytest.mark.xfail(strict=True, reason="An integer has no point, so it ends before this one's exponent.")
def test_integer_with_a_fractional_mantissa_keeps_its_value(tiny_model):
    schema = {"type": "array", "items": {"type": "integer"}}
    assert json.loads(write_reply(tiny_model, schema, "[2.5e6]")) == [2_500_000]


@pytest.mark.xfail(strict=True, raises=GrammarError, reason="The first digit's mask exceeds MAX_STEP_FUEL.")
def test_large_step_within_bounds_can_be_written(tiny_model):
    schema = {"type": "integer", "minimum": 1, "maximum": 2**31 - 1, "multipleOf": 2**16}
    assert Writer(tiny_model, schema).accepts_text(str(12 * 2**16))


def test_many_different_ranges_compile_within_the_limit(tiny_model):
    properties = {f"k{index}": {"minimum": -index - 0.5, "maximum": 7 * index} for index in range(100)}
    grammar = create_json_grammar({"type": "object", "properties": properties})
    check_grammar(tiny_model.tokenizer, tiny_model.config.shape.vocabulary_size, grammar)
