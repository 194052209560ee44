"""One connection to a station of a MeshCluster, and a filter for the messages between its nodes."""

from collections.abc import Callable, Sequence
from copy import deepcopy
from itertools import pairwise
from random import Random

import msgspec
import pytest

from orbitmesh.bench.checks.traces import TraceValidator
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.model.sampling_options import GREEDY, SamplingOptions
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.message import Message
from orbitmesh.protocol.streams import StreamError, StreamRequest, Token
from orbitmesh.routing.network import Network
from tests.support.mesh_cluster import MeshCluster


def create_token_ids(count: int, seed: int = 0) -> tuple[int, ...]:
    return tuple(Random(seed).choices(range(300, 600), k=count))


class MeshConnection:
    def __init__(self, cluster: MeshCluster, request: StreamRequest, station_index: int) -> None:
        self.request = request
        self.station = cluster.nodes.stations[station_index]
        self.stream_id: str | None = None
        self.tokens: list[Token] = []
        self.times: list[float] = []
        self.error: StreamError | None = None
        self.cached_count: int | None = None
        self.open_time = cluster.now
        self.end_time: float | None = None
        self._handle: Cancellable
        self._cluster = cluster

    def handle_start(self, stream_id, request) -> None:
        self.stream_id, self.request = stream_id, request

    def handle_token(self, token, text, finish_reason) -> None:
        self.tokens.append(token)
        self.times.append(self._cluster.now)

    def call_when_drained(self, callback) -> None:
        callback()

    def handle_replay_end(self) -> None:
        pass

    def handle_finish(self, finish_reason, token_count, held_text, cached_count) -> None:
        self.end_time, self.cached_count = self._cluster.now, cached_count

    def handle_error(self, error) -> None:
        self.error, self.end_time = error, self._cluster.now

    def open_connection(self, open_stream: Callable[..., Cancellable], *arguments) -> None:
        """Like the HTTP API, pass on the time that the request has waited for a paused station."""
        self._handle = open_stream(*arguments, elapsed_s=self._cluster.now - self.open_time)

    def disconnect(self) -> None:
        self._cluster.call_node(self.station, self._handle.cancel)

    def resume(self, station_index: int) -> "MeshConnection":
        """Return a connection that continues this one's tokens."""
        connection = MeshConnection(self._cluster, self.request, station_index)
        connection.tokens = list(self.tokens)
        resume_stream = self._cluster.get_node(connection.station).streams.resume_stream
        arguments = (self.stream_id, self.request.scope, len(self.tokens) - 1, connection)
        self._cluster.call_node(connection.station, connection.open_connection, resume_stream, *arguments)
        return connection

    def resume_until_token(self, max_refusal_count: int) -> "MeshConnection":
        """Resume at the next station after each refusal. Each connection has 10 s for a token or an error."""
        stations = self._cluster.nodes.stations
        connection = self.resume((stations.index(self.station) + 1) % len(stations))
        self._cluster.wait_until(lambda: connection.times or connection.error, 10)
        if connection.error is None:
            return connection
        assert connection.error.code == "generation_stalled" and max_refusal_count > 0, connection.error
        return connection.resume_until_token(max_refusal_count - 1)

    def wait_for_tokens(self, count: int, timeout_s: float = 120) -> None:
        self._cluster.wait_until(lambda: len(self.tokens) >= count or self.error, timeout_s)
        assert self.error is None, self.error

    def wait_for_end(self, timeout_s: float = 120) -> None:
        self._cluster.wait_until(lambda: self.end_time is not None, timeout_s)

    def get_max_gap(self) -> float:
        return max(later - earlier for earlier, later in pairwise(self.times))

    def get_satellites(self, index: int = -1) -> set[int]:
        """Return the satellites that computed the token at index."""
        return {entry.satellite for entry in self.tokens[index].trace}

    def check_reply(self) -> None:
        """Wait for the end, then compare each token with the reference and with its epoch's plan."""
        self.wait_for_end()
        assert self.error is None, self.error
        cluster, request = self._cluster, self.request
        checkpoint = cluster.deployed_checkpoints[request.model] if request.model else cluster.checkpoint
        expected = ReferenceDecoder(checkpoint).decode(
            request.prompt_token_ids, request.max_tokens, True, request.sampling
        )
        assert [token.token_id for token in self.tokens] == expected.token_ids
        assert [token.state_digest for token in self.tokens] == expected.state_digests
        assert [token.logprobs for token in self.tokens if token.logprobs] == (expected.logprobs or [])
        assert list(self.tokens[0].prompt_logprobs or ()) == (expected.prompt_logprobs or [])
        validator = TraceValidator(self._cluster.get_lane_plans(), checkpoint.config.shape)
        for token in self.tokens if request.return_trace else ():
            assert validator.find_error(token.epoch, msgspec.Raw(msgspec.json.encode(token.trace))) is None


def open_stream(
    cluster: MeshCluster,
    prompt: Sequence[int],
    max_tokens: int,
    station_index: int = 0,
    scope: str = "",
    cache_salt: str = "",
    sampling: SamplingOptions = GREEDY,
    return_trace: bool = True,
    service_tier: str = "default",
) -> MeshConnection:
    request = StreamRequest(
        prompt_token_ids=tuple(prompt),
        max_tokens=max_tokens,
        ignore_eos=True,
        return_trace=return_trace,
        scope=scope,
        cache_salt=cache_salt,
        service_tier=service_tier,
        sampling=sampling,
    )
    connection = MeshConnection(cluster, request, station_index)
    create_stream = cluster.get_node(connection.station).streams.create_stream
    cluster.call_node(connection.station, connection.open_connection, create_stream, request, connection)
    return connection


def filter_messages(
    monkeypatch: pytest.MonkeyPatch, should_send: Callable[[Network, int, Message], bool]
) -> Callable[[Network, int, Message], None]:
    """Pass each message through should_send(network, destination, message). Return the unfiltered send."""
    send, send_at = Network.send, Network.send_at

    def send_filtered(network: Network, destination: int, message: Message, **options: bool) -> None:
        if should_send(network, destination, message):
            send(network, destination, message, **options)

    def send_filtered_at(network: Network, neighbor: int, message: Message, *arguments: float) -> None:
        if should_send(network, neighbor, message):
            send_at(network, neighbor, message, *arguments)

    def send_separately(network: Network, messages: dict[int, Message]) -> None:
        for destination, message in messages.items():
            send_filtered(network, destination, message)

    monkeypatch.setattr(Network, "send", send_filtered)
    monkeypatch.setattr(Network, "send_at", send_filtered_at)
    monkeypatch.setattr(Network, "send_bundle", send_separately)
    return send


def record_messages(monkeypatch: pytest.MonkeyPatch, message_type: type[Message]) -> list:
    """Return a list that receives a copy of each message of message_type that is sent."""
    messages = []

    def record_message(_network: Network, _destination: int, message: Message) -> bool:
        if isinstance(message, message_type):
            messages.append(deepcopy(message))
        return True

    filter_messages(monkeypatch, record_message)
    return messages


def delay_messages(
    monkeypatch: pytest.MonkeyPatch, cluster, message_type: type[Message], delay_s: float
) -> None:
    """Send each message of message_type delay_s later."""

    def delay_message(network: Network, destination: int, message: Message) -> bool:
        if isinstance(message, message_type):
            arguments = (network._node_id, send, network, destination, message)
            cluster.call_at(cluster.now + delay_s, cluster.call_node, *arguments)
        return not isinstance(message, message_type)

    send = filter_messages(monkeypatch, delay_message)
