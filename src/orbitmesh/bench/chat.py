"""An interactive conversation that continues at another station when its own fails."""

import asyncio
from collections.abc import Callable, Sequence

from orbitmesh.bench.http_transport import HttpTransport, create_http_session
from orbitmesh.bench.stream_client import StreamClient
from orbitmesh.bench.transport import ChatRequest

MIN_ATTEMPT_COUNT = 6


class Chat:
    def __init__(
        self, station_urls: Sequence[str], time_scale: float, api_key: str | None, max_tokens: int
    ) -> None:
        self._station_urls = station_urls
        self._time_scale = time_scale
        self._api_key = api_key
        self._max_tokens = max_tokens
        self._station = 0
        self._messages: list[dict[str, str]] = []

    async def send_turn(self, prompt: str, on_text: Callable[[str], None]) -> StreamClient:
        """Stream one reply. A turn that does not complete is left out of the conversation."""
        messages = [*self._messages, {"role": "user", "content": prompt}]
        has_ended = asyncio.Event()
        async with create_http_session(self._api_key) as session:
            client = StreamClient(
                HttpTransport(session, self._station_urls, self._time_scale),
                ChatRequest(0, messages, self._max_tokens),
                self._station,
                lambda _client: has_ended.set(),
                on_text,
                max_failure_count=max(MIN_ATTEMPT_COUNT, len(self._station_urls)),
            )
            try:
                await has_ended.wait()
            except asyncio.CancelledError:
                client.stop()
                raise
        self._station = client.station
        if client.record.outcome == "completed":
            self._messages = [*messages, {"role": "assistant", "content": client.text}]
        elif client.record.outcome == "refused":
            self._station = (self._station + 1) % len(self._station_urls)
        return client
