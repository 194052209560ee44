"""The JSON of chat and text completions, and the server-sent events of their chunks."""

from collections.abc import Sequence
from typing import Any

import msgspec

from orbitmesh.api.errors import ApiError
from orbitmesh.api.openai.call_parser import ReplyPart, create_call_id
from orbitmesh.api.openai.formatting import (
    DONE_EVENT,
    Delivery,
    Finish,
    Formatter,
    ResponseOptions,
    ServedModel,
    encode_event,
    encode_traces,
    format_trace,
    needs_all_tokens,
)
from orbitmesh.api.openai.logprobs import CompletionLogprobs, format_chat_logprobs
from orbitmesh.protocol.streams import FinishReason, StreamRequest, Token


class CompletionFormatter(Formatter):
    """A Formatter that numbers a chunk by its token."""

    def __init__(
        self,
        stream_id: str,
        request: StreamRequest,
        options: ResponseOptions,
        model: ServedModel,
        starting_after: int,
    ) -> None:
        super().__init__("chat" if options.is_chat else "completions", stream_id, request, options, model)
        self._starting_after = starting_after
        self._has_reached_start = starting_after < 0 or not needs_all_tokens(request)
        self._parser = self._create_call_parser() if options.call_format else None
        self._has_logprobs = request.sampling.top_logprob_count is not None
        has_columns = self._has_logprobs and not options.is_chat
        self._columns = CompletionLogprobs(model.tokenizer, request, options.version) if has_columns else None
        self._unsent_tokens: list[Token] = []
        """Those that may still turn out to be omitted reasoning."""
        self._header = {
            "id": self.completion_id,
            "object": "chat.completion.chunk" if options.is_chat else "text_completion",
            "created": options.created,
            "model": model.name,
            "system_fingerprint": model.fingerprint,
            **self._tier_fields,
        }

    @property
    def has_reached_start(self) -> bool:
        return self._has_reached_start

    def encode_first_events(self) -> bytes:
        return b""

    def encode_token_event(self, token: Token, text: str, finish_reason: FinishReason | None) -> bytes:
        text = self._reasoning_parser.add_token(text, finish_reason is not None)
        choice = self._create_choice("delta", [token], text, finish_reason)
        if token.sequence_number <= self._starting_after:
            self._has_reached_start = token.sequence_number == self._starting_after
            return b""
        chunk: dict[str, Any] = {
            **self._header,
            "choices": [choice],
            "sequence_number": token.sequence_number,
            "epoch": token.epoch,
            "state_digest": token.state_digest,
        }
        if token.sequence_number == 0:
            self._add_first_fields(chunk, choice, "delta")
        if self._request.return_trace:
            chunk["trace"] = format_trace(token)
        if self._options.include_usage and self._options.include_continuous_usage:
            chunk["usage"] = self._create_usage(token.sequence_number + 1, token.cached_count)
        return encode_event(chunk)

    def encode_final_events(self, finish: Finish) -> bytes:
        if self.error:
            return self.encode_error_event(self.error)
        finish_reason, token_count, held_text, cached_count = finish
        events = b""
        if finish_reason == "cancelled":  # The only reason that no token carries.
            choice = self._create_choice("delta", [], self._reasoning_parser.flush(held_text), finish_reason)
            choice.pop("token_ids", None)
            if self._options.is_chat and token_count == 0:
                choice["delta"]["role"] = "assistant"
            events += encode_event({**self._header, "choices": [choice]})
        if self._options.include_usage:
            events += encode_event(
                {**self._header, "choices": [], "usage": self._create_usage(token_count, cached_count)}
            )
        return events + DONE_EVENT

    def encode_error_event(self, error: ApiError) -> bytes:
        return encode_event(error.create_body())

    def create_result(
        self, deliveries: Sequence[Delivery], first_traces: list[msgspec.Raw], finish: Finish
    ) -> dict[str, Any]:
        finish_reason, token_count, held_text, cached_count = finish
        tokens = [token for token, _, _ in deliveries]
        text = "".join(self._reasoning_parser.add_token(text, False) for _, text, _ in deliveries)
        text += self._reasoning_parser.flush(held_text)
        choice = self._create_choice("message", tokens, text, finish_reason)
        if self.error:
            raise self.error
        reply_tokens = [] if self._options.omits_reply else tokens
        completion: dict[str, Any] = {
            **self._header,
            "object": "chat.completion" if self._options.is_chat else "text_completion",
            "choices": [choice],
            "usage": self._create_usage(token_count, cached_count),
            "epochs": [token.epoch for token in reply_tokens],
            "state_digests": [token.state_digest for token in reply_tokens],
        }
        self._add_first_fields(completion, choice, "message")
        if self._request.return_trace:
            traces = first_traces + encode_traces(deliveries[len(first_traces) :])
            completion["traces"] = traces[: len(reply_tokens)]
        return completion

    def _create_choice(
        self, chat_key: str, tokens: list[Token], text: str, finish_reason: FinishReason | None
    ) -> dict[str, Any]:
        choice: dict[str, Any] = {"index": 0, "logprobs": None, "finish_reason": finish_reason}
        if self._options.is_chat:
            self._add_message(choice, chat_key, tokens, text, finish_reason)
        else:
            tokens = self._add_text(choice, tokens, text)
        if tokens:
            self._check_ending(self._parser, tokens[-1], finish_reason)
        if self.error:
            choice["finish_reason"] = None
        if finish_reason == "cancelled":
            # OpenAI's types have no such reason, and "stop" would call the reply complete.
            choice |= {"finish_reason": "length", "stop_reason": "cancelled"}
        if self._options.return_token_ids:
            choice["token_ids"] = [token.token_id for token in tokens]
        return choice

    def _add_message(
        self,
        choice: dict[str, Any],
        chat_key: str,
        tokens: list[Token],
        text: str,
        finish_reason: FinishReason | None,
    ) -> None:
        message: dict[str, Any] = {"content": text}
        choice[chat_key] = message
        if reasoning := self._take_reasoning():
            message["reasoning_content"] = reasoning
        if self._parser:
            parts = self._parser.add_text(text, finish_reason is not None)
            message["content"] = "".join(part.text for part in parts if part.call_index is None)
            is_delta = chat_key == "delta"
            if calls := [self._format_call(part, is_delta) for part in parts if part.call_index is not None]:
                message |= {"content": message["content"] or None, "tool_calls": calls}
            if finish_reason == "stop" and self._parser.has_complete_calls:
                choice["finish_reason"] = "tool_calls"
        if self._has_logprobs:
            tokens = self._remove_omitted_tokens(tokens)
            entries = [format_chat_logprobs(self._model.tokenizer, token) for token in tokens]
            choice["logprobs"] = {"content": entries, "refusal": None}

    def _remove_omitted_tokens(self, tokens: list[Token]) -> list[Token]:
        """A stream before version 6 replays the log probabilities of omitted reasoning, as it was sent."""
        if self._options.includes_reasoning or self._options.version < 6:
            return tokens
        parser = self._reasoning_parser
        tokens = [item for item in self._unsent_tokens + tokens if item.sequence_number >= parser.token_count]
        self._unsent_tokens = [] if parser.has_reached_answer else tokens
        return tokens if parser.has_reached_answer else []

    def _format_call(self, part: ReplyPart, is_delta: bool) -> dict[str, Any]:
        assert part.call_index is not None
        call: dict[str, Any] = {"index": part.call_index} if is_delta else {}
        if part.name is None:
            return call | {"function": {"arguments": part.text}}
        call_id = create_call_id(self._stream_id, part.call_index)
        function = {"name": part.name, "arguments": part.text}
        return call | {"id": call_id, "type": "function", "function": function}

    def _add_text(self, choice: dict[str, Any], tokens: list[Token], text: str) -> list[Token]:
        """Return the tokens that the choice reports."""
        prompt_text = self._options.echo_text
        if prompt_text is not None and tokens and tokens[0].sequence_number == 0:
            if self._columns:
                self._columns.add_prompt(tokens[0], prompt_text)
            if self._options.omits_reply:
                tokens, text, choice["finish_reason"] = [], "", "length"
            text = prompt_text + text
        choice["text"] = text
        if self._columns:
            for token in tokens:
                self._columns.add_token(token)
            choice["logprobs"] = self._columns.take_columns()
        return tokens

    def _add_first_fields(self, payload: dict[str, Any], choice: dict[str, Any], chat_key: str) -> None:
        """Add the role and the prompt's token ids, at the locations that vLLM uses."""
        if self._options.is_chat:
            choice[chat_key]["role"] = "assistant"
        if self._options.return_token_ids:
            (payload if self._options.is_chat else choice)["prompt_token_ids"] = (
                self._request.prompt_token_ids
            )

    def _create_usage(self, token_count: int, cached_count: int) -> dict[str, Any]:
        token_count = 0 if self._options.omits_reply else token_count
        usage = create_usage(len(self._request.prompt_token_ids), token_count, cached_count)
        if self._options.reasoning_block != "none":
            usage["completion_tokens_details"] = {"reasoning_tokens": self._reasoning_parser.token_count}
        return usage


def create_usage(prompt_count: int, completion_count: int, cached_count: int) -> dict[str, Any]:
    return {
        "prompt_tokens": prompt_count,
        "completion_tokens": completion_count,
        "total_tokens": prompt_count + completion_count,
        "prompt_tokens_details": {"cached_tokens": cached_count},
    }
