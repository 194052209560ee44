"""Stream managers in virtual time, with one SQLite store and generators that the test controls."""

import codecs
import heapq
from itertools import count
from random import Random
from types import SimpleNamespace

from orbitmesh.model.checkpoint.identity import ModelIdentity
from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.streams import StreamError, StreamRequest, Token, TraceEntry
from orbitmesh.protocol.transactions import STORE_TIMEOUT_S, Transaction
from orbitmesh.station.streams import StreamManager
from orbitmesh.station.streams.records import SATELLITE_NAMES_KEY, TokenPack, decode_struct
from orbitmesh.station.streams.usage_records import DAYS_PREFIX, REVISION_KEY, SETTLER_PREFIX
from orbitmesh.store.embedded.sqlite import SqliteStore
from tests.support.models import FirstModelOnly

EOS_TOKEN_ID = 256
IDENTITY = ModelIdentity("model", "tokenizer")
REPLY = "The quick brown fox jumps over the lazy dog. " * 10


class ByteTokenizer:
    def create_decoder(self, skip_special_tokens, context_ids, kept_ids):
        decoder = codecs.getincrementaldecoder("utf-8")("replace")
        return SimpleNamespace(
            add_token=lambda token_id: decoder.decode(bytes([token_id])) if token_id < 256 else "",
            flush=lambda: decoder.decode(b"", final=True),
        )


def create_request(max_tokens=10, **fields):
    return StreamRequest(prompt_token_ids=(1, 2, 3), max_tokens=max_tokens, **fields)


def list_token_keys(entries):
    """Return the keys of the tokens among entries, with those that packs have replaced."""
    keys = [key for key in entries if "/tokens/" in key]
    for key, value in entries.items():
        prefix, separator, block_index = key.partition("/packs/")
        if separator:
            indexes = range(len(decode_struct(key, value, TokenPack).values))
            keys += [f"{prefix}/tokens/{block_index}{index:03d}" for index in indexes]
    return sorted(keys)


class StreamCluster:
    def __init__(self, seed=0, retention_s=3600, time_scale=1):
        self.now = 0.0
        self.random = Random(seed)
        self.retention_s = retention_s
        self.workers = ()
        self.time_scale = time_scale
        self.store = SqliteStore(":memory:")
        self.reply_token_ids = list(REPLY.encode())
        self.satellite_names = [f"sat-00-{slot:02}" for slot in range(8)]
        """Of the stations that start from now on."""
        self.requests = []
        self.draw_store_behavior = lambda: (0.025, 0.05)
        """Returns the delays until a request applies and until its reply. None means never."""
        self.stations = {}
        self.message_delay_s = 0.01
        """Between stations. None drops every message."""
        self.violations = []
        """The failed checks of clients and generators, whose AssertionError a station would catch."""
        self._events = []
        self._event_numbers = count()

    def call_later(self, delay_s, callback, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._event_numbers), callback, arguments))

    def run_for(self, duration_s):
        end = self.now + duration_s
        while self._events and self._events[0][0] <= end:
            self.now, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)
        self.now = end
        assert self.violations == []

    def check_condition(self, condition, description):
        if not condition:
            self.violations.append(description)

    def read_values(self, prefix):
        return self.store.execute([Transaction(read_prefixes=(prefix,))])[0].values

    def read_keys(self, prefix):
        return list(self.read_values(prefix))

    def is_token_saved(self, stream_id, number):
        if self.read_keys(f"streams/{stream_id}/tokens/{number:08d}"):
            return True
        packs = self.read_values(f"streams/{stream_id}/packs/{number // 1000:05d}")
        return any(number % 1000 < len(decode_struct(*pack, TokenPack).values) for pack in packs.items())

    def read_token_keys(self, stream_id):
        return list_token_keys(self.read_values(f"streams/{stream_id}/"))

    def read_stream_keys(self):
        return [
            key
            for key in self.read_keys("")
            if not key.startswith(("probes/", DAYS_PREFIX, REVISION_KEY, SETTLER_PREFIX, SATELLITE_NAMES_KEY))
        ]


class FakeStation:
    """The Environment, Network and generator of one StreamManager. Its tokens have the epoch node_id."""

    def __init__(
        self, cluster, node_id=1, identity=IDENTITY, tokenizer=None, eos_token_id=EOS_TOKEN_ID, own_eos_ids=()
    ):
        self.cluster = cluster
        self.node_id = node_id
        self.random = Random(cluster.random.random())
        self.is_running = True
        self.is_drained = self.has_drain_expired = False
        self.is_key_limited = False
        self.is_short_of_capacity = False
        self.refusal = None
        self.store_refusal = None
        self.admission_delay_s = 0.0
        self.prefill_s = 0.2
        self.token_time_s = 0.2
        self.digest_suffix = ""
        self.generations = []
        self.accounts = AccountTable()
        self.models = FirstModelOnly()
        self._started_at = cluster.now
        self._message_handlers = {}
        cluster.stations[node_id] = self
        names = cluster.satellite_names
        context = SimpleNamespace(
            model_identity=identity,
            nodes=SimpleNamespace(
                satellites=range(len(names)), workers=cluster.workers, get_name=names.__getitem__
            ),
            model=SimpleNamespace(
                eos_token_ids=(eos_token_id, *own_eos_ids), configured_eos_token_ids=(eos_token_id,)
            ),
            scenario=SimpleNamespace(
                service=SimpleNamespace(retention_s=cluster.retention_s),
                emulation=SimpleNamespace(time_scale=cluster.time_scale),
            ),
        )
        clocks = SimpleNamespace(list_wall_times=lambda: [self.wall_time])
        tokenizer = tokenizer or ByteTokenizer()
        self.streams = StreamManager(self, context, tokenizer, self, self.accounts, clocks, self)

    @property
    def now(self):
        return self.cluster.now - self._started_at

    @property
    def wall_time(self):
        return 1.8e9 + self.cluster.now * self.cluster.time_scale

    def call_at(self, time, callback, *arguments):
        self.cluster.call_later(max(0, time - self.now), lambda: self.is_running and callback(*arguments))

    def subscribe(self, message_type, handler):
        self._message_handlers[message_type] = handler

    def send(self, node_id, message):
        if (delay_s := self.cluster.message_delay_s) is not None:
            station = self.cluster.stations[node_id]
            handler = station._message_handlers[type(message)]
            station.call_at(station.now + delay_s, handler, self.node_id, message)

    def send_to_stations(self, message):
        for node_id in self.cluster.stations.keys() - {self.node_id}:
            self.send(node_id, message)

    def request_store(self, transactions, callback):
        cluster = self.cluster
        cluster.requests.append(transactions)
        apply_delay_s, reply_delay_s = cluster.draw_store_behavior()
        results = []
        if apply_delay_s is not None:
            cluster.call_later(apply_delay_s, lambda: results.extend(cluster.store.execute(transactions)))
        if reply_delay_s is None:
            self.call_at(self.now + STORE_TIMEOUT_S, callback, None)
        else:
            self.call_at(self.now + reply_delay_s, callback, results)

    def has_limited_request(self, scope):
        return self.is_key_limited

    def hold_admission(self, stream_id, scope):
        """These stations have no max_streams."""

    def has_capacity_shortage(self):
        return self.is_short_of_capacity

    def start_generation(self, stream_id, request, generated_token_ids, listener, _admission=None):
        expected_ids = self.cluster.reply_token_ids[: len(generated_token_ids)]
        self.cluster.check_condition(list(generated_token_ids) == expected_ids, "generated_token_ids")
        self.generations.append(FakeGeneration(self, request, len(generated_token_ids), listener))
        return self.generations[-1]

    def create_stream(self, request):
        client = RecordingClient(self.cluster)
        client.connection = self.streams.create_stream(request, client)
        return client

    def resume_stream(self, stream_id, starting_after=-1, scope=""):
        client = RecordingClient(self.cluster)
        client.connection = self.streams.resume_stream(stream_id, scope, starting_after, client)
        return client


class FakeGeneration:
    progress_count = 0

    def __init__(self, station, request, token_count, listener):
        self.is_stopped = False
        self.token_count = self.confirmed_count = token_count
        self._station = station
        self._request = request
        self._listener = listener
        station.call_at(station.now + station.admission_delay_s, self._admit_or_refuse)

    def confirm_saved(self, token_count):
        self._station.cluster.check_condition(
            self.confirmed_count <= token_count <= self.token_count, "confirmed count"
        )
        self.confirmed_count = token_count

    def stop(self):
        self.is_stopped = True

    def fail(self, error):
        self.stop()
        self._listener.handle_failed(error)

    def _admit_or_refuse(self):
        if self.is_stopped:
            return
        if self._station.refusal:
            self.fail(StreamError(self._station.refusal, "refused"))
        else:
            self._station.call_at(self._station.now + self._station.prefill_s, self._generate_token)
            self._listener.handle_admitted()

    def _generate_token(self):
        station, number = self._station, self.token_count
        if self.is_stopped or number == self._request.max_tokens:
            return
        station.call_at(station.now + station.token_time_s, self._generate_token)
        self.token_count += 1
        trace = (TraceEntry(0, "head", 7, station.node_id),)
        digest = f"digest-{number}{station.digest_suffix}"
        token_id = station.cluster.reply_token_ids[number]
        self._listener.handle_generated(Token(number, token_id, station.node_id, digest, trace))


class RecordingClient:
    """Checks the listener's call order, and that whatever it receives is already saved."""

    def __init__(self, cluster):
        self._cluster = cluster
        self.connection = self.stream_id = self.request = self.ending = self.ended_at = None
        self.tokens, self.texts, self.finish_reasons, self.token_times = [], [], [], []
        self.held_text = None
        self.is_reading = True
        self.read_next_page = None
        """The replay's callback while is_reading is False."""

    def handle_start(self, stream_id, request):
        check = self._cluster.check_condition
        check(self.connection is not None and self.stream_id is None and self.ending is None, "start order")
        check(self._cluster.read_keys(f"streams/{stream_id}/request"), "unsaved request")
        self.stream_id, self.request = stream_id, request

    def handle_token(self, token, text, finish_reason):
        check, number = self._cluster.check_condition, token.sequence_number
        check(self.stream_id is not None and self.ending is None, "token order")
        check(self._cluster.is_token_saved(self.stream_id, number), "unsaved token")
        check(not self.tokens or number == self.tokens[-1].sequence_number + 1, "gap")
        self.tokens.append(token)
        self.texts.append(text)
        self.finish_reasons.append(finish_reason)
        self.token_times.append(self._cluster.now)

    def call_when_drained(self, callback):
        if self.is_reading:
            callback()
        else:
            self.read_next_page = callback

    def handle_replay_end(self):
        self._cluster.check_condition(self.stream_id is not None and self.ending is None, "replay end order")

    def handle_finish(self, finish_reason, token_count, held_text, cached_count):
        self._cluster.check_condition(self.stream_id is not None, "finish order")
        self.held_text = held_text
        self._record_ending((finish_reason, token_count))

    def handle_error(self, error):
        self._record_ending(error.code)

    def disconnect(self):
        self._record_ending("disconnected")
        self.connection.cancel()

    def _record_ending(self, ending):
        self._cluster.check_condition(self.connection is not None and self.ending is None, "second ending")
        self.ending, self.ended_at = ending, self._cluster.now
