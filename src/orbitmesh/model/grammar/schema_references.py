"""Finds the target of a $ref by JSON pointer, $anchor or $id."""

from typing import Any
from urllib.parse import unquote, urljoin

from orbitmesh.model.grammar.exact_schema import SCHEMA_MAP_KEYWORDS, find_earliest_draft

_ROOT_URI = "file:///schema"
"""The base of a schema without an $id. Nothing is read from it."""


class SchemaReferences:
    def __init__(self, schema: dict[str, Any]) -> None:
        """May raise ValueError for a malformed URI."""
        self._draft = find_earliest_draft(schema)
        self._schema_by_uri: dict[str, Any] = {}
        self.schema = self._index_schema(schema, _ROOT_URI)
        """A copy of schema in which every $ref is absolute."""
        self._schema_by_uri[f"{_ROOT_URI}#"] = self.schema

    def find_target(self, reference: str) -> Any:
        """reference is a $ref of self.schema. Return None if it has no target."""
        uri, _, fragment = reference.partition("#")
        anchor, *segments = unquote(fragment).split("/")
        try:
            target = self._schema_by_uri[f"{uri}#{anchor}"]
            for segment in segments:
                key = segment.replace("~1", "/").replace("~0", "~")
                target = target[int(key) if isinstance(target, list) and key.isdigit() else key]
        except (LookupError, TypeError, ValueError):
            return None
        return target

    def _index_schema(self, schema: Any, base_uri: str) -> Any:
        if isinstance(schema, list):
            return [self._index_schema(item, base_uri) for item in schema]
        if not isinstance(schema, dict):
            return schema
        result = dict(schema)
        identifier = schema.get("id" if self._draft == 4 else "$id")
        if isinstance(identifier, str) and not (self._draft <= 7 and "$ref" in schema):
            uri = _join_uri(base_uri, identifier)
            self._schema_by_uri[uri], base_uri = result, uri.partition("#")[0]
        for keyword, value in schema.items():
            if keyword in ("$anchor", "$dynamicAnchor") and isinstance(value, str):
                self._schema_by_uri[f"{base_uri}#{value}"] = result
            elif keyword == "$ref" and isinstance(value, str):
                result[keyword] = _join_uri(base_uri, value)
            elif keyword in SCHEMA_MAP_KEYWORDS and isinstance(value, dict):
                result[keyword] = {name: self._index_schema(item, base_uri) for name, item in value.items()}
            elif keyword not in ("const", "enum"):
                result[keyword] = self._index_schema(value, base_uri)
        return result


def _join_uri(base_uri: str, reference: str) -> str:
    """The result always has a #. urljoin alone cannot add a fragment to a URN."""
    uri, _, fragment = reference.partition("#")
    return f"{urljoin(base_uri, uri)}#{fragment}"
