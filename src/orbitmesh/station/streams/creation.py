"""Takes a new request to the point where its stream begins, or where it is refused."""

import math
from functools import partial

from orbitmesh.protocol.streams import GenerationListener, StreamError, StreamRequest, Token
from orbitmesh.protocol.transactions import STORE_TIMEOUT_S, TransactionResult
from orbitmesh.station.streams.connection import StreamConnection
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.errors import fail_on_exception, report_exception
from orbitmesh.station.streams.group_commit import RETRY_DELAY_S, STORE_UNAVAILABLE
from orbitmesh.station.streams.records import (
    STREAM_ID_PATTERN,
    StreamRecord,
    decode_text,
    encode_text,
    get_idempotency_key,
)
from orbitmesh.station.streams.replay import IDEMPOTENCY_CONFLICT, MODEL_RETIRED, Replay, StreamRegistry
from orbitmesh.station.streams.services import GenerationHandle, StreamServices

RELEASE_TIMEOUT_S = STORE_TIMEOUT_S + 1.0
"""Once the store is back, a station releases the Idempotency-Key of a refused request within this time."""


class StreamCreation:
    """Saves the request while the generator admits it, and claims its Idempotency-Key only after both.

    So a refusal leaves the key free even if the store applies the save later. The generation's events are
    buffered until the stream begins, and then forwarded to it.
    """

    def __init__(
        self,
        services: StreamServices,
        registry: StreamRegistry,
        request: StreamRequest,
        connection: StreamConnection,
    ) -> None:
        self._services = services
        self._registry = registry
        self._connection = connection
        self._record = StreamRecord(
            model_digest=services.identity.get_weights_digest(request.model),
            tokenizer_digest=services.identity.tokenizer_digest,
            request=request,
        )
        self._entries = StreamEntries(f"{services.environment.random.getrandbits(128):032x}")
        self._idempotency_key = get_idempotency_key(request)
        self._active_until = services.get_lease_end()
        self._generation: GenerationHandle | None = None
        self._stream: GenerationListener | None = None
        self._tokens: list[Token] = []
        self._error: StreamError | None = None
        self._is_admitted = False
        self._is_saved = False
        self._is_writing = True
        """The outcome of the save or the claim is not yet known, so a rollback could precede it."""

    def start(self) -> None:
        self._connection.handle_close = self._handle_disconnect
        self._services.replaying_connections.pop(self._connection, None)
        transaction = self._entries.build_create(self._record, self._idempotency_key, self._active_until)
        self._services.committer.submit_transaction(
            transaction, self._handle_save, self.fail, self._connection.deadline
        )
        self._start_generation()

    def fail(self, error: StreamError) -> None:
        self._connection.fail(error)

    def handle_admitted(self) -> None:
        self._is_admitted = True
        self._advance()

    def handle_generated(self, token: Token) -> None:
        if self._stream is None:
            self._tokens.append(token)
        else:
            self._stream.handle_generated(token)

    def handle_failed(self, error: StreamError) -> None:
        if self._stream is not None:
            self._stream.handle_failed(error)
        elif self._idempotency_key is None and not self._is_admitted:
            self.fail(error)
        else:
            self._error = error  # The Idempotency-Key may name a stream that needs no admission.
            self._advance()

    def _start_generation(self) -> None:
        generator, environment = self._services.generator, self._services.environment
        if not generator.models.is_served(self._record.request.model):
            environment.call_at(environment.now, self.handle_failed, MODEL_RETIRED)
            return
        try:
            self._generation = generator.start_generation(
                self._entries.stream_id, self._record.request, (), self
            )
        except Exception as exception:
            environment.call_at(environment.now, self.fail, report_exception(exception))

    def _stop_generation(self) -> None:
        generation, self._generation = self._generation, None
        if generation is not None:
            generation.stop()

    def _handle_disconnect(self, _: StreamConnection) -> None:
        self._stop_generation()
        if not self._is_writing:
            self._roll_back()

    def _roll_back(self) -> None:
        self._services.committer.submit_transaction(self._entries.build_rollback(self._active_until))

    @fail_on_exception
    def _handle_save(self, result: TransactionResult) -> None:
        self._is_writing = False
        if self._connection.is_closed:
            self._roll_back()
        elif (key := self._idempotency_key) and key in result.values:
            self._join_other_stream(key, result.values[key])
        else:
            self._is_saved = True
            self._advance()

    @fail_on_exception
    def _advance(self) -> None:
        if not self._is_saved or self._is_writing or self._connection.is_closed:
            return
        if not self._is_admitted:
            if self._error is not None:
                self.fail(self._error)
        elif (key := self._idempotency_key) is None:
            self._begin_stream()
        else:
            self._is_writing = True
            self._services.committer.submit_transaction(
                self._entries.build_claim(key, self._active_until),
                partial(self._handle_claim, key),
                partial(self._handle_claim_timeout, key),
            )

    @fail_on_exception
    def _handle_claim(self, key: str, result: TransactionResult) -> None:
        value = result.values.get(key)
        if result.succeeded or value == encode_text(key, self._entries.stream_id):
            if not self._connection.is_closed:
                self._begin_stream()
        elif value is None:
            self.fail(STORE_UNAVAILABLE)  # The store has lost the request.
        else:
            self._join_other_stream(key, value)

    def _handle_claim_timeout(self, key: str, error: StreamError) -> None:
        """Undo the claim once the store is back, whether it has applied, will apply or is lost."""
        submit = partial(self._services.committer.submit_transaction, deadline=math.inf)
        release = self._entries.build_release(key, self._record.request.body_digest, None)

        def handle_release(result: TransactionResult) -> None:
            if result.succeeded:
                self._roll_back()
            elif result.values.get(key) == release.conditions[key]:  # A repeat has shared the stream.
                self._record_refusal(self._entries, key, None)

        submit(
            self._entries.build_rollback(self._active_until, key), lambda _: submit(release, handle_release)
        )
        self.fail(error)

    def _record_refusal(self, entries: StreamEntries, key: str, repeat_id: str | None) -> None:
        """Release key if its owner and all repeats were refused. The last refusal reads all the others."""
        submit = partial(self._services.committer.submit_transaction, deadline=math.inf)
        body_digest = self._record.request.body_digest
        refusal = entries.build_refusal(key, body_digest, repeat_id)

        def handle_result(result: TransactionResult) -> None:
            release = entries.build_release_if_refused(key, body_digest, result.values | refusal.writes)
            if result.succeeded and release is not None:
                submit(release)

        submit(refusal, handle_result)

    def _begin_stream(self) -> None:
        assert self._generation is not None
        stream = self._registry.get_active_stream(self._entries.stream_id, self._record)
        if stream.is_in_use:  # A repeated request has found the claim before its result arrived.
            self._stop_generation()
            stream.add_connection(self._connection)
            return
        generation, self._generation, self._stream = self._generation, None, stream
        stream.adopt_generation(generation, self._connection)
        for token in self._tokens:
            stream.handle_generated(token)
        if self._error is not None:
            stream.handle_failed(self._error)

    def _join_other_stream(self, key: str, value: bytes) -> None:
        self._is_saved, self._is_writing = False, False
        self._connection.handle_close = None
        self._services.replaying_connections[self._connection] = None
        self._handle_disconnect(self._connection)
        entries = StreamEntries(decode_text(key, value, STREAM_ID_PATTERN))
        self._connection.handle_refusal = partial(self._record_refusal, entries, key, self._entries.stream_id)
        self._share_stream(entries, key, value, self._services.environment.now + RELEASE_TIMEOUT_S)

    def _share_stream(self, entries: StreamEntries, key: str, value: bytes, deadline: float) -> None:
        share = entries.build_share(key, value, self._record.request.body_digest, self._entries.stream_id)
        self._services.committer.submit_transaction(
            share, partial(self._handle_share, entries, key, value, deadline), self.fail
        )

    @fail_on_exception
    def _handle_share(
        self, entries: StreamEntries, key: str, value: bytes, deadline: float, result: TransactionResult
    ) -> None:
        services, request, connection = self._services, self._record.request, self._connection
        if connection.is_closed:
            return
        owner, now = entries.decode_record(result.values), services.environment.now
        if result.values.get(key) != value:  # The other request was refused or has expired.
            StreamCreation(services, self._registry, request, connection).start()
        elif owner is None:  # The stream has expired, and its damaged retention entry did not name the key.
            retry = StreamCreation(services, self._registry, request, connection)
            services.committer.submit_transaction(
                entries.build_free_key(key, value),
                lambda _: None if connection.is_closed else retry.start(),
                self.fail,
            )
        elif owner.request.has_body(request.body_digest):
            Replay(
                services, self._registry, entries.stream_id, request.scope, connection, request.body_digest
            ).read_page()
        elif entries.get_token_key(0) in result.values or now >= deadline:
            connection.handle_refusal = None  # The share of another body prevents no release.
            self.fail(IDEMPOTENCY_CONFLICT)
        else:  # A stream without a token may be that of a refused request, whose release is pending.
            services.environment.call_at(
                now + RETRY_DELAY_S, self._share_stream, entries, key, value, deadline
            )
