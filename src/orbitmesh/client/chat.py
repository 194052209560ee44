"""An interactive conversation that continues at another station when its own fails."""

import json
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from orbitmesh.api import limits
from orbitmesh.client.http_stations import HttpStations, create_http_session
from orbitmesh.client.relay import HttpRequest, RelayClient, StreamEvent
from orbitmesh.client.resumption import Ending


def limit_history(messages: list[dict[str, str]]) -> list[dict[str, str]]:
    """Drop the older half of the turns until they use at most half of a request's limits."""
    while len(messages) > 1 and (
        len(messages) > limits.MAX_CONTAINER_COUNT // 2
        or len(json.dumps(messages)) > limits.MAX_BODY_BYTES // 2
    ):
        messages = messages[max(2, len(messages) // 4 * 2) :]
    return messages


@dataclass
class Chat:
    station_urls: Sequence[str]
    time_scale: float
    api_key: str | None = field(repr=False)
    max_tokens: int
    retry_timeout_s: float
    """In wall-clock seconds."""
    station: int = 0
    messages: list[dict[str, str]] = field(default_factory=list)

    async def send_turn(
        self, prompt: str, on_text: Callable[[str], None], on_failure: Callable[[str, Ending], None]
    ) -> RelayClient:
        """Stream one reply. A turn that does not complete is left out of the conversation."""
        messages, texts = [*self.messages, {"role": "user", "content": prompt}], []
        fields = {
            "max_tokens": self.max_tokens,
            "stream": True,
            "separate_reasoning": False,
            "truncation": "auto",
        }
        messages = limit_history(messages)
        body = json.dumps({"messages": messages} | fields).encode()
        request = HttpRequest("POST", "/v1/chat/completions", {"Content-Type": "application/json"}, body)
        async with create_http_session(self.api_key) as session:
            stations = HttpStations(session, self.station_urls, self.time_scale)
            timeout_s = self.retry_timeout_s / self.time_scale
            client = RelayClient(stations, self.station, request, timeout_s, on_failure)
            try:
                while event := await client.output.get():
                    if isinstance(event, StreamEvent):
                        texts.append(json.loads(event.data)["choices"][0]["delta"]["content"])
                        on_text(texts[-1])
            finally:
                client.stop()
        self.station = client.station
        if client.outcome == "completed":
            self.messages = [*messages, {"role": "assistant", "content": "".join(texts)}]
        return client
