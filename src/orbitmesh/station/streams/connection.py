"""One client's position in a stream. Enforces the call order that StreamListener documents."""

from collections.abc import Callable, Sequence

from orbitmesh.protocol.streams import StreamError, StreamListener, StreamRequest
from orbitmesh.station.streams.errors import fail_on_exception
from orbitmesh.station.streams.records import SavedToken


class StreamConnection:
    """An exception in the listener ends only this connection."""

    def __init__(self, listener: StreamListener, starting_after: int) -> None:
        self._listener = listener
        self.next_number = starting_after + 1
        self._is_started = False
        self.is_live = False
        """The replay has ended."""
        self.is_closed = False
        self.last_token_at: float | None = None
        """None until the first newly generated token, from which the 10 s promise runs."""
        self.handle_close: Callable[[StreamConnection], None] | None = None

    def cancel(self) -> None:
        """Disconnect. The listener may call this from any of its methods."""
        if not self.is_closed:
            self.is_closed = True
            handle_close, self.handle_close = self.handle_close, None
            if handle_close is not None:
                handle_close(self)

    @fail_on_exception
    def send_start(self, stream_id: str, request: StreamRequest) -> None:
        if not self._is_started and not self.is_closed:
            self._is_started = True
            self._listener.handle_start(stream_id, request)

    @fail_on_exception
    def send_tokens(self, tokens: Sequence[SavedToken], first_number: int, now: float | None) -> None:
        """Send those of tokens that this connection has not received. now is None for a replay."""
        while self.next_number < first_number + len(tokens) and not self.is_closed:
            saved = tokens[self.next_number - first_number]
            self.next_number += 1
            self.last_token_at = now
            self._listener.handle_token(saved.token, saved.text, saved.finish_reason)

    @fail_on_exception
    def end_replay(self) -> None:
        if not self.is_closed:
            self.is_live = True
            self._listener.handle_replay_end()

    @fail_on_exception
    def call_when_drained(self, callback: Callable[[], None]) -> None:
        if not self.is_closed:
            self._listener.call_when_drained(callback)

    @fail_on_exception
    def send_finish(self, last: SavedToken | None) -> None:
        """End after the stream's last token. If that has no finish reason, the stream was cancelled."""
        if self.is_closed:
            return
        self.cancel()
        if last is None:
            self._listener.handle_finish("cancelled", 0, "", 0)
        else:
            token_count = last.token.sequence_number + 1
            self._listener.handle_finish(
                last.finish_reason or "cancelled", token_count, last.held_text, last.token.cached_count
            )

    @fail_on_exception
    def fail(self, error: StreamError) -> None:
        if not self.is_closed:
            self.cancel()
            self._listener.handle_error(error)
