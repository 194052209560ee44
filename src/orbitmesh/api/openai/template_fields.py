"""Conversion of chat_template_kwargs and the reasoning effort to the variables of a chat template."""

import reprlib
from typing import Any

from orbitmesh.api.errors import ApiError
from orbitmesh.api.openai import schemas
from orbitmesh.model.text.reasoning_prompt import SWITCH_NAMES, create_switch_variables
from orbitmesh.model.text.tokenizer import Tokenizer

_KWARGS_PARAMETER = "chat_template_kwargs"


def create_template_variables(body: schemas.PromptOptions, tokenizer: Tokenizer) -> dict[str, Any]:
    """A field that turns reasoning on or off sets all of SWITCH_NAMES, since templates differ in the name."""
    variables = {name: value for name, value in body.chat_template_kwargs.items() if value is not None}
    if reserved_names := variables.keys() & tokenizer.reserved_variable_names:
        message = (
            f"{_KWARGS_PARAMETER} cannot set {min(reserved_names)!r}, which the station sets; remove it."
        )
        raise ApiError("invalid_value", message, _KWARGS_PARAMETER)
    effort_parameter = "reasoning" if body.reasoning.effort else "reasoning_effort"
    effort = body.reasoning.effort or body.reasoning_effort
    switches = _collect_switches(variables) | ({effort_parameter: effort != "none"} if effort else {})
    parameter = effort_parameter if effort else _KWARGS_PARAMETER
    if isinstance(body.reasoning.enabled, bool):
        switches["reasoning.enabled"], parameter = body.reasoning.enabled, "reasoning"
    if not switches:
        return variables
    if len(set(switches.values())) > 1:
        message = f"{' and '.join(switches)} turn reasoning both on and off; send one of them."
        raise ApiError("invalid_value", message, parameter)
    is_enabled = all(switches.values())
    if is_enabled and not (tokenizer.has_reasoning or tokenizer.has_reasoning_switch):
        message = f"{next(iter(switches))} turns on reasoning, which this model does not have; omit it."
        raise ApiError("unsupported_value", message, parameter)
    return (
        create_switch_variables(effort) if effort else dict.fromkeys(SWITCH_NAMES, is_enabled)
    ) | variables


def _collect_switches(variables: dict[str, Any]) -> dict[str, bool]:
    """Return whether each of variables that controls reasoning turns it on, by its path in the request."""
    switches = {name: variables[name] for name in SWITCH_NAMES if name in variables}
    for name, value in switches.items():
        if not isinstance(value, bool):
            message = f"{_KWARGS_PARAMETER}.{name} is {reprlib.repr(value)}; send true or false."
            raise ApiError("invalid_value", message, _KWARGS_PARAMETER)
    if "reasoning_effort" in variables:
        switches["reasoning_effort"] = variables["reasoning_effort"] != "none"
    return {f"{_KWARGS_PARAMETER}.{name}": value for name, value in switches.items()}
