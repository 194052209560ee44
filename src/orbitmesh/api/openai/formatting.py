"""What the formatters of all endpoints share. A formatter's output depends only on the saved stream."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal

import msgspec

from orbitmesh.api.errors import ApiError
from orbitmesh.api.openai.call_parser import CallParser
from orbitmesh.api.openai.legacy_call_parser import LegacyCallParser
from orbitmesh.api.openai.reasoning_parser import ReasoningParser
from orbitmesh.model.text.call_formats import Reasoning
from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.streams import FinishReason, StreamRequest, Token

Delivery = tuple[Token, str, FinishReason | None]
"""A saved token, the text that it releases, and the finish reason if it is the last."""

Finish = tuple[FinishReason, int, str, int]
"""The arguments of StreamListener.handle_finish."""

Endpoint = Literal["chat", "completions", "responses"]

ID_PREFIXES: dict[Endpoint, str] = {"chat": "chatcmpl-", "completions": "cmpl-", "responses": "resp_"}
KEEP_ALIVE_COMMENT = b": keep-alive\n\n"
DONE_EVENT = b"data: [DONE]\n\n"


class ResponseOptions(msgspec.Struct, frozen=True, kw_only=True):
    """Saved with the request, so that a resume at any station gives the same chunks."""

    version: int = 6
    is_chat: bool = True
    created: int = 0
    include_usage: bool = False
    include_continuous_usage: bool = False
    return_token_ids: bool = False
    # Version 1 lacks the following fields.
    call_format: str = ""
    """A key of CALL_FORMATS, if the reply is parsed for function calls."""
    echo_text: str | None = None
    omits_reply: bool = False
    """max_tokens was 0. The stream has one token, which carries the prompt's log probabilities."""
    response_fields: dict[str, msgspec.Raw] | None = None
    """The request's fields that a response object repeats. Set only by /v1/responses."""
    conversation: msgspec.Raw = msgspec.Raw(b"[]")
    """The input of /v1/responses as chat messages, for a later previous_response_id."""
    is_background: bool = False
    # Version 2 lacks the following field.
    reasoning: Reasoning = "none"
    """For the parser of calls, which gets only the text after reasoning_block."""
    # Version 3 lacks the following fields.
    reasoning_block: Reasoning = "none"
    """The reasoning that is separated from the answer."""
    includes_reasoning: bool = True


def decode_options(request: StreamRequest) -> ResponseOptions:
    return msgspec.json.decode(request.options, type=ResponseOptions)


def needs_all_tokens(request: StreamRequest) -> bool:
    """Return whether a token's events depend on earlier tokens, which a resume must then read too."""
    options = decode_options(request)
    has_offsets = not options.is_chat and request.sampling.top_logprob_count is not None
    is_parsed = (
        bool(options.call_format)
        or options.reasoning_block != "none"
        or _checks_stop_string(request, options)
    )
    return has_offsets or is_parsed or options.response_fields is not None


def _checks_stop_string(request: StreamRequest, options: ResponseOptions) -> bool:
    """Before version 3, JSON that a stop string had cut ended like a whole reply, and it replays so."""
    return bool(request.stop and request.sampling.grammar) and options.version >= 3


def encode_event(payload: dict[str, Any]) -> bytes:
    return b"data: %b\n\n" % msgspec.json.encode(payload)


@dataclass(frozen=True)
class ServedModel:
    name: str
    fingerprint: str
    tokenizer: Tokenizer


class Formatter(ABC):
    """Formats one connection. The encode methods omit the events up to the connection's starting_after."""

    def __init__(
        self,
        endpoint: Endpoint,
        stream_id: str,
        request: StreamRequest,
        options: ResponseOptions,
        model: ServedModel,
    ) -> None:
        self.completion_id = ID_PREFIXES[endpoint] + stream_id
        self.error: ApiError | None = None
        """Set by the last token if the reply is invalid. It replaces the result and the final events."""
        self._stream_id = stream_id
        self._request = request
        self._options = options
        self._model = model
        self._tier_fields = {"service_tier": request.service_tier} if options.version >= 5 else {}
        """A stream of an earlier version replays the bytes that it was sent with."""
        self._markers = [
            model.tokenizer.get_token_bytes(token_id).decode() for token_id in request.kept_token_ids
        ]
        self._reasoning_parser = ReasoningParser(
            options.reasoning_block, request.continues_prompt, self._markers
        )

    def _take_reasoning(self) -> str:
        reasoning = self._reasoning_parser.take_reasoning()
        return reasoning if self._options.includes_reasoning else ""

    def _create_call_parser(self) -> CallParser | LegacyCallParser:
        options = self._options
        parser_class = CallParser if options.version >= 4 else LegacyCallParser
        return parser_class(options.call_format, options.reasoning, self._markers)

    def _check_ending(
        self, parser: CallParser | LegacyCallParser | None, token: Token, finish_reason: FinishReason | None
    ) -> None:
        """Set error if a stop string has cut enforced JSON. parser has read the token's text."""
        if (
            finish_reason == "stop"
            and token.token_id not in self._model.tokenizer.eos_token_ids
            and _checks_stop_string(self._request, self._options)
            and not (parser and parser.can_end)
        ):
            message = (
                "A string in stop matched inside the JSON that a schema enforces, so the reply is "
                "incomplete; remove that string from stop."
            )
            self.error = ApiError("grammar_failed", message, "stop")

    @property
    @abstractmethod
    def has_reached_start(self) -> bool:
        """Whether the event numbered starting_after is known to exist."""

    @abstractmethod
    def encode_first_events(self) -> bytes: ...

    @abstractmethod
    def encode_token_event(self, token: Token, text: str, finish_reason: FinishReason | None) -> bytes: ...

    @abstractmethod
    def encode_final_events(self, finish: Finish) -> bytes: ...

    @abstractmethod
    def encode_error_event(self, error: ApiError) -> bytes: ...

    @abstractmethod
    def create_result(
        self, deliveries: Sequence[Delivery], first_traces: list[msgspec.Raw], finish: Finish
    ) -> dict[str, Any]:
        """Return the body of a response without streaming, or raise self.error."""


def format_trace(token: Token) -> list[dict[str, Any]]:
    names = dict(token.satellite_names)
    return [
        {
            "layer": entry.layer,
            "block": entry.block,
            "satellite": names[entry.satellite],
            "epoch": entry.epoch,
        }
        for entry in token.trace or ()
    ]


def encode_traces(deliveries: Sequence[Delivery]) -> list[msgspec.Raw]:
    return [msgspec.Raw(msgspec.json.encode(format_trace(token))) for token, _, _ in deliveries]
