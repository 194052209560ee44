"""Lark rules for JSON schemas, with the keys of an object in any order.

llguidance's %json allows only the schema's order. A model that writes a key late then loses it, or gets an
unlisted key with a similar spelling. It also lacks spellings of numbers and strings. So all of those, and
arrays, unions and references, are rules here. Every other value is a %json.
"""

import json
import re
import reprlib
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import chain, product
from typing import Any, NamedTuple

from pydantic_core import SchemaValidator

from orbitmesh.model.grammar.exact_schema import (
    UnsupportedSchemaError,
    allows_key_aliases,
    map_schemas,
    narrow_bounds,
)
from orbitmesh.model.grammar.key_patterns import compile_key_pattern, render_key_terminal
from orbitmesh.model.grammar.member_rules import Members, render_members
from orbitmesh.model.grammar.number_rules import NUMERIC_KEYWORDS, NumberRules, has_valid_numbers
from orbitmesh.model.grammar.probes import may_match_key
from orbitmesh.model.grammar.schema_references import SchemaReferences
from orbitmesh.model.grammar.schema_values import (
    TYPES,
    intersect_literals,
    intersect_types,
    list_types,
    may_have_value,
)
from orbitmesh.model.grammar.string_rules import (
    CHARACTER_RULE,
    MAX_REPETITION_COUNT,
    render_escaped_literals,
    render_free_string,
)

FALLBACK_TOKEN = "<orbitmesh_fallback>"
"""A special token that only the matcher has. Its id follows the model's, and no reply contains it."""
MAX_KEY_PATTERN_COUNT = 16
"""The different patterns in one grammar that are matched against listed keys. Each is compiled here."""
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
    CHARACTER_RULE,
]

_UNION_KEYWORDS = ("anyOf", "oneOf")
_CONTAINER_TYPE_BY_KEYWORD: dict[str, type | tuple[type, ...]] = {
    "type": (str, list),
    "properties": dict,
    "required": list,
    "additionalProperties": (dict, bool),
    "patternProperties": dict,
    "minProperties": int,
    "maxProperties": int,
    "prefixItems": list,
    "items": (dict, bool, list),
    "additionalItems": (dict, bool),
    "minItems": int,
    "maxItems": int,
}
"""The keywords that the rules enforce, and the Python types of their values."""
_DOCUMENT_KEYWORDS = frozenset({"$defs", "definitions", "$schema", "$id", "id", "$anchor"})
_SCALAR_KEYWORDS = frozenset({"type", "const", "enum", "minLength", "maxLength", *NUMERIC_KEYWORDS})
"""The keywords that terminals enforce."""


class ValueSchema(NamedTuple):
    narrowed_schema: dict[str, Any]
    is_strict: bool
    """Whether a keyword that llguidance does not implement is an error."""
    needs_short_escapes: bool
    keeps_required_order: bool
    draft: int


class _NoValueError(Exception):
    """The subschema allows no value."""


class SchemaRules:
    """Collects the rules of a nested grammar, which ignores whitespace between its lexemes."""

    def __init__(self) -> None:
        self._rules: list[str] = []
        self._name_by_leaf: dict[str, str] = {}
        self._name_by_terminal: dict[str, str] = {}
        self._matcher_by_pattern: dict[str, SchemaValidator] = {}
        self._has_key_by_terminal: dict[str, bool] = {}
        self._visited_bytes = 0
        # The following describe the schema that add_schema is reading.
        self._value = ValueSchema({}, False, False, False, 0)
        self._references = SchemaReferences({})
        self._name_by_subschemas: dict[str, str] = {}
        self._needs_validation = False

    def render_grammar(self, start: str) -> str:
        leaves = [f"{name}: %json {leaf}" for leaf, name in self._name_by_leaf.items()]
        terminals = [f"{name}: {terminal}" for terminal, name in self._name_by_terminal.items()]
        rules = [f"start: {start}", *self._rules, *leaves, *terminals]
        return "\n".join(["%lark {", *_HEADER_RULES, *rules, "}"])

    def add_schema(self, value: ValueSchema) -> str:
        """Return the expression that matches the schema's values.

        Raise UnsupportedSchemaError if it is strict, and one %json could lose a key that is written late.
        """
        schema = value.narrowed_schema
        self._value, self._needs_validation = value, False
        # Only the rule for any value means the same in every schema.
        self._name_by_subschemas = {text: name for text, name in self._name_by_subschemas.items() if not text}
        try:
            name = self._try_rules(self._add_root)
        except UnsupportedSchemaError:
            if not _has_optional_keys(schema):
                return self._add_leaf(schema)
            if value.is_strict:
                raise
            name, self._needs_validation = self._add_leaf({"type": "object"}), True
        if name is None:
            return self._add_leaf(schema)  # Its compilation reports the contradiction.
        return (
            f"({name} | {self._add_validation(self._add_leaf(schema))})" if self._needs_validation else name
        )

    def _add_validation(self, leaf: str) -> str:
        """Return an alternative that matches nothing, but whose compilation raises the errors of leaf."""
        name = f"x{len(self._rules)}"
        self._rules.append(f"{name}::_ : {leaf} %if not(true)")
        return f"{name}::0"

    def _add_root(self) -> str:
        try:
            self._references = SchemaReferences(self._value.narrowed_schema)
        except ValueError:
            raise UnsupportedSchemaError("an $id or a $ref is not a URI; correct it") from None
        try:
            return self._add_value([self._references.schema])
        except RecursionError:
            raise UnsupportedSchemaError("a chain of $ref is circular or too long; shorten it") from None

    def _try_rules(self, add_rules: Callable[..., str], *arguments: Any) -> str | None:
        """Return None if the rules allow no value. After any failure, remove what add_rules has added."""
        rule_count = len(self._rules)
        sizes = [(names, len(names)) for names in (self._name_by_leaf, self._name_by_subschemas)]
        try:
            return add_rules(*arguments)
        except (_NoValueError, UnsupportedSchemaError) as error:
            del self._rules[rule_count:]
            for names, size in sizes:
                while len(names) > size:
                    names.popitem()
            if isinstance(error, _NoValueError):
                return None
            raise

    def _add_leaf(self, schema: dict[str, Any]) -> str:
        options: dict[str, Any] = {"whitespace_pattern": _WHITESPACE_PATTERN}
        if not self._value.is_strict:
            options["lenient"] = True
        if self._value.needs_short_escapes and allows_key_aliases(schema):
            options["json_allowed_escapes"] = _SHORT_ESCAPES
        else:
            options["json_allow_general_unicode_escapes"] = True
        leaf = encode_json(map_schemas(narrow_bounds, schema) | {"x-guidance": options})
        return self._name_by_leaf.setdefault(leaf, f"j{len(self._name_by_leaf)}")

    def _add_unexpanded_value(self, schemas: list[dict[str, Any]]) -> str:
        """Return the expression for the values of schemas. Numbers and most strings get terminals."""
        if not all(map(_has_readable_scalars, schemas)):
            return self._add_intersection_leaf(schemas)
        value, types, literals = self._value, intersect_types(schemas), intersect_literals(schemas)
        schemas, numeric_schemas = [_omit_keywords(schema, NUMERIC_KEYWORDS) for schema in schemas], schemas
        has_other_keywords = any(schema.keys() - {"type", "const", "enum"} for schema in schemas)
        alternatives = []
        if "integer" in types:
            rules = NumberRules(self._add_terminal, "number" not in types, value.is_strict, value.draft)
            if number := rules.add_numbers(numeric_schemas, literals):
                alternatives.append(f"{number} {FALLBACK_TOKEN}?")
        if "string" in types and (string := render_free_string(schemas)) is not None:
            types.remove("string")
            alternatives += [self._add_terminal(string)] if string else []
        if (
            "string" in types
            and not has_other_keywords
            and (escaped := render_escaped_literals(literals or ()))
        ):
            alternatives.append(self._add_terminal(escaped))
        other_types = {"type": [name for name in types if name not in ("integer", "number")]}
        # Other keywords can exclude every other literal, and llguidance refuses a %json without a value.
        leaves = numeric_schemas if literals and has_other_keywords else [*schemas, other_types]
        if leaf := self._try_rules(self._add_intersection_leaf, leaves):
            alternatives.append(leaf)
        elif not alternatives:
            raise _NoValueError
        elif value.is_strict and any(schema.keys() - _SCALAR_KEYWORDS for schema in schemas):
            alternatives.append(self._add_validation(self._add_intersection_leaf(schemas)))
        return f"({' | '.join(alternatives)})"

    def _add_terminal(self, terminal: str) -> str:
        return self._name_by_terminal.setdefault(terminal, f"T{len(self._name_by_terminal)}")

    def _add_intersection_leaf(self, schemas: list[dict[str, Any]]) -> str:
        schema = {"allOf": schemas} if len(schemas) > 1 else next(iter(schemas), {})
        if not may_have_value(schemas):  # llguidance compiles it only as an optional part of one %json.
            raise _NoValueError
        if _has_reference(schema):  # Alone, it would lack the definitions.
            raise UnsupportedSchemaError(
                "a schema with const, enum or a malformed keyword contains a $ref; inline its target"
            )
        return self._add_leaf(schema)

    def _add_value(self, subschemas: Sequence[Any]) -> str:
        """Return the name of the rule for the values that satisfy all subschemas."""
        part_by_text = {encode_json(part): part for item in subschemas for part in self._split_schema(item)}
        text, parts = "".join(part_by_text), list(part_by_text.values())
        self._count_bytes(len(text))
        if text in self._name_by_subschemas:
            return self._name_by_subschemas[text]
        union = next((part for part in parts if not part.keys().isdisjoint(_UNION_KEYWORDS)), None)
        if not (union or all(map(_is_expandable, parts))):
            return self._add_unexpanded_value(parts)
        if re.search(r'"(properties|\$ref)":', text) or (union and len(parts) > 1):
            return self._add_rule(text, parts, union)
        if not union and {"object", "array"}.isdisjoint(intersect_types(parts)):
            return self._add_unexpanded_value(parts)
        # Without listed keys and references, a %json can both replace the rule and validate it.
        needed_validation, self._needs_validation = self._needs_validation, False
        try:
            if (name := self._try_rules(self._add_rule, text, parts or [{}], union)) is None:
                raise _NoValueError
            if self._needs_validation:
                return f"({name} | {self._add_validation(self._add_intersection_leaf(parts))})"
            return name
        except UnsupportedSchemaError:
            return self._add_intersection_leaf(parts)
        finally:
            self._needs_validation = needed_validation

    def _add_rule(self, text: str, parts: list[dict[str, Any]], union: dict[str, Any] | None) -> str:
        index = len(self._rules)
        name = self._name_by_subschemas[text] = f"v{index}"
        self._rules.append("")  # Reserves the name, to which a recursive schema refers.
        if union is None:
            alternatives = self._list_type_alternatives(name, parts)
            keywords = {keyword for part in parts for keyword in part} - _CONTAINER_TYPE_BY_KEYWORD.keys()
            keywords -= _SCALAR_KEYWORDS
        else:
            ((keyword, options),) = union.items()
            other_parts = [part for part in parts if part is not union]
            alternatives = [self._try_rules(self._add_value, [*other_parts, option]) for option in options]
            keywords = {keyword} - {"anyOf"}
        if not any(alternatives):
            raise _NoValueError
        self._needs_validation |= self._value.is_strict and bool(keywords)
        self._rules[index] = f"{name}: {' | '.join(filter(None, alternatives))}"
        return name

    def _count_bytes(self, byte_count: int) -> None:
        self._visited_bytes += byte_count
        if self._visited_bytes > MAX_VISITED_BYTES:
            raise UnsupportedSchemaError(
                f"the expansion of $ref and unions exceeds {MAX_VISITED_BYTES} bytes; use fewer of them"
            )

    def _split_schema(self, schema: Any) -> Iterator[dict[str, Any]]:
        """Yield schemas without allOf and $ref, whose intersection is schema. A union stands alone."""
        if schema is True:
            return
        if schema is False:
            raise _NoValueError
        if not isinstance(schema, dict):
            raise UnsupportedSchemaError(f"{reprlib.repr(schema)} is not a schema; use an object")
        part = {key: value for key, value in schema.items() if key not in _DOCUMENT_KEYWORDS}
        self._count_bytes(len(encode_json(part)))
        lists = {key: part.pop(key) for key in ("allOf", *_UNION_KEYWORDS) if key in part}
        if not all(isinstance(value, list) for value in lists.values()):
            raise UnsupportedSchemaError(f"the value of {' or '.join(lists)} is not an array; use one")
        subschemas = lists.pop("allOf", [])
        if "$ref" in part:
            subschemas = [self._resolve_reference(part.pop("$ref")), *subschemas]
        if part:
            yield part
        for subschema in subschemas:
            yield from self._split_schema(subschema)
        yield from ({key: value} for key, value in lists.items())

    def _resolve_reference(self, reference: Any) -> Any:
        if (target := self._references.find_target(str(reference))) is None:
            name = str(reference).rpartition("/")[2]
            raise UnsupportedSchemaError(
                f"the $ref to {reprlib.repr(name)} has no target; define it in $defs"
            )
        return target

    def _list_type_alternatives(self, name: str, parts: list[dict[str, Any]]) -> list[str | None]:
        types = intersect_types(parts)
        alternatives = []
        if "object" in types:
            alternatives.append(self._try_rules(self._render_object, name, parts))
        if "array" in types:
            alternatives.append(self._try_rules(self._render_array, name, parts))
        if scalar_types := [item for item in types if item not in ("object", "array")]:
            scalar_parts = [
                {
                    key: value
                    for key, value in part.items()
                    if (key == "type" or key not in _CONTAINER_TYPE_BY_KEYWORD) and not _has_reference(value)
                }
                for part in parts
            ]
            leaves = [{"type": scalar_types}, *filter(None, scalar_parts)]
            alternatives.append(self._try_rules(self._add_unexpanded_value, leaves))
        return alternatives

    def _render_array(self, name: str, parts: list[dict[str, Any]]) -> str:
        min_count, max_count = _intersect_counts(parts, "Items")
        tuples = [_split_items(part) for part in parts]
        prefix_length = max(1, *(len(prefix) for prefix, _ in tuples))
        items: list[str] = []
        for index in range(prefix_length + 1):  # The last item stands for all after the prefix.
            schemas = [prefix[index] if index < len(prefix) else rest for prefix, rest in tuples]
            if index == max_count or (item := self._try_rules(self._add_value, schemas)) is None:
                max_count = index
                break
            items.append(item)
        if max_count is not None and max_count < min_count:
            raise _NoValueError
        tail = ""
        if len(items) > prefix_length:
            upper_bound = "" if max_count is None else max_count - prefix_length
            tail = f'("," {items.pop()}){{{max(min_count - prefix_length, 0)},{upper_bound}}}'
        for index in range(len(items) - 1, 0, -1):
            self._rules.append(f'{name}i{index}: ("," {items[index]} {tail}){"?" * (index >= min_count)}')
            tail = f"{name}i{index}"
        return f'"[" ({items[0]} {tail}){"?" * (not min_count)} "]"' if items else '"[" "]"'

    def _render_object(self, name: str, parts: list[dict[str, Any]]) -> str:
        required_keys = dict.fromkeys(key for part in parts for key in part.get("required", ()))
        keys = dict.fromkeys([*(key for part in parts for key in part.get("properties", ())), *required_keys])
        min_count, max_count = _intersect_counts(parts, "Properties", len(required_keys))
        members = Members([], [], [], self._value.keeps_required_order, min_count, max_count)
        for key in keys:
            schemas = [schema for part in parts for schema in self._list_key_schemas(part, key)]
            if key in required_keys:
                members.required.append(f'{_render_key(key)} ":" {self._add_value(schemas)}')
            elif max_count != 0 and (value := self._try_rules(self._add_value, schemas)):
                members.optional.append(f'{_render_key(key)} ":" {value}')
        if max_count != 0:
            members.unlisted.extend(self._list_unlisted_members(name, parts, list(keys)))
        if not members.unlisted and min_count > len(members.optional):
            raise _NoValueError
        if (min_count or max_count is not None) and not members.can_count:
            if self._value.is_strict:
                raise UnsupportedSchemaError(
                    "minProperties and maxProperties need either only required keys, or "
                    "additionalProperties: false and at most 64 keys; change the object"
                )
            members = members._replace(min_count=0, max_count=None)
        return f'"{{" {render_members(name, members, self._rules)} "}}"'

    def _list_key_schemas(self, part: dict[str, Any], key: str) -> list[Any]:
        schemas = [part["properties"][key]] if key in part.get("properties", ()) else []
        schemas += [
            schema for pattern, schema in _get_key_patterns(part).items() if self._matches_key(pattern, key)
        ]
        return schemas or [part.get("additionalProperties", True)]

    def _matches_key(self, pattern: str, key: str) -> bool:
        if pattern not in self._matcher_by_pattern:
            if len(self._matcher_by_pattern) == MAX_KEY_PATTERN_COUNT:
                raise UnsupportedSchemaError(
                    f"over {MAX_KEY_PATTERN_COUNT} patternProperties stand beside listed keys; use fewer"
                )
            self._matcher_by_pattern[pattern] = compile_key_pattern(pattern)
        return self._matcher_by_pattern[pattern].isinstance_python(key)

    def _may_match_key(self, terminal: str) -> bool:
        results = self._has_key_by_terminal
        if terminal not in results and len(results) < MAX_KEY_PATTERN_COUNT:
            results[terminal] = may_match_key(terminal)
        return results.get(terminal, True)

    def _list_unlisted_members(
        self, name: str, parts: list[dict[str, Any]], keys: list[str]
    ) -> Iterator[str]:
        """In each of parts, an unlisted key matches one pattern or none."""
        # The compilation of the whole schema refuses patterns that overlap.
        has_many_patterns = any(len(_get_key_patterns(part)) > 1 for part in parts)
        self._needs_validation |= self._value.is_strict and has_many_patterns
        choices = [
            [
                *(([pattern], [], schema) for pattern, schema in _get_key_patterns(part).items()),
                ([], list(_get_key_patterns(part)), part.get("additionalProperties", True)),
            ]
            for part in parts
        ]
        for index, choice in enumerate(product(*choices)):
            inclusions, exclusions, schemas = zip(*choice, strict=True)
            included, excluded = ([*chain(*lists)] for lists in (inclusions, exclusions))
            self._count_bytes(len(encode_json([included, excluded, keys])))
            if (value := self._try_rules(self._add_value, schemas)) is None:
                continue
            if len(included) == 1 and not (
                excluded or any(self._matches_key(included[0], key) for key in keys)
            ):
                terminal = self._add_leaf({"type": "string", "pattern": included[0]})  # It allows escapes.
            elif not (included or excluded or keys):
                terminal = self._add_unexpanded_value([{"type": "string"}])
            else:
                terminal = f"{name.upper()}_{index}"
                text = render_key_terminal(included, excluded) if included or excluded else "KEY"
                exclusion = f" & ~({' | '.join(map(_render_key, keys))})" if keys else ""
                if (included or excluded) and not self._may_match_key(text + exclusion):
                    continue  # No key could follow a comma.
                self._rules.append(f"{terminal}: {text}{exclusion}")
            yield f'{terminal} ":" {value}'


def encode_json(value: Any) -> str:
    return json.dumps(value, separators=(",", ":"))


def _render_key(key: str) -> str:
    return json.dumps(json.dumps(key, ensure_ascii=False))


def _has_reference(schema: Any) -> bool:
    return '"$ref":"' in encode_json(schema)


def _has_optional_keys(schema: Any) -> bool:
    if isinstance(schema, dict):
        properties, required = schema.get("properties"), schema.get("required")
        required_keys = required if isinstance(required, list) else []
        if isinstance(properties, dict) and properties.keys() - set(map(str, required_keys)):
            return True
        schema = list(schema.values())
    return isinstance(schema, list) and any(map(_has_optional_keys, schema))


def _get_key_patterns(schema: dict[str, Any]) -> dict[str, Any]:
    patterns: dict[str, Any] = schema.get("patternProperties", {})
    return patterns


def _split_items(schema: dict[str, Any]) -> tuple[list[Any], Any]:
    """Return the schemas of an array's first items, and that of the others."""
    items = schema.get("items", True)
    if isinstance(items, list):
        return items, schema.get("additionalItems", True)
    return schema.get("prefixItems", []), items


def _intersect_counts(schemas: list[dict[str, Any]], noun: str, offset: int = 0) -> tuple[int, int | None]:
    """Return the bounds of the keywords min<noun> and max<noun>, less offset."""
    min_count = max(offset, *(schema.get(f"min{noun}", 0) for schema in schemas))
    max_count = min((schema[f"max{noun}"] for schema in schemas if f"max{noun}" in schema), default=None)
    if max_count is not None and max_count < min_count:
        raise _NoValueError
    return (
        min_count - offset,
        None if max_count is None or max_count > MAX_REPETITION_COUNT else max_count - offset,
    )


def _is_expandable(schema: dict[str, Any]) -> bool:
    return (
        schema.keys().isdisjoint(("const", "enum"))
        and all(
            isinstance(value, _CONTAINER_TYPE_BY_KEYWORD.get(key, object)) for key, value in schema.items()
        )
        and all(schema.get(key, 0) >= 0 for key, kind in _CONTAINER_TYPE_BY_KEYWORD.items() if kind is int)
        and all(isinstance(key, str) for key in schema.get("required", ()))
        and all(item in TYPES for item in list_types(schema))
    )


def _omit_keywords(schema: dict[str, Any], keywords: Collection[str]) -> dict[str, Any]:
    return {key: value for key, value in schema.items() if key not in keywords}


def _has_readable_scalars(schema: dict[str, Any]) -> bool:
    """llguidance reports a malformed keyword."""
    has_valid_types = all(item in TYPES for item in list_types(schema))
    return has_valid_types and isinstance(schema.get("enum", []), list) and has_valid_numbers(schema)
