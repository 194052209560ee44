"""Adapts tools, calls and results to what a chat template can render."""

import hashlib
import json
import re
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from itertools import chain, groupby
from typing import Any

from orbitmesh.model.text.call_formats import CALL_FORMATS, find_call_format_name

Message = Mapping[str, Any]
RenderTemplate = Callable[[Sequence[Message], Sequence[Any]], str]
"""Applies the chat template to messages and tools."""
_CallPosition = tuple[int, int]
"""The index of a call's message, and the call's index within it."""

_MISTRAL_ID_LENGTH = 9
_INSTRUCTIONS = "These functions are available:\n{tools}\nTo call one, write:\n{call}\n\n"
_EXAMPLE_CALL = '{"name": NAME, "arguments": JSON_OBJECT}'
_SENTINEL = "sentinel7f3a9c1e"
"""Replaces a part of the input in a trial rendering, which shows whether the template omits that part."""


class ToolPrompt:
    """What a template omits is rendered as ordinary text, in the Hermes format if the template names none."""

    def __init__(self, chat_template: str) -> None:
        native_name = find_call_format_name(chat_template)
        self.format_name = native_name or "hermes"
        self._renders_tools = native_name is not None
        self._renders_calls = self._renders_tools and "tool_calls" in chat_template

    def render_prompt(self, render: RenderTemplate, messages: Sequence[Message], tools: Sequence[Any]) -> str:
        template_tools = tools if self._renders_tools else ()
        uses_functions = tools or any("tool_calls" in message for message in messages)

        def is_rendered(messages: Sequence[Message], role: str, key: str = "content") -> bool:
            trial = [
                _insert_sentinels(message, key) if message["role"] == role else message
                for message in messages
            ]
            count = str(trial).count(_SENTINEL) - str(messages).count(_SENTINEL)
            return count <= 0 or render(trial, template_tools).count(_SENTINEL) >= count

        messages = _align_results(messages)
        if self._renders_calls and self.format_name == "mistral":
            messages = [_shorten_ids(message) for message in messages]
        if not (self._renders_calls and is_rendered(messages, "assistant", "tool_calls")):
            messages = [self._inline_calls(message) for message in messages]
        if uses_functions and not self._renders_tools:
            messages = _convert_results(messages)
        elif not is_rendered(messages, "tool"):
            # Granite 3.0 has this name for the role.
            renamed = [
                {**item, "role": "tool_response"} if item["role"] == "tool" else item for item in messages
            ]
            messages = renamed if is_rendered(renamed, "tool_response") else _convert_results(messages)
        trial_tools = [_rename_function(tool) for tool in template_tools]
        if trial_tools and _SENTINEL not in render(messages, trial_tools):
            template_tools = ()
        if tools and not template_tools:
            call = CALL_FORMATS[self.format_name].render_calls([_EXAMPLE_CALL])
            instructions = _INSTRUCTIONS.format(tools="\n".join(map(_encode_json, tools)), call=call)
            messages = [{**messages[0], "content": instructions + messages[0]["content"]}, *messages[1:]]
        # This comes last, because the instructions may have filled an empty system message.
        if not is_rendered(messages, "system"):
            messages = _convert_system_messages(messages)
        return render(messages, template_tools)

    def _inline_calls(self, message: Message) -> Message:
        if "tool_calls" not in message:
            return message
        calls = [_encode_json(call["function"]) for call in message["tool_calls"]]
        content = message["content"] + CALL_FORMATS[self.format_name].render_calls(calls)
        return {key: value for key, value in message.items() if key != "tool_calls"} | {"content": content}


def _insert_sentinels(message: Message, key: str) -> Message:
    if not message.get(key):
        return message
    return {**message, key: list(map(_rename_function, message[key])) if key == "tool_calls" else _SENTINEL}


def _rename_function(tool_or_call: Mapping[str, Any]) -> dict[str, Any]:
    return {**tool_or_call, "function": {**tool_or_call["function"], "name": _SENTINEL}}


def _encode_json(value: Any) -> str:
    return json.dumps(value, ensure_ascii=False)


def _align_results(messages: Sequence[Message]) -> list[Message]:
    """Put results in the order of their calls, and a message's calls without a result after its others.

    Most templates omit the ids of calls and results, so only their positions connect them.
    """
    call_by_result = _match_results(messages)
    answered_calls = set(call_by_result.values())

    def sort_calls(index: int) -> Message:
        if not (calls := messages[index].get("tool_calls")):
            return messages[index]
        ranks = sorted(range(len(calls)), key=lambda rank: (index, rank) not in answered_calls)
        return {**messages[index], "tool_calls": [calls[rank] for rank in ranks]}

    return list(map(sort_calls, _find_result_order(messages, call_by_result)))


def _find_result_order(messages: Sequence[Message], call_by_result: Mapping[int, _CallPosition]) -> list[int]:
    order: list[int] = []
    for _, indices in _group_messages(messages):
        order += sorted(indices, key=lambda index: call_by_result.get(index, (len(messages), 0)))
    # The results of one message's calls can lie in several groups, and exchange their positions.
    results_by_message: defaultdict[int, deque[int]] = defaultdict(deque)
    for index in sorted(call_by_result, key=call_by_result.__getitem__):
        results_by_message[call_by_result[index][0]].append(index)
    return [
        results_by_message[call_by_result[index][0]].popleft() if index in call_by_result else index
        for index in order
    ]


def _match_results(messages: Sequence[Message]) -> dict[int, _CallPosition]:
    """Return the call of each result by the result's index.

    Results with one id answer its calls in order. Those with an unknown id answer the turn's other calls.
    """
    call_by_result: dict[int, _CallPosition] = {}
    pending_calls: dict[str | None, list[_CallPosition]] = {}
    turn_start = 0
    for is_result, indices in _group_messages(messages):
        if not is_result:
            for index in indices:
                turn_start = index if messages[index]["role"] == "user" else turn_start
                for rank, call in enumerate(messages[index].get("tool_calls", ())):
                    positions = pending_calls.setdefault(call.get("id"), [])
                    # Some clients number their ids per turn or reply, so a call replaces an unanswered one.
                    if positions and positions[-1][0] < max(turn_start, indices[0]):
                        positions.clear()
                    positions.append((index, rank))
            continue
        indices_by_id: defaultdict[str | None, list[int]] = defaultdict(list)
        for index in indices:
            indices_by_id[messages[index].get("tool_call_id")].append(index)
        for call_id, result_indices in indices_by_id.items():
            call_by_result |= _pop_latest_calls(pending_calls.get(call_id, []), result_indices)
        if unmatched_indices := [index for index in indices if index not in call_by_result]:
            calls = [call for call in chain(*pending_calls.values()) if call[0] >= turn_start]
            call_by_result |= _pop_latest_calls(calls, unmatched_indices)
            pending_calls.clear()
    return call_by_result


def _pop_latest_calls(calls: list[_CallPosition], result_indices: Sequence[int]) -> dict[int, _CallPosition]:
    """Remove one of calls for each result. If calls has more, those of the earliest messages remain."""
    calls.sort(key=lambda call: (call[0], -call[1]))
    answered_calls = sorted(calls.pop() for _ in result_indices if calls)
    return dict(zip(result_indices, answered_calls, strict=False))


def _group_messages(messages: Sequence[Message]) -> list[tuple[bool, list[int]]]:
    """Return the indices of consecutive results, with True, and those of the messages between, with False."""
    groups = groupby(range(len(messages)), lambda index: messages[index]["role"] == "tool")
    return [(is_result, list(indices)) for is_result, indices in groups]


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


def _convert_system_messages(messages: Sequence[Message]) -> list[Message]:
    """Make each one the start of the following user message, or otherwise a user message of its own."""
    converted: list[Message] = []
    for message in reversed(messages):
        if message["role"] == "system":
            if converted and converted[-1]["role"] == "user":
                following = converted.pop()
                message = {**following, "content": f"{message['content']}\n\n{following['content']}"}
            message = {**message, "role": "user"}
        converted.append(message)
    return converted[::-1]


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
