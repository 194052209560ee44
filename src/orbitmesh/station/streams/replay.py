"""Sends a connection the saved tokens from the store, a page at a time and no faster than it reads."""

from collections.abc import Callable, Mapping
from typing import Protocol

from msgspec.structs import replace

from orbitmesh.protocol.streams import RequestPredicate, StreamError
from orbitmesh.protocol.transactions import TransactionResult
from orbitmesh.station.streams.active_stream import ActiveStream
from orbitmesh.station.streams.connection import StreamConnection
from orbitmesh.station.streams.entries import StreamEntries, TokenPage, get_page_size
from orbitmesh.station.streams.errors import STREAM_NOT_FOUND, fail_on_exception
from orbitmesh.station.streams.records import FORMAT_VERSION, StreamRecord
from orbitmesh.station.streams.services import StreamServices

_MODEL_CHANGED = StreamError("model_changed", "The stream was created with another model or tokenizer.")
MODEL_RETIRED = StreamError("model_changed", "The stream is unfinished, and a rollout has retired its model.")
MODELS_UNKNOWN = StreamError("not_ready", "This station has not read its models from the store. Retry.")
IDEMPOTENCY_CONFLICT = StreamError(
    "idempotency_conflict", "The Idempotency-Key was already used with another request body."
)


class StreamRegistry(Protocol):
    def get_active_stream(self, stream_id: str, record: StreamRecord) -> ActiveStream: ...

    def migrate_stream(
        self,
        entries: StreamEntries,
        saved_request: bytes,
        record: StreamRecord,
        callback: Callable[[StreamError | None], None],
    ) -> None: ...


def decode_record(
    services: StreamServices, entries: StreamEntries, values: Mapping[str, bytes]
) -> StreamRecord | None:
    """Replace the saved model id, which is that of the deployment that created the stream."""
    if (record := entries.decode_record(values)) is None:
        return None
    model = services.identity.get_model_id(record.model_digest)
    return replace(record, request=replace(record.request, model=model))


class Replay:
    """Each page starts at the connection's last token, which proves its position and may end the stream."""

    def __init__(
        self,
        services: StreamServices,
        registry: StreamRegistry,
        stream_id: str,
        scope: str,
        connection: StreamConnection,
        body_digest: str | None = None,
        is_read_only: RequestPredicate | None = None,
    ) -> None:
        """body_digest is that of a repeated POST, and None for a resume."""
        self._services = services
        self._registry = registry
        self._entries = StreamEntries(stream_id)
        self._scope = scope
        self._connection = connection
        self._body_digest = body_digest
        self._is_read_only = is_read_only
        self._record: StreamRecord | None = None
        services.replaying_connections[connection] = None

    def fail(self, error: StreamError) -> None:
        self._connection.fail(error)

    def read_page(self) -> None:
        if not self._connection.is_closed:
            is_first_page = self._record is None
            transaction = self._entries.build_read_page(
                self._get_first_number(), self._get_page_size(), is_first_page
            )
            self._services.reads.submit_read(
                self._scope, transaction, self._handle_page, self.fail, is_first_page
            )

    def _get_page_size(self) -> int:
        return get_page_size(None if self._record is None else self._record.request)

    def _get_first_number(self) -> int:
        return max(0, self._connection.next_number - 1)

    @fail_on_exception
    def _handle_page(self, result: TransactionResult) -> None:
        if self._connection.is_closed:
            return
        record = self._record or decode_record(self._services, self._entries, result.values)
        if record is None or record.request.scope != self._scope:
            self.fail(STREAM_NOT_FOUND)
        elif error := self._check_record(record):
            self.fail(error)
        elif record.format_version != FORMAT_VERSION:
            saved_request = result.values[self._entries.request_key]
            self._registry.migrate_stream(self._entries, saved_request, record, self._handle_migration)
        elif page := self._entries.decode_page(
            result.values, self._get_first_number(), self._get_page_size()
        ):
            self._record = record
            if self._entries.claim_key in result.values and not page.tokens:  # A client has the stream's id.
                self._services.committer.submit_transaction(self._entries.build_confirmation())
            self._services.trace_names.name_earlier_tokens(page.tokens)
            self._send_page(record, page)
        else:
            self.fail(STREAM_NOT_FOUND)

    def _check_record(self, record: StreamRecord) -> StreamError | None:
        if self._body_digest is not None and not record.request.has_body(self._body_digest):
            return IDEMPOTENCY_CONFLICT
        if record.tokenizer_digest != self._services.identity.tokenizer_digest:
            return _MODEL_CHANGED
        models = self._services.generator.models
        if models.find_model_name(record.request.model) is None:
            return _MODEL_CHANGED if models.is_loaded else MODELS_UNKNOWN
        return None

    def _handle_migration(self, error: StreamError | None) -> None:
        if error is None:
            self.read_page()
        else:
            self.fail(error)

    def _send_page(self, record: StreamRecord, page: TokenPage) -> None:
        connection, stream_id = self._connection, self._entries.stream_id
        if connection.next_number < 0 or (connection.next_number > 0 and not page.tokens):
            message = (
                f"starting_after is {connection.next_number - 1}, which is not a saved token; send the "
                "sequence_number of a received token, or -1 for all tokens."
            )
            self.fail(StreamError("invalid_position", message))
            return
        last = page.tokens[-1] if page.tokens else None
        is_finished = page.is_cancelled or (last and last.finish_reason)
        is_retired = not (is_finished or self._services.generator.models.is_served(record.request.model))
        if is_retired and self._get_first_number() + len(page.tokens) <= connection.next_number:
            self.fail(MODEL_RETIRED)
            return
        # A repeated POST of a stream without tokens starts on admission, so that it can still be refused.
        if self._body_digest is None or last or page.is_cancelled:
            connection.send_start(stream_id, record.request)
        connection.send_tokens(page.tokens, self._get_first_number())
        if page.has_more:
            connection.call_when_drained(self.read_page)
        elif is_finished:
            connection.send_finish(last)
        elif is_retired:
            self.fail(MODEL_RETIRED)
        elif self._is_read_only and self._is_read_only(record.request):
            connection.end_replay()
        elif not connection.is_closed:
            self._registry.get_active_stream(stream_id, record).add_connection(connection)
