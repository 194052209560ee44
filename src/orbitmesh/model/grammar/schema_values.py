"""The types and the literal values that all of several schemas allow."""

import json
from collections.abc import Sequence
from typing import Any

_TYPE_BY_CLASS: dict[type, str] = {
    type(None): "null",
    bool: "boolean",
    int: "integer",
    float: "number",
    str: "string",
    list: "array",
    dict: "object",
}
TYPES = list(_TYPE_BY_CLASS.values())


def intersect_literals(schemas: list[dict[str, Any]]) -> list[Any] | None:
    """Return the values that every const and enum of schemas has, or None if they have neither keyword."""
    lists = [[schema["const"]] for schema in schemas if "const" in schema]
    lists += [schema["enum"] for schema in schemas if isinstance(schema.get("enum"), list)]
    if not lists:
        return None
    common_texts = set.intersection(*(set(map(_encode_literal, values)) for values in lists))
    return [value for value in lists[0] if _encode_literal(value) in common_texts]


def may_have_value(schemas: list[dict[str, Any]]) -> bool:
    """Return False if the keywords type, const and enum of schemas contradict each other."""
    types, literals = intersect_types(schemas), intersect_literals(schemas)
    if literals is None:
        return bool(types)
    return any(_TYPE_BY_CLASS[type(json.loads(_encode_literal(value)))] in types for value in literals)


def intersect_types(schemas: list[dict[str, Any]]) -> list[str]:
    return [name for name in TYPES if all(_allows_type(schema, name) for schema in schemas)]


def list_types(schema: dict[str, Any]) -> Sequence[Any]:
    types = schema.get("type", TYPES)
    return types if isinstance(types, list) else [types]


def _allows_type(schema: dict[str, Any], name: str) -> bool:
    return name in list_types(schema) or (name == "integer" and "number" in list_types(schema))


def _encode_literal(value: Any) -> str:
    return json.dumps(json.loads(json.dumps(value), parse_float=_parse_number), sort_keys=True)


def _parse_number(text: str) -> float:
    """JSON Schema does not distinguish 1.0 from 1."""
    number = float(text)
    return int(number) if number.is_integer() else number
