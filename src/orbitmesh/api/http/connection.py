"""The buffer between the station, which never waits, and one HTTP response."""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Any

from msgspec import Raw
from msgspec.structs import replace

from orbitmesh.api.errors import ApiError
from orbitmesh.api.metrics import StationMetrics, StreamMeter
from orbitmesh.api.openai.formatting import Delivery, Finish, needs_all_tokens
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.streams import FinishReason, StreamError, StreamRequest, Token

EnterNode = Callable[..., Any]
"""Calls function(*arguments) inside the station's environment, and returns the result."""

StreamOpener = Callable[..., Cancellable]
"""Takes a StreamListener, and the keyword elapsed_s of StreamService.resume_stream."""

_TOKEN_BYTES = 300
_TRACE_ENTRY_BYTES = 130
_LOGPROB_BYTES = 120
_ENCODED_TRACE_OVERHEAD_BYTES = 90


class Connection:
    """A StreamListener that buffers unformatted tokens, at most the request's max_tokens of them."""

    def __init__(
        self,
        open_stream: StreamOpener,
        enter_node: EnterNode,
        metrics: StationMetrics,
        time_scale: float,
        open_from_start: StreamOpener | None = None,
        request_age_s: float = 0.0,
    ) -> None:
        """open_from_start replaces open_stream if the stream turns out to need all its tokens.

        request_age_s is the wall-clock time that the client has already waited.
        """
        self.stream: tuple[str, StreamRequest] | None = None
        self.deliveries: deque[Delivery] = deque()
        self.token_count = 0
        self.finish: Finish | None = None
        self.error: ApiError | None = None
        self.is_error_counted = True
        """False if the owner may retry, and counts only the errors that reach the client."""
        self.is_closed = False
        """Whether the station has stopped calling this listener."""
        self.is_live = False
        """Whether all further tokens are newly generated."""
        self.handle_live: Callable[[], None] | None = None
        """Called when is_live is set."""
        self.replayed_bytes = 0
        """An estimate of the peak memory of all replayed tokens, which no other connection shares."""
        self.encoded_traces: list[Raw] = []
        """The JSON that has replaced the traces of the first deliveries."""
        self.changed = asyncio.Event()
        self._read_next_page: Callable[[], None] | None = None
        self._held_bytes = 0
        self._open_from_start = open_from_start
        self._enter_node = enter_node
        self._metrics = metrics
        self._time_scale = time_scale
        self._loop = asyncio.get_running_loop()
        self._request_time = self._get_time() - request_age_s / time_scale
        self._meter: StreamMeter | None = None
        """None during the replay of saved tokens, and after the connection has closed."""
        self._subscription: Cancellable | None = enter_node(self._open_stream, open_stream)

    @property
    def is_between_pages(self) -> bool:
        """Whether a replay delivers no further token before wait_for_change."""
        return self._read_next_page is not None

    def replace_traces(self, encoded_traces: list[Raw]) -> None:
        """Replace the traces of the next deliveries by their JSON, which takes half the memory."""
        self._count_bytes(sum(_ENCODED_TRACE_OVERHEAD_BYTES + len(trace) for trace in encoded_traces))
        for index in range(len(self.encoded_traces), len(self.encoded_traces) + len(encoded_traces)):
            token, text, finish_reason = self.deliveries[index]
            self.deliveries[index] = replace(token, trace=None, satellite_names=()), text, finish_reason
            self._count_bytes(-_TRACE_ENTRY_BYTES * len(token.trace or ()))
        self.encoded_traces += encoded_traces

    def handle_start(self, stream_id: str, request: StreamRequest) -> None:
        open_from_start, self._open_from_start = self._open_from_start, None
        if open_from_start and self._subscription and needs_all_tokens(request):
            self._subscription.cancel()
            self._subscription = self._open_stream(open_from_start)
            return
        self.stream = stream_id, request
        self._metrics.queue_time.observe(self._get_time() - self._request_time)
        self.changed.set()

    def handle_token(self, token: Token, text: str, finish_reason: FinishReason | None) -> None:
        self.deliveries.append((token, text, finish_reason))
        self.token_count += 1
        self.changed.set()
        if self._meter:
            self._meter.record_token(token.sequence_number, self._get_time())
        else:
            self._count_bytes(_TOKEN_BYTES + _TRACE_ENTRY_BYTES * len(token.trace or ()))
            if token.logprobs:
                entry_count = (1 + len(token.prompt_logprobs or ())) * (1 + len(token.logprobs.top_logprobs))
                self._count_bytes(_LOGPROB_BYTES * entry_count)

    def call_when_drained(self, callback: Callable[[], None]) -> None:
        self._read_next_page = callback
        self.changed.set()

    def handle_replay_end(self) -> None:
        assert self.stream is not None
        stream_id, prompt_length = self.stream[0], len(self.stream[1].prompt_token_ids)
        self._meter = self._metrics.get_stream_meter(stream_id, prompt_length, self._request_time)
        self.is_live = True
        if self.handle_live:
            self._loop.call_soon(self.handle_live)
        self.changed.set()

    def handle_finish(
        self, finish_reason: FinishReason, token_count: int, held_text: str, cached_count: int
    ) -> None:
        self.finish = finish_reason, token_count, held_text, cached_count
        if self._meter:
            self._meter.record_finish(finish_reason, token_count, self._get_time())
        self._mark_closed()

    def handle_error(self, error: StreamError) -> None:
        self.error = ApiError(error.code, error.message)
        if self.is_error_counted:
            self._metrics.count_error(error.code)
        self._mark_closed()

    def close(self) -> None:
        """Stop listening, which suspends the stream, and discard the unsent tokens."""
        if self._subscription and not self.is_closed:
            self._mark_closed()
            self._enter_node(self._subscription.cancel)
        self.deliveries.clear()
        self.finish, self.encoded_traces = None, []
        self._subscription = None  # It refers to this listener.

    async def wait_for_change(self) -> None:
        """Wait for the station. The caller has taken the tokens so far, so a replay may continue."""
        if read_next_page := self._read_next_page:
            self._read_next_page = None
            self._enter_node(read_next_page)
        await self.changed.wait()
        self.changed.clear()

    def _open_stream(self, open_stream: StreamOpener) -> Cancellable:
        return open_stream(self, elapsed_s=self._get_time() - self._request_time)

    def _count_bytes(self, byte_count: int) -> None:
        self._held_bytes += byte_count
        self.replayed_bytes = max(self.replayed_bytes, self._held_bytes)

    def _mark_closed(self) -> None:
        self.is_closed = True
        self._meter = self._read_next_page = None
        self.changed.set()

    def _get_time(self) -> float:
        return self._loop.time() / self._time_scale
