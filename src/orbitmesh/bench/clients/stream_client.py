"""One request of a workload, and its record."""

from collections.abc import Callable
from random import Random

import msgspec

from orbitmesh.bench.clients.transport import ChatRequest, Transport
from orbitmesh.bench.history import ConnectionRecord, RequestRecord
from orbitmesh.client.resumption import Ending, Outcome, ResumingClient, RetryPolicy
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.streams import Token

MAX_FAILURE_COUNT = 40
"""The number of consecutive connections without a token after which the request fails."""


class StreamClient(ResumingClient):
    """Records exactly what arrives. It never filters duplicates, so that the checkers see them."""

    def __init__(
        self,
        transport: Transport,
        request: ChatRequest,
        station: int,
        on_end: Callable[["StreamClient"], None],
        on_text: Callable[[str], None],
        replayed_stream_id: str | None = None,
        max_failure_count: int = MAX_FAILURE_COUNT,
    ) -> None:
        self.request = request
        self.text = ""
        self.record = RequestRecord(
            request_id=request.request_id,
            stream_id=replayed_stream_id,
            is_replay=replayed_stream_id is not None,
            prompt_token_ids=request.prompt_token_ids,
            max_tokens=request.max_tokens,
            sampling=request.sampling,
            service_tier=request.service_tier,
            known_token_count=request.known_token_count,
            sent_s=transport.get_time(),
        )
        self._transport = transport
        self._on_end = on_end
        self._on_text = on_text
        super().__init__(
            transport, station, RetryPolicy(max_failure_count), replayed_stream_id, Random(request.request_id)
        )

    def handle_start(self) -> None:
        self.record.connections[-1].started_s = self._transport.get_time()
        super().handle_start()

    def handle_token(self, stream_id: str, token: Token, text: str, fingerprint: str) -> None:
        now, record = self._transport.get_time(), self.record
        self._record_token(now)
        self.stream_id = record.stream_id = stream_id
        record.connections[-1].token_count += 1
        record.arrival_times_s.append(round(now, 6))
        record.sequence_numbers.append(token.sequence_number)
        record.token_ids.append(token.token_id)
        record.epochs.append(token.epoch)
        record.state_digests.append(token.state_digest)
        if fingerprint not in record.fingerprints:
            record.fingerprints.append(fingerprint)
        if self.request.return_trace:
            record.traces.append(msgspec.Raw(msgspec.json.encode(token.trace)))
        if token.logprobs is not None:
            record.logprobs.append(token.logprobs.logprob)
        record.prompt_logprobs += [entry.logprob for entry in token.prompt_logprobs or ()]
        self.text += text
        self._on_text(text)

    def handle_usage(self, cached_token_count: int) -> None:
        self.record.cached_token_count = cached_token_count

    def _send_request(self) -> Cancellable:
        transport, record = self._transport, self.record
        record.connections.append(ConnectionRecord(station=self.station, opened_s=transport.get_time()))
        if self.stream_id is None:
            return transport.create_stream(self.station, self.request, self)
        starting_after = record.sequence_numbers[-1] if record.sequence_numbers else -1
        return transport.resume_stream(
            self.station, self.stream_id, starting_after, self, self.request.key_index
        )

    def _record_ending(self, ending: Ending) -> None:
        connection = self.record.connections[-1]
        connection.ended_s = self._transport.get_time()
        connection.ending, connection.code = ending.kind, ending.code

    def _end_request(self, outcome: Outcome) -> None:
        self.record.outcome, self.record.ended_s = outcome, self._transport.get_time()
        self.record.text = self.text
        self._on_end(self)
