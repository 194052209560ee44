"""A scripted station behind the real HTTP server, which runs in a background thread."""

import asyncio
import contextlib
import socket
import threading
from dataclasses import dataclass, field
from types import SimpleNamespace

from orbitmesh.api.http.authentication import compute_scope
from orbitmesh.api.http.server import serve_api
from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.protocol.accounts import Account, AccountTable
from orbitmesh.protocol.streams import StreamError, StreamRequest, Token, TraceEntry
from orbitmesh.protocol.transactions import TransactionResult
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.station.streams.reply_text import ReplyDecoder
from tests.support.models import FirstModelOnly

REPLAY_PAGE_SIZE = 100
NOT_FOUND = StreamError("stream_not_found", "No such stream.")


def get_token_text(sequence_number):
    return f"<b>é{sequence_number} "


def create_logprobs(request, token_id):
    """Token 100 + rank is the alternative of that rank."""
    count = request.sampling.top_logprob_count
    if count is None:
        return None
    return TokenLogprobs(-token_id / 8, tuple((100 + rank, -(100 + rank) / 8) for rank in range(count)))


@contextlib.contextmanager
def serve_in_thread(serve):
    """Run the coroutine function serve(listening_socket) on a free port, and yield its URL."""
    listening_socket = socket.create_server(("127.0.0.1", 0))
    url = f"http://127.0.0.1:{listening_socket.getsockname()[1]}"
    runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
    loop, stopped = runner.get_loop(), asyncio.Event()

    async def serve_until_stopped():
        task = asyncio.create_task(serve(listening_socket))
        await stopped.wait()
        task.cancel()

    def run_loop():
        with runner, listening_socket:
            runner.run(serve_until_stopped())

    thread = threading.Thread(target=run_loop, daemon=True)
    thread.start()
    try:
        yield url
    finally:
        loop.call_soon_threadsafe(stopped.set)
        thread.join()


@dataclass
class FakeStream:
    request: StreamRequest
    reply: list[tuple[int, str, str | None]]
    """Each token's id, text and finish reason."""
    saved_count: int = 0
    is_deleted: bool = False
    held_text: str = ""


@dataclass
class FakeStation:
    """Set the public fields to script the next connection."""

    checkpoint: object
    url: str = ""
    refusal: StreamError | None = None
    failure: StreamError | None = None
    """Ends the connection when token_limit is reached."""
    token_limit: int | None = None
    reply_text: str | None = None
    """New streams generate its tokens and EOS, instead of max_tokens tokens of get_token_text."""
    is_admitting: bool = True
    is_healthy: bool = True
    trace_length: int = 4
    replayed_count: int = 0
    """The end of the last replay's latest whole page."""
    elapsed_times_s: list[float] = field(default_factory=list)
    """The elapsed_s of each connection."""
    saved_streams: dict[str, FakeStream] = field(default_factory=dict)
    tasks: set[asyncio.Task] = field(default_factory=set)
    """One per connection that has neither ended nor been canceled."""

    def __post_init__(self):
        scenario = load_scenario("small")
        self.context = SimpleNamespace(
            scenario=scenario,
            nodes=NodeDirectory(scenario),
            model=self.checkpoint.config,
            model_identity=self.checkpoint.identity,
        )
        self.tokenizer = self.checkpoint.tokenizer
        self.streams = self.environment = self
        self.store_refusal = None
        self.models = FirstModelOnly(self.checkpoint.config.name)

    def track_request(self):
        return contextlib.nullcontext()

    def find_unavailable_reason(self):
        return None if self.is_healthy else "the test disabled the station"

    def request_store(self, transactions, callback):
        """The store has no batch to run."""
        asyncio.get_running_loop().call_soon(callback, [TransactionResult(True, {})])

    def get_counts(self):
        return {
            "running_count": len(self.tasks),
            "waiting_count": 2,
            "kv_usage": 0.25,
            "prefix_query_tokens": 30,
            "prefix_hit_tokens": 20,
            "saved_token_count": sum(stream.saved_count for stream in self.saved_streams.values()),
            "is_store_reachable": self.is_healthy,
            "store_request_count": 9,
            "store_failure_count": 0,
        }

    def get_last_request(self):
        return list(self.saved_streams.values())[-1].request

    def create_stream(self, request, listener, model=None, elapsed_s=0.0):
        stream_id = f"s{len(self.saved_streams)}"
        self.saved_streams[stream_id] = FakeStream(request, self._create_reply(request))
        return self.resume_stream(stream_id, request.scope, -1, listener, elapsed_s=elapsed_s)

    def resume_stream(self, stream_id, scope, starting_after, listener, is_read_only=None, elapsed_s=0.0):
        self.elapsed_times_s.append(elapsed_s)
        task = asyncio.create_task(
            self._run_connection(stream_id, scope, starting_after, listener, is_read_only)
        )
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def delete_stream(self, stream_id, scope, callback, should_erase=False):
        if stream := self._find_stream(stream_id, scope):
            stream.is_deleted = True
        asyncio.get_running_loop().call_soon(callback, None if stream else NOT_FOUND)

    def renew_stream(self, stream_id):
        """No stream expires here."""

    def find_request(self, scope, idempotency_key, callback):
        asyncio.get_running_loop().call_soon(callback, None)

    def _create_reply(self, request):
        if self.reply_text is None:
            indices = range(request.max_tokens)
            return [(100 + i, get_token_text(i), "length" if i == indices[-1] else None) for i in indices]
        eos_token_ids = self.checkpoint.config.eos_token_ids
        decoder, reply = ReplyDecoder(request, self.tokenizer, eos_token_ids), []
        for token_id in [*self.tokenizer.encode_text(self.reply_text, False), min(eos_token_ids)]:
            if not reply or reply[-1][2] is None:
                reply.append((token_id, *decoder.add_token(token_id)))
        return reply

    def _find_stream(self, stream_id, scope):
        stream = self.saved_streams.get(stream_id)
        return stream if stream and stream.request.scope == scope else None

    async def _run_connection(self, stream_id, scope, starting_after, listener, is_read_only):
        stream = self._find_stream(stream_id, scope)
        if self.refusal or not stream:
            listener.handle_error(self.refusal or NOT_FOUND)
            return
        while not self.is_admitting:
            await asyncio.sleep(0.01)
        listener.handle_start(stream_id, stream.request)
        await asyncio.sleep(0)  # Ends here if the listener has disconnected.
        request, token_count = stream.request, len(stream.reply)
        trace = tuple(
            TraceEntry(index // 2, "expert-3" if index % 2 else "attention", index % 16, 7)
            for index in range(self.trace_length)
        )
        names = tuple((each, self.context.nodes.get_name(each)) for each in range(min(16, len(trace))))
        replay_end = stream.saved_count
        for index in range(starting_after + 1, token_count):
            if index == replay_end:
                listener.handle_replay_end()
                if is_read_only and is_read_only(request) and not stream.is_deleted:
                    return
            if index >= stream.saved_count:
                while index == self.token_limit and not self.failure and not stream.is_deleted:
                    await asyncio.sleep(0.01)
                if stream.is_deleted:
                    listener.handle_finish("cancelled", stream.saved_count, stream.held_text, 0)
                    return
                if index == self.token_limit:
                    listener.handle_error(self.failure)
                    return
                await asyncio.sleep(0)
                stream.saved_count = max(stream.saved_count, index + 1)
            token_id, text, finish_reason = stream.reply[index]
            prompt_logprobs = None
            if index == 0 and request.sampling.returns_prompt_logprobs:
                prompt_logprobs = tuple(create_logprobs(request, id) for id in request.prompt_token_ids[1:])
            logprobs = create_logprobs(request, token_id)
            token = Token(index, token_id, 7, f"{index:04x}", trace, 0, logprobs, prompt_logprobs, names)
            listener.handle_token(token, text, finish_reason)
            if index < replay_end and (index + 1) % REPLAY_PAGE_SIZE == 0:
                self.replayed_count = index + 1
                drained = asyncio.Event()
                listener.call_when_drained(drained.set)
                await drained.wait()
        listener.handle_finish(stream.reply[-1][2], token_count, "", 0)


@contextlib.contextmanager
def serve_fake_station(checkpoint, api_keys=(), allowed_origins=(), time_scale=1.0):
    station = FakeStation(checkpoint)
    station.accounts = AccountTable({compute_scope(key.encode()): Account(key) for key in api_keys} or None)

    def enter_node(function, *arguments):
        return function(*arguments)

    with serve_in_thread(
        lambda listener: serve_api(station, listener, enter_node, time_scale, allowed_origins)
    ) as station.url:
        yield station
