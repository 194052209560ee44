"""HTTP connections to stations, on the running event loop."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

import aiohttp
import msgspec

from orbitmesh.api import limits
from orbitmesh.client.resumption import Ending, is_retryable_status
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.http_codes import STATUS_BY_CODE, TIME_SCALE_HEADER, TOKEN_COUNT_COMMENT

_BAD_REQUEST_STATUSES = (400, 413, 414, 431)
"""These describe the request itself, so another station's proxy would answer the same."""


class ErrorBody(msgspec.Struct):
    message: str = ""
    code: str | None = None


class Refusal(msgspec.Struct):
    error: ErrorBody | None = None


@dataclass(frozen=True)
class Handle:
    cancel_source: Callable[[], object]

    def cancel(self) -> None:
        self.cancel_source()


def create_http_session(api_key: str | None) -> aiohttp.ClientSession:
    """Return a session with no timeout, and with no pool, whose stale connections would look like faults."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, force_close=True),
        timeout=aiohttp.ClientTimeout(),
        headers={"Authorization": f"Bearer {api_key}"} if api_key else None,
        cookie_jar=aiohttp.DummyCookieJar(),
        max_field_size=2 * limits.MAX_HEADER_BYTES,  # A CORS response repeats a header of the request.
    )


def create_resume_query(starting_after: int) -> str:
    return "?stream=true" + (f"&starting_after={starting_after}" if starting_after >= 0 else "")


async def read_events(
    response: aiohttp.ClientResponse,
    handle_data: Callable[[bytes], Ending | None],
    handle_keep_alive: Callable[[], None],
    handle_partial_event: Callable[[], None] = lambda: None,
    handle_token_count: Callable[[int], None] = lambda _: None,
) -> Ending:
    """Any bytes count as a keep-alive, because a long event can take many seconds on a slow link."""
    pieces: list[bytes] = []
    async for piece in response.content.iter_any():
        handle_keep_alive()
        pieces.append(piece)
        lines = []
        if b"\n" in piece:
            *lines, rest = b"".join(pieces).split(b"\n")
            pieces = [rest] if rest else []
        for line in lines:
            if line.startswith(b"data: [DONE]"):
                return Ending("done")
            if line.startswith(TOKEN_COUNT_COMMENT):
                handle_token_count(msgspec.json.decode(line[len(TOKEN_COUNT_COMMENT) :], type=int))
            if line.startswith(b"data: ") and (ending := handle_data(line[len(b"data: ") :])):
                return ending
        if pieces and pieces[0].startswith(b"d"):  # Of a station's lines, only a data field starts so.
            handle_partial_event()
    return Ending("truncated", message="the response ended with neither [DONE] nor an error")


class HttpStations:
    def __init__(
        self, session: aiohttp.ClientSession, station_urls: Sequence[str], time_scale: float = 1.0
    ) -> None:
        self.station_count = len(station_urls)
        self.urls = [url.rstrip("/").removesuffix("/v1") for url in station_urls]
        self.station_hosts: Sequence[str] = [urlsplit(url).hostname or "" for url in station_urls]
        self.time_scale = time_scale
        self.slowdown: float | None = None
        """How much slower than this object's clock the stations run. None until one has answered."""
        self._session = session
        self._loop = asyncio.get_running_loop()
        self._start_time = self._loop.time()

    def get_time(self) -> float:
        return (self._loop.time() - self._start_time) / self.time_scale

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> Cancellable:
        return self._loop.call_at(self._start_time + time * self.time_scale, callback, *arguments)

    async def sleep_until(self, time: float) -> None:
        await asyncio.sleep((time - self.get_time()) * self.time_scale)

    def open_connection(
        self,
        station: int,
        method: str,
        path: str,
        read_response: Callable[[aiohttp.ClientResponse], Awaitable[Ending]],
        handle_end: Callable[[Ending], None],
        **options: Any,
    ) -> Cancellable:
        """options are arguments of aiohttp's request."""
        url = self.urls[station] + path

        async def run_connection() -> None:
            try:
                async with self._session.request(method, url, **options) as response:
                    ending = await read_response(response)
            except (aiohttp.ClientError, OSError) as error:
                ending = Ending("broken", type(error).__name__, str(error))
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                ending = Ending("malformed", type(error).__name__, str(error))
            handle_end(ending)

        return Handle(self._loop.create_task(run_connection()).cancel)

    def record_time_scale(self, response: aiohttp.ClientResponse) -> None:
        """response is a station's. The last hop has its own speed, so no timeout becomes shorter."""
        with contextlib.suppress(ValueError):
            self.slowdown = max(1.0, float(response.headers.get(TIME_SCALE_HEADER, 1)) / self.time_scale)

    def parse_refusal(self, response: aiohttp.ClientResponse, body: bytes) -> Ending:
        # A proxy or the HTTP server itself may answer in plain text, and a response to HEAD has no body.
        is_json = body and response.content_type == "application/json"
        error = msgspec.json.decode(body, type=Refusal).error if is_json else None
        error = error or ErrorBody(response.reason or "")
        # A station's error has its status's code, except for HEAD and its HTTP server's own errors.
        is_from_proxy = STATUS_BY_CODE.get(error.code or "") != response.status and response.method != "HEAD"
        if is_from_proxy and not (
            is_retryable_status(response.status) or response.status in _BAD_REQUEST_STATUSES
        ):
            return Ending(
                "malformed", str(response.status), f"{error.message}, which is not a station's error"
            )
        retry_after = response.headers.get("Retry-After", "")
        return Ending(
            "refused" if is_retryable_status(response.status) else "rejected",
            error.code or str(response.status),
            error.message,
            float(retry_after) / self.time_scale if retry_after.isdecimal() else 0.0,
        )
