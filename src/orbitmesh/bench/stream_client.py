"""One request's client: it reads a stream and resumes it at another station after a failure."""

import math
from collections.abc import Callable

import msgspec

from orbitmesh.bench.history import ConnectionRecord, Outcome, RequestRecord
from orbitmesh.bench.transport import ChatRequest, Ending, Transport
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.streams import Token

SILENCE_TIMEOUT_S = 5.0
GAP_TIMEOUT_S = 9.8
"""A station sends an error 8 s into a gap. If it is paused before that, the silence timeout alone would
expire up to 12 s into the gap, later than the 10 s promise allows."""
REPLAY_WINDOW_S = 1.0
"""Tokens that arrive this soon after a resumed connection starts may be saved ones, not new ones."""
ADMISSION_TIMEOUT_S = 12.0
"""A station may queue a new request for 10 s before it sends the first byte."""
MAX_BACKOFF_S = 2.0
MAX_FAILURE_COUNT = 40
"""The number of consecutive connections without a token after which the request fails."""


class StreamClient:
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
        self.station = station
        self.text = ""
        self.ending = Ending("open")
        self.record = RequestRecord(
            request_id=request.request_id,
            stream_id=replayed_stream_id,
            is_replay=replayed_stream_id is not None,
            prompt_token_ids=request.prompt_token_ids,
            max_tokens=request.max_tokens,
            sampling=request.sampling,
            sent_s=transport.get_time(),
        )
        self._transport = transport
        self._on_end = on_end
        self._on_text = on_text
        self._max_failure_count = max_failure_count
        self._failure_count = 0
        self._silence_deadline_s = 0.0
        self._gap_deadline_s = math.inf
        self._connection: Cancellable | None = None
        self._timer: Cancellable
        self._open_connection()

    def stop(self) -> None:
        """Disconnect, and end the request as unfinished."""
        self._close_connection(Ending("open"))
        self._end_request("unfinished")

    def handle_start(self) -> None:
        self.record.connections[-1].started_s = self._transport.get_time()
        self.handle_keep_alive()
        self._timer.cancel()
        self._check_deadlines()

    def handle_keep_alive(self) -> None:
        self._silence_deadline_s = self._transport.get_time() + SILENCE_TIMEOUT_S

    def handle_token(self, stream_id: str, token: Token, text: str) -> None:
        now = self._transport.get_time()
        self._silence_deadline_s = now + SILENCE_TIMEOUT_S
        self._failure_count = 0
        record = self.record
        record.stream_id = stream_id
        connection = record.connections[-1]
        is_resumed = record.is_replay or len(record.connections) > 1
        started_s = now if connection.started_s is None else connection.started_s
        if not is_resumed or now > started_s + REPLAY_WINDOW_S:
            self._gap_deadline_s = now + GAP_TIMEOUT_S
        connection.token_count += 1
        record.arrival_times_s.append(round(now, 6))
        record.sequence_numbers.append(token.sequence_number)
        record.token_ids.append(token.token_id)
        record.epochs.append(token.epoch)
        record.state_digests.append(token.state_digest)
        if self.request.return_trace:
            record.traces.append(msgspec.Raw(msgspec.json.encode(token.trace)))
        if token.logprobs is not None:
            record.logprobs.append(token.logprobs.logprob)
        record.prompt_logprobs += [entry.logprob for entry in token.prompt_logprobs or ()]
        self.text += text
        self._on_text(text)

    def handle_end(self, ending: Ending) -> None:
        self._close_connection(ending)
        self._failure_count += 1
        is_accepted = self.record.is_replay or any(
            connection.started_s is not None for connection in self.record.connections
        )
        if ending.kind == "done":
            self._end_request("completed")
        elif ending.kind == "refused" and not is_accepted:
            self._end_request("refused")
        elif ending.kind == "rejected" or self._failure_count >= self._max_failure_count:
            self._end_request("failed")
        else:
            self.station = (self.station + 1) % self._transport.station_count
            delay_s = max(ending.retry_after_s, min(MAX_BACKOFF_S, 0.25 * (self._failure_count - 1)))
            self._timer = self._transport.call_at(self._transport.get_time() + delay_s, self._open_connection)

    def _open_connection(self) -> None:
        transport, record = self._transport, self.record
        now = transport.get_time()
        record.connections.append(ConnectionRecord(station=self.station, opened_s=now))
        self._gap_deadline_s = math.inf
        if record.stream_id is None:
            self._silence_deadline_s = now + ADMISSION_TIMEOUT_S
            self._connection = transport.create_stream(self.station, self.request, self)
        else:
            self._silence_deadline_s = now + SILENCE_TIMEOUT_S
            starting_after = record.sequence_numbers[-1] if record.sequence_numbers else -1
            self._connection = transport.resume_stream(self.station, record.stream_id, starting_after, self)
        self._check_deadlines()

    def _check_deadlines(self, expired_deadline_s: float | None = None) -> None:
        if expired_deadline_s == self._silence_deadline_s:
            self.handle_end(Ending("silent", message=f"station {self.station} did not respond"))
        elif expired_deadline_s == self._gap_deadline_s:
            message = f"station {self.station} sent no token or error for {GAP_TIMEOUT_S} s"
            self.handle_end(Ending("stalled", message=message))
        else:
            deadline_s = min(self._silence_deadline_s, self._gap_deadline_s)
            self._timer = self._transport.call_at(deadline_s, self._check_deadlines, deadline_s)

    def _close_connection(self, ending: Ending) -> None:
        self._timer.cancel()
        if self._connection is None:
            return
        self._connection.cancel()
        self._connection = None
        self.ending = ending
        connection = self.record.connections[-1]
        connection.ended_s = self._transport.get_time()
        connection.ending, connection.code = ending.kind, ending.code

    def _end_request(self, outcome: Outcome) -> None:
        self.record.outcome, self.record.ended_s = outcome, self._transport.get_time()
        self.record.text = self.text
        self._on_end(self)
