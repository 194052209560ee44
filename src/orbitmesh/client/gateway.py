"""A local OpenAI endpoint that hides the failures of the last hop and of stations from stock clients."""

import asyncio
import contextlib
import logging
import re
import socket
from collections.abc import Iterator, Mapping, Sequence
from urllib.parse import quote

import msgspec
from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.authentication import (
    ANONYMOUS_CLIENT,
    MONITORING_PATHS,
    Authenticator,
    compute_scope,
    get_idempotency_key,
)
from orbitmesh.api.http.fair_sharing import LoopScheduler
from orbitmesh.api.http.responses import wait_for_disconnect
from orbitmesh.api.http.server import serve_limited_app
from orbitmesh.api.openai.formatting import DONE_EVENT, KEEP_ALIVE_COMMENT, encode_event
from orbitmesh.api.openai.responses_formatter import encode_response_error
from orbitmesh.client.gateway_limits import BodyReader, RequestPool
from orbitmesh.client.http_stations import HttpStations, create_http_session
from orbitmesh.client.relay import HttpReply, HttpRequest, RelayClient, StreamEvent
from orbitmesh.client.resumption import Ending
from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.http_codes import KEY_ENCODING_HEADER, STATUS_BY_CODE, TIME_SCALE_HEADER

_REQUEST_HEADERS = ("Authorization", "Content-Type", "Content-Encoding", "Origin", "Access-Control-")
_RESPONSE_HEADERS = (
    *("Content-Type", "Cache-Control", "Retry-After", "Www-Authenticate"),
    *("X-Stream-Id", "X-Accel-Buffering", "Vary", "Access-Control-", TIME_SCALE_HEADER),
)
_PATH_PATTERN = re.compile(r"/v1/.*|/tokenize|/detokenize|/health", re.DOTALL)
_FILE_PATTERN = re.compile(r"/v1/files/([^/]+)")
_CONTROL_CHARACTER_PATTERN = re.compile(r"[\x00-\x08\x0a-\x1f\x7f]")

_logger = logging.getLogger(__name__)


async def serve_gateway(
    station_urls: Sequence[str], retry_timeout_s: float, listening_socket: socket.socket
) -> None:
    """Serve until canceled, with a station's HTTP parser, limits and timeouts."""
    async with create_http_session(None) as session:
        gateway = Gateway(HttpStations(session, station_urls), retry_timeout_s)
        await serve_limited_app(gateway, listening_socket, Authenticator(AccountTable()), LoopScheduler())


class Gateway:
    """An ASGI application."""

    def __init__(self, stations: HttpStations, retry_timeout_s: float) -> None:
        self._stations = stations
        self._retry_timeout_s = retry_timeout_s
        self._station = 0
        """The last one that completed a request."""
        self._requests = RequestPool()
        self._bodies = BodyReader()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        try:
            _check_path(scope)
            request = Request(scope, receive)
            # Until its body is complete, a request holds no share, and a new socket can replace its own.
            relayed = _create_relayed_request(request, await self._bodies.read_body(request))
            with self._requests.reserve_request(_identify_client(request)):
                async with scope["state"]["hold_socket"](), asyncio.TaskGroup() as tasks:
                    relay = tasks.create_task(self._relay_request(request, relayed, send))
                    watcher = tasks.create_task(wait_for_disconnect(receive))
                    relay.add_done_callback(lambda _: watcher.cancel())
                    watcher.add_done_callback(lambda _: relay.cancel())
        except ApiError as error:
            await error.create_response()(scope, receive, send)
        except ClientDisconnect:
            pass

    async def _relay_request(self, request: Request, relayed: HttpRequest, send: Send) -> None:
        if request.method == "DELETE" and (match := _FILE_PATTERN.fullmatch(request.scope["path"])):
            response = await self._delete_file(request, relayed, match[1])
        else:
            with self._open_client(request, relayed) as client:
                if isinstance(start := await client.output.get(), HttpReply):
                    headers = _encode_response_headers(start.headers)
                    await send({"type": "http.response.start", "status": 200, "headers": headers})
                    await _write_events(client, send)
                    await send({"type": "http.response.body", "body": _encode_last_event(client, request)})
                    return
            response = _create_response(client)
        await response(request.scope, request.receive, send)

    async def _delete_file(self, request: Request, relayed: HttpRequest, file_id: str) -> Response:
        """A station keeps no trace of a deletion, so only an earlier read tells a repeat from a wrong id."""
        with self._open_client(request, relayed._replace(method="GET")) as client:
            await client.output.get()
        if client.outcome == "completed":
            with self._open_client(request, relayed) as client:
                await client.output.get()
            if client.reply and client.ending.code == "file_not_found":
                body = msgspec.json.encode({"id": file_id, "object": "file", "deleted": True})
                client.reply = client.reply._replace(status=200, body=body)
        return _create_response(client)

    @contextlib.contextmanager
    def _open_client(self, request: Request, relayed: HttpRequest) -> Iterator[RelayClient]:
        def record_verdict(is_accepted: bool) -> None:
            if request.method != "OPTIONS":  # A CORS preflight succeeds with any key.
                self._requests.record_verdict(_identify_client(request), is_accepted)

        timeout_s = 0.0 if request.scope["path"] == "/health" else self._retry_timeout_s
        client = RelayClient(self._stations, self._station, relayed, timeout_s, _log_failure, record_verdict)
        try:
            yield client
        finally:
            client.stop()
            if client.outcome == "completed":
                self._station = client.station


def _identify_client(request: Request) -> str:
    if request.scope["path"] in MONITORING_PATHS:
        return ANONYMOUS_CLIENT
    return compute_scope(request.headers.get("authorization", "").partition(" ")[2].strip().encode("latin-1"))


def _create_response(client: RelayClient) -> Response:
    if not (reply := client.reply):
        return _convert_ending(client.ending).create_response()
    response = Response(reply.body, reply.status)
    response.raw_headers += _encode_response_headers(reply.headers)
    return response


def _check_path(scope: Scope) -> None:
    """The HTTP client or a proxy would resolve a ".." segment to any path."""
    if not _PATH_PATTERN.fullmatch(path := scope["path"]) or ".." in path.split("/"):
        raise ApiError("unknown_url", f"{scope['method']} {path} is not part of this API.")


async def _write_events(client: RelayClient, send: Send) -> None:
    while True:
        try:
            async with asyncio.timeout(limits.KEEP_ALIVE_INTERVAL_S):
                event = await client.output.get()
        except TimeoutError:
            data = KEEP_ALIVE_COMMENT
        else:
            if not isinstance(event, StreamEvent):
                return
            type_line = f"event: {event.type}\n" if event.type else ""
            data = b"%bdata: %b\n\n" % (type_line.encode(), event.data)
        await send({"type": "http.response.body", "body": data, "more_body": True})


def _encode_last_event(client: RelayClient, request: Request) -> bytes:
    if client.outcome == "completed":
        return DONE_EVENT
    error = _convert_ending(client.ending)
    if not request.scope["path"].startswith("/v1/responses"):
        return encode_event(error.create_body())
    sequence_number = client.last_sequence_number
    with contextlib.suppress(ValueError):  # A resume can fail before its first event.
        sequence_number = max(sequence_number, int(request.query_params.get("starting_after", -1)))
    return encode_response_error(error, sequence_number)


def _encode_response_headers(headers: Mapping[str, str]) -> list[tuple[bytes, bytes]]:
    return [
        (name.lower().encode(), value.strip(" \t").encode(errors="surrogateescape"))
        for name, value in headers.items()
        if name.title().startswith(_RESPONSE_HEADERS)
    ]


def _create_relayed_request(request: Request, body: bytes) -> HttpRequest:
    query = request.scope["query_string"].decode()
    target = quote(request.scope["path"]) + (query and f"?{query}")
    return HttpRequest(request.method, target, _create_request_headers(request), body)


def _create_request_headers(request: Request) -> dict[str, str]:
    """aiohttp sends neither control characters nor bytes that are not UTF-8.

    They become U+FFFD, which cannot make a value valid. Only the Idempotency-Key needs every byte.
    """
    headers = {
        name: _CONTROL_CHARACTER_PATTERN.sub("\ufffd", value.decode(errors="replace"))
        for raw_name, value in request.headers.raw
        if (name := raw_name.decode().title()).startswith(_REQUEST_HEADERS)
    }
    if (key := get_idempotency_key(request)) is not None:
        headers["Idempotency-Key"] = key
        if not (key.isascii() and key.isprintable() and key == key.strip()):
            headers |= {"Idempotency-Key": quote(key, encoding="latin-1"), KEY_ENCODING_HEADER: "percent"}
    return headers


def _convert_ending(ending: Ending) -> ApiError:
    if ending.code in STATUS_BY_CODE:
        return ApiError(ending.code, ending.message)
    return ApiError("stations_unreachable", f"The gateway reached no station. The last attempt: {ending}.")


def _log_failure(url: str, ending: Ending) -> None:
    _logger.warning("%s: %s", url, ending)
