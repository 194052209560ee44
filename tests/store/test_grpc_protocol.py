"""GrpcProtocol against the h2 library as the server, which raises at any violation of HTTP/2."""

import asyncio
from collections import defaultdict
from functools import wraps
from random import Random

import pytest
from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.settings import SettingCodes, Settings

from orbitmesh.store.etcd import grpc_protocol
from orbitmesh.store.etcd.grpc_protocol import CallFailedError, GrpcProtocol

HEADERS = ((":method", "POST"), (":scheme", "http"), (":path", "/KV/Txn"), (":authority", "member:1"))
REPLY_HEADERS = [(":status", "200"), ("content-type", "application/grpc")]


def run_in_event_loop(function):
    @wraps(function)
    def run_test(**arguments):
        async def call_function():
            function(**arguments)

        asyncio.run(call_function())

    return run_test


class Server:
    """Also the client's transport."""

    def __init__(self, seed=0, **settings):
        self.random = Random(seed)
        self.h2 = H2Connection(H2Configuration(client_side=False))
        values = {SettingCodes[name]: value for name, value in settings.items()}
        self.h2.local_settings = Settings(client=False, initial_values=values)
        self.h2.initiate_connection()
        self.bodies, self.complete_stream_ids, self.events = defaultdict(bytes), [], []
        self.is_closed, self.write_count = False, 0
        self.client = GrpcProtocol()
        self.client.connection_made(self)

    def write(self, data):
        self.write_count += 1
        for event in self.h2.receive_data(data):
            self.events.append(type(event))
            if isinstance(event, events.DataReceived):
                self.bodies[event.stream_id] += event.data
                self.h2.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
            elif isinstance(event, events.StreamEnded):
                self.complete_stream_ids.append(event.stream_id)

    def abort(self):
        self.is_closed = True

    def deliver_frames(self):
        """Split the bytes at random offsets."""
        while data := self.h2.data_to_send(self.random.choice([1, 7, 100, 50_000])):
            self.client.data_received(data)

    def send_reply(self, stream_id, body, trailers=(("grpc-status", "0"),)):
        # The largest headers need CONTINUATION frames.
        extra_header = ("extra", "x" * self.random.choice([1, 1, 30_000]))
        self.h2.send_headers(stream_id, [*REPLY_HEADERS, extra_header])
        for offset in range(0, len(body), 16_000):
            padding = self.random.choice([None, 0, 200])
            self.h2.send_data(stream_id, body[offset : offset + 16_000], pad_length=padding)
        self.h2.send_headers(stream_id, trailers, end_stream=True)
        self.deliver_frames()

    def echo_requests(self):
        """Reply in a random order, until no request is left."""
        self.deliver_frames()
        while stream_ids := self.complete_stream_ids:
            stream_id = stream_ids.pop(self.random.randrange(len(stream_ids)))
            self.send_reply(stream_id, self.bodies.pop(stream_id))


def get_failure(call):
    error = call.outcome.result()
    assert isinstance(error, CallFailedError)
    return str(error), error.is_repeatable


@pytest.mark.parametrize("seed", range(3))
@run_in_event_loop
def test_each_call_gets_its_own_reply_within_the_limits_of_the_server(seed):
    server = Server(seed, MAX_CONCURRENT_STREAMS=3, INITIAL_WINDOW_SIZE=[1000, 65_535, 2**20][seed])
    sizes = [0, 1, 100, 16_379, 16_380, 65_530, 200_000] * 3
    messages = [server.random.randbytes(size) for size in server.random.sample(sizes, len(sizes))]
    calls = [server.client.start_call(HEADERS, message) for message in messages]
    server.echo_requests()
    assert [call.outcome.result() for call in calls] == messages
    assert server.client.accepts_calls and not server.is_closed


@run_in_event_loop
def test_call_takes_one_write_and_pings_are_answered():
    server = Server()
    server.h2.ping(b"12345678")
    server.deliver_frames()
    assert server.events[-2:] == [events.SettingsAcknowledged, events.PingAckReceived]
    write_count, call = server.write_count, server.client.start_call(HEADERS, b"request")
    server.echo_requests()
    assert (call.outcome.result(), server.write_count) == (b"request", write_count + 1)


def test_receive_window_is_returned(monkeypatch):
    monkeypatch.setattr(grpc_protocol, "RECEIVE_WINDOW_BYTES", 100_000)

    @run_in_event_loop
    def run_calls():
        server = Server()
        calls = [server.client.start_call(HEADERS, bytes(30_000)) for _ in range(20)]
        server.echo_requests()
        assert {call.outcome.result() for call in calls} == {bytes(30_000)}

    run_calls()


def test_connection_closes_after_its_last_stream_id(monkeypatch):
    monkeypatch.setattr(grpc_protocol, "MAX_STREAM_ID", 5)

    @run_in_event_loop
    def run_calls():
        server, calls = Server(), []
        while server.client.accepts_calls:
            calls.append(server.client.start_call(HEADERS, b"a"))
        server.echo_requests()
        assert [(call.stream_id, call.outcome.result()) for call in calls] == [
            (1, b"a"),
            (3, b"a"),
            (5, b"a"),
        ]
        assert server.is_closed

    run_calls()


@pytest.mark.parametrize(
    ("body", "trailers", "reason"),
    [
        (b"", [("grpc-status", "8"), ("grpc-message", "100%25 full")], "100% full"),
        (b"\0\0\0\0\1a", [("grpc-status", "14")], "grpc-status is 14"),
        (b"\0\0\0\0\1a", [("other", "0")], "the reply has the HTTP status 200, and no grpc-status"),
        (b"", [("grpc-status", "0")], "the reply's 0 bytes are not one uncompressed message"),
        (b"\0\0\0\0\2a", [("grpc-status", "0")], "the reply's 6 bytes are not one uncompressed message"),
        (b"\1\0\0\0\1a", [("grpc-status", "0")], "the reply's 6 bytes are not one uncompressed message"),
    ],
)
@run_in_event_loop
def test_error_or_incomplete_reply_fails_only_its_call(body, trailers, reason):
    server = Server()
    failing, other = (server.client.start_call(HEADERS, message) for message in (b"a", b"b"))
    server.deliver_frames()
    server.send_reply(server.complete_stream_ids.pop(0), body, trailers)
    server.echo_requests()
    assert (get_failure(failing), other.outcome.result()) == ((reason, False), b"b")
    assert server.client.accepts_calls


@pytest.mark.parametrize(
    ("end_connection", "reason"),
    [
        (lambda server: server.client.connection_lost(None), "Connection lost"),
        (lambda server: server.h2.close_connection(11), "the server sent GOAWAY with error code 11"),
        (
            lambda server: server.client.data_received(b"HTTP/1.1 400 Bad Request"),
            "the reply is not valid HTTP/2: a frame has 4740180 bytes, expected at most 16384",
        ),
    ],
)
@run_in_event_loop
def test_only_an_unsent_call_is_repeatable_after_the_connection_ends(end_connection, reason):
    server = Server(MAX_CONCURRENT_STREAMS=1)
    sent, unsent = (server.client.start_call(HEADERS, b"a") for _ in range(2))
    server.deliver_frames()
    end_connection(server)
    server.deliver_frames()
    assert (get_failure(sent), get_failure(unsent)) == ((reason, False), (reason, True))
    assert not server.client.accepts_calls and server.client.closed.done()


@run_in_event_loop
def test_cancelled_and_reset_calls_spare_the_others_and_retire_the_connection():
    server = Server(MAX_CONCURRENT_STREAMS=3)
    late, reset, other, unsent = (server.client.start_call(HEADERS, bytes([index])) for index in range(4))
    server.deliver_frames()
    # The late reply adds its headers to the table that the next reply refers to.
    server.h2.send_headers(late.stream_id, REPLY_HEADERS)
    server.h2.reset_stream(reset.stream_id, 2)
    for call in (unsent, late):
        server.client.cancel_call(call, "timeout")
    assert not server.is_closed
    server.send_reply(other.stream_id, server.bodies[other.stream_id])
    assert get_failure(late) == get_failure(unsent) == ("timeout", False)
    assert get_failure(reset) == ("the server reset the stream with error code 2", False)
    assert (other.outcome.result(), sorted(server.bodies), server.is_closed) == (b"\2", [1, 3, 5], True)
