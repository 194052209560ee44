"""The notations in which models write function calls."""

from dataclasses import dataclass
from typing import Literal

REASONING_START, REASONING_END = "<think>", "</think>"
"""A call between these is only a draft, and stays text."""
REASONING_PREFIX_CHARACTERS = " \n"
"""Only these can precede REASONING_START in a reply."""
JSON_WHITESPACE = " \t\r\n"
CALL_SEPARATORS = JSON_WHITESPACE + "[,"
"""Only these can lie between a marker or a call and the next call."""
CANCELLATION = ":"
"""Ends an incomplete start marker before a JSON reply. No JSON starts with a marker's prefix and this."""

Reasoning = Literal["none", "optional", "open"]
"""A reply cannot start with reasoning, can start with it, or continues reasoning that its prompt opens."""


@dataclass(frozen=True)
class CallFormat:
    """A call is the JSON object {"name": ..., "arguments": {...}}."""

    start_markers: tuple[str, ...]
    """The first is the one that the chat template names. Models of the family also write the others."""
    end_marker: str = ""
    """If set, each call has its own pair of markers. Otherwise one marker precedes a JSON array of calls."""

    def list_incomplete_markers(self) -> list[str]:
        return sorted({marker[:end] for marker in self.start_markers for end in range(1, len(marker))})

    def render_calls(self, calls: list[str]) -> str:
        """calls are JSON objects."""
        marker = self.start_markers[0]
        if self.end_marker:
            return "\n".join(f"{marker}\n{call}\n{self.end_marker}" for call in calls)
        return f"{marker}[{', '.join(calls)}]"


CALL_FORMATS = {
    "granite": CallFormat(("<|tool_call|>", "<tool_call>")),
    "mistral": CallFormat(("[TOOL_CALLS]",)),
    "hermes": CallFormat(("<tool_call>",), "</tool_call>"),
}
"""By the name that a saved stream holds."""


def find_call_format_name(chat_template: str) -> str | None:
    if "<function=" in chat_template:  # Qwen3-Coder has the Hermes markers, but XML between them.
        return None
    return next(
        (name for name, value in CALL_FORMATS.items() if value.start_markers[0] in chat_template), None
    )
