"""An unfinished stream that this station serves: generates tokens, saves them, then sends them.

While another station generates the stream, this one follows it: it sends the tokens that the other saves.
"""

import logging
import math
from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from orbitmesh.model.checkpoint.loading import ARITHMETIC_VERSION
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.stream_messages import Admission, StreamRelease
from orbitmesh.protocol.streams import StreamError, Token
from orbitmesh.protocol.timeouts import DELEGATED_PROGRESS_TIMEOUT_S, GAP_TIMEOUT_S
from orbitmesh.protocol.transactions import TransactionResult
from orbitmesh.station.streams.connection import StreamConnection
from orbitmesh.station.streams.entries import StreamEntries, TokenPage, get_page_size
from orbitmesh.station.streams.errors import DRAINED_ERROR, NO_LINK, STREAM_NOT_FOUND, fail_on_exception
from orbitmesh.station.streams.group_commit import STORE_UNAVAILABLE
from orbitmesh.station.streams.idle_timeouts import MIN_REBUILD_TIMEOUT_S, RECONNECT_TIMEOUT_S
from orbitmesh.station.streams.records import SavedToken, StreamRecord
from orbitmesh.station.streams.retention import ACTIVITY_INTERVAL_S
from orbitmesh.station.streams.services import GenerationHandle, StreamServices
from orbitmesh.station.streams.usage_records import PendingUsage, count_stream_usage

RETRY_TIMEOUT_S = 300.0
"""After a gap timeout, work continues for the retry until the next token is saved, for at most this long."""
STATUS_POLL_INTERVAL_S = 2.0
"""A stream that is saving no tokens checks this often for other stations' tokens and for a DELETE."""
MAX_TOKENS_PER_SAVE = 32
LINK_RETRY_DELAY_S = 0.25
MAX_LOST_SAVE_COUNT = 3
"""A generation stops once another station has been the first to save this many consecutive tokens."""

_STALLED = StreamError(
    "generation_stalled", f"No token was generated for {GAP_TIMEOUT_S:g} s. Resume the stream."
)
_NO_PROGRESS = StreamError(
    "generation_stalled", f"The first token made no progress for {DELEGATED_PROGRESS_TIMEOUT_S:g} s."
)
_KEY_REMOVED = StreamError("invalid_api_key", "The API key was removed; send a configured key.")
_STATION_ERROR_CODES = ("no_lane_available", "store_unavailable")
"""Another station may not have these errors. Any other one of a delegated generation ends the connections."""

_logger = logging.getLogger(__name__)


class ActiveStream:
    """Has at most one save or read in flight, which continues from the last token known to be saved."""

    def __init__(
        self,
        services: StreamServices,
        stream_id: str,
        record: StreamRecord,
        handle_close: Callable[[str], object],
        renew_stream: Callable[[str], None],
    ) -> None:
        self.connections: list[StreamConnection] = []
        self._services = services
        self._environment = services.environment
        self._entries = StreamEntries(stream_id)
        self._record = record
        self._request = record.request
        self._account_name = services.accounts.get_limits(record.request.scope).name
        self._handle_close = handle_close
        self._renew_stream = renew_stream
        self._is_closed = False
        self._saved_tokens: list[SavedToken] = []
        self._saved_values: list[bytes] = []
        """The stored value of each of _saved_tokens."""
        self._unsaved_tokens: list[SavedToken] = []
        self._is_busy = False
        self._needs_read = False
        self._status_checked_at = self._environment.now
        self._activity_saved_at = -math.inf
        self._generation: GenerationHandle | None = None
        self._is_admitted = False
        self._admission = Admission.NONE
        self._is_in_transit = False
        """It keeps the admission of an ended generation, and no station counts the next one yet."""
        self._decoder = services.create_decoder(record)
        """Follows this station's generation, and before that starts, the saved tokens."""
        self._decoded_count = 0
        self._has_generated_last_token = False
        self._has_generated_token = False
        self._own_saved_count = 0
        """The stream's tokens when this station last saved one."""
        self._is_following = False
        self._is_requested = False
        """Another station waits for this one's claim."""
        self._is_delegate = False
        """Another station has asked this one to generate the stream."""
        self._asked_stations: set[int] = set()
        """Those that were asked to generate the stream, and have not saved a token since."""
        self._is_delegated = False
        self._progress_time = math.inf
        """Until the first token: the first admission, or the last progress of any station's generation."""
        self._progress_count = 0
        """That of this station's generation, at the last check."""
        self._has_reconnected = False
        self._expects_reconnect = False
        """The last client had reconnected, and left before this generation's first token."""
        self._retry_deadline = -math.inf
        self._idle_since = math.inf

    @property
    def is_in_use(self) -> bool:
        return bool(self.connections) or self.has_claim or self._is_busy

    @property
    def has_claim(self) -> bool:
        return self._generation is not None or self._is_following

    def get_claim(self) -> int | None:
        """Return this stream's value in StreamClaims.saved_counts."""
        return None if self._is_following else len(self._saved_tokens)

    def add_connection(self, connection: StreamConnection) -> None:
        """Take over a connection from its replay. The first one loads the tokens and resumes generation."""
        self._has_reconnected = True
        self._register_connection(connection)
        if self._generation is None or connection.next_number > len(self._saved_tokens):
            self.read_from_store()
        else:
            self._update_connections()

    def adopt_generation(self, generation: GenerationHandle, connection: StreamConnection) -> None:
        """Begin a new stream with the generation of its request."""
        self._register_connection(connection)
        self._generation = generation
        self._services.claims.announce_claim(self._entries.stream_id, self.get_claim())

    def generate_for_follower(self, admission: Admission) -> None:
        self._is_delegate = True
        if self._generation is None:
            self._is_requested, self._admission = True, admission
            self.read_from_store()
        elif self._is_admitted:
            self._services.claims.announce_admission(self._entries.stream_id)

    def read_from_store(self) -> None:
        """Learn of the tokens and the DELETE that other stations have saved."""
        self._needs_read = True
        self._submit_next_transaction()

    @fail_on_exception
    def handle_claim_change(self, release: StreamRelease | None) -> None:
        """release is given if another station's claim has ended."""
        error = release.error if release else None
        is_refused = error is not None and error.code not in _STATION_ERROR_CODES
        if is_refused and self._is_following:
            self._admission = Admission.NONE
        if release and release.expects_reconnect:
            self._has_reconnected = True
        self._yield_to_other_generator()
        saved_count = self._services.claims.get_saved_count(self._entries.stream_id)
        has_lost_generator = self._is_following and not self._can_follow()
        if has_lost_generator and error and error.code == _STALLED.code and not self._saved_tokens:
            # These connections have no deadline, and a new generation would count repeated work as progress.
            self.fail(error)
        elif has_lost_generator and error and self._is_delegated and is_refused:
            self.fail(error)
        elif has_lost_generator:
            self._is_in_transit = bool(self._admission)
            self.read_from_store()
        elif (saved_count or 0) > len(self._saved_tokens):
            self._load_announced_tokens()
        self._close_if_unused()

    def _yield_to_other_generator(self) -> None:
        """Of two generations, the one that saves tokens continues. If both do, that of the lower node id."""
        if self._generation and any(
            count
            >= self._own_saved_count + (1 if station < self._environment.node_id else MAX_LOST_SAVE_COUNT)
            for station, count in self._services.claims.list_saves(self._entries.stream_id)
        ):
            self._generation.stop()
            self._discard_generation()
            self._is_following = True
            self._services.claims.announce_claim(self._entries.stream_id, self.get_claim())

    @fail_on_exception
    def check_timeouts(self) -> None:
        self._fail_if_key_is_removed()
        if self._services.generator.has_drain_expired:
            self.fail(DRAINED_ERROR)
        if self._is_in_transit:
            self._services.generator.hold_admission(self._entries.stream_id, self._request)
        if self._is_delegate and not self.connections and self._services.generator.lacks_link:
            self.fail(NO_LINK)  # Its follower has already waited, and decides what is next.
        if not (self._saved_tokens or self._unsaved_tokens):
            self._check_first_prefill()
        now = self._environment.now
        is_generating = self.has_claim or self._asked_stations
        error = STORE_UNAVAILABLE if self._unsaved_tokens or not is_generating else _STALLED
        for connection in list(self.connections):
            if (connection.next_number or self._unsaved_tokens) and now >= connection.deadline:
                self._services.counters["stall_count"] += 1
                self._retry_deadline = now + RETRY_TIMEOUT_S
                connection.fail(error)
        self._close_if_unused()
        if not (self._is_busy or self._is_closed) and now - self._status_checked_at >= STATUS_POLL_INTERVAL_S:
            self._status_checked_at = now
            transaction = self._entries.build_check(self._saved_values, self._renew_lease())
            self._services.committer.submit_transaction(transaction, self._handle_poll, self.fail)

    def record_progress(self) -> None:
        self._progress_time = self._environment.now

    def _check_first_prefill(self) -> None:
        """Each generation has its own progress timeout, so a delegated stream needs one that spans them."""
        if self._generation is not None and self._generation.progress_count > self._progress_count:
            self._progress_count = self._generation.progress_count
            self.record_progress()
            self._services.claims.announce_progress(self._entries.stream_id)
        elif (
            self._asked_stations
            and self._environment.now > self._progress_time + DELEGATED_PROGRESS_TIMEOUT_S
        ):
            self.fail(_NO_PROGRESS)

    def fail(self, error: StreamError) -> None:
        """End every connection. The saved stream stays resumable."""
        self._close(error)
        for connection in list(self.connections):
            connection.fail(error)

    def handle_admitted(self) -> None:
        """This station's generation has capacity, or the one that it has asked for."""
        self._admission, self._is_in_transit = Admission.COMPLETE, False
        self._start_connections()

    def _start_connections(self) -> None:
        self._is_admitted = True
        self._progress_time = min(self._progress_time, self._environment.now)
        if self._is_delegate and self._generation is not None:
            self._services.claims.announce_admission(self._entries.stream_id)
        self._update_connections()

    @fail_on_exception
    def handle_generated(self, token: Token) -> None:
        self._has_generated_token = True
        self._fail_if_key_is_removed()  # The stream may never have had an account to which to bill token.
        self._close_if_unused()
        if self._is_closed or self._has_generated_last_token:
            return
        if token.sequence_number == 0 and not self._saved_tokens:
            for connection in self.connections:
                connection.reset_deadline()
        text, finish_reason = self._decoder.add_token(token.token_id)
        self._decoded_count += 1
        self._has_generated_last_token = finish_reason is not None
        held_text = "" if finish_reason else self._decoder.held_text
        token = self._services.trace_names.name_new_token(token)
        generated = SavedToken(token, text, finish_reason, held_text, ARITHMETIC_VERSION)
        if token.sequence_number >= len(self._saved_tokens):
            self._unsaved_tokens.append(generated)
            self._submit_next_transaction()
        elif self._verify_token(generated, self._saved_tokens[token.sequence_number]):
            self._confirm_progress()

    @fail_on_exception
    def handle_failed(self, error: StreamError) -> None:
        if error is NO_LINK:
            self._admission, self._is_in_transit = max(self._admission, Admission.WITHIN_LIMITS), True
            if self.connections and self._delegate_generation():
                return
        if error.code == NO_LINK.code and self._can_wait_for_link():
            time = self._environment.now + LINK_RETRY_DELAY_S
            self._environment.call_at(time, self._retry_generation, self._generation)
        else:
            self.fail(error)

    def _can_wait_for_link(self) -> bool:
        """The other stations have returned the stream, and its connections have their own deadline."""
        is_returned = self._asked_stations and self._saved_tokens and not self._unsaved_tokens
        return bool(is_returned and self.connections) and self._services.generator.lacks_link

    @fail_on_exception
    def _retry_generation(self, failed_generation: GenerationHandle | None) -> None:
        if self._generation is failed_generation and not self._is_closed:
            self._discard_generation()
            self.read_from_store()

    def _discard_generation(self) -> None:
        """Return to the saved tokens, from which the next generation continues."""
        self._generation, self._has_generated_last_token = None, False
        self._unsaved_tokens.clear()
        self._decoder, self._decoded_count = self._services.create_decoder(self._record), 0

    def _delegate_generation(self) -> bool:
        """Ask another station to continue from the saved tokens, and return whether one was left to ask."""
        stream_id, token_ids = self._entries.stream_id, [saved.token.token_id for saved in self._saved_tokens]
        station = self._services.generator.choose_station(
            stream_id, self._request, token_ids, self._asked_stations
        )
        if station is None:
            return False
        self._asked_stations.add(station)
        self._is_following = self._is_delegated = True
        self._discard_generation()
        self._services.claims.request_generation(stream_id, station, self._admission)
        return True

    def _register_connection(self, connection: StreamConnection) -> None:
        self.connections.append(connection)
        connection.handle_close, connection.deadline = self._remove_connection, connection.live_deadline
        self._services.replaying_connections.pop(connection, None)
        self._idle_since = math.inf

    @fail_on_exception
    def _remove_connection(self, connection: StreamConnection) -> None:
        self.connections.remove(connection)
        self._close_if_unused()

    def _close_if_unused(self) -> None:
        """Close unless a client of any station waits for the next token, or is expected to return for it."""
        now, is_generating = self._environment.now, self._generation is not None
        if self.connections or (
            (is_generating or self._is_requested)
            and self._services.claims.has_follower(self._entries.stream_id)
        ):
            self._idle_since = math.inf
            return
        is_prefilling = is_generating and self._is_admitted and not self._has_generated_token
        if self._idle_since == math.inf:  # The last client has just left.
            self._idle_since = now
            self._expects_reconnect = is_prefilling and self._has_reconnected
        idle_s, expects_retry = now - self._idle_since, now < self._retry_deadline
        if expects_retry or self._expects_reconnect:
            self._close_if_timed_out(idle_s, expects_retry)
        elif not (is_prefilling and idle_s < RECONNECT_TIMEOUT_S):
            self._close()

    def _close_if_timed_out(self, idle_s: float, expects_retry: bool) -> None:
        """A refused client's rebuild outlasts a shortage, in which resumes would stop each other's work."""
        if self._is_closed:
            return
        generator, table = self._services.generator, self._services.idle_timeouts
        timeouts = table.get_timeouts(self._entries.stream_id)
        contended_s = max(timeouts.contended_s, MIN_REBUILD_TIMEOUT_S if self._saved_tokens else 0.0)
        if idle_s >= contended_s and (
            generator.has_limited_request(self._request.scope)
            or (generator.has_capacity_shortage() and not expects_retry)
        ):
            if self._generation is not None:  # A follower's end discards no work.
                table.announce_timeouts(replace(timeouts, contended_s=2 * contended_s))
            self._close()
        elif idle_s >= timeouts.max_s and not expects_retry:
            table.announce_timeouts(replace(timeouts, max_s=2 * timeouts.max_s))
            self._close()

    def _close(self, error: StreamError | None = None) -> None:
        if self._is_closed:
            return
        self._is_closed, had_claim = True, self.has_claim or self._is_requested
        self._handle_close(self._entries.stream_id)
        # The generation refers to this stream, and a cycle needs a full collection.
        generation, self._generation = self._generation, None
        if generation is not None:
            generation.stop()
            self._pack_unfinished_stream()
        if had_claim:
            error = error if generation or self._is_requested else None
            expects_reconnect = self._is_following and self._has_reconnected
            self._services.claims.release_claim(
                StreamRelease(self._entries.stream_id, error, expects_reconnect)
            )

    def _update_connections(self, is_cancelled: bool = False) -> None:
        last = self._saved_tokens[-1] if self._saved_tokens else None
        if not (self._is_admitted or last or is_cancelled):
            return
        for connection in list(self.connections):
            if not connection.is_live:
                connection.send_start(self._entries.stream_id, self._request)
                connection.send_tokens(self._saved_tokens, 0)
                if self.has_claim:
                    connection.end_replay()
            connection.send_tokens(self._saved_tokens, 0)
        if is_cancelled or (last and last.finish_reason):
            self._close()
            for connection in list(self.connections):
                connection.send_finish(last)

    def _pack_unfinished_stream(self) -> None:
        is_unfinished = self._saved_tokens and not self._saved_tokens[-1].finish_reason
        if is_unfinished and (packing := self._entries.build_packing(self._saved_values)):
            self._services.committer.submit_transaction(packing)

    def _add_saved_tokens(self, tokens: list[SavedToken], values: Iterable[bytes]) -> None:
        self._saved_tokens += tokens
        self._asked_stations.clear()
        self._saved_values += values
        if self.has_claim:
            self._retry_deadline, self._expects_reconnect = -math.inf, False

    def _renew_lease(self) -> int | None:
        """Return the end of a new lease if the next transaction should record one. Renews choice 0 too."""
        if self._environment.now - self._activity_saved_at < ACTIVITY_INTERVAL_S:
            return None
        self._activity_saved_at = self._environment.now
        if self._request.first_choice_id:
            self._renew_stream(self._request.first_choice_id)
        return self._services.get_lease_end()

    def _fail_if_key_is_removed(self) -> None:
        if self._services.accounts.find_account(self._request.scope) is None:
            self.fail(_KEY_REMOVED)

    def _submit_next_transaction(self) -> None:
        if self._is_busy or self._is_closed:
            return
        if self._needs_read:
            self._is_busy, self._needs_read = True, False
            self._read_page()
        elif self._unsaved_tokens:
            self._is_busy = True
            self._status_checked_at = self._environment.now
            # Token 0 may be from another generation, whose cached_count stands.
            cached_count = (self._saved_tokens or self._unsaved_tokens)[0].token.cached_count
            tokens = [
                replace(saved, token=replace(saved.token, cached_count=cached_count))
                for saved in self._unsaved_tokens[:MAX_TOKENS_PER_SAVE]
            ]
            token_count = len(self._saved_tokens) + len(tokens)
            usage = count_stream_usage(self._request, cached_count, token_count)
            if account := self._services.accounts.find_account(self._request.scope):
                self._account_name = account.name
            pending = PendingUsage(
                self._account_name, int(self._environment.wall_time), usage, self._request.service_tier
            )
            new_entries, is_finished = self._entries.encode_tokens(tokens), bool(tokens[-1].finish_reason)
            transaction = self._entries.build_append(
                self._saved_values, new_entries, is_finished, pending, self._renew_lease()
            )
            self._services.committer.submit_transaction(
                transaction, partial(self._handle_save, tokens, new_entries), self.fail
            )

    def _read_page(self) -> None:
        transaction = self._entries.build_read_page(
            max(0, len(self._saved_tokens) - 1), get_page_size(self._request)
        )
        if self._is_admitted:  # Admission bounds these reads, and a token waits for each.
            self._services.committer.submit_transaction(transaction, self._handle_page, self.fail)
        else:
            self._services.reads.submit_read(self._request.scope, transaction, self._handle_page, self.fail)

    @fail_on_exception
    def _handle_save(
        self, tokens: list[SavedToken], new_entries: dict[str, bytes], result: TransactionResult
    ) -> None:
        self._is_busy = False
        if result.succeeded:
            self._services.counters["saved_token_count"] += len(tokens)
            del self._unsaved_tokens[: len(tokens)]
            self._add_saved_tokens(tokens, new_entries.values())
            if self._is_closed:  # This save has failed the conditions of the packing in _close.
                self._pack_unfinished_stream()
            self._update_connections()
            self._close_if_unused()
            if self._generation is not None:
                self._own_saved_count = len(self._saved_tokens)
                self._services.claims.announce_tokens(
                    self._entries.stream_id, self._saved_values, len(tokens)
                )
            self._confirm_progress()
        else:
            # Another save was first, the stream has ended, or the store has lost the previous token.
            self._needs_read = True
            self._activity_saved_at = -math.inf
        self._submit_next_transaction()

    def _handle_poll(self, result: TransactionResult) -> None:
        if not result.succeeded:
            self._activity_saved_at = -math.inf
            self.read_from_store()

    @fail_on_exception
    def _handle_page(self, result: TransactionResult) -> None:
        if self._is_closed:
            return
        first_number = max(0, len(self._saved_tokens) - 1)
        page = self._entries.decode_page(result.values, first_number, get_page_size(self._request))
        if page is None:
            if self._entries.is_erased(result.values):
                self._close()
                for connection in [each for each in self.connections if each.is_live]:
                    connection.send_finish(self._saved_tokens[-1] if self._saved_tokens else None)
            self.fail(STREAM_NOT_FOUND)
            return
        self._add_page(page)

    def _load_announced_tokens(self) -> None:
        """A follower takes them from the announcement, if that continues its own. Otherwise it reads them."""
        first_number = max(0, len(self._saved_tokens) - 1)
        values = self._services.claims.find_saved_values(self._entries.stream_id, first_number)
        if values and self._is_following and not (self._is_busy or self._is_closed):
            # Their save has also checked the status, and renewed the lease.
            self._is_busy, self._status_checked_at = True, self._environment.now
            self._add_page(self._entries.decode_announced_page(values, first_number))
        else:
            self.read_from_store()

    def _add_page(self, page: TokenPage) -> None:
        """page starts at the last of _saved_tokens, if any."""
        known_count = len(self._saved_tokens)
        if known_count and page.values[:1] != self._saved_values[-1:]:
            raise DamagedValueError(f"the store has lost token {known_count - 1} after confirming it")
        self._services.trace_names.name_earlier_tokens(page.tokens)
        for saved, value in list(zip(page.tokens, page.values, strict=True))[min(1, known_count) :]:
            if self._unsaved_tokens and not self._verify_token(self._unsaved_tokens.pop(0), saved):
                return
            self._add_saved_tokens([saved], [value])
            if self._is_following and self._can_follow():  # A refused generation may have saved it.
                self._admission, self._is_in_transit = Admission.COMPLETE, False
        self._update_connections(page.is_cancelled and not page.has_more)
        self._close_if_unused()
        self._confirm_progress()
        if self._generation is None and not self._is_closed:
            self._resume_decoder()
            if not (page.has_more or (self._is_following and self._needs_read)):
                self._claim_stream()
        self._is_busy = False
        self._needs_read |= page.has_more
        self._submit_next_transaction()

    def _resume_decoder(self) -> None:
        """Restore the decoder's state. The saved text stands, even if this release would decode otherwise."""
        for saved in self._saved_tokens[self._decoded_count :]:
            self._decoder.add_token(saved.token.token_id)
            self._decoder.held_text = saved.held_text
        self._decoded_count = len(self._saved_tokens)

    def _can_follow(self) -> bool:
        """A drained station only continues to follow."""
        has_generator = self._services.claims.get_saved_count(self._entries.stream_id) is not None
        return has_generator and (self._is_following or not self._services.generator.is_drained)

    def _claim_stream(self) -> None:
        """Follow the station that generates the stream, or else generate it here."""
        is_awaited, self._is_requested = self.connections or self._is_requested, False
        if self._can_follow():
            if not self._is_following:
                self._is_following = True
                self._services.claims.announce_claim(self._entries.stream_id, self.get_claim())
                self._start_connections()
        elif is_awaited or not self._is_following:
            self._start_generation()
            self._is_following = self._is_admitted = self._is_delegated = False
            self._services.claims.announce_claim(self._entries.stream_id, self.get_claim())
        else:
            self._close()

    def _start_generation(self) -> None:
        token_ids = [saved.token.token_id for saved in self._saved_tokens]
        self._progress_count, self._is_in_transit = 0, False
        self._generation = self._services.generator.start_generation(
            self._entries.stream_id,
            replace(self._request, was_admitted=True),
            token_ids,
            self,
            self._admission,
        )

    def _confirm_progress(self) -> None:
        if self._generation is not None:
            self._generation.confirm_saved(min(len(self._saved_tokens), self._decoded_count))

    def _verify_token(self, generated: SavedToken, saved: SavedToken) -> bool:
        own, other = generated.token, saved.token
        are_digests_comparable = generated.arithmetic_version == saved.arithmetic_version
        if own.token_id == other.token_id and (
            own.state_digest == other.state_digest or not are_digests_comparable
        ):
            return True
        message = (
            f"Token {other.sequence_number} was saved with state digest {other.state_digest} in epoch "
            f"{other.epoch}, but its token id or digest ({own.state_digest}) differs in epoch {own.epoch}."
        )
        _logger.critical("token conflict in stream %.8s: %s", self._entries.stream_id, message)
        self._services.counters["token_conflict_count"] += 1
        self.fail(StreamError("token_conflict", message))
        return False
