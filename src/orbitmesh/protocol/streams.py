"""The types that a station's HTTP API, stream manager and generator exchange."""

from collections.abc import Callable
from typing import Literal, Protocol

import msgspec

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.sampling_options import GREEDY, SamplingOptions, TokenLogprobs
from orbitmesh.protocol.tiers import TIER_BY_NAME, ServiceTier

FinishReason = Literal["stop", "length", "cancelled"]


class TraceEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    layer: int
    block: str
    """"attention", "expert-N" or "head"."""
    satellite: int
    epoch: int


class Token(msgspec.Struct, frozen=True, array_like=True, gc=False):
    sequence_number: int
    token_id: int
    epoch: int
    state_digest: str
    trace: tuple[TraceEntry, ...] | None = None
    cached_count: int = 0
    """The prompt's tokens whose KV rows came from the prefix cache. All saved tokens of a stream agree."""
    logprobs: TokenLogprobs | None = None
    """Present if the request has a top_logprob_count."""
    prompt_logprobs: tuple[TokenLogprobs, ...] | None = None
    """On token 0, if the request returns_prompt_logprobs: one for each prompt token but the first.

    So a request for only the prompt's log probabilities has max_tokens 1, and the HTTP API omits that token.
    """
    satellite_names: tuple[tuple[int, str], ...] = ()
    """The names of the ids in trace, which depend on the scenario. The station adds them before it saves."""


class StreamRequest(msgspec.Struct, frozen=True, kw_only=True):
    prompt_token_ids: tuple[int, ...]
    max_tokens: int
    """At least 1, and at most the context limit minus the prompt length, unless omits_reply."""
    ignore_eos: bool = False
    stop: tuple[str, ...] = ()
    stop_special_ids: tuple[int, ...] = ()
    """The special tokens that a string in stop spells. They match it even if they have no text."""
    return_trace: bool = False
    scope: str = ""
    """A digest of the API key. Streams, idempotency keys and cached prefixes belong to one scope."""
    options: bytes = b""
    """Saved for the HTTP API, which needs the original request's options on a resume."""
    idempotency_key: str | None = None
    body_digest: str = ""
    skip_special_tokens: bool = False
    kept_token_ids: tuple[int, ...] = ()
    """Special tokens that keep their text despite skip_special_tokens, because they mark function calls."""
    continues_prompt: bool = False
    """The reply's text continues the prompt's, and so keeps a leading space. A new chat message does not."""
    cache_salt: str = ""
    """A digest of the request's cache_salt, if it has one."""
    public_row_count: int = 0
    """The prompt's leading tokens that were those of a public prefix when the stream was created."""
    sampling: SamplingOptions = GREEDY
    model: str = FIRST_MODEL
    """The id of the stream's model, which the station sets when it creates or reads the stream."""
    model_name: str = ""
    """The request's model field, which selects model. It is not saved."""
    requires_named_model: bool = False
    """Refuse a new stream if model_name selects no model, instead of choosing one. It is not saved."""
    choice_index: int = 0
    """The stream's index among its request's choices. The admission of choice 0 admits the request."""
    choice_count: int = 1
    other_choices_token_count: int = 0
    """In choice 0, the most tokens that the other choices can add to the usage."""
    first_choice_id: str = ""
    """In a later choice, the stream id of choice 0, whose lease retains all choices."""
    repeats_prompt: bool = False
    """An earlier choice has the same prompt, and counts it in the usage."""
    omits_reply: bool = False
    """The client asked for no reply, so the stream's one token does not count in the usage."""
    was_admitted: bool = False
    """Set for each generation that continues a saved stream."""
    service_tier: ServiceTier = "default"
    retained_until: int = 0
    """The stream's retention period starts no earlier than this wall time, until it is released."""

    def has_body(self, body_digest: str) -> bool:
        """Earlier releases saved only the part of a digest before the colon."""
        return self.body_digest in (body_digest, body_digest.partition(":")[0])

    @property
    def tier(self) -> int:
        return TIER_BY_NAME[self.service_tier]

    @property
    def cache_scope(self) -> str:
        """Streams share the KV rows after their public_row_count only if this is equal."""
        return f"{self.scope}/{self.cache_salt}" if self.cache_salt else self.scope


RequestPredicate = Callable[[StreamRequest], bool]

ErrorCode = Literal[
    "overloaded",
    "rate_limit_exceeded",
    "insufficient_quota",
    "invalid_api_key",
    "not_ready",
    "no_lane_available",
    "generation_stalled",
    "context_lost",
    "context_length_exceeded",
    "numeric_overflow",
    "grammar_failed",
    "store_unavailable",
    "token_conflict",
    "stream_not_found",
    "idempotency_conflict",
    "model_changed",
    "invalid_position",
    "slow_reader",
    "stream_damaged",
    "internal_error",
]


class StreamError(msgspec.Struct, frozen=True):
    """Ends a connection, and never the stream."""

    code: ErrorCode
    message: str


class StreamListener(Protocol):
    """One connection. It gets handle_start, tokens in order, then one of handle_finish and handle_error.

    A refusal is handle_error without handle_start. Nothing is called after the connection is closed.
    """

    def handle_start(self, stream_id: str, request: StreamRequest) -> None: ...

    def handle_token(self, token: Token, text: str, finish_reason: FinishReason | None) -> None:
        """Receive a saved token, the whole characters that it releases, and the reason if it is last."""

    def call_when_drained(self, callback: Callable[[], None]) -> None:
        """Call back, possibly at once, when the client has taken the tokens so far. A replay waits for it."""

    def handle_replay_end(self) -> None:
        """Learn that all further tokens are newly generated. Not called for a finished stream."""

    def handle_finish(
        self, finish_reason: FinishReason, token_count: int, held_text: str, cached_count: int
    ) -> None:
        """held_text is the text that a cancelled stream was holding for a possible stop string."""

    def handle_error(self, error: StreamError) -> None: ...


class GenerationListener(Protocol):
    """Receives the output of one generation. No method is called from within Generator.start_generation."""

    def handle_admitted(self) -> None:
        """Learn that the generation has capacity. Called once, before any token."""

    def handle_generated(self, token: Token) -> None:
        """Receive the next token: in order, with no gaps or duplicates, and not yet saved."""

    def handle_failed(self, error: StreamError) -> None:
        """Learn that the generation was refused or cannot continue. It is already stopped."""
