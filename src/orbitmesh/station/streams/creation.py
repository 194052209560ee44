"""Takes a new request to the point where its stream begins, or where it is refused."""

import math
from functools import partial

from orbitmesh.protocol.streams import GenerationListener, StreamError, StreamRequest, Token
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.connection import StreamConnection
from orbitmesh.station.streams.entries import Conditions, StreamEntries
from orbitmesh.station.streams.errors import NO_LINK, fail_on_exception, report_exception
from orbitmesh.station.streams.group_commit import STORE_UNAVAILABLE
from orbitmesh.station.streams.idempotency import KeyLookup, SavedStream, create_free_conditions
from orbitmesh.station.streams.records import StreamRecord, get_idempotency_key
from orbitmesh.station.streams.replay import MODEL_RETIRED, StreamRegistry
from orbitmesh.station.streams.services import GenerationHandle, StreamServices


class StreamCreation:
    """Saves the request while the generator admits it, and claims its Idempotency-Key only after both.

    The generation's events are buffered until the stream begins, and then forwarded to it.
    """

    def __init__(
        self,
        services: StreamServices,
        registry: StreamRegistry,
        request: StreamRequest,
        connection: StreamConnection,
        refusal: StreamError | None = None,
        key_conditions: Conditions | None = None,
        saved_stream: SavedStream | None = None,
    ) -> None:
        """refusal is the result unless the Idempotency-Key names a stream that has begun.

        key_conditions defaults to a free key. saved_stream is a pending stream that request repeats.
        """
        self._refusal = refusal
        self._services = services
        self._registry = registry
        self._request = request
        self._connection = connection
        self._attempt_id = f"{services.environment.random.getrandbits(128):032x}"
        self._entries, self._record = saved_stream or (
            StreamEntries(self._attempt_id),
            StreamRecord(
                model_digest=services.identity.get_weights_digest(request.model),
                tokenizer_digest=services.identity.tokenizer_digest,
                request=request,
            ),
        )
        self._idempotency_key = key = get_idempotency_key(request)
        self._key_conditions = key_conditions or (create_free_conditions(key) if key else {})
        self._active_until = max(services.get_lease_end(), request.retained_until)
        self._generation: GenerationHandle | None = None
        self._stream: GenerationListener | None = None
        self._tokens: list[Token] = []
        self._error: StreamError | None = None
        self._is_admitted = False
        self._is_saved = saved_stream is not None
        self._is_writing = not self._is_saved
        """The outcome of the save or the claim is not yet known, so a rollback could precede it."""

    def start(self) -> None:
        self._connection.handle_close = self._handle_disconnect
        self._services.replaying_connections.pop(self._connection, None)
        if not self._is_saved:
            transaction = self._entries.build_create(self._record, self._key_conditions, self._active_until)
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
        elif self._idempotency_key is None and not (self._is_admitted or error is NO_LINK):
            self.fail(error)
        else:
            self._error = error  # The Idempotency-Key may name a stream that needs no admission.
            self._advance()

    def _start_generation(self) -> None:
        generator, environment = self._services.generator, self._services.environment
        if self._refusal or not generator.models.is_served(self._record.request.model):
            environment.call_at(environment.now, self.handle_failed, self._refusal or MODEL_RETIRED)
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
        elif any(result.values.get(key) != value for key, value in self._key_conditions.items()):
            self._look_up_key(result)
        else:
            self._is_saved = True
            self._advance()

    @fail_on_exception
    def _advance(self) -> None:
        if not self._is_saved or self._is_writing or self._connection.is_closed:
            return
        # Another station can admit only a stream that has begun. The connection starts after that.
        if not (self._is_admitted or self._error is NO_LINK):
            if self._error is not None:
                self.fail(self._error)
        elif (key := self._idempotency_key) is None:
            self._begin_stream()
        else:
            self._is_writing = True
            claim = self._entries.build_claim(
                key, self._key_conditions, self._attempt_id.encode(), self._active_until
            )
            self._services.committer.submit_transaction(claim, partial(self._handle_claim, claim), self.fail)

    @fail_on_exception
    def _handle_claim(self, claim: Transaction, result: TransactionResult) -> None:
        if self._connection.is_closed:
            return
        has_applied_before = all(result.values.get(key) == claim.writes[key] for key in claim.read_prefixes)
        if result.succeeded or has_applied_before:
            # A station that generates for this one can still refuse the request.
            self._connection.handle_start = partial(
                self._services.committer.submit_transaction,
                self._entries.build_confirmation(),
                deadline=math.inf,
            )
            self._begin_stream()
        elif result.values:
            self._look_up_key(result)
        else:
            self.fail(STORE_UNAVAILABLE)  # The store has lost the request.

    def _begin_stream(self) -> None:
        assert self._generation is not None
        stream = self._registry.get_active_stream(self._entries.stream_id, self._record)
        if stream.is_in_use:  # Another request has begun the stream before the result of the claim arrived.
            self._stop_generation()
            stream.add_connection(self._connection)
            return
        generation, self._generation, self._stream = self._generation, None, stream
        stream.adopt_generation(generation, self._connection)
        if self._is_admitted:
            stream.handle_admitted()
        for token in self._tokens:
            stream.handle_generated(token)
        if self._error is not None:
            stream.handle_failed(self._error)

    def _look_up_key(self, result: TransactionResult) -> None:
        assert self._idempotency_key is not None
        self._is_saved, self._is_writing = False, False
        self._connection.handle_close = None
        self._handle_disconnect(self._connection)
        arguments = self._services, self._registry, self._request, self._connection
        KeyLookup(
            *arguments,
            self._idempotency_key,
            lambda conditions, stream: StreamCreation(*arguments, self._refusal, conditions, stream).start(),
        ).read_owner(result.values)
