r"""Lark terminals for strings, with the escapes that llguidance's %json lacks: \/, and \u in a literal."""

import json
from collections.abc import Sequence
from typing import Any

CHARACTER_RULE = (
    r'CHARACTER: /[^"\\\x00-\x1f\x7f]|\\(["\\\/bfnrt]|u([0-9a-cA-CefEF][0-9a-fA-F]|[dD][0-7])[0-9a-fA-F]{2}'
    r"|u[dD][89abAB][0-9a-fA-F]{2}\\u[dD][c-fC-F][0-9a-fA-F]{2})/"
)
"""A surrogate occurs only in a pair, which counts as one character."""
MAX_REPETITION_COUNT = 2**31 - 2
"""Lark's counts are int32, whose maximum means no bound. No reply has that many characters."""


def render_free_string(schemas: Sequence[dict[str, Any]]) -> str | None:
    """Return the terminal for the strings of schemas, which is empty if there are none.

    Return None if more than a length restricts them.
    """
    min_lengths, max_lengths = (
        [schema[key] for schema in schemas if key in schema] for key in ("minLength", "maxLength")
    )
    if any(schema.keys() & {"pattern", "format", "const", "enum"} for schema in schemas) or not all(
        type(length) is int and 0 <= length <= MAX_REPETITION_COUNT for length in min_lengths + max_lengths
    ):
        return None
    min_length, max_length = max(min_lengths, default=0), min(max_lengths, default=None)
    if max_length is not None and min_length > max_length:
        return ""
    characters = "" if max_length == 0 else f"CHARACTER{{{min_length},{max_length or ''}}}"
    return rf'"\"" {characters} "\""'


def render_escaped_literals(values: Sequence[Any]) -> str:
    """Return the terminal for the escapes that Python and PHP write in values. It is empty without any."""
    spellings = [
        spelling
        for text in values
        if isinstance(text, str)
        for encoded in (json.dumps(text), json.dumps(text, ensure_ascii=False))
        for spelling in (encoded, encoded.replace("/", r"\/"))
        if spelling != json.dumps(text, ensure_ascii=False)
    ]
    return " | ".join(map(json.dumps, dict.fromkeys(spellings)))
