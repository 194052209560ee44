"""Runs a workload's sessions over a transport, then reads some of their streams a second time."""

import itertools
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from random import Random

from orbitmesh.bench.arrivals import Arrival
from orbitmesh.bench.clients.conversation import Conversation, SystemPrompt, draw_zipf_rank
from orbitmesh.bench.clients.stream_client import StreamClient
from orbitmesh.bench.clients.transport import ChatRequest, Transport
from orbitmesh.bench.history import Record
from orbitmesh.bench.workload import TierSessions, Workload
from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.tiers import ServiceTier
from orbitmesh.scenario.settings import Scenario

MAX_REPLAY_COUNT = 128
"""The limit for each of two groups of completed streams: those that were resumed, and the others."""
MAX_UNFINISHED_REPLAY_COUNT = 4
"""Reading an unfinished stream also restarts its generation."""
REPLAY_TIMEOUT_S = 15.0
MIN_RETRY_DELAY_S = 0.5


@dataclass(frozen=True)
class Session:
    conversation: Conversation
    station: int
    end_s: float
    key_index: int
    service_tier: ServiceTier


@dataclass(frozen=True)
class SavedStream:
    request_id: int
    stream_id: str
    station: int
    sent_s: float
    replay_token_limit: float
    """The number of tokens after which a replay can stop, or inf to read until [DONE]."""
    key_index: int


def get_emulated_retention(scenario: Scenario) -> float:
    """Return a lower bound in emulated seconds. retention_s is wall-clock time, except in the simulator."""
    return scenario.service.retention_s / max(scenario.emulation.time_scale, 1.0)


class SessionRunner:
    def __init__(
        self,
        transport: Transport,
        workload: Workload,
        scenario: Scenario,
        tokenizer: Tokenizer,
        add_record: Callable[[Record], None],
    ) -> None:
        self.token_count = 0
        self.refusal_count = 0
        self.clients: dict[int, StreamClient] = {}
        self._transport = transport
        self._workload = workload
        self._scenario = scenario
        self._tokenizer = tokenizer
        self._system_prompt = SystemPrompt(workload, tokenizer, scenario.service.context_limit)
        self._key_indexes = itertools.cycle(range(workload.api_key_count))
        self._add_record = add_record
        self._is_stopped = False
        self._request_ids = itertools.count()
        self._jitter_random = Random(workload.seed)
        self._resumed_streams: deque[SavedStream] = deque(maxlen=MAX_REPLAY_COUNT)
        self._other_streams: deque[SavedStream] = deque(maxlen=MAX_REPLAY_COUNT)
        self._unfinished_streams: deque[SavedStream] = deque(maxlen=MAX_UNFINISHED_REPLAY_COUNT)
        self._replayed_streams: dict[int, SavedStream] = {}

    def start_sessions(self) -> None:
        workload = self._workload
        for index, arrival in enumerate(workload.arrivals):
            self._transport.call_at(arrival.time_s, self._send_arrival, index, arrival)
        if not workload.arrivals:
            self._schedule_sessions(0, workload.sessions, 0.0, workload.ramp_s, math.inf)
            for group, surge in enumerate(workload.surges, start=1):
                session_count = round(workload.sessions * (surge.multiplier - 1))
                self._schedule_sessions(group, session_count, surge.start_s, surge.ramp_s, surge.end_s)
        for group, tier in enumerate(workload.tiers, start=1):
            self._schedule_sessions(-group, tier.sessions, 0.0, workload.ramp_s, math.inf, tier)

    def stop_clients(self) -> None:
        self._is_stopped = True
        for client in list(self.clients.values()):
            client.stop()

    def start_replays(self) -> None:
        """Read the latest completed streams, or else unfinished ones, again at another station."""
        transport = self._transport
        oldest_s = transport.get_time() + REPLAY_TIMEOUT_S - get_emulated_retention(self._scenario)
        completed = [
            item for item in (*self._resumed_streams, *self._other_streams) if item.sent_s > oldest_s
        ]
        for stream in completed or [item for item in self._unfinished_streams if item.sent_s > oldest_s]:
            self._replayed_streams[stream.request_id] = stream
            self.clients[stream.request_id] = StreamClient(
                transport,
                ChatRequest(stream.request_id, messages=[], max_tokens=None, key_index=stream.key_index),
                (stream.station + 1) % transport.station_count,
                self._record_request,
                lambda _text: None,
                replayed_stream_id=stream.stream_id,
            )

    def has_pending_replays(self) -> bool:
        return any(
            len(client.record.token_ids) < self._replayed_streams[request_id].replay_token_limit
            for request_id, client in self.clients.items()
        )

    def describe_progress(self) -> str:
        return f"{len(self.clients)} streams, {self.token_count:,} tokens, {self.refusal_count} refusals"

    def _schedule_sessions(
        self,
        group: int,
        count: int,
        start_s: float,
        ramp_s: float,
        end_s: float,
        tier: TierSessions | None = None,
    ) -> None:
        for index in range(count):
            random = Random(f"{self._workload.seed}/{group}/{index}")
            session = self._create_session(random, end_s, tier)
            time_s = start_s + ramp_s * (index + random.random()) / count
            self._transport.call_at(time_s, self._send_request, session, None)

    def _create_session(self, random: Random, end_s: float, tier: TierSessions | None = None) -> Session:
        workload, context_limit = self._workload, self._scenario.service.context_limit
        if tier and tier.turns:
            workload = workload.model_copy(update={"turns": tier.turns})
        station = draw_zipf_rank(self._transport.station_count, workload.station_exponent, random)
        conversation = Conversation(workload, self._tokenizer, context_limit, random, self._system_prompt)
        return Session(
            conversation, station, end_s, next(self._key_indexes), tier.service_tier if tier else "default"
        )

    def _send_arrival(self, index: int, arrival: Arrival) -> None:
        """Its session has already ended, and so sends neither a retry nor another turn."""
        if not self._is_stopped:
            session = self._create_session(Random(f"{self._workload.seed}/arrival/{index}"), -math.inf)
            request = session.conversation.create_arrival_request(next(self._request_ids), arrival)
            self._start_client(session, request)

    def _send_request(self, session: Session, refused_request: ChatRequest | None) -> None:
        now = self._transport.get_time()
        if self._is_stopped or now >= session.end_s:
            return
        request_id = next(self._request_ids)
        if refused_request is None:
            request = session.conversation.create_request(request_id, now)
        else:
            request = replace(refused_request, request_id=request_id)
        self._start_client(session, request)

    def _start_client(self, session: Session, request: ChatRequest) -> None:
        request = replace(request, key_index=session.key_index, service_tier=session.service_tier)
        self.clients[request.request_id] = StreamClient(
            self._transport, request, session.station, partial(self._finish_turn, session), self._count_token
        )

    def _count_token(self, _text: str) -> None:
        self.token_count += 1

    def _record_request(self, client: StreamClient) -> None:
        del self.clients[client.request.request_id]
        self._add_record(client.record)

    def _finish_turn(self, session: Session, client: StreamClient) -> None:
        self._record_request(client)
        record = client.record
        if record.outcome == "refused":
            self.refusal_count += 1
            delay_s = max(client.ending.retry_after_s, MIN_RETRY_DELAY_S)
            delay_s *= self._jitter_random.uniform(1, 1.5)
            self._transport.call_at(record.ended_s + delay_s, self._send_request, session, client.request)
        elif record.outcome != "unfinished":
            pause_s = session.conversation.finish_turn(
                client.text, [*record.prompt_token_ids, *record.token_ids]
            )
            if session.conversation.is_absent:
                session = replace(session, station=(session.station + 1) % self._transport.station_count)
            self._transport.call_at(record.ended_s + pause_s, self._send_request, session, None)
        if record.stream_id is None:
            return
        token_count = math.inf if record.outcome == "completed" else len(record.token_ids)
        stream = SavedStream(
            record.request_id, record.stream_id, client.station, record.sent_s, token_count, session.key_index
        )
        if record.outcome != "completed":
            self._unfinished_streams.append(stream)
        elif len(record.connections) > 1:
            self._resumed_streams.append(stream)
        else:
            self._other_streams.append(stream)
