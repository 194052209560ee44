"""Sessions that stream from a real cluster with the project's resuming client, while a test changes it."""

import asyncio
import json
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import pairwise

from orbitmesh.client.http_stations import HttpStations, create_http_session
from orbitmesh.client.relay import HttpRequest, RelayClient, StreamEvent
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.model.reference import ReferenceDecoder
from tests.support.mesh_client import create_token_ids

RETRY_TIMEOUT_S = 60.0
PROMPT_COUNT = 4


class StreamLoad:
    def __init__(
        self, checkpoint: Checkpoint, urls: Sequence[str], session_count: int, max_tokens: int
    ) -> None:
        self.completed_count = 0
        self.failures: list[str] = []
        """Streams that did not complete, or whose states differ from the reference's."""
        self.interruptions: Counter[str] = Counter()
        """By code, the connections that ended early, which would fail a client that does not resume."""
        self.max_gap_s = 0.0
        self.is_stopping = False
        self._urls, self._session_count, self._max_tokens = urls, session_count, max_tokens
        self._prompts = [list(create_token_ids(8, seed)) for seed in range(PROMPT_COUNT)]
        decoder = ReferenceDecoder(checkpoint)
        self._expected = [decoder.decode(prompt, max_tokens, True).state_digests for prompt in self._prompts]

    async def run_sessions(self) -> None:
        async with create_http_session(None) as session:
            stations = HttpStations(session, self._urls)
            await asyncio.gather(*(self._run_session(stations, key) for key in range(self._session_count)))

    async def _run_session(self, stations: HttpStations, index: int) -> None:
        fields = {"max_tokens": self._max_tokens, "ignore_eos": True, "stream": True}
        body = json.dumps({"prompt": self._prompts[index % PROMPT_COUNT]} | fields).encode()
        request = HttpRequest("POST", "/v1/completions", {"Content-Type": "application/json"}, body)
        while not self.is_stopping:
            client = RelayClient(
                stations,
                index % stations.station_count,
                request,
                RETRY_TIMEOUT_S,
                lambda _, ending: self.interruptions.update([ending.code or ending.kind]),
            )
            digests, times = [], []
            while event := await client.output.get():
                if isinstance(event, StreamEvent):
                    digests.append(json.loads(event.data).get("state_digest"))
                    times.append(time.monotonic())
            self.max_gap_s = max([self.max_gap_s, *(b - a for a, b in pairwise(times))])
            if client.outcome == "completed" and digests == self._expected[index % PROMPT_COUNT]:
                self.completed_count += 1
            else:
                self.failures.append(f"{client.outcome} with {len(digests)} tokens: {client.ending}")


@contextmanager
def run_load(
    checkpoint: Checkpoint, urls: Sequence[str], session_count: int = 3, max_tokens: int = 24
) -> Iterator[StreamLoad]:
    """After the block, finish the running streams, and assert that every stream was complete and right."""
    load = StreamLoad(checkpoint, urls, session_count, max_tokens)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(asyncio.run, load.run_sessions())
        try:
            yield load
        finally:
            load.is_stopping = True
        future.result()
    assert load.completed_count >= session_count and not load.failures, load.failures
