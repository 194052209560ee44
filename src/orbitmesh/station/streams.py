"""Creates, resumes and deletes durable streams."""

import re
from collections.abc import Callable
from functools import partial
from typing import Any

from orbitmesh.model.tokenizer import Tokenizer
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.streams import StreamError, StreamListener, StreamRequest
from orbitmesh.protocol.transactions import TransactionResult
from orbitmesh.station.active_stream import (
    STREAM_NOT_FOUND,
    ActiveStream,
    StreamServices,
    TokenGenerator,
    report_format_error,
)
from orbitmesh.station.group_commit import GroupCommitter
from orbitmesh.station.reply_text import ReplyDecoder
from orbitmesh.station.retention import RetentionSweeper
from orbitmesh.station.stream_connection import StreamConnection
from orbitmesh.station.stream_records import (
    SavedStream,
    StreamEntries,
    StreamFormatError,
    StreamRecord,
    get_idempotency_key,
)

TIMEOUT_CHECK_INTERVAL_S = 0.25

_STREAM_ID_PATTERN = re.compile("[0-9a-f]{32}")
_COUNTER_NAMES = ("saved_token_count", "token_conflict_count", "stall_count")
_MODEL_CHANGED = StreamError("model_changed", "The stream was created with another model or tokenizer.")
_IDEMPOTENCY_CONFLICT = StreamError(
    "idempotency_conflict", "The Idempotency-Key was already used with another request body."
)


class StreamManager:
    """No listener or callback is called before the method that received it has returned."""

    def __init__(
        self, environment: Environment, context: NodeContext, tokenizer: Tokenizer, generator: TokenGenerator
    ) -> None:
        self._environment = environment
        self._model_digest = context.model_digest
        self._tokenizer_digest = tokenizer.digest
        self._committer = GroupCommitter(environment)
        create_decoder = partial(ReplyDecoder, tokenizer=tokenizer, eos_token_ids=context.model.eos_token_ids)
        self._services = StreamServices(
            environment, self._committer, generator, create_decoder, self._remove_stream
        )
        self._streams: dict[str, ActiveStream] = {}
        self._creation_times: dict[ActiveStream, float] = {}
        """The wall times of the saved requests that this station would roll back if it refused them."""
        RetentionSweeper(environment, context.scenario.service.retention_s)
        environment.call_at(environment.now, self._check_timeouts)

    @property
    def is_store_reachable(self) -> bool:
        return self._committer.is_store_reachable

    def create_stream(self, request: StreamRequest, listener: StreamListener) -> Cancellable:
        """Start a stream, or replay the one that has the same Idempotency-Key. Cancel to disconnect."""
        connection = StreamConnection(listener, starting_after=-1, is_resume=False)
        self._save_request(request, connection)
        return connection

    def resume_stream(
        self, stream_id: str, scope: str, starting_after: int, listener: StreamListener
    ) -> Cancellable:
        """Replay the saved tokens after starting_after (-1 for all), and continue. Cancel to disconnect."""
        connection = StreamConnection(listener, starting_after, is_resume=True)
        entries = _get_entries(stream_id)
        self._committer.submit_transaction(
            entries.build_load(),
            partial(self._handle_load, entries, scope, connection),
            connection.send_error,
        )
        return connection

    def delete_stream(
        self, stream_id: str, scope: str, callback: Callable[[StreamError | None], None]
    ) -> None:
        """End the stream at every station. No token is saved after the callback receives None."""
        entries = _get_entries(stream_id)

        def cancel_stream(result: TransactionResult) -> None:
            saved = _decode_stream(entries, scope, result)
            if isinstance(saved, StreamError):
                callback(saved)
            else:
                self._committer.submit_transaction(entries.build_cancel(), finish_connections, callback)

        def finish_connections(_: TransactionResult) -> None:
            if stream_id in self._streams:
                self._streams[stream_id].reload_from_store()
            callback(None)

        self._committer.submit_transaction(entries.build_load_request(), cancel_stream, callback)

    def get_status(self) -> dict[str, Any]:
        return {
            "stream_count": len(self._streams),
            "connection_count": sum(len(stream.connections) for stream in self._streams.values()),
            "is_store_reachable": self.is_store_reachable,
            "store_request_count": self._committer.request_count,
            "store_failure_count": self._committer.failed_request_count,
            **{name: self._services.counters[name] for name in _COUNTER_NAMES},
        }

    def _check_timeouts(self) -> None:
        self._environment.call_at(self._environment.now + TIMEOUT_CHECK_INTERVAL_S, self._check_timeouts)
        self._committer.check_timeouts()
        for stream in list(self._streams.values()):
            stream.check_timeouts()

    def _save_request(self, request: StreamRequest, connection: StreamConnection) -> None:
        """Save the request under a new stream id while the generator admits it."""
        stream_id = f"{self._environment.random.getrandbits(128):032x}"
        self._streams[stream_id] = stream = ActiveStream(self._services, stream_id, request)
        record = StreamRecord(
            model_digest=self._model_digest, tokenizer_digest=self._tokenizer_digest, request=request
        )
        created_at = self._environment.wall_time
        self._committer.submit_transaction(
            StreamEntries(stream_id).build_create(record, created_at),
            partial(self._handle_creation, stream, created_at),
            stream.fail_connections,
        )
        stream.add_connection(connection)

    def _handle_creation(self, stream: ActiveStream, created_at: float, result: TransactionResult) -> None:
        idempotency_key = get_idempotency_key(stream.request)
        if idempotency_key is None or result.values.get(idempotency_key) in (None, stream.stream_id.encode()):
            self._creation_times[stream] = created_at
            if stream.is_closed:
                self._roll_back_if_refused(stream)
            else:
                stream.confirm_request_saved()
            return
        entries = StreamEntries(result.values[idempotency_key].decode())
        for connection in stream.detach_connections():
            self._committer.submit_transaction(
                entries.build_share(idempotency_key),
                partial(self._handle_share, entries, stream.request, connection),
                connection.send_error,
            )

    def _handle_share(
        self,
        entries: StreamEntries,
        request: StreamRequest,
        connection: StreamConnection,
        result: TransactionResult,
    ) -> None:
        if connection.is_closed:
            return
        if not result.succeeded:
            self._save_request(request, connection)  # The first request was refused or has expired.
            return
        saved = _decode_stream(entries, request.scope, result)
        if isinstance(saved, SavedStream) and saved.record.request.body_digest != request.body_digest:
            saved = _IDEMPOTENCY_CONFLICT
        self._attach_connection(entries.stream_id, saved, connection)

    def _handle_load(
        self, entries: StreamEntries, scope: str, connection: StreamConnection, result: TransactionResult
    ) -> None:
        self._attach_connection(entries.stream_id, _decode_stream(entries, scope, result), connection)

    def _attach_connection(
        self, stream_id: str, saved: SavedStream | StreamError, connection: StreamConnection
    ) -> None:
        if isinstance(saved, StreamError):
            connection.send_error(saved)
        elif (saved.record.model_digest, saved.record.tokenizer_digest) != (
            self._model_digest,
            self._tokenizer_digest,
        ):
            connection.send_error(_MODEL_CHANGED)
        elif not 0 <= connection.next_number <= len(saved.tokens):
            message = f"starting_after is {connection.next_number - 1}; use -1 to {len(saved.tokens) - 1}."
            connection.send_error(StreamError("invalid_position", message))
        elif not connection.is_closed:
            if stream_id in self._streams:
                self._streams[stream_id].merge_saved_stream(saved)  # This may finish and remove it.
            if stream_id not in self._streams:
                self._streams[stream_id] = ActiveStream(self._services, stream_id, saved.record.request)
                self._streams[stream_id].merge_saved_stream(saved)
            self._streams[stream_id].add_connection(connection)

    def _remove_stream(self, stream: ActiveStream) -> None:
        del self._streams[stream.stream_id]
        self._roll_back_if_refused(stream)

    def _roll_back_if_refused(self, stream: ActiveStream) -> None:
        created_at = self._creation_times.pop(stream, None)
        if created_at is not None and not stream.has_started_connection:
            rollback = StreamEntries(stream.stream_id).build_rollback(stream.request, created_at)
            self._committer.submit_transaction(rollback)


def _get_entries(stream_id: str) -> StreamEntries:
    """Return the entries of a client's stream id. A malformed id maps to an id that no stream has."""
    return StreamEntries(stream_id if _STREAM_ID_PATTERN.fullmatch(stream_id) else "malformed")


def _decode_stream(
    entries: StreamEntries, scope: str, result: TransactionResult
) -> SavedStream | StreamError:
    try:
        saved = entries.decode_stream(result.values)
    except StreamFormatError as error:
        return report_format_error(entries.stream_id, error)
    return saved if saved is not None and saved.record.request.scope == scope else STREAM_NOT_FOUND
