"""Conversion of a request's messages or text to token ids, within the limits on their size."""

from collections.abc import Callable
from typing import Any

import msgspec
from msgspec.structs import replace

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.bodies import convert_fields
from orbitmesh.api.openai import schemas
from orbitmesh.api.openai.constraints import add_schema_instructions
from orbitmesh.api.openai.template_fields import create_template_variables
from orbitmesh.api.openai.truncation import DEFAULT_REPLY_SHARE, select_messages
from orbitmesh.errors import UsageError
from orbitmesh.model.text.tokenizer import Tokenizer


class PromptEncoder:
    def __init__(self, tokenizer: Tokenizer, context_limit: int) -> None:
        self._tokenizer = tokenizer
        self._context_limit = context_limit

    def truncate_messages(
        self, fields: dict[str, Any], can_save: Callable[[list[Any]], bool] = lambda _: True
    ) -> dict[str, Any]:
        """Return the fields of a chat without the messages that its truncation drops.

        can_save is a further limit on the messages that stay.
        """
        if fields.get("truncation") != "auto":
            return fields
        body = convert_fields(fields, schemas.HistoryBody)
        context_limit = self._context_limit
        reply_count = (
            body.max_completion_tokens or body.max_tokens or int(context_limit * DEFAULT_REPLY_SHARE)
        )
        max_prompt_length = context_limit - reply_count

        def count_tokens(text: str) -> int:
            is_too_long = len(text) > context_limit * limits.MAX_CHARACTERS_PER_TOKEN
            return context_limit if is_too_long else len(self._tokenizer.encode_text(text, False))

        def does_fit(indices: list[int]) -> bool:
            messages = [fields["messages"][index] for index in indices]
            if len(messages) > limits.MAX_MESSAGE_COUNT or not can_save(messages):
                return False
            selection = replace(body, messages=[body.messages[index] for index in indices])
            try:
                return len(self.encode_messages(selection, fields)) <= max_prompt_length
            except ApiError as error:
                if error.code != "context_length_exceeded":
                    raise
                return False

        tool_count = count_tokens(msgspec.json.encode(fields.get("tools", [])).decode())
        indices = select_messages(
            body.messages, count_tokens, does_fit, context_limit, max_prompt_length - tool_count
        )
        return fields | {"messages": [fields["messages"][index] for index in indices]}

    def encode_messages(
        self, options: schemas.ChatBody | schemas.TokenizeBody, fields: dict[str, Any]
    ) -> list[int]:
        if options.continue_final_message and options.add_generation_prompt:
            message = "continue_final_message and add_generation_prompt are both true; set at most one."
            raise ApiError("invalid_value", message, "continue_final_message")
        messages = options.messages or []
        calls = [call for message in messages for call in message.tool_calls or ()]
        self.check_length(sum(len(call.function.arguments) for call in calls), "messages")  # Before decoding.
        turns = [message.create_template_input() for message in messages]
        variables = create_template_variables(options, self._tokenizer)
        # The template gets the tools as the client wrote them.
        tools = fields.get("tools", []) if options.tool_choice != "none" else []
        add_schema_instructions(turns, options.response_format, bool(tools))
        values = [value for turn in turns for key, value in turn.items() if key != "role"]
        values += [*tools, *variables.values()]
        texts = [value if isinstance(value, str) else msgspec.json.encode(value).decode() for value in values]
        self.check_length(sum(map(len, texts)), "messages")
        # Each one is encoded by a separate call, and gives at least one token.
        if sum(map(self._tokenizer.count_control_tokens, texts)) > self._context_limit:
            message = f"messages spells more than {self._context_limit} control tokens; shorten it."
            raise ApiError("context_length_exceeded", message, "messages")
        try:
            return self._tokenizer.encode_chat(
                turns,
                tools=tools,
                variables=variables,
                add_generation_prompt=(
                    options.add_generation_prompt is not False and not options.continue_final_message
                ),
                continue_final_message=options.continue_final_message,
                add_special_tokens=bool(options.add_special_tokens),
                ignore_eos=options.ignore_eos,
            )
        except UsageError as error:
            raise ApiError("invalid_value", str(error), "messages") from None

    def encode_text(self, text: str, options: schemas.PromptOptions) -> list[int]:
        self.check_length(len(text), "prompt")
        try:
            return self._tokenizer.encode_text(text, options.add_special_tokens is not False)
        except UsageError as error:
            raise ApiError("invalid_value", str(error), "prompt") from None

    def check_length(self, length: int, parameter: str) -> None:
        max_length = self._context_limit * limits.MAX_CHARACTERS_PER_TOKEN
        if length > max_length:
            message = (
                f"{parameter} has length {length}, which exceeds the limit of {max_length} "
                f"for a context of {self._context_limit} tokens; shorten it."
            )
            raise ApiError("context_length_exceeded", message, parameter)
