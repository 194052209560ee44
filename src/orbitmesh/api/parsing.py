"""Conversion of request bodies to token ids and stream requests."""

import hashlib
import time
from typing import Any

import msgspec

from orbitmesh.api import limits, schemas
from orbitmesh.api.bodies import convert_fields, decode_fields
from orbitmesh.api.errors import ApiError
from orbitmesh.api.formatting import ResponseOptions
from orbitmesh.errors import UsageError
from orbitmesh.model.tokenizer import Tokenizer
from orbitmesh.protocol.streams import StreamRequest

DEFAULT_COMPLETION_TOKENS = 16


class RequestParser:
    """Touches no station state, so its methods can run in a worker thread."""

    def __init__(self, tokenizer: Tokenizer, context_limit: int, vocabulary_size: int) -> None:
        """vocabulary_size is the model's, which can have padding ids that the tokenizer lacks."""
        self._tokenizer = tokenizer
        self._context_limit = context_limit
        self._vocabulary_size = vocabulary_size

    def parse_generation(
        self, data: bytes, is_chat: bool, scope: str, idempotency_key: str | None
    ) -> tuple[StreamRequest, bool]:
        """Return the request, and whether the client asked for a streaming response."""
        if idempotency_key is not None and not 0 < len(idempotency_key) <= limits.MAX_IDEMPOTENCY_KEY_LENGTH:
            message = f"Idempotency-Key must have 1 to {limits.MAX_IDEMPOTENCY_KEY_LENGTH} characters."
            raise ApiError("invalid_value", message, "Idempotency-Key")
        fields = decode_fields(data)
        schemas.reject_unsupported_values(fields, schemas.GENERATION_NEUTRAL_VALUES)
        body: schemas.GenerationBody
        if is_chat:
            body = convert_fields(fields, schemas.ChatBody)
            token_ids = self._encode_messages(body.messages, body)
        else:
            body = convert_fields(fields, schemas.CompletionBody)
            token_ids = self._encode_prompt(body)
        self._check_token_ids(token_ids, "messages" if is_chat else "prompt")
        options = ResponseOptions(
            is_chat=is_chat,
            created=int(time.time()),
            include_usage=bool(body.stream_options.include_usage),
            include_continuous_usage=bool(body.stream_options.continuous_usage_stats),
            return_token_ids=body.return_token_ids,
        )
        request = StreamRequest(
            prompt_token_ids=tuple(token_ids),
            max_tokens=self._resolve_max_tokens(body, len(token_ids), is_chat),
            ignore_eos=body.ignore_eos,
            stop=tuple(filter(None, [body.stop] if isinstance(body.stop, str) else body.stop)),
            return_trace=body.return_trace,
            scope=scope,
            options=msgspec.json.encode(options),
            idempotency_key=idempotency_key,
            body_digest=hashlib.sha256(msgspec.json.encode([is_chat, fields], order="sorted")).hexdigest(),
            skip_special_tokens=(
                not body.ignore_eos if body.skip_special_tokens is None else body.skip_special_tokens
            ),
            continues_prompt=not is_chat or body.continue_final_message,
            cache_salt=body.cache_salt and hashlib.sha256(body.cache_salt.encode()).hexdigest(),
        )
        return request, body.stream

    def tokenize_body(self, data: bytes) -> dict[str, Any]:
        fields = decode_fields(data)
        schemas.reject_unsupported_values(fields, schemas.PROMPT_NEUTRAL_VALUES)
        body = convert_fields(fields, schemas.TokenizeBody)
        if body.messages is not None and body.prompt is None:
            token_ids = self._encode_messages(body.messages, body)
        elif body.prompt is not None and body.messages is None:
            token_ids = self._encode_text(body.prompt, body)
        else:
            raise ApiError("invalid_value", "The body needs exactly one of prompt and messages.", "prompt")
        result = {"tokens": token_ids, "count": len(token_ids), "max_model_len": self._context_limit}
        if body.return_token_strs:
            result["token_strs"] = self._tokenizer.get_token_strings(token_ids)
        return result

    def detokenize_body(self, data: bytes) -> dict[str, Any]:
        body = convert_fields(decode_fields(data), schemas.DetokenizeBody)
        self._check_token_ids(body.tokens, "tokens")
        return {"prompt": self._tokenizer.decode_tokens(body.tokens, body.skip_special_tokens)}

    def _encode_messages(
        self, messages: list[schemas.ChatMessage], options: schemas.PromptOptions
    ) -> list[int]:
        if options.continue_final_message and options.add_generation_prompt:
            message = "continue_final_message and add_generation_prompt are both true; set at most one."
            raise ApiError("invalid_value", message, "continue_final_message")
        turns = [message.create_template_input() for message in messages]
        texts = [value for turn in turns for key, value in turn.items() if key != "role"]
        self._check_length(sum(map(len, texts)), "messages")
        # Each one is encoded by a separate call, and gives at least one token.
        if sum(map(self._tokenizer.count_control_tokens, texts)) > self._context_limit:
            message = f"messages spells more than {self._context_limit} control tokens; shorten it."
            raise ApiError("context_length_exceeded", message, "messages")
        try:
            return self._tokenizer.encode_chat(
                turns,
                add_generation_prompt=(
                    options.add_generation_prompt is not False and not options.continue_final_message
                ),
                continue_final_message=options.continue_final_message,
                add_special_tokens=bool(options.add_special_tokens),
            )
        except UsageError as error:
            raise ApiError("invalid_value", str(error), "messages") from None

    def _encode_text(self, text: str, options: schemas.PromptOptions) -> list[int]:
        self._check_length(len(text), "prompt")
        try:
            return self._tokenizer.encode_text(text, options.add_special_tokens is not False)
        except UsageError as error:
            raise ApiError("invalid_value", str(error), "prompt") from None

    def _encode_prompt(self, body: schemas.CompletionBody) -> list[Any]:
        prompt: str | list[Any] = body.prompt
        if isinstance(prompt, list) and len(prompt) == 1 and not isinstance(prompt[0], int):
            prompt = prompt[0]
        return self._encode_text(prompt, body) if isinstance(prompt, str) else prompt

    def _check_length(self, length: int, parameter: str) -> None:
        max_length = self._context_limit * limits.MAX_CHARACTERS_PER_TOKEN
        if length > max_length:
            message = (
                f"{parameter} has length {length}, which exceeds the limit of {max_length} "
                f"for a context of {self._context_limit} tokens; shorten it."
            )
            raise ApiError("context_length_exceeded", message, parameter)

    def _check_token_ids(self, token_ids: list[Any], parameter: str) -> None:
        self._check_length(len(token_ids), parameter)
        vocabulary_size = self._vocabulary_size
        for token_id in token_ids:
            if not isinstance(token_id, int):
                message = f"A batch in {parameter} is not supported; send one request per prompt."
                raise ApiError("unsupported_value", message, parameter)
            if not 0 <= token_id < vocabulary_size:
                message = f"{parameter} contains the token id {token_id}; use 0 to {vocabulary_size - 1}."
                raise ApiError("invalid_value", message, parameter)

    def _resolve_max_tokens(self, body: schemas.GenerationBody, prompt_length: int, is_chat: bool) -> int:
        parameter = "messages" if is_chat else "prompt"
        if prompt_length == 0:
            raise ApiError("invalid_value", f"{parameter} has no tokens; send at least one.", parameter)
        remaining_count = self._context_limit - prompt_length
        requested_count = body.max_completion_tokens or body.max_tokens
        if (requested_count or 1) > remaining_count:
            message = (
                f"The context limit is {self._context_limit} tokens, but the prompt has {prompt_length} and "
                f"the reply needs {requested_count or 1}; shorten {parameter} or lower max_tokens."
            )
            raise ApiError("context_length_exceeded", message, parameter)
        return requested_count or (
            remaining_count if is_chat else min(remaining_count, DEFAULT_COMPLETION_TOKENS)
        )
