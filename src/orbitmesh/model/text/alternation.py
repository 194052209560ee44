"""Adapts a conversation to a chat template that requires user and assistant messages to alternate."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from itertools import groupby
from typing import Any

from jinja2 import TemplateError

Message = Mapping[str, Any]

_TEXT_KEYS = ("content", "reasoning_content")


def render_with_alternation(render: Callable[[Sequence[Message]], str], messages: Sequence[Message]) -> str:
    """Render messages with the least change that the template accepts, or raise its first error."""
    try:
        return render(messages)
    except TemplateError:
        for adapt_messages in (_merge_adjacent_messages, _force_alternation, _remove_system_role):
            with suppress(TemplateError):
                return render(adapt_messages(messages))
        raise


def _remove_system_role(messages: Sequence[Message]) -> list[Message]:
    return _force_alternation(
        [{**item, "role": "user"} if item["role"] == "system" else item for item in messages]
    )


def _merge_adjacent_messages(messages: Sequence[Message]) -> list[Message]:
    """Each result of a call stays a message of its own, with its tool_call_id."""
    merged: list[Message] = []
    for role, group in groupby(messages, lambda message: message["role"]):
        adjacent = list(group)
        merged += adjacent if role == "tool" else [_merge_messages(adjacent)]
    return merged


def _merge_messages(messages: list[Message]) -> Message:
    if len(messages) == 1:
        return messages[0]
    merged = dict(messages[0])
    for key in _TEXT_KEYS:
        if texts := [message[key] for message in messages if message.get(key)]:
            merged[key] = "\n\n".join(texts)
    if calls := [call for message in messages for call in message.get("tool_calls", ())]:
        merged["tool_calls"] = calls
    return merged


def _force_alternation(messages: Sequence[Message]) -> list[Message]:
    """Also make later system messages the user's, and insert an empty message where a role has none."""
    adapted: list[Message] = []
    for message in messages:
        previous_role = adapted[-1]["role"] if adapted else "system"
        if message["role"] == "system" and previous_role != "system":
            message = {**message, "role": "user"}
        if (previous_role, message["role"]) == ("system", "assistant"):
            adapted.append({"role": "user", "content": ""})
        elif (previous_role, message["role"]) == ("tool", "user"):
            adapted.append({"role": "assistant", "content": ""})
        adapted.append(message)
    return _merge_adjacent_messages(adapted)
