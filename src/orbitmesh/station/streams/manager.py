"""Creates, resumes and deletes durable streams."""

import re
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec.structs import replace

from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.stream_messages import GenerationAdmitted, GenerationProgress, StreamRelease
from orbitmesh.protocol.streams import RequestPredicate, StreamError, StreamListener, StreamRequest
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.routing.network import Network
from orbitmesh.station.streams.active_stream import ActiveStream
from orbitmesh.station.streams.claims import ClaimTable
from orbitmesh.station.streams.connection import StreamConnection
from orbitmesh.station.streams.creation import StreamCreation
from orbitmesh.station.streams.delegation import DelegationServer
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.errors import STREAM_NOT_FOUND, report_exception
from orbitmesh.station.streams.format_migration import FormatMigration
from orbitmesh.station.streams.idle_timeouts import IdleTimeoutTable
from orbitmesh.station.streams.records import (
    MALFORMED_STREAM_ID,
    STREAM_ID_PATTERN,
    StreamRecord,
    decode_text,
    get_idempotency_entry_key,
)
from orbitmesh.station.streams.replay import MODELS_UNKNOWN, Replay
from orbitmesh.station.streams.retention import RetentionSweeper
from orbitmesh.station.streams.services import StreamServices, TokenGenerator
from orbitmesh.station.streams.usage_records import SETTLER_LEASE_PREFIX
from orbitmesh.station.streams.usage_settler import UsageReader, UsageSettler
from orbitmesh.station.wall_clocks import WallClocks
from orbitmesh.store.lease import Lease

TIMEOUT_CHECK_INTERVAL_S = 0.25

_COUNTER_NAMES = ("saved_token_count", "token_conflict_count", "stall_count")

CompletionCallback = Callable[[StreamError | None], None]
RequestCallback = Callable[[StreamRequest | StreamError | None], None]


class StreamManager:
    """No listener or callback is called before the method that received it has returned."""

    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        tokenizer: Tokenizer,
        generator: TokenGenerator,
        accounts: AccountTable,
        clocks: WallClocks,
        network: Network,
        count_public_rows: Callable[[StreamRequest], int] = lambda _: 0,
        maintains_store: bool = True,
    ) -> None:
        """With maintains_store, this process competes for the settlement of usage and the retention."""
        self._count_public_rows = count_public_rows
        self._environment = environment
        claims = ClaimTable(environment, network, self._list_claims, self._handle_claim_change)
        self._services = StreamServices(
            environment, context, tokenizer, generator, accounts, clocks, claims, IdleTimeoutTable(network)
        )
        self._committer = self._services.committer
        self._streams: dict[str, ActiveStream] = {}
        self._migration_callbacks: dict[str, list[CompletionCallback]] = {}
        if maintains_store:
            lease = Lease(environment, SETTLER_LEASE_PREFIX)
            RetentionSweeper(environment, lease, clocks, context.scenario.service.retention_s)
            UsageSettler(environment, lease)
        UsageReader(environment, accounts)
        DelegationServer(self._services, self, network)
        network.subscribe(GenerationAdmitted, self._handle_remote_admission)
        network.subscribe(GenerationProgress, self._handle_remote_progress)
        environment.call_at(environment.now, self._check_timeouts)

    @property
    def is_store_reachable(self) -> bool:
        return self._committer.is_store_reachable

    def create_stream(
        self,
        request: StreamRequest,
        listener: StreamListener,
        model: str | None = None,
        elapsed_s: float = 0.0,
    ) -> Cancellable:
        """Start a stream, or replay the one that has the same Idempotency-Key. Cancel to disconnect.

        model defaults to the one that request names, or to the station's choice.
        elapsed_s is as in resume_stream.
        """
        models = self._services.generator.models
        connection = StreamConnection(self._environment, listener, starting_after=-1, elapsed_s=elapsed_s)
        if request.model_name and not models.is_loaded:
            self._environment.call_at(self._environment.now, connection.fail, MODELS_UNKNOWN)
            return connection
        refusal = None
        if model is None and request.requires_named_model and not models.is_selectable(request.model_name):
            message = f"A rollout has replaced the model {request.model_name!r}; name a listed one."
            refusal = StreamError("model_changed", message)
        request = replace(request, public_row_count=self._count_public_rows(request))
        model = models.choose_model(request) if model is None else model
        request = replace(request, model=model, model_name="", requires_named_model=False)
        if request.sampling.temperature and request.sampling.seed is None:
            seed = self._services.environment.random.getrandbits(63)
            request = replace(request, sampling=replace(request.sampling, seed=seed))
        StreamCreation(self._services, self, request, connection, refusal).start()
        return connection

    def resume_stream(
        self,
        stream_id: str,
        scope: str,
        starting_after: int,
        listener: StreamListener,
        is_read_only: RequestPredicate | None = None,
        elapsed_s: float = 0.0,
    ) -> Cancellable:
        """Replay the saved tokens after starting_after (-1 for all), and continue. Cancel to disconnect.

        If is_read_only holds for the stream's request, no generation follows the replay.
        elapsed_s is the time that the client has already waited, which counts toward its deadline.
        """
        connection = StreamConnection(self._environment, listener, starting_after, elapsed_s)
        Replay(
            self._services, self, _sanitize_stream_id(stream_id), scope, connection, None, is_read_only
        ).read_page()
        return connection

    def delete_stream(
        self, stream_id: str, scope: str, callback: CompletionCallback, should_erase: bool = False
    ) -> None:
        """End the stream at every station. No token is saved after the callback receives None.

        With should_erase, no new connection can read it either.
        """
        entries = StreamEntries(_sanitize_stream_id(stream_id))

        def cancel_stream(result: TransactionResult) -> None:
            try:
                record = entries.decode_record(result.values)
            except DamagedValueError as error:
                callback(report_exception(error))
                return
            if record is None or record.request.scope != scope:
                callback(STREAM_NOT_FOUND)
            elif should_erase and not entries.is_erased(result.values):
                erasure = entries.build_erase(result.values[entries.request_key], record)
                self._committer.submit_transaction(erasure, handle_erasure, callback)
            else:
                self._committer.submit_transaction(entries.build_cancel(), finish_connections, callback)

        def handle_erasure(result: TransactionResult) -> None:
            if result.succeeded:
                finish_connections(result)
            else:
                self.delete_stream(stream_id, scope, callback, should_erase)

        def finish_connections(_: TransactionResult) -> None:
            if stream_id in self._streams:
                self._streams[stream_id].read_from_store()
            callback(None)

        self._committer.submit_transaction(entries.build_read_request(), cancel_stream, callback)

    def renew_stream(self, stream_id: str) -> None:
        """Restart the retention period of a stream, even a finished or cancelled one."""
        for transaction in StreamEntries(stream_id).build_renewals(self._services.get_lease_end()):
            self._committer.submit_transaction(transaction)

    def release_stream(self, stream_id: str, request: StreamRequest) -> None:
        """Start the retention period of a stream before its request.retained_until."""
        release = StreamEntries(stream_id).build_release(request, self._services.get_lease_end())
        self._committer.submit_transaction(release)

    def find_request(self, scope: str, idempotency_key: str, callback: RequestCallback) -> None:
        """Call back with the saved request that holds idempotency_key, or with None if it has none."""
        key = get_idempotency_entry_key(scope, idempotency_key)

        def handle_read(entries: StreamEntries | None, result: TransactionResult) -> None:
            try:
                if key in result.values:
                    entries = StreamEntries(decode_text(key, result.values[key], STREAM_ID_PATTERN))
                    transaction = entries.build_read_request()
                    self._committer.submit_transaction(transaction, partial(handle_read, entries), callback)
                else:
                    is_readable = entries and not entries.is_erased(result.values)
                    record = entries.decode_record(result.values) if entries and is_readable else None
                    callback(record.request if record else None)
            except DamagedValueError as error:
                callback(report_exception(error))

        transaction = Transaction(read_prefixes=(key,))
        self._committer.submit_transaction(transaction, partial(handle_read, None), callback)

    def get_status(self) -> dict[str, Any]:
        return {
            "stream_count": len(self._streams),
            "connection_count": sum(len(stream.connections) for stream in self._streams.values()),
            "is_store_reachable": self.is_store_reachable,
            "store_request_count": self._committer.request_count,
            "store_failure_count": self._committer.failed_request_count,
            **{name: self._services.counters[name] for name in _COUNTER_NAMES},
        }

    def get_active_stream(self, stream_id: str, record: StreamRecord) -> ActiveStream:
        """Return the stream that this station's connections share. The caller must add a connection."""
        if stream_id not in self._streams:
            self._streams[stream_id] = ActiveStream(
                self._services, stream_id, record, self._streams.pop, self.renew_stream
            )
        return self._streams[stream_id]

    def migrate_stream(
        self, entries: StreamEntries, saved_request: bytes, record: StreamRecord, callback: CompletionCallback
    ) -> None:
        """Rewrite a stream of format 1, once for all replays that wait for it."""
        if entries.stream_id not in self._migration_callbacks:
            handle_end = partial(self._finish_migration, entries.stream_id)
            FormatMigration(self._services, entries, saved_request, record, handle_end)
        self._migration_callbacks.setdefault(entries.stream_id, []).append(callback)

    def _finish_migration(self, stream_id: str, error: StreamError | None) -> None:
        for callback in self._migration_callbacks.pop(stream_id):
            callback(error)

    def _list_claims(self) -> dict[str, int | None]:
        return {key: stream.get_claim() for key, stream in self._streams.items() if stream.has_claim}

    def _handle_remote_admission(self, _station: int, message: GenerationAdmitted) -> None:
        if (stream := self._streams.get(message.stream_id)) and stream.get_claim() is None:
            stream.handle_admitted()

    def _handle_remote_progress(self, _station: int, message: GenerationProgress) -> None:
        if stream := self._streams.get(message.stream_id):
            stream.record_progress()

    def _handle_claim_change(self, stream_id: str, release: StreamRelease | None) -> None:
        if stream := self._streams.get(stream_id):
            stream.handle_claim_change(release)

    def _check_timeouts(self) -> None:
        self._environment.call_at(self._environment.now + TIMEOUT_CHECK_INTERVAL_S, self._check_timeouts)
        self._services.reads.check_timeouts()
        self._committer.check_timeouts()
        for connection in list(self._services.replaying_connections):
            if self._environment.now >= connection.deadline:
                connection.fail(self._committer.get_unavailable_error())
            if connection.is_closed:
                del self._services.replaying_connections[connection]
        for stream in list(self._streams.values()):
            stream.check_timeouts()


def _sanitize_stream_id(stream_id: str) -> str:
    """Map a client's malformed id to an id that no stream has."""
    return stream_id if re.fullmatch(STREAM_ID_PATTERN, stream_id) else MALFORMED_STREAM_ID
