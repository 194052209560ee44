"""One client's position in a stream. Enforces the call order that StreamListener documents."""

from collections.abc import Callable, Sequence

import msgspec

from orbitmesh.protocol.streams import FinishReason, StreamError, StreamListener, StreamRequest, Token


class DecodedToken(msgspec.Struct, frozen=True, gc=False):
    token: Token
    text: str
    finish_reason: FinishReason | None


class StreamConnection:
    def __init__(self, listener: StreamListener, starting_after: int, is_resume: bool) -> None:
        self._listener = listener
        self.next_number = starting_after + 1
        self.is_resume = is_resume
        self.is_started = False
        self.is_closed = False
        self.last_token_at: float | None = None
        """None until the first newly generated token, from which the 10 s promise runs."""
        self.handle_close: Callable[[StreamConnection], None] | None = None

    def cancel(self) -> None:
        """Disconnect. The listener may call this from any of its methods."""
        if not self.is_closed:
            self.is_closed = True
            if self.handle_close is not None:
                self.handle_close(self)

    def send_start(self, stream_id: str, request: StreamRequest) -> None:
        if not self.is_started and not self.is_closed:
            self.is_started = True
            self._listener.handle_start(stream_id, request)

    def send_tokens(self, saved_tokens: Sequence[DecodedToken], now: float, is_newly_generated: bool) -> None:
        """Send the saved tokens that this connection has not received."""
        while self.next_number < len(saved_tokens) and not self.is_closed:
            self.next_number += 1
            if is_newly_generated or self.last_token_at is not None:
                self.last_token_at = now
            saved = saved_tokens[self.next_number - 1]
            self._listener.handle_token(saved.token, saved.text, saved.finish_reason)

    def send_finish(self, finish_reason: FinishReason, token_count: int) -> None:
        if not self.is_closed:
            self.cancel()
            self._listener.handle_finish(finish_reason, token_count)

    def send_error(self, error: StreamError) -> None:
        if not self.is_closed:
            self.cancel()
            self._listener.handle_error(error)
