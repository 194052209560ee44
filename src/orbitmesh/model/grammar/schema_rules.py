"""Lark rules for JSON schemas, with the keys of an object in any order.

llguidance's %json allows only the schema's order. A model that writes a key late then loses it, or gets an
unlisted key with a similar spelling. So objects, and the arrays, unions and references that lead to them, are
rules here. A rule's parameter has a bit for each key that has been written. Every other value is a %json.
"""

import json
import re
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple
from urllib.parse import unquote

from orbitmesh.model.grammar.exact_schema import allows_key_aliases

PARAMETER_BIT_COUNT = 64
MAX_VISITED_BYTES = 2**20
"""Of the subschemas in one grammar. Unions within an intersection multiply them."""

# Unbounded whitespace lets a model fill max_tokens with it.
_WHITESPACE_PATTERN = r"\x20|\n[\x20\t]{0,20}"
_SHORT_ESCAPES = 'nrbtf\\"'
"""With only these, each character has one spelling, and the other control characters have none."""
_HEADER_RULES = [
    # llguidance can continue several alternatives at once only if they ignore the same text.
    '%llguidance {"ignore_once": true}',
    f"%ignore /{_WHITESPACE_PATTERN}/",
    r'KEY: /"([^"\\\x00-\x1f\x7f]|\\["\\bfnrt])*"/',
]

_TYPE_BY_CLASS: dict[type, str] = {
    type(None): "null",
    bool: "boolean",
    int: "integer",
    float: "number",
    str: "string",
    list: "array",
    dict: "object",
}
_TYPES = list(_TYPE_BY_CLASS.values())
_UNION_KEYWORDS = ("anyOf", "oneOf")
_CONTAINER_TYPE_BY_KEYWORD: dict[str, type | tuple[type, ...]] = {
    "type": (str, list),
    "properties": dict,
    "required": list,
    "additionalProperties": (dict, bool),
    "items": dict,
    "minItems": int,
    "maxItems": int,
}
"""The keywords that the rules enforce, and the Python types of their values."""
_UNEXPANDED_KEYWORDS = frozenset(
    {"const", "enum", "patternProperties", "minProperties", "maxProperties", "prefixItems"}
)
"""The other keywords that llguidance enforces on an object or an array."""
_DOCUMENT_KEYWORDS = frozenset({"$defs", "definitions", "$schema", "$id", "id", "$anchor"})


class ValueSchema(NamedTuple):
    narrowed_schema: dict[str, Any]
    is_strict: bool
    """Whether a keyword that llguidance does not implement is an error."""
    needs_short_escapes: bool
    keeps_required_order: bool


class _UnsupportedSchemaError(Exception):
    """Only one %json can enforce the schema, or report what is wrong with it."""


class SchemaRules:
    """Collects the rules of a nested grammar, which ignores whitespace between its lexemes."""

    def __init__(self, allows_any_order: bool) -> None:
        self._allows_any_order = allows_any_order
        self._rules: list[str] = []
        self._name_by_leaf: dict[str, str] = {}
        self._visited_bytes = 0
        # The following describe the schema that add_schema is reading.
        self._value = ValueSchema({}, False, False, False)
        self._name_by_subschemas: dict[str, str] = {}
        self._has_nested_id = self._needs_validation = False

    def render_grammar(self, start: str) -> str:
        leaves = [f"{name}: %json {leaf}" for leaf, name in self._name_by_leaf.items()]
        return "\n".join(["%lark {", *_HEADER_RULES, f"start: {start}", *self._rules, *leaves, "}"])

    def add_schema(self, value: ValueSchema) -> str:
        """Return the expression that matches the schema's values."""
        schema, rule_count, leaves = value.narrowed_schema, len(self._rules), dict(self._name_by_leaf)
        self._value, self._name_by_subschemas, self._needs_validation = value, {}, False
        self._has_nested_id = bool(re.search(r'"\$?id":"', encode_json(list(schema.values()))))
        if self._allows_any_order:
            try:
                name = self._add_value([schema])
                # The second alternative adds no value. Its compilation raises the errors of other keywords.
                return f"({name} | {self._add_leaf(schema)})" if self._needs_validation else name
            except (_UnsupportedSchemaError, RecursionError):
                self._rules, self._name_by_leaf = self._rules[:rule_count], leaves
        return self._add_leaf(schema)

    def _add_leaf(self, schema: dict[str, Any]) -> str:
        options: dict[str, Any] = {"whitespace_pattern": _WHITESPACE_PATTERN}
        if not self._value.is_strict:
            options["lenient"] = True
        if self._value.needs_short_escapes and allows_key_aliases(schema):
            options["json_allowed_escapes"] = _SHORT_ESCAPES
        else:
            options["json_allow_general_unicode_escapes"] = True
        leaf = encode_json(schema | {"x-guidance": options})
        return self._name_by_leaf.setdefault(leaf, f"j{len(self._name_by_leaf)}")

    def _add_intersection_leaf(self, schemas: list[dict[str, Any]]) -> str:
        schema = {"allOf": schemas} if len(schemas) > 1 else next(iter(schemas), {})
        # Alone, it would lack the definitions. If it allows no value, it compiles only as an optional part.
        if '"$ref":"' in encode_json(schema) or not _may_have_value(schemas):
            raise _UnsupportedSchemaError
        return self._add_leaf(schema)

    def _add_value(self, subschemas: Sequence[Any]) -> str:
        """Return the name of the rule for the values that satisfy all subschemas."""
        part_by_text = {encode_json(part): part for item in subschemas for part in self._split_schema(item)}
        text, parts = "".join(part_by_text), list(part_by_text.values())
        self._count_bytes(len(text))
        if text in self._name_by_subschemas:
            return self._name_by_subschemas[text]
        union = next((part for part in parts if not part.keys().isdisjoint(_UNION_KEYWORDS)), None)
        may_list_keys = re.search(r'"(properties|\$ref)":', text)
        needs_rule = (may_list_keys or len(parts) > 1) if union else may_list_keys
        if not (needs_rule and (union or all(map(_is_expandable, parts)))):
            return self._add_intersection_leaf(parts)
        index = len(self._rules)
        name = self._name_by_subschemas[text] = f"v{index}"
        self._rules.append("")  # Reserves the name, to which a recursive schema refers.
        if union is None:
            alternatives = self._list_type_alternatives(name, parts)
            keywords = {keyword for part in parts for keyword in part} - _CONTAINER_TYPE_BY_KEYWORD.keys()
        else:
            ((keyword, options),) = union.items()
            other_parts = [part for part in parts if part is not union]
            alternatives = [self._add_value([*other_parts, option]) for option in options]
            keywords = {keyword} - {"anyOf"}
        if not alternatives:
            raise _UnsupportedSchemaError
        self._needs_validation |= self._value.is_strict and bool(keywords)
        self._rules[index] = f"{name}: {' | '.join(alternatives)}"
        return name

    def _count_bytes(self, byte_count: int) -> None:
        self._visited_bytes += byte_count
        if self._visited_bytes > MAX_VISITED_BYTES:
            raise _UnsupportedSchemaError

    def _split_schema(self, schema: Any) -> Iterator[dict[str, Any]]:
        """Yield schemas without allOf and $ref, whose intersection is schema. A union stands alone."""
        if schema is True:
            return
        if not isinstance(schema, dict):
            raise _UnsupportedSchemaError
        part = {key: value for key, value in schema.items() if key not in _DOCUMENT_KEYWORDS}
        self._count_bytes(len(encode_json(part)))
        lists = {key: part.pop(key) for key in ("allOf", *_UNION_KEYWORDS) if key in part}
        if not all(isinstance(value, list) for value in lists.values()):
            raise _UnsupportedSchemaError
        subschemas = lists.pop("allOf", [])
        if "$ref" in part:
            subschemas = [self._resolve_reference(part.pop("$ref")), *subschemas]
        if part:
            yield part
        for subschema in subschemas:
            yield from self._split_schema(subschema)
        yield from ({key: value} for key, value in lists.items())

    def _resolve_reference(self, reference: Any) -> Any:
        """Only a JSON pointer from the root is resolved. A nested $id can change its base."""
        if self._has_nested_id or not (isinstance(reference, str) and re.match("#(/|$)", reference)):
            raise _UnsupportedSchemaError
        target: Any = self._value.narrowed_schema
        try:
            for segment in unquote(reference).split("/")[1:]:
                key = segment.replace("~1", "/").replace("~0", "~")
                target = target[int(key) if isinstance(target, list) and key.isdigit() else key]
        except (LookupError, TypeError, ValueError):
            raise _UnsupportedSchemaError from None
        return target

    def _list_type_alternatives(self, name: str, parts: list[dict[str, Any]]) -> list[str]:
        types = _intersect_types(parts)
        alternatives = []
        if "object" in types:
            alternatives.append(self._render_object(name, parts))
        if "array" in types:
            alternatives.append(self._render_array(parts))
        if scalar_types := [item for item in types if item not in ("object", "array")]:
            scalar_parts = [
                {key: value for key, value in part.items() if key not in _CONTAINER_TYPE_BY_KEYWORD}
                for part in parts
            ]
            leaves = [{"type": scalar_types}, *filter(None, scalar_parts)]
            alternatives.append(self._add_intersection_leaf(leaves))
        return alternatives

    def _render_array(self, parts: list[dict[str, Any]]) -> str:
        min_count = max(part.get("minItems", 0) for part in parts)
        max_count = min((part["maxItems"] for part in parts if "maxItems" in part), default=None)
        if min_count < 0 or (max_count is not None and max_count < max(min_count, 1)):
            raise _UnsupportedSchemaError
        item = self._add_value([part.get("items", True) for part in parts])
        repetition = f"{{{max(min_count - 1, 0)},{'' if max_count is None else max_count - 1}}}"
        items = item if max_count == 1 else f'{item} ("," {item}){repetition}'
        return f'"[" ({items}){"" if min_count else "?"} "]"'

    def _render_object(self, name: str, parts: list[dict[str, Any]]) -> str:
        """Unlisted keys come after the required ones, so that a model cannot put those off forever."""
        required_keys = dict.fromkeys(key for part in parts for key in part.get("required", ()))
        keys = dict.fromkeys([*(key for part in parts for key in part.get("properties", ())), *required_keys])
        if len(required_keys) > PARAMETER_BIT_COUNT:
            return self._add_intersection_leaf([*parts, {"type": "object"}])
        literals = {key: json.dumps(json.dumps(key, ensure_ascii=False)) for key in keys}
        unlisted_schemas = [part.get("additionalProperties", True) for part in parts]
        members = []
        for key in sorted(keys, key=lambda key: key not in required_keys):
            schemas = [
                part.get("properties", {}).get(key, unlisted_schema)
                for part, unlisted_schema in zip(parts, unlisted_schemas, strict=True)
            ]
            if key in required_keys or False not in schemas:
                members.append(f'{literals[key]} ":" {self._add_value(schemas)}')
        members, repeatable_members = members[:PARAMETER_BIT_COUNT], members[PARAMETER_BIT_COUNT:]
        if False not in unlisted_schemas:
            exclusion = f" & ~({' | '.join(literals.values())})" if literals else ""
            self._rules.append(f"{name.upper()}: KEY{exclusion}")
            repeatable_members.append(f'{name.upper()} ":" {self._add_value(unlisted_schemas)}')
        return f'"{{" {self._render_members(name, members, len(required_keys), repeatable_members)} "}}"'

    def _render_members(
        self, name: str, members: list[str], required_count: int, repeatable_members: list[str]
    ) -> str:
        """The first required_count of members are required, and each of members occurs at most once."""
        repeatable, listed, after_repeatable, after_listed = (name + suffix for suffix in "rmna")
        if repeatable_members:
            self._rules.append(f"{repeatable}: {' | '.join(repeatable_members)}")
        run = f'{repeatable} ("," {repeatable})*'
        if not members:
            return f"({run})?" * bool(repeatable_members)
        has_required = f" %if is_ones([0:{required_count}])" * bool(required_count)
        continuations = f'""{has_required} | "," {listed}::_ %if not(is_ones([0:{len(members)}]))'
        first_members = f"{listed}::0"
        if repeatable_members:
            self._rules.append(f"{after_repeatable}::_ : {continuations}")
            continuations = f'{after_repeatable}::_ | "," {run} {after_repeatable}::_{has_required}'
            first_members += f" | {run} {after_repeatable}::0" * (not required_count)
        alternatives = []
        for bit, member in enumerate(members):
            is_ordered = self._value.keeps_required_order and bit < required_count
            condition = f"bit_count_eq([0:{required_count}], {bit})" if is_ordered else f"bit_clear({bit})"
            alternatives.append(f"{member} {after_listed}::set_bit({bit}) %if {condition}")
        self._rules += [f"{after_listed}::_ : {continuations}", f"{listed}::_ : {' | '.join(alternatives)}"]
        return f"({first_members}){'' if required_count else '?'}"


def encode_json(value: Any) -> str:
    return json.dumps(value, separators=(",", ":"))


def _is_expandable(schema: dict[str, Any]) -> bool:
    return (
        schema.keys().isdisjoint(_UNEXPANDED_KEYWORDS)
        and all(
            isinstance(value, _CONTAINER_TYPE_BY_KEYWORD.get(key, object)) for key, value in schema.items()
        )
        and all(isinstance(key, str) for key in schema.get("required", ()))
        and all(item in _TYPES for item in _list_types(schema))
    )


def _may_have_value(schemas: list[dict[str, Any]]) -> bool:
    """Return False if the keywords type, const and enum of schemas contradict each other."""
    types = _intersect_types(schemas)
    value_lists = [[schema["const"]] for schema in schemas if "const" in schema]
    value_lists += [schema["enum"] for schema in schemas if isinstance(schema.get("enum"), list)]
    text_sets = [
        {encode_json(value) for value in values if _TYPE_BY_CLASS[type(value)] in types}
        for values in value_lists
    ]
    return bool(set.intersection(*text_sets) if text_sets else types)


def _intersect_types(schemas: list[dict[str, Any]]) -> list[str]:
    return [name for name in _TYPES if all(_allows_type(schema, name) for schema in schemas)]


def _list_types(schema: dict[str, Any]) -> Sequence[Any]:
    types = schema.get("type", _TYPES)
    return types if isinstance(types, list) else [types]


def _allows_type(schema: dict[str, Any], name: str) -> bool:
    return name in _list_types(schema) or (name == "integer" and "number" in _list_types(schema))
