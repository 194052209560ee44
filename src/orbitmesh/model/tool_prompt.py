"""Adapts tools, calls and results to what a chat template can render."""

import hashlib
import json
import re
from collections.abc import Mapping, Sequence
from typing import Any

from orbitmesh.model.call_formats import CALL_FORMATS, find_call_format_name

Message = Mapping[str, Any]

_MISTRAL_ID_LENGTH = 9
_INSTRUCTIONS = (
    "These functions are available:\n{tools}\nTo call one, write:\n"
    '<tool_call>\n{{"name": NAME, "arguments": JSON_OBJECT}}\n</tool_call>\n\n'
)


class ToolPrompt:
    """A template without a known call format gets instructions for the Hermes format, as ordinary text."""

    def __init__(self, chat_template: str) -> None:
        native_name = find_call_format_name(chat_template)
        self.format_name = native_name or "hermes"
        self._renders_tools = native_name is not None
        self._renders_calls = self._renders_tools and "tool_calls" in chat_template

    def adapt_input(
        self, messages: Sequence[Message], tools: Sequence[Any]
    ) -> tuple[list[Message], list[Any] | None]:
        """Return the template's messages and tools."""
        if not tools and not any("tool_calls" in message for message in messages):
            return list(messages), None
        if not self._renders_calls:
            messages = [self._inline_calls(message) for message in messages]
        elif self.format_name == "mistral":
            messages = [_shorten_ids(message) for message in messages]
        if self._renders_tools:
            return list(messages), list(tools) or None
        adapted = _convert_results(messages)
        if tools:
            instructions = _INSTRUCTIONS.format(tools="\n".join(map(_encode_json, tools)))
            adapted[0] = {**adapted[0], "content": instructions + adapted[0]["content"]}
        return adapted, None

    def _inline_calls(self, message: Message) -> Message:
        if "tool_calls" not in message:
            return message
        calls = [_encode_json(call["function"]) for call in message["tool_calls"]]
        content = message["content"] + CALL_FORMATS[self.format_name].render_calls(calls)
        return {key: value for key, value in message.items() if key != "tool_calls"} | {"content": content}


def _encode_json(value: Any) -> str:
    return json.dumps(value, ensure_ascii=False)


def _convert_results(messages: Sequence[Message]) -> list[Message]:
    """Make one user message of consecutive results, because many templates require alternating roles."""
    converted: list[Message] = []
    for index, message in enumerate(messages):
        if message["role"] == "tool":
            content = f"<tool_response>\n{message['content']}\n</tool_response>"
            if index and messages[index - 1]["role"] == "tool":
                content = f"{converted.pop()['content']}\n{content}"
            message = {"role": "user", "content": content}
        converted.append(message)
    return converted


def _shorten_ids(message: Message) -> Message:
    """Mistral's templates raise unless a call's id has 9 alphanumeric characters."""
    if "tool_call_id" in message:
        return {**message, "tool_call_id": _shorten_id(message["tool_call_id"])}
    if "tool_calls" in message:
        calls = [{**call, "id": _shorten_id(call["id"])} for call in message["tool_calls"]]
        return {**message, "tool_calls": calls}
    return message


def _shorten_id(call_id: str) -> str:
    if re.fullmatch(f"[A-Za-z0-9]{{{_MISTRAL_ID_LENGTH}}}", call_id):
        return call_id
    return hashlib.sha256(call_id.encode()).hexdigest()[:_MISTRAL_ID_LENGTH]
