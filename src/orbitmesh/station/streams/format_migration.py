"""Rewrites a stream of format 1, which saved no text, no finish reason and no checksums."""

from collections.abc import Callable

from msgspec.structs import replace

from orbitmesh.protocol.checksums import has_checksum
from orbitmesh.protocol.streams import StreamError, Token
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.errors import fail_on_exception
from orbitmesh.station.streams.records import (
    FORMAT_VERSION,
    SavedToken,
    StreamRecord,
    decode_payload,
    decode_token,
    encode_struct,
)
from orbitmesh.station.streams.services import StreamServices

BATCH_TOKEN_COUNT = 100
"""Within etcd's limit on the operations of a transaction."""
FORMAT_1_ARITHMETIC_VERSION = 1


class FormatMigration:
    """Rewrites the tokens in order, and the request last.

    Every station writes the same bytes, so migrations may race, and an interrupted one can be repeated.
    """

    def __init__(
        self,
        services: StreamServices,
        entries: StreamEntries,
        saved_request: bytes,
        record: StreamRecord,
        handle_end: Callable[[StreamError | None], None],
    ) -> None:
        self._services = services
        self._entries = entries
        self._conditions: dict[str, bytes | None] = {entries.request_key: saved_request}
        self._record = replace(record, format_version=FORMAT_VERSION, has_format_1_text=True)
        self._decoder = services.create_format_1_decoder(record.request)
        self._handle_end = handle_end
        self._token_count = 0
        self._write_and_read_batch({})

    def fail(self, error: StreamError) -> None:
        self._handle_end(error)

    def _write_and_read_batch(self, writes: dict[str, bytes]) -> None:
        read = self._entries.build_read_page(self._token_count, BATCH_TOKEN_COUNT)
        transaction = replace(read, conditions=self._conditions, writes=writes)
        self._services.reads.submit_read(
            self._record.request.scope, transaction, self._convert_batch, self.fail
        )

    @fail_on_exception
    def _convert_batch(self, result: TransactionResult) -> None:
        if not result.succeeded:  # Another station has finished the migration, or the stream has expired.
            self._handle_end(None)
            return
        tokens = []
        token_entries = self._entries.iterate_token_entries(
            result.values, self._token_count, BATCH_TOKEN_COUNT
        )
        for key, value in token_entries:
            token = (
                decode_token(key, value).token if has_checksum(value) else decode_payload(key, value, Token)
            )
            text, finish_reason = self._decoder.add_token(token.token_id)
            held_text = "" if finish_reason else self._decoder.held_text
            tokens.append(SavedToken(token, text, finish_reason, held_text, FORMAT_1_ARITHMETIC_VERSION))
            if finish_reason:
                break  # Format 1 could save tokens after a stop string.
        self._token_count += len(tokens)
        writes = self._entries.encode_tokens(tokens)
        if len(tokens) == BATCH_TOKEN_COUNT and not tokens[-1].finish_reason:
            self._write_and_read_batch(writes)
            return
        writes[self._entries.request_key] = encode_struct(self._entries.request_key, self._record)
        self._services.committer.submit_transaction(
            Transaction(conditions=self._conditions, writes=writes),
            lambda _: self._handle_end(None),
            self.fail,
        )
