"""Matches the keys of an object against the narrowed patterns of patternProperties."""

import re
import reprlib
from collections.abc import Sequence

from llguidance import regex_to_lark
from pydantic_core import SchemaError, SchemaValidator, core_schema

from orbitmesh.model.grammar.exact_schema import UnsupportedSchemaError

_ASCII_SHORTHANDS = "dw"
"""As in llguidance's %json."""
_UNESCAPED_TEXT = r'/[^"\\\x00-\x1f\x7f]*/'


def compile_key_pattern(pattern: str) -> SchemaValidator:
    """pydantic has Rust's regex library, so it shares llguidance's dialect and matches in linear time."""
    try:
        return SchemaValidator(core_schema.str_schema(pattern=regex_to_lark(pattern, _ASCII_SHORTHANDS)))
    except SchemaError:
        raise UnsupportedSchemaError(
            f"patternProperties has {reprlib.repr(pattern)}, which is invalid or too large; change it"
        ) from None


def render_key_terminal(included_patterns: Sequence[str], excluded_patterns: Sequence[str]) -> str:
    """Match the quoted keys that have no escape, since only their text equals their value."""
    terms = [
        _UNESCAPED_TEXT,
        *map(_render_search, included_patterns),
        *(f"~({_render_search(pattern)})" for pattern in excluded_patterns),
    ]
    return rf'("\"" ({" & ".join(terms)}) "\"")'


def _render_search(pattern: str) -> str:
    """A Lark regex has no anchors and matches a whole text, whereas pattern matches any part of a key."""
    operators, depth, bar_indexes = _mask_classes_and_escapes(pattern), 0, []
    for index, character in enumerate(operators):
        depth += (character == "(") - (character == ")")
        if character == "|" and depth == 0:
            bar_indexes.append(index)
    alternatives = []
    for start, end in zip([0, *(index + 1 for index in bar_indexes)], [*bar_indexes, None], strict=True):
        has_start, has_end = operators[start:end].startswith("^"), operators[start:end].endswith("$")
        body = slice(int(has_start), -1 if has_end else None)
        if re.search(r"[$^]|\\[Az]|\(\?[a-zA-Z-]+\)", operators[start:end][body]):
            raise UnsupportedSchemaError(
                f"patternProperties has {reprlib.repr(pattern)}, with an inner anchor or a flag outside a "
                "group; put ^ and $ at its ends, and write (?i:...)"
            )
        prefix, suffix = ("" if is_anchored else "(?s:.*)" for is_anchored in (has_start, has_end))
        alternatives.append(f"{prefix}(?:{pattern[start:end][body]}){suffix}")
    return f"/{regex_to_lark('|'.join(alternatives), _ASCII_SHORTHANDS)}/"


def _mask_classes_and_escapes(pattern: str) -> str:
    r"""Replace each character of a class or an escape with _. The anchors \A and \z stay."""
    pattern = re.sub(r"(?s)\\.", lambda match: match[0] if match[0][1] in "Az" else "__", pattern)
    characters, depth, class_index = [], 0, 0
    for index, character in enumerate(pattern):
        if character == "[":
            depth, class_index = depth + 1, index
        characters.append("_" if depth else character)
        if character == "]" and depth and pattern[class_index:index] not in ("[", "[^"):
            depth -= 1
    return "".join(characters)
