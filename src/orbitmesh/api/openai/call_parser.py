"""Splits a reply into text and function calls while it is generated.

The result depends only on the reply's text, so a replay gives the same parts.
"""

import hashlib
import json
import re
from collections.abc import Callable, Sequence
from itertools import groupby
from typing import NamedTuple

from orbitmesh.model.text.call_formats import (
    CALL_FORMATS,
    CALL_SEPARATORS,
    CANCELLATION,
    JSON_WHITESPACE,
    REASONING_END,
    REASONING_PREFIX_CHARACTERS,
    REASONING_START,
    Reasoning,
)

CALL_HEAD = re.compile(r'\{\s*"name"\s*:\s*"([^"\\]+)"\s*,\s*"(?:arguments|parameters)"\s*:\s*\{')
_CALL_TAIL = re.compile(r'(?:\s*,\s*"(?:id|type)"\s*:\s*"[^"]*")*[\s,]*\}')
_CALL_KEYS = [{"name", key, "id", "type"} for key in ("arguments", "parameters")]


class ReplyPart(NamedTuple):
    text: str
    """Content, or a piece of a call's arguments."""
    call_index: int | None = None
    name: str | None = None
    """Set on a call's first part."""


def create_call_id(stream_id: str, call_index: int) -> str:
    return "call_" + hashlib.sha256(f"{stream_id}/{call_index}".encode()).hexdigest()[:24]


def merge_parts(parts: list[ReplyPart]) -> list[ReplyPart]:
    """Join the consecutive parts of one text or one call."""
    groups = [list(group) for _, group in groupby(parts, key=lambda part: part.call_index)]
    return [group[0]._replace(text="".join(part.text for part in group)) for group in groups]


class CallParser:
    """Only the notation around a call is omitted. All other text becomes content or a call's arguments.

    Each _read method is a state, and takes one unit of the text: a character or a whole marker.
    """

    def __init__(
        self, format_name: str, reasoning: Reasoning = "none", skipped_markers: Sequence[str] = ()
    ) -> None:
        """With an empty format_name, the whole reply is content. Content omits skipped_markers."""
        self._format = CALL_FORMATS.get(format_name)
        self._start_markers = self._format.start_markers if self._format else ()
        self._end_marker = self._format.end_marker if self._format else ""
        self._markers = {*self._start_markers, self._end_marker, REASONING_START, REASONING_END}
        self._markers.update(skipped_markers)
        self._marker_prefixes = {marker[:end] for marker in self._markers for end in range(1, len(marker))}
        self._incomplete_markers = self._format.list_incomplete_markers() if self._format else []
        self._skipped_markers = skipped_markers
        self._has_free_text = reasoning != "none"
        states = {"none": self._read_start, "optional": self._read_prefix, "open": self._read_reasoning}
        self._read_unit: Callable[[str], None] = states[reasoning]
        self._partial_marker = ""
        self._held_units: list[str] = []
        """Input that is not yet known to be content or notation."""
        self._object_index = 0
        """The index in _held_units at which the current JSON object starts."""
        self._scanner = _JsonScanner()
        self._may_stream_arguments = False
        self._parts: list[ReplyPart] = []
        self._call_count = 0
        self._follows_call = False
        self.has_complete_calls = False
        """Whether there is a call, and the last one has all its arguments."""

    @property
    def can_end(self) -> bool:
        """Whether the text so far is whole calls or free text, and so is no part of a JSON value."""
        if self._read_unit in (self._read_first_key, self._read_head):  # The arguments have not begun.
            return False
        return self.has_complete_calls or (self._has_free_text and not self._call_count)

    def add_text(self, text: str, is_last: bool) -> list[ReplyPart]:
        if self._format is None:
            return [ReplyPart(text)] if text else []
        for character in text:
            self._partial_marker += character
            self._split_units(is_last=False)
        if is_last:
            self._split_units(is_last=True)
            if not self._holds_only_call_ending():
                self._release_units()
        parts, self._parts = merge_parts(self._parts), []
        return parts

    def _split_units(self, is_last: bool) -> None:
        while (text := self._partial_marker) and (is_last or text not in self._marker_prefixes):
            unit = text if text in self._markers else text[0]
            self._partial_marker = text[len(unit) :]
            self._read_unit(unit)

    def _release_units(self, *units: str) -> None:
        """Make the held units and units content."""
        text = "".join(unit for unit in (*self._held_units, *units) if unit not in self._skipped_markers)
        self._held_units = []
        if text := text.lstrip() if self._follows_call else text:
            self._follows_call = False
            self._parts.append(ReplyPart(text))
            if not self._has_free_text:
                self._skipped_markers = ()  # The content is JSON, in which a marker is only part of a string.

    def _holds_only_call_ending(self) -> bool:
        return self._follows_call and all(unit in JSON_WHITESPACE + "," for unit in self._held_units)

    def _resume_content(self, unit: str) -> None:
        self._release_units()
        self._read_unit = self._read_content
        self._read_content(unit)

    def _read_start(self, unit: str) -> None:
        """Read the start of a reply that is calls or JSON. Other content would make that JSON invalid."""
        text = "".join(self._held_units).lstrip(JSON_WHITESPACE)
        if unit == CANCELLATION and text:
            self._held_units, self._read_unit = [], self._read_content
        elif unit in self._start_markers and not text:
            self._read_content(unit)
        elif text + unit in self._incomplete_markers or (unit in JSON_WHITESPACE and not text):
            self._held_units.append(unit)
        else:
            self._resume_content(unit)

    def _read_prefix(self, unit: str) -> None:
        if unit == REASONING_START:
            self._read_unit = self._read_reasoning
            self._release_units(unit)
        elif unit in REASONING_PREFIX_CHARACTERS:
            self._release_units(unit)
        else:
            self._resume_content(unit)

    def _read_reasoning(self, unit: str) -> None:
        self._release_units(unit)
        if unit == REASONING_END:
            self._read_unit = self._read_content

    def _read_content(self, unit: str) -> None:
        if unit in self._start_markers:
            self._held_units, self._read_unit = [unit], self._read_separator
        elif not (self._follows_call and unit == self._end_marker):
            self._release_units(unit)

    def _read_separator(self, unit: str) -> None:
        """Read the text between a marker or a call and the next call."""
        if unit == "{":
            self._object_index, self._scanner = len(self._held_units), _JsonScanner()
            self._may_stream_arguments, self._read_unit = True, self._read_first_key
            self._hold_json(unit)
        elif unit in CALL_SEPARATORS:
            self._held_units.append(unit)
        elif unit == "]" and self._holds_only_call_ending():
            self._held_units, self._read_unit = [], self._read_content
        else:
            self._resume_content(unit)

    def _read_first_key(self, unit: str) -> None:
        if unit in JSON_WHITESPACE:
            self._held_units.append(unit)
        elif unit == '"':
            self._read_unit = self._read_head
            self._hold_json(unit)
        else:
            self._resume_content(unit)

    def _read_head(self, unit: str) -> None:
        """Read an object until it is known to be a call, or to be none."""
        if self._ends_json(unit):
            self._resume_content(unit)
            return
        self._hold_json(unit)
        if self._may_stream_arguments and self._scanner.depth == 2:
            self._may_stream_arguments = False
            if head := CALL_HEAD.fullmatch(self._join_object()):
                self._start_call(head[1], "{")
                self.has_complete_calls, self._read_unit = False, self._read_arguments
        elif self._scanner.depth == 0:
            text = self._join_object()
            if (call := decode_call(text)) and any(json.loads(text).keys() <= keys for keys in _CALL_KEYS):
                self._start_call(*call)
                self.has_complete_calls, self._read_unit = True, self._read_separator
            else:
                self._release_units()
                self._read_unit = self._read_content

    def _read_arguments(self, unit: str) -> None:
        if self._ends_json(unit):
            self._resume_content(unit)
            return
        self._parts.append(ReplyPart(unit, self._call_count - 1))
        self._scanner.read_unit(unit)
        if self._scanner.depth == 1:
            self.has_complete_calls, self._read_unit = True, self._read_closing_brace

    def _read_closing_brace(self, unit: str) -> None:
        """A model can omit the brace after the arguments, or write further keys before it."""
        if unit in JSON_WHITESPACE + ",":
            self._held_units.append(unit)
        else:
            self._read_unit = self._read_tail if unit in ('"', "}") else self._read_separator
            self._read_unit(unit)

    def _read_tail(self, unit: str) -> None:
        if self._ends_json(unit):
            self._resume_content(unit)
            return
        self._hold_json(unit)
        if self._scanner.depth == 0:
            if _CALL_TAIL.fullmatch("".join(self._held_units)):
                self._held_units = []
            self._release_units()
            self._read_unit = self._read_separator

    def _ends_json(self, unit: str) -> bool:
        """Outside a string, a marker shows that the model has left an object unclosed."""
        return not self._scanner.is_in_string and (unit in self._start_markers or unit == self._end_marker)

    def _hold_json(self, unit: str) -> None:
        self._held_units.append(unit)
        self._scanner.read_unit(unit)

    def _join_object(self) -> str:
        return "".join(self._held_units[self._object_index :])

    def _start_call(self, name: str, arguments: str) -> None:
        self._parts.append(ReplyPart(arguments, self._call_count, name))
        self._call_count += 1
        self._held_units, self._follows_call = [], True


class _JsonScanner:
    """Follows the strings and braces of text that need not be valid JSON."""

    def __init__(self) -> None:
        self.depth = 0
        self.is_in_string = self._is_escaped = False

    def read_unit(self, unit: str) -> None:
        if self.is_in_string:
            self.is_in_string = self._is_escaped or unit != '"'
            self._is_escaped = not self._is_escaped and unit == "\\"
        elif unit == '"':
            self.is_in_string = True
        else:
            self.depth += (unit == "{") - (unit == "}")


def decode_call(text: str) -> tuple[str, str] | None:
    """Return the name and arguments of a whole call whose keys are in another order."""
    try:
        call = json.loads(text)
        name, arguments = call.get("name"), call.get("arguments", call.get("parameters", {}))
        if isinstance(arguments, dict):
            arguments = json.dumps(arguments, ensure_ascii=False)
        if not (isinstance(name, str) and isinstance(arguments, str)):
            return None
        (name + arguments).encode()  # Raises for an escaped lone surrogate.
    except (ValueError, RecursionError):
        return None
    return name, arguments
