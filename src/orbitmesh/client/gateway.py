"""A local OpenAI endpoint that hides the failures of the last hop and of stations from stock clients."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Mapping, Sequence
from urllib.parse import quote

from aiohttp import HttpVersion11, web

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.protocol import WRITE_CHECK_COUNT, count_unsent_bytes, set_reset_on_close
from orbitmesh.api.openai.formatting import DONE_EVENT, KEEP_ALIVE_COMMENT, encode_event
from orbitmesh.api.openai.responses_formatter import encode_response_error
from orbitmesh.client.http_stations import HttpStations, create_http_session
from orbitmesh.client.relay import HttpReply, HttpRequest, RelayClient, StreamEvent
from orbitmesh.client.resumption import Ending
from orbitmesh.protocol.http_codes import KEY_ENCODING_HEADER, STATUS_BY_CODE

MAX_REQUEST_COUNT = 448
"""Each has two sockets, and a common open-file limit is 1,024."""
_REQUEST_HEADERS = ("Authorization", "Content-Type", "Idempotency-Key", "Origin", "Access-Control-")
_RESPONSE_HEADERS = (
    *("Content-Type", "Cache-Control", "Retry-After", "Www-Authenticate"),
    *("X-Stream-Id", "X-Accel-Buffering", "Vary", "Access-Control-"),
)

_logger = logging.getLogger(__name__)


class Gateway:
    def __init__(self, station_urls: Sequence[str], retry_timeout_s: float) -> None:
        self._station_urls = station_urls
        self._retry_timeout_s = retry_timeout_s
        self._station = 0
        """The last one that completed a request."""
        self._request_count = 0
        self._write_watchers: dict[asyncio.Transport, asyncio.Task[None]] = {}

    def create_app(self) -> web.Application:
        app = web.Application(client_max_size=limits.MAX_BODY_BYTES)
        app.cleanup_ctx.append(self._open_session)
        for path in ("/v1/{path:.*}", "/tokenize", "/detokenize", "/health"):
            app.router.add_route("*", path, self._handle_request)
        return app

    async def _open_session(self, _app: web.Application) -> AsyncIterator[None]:
        async with create_http_session(None) as session:
            self._stations = HttpStations(session, self._station_urls)
            yield
        for watcher in self._write_watchers.values():
            watcher.cancel()

    async def _handle_request(self, request: web.Request) -> web.StreamResponse:
        if (transport := request.transport) and transport not in self._write_watchers:
            watcher = self._write_watchers[transport] = asyncio.create_task(_enforce_write_timeout(transport))
            watcher.add_done_callback(lambda _: self._write_watchers.pop(transport))
        if ".." in request.path.split("/"):  # The HTTP client or a proxy would resolve it to any path.
            message = f"{request.method} {request.raw_path} is not part of this API."
            return _create_error_response(ApiError("unknown_url", message))
        if self._request_count >= MAX_REQUEST_COUNT:
            message = f"The gateway has {MAX_REQUEST_COUNT} open requests; retry later."
            return _create_error_response(ApiError("too_many_connections", message))
        self._request_count += 1
        try:
            async with asyncio.timeout(limits.REQUEST_TIMEOUT_S):
                body = await request.read()
            return await self._relay_request(request, body)
        except web.HTTPRequestEntityTooLarge:
            message = f"The body exceeds the limit of {limits.MAX_BODY_BYTES} bytes."
            return _create_error_response(ApiError("body_too_large", message))
        finally:
            self._request_count -= 1

    async def _relay_request(self, request: web.Request, body: bytes) -> web.StreamResponse:
        headers = _create_request_headers(request)
        relayed = HttpRequest(request.method, request.rel_url.raw_path_qs, headers, body)
        timeout_s = 0.0 if request.path == "/health" else self._retry_timeout_s
        client = RelayClient(self._stations, self._station, relayed, timeout_s, _log_failure)
        try:
            if isinstance(start := await client.output.get(), HttpReply):
                response = web.StreamResponse(headers=_select_headers(start.headers, _RESPONSE_HEADERS))
                with contextlib.suppress(ConnectionError):
                    await _write_stream(client, request, response)
                return response
            if reply := client.reply:
                headers = _select_headers(reply.headers, _RESPONSE_HEADERS)
                return web.Response(status=reply.status, headers=headers, body=reply.body)
            return _create_error_response(_convert_ending(client.ending))
        finally:
            client.stop()
            if client.outcome == "completed":
                self._station = client.station


async def _enforce_write_timeout(transport: asyncio.Transport) -> None:
    """Run until transport has closed, because a response's last bytes are written after its handler ends."""
    previous_bytes = blocked_check_count = 0
    while transport.get_write_buffer_size() or not transport.is_closing():
        unsent_bytes = transport.get_write_buffer_size() and count_unsent_bytes(transport)
        is_blocked = unsent_bytes and unsent_bytes == previous_bytes
        previous_bytes, blocked_check_count = unsent_bytes, blocked_check_count + 1 if is_blocked else 0
        if blocked_check_count == WRITE_CHECK_COUNT:
            set_reset_on_close(transport, True)
            transport.abort()
        await asyncio.sleep(limits.WRITE_TIMEOUT_S / WRITE_CHECK_COUNT)


async def _write_stream(client: RelayClient, request: web.Request, response: web.StreamResponse) -> None:
    is_chunked = request.version >= HttpVersion11
    if not is_chunked and request.transport:
        response.force_close()  # aiohttp honors Connection: keep-alive, although only EOF ends this body.
        set_reset_on_close(request.transport, True)
        request.transport.set_write_buffer_limits(0)  # write_eof then waits until the kernel has every byte.
    await response.prepare(request)
    await _write_events(client, response)
    await response.write_eof(_encode_last_event(client, request))
    if not is_chunked and request.transport:
        set_reset_on_close(request.transport, False)


async def _write_events(client: RelayClient, response: web.StreamResponse) -> None:
    while True:
        try:
            async with asyncio.timeout(limits.KEEP_ALIVE_INTERVAL_S):
                event = await client.output.get()
        except TimeoutError:
            await response.write(KEEP_ALIVE_COMMENT)
            continue
        if not isinstance(event, StreamEvent):
            break
        type_line = f"event: {event.type}\n" if event.type else ""
        await response.write(b"%bdata: %b\n\n" % (type_line.encode(), event.data))


def _encode_last_event(client: RelayClient, request: web.Request) -> bytes:
    if client.outcome == "completed":
        return DONE_EVENT
    error = _convert_ending(client.ending)
    if not request.path.startswith("/v1/responses"):
        return encode_event(error.create_body())
    sequence_number = client.last_sequence_number
    with contextlib.suppress(ValueError):  # A resume can fail before its first event.
        sequence_number = max(sequence_number, int(request.query.get("starting_after", -1)))
    return encode_response_error(error, sequence_number)


def _select_headers(headers: Mapping[str, str], prefixes: tuple[str, ...]) -> dict[str, str]:
    """Replace bytes that are not UTF-8 with U+FFFD. aiohttp omits them, which can make a value valid."""
    return {
        name.title(): value.encode(errors="surrogateescape").decode(errors="replace")
        for name, value in headers.items()
        if name.title().startswith(prefixes)
    }


def _create_request_headers(request: web.Request) -> dict[str, str]:
    """Preserve the bytes of the first Idempotency-Key, which is the one that a station reads."""
    headers = _select_headers(request.headers, _REQUEST_HEADERS)
    if (key := request.headers.get("Idempotency-Key")) is not None:
        try:
            key.encode()
        except UnicodeEncodeError:
            key, headers[KEY_ENCODING_HEADER] = quote(key, errors="surrogateescape"), "percent"
        headers["Idempotency-Key"] = key
    return headers


def _convert_ending(ending: Ending) -> ApiError:
    if ending.code in STATUS_BY_CODE:
        return ApiError(ending.code, ending.message)
    return ApiError("stations_unreachable", f"The gateway reached no station. The last attempt: {ending}.")


def _create_error_response(error: ApiError) -> web.Response:
    response = error.create_response()
    return web.Response(status=response.status_code, headers=response.headers, body=response.body)


def _log_failure(url: str, ending: Ending) -> None:
    _logger.warning("%s: %s", url, ending)
