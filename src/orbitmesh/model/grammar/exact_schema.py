"""Narrows or refuses the JSON schema keywords that llguidance accepts, but enforces only approximately."""

import math
import re
import reprlib
from collections.abc import Callable
from decimal import Decimal
from typing import Any, Literal
from urllib.parse import unquote

from orbitmesh.model.grammar.probes import can_compile_pattern

MAX_EXACT_INTEGER = 2**53
"""llguidance converts a schema's numbers to float64."""
MAX_EXACT_POWER_OF_TEN = 22
MAX_INNER_BOUND = 2**63 - 2**12
"""llguidance saturates the bounds of an integer to int64, and _narrow_bound needs a margin."""

AliasGuard = Literal["none", "short_escapes", "closed_objects"]
r"""How a listed key is kept from evading its schema: llguidance takes "\u0061" for an unlisted one."""

SCHEMA_MAP_KEYWORDS = frozenset({"properties", "patternProperties", "$defs", "definitions"})
INWARD_DIRECTION_BY_BOUND = {"minimum": 1, "exclusiveMinimum": 1, "maximum": -1, "exclusiveMaximum": -1}
_BOUND_BY_EXCLUSIVE_FLAG = {"exclusiveMinimum": "minimum", "exclusiveMaximum": "maximum"}

_LATEST_DRAFT = 2020
_DRAFT_URI = re.compile(r"json-schema\.org/draft[-/](\d{2,4})")
_FIRST_DRAFT_BY_KEYWORD = {
    **dict.fromkeys(("contains", "propertyNames"), 6),
    "if": 7,
    **dict.fromkeys(("dependentRequired", "dependentSchemas", "$recursiveRef"), 2019),
    **dict.fromkeys(("unevaluatedItems", "unevaluatedProperties"), 2019),
    **dict.fromkeys(("prefixItems", "$dynamicRef"), 2020),
}
"""llguidance ignores these keywords without an error if $schema names an earlier draft."""
_DRAFT_3_KEYWORDS = ("divisibleBy", "disallow", "extends")
"""Later drafts, and llguidance, take these for annotations."""

_POSIX_CLASS = re.compile(r"\[:\^?\w+:\]")
"""ECMA-262 and Python read its characters literally, and Rust and Go as a class."""
_CLASS_ITEM = re.compile(rf"\\.|{_POSIX_CLASS.pattern}|[^\]\\]", re.DOTALL)
# An unclosed class matches too, which keeps the time linear. llguidance then rejects it.
_CLASS_OR_ESCAPE = re.compile(
    rf"(\[\^?\]?(?:{_CLASS_ITEM.pattern})*\]?|\\[pP](?:\w|\{{[\w =:!^-]*\}}))"
    r"|(\\?\x00|\\x00|\\u0000|\\U0{8}|\\[xuU]\{0+\})|\\.|\.|\(\?<?[=!]|\(\?([a-zA-Z-]*)[:)]|[()]",
    re.DOTALL,
)
"""Group 1 is a character class, group 2 a NUL outside of one, and group 3 inline flags.

Escapes, dots, lookarounds and parentheses match too.
"""
_NESTED_CLASS = re.compile(r"\\[dDsSwW]")
"""The items of a class that llguidance's regex library gets in brackets."""
_CONTROL_CLASS = r"[\x00-\x07\v\x0e-\x1f\x7f]"
"""The characters that llguidance can write only as a Unicode escape."""
_UNASSIGNED_SUBTRACTION = r"--\p{Cn}"
"""A validator with a later Unicode version gives properties to code points that have none here."""
_PATTERN_ESCAPE = re.compile(r"\\(?:(?:x|u00|U0{6}|[xuU]\{0*(?=\w\w?\}))([0-9a-fA-F]{1,2})|.)")
"""Group 1 is the hexadecimal code of a character below 256."""
_LOOKAROUND_OR_BACKREFERENCE = re.compile(r"\(\?<?[=!]|\\[1-9bBk]")
_CLASS_BY_SHORTHAND = {r"\s": r"[\s\ufeff--\x85]", r"\S": r"[^\s\ufeff--\x85]"}
_DOT_CLASS = r"[^\n\r\u2028\u2029]"
"""These are the classes of ECMA-262, which is JSON Schema's dialect. llguidance has those of Rust."""

_MULTIPLE_OF_FOUR = "(0[48]|[2468][048]|[13579][26])"
_NONZERO_YEAR = "([1-9]...|0[1-9]..|00[1-9].|000[1-9])"
# 29 February requires a leap year.
_DATE_PATTERN = (
    f"({_NONZERO_YEAR}-(1....|0[^2]...|02-[01].|02-2[0-8])"
    f"|(..{_MULTIPLE_OF_FOUR}|{_MULTIPLE_OF_FOUR}00)-02-29)"
)
# A leap second is valid only at the end of certain days, so none is allowed.
_TIME_PATTERN = "..:..:[0-5]"
_EXTRA_SCHEMA_BY_FORMAT: dict[str, dict[str, Any]] = {
    "date": {"pattern": f"^{_DATE_PATTERN}"},
    "time": {"pattern": f"^{_TIME_PATTERN}"},
    "date-time": {"pattern": f"^{_DATE_PATTERN}.{_TIME_PATTERN}"},
    "hostname": {"maxLength": 253},
}


class UnsupportedSchemaError(Exception):
    """The rules for keys in any order cannot express the schema. The message says what to change."""


def narrow_schema(
    schema: Any, problems: list[str], guard: AliasGuard = "none", draft: int = _LATEST_DRAFT
) -> Any:
    """Return a schema that allows no invalid value, but for the keywords that it omits and adds to problems.

    Unknown keywords are visited too, because $ref can point into them.
    """
    if isinstance(schema, list):
        return [narrow_schema(item, problems, guard, draft) for item in schema]
    if not isinstance(schema, dict):
        return schema
    result: dict[str, Any] = {}
    schema = _convert_required_flags(_convert_exclusive_flags(schema))
    for key, value in schema.items():
        if problem := _find_problem(schema, key, guard, draft):
            problems.append(problem)
        elif key == "pattern" and isinstance(value, str):
            result[key] = _narrow_pattern(value, guard)
        elif key == "patternProperties" and isinstance(value, dict):
            result[key] = {
                _narrow_pattern(name, guard): narrow_schema(item, problems, guard, draft)
                for name, item in value.items()
            }
        elif key in SCHEMA_MAP_KEYWORDS and isinstance(value, dict):
            result[key] = {name: narrow_schema(item, problems, guard, draft) for name, item in value.items()}
        else:
            result[key] = value if key in ("const", "enum") else narrow_schema(value, problems, guard, draft)
    if guard == "closed_objects" and _has_listed_and_unlisted_keys(schema):
        _close_object(result)
    if "patternProperties" in schema and "patternProperties" not in result:
        result.pop("additionalProperties", None)  # It would apply to the keys of the omitted patterns.
    if "prefixItems" in schema and not isinstance(schema.get("items"), list):
        result.pop("additionalItems", None)  # It has no effect here, but makes llguidance ignore prefixItems.
        if "prefixItems" not in result:
            result.pop("items", None)  # It would apply to the items of the omitted prefix.
    if draft == 4 and "const" in result:
        result.setdefault("enum", [result["const"]])  # That draft has no const.
    extra_schema, schemas = _EXTRA_SCHEMA_BY_FORMAT.get(str(schema.get("format"))), result.get("allOf", [])
    if extra_schema and isinstance(schemas, list):
        result["allOf"] = [*schemas, extra_schema]
    return result


def map_schemas(convert_schema: Callable[[dict[str, Any]], dict[str, Any]], schema: Any) -> Any:
    """Convert schema, and each value in it that narrow_schema treats as a schema."""
    if isinstance(schema, list):
        return [map_schemas(convert_schema, item) for item in schema]
    if not isinstance(schema, dict):
        return schema
    result = dict(convert_schema(schema))
    for key, value in result.items():
        if key in SCHEMA_MAP_KEYWORDS and isinstance(value, dict):
            result[key] = {name: map_schemas(convert_schema, item) for name, item in value.items()}
        elif key not in ("const", "enum"):
            result[key] = map_schemas(convert_schema, value)
    return result


def narrow_bounds(schema: dict[str, Any]) -> dict[str, Any]:
    """For map_schemas, where llguidance and not NumberRules enforces the bounds."""
    return schema | {
        key: _narrow_bound(schema[key], direction)
        for key, direction in INWARD_DIRECTION_BY_BOUND.items()
        if isinstance(schema.get(key), int | float)
    }


def remove_unsupported_patterns(schema: dict[str, Any]) -> dict[str, Any]:
    """For map_schemas. llguidance's lenient mode does not cover the errors of a pattern."""
    pattern, key_patterns = schema.get("pattern"), schema.get("patternProperties")
    removed_keys = ["pattern"] if isinstance(pattern, str) and not can_compile_pattern(pattern) else []
    if isinstance(key_patterns, dict) and not all(map(can_compile_pattern, key_patterns)):
        removed_keys += ["patternProperties", "additionalProperties"]
    return {key: value for key, value in schema.items() if key not in removed_keys}


def _close_object(schema: dict[str, Any]) -> None:
    """Allow no unlisted key. Keys that only required names keep the schema of additionalProperties."""
    required, properties = schema.get("required"), schema.get("properties", {})
    if isinstance(required, list) and isinstance(properties, dict) and not schema.get("patternProperties"):
        value_schema = schema.get("additionalProperties", True)
        names = (name for name in map(str, required) if name not in properties)
        schema["properties"] = properties | dict.fromkeys(names, value_schema)
    schema["additionalProperties"] = False


def find_earliest_draft(schema: Any) -> int:
    """Return the number or year of the earliest draft in any $schema. llguidance carries it across a $ref."""
    if isinstance(schema, list):
        return min(map(find_earliest_draft, schema), default=_LATEST_DRAFT)
    if not isinstance(schema, dict):
        return _LATEST_DRAFT
    uri = schema.get("$schema")
    match = _DRAFT_URI.search(uri) if isinstance(uri, str) else None
    return min(int(match[1]) if match else _LATEST_DRAFT, find_earliest_draft(list(schema.values())))


def _convert_exclusive_flags(schema: dict[str, Any]) -> dict[str, Any]:
    """llguidance ignores draft 4's boolean flag if a keyword such as enum lies between it and its bound."""
    pairs = _BOUND_BY_EXCLUSIVE_FLAG.items()
    return schema | {
        flag: schema[bound] for flag, bound in pairs if schema.get(flag) is True and bound in schema
    }


def _convert_required_flags(schema: dict[str, Any]) -> dict[str, Any]:
    """Replace draft 3's boolean required, which a property's own schema has, with the object's list."""
    result = {key: value for key, value in schema.items() if key != "required" or not isinstance(value, bool)}
    properties, required = schema.get("properties"), result.get("required", [])
    if isinstance(properties, dict) and isinstance(required, list):
        names = [
            key for key, item in properties.items() if isinstance(item, dict) and item.get("required") is True
        ]
        if names:
            result["required"] = [*required, *(name for name in names if name not in required)]
    return result


def choose_alias_guard(schema: Any) -> AliasGuard:
    """Without Unicode escapes, llguidance silently omits the characters of _CONTROL_CLASS from a literal."""
    if not allows_key_aliases(schema):
        return "none"
    return "closed_objects" if _has_control_literal(schema) else "short_escapes"


def allows_key_aliases(schema: Any) -> bool:
    if isinstance(schema, list):
        return any(map(allows_key_aliases, schema))
    if not isinstance(schema, dict):
        return False
    return _has_listed_and_unlisted_keys(schema) or any(map(allows_key_aliases, schema.values()))


def _has_listed_and_unlisted_keys(schema: dict[str, Any]) -> bool:
    """A key pattern can match the alias of a named key."""
    has_named_keys, has_patterns = _has_named_keys(schema), bool(schema.get("patternProperties"))
    if schema.get("additionalProperties") is False:
        return has_named_keys and has_patterns
    return has_named_keys or has_patterns


def _has_named_keys(schema: dict[str, Any]) -> bool:
    """minProperties relies on the keys of required."""
    return bool(schema.get("properties") or (schema.get("required") and "minProperties" in schema))


def _has_control_literal(value: Any) -> bool:
    if isinstance(value, dict):
        key_patterns = value.get("patternProperties")
        patterns = [value.get("pattern"), *(key_patterns if isinstance(key_patterns, dict) else ())]
        literals = [_decode_literals(pattern) for pattern in patterns if isinstance(pattern, str)]
        value = [*value, *value.values(), *literals]
    if isinstance(value, list):
        return any(map(_has_control_literal, value))
    return isinstance(value, str) and re.search(_CONTROL_CLASS, value) is not None


def _decode_literals(pattern: str) -> str:
    """Remove the classes of pattern, and decode its escapes of control characters."""
    return _PATTERN_ESCAPE.sub(
        lambda match: chr(int(match[1], 16)) if match[1] else {r"\a": "\a", r"\v": "\v"}.get(match[0], ""),
        _CLASS_OR_ESCAPE.sub(lambda match: "" if match[1] else match[0], pattern),
    )


def _find_problem(schema: dict[str, Any], key: str, guard: AliasGuard, draft: int) -> str | None:
    value = schema[key]
    if draft < _FIRST_DRAFT_BY_KEYWORD.get(key, draft):
        return f"$schema names a draft that has no keyword {key}; remove one of them"
    if draft <= 3 and key in _DRAFT_3_KEYWORDS:
        return f"{key} has the form of draft 3, which is not implemented; use a later draft"
    if key == "prefixItems" and isinstance(schema.get("items"), list):
        return "prefixItems and a list in items both describe the first items; remove one of them"
    if key == "oneOf" and guard == "closed_objects":  # Closing can make overlapping branches appear disjoint.
        return "oneOf and a control character require additionalProperties: false in each object; add that"
    if key == "patternProperties" and value and guard == "closed_objects" and _has_named_keys(schema):
        return "patternProperties beside named keys cannot be enforced with a control character; remove one"
    if key in ("const", "enum") and (numbers := _list_inexact_numbers(value)):
        return f"the number {reprlib.repr(numbers[0])} in {key} would be rounded; use a string"
    if isinstance(value, int | float) and INWARD_DIRECTION_BY_BOUND.get(key, 0) * value > MAX_INNER_BOUND:
        return f"{key} is {reprlib.repr(value)}, which allows no number of 64 bits; use a string"
    if key in ("pattern", "patternProperties"):
        for pattern in value if isinstance(value, dict) else [value]:
            classes = [re.sub(r"\\.", "_", item) for item, *_ in _CLASS_OR_ESCAPE.findall(str(pattern))]
            if any(re.search("&&|--|~~", item) for item in classes):
                return f"{key} has {reprlib.repr(pattern)}, with the set operator &&, -- or ~~; escape it"
            if any(_has_empty_class(item) for item, *_ in _CLASS_OR_ESCAPE.findall(str(pattern))):
                return rf"{key} has {reprlib.repr(pattern)}, with [] or [^]; write \] or [\s\S]"
            if any(_POSIX_CLASS.search(item, 1) for item in classes):
                return f"{key} has {reprlib.repr(pattern)}, with a POSIX class; write a range such as 0-9"
            items = (match[0] for match in _CLASS_OR_ESCAPE.finditer(str(pattern)))
            if any(map(_LOOKAROUND_OR_BACKREFERENCE.fullmatch, items)):
                return f"{key} has {reprlib.repr(pattern)}, with a lookaround or a backreference; remove it"
    if key == "$ref" and isinstance(value, str) and not _is_narrowed_target(value):
        return f"$ref is {reprlib.repr(value)}, which names a keyword's value; move that schema to $defs"
    if key == "minProperties" and isinstance(value, int | float):
        # Only keys that the schema does not list can repeat, and llguidance counts each repetition.
        can_repeat_keys = schema.get("additionalProperties") is not False or "patternProperties" in schema
        required = schema.get("required")
        max_count = 1 + (len(set(map(str, required))) if isinstance(required, list) else 0)
        if can_repeat_keys and value > max_count:
            return (
                f"minProperties is {reprlib.repr(value)}, but a key could repeat; list more keys in required"
            )
    return None


def _has_empty_class(text: str) -> bool:
    """Return whether the class text starts with [] or [^] in ECMA-262, where Rust reads a literal bracket.

    A later ] without a [ before it is invalid in ECMA-262 with the flag u, so it proves Rust's meaning.
    """
    if not text.startswith(("[]", "[^]")):
        return False
    remainder = _CLASS_ITEM.sub(lambda item: item[0] * (item[0] == "["), text.partition("]")[2])
    return remainder != "]"


def _is_narrowed_target(reference: str) -> bool:
    """Return whether narrow_schema treats the value at the JSON pointer of reference as a schema."""
    is_in_map = False
    for segment in unquote(reference.partition("#")[2]).split("/"):
        if not is_in_map and segment in ("const", "enum"):
            return False
        is_in_map = not is_in_map and segment in SCHEMA_MAP_KEYWORDS
    return not is_in_map


def _list_inexact_numbers(value: Any) -> list[float]:
    if isinstance(value, dict | list):
        items = value.values() if isinstance(value, dict) else value
        return [number for item in items for number in _list_inexact_numbers(item)]
    if isinstance(value, float):
        # The JSON parser multiplies or divides the digits by a power of ten, each as a float64.
        _, digits, exponent = Decimal(repr(value)).as_tuple()
        is_exact = (
            int("".join(map(str, digits))) <= MAX_EXACT_INTEGER
            and abs(value) < 2**63
            and abs(int(exponent)) <= MAX_EXACT_POWER_OF_TEN
        )
    else:
        is_exact = not isinstance(value, int) or (abs(value) < 2**63 and float(value) == value)
    return [] if is_exact else [value]


def _narrow_pattern(pattern: str, guard: AliasGuard) -> str:
    """Exclude NUL from each class. llguidance adds the quote and the backslash to one with all controls.

    It also merges alternatives into classes, so a pattern with alternatives loses its literal NULs too.
    """
    has_alternatives = "|" in pattern
    excluded = _CONTROL_CLASS if guard == "short_escapes" else r"\x00"  # A class of one becomes a literal.
    dot_classes = [_DOT_CLASS]
    """The meaning of a dot in each open group."""

    def narrow_item(match: re.Match[str]) -> str:
        if match[1]:
            text = _convert_class(match[1]) if match[1].startswith("[") else match[1]
            has_property = not {r"\p", r"\P"}.isdisjoint(_CLASS_ITEM.findall(text))
            return f"[{text}--{excluded}{_UNASSIGNED_SUBTRACTION * has_property}]"
        if match[2] and has_alternatives:
            return r"[^\s\S]"
        if match[0].startswith("(") and not match[0].endswith(")"):
            dot_classes.append(dot_classes[-1])
        elif match[0] == ")" and len(dot_classes) > 1:
            dot_classes.pop()
        if "s" in (flags := match[3] or ""):
            dot_classes[-1] = r"[^\x00]" if "s" in flags.partition("-")[0] else _DOT_CLASS
        return dot_classes[-1] if match[0] == "." else _CLASS_BY_SHORTHAND.get(match[0], match[0])

    return _CLASS_OR_ESCAPE.sub(narrow_item, pattern)


def _convert_class(text: str) -> str:
    """Spell the class text so that it keeps its meaning as a nested class in Rust's dialect."""
    replacements = _CLASS_BY_SHORTHAND | {"[": r"\["}  # A bracket would start another class.

    def convert_item(item: re.Match[str]) -> str:
        # A hyphen would make a range that ends at the nested class's bracket, and a colon a POSIX class.
        is_range = item[0] == "-" and _NESTED_CLASS.match(item.string, item.end())
        if is_range or (item[0], item.start()) == (":", 0):
            return "\\" + item[0]
        return replacements.get(item[0], item[0])

    return "[" + _CLASS_ITEM.sub(convert_item, text[1:])


def _narrow_bound(bound: float, direction: int) -> float:
    """Parsing and printing each round a large bound by up to one unit in the last place."""
    if abs(bound) > 2**63:  # llguidance allows no number beyond 64 bits there, or fails.
        bound = 2**63 if bound > 0 else -(2**63)
    if abs(bound) < MAX_EXACT_INTEGER:
        return bound
    return int(bound) + direction * 2 * int(math.ulp(bound))
