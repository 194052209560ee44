"""The buffer between the station, which never waits, and one HTTP response."""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Any

from orbitmesh.api.errors import ApiError
from orbitmesh.api.formatting import Delivery
from orbitmesh.api.metrics import StationMetrics
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.streams import FinishReason, StreamError, StreamListener, StreamRequest, Token

EnterNode = Callable[..., Any]
"""Calls function(*arguments) inside the station's environment, and returns the result."""

StreamOpener = Callable[[StreamListener], Cancellable]


class Connection:
    """A StreamListener that buffers unformatted tokens, at most the request's max_tokens of them."""

    def __init__(
        self, open_stream: StreamOpener, enter_node: EnterNode, metrics: StationMetrics, time_scale: float
    ) -> None:
        self.stream: tuple[str, StreamRequest] | None = None
        self.deliveries: deque[Delivery] = deque()
        self.finish: tuple[FinishReason, int] | None = None
        self.error: ApiError | None = None
        self.is_closed = False
        """Whether the station has stopped calling this listener."""
        self.changed = asyncio.Event()
        self._enter_node = enter_node
        self._metrics = metrics
        self._time_scale = time_scale
        self._loop = asyncio.get_running_loop()
        self._request_time = self._get_time()
        self._last_token_time: float | None = None
        self._is_replaying = False
        self._prompt_length = 0
        self._subscription: Cancellable = enter_node(open_stream, self)

    def handle_start(self, stream_id: str, request: StreamRequest) -> None:
        self.stream = stream_id, request
        self._prompt_length = len(request.prompt_token_ids)
        self._metrics.queue_time.observe(self._get_time() - self._request_time)
        # Tokens that arrive in the same event as the start were saved earlier, and are not measured.
        self._is_replaying = True
        self._loop.call_soon(self._end_replay)
        self.changed.set()

    def handle_token(self, token: Token, text: str, finish_reason: FinishReason | None) -> None:
        self.deliveries.append((token, text, finish_reason))
        self.changed.set()
        if self._is_replaying:
            return
        now = self._get_time()
        self._metrics.output_tokens.inc()
        if self._last_token_time is not None:
            self._metrics.inter_token_latency.observe(now - self._last_token_time)
        elif token.sequence_number == 0:
            self._metrics.time_to_first_token.observe(now - self._request_time)
            self._metrics.prompt_tokens.inc(self._prompt_length)
        self._last_token_time = now

    def handle_finish(self, finish_reason: FinishReason, token_count: int) -> None:
        self.finish = finish_reason, token_count
        self._mark_closed()
        if not self._is_replaying:
            self._metrics.count_success(finish_reason)
            self._metrics.request_latency.observe(self._get_time() - self._request_time)
            self._metrics.prompt_length.observe(self._prompt_length)
            self._metrics.reply_length.observe(token_count)

    def handle_error(self, error: StreamError) -> None:
        self.error = ApiError(error.code, error.message)
        self._metrics.count_error(error.code)
        self._mark_closed()

    def close(self) -> None:
        """Stop listening, which suspends the stream, and discard the unsent tokens."""
        if not self.is_closed:
            self._mark_closed()
            self._enter_node(self._subscription.cancel)
        self.deliveries.clear()
        self.finish = None

    async def wait_for_change(self) -> None:
        await self.changed.wait()
        self.changed.clear()

    def _mark_closed(self) -> None:
        self.is_closed = True
        self.changed.set()

    def _end_replay(self) -> None:
        self._is_replaying = False

    def _get_time(self) -> float:
        return self._loop.time() / self._time_scale
