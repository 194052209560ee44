"""A result without streaming, sent as events so that a client or proxy can tell waiting from silence."""

import asyncio
from collections.abc import Callable

from fastapi import Response
from starlette.types import Message, Receive, Scope, Send

from orbitmesh.api.http.event_stream import EVENT_STREAM_HEADERS
from orbitmesh.api.openai.formatting import DONE_EVENT, encode_event
from orbitmesh.protocol.http_codes import RESULT_EVENTS_HEADER


class ResultEventsResponse(Response):
    """Sends response unchanged if it starts within interval_s. Otherwise it follows progress events."""

    def __init__(self, response: Response, count_tokens: Callable[[], int], interval_s: float) -> None:
        super().__init__()
        self._response = response
        self._count_tokens = count_tokens
        self._interval_s = interval_s
        self._has_sent_events = False

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        reporter = asyncio.create_task(self._report_progress(send))

        async def send_message(message: Message) -> None:
            reporter.cancel()
            if not self._has_sent_events:
                await send(message)
            elif message["type"] == "http.response.start":
                self.status_code = message["status"]
                if stream_id := dict(message["headers"]).get(b"x-stream-id"):
                    await self._send_progress(send, stream_id=stream_id.decode())
            else:
                template = (
                    b'data: {"result":%b}\n\n' + DONE_EVENT if self.status_code == 200 else b"data: %b\n\n"
                )
                body = message.get("body", b"")
                await send({**message, "body": body and template % body})

        try:
            await self._response(scope, receive, send_message)
        finally:
            reporter.cancel()

    async def _report_progress(self, send: Send) -> None:
        await asyncio.sleep(self._interval_s)
        self._has_sent_events = True
        headers = [*EVENT_STREAM_HEADERS, (RESULT_EVENTS_HEADER.lower().encode(), b"true")]
        await send({"type": "http.response.start", "status": 200, "headers": headers})
        while True:
            await self._send_progress(send)
            await asyncio.sleep(self._interval_s)

    async def _send_progress(self, send: Send, **fields: str) -> None:
        body = encode_event({"token_count": self._count_tokens(), **fields})
        await send({"type": "http.response.body", "body": body, "more_body": True})
