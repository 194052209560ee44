"""The interface between client logic and its driver: HTTP in real time, or the simulator."""

from dataclasses import dataclass
from typing import Any, Protocol

from orbitmesh.client.resumption import Ending, Stations
from orbitmesh.model.sampling_options import GREEDY, SamplingOptions
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.streams import Token
from orbitmesh.protocol.tiers import ServiceTier


@dataclass(frozen=True)
class ChatRequest:
    request_id: int
    """Unique within one transport, which derives the idempotency key from it."""
    messages: list[dict[str, str]]
    max_tokens: int | None
    prompt_token_ids: tuple[int, ...] = ()
    """The encoded messages. An interactive client has no tokenizer and leaves this empty."""
    ignore_eos: bool = False
    return_trace: bool = False
    sampling: SamplingOptions = GREEDY
    json_schema: dict[str, Any] | None = None
    """What sampling.grammar was made from. An HTTP request has this instead."""
    known_token_count: int | None = None
    """After an absence, the leading prompt tokens whose KV rows the previous turn has computed."""
    key_index: int = 0
    """Selects one of the transport's API keys."""
    service_tier: ServiceTier = "default"


class ConnectionListener(Protocol):
    """No method is called from within a call to the transport, or after the connection is cancelled."""

    def handle_start(self) -> None: ...

    def handle_keep_alive(self) -> None: ...

    def handle_token(self, stream_id: str, token: Token, text: str, fingerprint: str) -> None: ...

    def handle_usage(self, cached_token_count: int) -> None: ...

    def handle_end(self, ending: Ending) -> None: ...


class Transport(Stations, Protocol):
    def create_stream(
        self, station: int, request: ChatRequest, listener: ConnectionListener
    ) -> Cancellable: ...

    def resume_stream(
        self, station: int, stream_id: str, starting_after: int, listener: ConnectionListener, key_index: int
    ) -> Cancellable: ...
