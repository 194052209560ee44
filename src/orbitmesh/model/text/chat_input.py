"""The input of a chat template, and the conversion of the text that users choose in it."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

_INERT_CHARACTER = "\U000f0002"


class ChatInput(NamedTuple):
    messages: Sequence[Mapping[str, Any]]
    tools: Sequence[Any]
    variables: Mapping[str, Any]


class _InertText(str):
    """Renders as a character of no control token, but equals its original, so keys and types still work."""

    original: str

    def __eq__(self, other: object) -> bool:
        return self.original == other

    def __ne__(self, other: object) -> bool:
        return self.original != other

    def __hash__(self) -> int:
        return hash(self.original)


def create_inert_text(text: str) -> str:
    inert_text = _InertText(_INERT_CHARACTER if text else "")
    inert_text.original = text
    return inert_text


def map_user_text(convert_text: Callable[[str], str], chat_input: ChatInput) -> ChatInput:
    """Convert all strings but roles. That includes keys, which users choose in schemas and arguments."""

    def convert_value(value: Any) -> Any:
        if isinstance(value, dict):
            return {convert_text(key): convert_value(item) for key, item in value.items()}
        if isinstance(value, list):
            return [convert_value(item) for item in value]
        return convert_text(value) if isinstance(value, str) else value

    converted_messages = [
        {key: value if key == "role" else convert_value(value) for key, value in message.items()}
        for message in chat_input.messages
    ]
    variables = {name: convert_value(value) for name, value in chat_input.variables.items()}
    return ChatInput(converted_messages, convert_value(list(chat_input.tools)), variables)
