"""Separates the block of reasoning at the start of a reply from the answer, while it is generated.

The result depends only on the saved texts of the tokens, so a replay gives the same pieces.
"""

from collections.abc import Callable, Sequence

from orbitmesh.model.text.call_formats import (
    REASONING_END,
    REASONING_PREFIX_CHARACTERS,
    REASONING_START,
    Reasoning,
)


class ReasoningParser:
    """The markers, and the newlines next to them, belong to neither part. Chat templates add them again."""

    def __init__(
        self, block: Reasoning, continues_text: bool = False, skipped_markers: Sequence[str] = ()
    ) -> None:
        """continues_text means that the prompt has the start of the reasoning.

        skipped_markers are the special tokens that have text only so that a parser can read them.
        """
        self.token_count = 0
        """The tokens from the reply's start to the end of the block, or 0 without a block."""
        self._read_text: Callable[[str, bool], str] = {
            "none": self._read_answer,
            "optional": self._read_start,
            "open": self._read_reasoning,
        }[block]
        self._skipped_markers = skipped_markers if block != "none" else ()
        self._strips_newlines = block == "open" and not continues_text
        self._read_count = 0
        self._held_text = ""
        self._reasoning_texts: list[str] = []

    @property
    def has_reached_answer(self) -> bool:
        """Whether token_count is final."""
        return self._read_text == self._read_answer

    def add_token(self, text: str, is_last: bool) -> str:
        """Return the text that the token adds to the answer."""
        self._read_count += 1
        text, self._held_text = self._held_text + text, ""
        return self._read_text(text, is_last)

    def flush(self, text: str) -> str:
        """End the reply with text, which belongs to no token. Return the rest of the answer."""
        text, self._held_text = self._held_text + text, ""
        return self._read_text(text, True)

    def take_reasoning(self) -> str:
        """Return the reasoning since the last call."""
        texts, self._reasoning_texts = self._reasoning_texts, []
        return "".join(texts)

    def _read_start(self, text: str, is_last: bool) -> str:
        start = text.lstrip(REASONING_PREFIX_CHARACTERS)
        if start.startswith(REASONING_START):
            self._read_text, self._strips_newlines = self._read_reasoning, True
            text = start.removeprefix(REASONING_START)
        elif REASONING_START.startswith(start) and not is_last:
            self._held_text = text
            return ""
        else:
            self._read_text = self._read_answer
        return self._read_text(text, is_last)

    def _read_reasoning(self, text: str, is_last: bool) -> str:
        self.token_count = self._read_count
        text, end_marker, answer = self._strip_first_newlines(text).partition(REASONING_END)
        is_ending = bool(end_marker) or is_last
        marker_index = text.rfind(REASONING_END[0])
        may_start_marker = (
            not is_ending and marker_index >= 0 and REASONING_END.startswith(text[marker_index:])
        )
        reasoning = (text[:marker_index] if may_start_marker else text).rstrip("\n")
        self._reasoning_texts.append(_remove_markers(reasoning, self._skipped_markers))
        if not is_ending:
            self._held_text = text[len(reasoning) :]
            return ""
        self._read_text, self._strips_newlines = self._read_answer, True
        return self._read_answer(answer, is_last)

    def _read_answer(self, text: str, is_last: bool) -> str:
        """The markers of calls stay, for CallParser."""
        markers = [marker for marker in self._skipped_markers if marker in (REASONING_START, REASONING_END)]
        return _remove_markers(self._strip_first_newlines(text), markers)

    def _strip_first_newlines(self, text: str) -> str:
        if self._strips_newlines:
            text = text.lstrip("\n")
            self._strips_newlines = not text
        return text


def _remove_markers(text: str, markers: Sequence[str]) -> str:
    for marker in markers:
        text = text.replace(marker, "")
    return text
