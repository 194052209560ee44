"""Chooses the grammar and the call format for a request's tools and response_format."""

import json
from collections.abc import Callable
from typing import Any, NamedTuple

from msgspec.structs import replace

from orbitmesh.api.errors import ApiError
from orbitmesh.api.openai import schemas
from orbitmesh.api.openai.template_fields import create_template_variables
from orbitmesh.model.grammar.grammar import (
    GrammarError,
    create_call_grammar,
    create_json_grammar,
    create_start_rules,
    remove_annotations,
)
from orbitmesh.model.text.call_formats import CALL_FORMATS, REASONING_END, REASONING_START, Reasoning
from orbitmesh.model.text.reasoning_prompt import is_reasoning_off
from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.streams import StreamRequest

_NO_PARAMETERS = {"type": "object", "additionalProperties": False}
_PROMPT_SUFFIX_LENGTH = 16
"""Enough tokens for REASONING_END and the whitespace after it."""


class Constraints(NamedTuple):
    grammars: dict[str, str]
    """By request parameter. The last one applies."""
    call_format: str = ""
    reasoning: Reasoning = "none"
    reasoning_block: Reasoning = "none"
    """ResponseOptions describes these two."""

    def adapt_request(self, request: StreamRequest, tokenizer: Tokenizer) -> StreamRequest:
        """Keep the markers that CallParser and ReasoningParser read in the text."""
        markers: list[str] = []
        if call_format := CALL_FORMATS.get(self.call_format):
            markers += [*call_format.start_markers, call_format.end_marker]
        if call_format or self.reasoning_block != "none":
            markers += [REASONING_START, REASONING_END]
        token_ids = map(tokenizer.find_special_id, markers if request.skip_special_tokens else ())
        return replace(
            request, kept_token_ids=tuple(token_id for token_id in token_ids if token_id is not None)
        )


def choose_constraints(body: schemas.GenerationBody, tokenizer: Tokenizer, prompt: Any) -> Constraints:
    """prompt is read only for a chat, whose prompt is token ids."""
    grammars: dict[str, str] = {}

    def add_grammar(parameter: str, create_grammar: Callable[[], str]) -> None:
        try:
            grammars[parameter] = create_grammar()
        except GrammarError as error:
            raise ApiError("invalid_value", f"In {parameter}, {error}.", parameter) from None

    block = _find_reasoning_block(body, tokenizer, prompt) if isinstance(body, schemas.ChatBody) else "none"
    reply_schema = _get_reply_schema(body.response_format)
    if reply_schema is not None:
        add_grammar(
            "response_format", lambda: create_json_grammar(reply_schema, create_start_rules(tokenizer, block))
        )
    if not isinstance(body, schemas.ChatBody) or not (functions := _select_functions(body)):
        return Constraints(grammars, reasoning_block=block)
    format_name = tokenizer.tool_prompt.format_name
    allows_text = body.tool_choice == "auto"
    allows_many_calls = body.parallel_tool_calls and isinstance(body.tool_choice, str)
    has_strict_function = any(is_strict for _, is_strict in functions.values())
    reasoning = block
    parser_reasoning: Reasoning = "none"
    if allows_text and reply_schema is None:
        reasoning = "open" if _opens_reasoning(body, tokenizer, prompt) else "optional"
        parser_reasoning = reasoning if block == "none" else "optional"
    if grammars or has_strict_function or not (allows_text and allows_many_calls):
        add_grammar(
            "tools",
            lambda: create_call_grammar(
                tokenizer,
                CALL_FORMATS[format_name],
                functions,
                allows_many_calls,
                allows_text,
                reply_schema,
                reasoning,
            ),
        )
    return Constraints(grammars, format_name, parser_reasoning, block)


def _find_reasoning_block(body: schemas.ChatBody, tokenizer: Tokenizer, token_ids: list[int]) -> Reasoning:
    """Return how the reply starts with reasoning that is separated from its answer."""
    if not (tokenizer.has_reasoning and body.separate_reasoning):
        return "none"
    if _opens_reasoning(body, tokenizer, token_ids):
        return "open"
    is_off = is_reasoning_off(create_template_variables(body, tokenizer))
    is_closed = body.continue_final_message or _decode_ending(tokenizer, token_ids).endswith(REASONING_END)
    return "none" if is_off or is_closed else "optional"


def _decode_ending(tokenizer: Tokenizer, token_ids: list[int]) -> str:
    return tokenizer.decode_tokens(token_ids[-_PROMPT_SUFFIX_LENGTH:]).rstrip()


def _opens_reasoning(body: schemas.ChatBody, tokenizer: Tokenizer, token_ids: list[int]) -> bool:
    if body.continue_final_message:
        content = body.messages[-1].get_text()
        return content.lstrip().startswith(REASONING_START) and REASONING_END not in content
    return _decode_ending(tokenizer, token_ids).endswith(REASONING_START)


def add_schema_instructions(
    turns: list[dict[str, Any]], response_format: schemas.ResponseFormat | None, has_tools: bool
) -> None:
    """Show the model a schema that has annotations, which its grammar lacks.

    A new system message would replace the template's default one.
    """
    if not (response_format and response_format.type == "json_schema" and response_format.json_schema):
        return
    schema, description = response_format.json_schema.schema, response_format.json_schema.description
    if not description and remove_annotations(schema) == schema:
        return
    request = "Unless you call a function, reply" if has_tools else "Reply"
    lines = [
        description,
        f"{request} with JSON that matches this schema:",
        json.dumps(schema, ensure_ascii=False),
    ]
    instructions = "\n".join(filter(None, lines))
    if turn := next((turn for turn in turns if turn["role"] in ("system", "user")), None):
        turn["content"] += f"\n\n{instructions}"
    else:
        turns.insert(0, {"role": "user", "content": instructions})


def _get_reply_schema(response_format: schemas.ResponseFormat | None) -> dict[str, Any] | None:
    if response_format is None or response_format.type == "text":
        return None
    if response_format.type == "json_object":
        return {"type": "object"}
    if response_format.json_schema is None or response_format.json_schema.schema is None:
        message = "response_format has the type json_schema but no schema; add one, or use json_object."
        raise ApiError("invalid_value", message, "response_format")
    return response_format.json_schema.schema


def _select_functions(body: schemas.ChatBody) -> dict[str, tuple[dict[str, Any], bool]]:
    """Return the functions that the reply may call, as create_call_grammar takes them."""
    functions: dict[str, tuple[dict[str, Any], bool]] = {}
    for function in (tool.function for tool in body.tools):
        schema = {"type": "object"} | (function.parameters or _NO_PARAMETERS)
        if function.name in functions:
            raise ApiError("invalid_value", f"tools has two functions named {function.name!r}.", "tools")
        if schema["type"] != "object":
            message = f"The parameters of {function.name!r} in tools must have the type object."
            raise ApiError("invalid_value", message, "tools")
        functions[function.name] = schema, bool(function.strict)
    if isinstance(body.tool_choice, schemas.NamedToolChoice):
        name = body.tool_choice.function.name
        if name not in functions:
            raise ApiError("invalid_value", f"tool_choice names {name!r}; add it to tools.", "tool_choice")
        return {name: functions[name]}
    if body.tool_choice == "required" and not functions:
        raise ApiError("invalid_value", "tool_choice is required, but tools is empty.", "tool_choice")
    return {} if body.tool_choice == "none" else functions
