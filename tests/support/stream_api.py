"""Two stations of a StreamCluster behind real HTTP servers, in accelerated virtual time."""

import asyncio
import contextlib
import socket
import sqlite3
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import httpx

from orbitmesh.api.http.server import serve_api
from orbitmesh.protocol.streams import StreamError
from tests.support import fake_station
from tests.support.cluster import wait_until
from tests.support.stream_cluster import FakeStation, StreamCluster

STEP_S = 0.025


class HttpStation(FakeStation):
    def __init__(self, cluster, node_id, checkpoint):
        super().__init__(cluster, node_id, checkpoint.identity)
        self.context = fake_station.FakeStation(checkpoint).context
        self.tokenizer = checkpoint.tokenizer
        self.environment = self
        self.clocks = SimpleNamespace(list_recent_times=lambda _: [self.wall_time])
        self.unavailable_reason = None
        self.client = self.loop = None
        self.max_running_count = None

    def track_request(self):
        return contextlib.nullcontext()

    def find_unavailable_reason(self):
        return self.unavailable_reason

    def start_generation(self, stream_id, request, generated_token_ids, listener, _admission=None):
        is_full = sum(not generation.is_stopped for generation in self.generations) == self.max_running_count
        generation = super().start_generation(stream_id, request, generated_token_ids, listener)
        generation.listener = listener
        if is_full:
            generation.stop()
            self.call_at(self.now, listener.handle_failed, StreamError("rate_limit_exceeded", "refused"))
        return generation

    def fail_generations(self, code):
        def fail_running():
            for generation in self.generations:
                if not generation.is_stopped:
                    generation.stop()
                    generation.listener.handle_failed(StreamError(code, "failed"))

        self.loop.call_soon_threadsafe(fail_running)


def call_in_loop(station, function, *arguments):
    """Call function in the thread that owns the cluster, and return its result."""

    async def call_function():
        return function(*arguments)

    return asyncio.run_coroutine_threadsafe(call_function(), station.loop).result()


@contextlib.contextmanager
def serve_stream_cluster(checkpoint, **options):
    with patch("sqlite3.connect", partial(sqlite3.connect, check_same_thread=False)):
        cluster = StreamCluster(**options)
    stations = [HttpStation(cluster, node_id, checkpoint) for node_id in (1, 2)]

    async def serve(first_socket):
        async with asyncio.TaskGroup() as tasks:
            for station, listener in zip(stations, (first_socket, second_socket), strict=True):
                station.loop = asyncio.get_running_loop()
                tasks.create_task(serve_api(station, listener, lambda call, *values: call(*values), 1.0))
            while True:
                cluster.run_for(STEP_S)
                await asyncio.sleep(0.001)

    with contextlib.ExitStack() as resources:
        second_socket = resources.enter_context(socket.create_server(("127.0.0.1", 0)))
        second_url = f"http://127.0.0.1:{second_socket.getsockname()[1]}"
        first_url = resources.enter_context(fake_station.serve_in_thread(serve))
        for station, url in zip(stations, (first_url, second_url), strict=True):
            station.client = resources.enter_context(httpx.Client(base_url=url, timeout=30, verify=False))
        wait_until(lambda: all(station.loop for station in stations))
        yield stations
    assert cluster.violations == []
