"""Finds out what an Idempotency-Key that is already taken means for a new request.

A key's claim is pending until a client has the stream's id, because its request can still be refused.
A refusal writes nothing, so the key is free whichever station is lost.
"""

from collections.abc import Callable, Mapping
from functools import partial

from orbitmesh.protocol.streams import StreamError, StreamRequest
from orbitmesh.protocol.transactions import STORE_TIMEOUT_S, Transaction, TransactionResult
from orbitmesh.station.streams.connection import StreamConnection
from orbitmesh.station.streams.entries import Conditions, StreamEntries
from orbitmesh.station.streams.errors import fail_on_exception
from orbitmesh.station.streams.group_commit import RETRY_DELAY_S
from orbitmesh.station.streams.records import (
    STREAM_ID_PATTERN,
    StreamRecord,
    decode_text,
    encode_text,
    get_copy_key,
)
from orbitmesh.station.streams.replay import IDEMPOTENCY_CONFLICT, Replay, StreamRegistry, decode_record
from orbitmesh.station.streams.services import StreamServices

CONFIRMATION_TIMEOUT_S = STORE_TIMEOUT_S + 1.0
"""Another body takes the key after a claim has been pending for this long."""
REPEAT_TIMEOUT_S = 1.0
"""A repeat waits this long for the confirmation, after which it needs no admission of its own."""

SavedStream = tuple[StreamEntries, StreamRecord]


def create_free_conditions(key: str) -> Conditions:
    return {key: None, get_copy_key(key): None}


class KeyLookup:
    """Replays the key's stream, refuses the request, or lets it claim the key."""

    def __init__(
        self,
        services: StreamServices,
        registry: StreamRegistry,
        request: StreamRequest,
        connection: StreamConnection,
        key: str,
        start_creation: Callable[[Conditions, SavedStream | None], None],
    ) -> None:
        """start_creation takes the conditions of the claim, and the stream to continue, if there is one."""
        self._services = services
        self._registry = registry
        self._request = request
        self._connection = connection
        self._key = key
        self._start_creation = start_creation
        self._pending_claim: Conditions = {}
        self._pending_since = 0.0
        services.replaying_connections[connection] = None

    def fail(self, error: StreamError) -> None:
        self._connection.fail(error)

    @fail_on_exception
    def read_owner(self, values: Mapping[str, bytes]) -> None:
        """values is the result of a read of the key."""
        key, copy_key = self._key, get_copy_key(self._key)
        submit_transaction = self._services.committer.submit_transaction
        if (value := values.get(key)) is not None:
            entries = StreamEntries(decode_text(key, value, STREAM_ID_PATTERN))
            submit_transaction(
                entries.build_read_claim(key), partial(self._handle_owner, entries, value), self.fail
            )
        elif (copy := values.get(copy_key)) is not None:
            repair = Transaction(
                conditions={key: None, copy_key: copy},
                writes={key: encode_text(key, decode_text(copy_key, copy, STREAM_ID_PATTERN))},
                read_prefixes=(key,),
            )
            submit_transaction(repair, lambda result: self.read_owner(result.values), self.fail)
        else:
            self._start_creation(create_free_conditions(key), None)

    @fail_on_exception
    def _handle_owner(self, entries: StreamEntries, value: bytes, result: TransactionResult) -> None:
        request, values = self._request, result.values
        if self._connection.is_closed:
            return
        if values.get(self._key) != value:
            self.read_owner(values)
        elif (owner := decode_record(self._services, entries, values)) is None:
            # The stream has expired, and its damaged retention entry did not name the key.
            self._start_creation({self._key: value}, None)
        elif claim := entries.find_pending_claim(self._key, values):
            self._wait_for_confirmation(claim, (entries, owner), values)
        elif owner.request.has_body(request.body_digest):
            Replay(
                self._services,
                self._registry,
                entries.stream_id,
                request.scope,
                self._connection,
                request.body_digest,
            ).read_page()
        else:
            self.fail(IDEMPOTENCY_CONFLICT)

    def _wait_for_confirmation(
        self, claim: Conditions, stream: SavedStream, values: Mapping[str, bytes]
    ) -> None:
        services, now, owner = self._services, self._services.environment.now, stream[1]
        if claim != self._pending_claim:
            self._pending_claim, self._pending_since = claim, now
        can_continue = (
            owner.request.has_body(self._request.body_digest)
            and owner.tokenizer_digest == services.identity.tokenizer_digest
            and services.generator.models.is_served(owner.request.model)
        )
        if now >= self._pending_since + (REPEAT_TIMEOUT_S if can_continue else CONFIRMATION_TIMEOUT_S):
            self._start_creation(claim, stream if can_continue else None)
        else:
            services.environment.call_at(now + RETRY_DELAY_S, self.read_owner, values)
