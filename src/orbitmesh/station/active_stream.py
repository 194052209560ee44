"""A stream that has connections at this station: generates its tokens, saves them, then sends them."""

import logging
import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import FinishReason, GenerationListener, StreamError, StreamRequest, Token
from orbitmesh.protocol.transactions import TransactionResult
from orbitmesh.station.group_commit import STORE_UNAVAILABLE, GroupCommitter
from orbitmesh.station.reply_text import ReplyDecoder
from orbitmesh.station.retention import ACTIVITY_INTERVAL_S
from orbitmesh.station.stream_connection import DecodedToken, StreamConnection
from orbitmesh.station.stream_records import SavedStream, StreamEntries, StreamFormatError

GAP_TIMEOUT_S = 8.0
"""Leaves a margin for the error to reach the client within the promised 10 s."""
STATUS_POLL_INTERVAL_S = 2.0
"""A stream that is saving no tokens checks this often for a DELETE at another station."""
MAX_TOKENS_PER_SAVE = 32

STREAM_NOT_FOUND = StreamError("stream_not_found", "The stream does not exist, or its retention has ended.")
_STALLED = StreamError("generation_stalled", f"No token was generated for {GAP_TIMEOUT_S:g} s.")

_logger = logging.getLogger(__name__)


class GenerationHandle(Protocol):
    def confirm_saved(self, token_count: int) -> None: ...

    def stop(self) -> None: ...


class TokenGenerator(Protocol):
    def start_generation(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        listener: GenerationListener,
    ) -> GenerationHandle: ...


@dataclass(frozen=True)
class StreamServices:
    """What the active streams of one station share."""

    environment: Environment
    committer: GroupCommitter
    generator: TokenGenerator
    create_decoder: Callable[[StreamRequest], ReplyDecoder]
    handle_close: Callable[["ActiveStream"], None]
    counters: Counter[str] = field(default_factory=Counter)


def report_format_error(stream_id: str, error: StreamFormatError) -> StreamError:
    _logger.error("cannot read stream %.8s: %s", stream_id, error)
    return StreamError("model_changed", f"This version cannot read the saved stream: {error}.")


class ActiveStream:
    """Has at most one save in flight, which starts at the first unsaved token, so saves leave no gap."""

    def __init__(self, services: StreamServices, stream_id: str, request: StreamRequest) -> None:
        self.stream_id = stream_id
        self.request = request
        self.saved_tokens: list[DecodedToken] = []
        self.connections: list[StreamConnection] = []
        self.is_closed = False
        self.has_started_connection = False
        self._services = services
        self._environment = services.environment
        self._entries = StreamEntries(stream_id)
        self._decoder = services.create_decoder(request)
        self._finish_reason: FinishReason | None = None
        self._is_request_saved = False
        self._generation: GenerationHandle | None = None
        self._generated_count = 0
        self._generated_at: float | None = None
        self._is_admitted = False
        self._early_error: StreamError | None = None
        self._unsaved_tokens: list[Token] = []
        self._is_saving = False
        self._status_checked_at = self._environment.now
        self._activity_saved_at = -math.inf

    def add_connection(self, connection: StreamConnection) -> None:
        """Replay the saved tokens to the connection, and generate the remaining ones."""
        self.connections.append(connection)
        connection.handle_close = self._remove_connection
        self._update_connections()
        if self._generation is None and not self.is_closed:
            token_ids = [saved.token.token_id for saved in self.saved_tokens]
            self._generated_count = len(token_ids)
            self._generation = self._services.generator.start_generation(
                self.stream_id, self.request, token_ids, self
            )

    def confirm_request_saved(self) -> None:
        self._is_request_saved = True
        if self._early_error is not None:
            self.fail_connections(self._early_error)
        self._update_connections()
        self._save_tokens()

    def merge_saved_stream(self, saved: SavedStream) -> None:
        """Adopt what the store held at some time, which may be more or less than this station knows."""
        self._adopt_tokens(saved.tokens)
        if saved.is_cancelled and self._finish_reason is None:
            self._finish_reason = "cancelled"
        self.confirm_request_saved()

    def reload_from_store(self) -> None:
        self._services.committer.submit_transaction(
            self._entries.build_load(), self._handle_reload, self.fail_connections
        )

    def check_timeouts(self) -> None:
        now = self._environment.now
        error = STORE_UNAVAILABLE if self._unsaved_tokens else _STALLED
        for connection in list(self.connections):
            last_token_at = connection.last_token_at
            progress_at = self._generated_at if last_token_at is None else last_token_at
            if progress_at is not None and now - progress_at >= GAP_TIMEOUT_S:
                self._services.counters["stall_count"] += 1
                connection.send_error(error)
        is_idle = self._is_request_saved and not self._is_saving and not self.is_closed
        if is_idle and now - self._status_checked_at >= STATUS_POLL_INTERVAL_S:
            self._status_checked_at = now
            transaction = self._entries.build_check((), self._get_activity_time())
            self._services.committer.submit_transaction(transaction, self._handle_poll, self.fail_connections)

    def fail_connections(self, error: StreamError) -> None:
        """End every connection. The saved stream stays resumable."""
        for connection in list(self.connections):
            connection.send_error(error)

    def detach_connections(self) -> list[StreamConnection]:
        """Close this stream, and return its connections, which stay open."""
        connections = list(self.connections)
        for connection in connections:
            self._remove_connection(connection)
        return connections

    def handle_admitted(self) -> None:
        self._is_admitted = True
        self._update_connections()

    def handle_generated(self, token: Token) -> None:
        self._generated_count = token.sequence_number + 1
        self._generated_at = self._environment.now
        if token.sequence_number >= len(self.saved_tokens):
            self._unsaved_tokens.append(token)
            self._save_tokens()
        elif self._verify_token(token, self.saved_tokens[token.sequence_number].token):
            self._confirm_progress()

    def handle_failed(self, error: StreamError) -> None:
        if self._is_request_saved or self.request.idempotency_key is None:
            self.fail_connections(error)
        else:
            self._early_error = error  # The Idempotency-Key may name a stream that needs no admission.

    def _remove_connection(self, connection: StreamConnection) -> None:
        connection.handle_close = None
        self.connections.remove(connection)
        if not self.connections:
            self.is_closed = True
            if self._generation is not None:
                self._generation.stop()
                self._generation = None  # It refers to this stream, and a cycle needs a full collection.
            self._services.handle_close(self)

    def _update_connections(self, is_newly_generated: bool = False) -> None:
        if not self._is_request_saved:
            return
        can_start = self._is_admitted or self.saved_tokens or self._finish_reason
        for connection in list(self.connections):
            if can_start or connection.is_resume:
                self.has_started_connection = True
                # A token after the first replay is new to the client, whichever station generated it.
                is_new = is_newly_generated or connection.is_started
                connection.send_start(self.stream_id, self.request)
                connection.send_tokens(self.saved_tokens, self._environment.now, is_new)
                if self._finish_reason is not None:
                    connection.send_finish(self._finish_reason, len(self.saved_tokens))

    def _get_activity_time(self) -> float | None:
        """Return the wall time if the next transaction should record it."""
        if self._environment.now - self._activity_saved_at < ACTIVITY_INTERVAL_S:
            return None
        self._activity_saved_at = self._environment.now
        return self._environment.wall_time

    def _save_tokens(self) -> None:
        if self._unsaved_tokens and self._is_request_saved and not self._is_saving and not self.is_closed:
            self._is_saving = True
            self._status_checked_at = self._environment.now
            tokens = self._unsaved_tokens[:MAX_TOKENS_PER_SAVE]
            self._services.committer.submit_transaction(
                self._entries.build_append(tokens, self._get_activity_time()),
                partial(self._handle_save, tokens),
                self.fail_connections,
            )

    def _handle_save(self, tokens: list[Token], result: TransactionResult) -> None:
        if result.succeeded:
            self._services.counters["saved_token_count"] += len(tokens)
            self._complete_save(tokens)
        elif not self.is_closed:
            # Another station or an earlier attempt saved the first token, or the stream has ended.
            self._services.committer.submit_transaction(
                self._entries.build_check(tokens, self._environment.wall_time),
                partial(self._handle_failed_save, tokens[0].sequence_number),
                self.fail_connections,
            )

    def _handle_failed_save(self, first_number: int, result: TransactionResult) -> None:
        if not result.succeeded:
            self.reload_from_store()
            return
        try:
            tokens = self._entries.decode_tokens(result.values, first_number)
        except StreamFormatError as error:
            self.fail_connections(report_format_error(self.stream_id, error))
        else:
            self._complete_save(tokens)

    def _complete_save(self, saved_tokens: list[Token]) -> None:
        self._is_saving = False
        self._adopt_tokens(saved_tokens)
        self._update_connections(is_newly_generated=True)
        self._save_tokens()

    def _handle_poll(self, result: TransactionResult) -> None:
        if not result.succeeded:
            self.reload_from_store()

    def _handle_reload(self, result: TransactionResult) -> None:
        try:
            saved = self._entries.decode_stream(result.values)
        except StreamFormatError as error:
            self.fail_connections(report_format_error(self.stream_id, error))
            return
        if saved is None:
            self.fail_connections(STREAM_NOT_FOUND)
        else:
            self.merge_saved_stream(saved)

    def _adopt_tokens(self, tokens: list[Token]) -> None:
        """Append the saved tokens that come next, each in place of this station's own version."""
        for token in tokens:
            if token.sequence_number != len(self.saved_tokens) or self._finish_reason is not None:
                continue
            if self._unsaved_tokens and not self._verify_token(self._unsaved_tokens.pop(0), token):
                return
            text, self._finish_reason = self._decoder.add_token(token.token_id)
            self.saved_tokens.append(DecodedToken(token, text, self._finish_reason))
        self._confirm_progress()

    def _confirm_progress(self) -> None:
        if self._generation is not None and self._finish_reason is None and not self.is_closed:
            self._generation.confirm_saved(min(len(self.saved_tokens), self._generated_count))

    def _verify_token(self, generated: Token, saved: Token) -> bool:
        if (generated.token_id, generated.state_digest) == (saved.token_id, saved.state_digest):
            return True
        message = (
            f"Token {saved.sequence_number} was saved with state digest {saved.state_digest} in epoch "
            f"{saved.epoch}, but its token id or digest ({generated.state_digest}) differs in epoch "
            f"{generated.epoch}."
        )
        _logger.critical("token conflict in stream %.8s: %s", self.stream_id, message)
        self._services.counters["token_conflict_count"] += 1
        self.fail_connections(StreamError("token_conflict", message))
        return False
