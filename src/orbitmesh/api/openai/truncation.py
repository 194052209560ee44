"""Chooses the messages that `truncation: "auto"` keeps. journal/truncation.md compares the alternatives.

A cut is the index of the first message that is kept. Cuts lie on a grid of token positions that counts from
the conversation's start, so a later turn finds the same cut, and with it the cached prefix, at any station.
"""

from bisect import bisect_left
from collections.abc import Callable, Sequence
from itertools import accumulate

from orbitmesh.api.openai.schemas import ChatMessage
from orbitmesh.model.text.call_formats import CALL_FORMATS

DEFAULT_REPLY_SHARE = 1 / 8
"""The share of the context that stays free for the reply of a request without max_tokens."""
_MAX_STEP_SHARE = 2 / 3
"""One step drops at most about this share of the tokens that are available to the turns."""
_HEADER_TOKEN_COUNT = 4
"""An estimate of the tokens that a template adds to a message. Only the grid depends on it."""
_SYSTEM_ROLES = ("system", "developer")


def select_messages(
    messages: Sequence[ChatMessage],
    count_tokens: Callable[[str], int],
    does_fit: Callable[[list[int]], bool],
    context_limit: int,
    available_count: int,
) -> list[int]:
    """Return the indices of the messages to keep, or of the fewest possible if no selection fits.

    does_fit takes such indices. available_count is the context without the reply and the tools.
    """
    sizes = [_HEADER_TOKEN_COUNT + count_tokens(_join_texts(message)) for message in messages]
    for index, message in enumerate(messages):
        if message.role in _SYSTEM_ROLES:
            available_count, sizes[index] = available_count - sizes[index], 0
    positions = list(accumulate(sizes, initial=0))
    if positions[-1] <= available_count and does_fit(all_indices := list(range(len(messages)))):
        return all_indices
    # Halving makes the grids of different max_tokens share their points.
    step = context_limit
    while step > max(1, available_count * _MAX_STEP_SHARE):
        step //= 2
    cuts = _list_grid_cuts(messages, positions, step)

    def does_cut_fit(cut: int) -> bool:
        return does_fit(_list_kept_indices(messages, cut))

    # An exponential search from the end renders no selection that is much larger than the context.
    distance = 1
    while distance < len(cuts) and does_cut_fit(cuts[-1 - distance]):
        distance *= 2
    index = bisect_left(
        cuts, True, max(0, len(cuts) - distance), len(cuts) - 1 - distance // 2, key=does_cut_fit
    )
    return _list_kept_indices(messages, cuts[index])


def _join_texts(message: ChatMessage) -> str:
    """Estimate what a template renders of an earlier turn: calls with their notation, and no reasoning."""
    functions = [call.function for call in message.tool_calls or ()]
    calls = [f'{{"name": "{function.name}", "arguments": {function.arguments}}}' for function in functions]
    text = message.get_text() + CALL_FORMATS["hermes"].render_calls(calls)
    return f"<tool_response>\n{text}\n</tool_response>" if message.role == "tool" else text


def _list_grid_cuts(messages: Sequence[ChatMessage], positions: list[int], step: int) -> list[int]:
    """Return 0, the first cut after each multiple of step, and then every cut after the last of those.

    positions[i] counts the tokens before message i. Only a turn that exceeds step has a grid cut inside.
    """
    cuts = _list_cuts(messages)
    grid_cuts = [0]
    turn_position = 0
    for cut in cuts:
        position = positions[cut]
        if messages[cut].role == "user":
            turn_position = position
        elif position - turn_position < step:
            continue
        if position // step > positions[grid_cuts[-1]] // step:
            grid_cuts.append(cut)
    return grid_cuts + [cut for cut in cuts if cut > grid_cuts[-1]]


def _list_cuts(messages: Sequence[ChatMessage]) -> list[int]:
    """Return the starts of turns, and of the assistant's further messages in one, that split no call."""
    last_result_indices = list(range(len(messages)))
    """For a message with calls, the index of their last result."""
    call_indices: dict[str | None, int] = {}
    last_call_index = None
    for index, message in enumerate(messages):
        if message.tool_calls:
            call_indices |= {call.id: index for call in message.tool_calls}
            last_call_index = index
        elif message.role == "tool" and last_call_index is not None:
            last_result_indices[call_indices.get(message.tool_call_id, last_call_index)] = index
    end_indices = list(accumulate(last_result_indices, max))

    def starts_part(index: int) -> bool:
        role = messages[index].role
        is_further_reply = role == "assistant" and messages[index - 1].role != "user"
        return role == "user" or (is_further_reply and index < len(messages) - 1)

    return [
        index for index in range(1, len(messages)) if end_indices[index - 1] < index and starts_part(index)
    ]


def _list_kept_indices(messages: Sequence[ChatMessage], cut: int) -> list[int]:
    """System messages stay, and so does the user's message of a turn that is cut inside."""
    turn_index = next((index for index in range(cut, -1, -1) if messages[index].role == "user"), None)
    return [
        index
        for index, message in enumerate(messages)
        if index >= cut or index == turn_index or message.role in _SYSTEM_ROLES
    ]
