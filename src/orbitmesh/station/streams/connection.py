"""One client's position in a stream. Enforces the call order that StreamListener documents."""

import math
from collections.abc import Callable, Sequence
from functools import partial

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import StreamError, StreamListener, StreamRequest
from orbitmesh.protocol.timeouts import GAP_TIMEOUT_S
from orbitmesh.station.streams.errors import fail_on_exception
from orbitmesh.station.streams.records import SavedToken

MIN_FIRST_TIMEOUT_S = 0.5
"""However long a request has waited for the station, it has this time to read its saved tokens."""


class StreamConnection:
    """An exception in the listener ends only this connection."""

    def __init__(
        self, environment: Environment, listener: StreamListener, starting_after: int, elapsed_s: float
    ) -> None:
        """elapsed_s is the time since the request reached the host."""
        self._environment = environment
        self._listener = listener
        self.next_number = starting_after + 1
        self._is_started = False
        self.is_live = False
        """The replay has ended."""
        self.is_closed = False
        self.deadline = environment.now + max(GAP_TIMEOUT_S - elapsed_s, MIN_FIRST_TIMEOUT_S)
        """When the next token or an error is due, if the stream has a saved token."""
        self.live_deadline = self.deadline
        """The deadline after the replay, whose tokens the listener may discard as already received."""
        self.handle_close: Callable[[StreamConnection], None] | None = None
        self.handle_start: Callable[[], None] | None = None
        """Called when the client gets the stream's id."""

    def cancel(self) -> None:
        """Disconnect. The listener may call this from any of its methods."""
        if not self.is_closed:
            self.is_closed = True
            handle_close, self.handle_close = self.handle_close, None
            if handle_close is not None:
                handle_close(self)

    def reset_deadline(self) -> None:
        self.deadline = self._environment.now + GAP_TIMEOUT_S

    @fail_on_exception
    def send_start(self, stream_id: str, request: StreamRequest) -> None:
        if not self._is_started and not self.is_closed:
            self._is_started = True
            if self.handle_start is not None:
                self.handle_start()
            self.handle_start = None
            self._listener.handle_start(stream_id, request)

    @fail_on_exception
    def send_tokens(self, tokens: Sequence[SavedToken], first_number: int) -> None:
        """Send those of tokens that this connection has not received."""
        while self.next_number < first_number + len(tokens) and not self.is_closed:
            saved = tokens[self.next_number - first_number]
            self.next_number += 1
            self.reset_deadline()
            self._listener.handle_token(saved.token, saved.text, saved.finish_reason)

    @fail_on_exception
    def end_replay(self) -> None:
        if not self.is_closed:
            self.is_live = True
            self._listener.handle_replay_end()

    @fail_on_exception
    def call_when_drained(self, callback: Callable[[], None]) -> None:
        """The time that the client takes to read does not count toward the deadline."""
        if not self.is_closed:
            self.deadline = math.inf
            self._listener.call_when_drained(partial(self._handle_drained, self._environment.now, callback))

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

    def _handle_drained(self, start_time: float, callback: Callable[[], None]) -> None:
        self.live_deadline += self._environment.now - start_time
        self.reset_deadline()
        callback()
