"""How a prompt turns a model's reasoning on and off."""

from collections.abc import Mapping
from typing import Any

from orbitmesh.model.text.call_formats import REASONING_END, REASONING_START

SWITCH_NAMES = ("enable_thinking", "thinking")
"""The boolean variables by which chat templates turn reasoning on and off."""


def create_switch_variables(effort: str) -> dict[str, Any]:
    """effort is a value of the API's reasoning_effort."""
    return dict.fromkeys(SWITCH_NAMES, effort != "none") | {"reasoning_effort": effort}


def is_reasoning_off(variables: Mapping[str, Any]) -> bool:
    return any(variables.get(name) is False for name in SWITCH_NAMES)


def close_reasoning(prompt: str, can_start_block: bool) -> str:
    """End the block that prompt opens. Otherwise add an empty one, if the reply could start its own."""
    ending = prompt.rstrip()
    if ending.endswith(REASONING_START):
        return f"{ending}\n\n{REASONING_END}\n\n"
    if can_start_block and not ending.endswith(REASONING_END):
        return f"{prompt}{REASONING_START}\n\n{REASONING_END}\n\n"
    return prompt
