"""Connects clients to the stream managers of a simulation, with the semantics of the HTTP API."""

from collections.abc import Callable, Sequence
from typing import Any, cast

from orbitmesh.api.limits import KEEP_ALIVE_INTERVAL_S
from orbitmesh.bench.clients.transport import ChatRequest, ConnectionListener
from orbitmesh.client.resumption import Ending, is_retryable_status
from orbitmesh.protocol.context import get_context_limit
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.http_codes import STATUS_BY_CODE, get_retry_delay
from orbitmesh.protocol.streams import FinishReason, StreamError, StreamListener, StreamRequest, Token
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.station.node import Station
from orbitmesh.station.process_choice import ProcessLoads

Opener = Callable[[Station, StreamListener, float], Cancellable | None]
"""The third argument is the time that the request has waited for a paused station."""


def get_scope(key_index: int) -> str:
    """The first key has the scope of a cluster without API keys."""
    return f"key-{key_index}" if key_index else ""


class SimulatedConnection:
    """Events reach the client through a timer, so that the client never re-enters the station."""

    def __init__(
        self,
        simulation: Simulation,
        node_id: int,
        listener: ConnectionListener,
        registry: dict["SimulatedConnection", None],
    ) -> None:
        self._simulation = simulation
        self._node_id = node_id
        self._listener = listener
        self._registry = registry
        self._stream_id: str | None = None
        self._handle: Cancellable | None = None
        self._is_cancelled = False
        registry[self] = None

    def connect(self, opener: Opener) -> None:
        station = cast(Station | None, self._simulation.get_node(self._node_id))
        if station is None:
            self.handle_reset()
        else:
            self._simulation.call_node(
                self._node_id, self._open_stream, station, opener, self._simulation.now
            )

    def cancel(self) -> None:
        self._is_cancelled = True
        self._registry.pop(self, None)
        if self._handle is not None:
            self._simulation.call_node(self._node_id, self._handle.cancel)

    def handle_reset(self) -> None:
        self._handle = None
        self._deliver_event(self._listener.handle_end, Ending("broken"))

    def handle_start(self, stream_id: str, request: StreamRequest) -> None:
        self._stream_id = stream_id
        self._fingerprint = self._simulation.context.model_identity.get_fingerprint(request.model)
        self._deliver_event(self._listener.handle_start)
        self._send_keep_alive()

    def handle_token(self, token: Token, text: str, finish_reason: FinishReason | None) -> None:
        self._deliver_event(self._listener.handle_token, self._stream_id, token, text, self._fingerprint)

    def call_when_drained(self, callback: Callable[[], None]) -> None:
        callback()

    def handle_replay_end(self) -> None:
        pass

    def handle_finish(
        self, finish_reason: FinishReason, token_count: int, held_text: str, cached_count: int
    ) -> None:
        self._deliver_event(self._listener.handle_usage, cached_count)
        self._deliver_event(self._listener.handle_end, Ending("done"))

    def handle_error(self, error: StreamError) -> None:
        if self._stream_id is not None:
            ending = Ending("error", error.code, error.message)
        elif is_retryable_status(STATUS_BY_CODE[error.code]):
            ending = Ending("refused", error.code, error.message, get_retry_delay(error.code))
        else:
            ending = Ending("rejected", error.code, error.message)
        self._deliver_event(self._listener.handle_end, ending)

    def _open_stream(self, station: Station, opener: Opener, arrival_time: float) -> None:
        if not self._is_cancelled:
            self._handle = opener(station, self, self._simulation.now - arrival_time)

    def _send_keep_alive(self) -> None:
        """Run inside the station, so that a paused one is silent."""
        if not self._is_cancelled:
            simulation = self._simulation
            self._deliver_event(self._listener.handle_keep_alive)
            time = simulation.now + KEEP_ALIVE_INTERVAL_S
            simulation.call_at(time, simulation.call_node, self._node_id, self._send_keep_alive)

    def _deliver_event(self, callback: Callable[..., None], *arguments: Any) -> None:
        def deliver() -> None:
            if not self._is_cancelled:
                callback(*arguments)

        self._simulation.call_at(self._simulation.now, deliver)


class SimulatedTransport:
    def __init__(self, simulation: Simulation) -> None:
        self.start_time = simulation.now
        self._simulation = simulation
        self._stations = simulation.context.nodes.stations
        self.station_count = len(self._stations)
        self.station_hosts: Sequence[str] = [""] * self.station_count
        self._connections: dict[int, dict[SimulatedConnection, None]] = {
            node: {} for node in (*self._stations, *simulation.context.nodes.workers)
        }
        simulation.subscribe_node_exits(self._reset_connections)

    def get_time(self) -> float:
        return self._simulation.now - self.start_time

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> Cancellable:
        return self._simulation.call_at(self.start_time + time, callback, *arguments)

    def create_stream(self, station: int, request: ChatRequest, listener: ConnectionListener) -> Cancellable:
        assert request.max_tokens is not None
        stream_request = StreamRequest(
            prompt_token_ids=request.prompt_token_ids,
            max_tokens=request.max_tokens,
            ignore_eos=request.ignore_eos,
            return_trace=request.return_trace,
            sampling=request.sampling,
            service_tier=request.service_tier,
            scope=get_scope(request.key_index),
            idempotency_key=f"{self.start_time}-{request.request_id}",
        )
        context_limit = get_context_limit(self._simulation.context)
        token_count = len(request.prompt_token_ids) + request.max_tokens

        def open_stream(node: Station, connection: StreamListener, elapsed_s: float) -> Cancellable | None:
            if token_count <= context_limit:
                return node.streams.create_stream(stream_request, connection, elapsed_s=elapsed_s)
            message = f"The context limit is {context_limit} tokens, but {token_count} are needed."
            connection.handle_error(StreamError("context_length_exceeded", message))
            return None

        return self._open_connection(station, listener, open_stream)

    def resume_stream(
        self, station: int, stream_id: str, starting_after: int, listener: ConnectionListener, key_index: int
    ) -> Cancellable:
        return self._open_connection(
            station,
            listener,
            lambda node, connection, elapsed_s: node.streams.resume_stream(
                stream_id, get_scope(key_index), starting_after, connection, elapsed_s=elapsed_s
            ),
        )

    def _open_connection(self, station: int, listener: ConnectionListener, opener: Opener) -> Cancellable:
        node_id = self._choose_process(self._stations[station])
        connection = SimulatedConnection(self._simulation, node_id, listener, self._connections[node_id])
        connection.connect(opener)
        return connection

    def _choose_process(self, station: int) -> int:
        simulation = self._simulation
        workers = simulation.list_available_workers(station)
        counts = {node: len(self._connections[node]) for node in (station, *workers)}
        loads = ProcessLoads(station, counts, simulation.context.scenario.service.connections_per_process)
        for worker in loads.needed_workers:
            simulation.start_worker(worker)
        return loads.choose_process(
            [
                worker
                for worker in loads.needed_workers
                if cast(Station, simulation.get_node(worker)).can_serve()
            ]
        )

    def _reset_connections(self, node_id: int) -> None:
        for connection in self._connections.get(node_id, ()):
            connection.handle_reset()
