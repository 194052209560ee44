"""Delivery of a connection's tokens as server-sent events."""

import asyncio
from collections.abc import Awaitable, Callable

from starlette.types import Send

from orbitmesh.api import limits
from orbitmesh.api.http.connection import Connection
from orbitmesh.api.openai.formatting import KEEP_ALIVE_COMMENT, Formatter
from orbitmesh.protocol.http_codes import TOKEN_COUNT_COMMENT
from orbitmesh.protocol.streams import StreamError

EVENT_STREAM_HEADERS = (
    (b"content-type", b"text/event-stream; charset=utf-8"),
    (b"cache-control", b"no-cache"),
    (b"x-accel-buffering", b"no"),
)
MAX_TOKENS_PER_WRITE = 16
"""A long replay waits for its client's next turn after this many tokens."""


class EventStreamWriter:
    """One timer, re-armed only when it fires, covers keep-alive comments and slow readers."""

    def __init__(
        self,
        connection: Connection,
        formatter: Formatter,
        send: Send,
        write_body: Callable[[bytes], Awaitable[None]],
        measure_blocked_time: Callable[[], float],
        wait_for_turn: Callable[[], Awaitable[None]],
        run_in_worker: Callable[..., Awaitable[bytes]],
        keep_alive_interval_s: float,
        reports_progress: bool,
    ) -> None:
        """reports_progress adds the count of tokens to each keep-alive, because a token can have no event."""
        self._reports_progress = reports_progress
        self._connection = connection
        self._formatter = formatter
        self._send = send
        self._write_body = write_body
        self._measure_blocked_time = measure_blocked_time
        self._wait_for_turn = wait_for_turn
        self._run_in_worker = run_in_worker
        self._interval_s = keep_alive_interval_s
        self._loop = asyncio.get_running_loop()
        self._last_write_time = self._loop.time()
        self._is_writing = False
        self._is_comment_due = False
        self._first_events = formatter.encode_first_events()
        self._final_events = b""

    async def skip_received_events(self) -> bool:
        """Format the tokens up to starting_after, and return whether the stream has that event."""
        connection, formatter = self._connection, self._formatter
        while not formatter.has_reached_start:
            if connection.deliveries:
                self._first_events += await self._encode_tokens()
                await self._wait_for_turn()
            elif connection.is_closed or connection.is_live:
                if connection.finish:
                    self._final_events = formatter.encode_final_events(connection.finish)
                break
            else:
                await connection.wait_for_change()
        return formatter.has_reached_start

    async def write_response(self) -> None:
        headers = [*EVENT_STREAM_HEADERS, (b"x-stream-id", self._formatter.completion_id.encode())]
        await self._send({"type": "http.response.start", "status": 200, "headers": headers})
        self._timer = self._loop.call_later(self._interval_s, self._check_progress)
        try:
            await self._write(self._first_events)
            await self._write_tokens()
        finally:
            self._timer.cancel()
        if self._connection.finish:
            body = self._final_events or self._formatter.encode_final_events(self._connection.finish)
        elif self._connection.error:
            body = self._formatter.encode_error_event(self._connection.error)
        else:
            return  # The client disconnected.
        await self._send({"type": "http.response.body", "body": body})

    async def _write_tokens(self) -> None:
        connection, deliveries = self._connection, self._connection.deliveries
        while deliveries or not connection.is_closed:
            if deliveries:
                await self._write(await self._encode_tokens())
                if deliveries:
                    await self._wait_for_turn()
            elif self._is_comment_due:
                progress = b"%b%d\n" % (TOKEN_COUNT_COMMENT, connection.token_count)
                await self._write(progress * self._reports_progress + KEEP_ALIVE_COMMENT)
            else:
                await connection.wait_for_change()

    async def _encode_tokens(self) -> bytes:
        deliveries, encode_token_event = self._connection.deliveries, self._formatter.encode_token_event
        if deliveries[0][0].prompt_logprobs:  # Up to a megabyte of JSON.
            return await self._run_in_worker(encode_token_event, *deliveries.popleft())
        count = min(len(deliveries), MAX_TOKENS_PER_WRITE)
        return b"".join([encode_token_event(*deliveries.popleft()) for _ in range(count)])

    async def _write(self, body: bytes) -> None:
        if not body:
            return
        self._last_write_time = self._loop.time()
        self._is_writing = True
        await self._write_body(body)
        self._is_writing = self._is_comment_due = False

    def _check_progress(self) -> None:
        elapsed_s = self._loop.time() - self._last_write_time
        if self._is_writing and self._measure_blocked_time() >= limits.SLOW_READER_TIMEOUT_S:
            message = f"The client read nothing for {limits.SLOW_READER_TIMEOUT_S:g} s; resume the stream."
            self._connection.close()
            self._connection.handle_error(StreamError("slow_reader", message))
            return
        if elapsed_s >= self._interval_s:
            self._is_comment_due = True
            self._connection.changed.set()
            elapsed_s = 0.0
        self._timer = self._loop.call_later(self._interval_s - elapsed_s, self._check_progress)
