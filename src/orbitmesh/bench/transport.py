"""The interface between client logic and its driver: HTTP in real time, or the simulator."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Literal, Protocol

from orbitmesh.model.sampling_options import GREEDY, SamplingOptions
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.streams import Token

EndingKind = Literal[
    "done", "refused", "error", "rejected", "broken", "malformed", "truncated", "silent", "stalled", "open"
]
"""How a connection ended.

done: [DONE]. refused: a retryable status before the stream. error: an error object in the stream.
rejected: a permanent status. broken: a transport failure. malformed: a body or chunk that is not the
API's JSON. truncated: a well-formed response with neither [DONE] nor an error. silent: the client's
silence timeout. stalled: the client's gap timeout. open: the client stopped at the end of the run.
"""


def is_retryable_status(status: int) -> bool:
    return status in (408, 409, 429) or status >= 500


@dataclass(frozen=True)
class Ending:
    kind: EndingKind
    code: str = ""
    message: str = ""
    retry_after_s: float = 0.0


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


class ConnectionListener(Protocol):
    """No method is called from within a call to the transport, or after the connection is cancelled."""

    def handle_start(self) -> None: ...

    def handle_keep_alive(self) -> None: ...

    def handle_token(self, stream_id: str, token: Token, text: str) -> None: ...

    def handle_end(self, ending: Ending) -> None: ...


class Transport(Protocol):
    """Stations are numbered from 0. Times are emulated seconds since the transport was created."""

    station_count: int

    def get_time(self) -> float: ...

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> Cancellable: ...

    def create_stream(
        self, station: int, request: ChatRequest, listener: ConnectionListener
    ) -> Cancellable: ...

    def resume_stream(
        self, station: int, stream_id: str, starting_after: int, listener: ConnectionListener
    ) -> Cancellable: ...
