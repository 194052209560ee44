"""An HTTP client that records every connection. Its only timeouts are those that the API prescribes."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

import aiohttp
import msgspec

from audit.records import Connection, Ending, Purpose, Stream, Token
from audit.sampling import list_chunk_logprobs

SILENCE_TIMEOUT_S = 5.0
HEADER_TIMEOUT_S = 12.0
RETRY_DELAY_S = 0.2
ACCOUNTS = ("ship", "mine", "aircraft")
NO_TRACE = msgspec.Raw(b"null")

StopCondition = Callable[[Connection], bool]


def get_api_key(account: str) -> str:
    return f"audit-key-of-{account}"


class Choice(msgspec.Struct):
    text: str = ""
    delta: dict[str, str] = {}
    token_ids: list[int] = []
    logprobs: dict[str, Any] | None = None
    finish_reason: str | None = None
    stop_reason: str | None = None


class Chunk(msgspec.Struct):
    choices: list[Choice] = []
    system_fingerprint: str = ""
    service_tier: str = ""
    sequence_number: int = -1
    epoch: int = -1
    state_digest: str = ""
    prompt_token_ids: list[int] = []
    trace: msgspec.Raw = NO_TRACE
    error: dict[str, Any] | None = None


class Client:
    def __init__(self, session: aiohttp.ClientSession, station_urls: list[str]) -> None:
        self._session = session
        self.station_urls = station_urls

    async def read_stream(
        self,
        stream: Stream,
        station: int,
        purpose: Purpose = "read",
        first_index: int = 0,
        should_stop: StopCondition = lambda _connection: False,
    ) -> None:
        """Resume at the next station until [DONE], a permanent status, or should_stop after a token."""
        while True:
            connection = await self.send_request(stream, station, purpose, first_index, should_stop)
            if connection.ending in ("done", "disconnected") or connection.status in (400, 404, 410, 422):
                return
            first_index, station = connection.end_index, station + 1
            await asyncio.sleep(float(connection.retry_after or RETRY_DELAY_S))

    async def send_request(
        self,
        stream: Stream,
        station: int,
        purpose: Purpose,
        first_index: int = 0,
        should_stop: StopCondition = lambda _connection: False,
    ) -> Connection:
        connection = Connection(purpose, station % len(self.station_urls), first_index, time.monotonic())
        stream.connections.append(connection)
        try:
            async with asyncio.timeout(HEADER_TIMEOUT_S):
                request = self._create_request(stream, connection)
                response = await self._session.request(**request, allow_redirects=False)
            async with response:
                connection.status = response.status
                connection.retry_after = response.headers.get("Retry-After", "")
                if response.content_type == "text/event-stream":
                    connection.accepted_s = time.monotonic()
                    connection.stream_id = response.headers["X-Stream-Id"]
                    connection.ending = await _read_events(response, stream, connection, should_stop)
                else:
                    async with asyncio.timeout(SILENCE_TIMEOUT_S):
                        connection.error = (await response.json()).get("error", {})
                    connection.ending = "status"
        except TimeoutError:
            connection.ending = "silent"
        except (aiohttp.ClientError, OSError):
            connection.ending = "broken"
        finally:
            connection.ended_s = time.monotonic()
        return connection

    async def list_health_statuses(self) -> list[int]:
        """Return the status of each station's GET /health, or 0 without a response."""

        async def get_status(url: str) -> int:
            try:
                request = self._session.get(f"{url}/health", allow_redirects=False)
                async with asyncio.timeout(SILENCE_TIMEOUT_S), request as response:
                    return response.status
            except (aiohttp.ClientError, OSError):
                return 0

        return await asyncio.gather(*map(get_status, self.station_urls))

    def _create_request(self, stream: Stream, connection: Connection) -> dict[str, Any]:
        url = self.station_urls[connection.station] + stream.path
        headers = {"Authorization": f"Bearer {get_api_key(stream.account)}"} if stream.account else {}
        post = {"method": "POST", "url": url, "headers": headers | {"Idempotency-Key": stream.key}}
        if connection.purpose in ("delete", "close"):
            return {"method": "DELETE", "url": f"{url}/{stream.stream_id}", "headers": headers}
        if connection.purpose == "conflict":
            return post | {"json": stream.body | {"max_tokens": stream.body["max_tokens"] + 1}}
        if connection.first_index == 0 and (connection.purpose == "read" or not stream.stream_id):
            return post | {"json": stream.body}
        position = f"&starting_after={connection.first_index - 1}" if connection.first_index else ""
        return {"method": "GET", "url": f"{url}/{stream.stream_id}?stream=true{position}", "headers": headers}


async def _read_events(
    response: aiohttp.ClientResponse, stream: Stream, connection: Connection, should_stop: StopCondition
) -> Ending:
    while True:
        async with asyncio.timeout(SILENCE_TIMEOUT_S):
            line = await response.content.readline()
        if not line:
            return "truncated"
        if line.startswith(b"data: [DONE]"):
            return "done"
        if not line.startswith(b"data: "):
            continue
        chunk = msgspec.json.decode(line.removeprefix(b"data: "), type=Chunk)
        if chunk.error is not None:
            connection.error = chunk.error
            return "error"
        stream.prompt_token_ids = stream.prompt_token_ids or chunk.prompt_token_ids
        for choice in chunk.choices:
            connection.finish_reason = choice.stop_reason or choice.finish_reason or connection.finish_reason
            text = choice.delta.get("content", choice.text)
            for token_id in choice.token_ids:
                fields = (chunk.sequence_number, token_id, chunk.state_digest, chunk.epoch, text)
                logprobs = list_chunk_logprobs(choice.logprobs)
                extras = (chunk.trace.copy(), logprobs, chunk.system_fingerprint, chunk.service_tier)
                connection.tokens.append(Token(time.monotonic(), *fields, *extras))
        if should_stop(connection):
            return "disconnected"
