"""The call parser of streams whose ResponseOptions.version is below 4. Do not change its output.

It omits some text that CallParser keeps. A resume must repeat the chunks and events of the first connection.
"""

from collections.abc import Callable, Sequence

from orbitmesh.api.openai.call_parser import CALL_HEAD, ReplyPart, decode_call, merge_parts
from orbitmesh.model.text.call_formats import (
    CALL_FORMATS,
    REASONING_END,
    REASONING_PREFIX_CHARACTERS,
    REASONING_START,
    Reasoning,
)


class LegacyCallParser:
    """Text that follows a marker but is no call is released as content."""

    def __init__(
        self, format_name: str, reasoning: Reasoning = "none", skipped_markers: Sequence[str] = ()
    ) -> None:
        """With an empty format_name, the whole reply is content. Content omits skipped_markers."""
        self._format = CALL_FORMATS.get(format_name)
        self._reasoning = reasoning
        self._skipped_markers = skipped_markers
        self._has_free_text = reasoning != "none"
        self._call_count = 0
        self._parts: list[ReplyPart] = []
        self._read_character: Callable[[str], None] = self._read_content
        self._held_text = ""
        """Input that is not yet known to be content or a call."""
        self._object_index = 0
        """The index in _held_text at which the current JSON object starts."""
        self._depth = 0
        self._is_in_string = self._is_escaped = False
        self._is_call_open = self._is_in_arguments = self._follows_call = False

    @property
    def has_complete_calls(self) -> bool:
        return self._call_count > 0 and not self._is_in_arguments

    @property
    def can_end(self) -> bool:
        """Whether the text so far is whole calls or free text, and so is no part of a JSON value."""
        if self._depth and not self._is_call_open:  # A call has begun, and its arguments have not.
            return False
        return self.has_complete_calls or (self._has_free_text and not self._call_count)

    def add_text(self, text: str, is_last: bool) -> list[ReplyPart]:
        if self._format is None:
            return [ReplyPart(text)] if text else []
        for character in text:
            self._read_character(character)
        if is_last and not (self._follows_call and self._read_character == self._read_separator):
            self._release_text(len(self._held_text))
        parts, self._parts = merge_parts(self._parts), []
        return parts

    def _release_text(self, length: int) -> None:
        text, self._held_text = self._held_text[:length], self._held_text[length:]
        if self._reasoning == "optional" and text.strip(REASONING_PREFIX_CHARACTERS):
            self._reasoning = "none"
        if text := text.lstrip() if self._follows_call else text:
            self._follows_call = False
            self._parts.append(ReplyPart(text))
            if not self._has_free_text:
                self._skipped_markers = ()  # The content is JSON, in which a marker is only part of a string.

    def _read_content(self, character: str) -> None:
        assert self._format is not None
        self._held_text += character
        markers = [*self._skipped_markers]
        markers += [REASONING_END] if self._reasoning == "open" else self._format.start_markers
        if self._reasoning == "optional":
            markers.append(REASONING_START)
        if self._follows_call and self._format.end_marker:
            markers.append(self._format.end_marker)
        while self._held_text and not any(marker.startswith(self._held_text) for marker in markers):
            self._release_text(1)
        if self._held_text in markers:
            self._read_marker(self._held_text)

    def _read_marker(self, marker: str) -> None:
        assert self._format is not None
        if marker in self._skipped_markers or marker == self._format.end_marker:
            self._held_text = ""
        if self._reasoning != "open" and marker in self._format.start_markers:
            self._reasoning, self._read_character = "none", self._read_separator
            return
        if (self._reasoning, marker) == ("optional", REASONING_START):
            self._reasoning = "open"
        elif marker == REASONING_END:
            self._reasoning = "none"
        self._release_text(len(self._held_text))

    def _read_separator(self, character: str) -> None:
        """Read the text between a marker or a call and the next call."""
        if character == "{":
            self._object_index, self._read_character = len(self._held_text), self._read_object
            self._read_object(character)
        elif character.isspace() or character in "[,":
            self._held_text += character
        elif character == "]" and self._follows_call:
            self._held_text, self._read_character = "", self._read_content
        else:
            self._release_text(len(self._held_text))
            self._read_character = self._read_content
            self._read_content(character)

    def _read_object(self, character: str) -> None:
        if self._is_in_arguments:
            self._parts.append(ReplyPart(character, self._call_count - 1))
        elif not self._is_call_open:
            self._held_text += character
        if self._is_in_string:
            self._is_in_string = self._is_escaped or character != '"'
            self._is_escaped = not self._is_escaped and character == "\\"
        elif character == '"':
            self._is_in_string = True
        elif character == "{":
            self._depth += 1
            if not self._is_call_open and (head := CALL_HEAD.fullmatch(self._held_text, self._object_index)):
                self._start_call(head[1], "{")
                self._is_call_open = self._is_in_arguments = True
        elif character == "}":
            self._depth -= 1
            self._is_in_arguments &= self._depth > 1
            if self._depth == 0:
                self._end_object()

    def _end_object(self) -> None:
        self._read_character = self._read_separator
        if self._is_call_open:
            self._is_call_open = False
        elif call := decode_call(self._held_text[self._object_index :]):
            self._start_call(*call)
        else:
            self._release_text(len(self._held_text))
            self._read_character = self._read_content

    def _start_call(self, name: str, arguments: str) -> None:
        self._parts.append(ReplyPart(arguments, self._call_count, name))
        self._call_count += 1
        self._held_text, self._follows_call = "", True
