"""The JSON of completions and the server-sent events of their chunks."""

from collections.abc import Sequence
from typing import Any

import msgspec

from orbitmesh.protocol.streams import FinishReason, StreamRequest, Token
from orbitmesh.scenario.nodes import NodeDirectory

Delivery = tuple[Token, str, FinishReason | None]
"""A saved token, the text that it releases, and the finish reason if it is the last."""

KEEP_ALIVE_COMMENT = b": keep-alive\n\n"


class ResponseOptions(msgspec.Struct, frozen=True, kw_only=True):
    """Saved with the request, so that a resume at any station gives the same chunks."""

    version: int = 1
    is_chat: bool = True
    created: int = 0
    include_usage: bool = False
    include_continuous_usage: bool = False
    return_token_ids: bool = False


def get_id_prefix(is_chat: bool) -> str:
    return "chatcmpl-" if is_chat else "cmpl-"


def encode_event(payload: dict[str, Any]) -> bytes:
    return b"data: %b\n\n" % msgspec.json.encode(payload)


class CompletionFormatter:
    """Formats the tokens of one stream."""

    def __init__(self, stream_id: str, request: StreamRequest, model_name: str, nodes: NodeDirectory) -> None:
        self._request = request
        self._nodes = nodes
        self._options = options = msgspec.json.decode(request.options, type=ResponseOptions)
        self.completion_id = get_id_prefix(options.is_chat) + stream_id
        self._header = {
            "id": self.completion_id,
            "object": "chat.completion.chunk" if options.is_chat else "text_completion",
            "created": options.created,
            "model": model_name,
        }

    def encode_token_event(self, token: Token, text: str, finish_reason: FinishReason | None) -> bytes:
        choice = self._create_choice("delta", text, finish_reason)
        chunk: dict[str, Any] = {
            **self._header,
            "choices": [choice],
            "sequence_number": token.sequence_number,
            "epoch": token.epoch,
            "state_digest": token.state_digest,
        }
        if token.sequence_number == 0:
            self._add_first_fields(chunk, choice, "delta")
        if self._options.return_token_ids:
            choice["token_ids"] = [token.token_id]
        if self._request.return_trace:
            chunk["trace"] = self._format_trace(token)
        if self._options.include_usage and self._options.include_continuous_usage:
            chunk["usage"] = self._create_usage(token.sequence_number + 1, token.cached_count)
        return encode_event(chunk)

    def encode_final_events(
        self, finish_reason: FinishReason, token_count: int, held_text: str, cached_count: int
    ) -> bytes:
        events = b""
        if finish_reason == "cancelled":  # The only reason that no token carries.
            events += encode_event(
                {**self._header, "choices": [self._create_choice("delta", held_text, finish_reason)]}
            )
        if self._options.include_usage:
            events += encode_event(
                {**self._header, "choices": [], "usage": self._create_usage(token_count, cached_count)}
            )
        return events + b"data: [DONE]\n\n"

    def encode_traces(self, deliveries: Sequence[Delivery]) -> list[msgspec.Raw]:
        return [msgspec.Raw(msgspec.json.encode(self._format_trace(token))) for token, _, _ in deliveries]

    def encode_completion(
        self,
        deliveries: Sequence[Delivery],
        first_traces: list[msgspec.Raw],
        finish_reason: FinishReason,
        token_count: int,
        held_text: str,
        cached_count: int,
    ) -> bytes:
        tokens = [token for token, _, _ in deliveries]
        text = "".join(text for _, text, _ in deliveries) + held_text
        choice = self._create_choice("message", text, finish_reason)
        completion: dict[str, Any] = {
            **self._header,
            "object": "chat.completion" if self._options.is_chat else "text_completion",
            "choices": [choice],
            "usage": self._create_usage(token_count, cached_count),
            "epochs": [token.epoch for token in tokens],
            "state_digests": [token.state_digest for token in tokens],
        }
        self._add_first_fields(completion, choice, "message")
        if self._options.return_token_ids:
            choice["token_ids"] = [token.token_id for token in tokens]
        if self._request.return_trace:
            completion["traces"] = first_traces + self.encode_traces(deliveries[len(first_traces) :])
        return msgspec.json.encode(completion)

    def _create_choice(self, chat_key: str, text: str, finish_reason: FinishReason | None) -> dict[str, Any]:
        if self._options.is_chat:
            return {"index": 0, chat_key: {"content": text}, "logprobs": None, "finish_reason": finish_reason}
        return {"index": 0, "text": text, "logprobs": None, "finish_reason": finish_reason}

    def _add_first_fields(self, payload: dict[str, Any], choice: dict[str, Any], chat_key: str) -> None:
        """Add the role and the prompt's token ids, at the locations that vLLM uses."""
        if self._options.is_chat:
            choice[chat_key]["role"] = "assistant"
        if self._options.return_token_ids:
            (payload if self._options.is_chat else choice)["prompt_token_ids"] = (
                self._request.prompt_token_ids
            )

    def _create_usage(self, token_count: int, cached_count: int) -> dict[str, Any]:
        prompt_length = len(self._request.prompt_token_ids)
        return {
            "prompt_tokens": prompt_length,
            "completion_tokens": token_count,
            "total_tokens": prompt_length + token_count,
            "prompt_tokens_details": {"cached_tokens": cached_count},
        }

    def _format_trace(self, token: Token) -> list[dict[str, Any]]:
        get_name = self._nodes.get_name
        return [
            {
                "layer": entry.layer,
                "block": entry.block,
                "satellite": get_name(entry.satellite),
                "epoch": entry.epoch,
            }
            for entry in token.trace or ()
        ]
