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

    def __init__(self, tokenizer: Tokenizer, context_limit: int) -> None:
        self._tokenizer = tokenizer
        self._context_limit = context_limit

    def parse_generation(
        self, data: bytes, is_chat: bool, scope: str, idempotency_key: str | None
    ) -> tuple[StreamRequest, bool]:
        """Return the request, and whether the client asked for a streaming response."""
        if idempotency_key is not None and not 0 < len(idempotency_key) <= limits.MAX_IDEMPOTENCY_KEY_LENGTH:
            message = f"Idempotency-Key must have 1 to {limits.MAX_IDEMPOTENCY_KEY_LENGTH} characters."
            raise ApiError("invalid_value", message, "Idempotency-Key")
        fields = decode_fields(data)
        schemas.reject_unsupported_values(fields)
        body: schemas.GenerationBody
        if is_chat:
            body = convert_fields(fields, schemas.ChatBody)
            token_ids = self._encode_messages(body.messages)
        else:
            body = convert_fields(fields, schemas.CompletionBody)
            token_ids = self._encode_prompt(body.prompt)
        options = ResponseOptions(
            is_chat=is_chat,
            created=int(time.time()),
            include_usage=bool(body.stream_options.include_usage),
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
        )
        return request, body.stream

    def tokenize_body(self, data: bytes) -> dict[str, Any]:
        body = convert_fields(decode_fields(data), schemas.TokenizeBody)
        if body.messages is not None:
            token_ids = self._encode_messages(body.messages)
        elif body.prompt is not None:
            token_ids = self._encode_text(body.prompt)
        else:
            raise ApiError("invalid_value", "The body needs prompt or messages.", "prompt")
        return {"tokens": token_ids, "count": len(token_ids), "max_model_len": self._context_limit}

    def detokenize_body(self, data: bytes) -> dict[str, Any]:
        token_ids = convert_fields(decode_fields(data), schemas.DetokenizeBody).tokens
        self._check_token_ids(token_ids, "tokens")
        return {"prompt": self._tokenizer.decode_tokens(token_ids)}

    def _encode_messages(self, messages: list[schemas.ChatMessage]) -> list[int]:
        turns = [
            {
                "role": "system" if message.role == "developer" else message.role,
                "content": message.join_content(),
            }
            for message in messages
        ]
        self._check_length(sum(len(turn["content"]) for turn in turns), "messages")
        try:
            return self._tokenizer.encode_chat(turns)
        except UsageError as error:
            raise ApiError("invalid_value", str(error), "messages") from None

    def _encode_text(self, text: str) -> list[int]:
        self._check_length(len(text), "prompt")
        try:
            return self._tokenizer.encode_text(text)
        except UsageError as error:
            raise ApiError("invalid_value", str(error), "prompt") from None

    def _encode_prompt(self, prompt: str | list[Any]) -> list[int]:
        if isinstance(prompt, list) and len(prompt) == 1 and not isinstance(prompt[0], int):
            prompt = prompt[0]
        if isinstance(prompt, str):
            return self._encode_text(prompt)
        self._check_token_ids(prompt, "prompt")
        return prompt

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
        vocabulary_size = self._tokenizer.vocabulary_size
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
