"""Any request of the station API, as one unbroken reply over any number of connections."""

import asyncio
import secrets
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import NamedTuple

import aiohttp
import msgspec

from orbitmesh.api import limits
from orbitmesh.client.http_stations import ErrorBody, HttpStations, create_resume_query, read_events
from orbitmesh.client.resumption import (
    SILENCE_TIMEOUT_S,
    Ending,
    Outcome,
    ResumingClient,
    RetryPolicy,
    is_retryable_status,
)
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.http_codes import (
    FILE_CONTENT_TYPE,
    OVERLOAD_RETRY_AFTER_S,
    RESULT_EVENTS_HEADER,
    STATUS_BY_CODE,
    get_retry_delay,
)

_RESULT_FIELD_BY_PATH = {"/tokenize": "tokens", "/detokenize": "prompt", "/health": "status"}
"""A field that a station's result always has. At any other path, that is "object"."""

MIN_UPLOAD_BYTES_PER_S = 250

OPENING_EVENT_TYPES = ("response.created", "response.in_progress")
"""The Responses API sends these before the first prefill, which has no gap timeout."""


class HttpRequest(NamedTuple):
    method: str
    path: str
    """With its query."""
    headers: Mapping[str, str]
    body: bytes


class HttpReply(NamedTuple):
    status: int
    headers: Mapping[str, str]
    body: bytes | None
    """None if events follow."""


class _Event(msgspec.Struct):
    type: str = ""
    sequence_number: int | None = None
    error: ErrorBody | None = None
    token_count: int = 0
    stream_id: str = ""
    result: msgspec.Raw = msgspec.Raw()


class StreamEvent(NamedTuple):
    type: str
    data: bytes


class RelayClient(ResumingClient):
    """Puts a stream's HttpReply and its StreamEvents in output, each once, and None at the request's end."""

    def __init__(
        self,
        stations: HttpStations,
        station: int,
        request: HttpRequest,
        retry_timeout_s: float,
        on_failure: Callable[[str, Ending], None],
        on_key_verdict: Callable[[bool], None] = lambda _: None,
    ) -> None:
        """on_failure takes the station's URL and the ending of each connection that a retry may replace.

        on_key_verdict takes whether a station has accepted the API key.
        """
        self.output: asyncio.Queue[HttpReply | StreamEvent | None] = asyncio.Queue()
        self.outcome: Outcome | None = None
        self.reply: HttpReply | None = None
        """The last connection's result or error, if it had one."""
        self.last_sequence_number = -1
        self._http = stations
        self._request = request
        self._headers = {"Idempotency-Key": secrets.token_hex(16), RESULT_EVENTS_HEADER: "true"}
        self._headers |= request.headers
        self._on_failure = on_failure
        self._on_key_verdict = on_key_verdict
        self._silence_count = 0
        self._remaining_retry_s = retry_timeout_s
        """At the start of the current attempt."""
        self._probe: Cancellable | None = None
        self._response_headers: dict[str, str] = {}
        self._resume_path = request.path
        self._stream_path = request.path.partition("?")[0].rstrip("/")
        self._token_count = 0
        self._final_events: list[StreamEvent] = []
        """Events without a number, which a resume would repeat. They are held until [DONE]."""
        policy = RetryPolicy(stations.station_count, retry_timeout_s, retries_refusal=True)
        super().__init__(stations, station, policy, None, secrets.SystemRandom())

    def handle_start(self) -> None:
        self._on_key_verdict(True)
        super().handle_start()

    def handle_end(self, ending: Ending) -> None:
        """Limit Retry-After to the longest that a station sends, and to the rest of the retry timeout."""
        if ending.kind == "done" or ending.code == "invalid_api_key":
            self._on_key_verdict(ending.kind == "done")
        self._silence_count += ending.kind == "silent"
        elapsed_s = self._http.get_time() - self._first_failure_s if self._failure_count else 0.0
        delay_s = min(ending.retry_after_s, OVERLOAD_RETRY_AFTER_S, self._policy.timeout_s - elapsed_s)
        has_untried_station = self._failure_count + 1 < self._http.station_count
        if has_untried_station and ending.code not in STATUS_BY_CODE:
            delay_s = 0.0  # A proxy's Retry-After says nothing about another station.
        self._remaining_retry_s = max(self._policy.timeout_s - elapsed_s - delay_s, 0.0)
        super().handle_end(replace(ending, retry_after_s=delay_s))

    def _get_gap_timeout(self) -> float:
        return super()._get_gap_timeout() * (self._http.slowdown or 1)

    def _get_admission_timeout(self) -> float:
        """Buffers hide an upload's progress, so after a silence the next attempt adds time for the body."""
        upload_s = limits.REQUEST_TIMEOUT_S * bool(self._silence_count)
        if self._stream_path == "/v1/files":  # A station limits only the time for each page of a file.
            upload_s *= 2 ** (self._silence_count - 1)
        upload_s = min(upload_s, len(self._request.body) / MIN_UPLOAD_BYTES_PER_S) / self._http.time_scale
        upload_s = min(upload_s, self._remaining_retry_s)
        return super()._get_admission_timeout() * (self._http.slowdown or 1) + upload_s

    def _probe_time_scale(self) -> None:
        """A queued request gets no byte, and so no time scale, until its admission."""
        timeout_s = self._get_admission_timeout()

        async def read_response(response: aiohttp.ClientResponse) -> Ending:
            self._http.record_time_scale(response)
            if not self._response_headers:
                self._silence_deadline_s += self._get_admission_timeout() - timeout_s
            return Ending("done")

        if self._http.slowdown is None:
            self._probe = self._http.open_connection(
                self.station, "HEAD", "/health", read_response, lambda _: None, allow_redirects=False
            )

    def _send_request(self) -> Cancellable:
        self.reply, self._final_events, self._response_headers = None, [], {}
        if self._http.slowdown is None:
            self._probe = self._http.call_at(
                self._http.get_time() + SILENCE_TIMEOUT_S, self._probe_time_scale
            )
        method, body = ("GET", None) if self.stream_id else (self._request.method, self._request.body)
        options = {"data": body or None, "headers": self._headers, "allow_redirects": False}
        return self._http.open_connection(
            self.station, method, self._resume_path, self._read_response, self.handle_end, **options
        )

    async def _read_response(self, response: aiohttp.ClientResponse) -> Ending:
        headers = self._response_headers = {name.title(): value for name, value in response.headers.items()}
        if response.status != 200 or response.content_type != "text/event-stream":
            return await self._read_body(response)
        if self.stream_id is not None and headers.get("X-Stream-Id") != self.stream_id:
            return Ending("malformed", message=f"the response lacks X-Stream-Id: {self.stream_id}")
        self._http.record_time_scale(response)
        self.handle_start()
        if self.stream_id is None and RESULT_EVENTS_HEADER not in headers:
            if "X-Stream-Id" not in headers:
                return Ending("rejected", message="the stream has no X-Stream-Id header")
            self.stream_id = headers["X-Stream-Id"]
            if self._request.method == "POST":
                self._stream_path += f"/{self.stream_id}"
                self._resume_path = self._stream_path + create_resume_query(-1)
            self.output.put_nowait(HttpReply(response.status, response.headers, None))
        return await read_events(
            response,
            self._handle_data,
            self.handle_keep_alive,
            self._extend_gap_deadline,
            self._record_token_count,
        )

    async def _read_body(self, response: aiohttp.ClientResponse) -> Ending:
        pieces = []
        async for piece in response.content.iter_any():
            self.handle_keep_alive()
            pieces.append(piece)
        body = b"".join(pieces)
        if response.ok and not self._is_station_result(response, body):
            message = f"the response of type {response.content_type} is not a station's result"
            return Ending("malformed", str(response.status), message)
        ending = Ending("done") if response.ok else self._http.parse_refusal(response, body)
        if ending.kind == "done" or ending.code in STATUS_BY_CODE:
            self._http.record_time_scale(response)
        if ending.kind != "malformed":
            self.reply = HttpReply(response.status, self._response_headers, body)
        return ending

    def _is_station_result(self, response: aiohttp.ClientResponse, body: bytes) -> bool:
        """A proxy can send a redirect or its own page with status 200. Truncated JSON raises DecodeError."""
        if self._request.method == "OPTIONS":  # The response to a CORS preflight is not JSON.
            return response.status < 300
        if self._stream_path.startswith("/v1/files/") and response.content_type == FILE_CONTENT_TYPE:
            return response.status == 200
        if self.stream_id is not None or (response.status, response.content_type) != (
            200,
            "application/json",
        ):
            return False
        field_name = _RESULT_FIELD_BY_PATH.get(self._stream_path, "object")
        return self._request.method == "HEAD" or field_name in msgspec.json.decode(
            body, type=dict[str, msgspec.Raw]
        )

    def _handle_data(self, data: bytes) -> Ending | None:
        event = msgspec.json.decode(data, type=_Event)
        if event.error is not None:
            code = event.error.code or ""
            status, delay_s = STATUS_BY_CODE.get(code, 500), get_retry_delay(code)
            if status in (429, 503):
                self._response_headers["Retry-After"] = str(delay_s)
            self._set_json_reply(status, data)
            if not is_retryable_status(status):
                return Ending("rejected", code, event.error.message)
            return Ending("error", code, event.error.message, delay_s if status == 429 else 0.0)
        if event.sequence_number is not None:
            if event.type not in OPENING_EVENT_TYPES:
                self._record_token(self._http.get_time())
                # A response's tokens may have no event, so a resume without events is no sign of a stall.
                self._has_token = not event.type
            self.last_sequence_number = event.sequence_number
            self._resume_path = self._stream_path + create_resume_query(event.sequence_number)
            self.output.put_nowait(StreamEvent(event.type, data))
        elif self.stream_id is not None:
            self._final_events.append(StreamEvent(event.type, data))
        elif event.result:
            self._set_json_reply(200, bytes(event.result))
            return Ending("done")
        elif event.stream_id:
            self._response_headers["X-Stream-Id"] = event.stream_id
        else:
            self._record_token_count(event.token_count)
        return None

    def _record_token_count(self, token_count: int) -> None:
        if token_count > self._token_count:
            self._token_count, self._failure_count = token_count, 0

    def _set_json_reply(self, status: int, body: bytes) -> None:
        self.reply = HttpReply(status, self._response_headers | {"Content-Type": "application/json"}, body)

    def _record_ending(self, ending: Ending) -> None:
        if self._probe:
            self._probe.cancel()
        if ending.kind not in ("done", "rejected", "open"):
            self._on_failure(self._http.urls[self.station], ending)

    def _end_request(self, outcome: Outcome) -> None:
        if self.outcome is None:
            self.outcome = outcome
            for event in (*self._final_events, None):
                self.output.put_nowait(event)
