"""The transactions on one stream, and the decoding of what they read. records.py lists the keys.

A store's cost is mostly per key, so tokens are packed: a block's tokens become one value, in the transaction
that saves the stream's last token or the first of the next block (journal/store-throughput.md). The last
token of an unfinished stream always keeps its own key, because the next save is conditional on it.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.station.streams.records import (
    FORMAT_VERSION,
    SavedToken,
    StreamRecord,
    TokenPack,
    decode_record,
    decode_struct,
    decode_token,
    encode_struct,
    encode_text,
    get_copy_key,
    get_idempotency_key,
    get_retention_key,
)
from orbitmesh.station.streams.usage_records import PENDING_PREFIX, PendingUsage, TokenUsage

TRACED_PAGE_TOKEN_COUNT = 128
PAGE_TOKEN_COUNT = 512
"""The most tokens that one transaction reads. A trace makes a token about 20 times larger."""
_BLOCK_DIGIT_COUNT = 3
BLOCK_TOKEN_COUNT: int = 10**_BLOCK_DIGIT_COUNT
"""A power of 10, so that the keys of a block's tokens have a common prefix."""
MAX_PACK_BYTES = 2**18
"""A larger block, as with traces, keeps a key per token. Two packs and a save fit in one etcd request."""
_OPEN = b"open"
_CANCELLED = b"cancelled"
_ERASED = b"erased"

Conditions = dict[str, bytes | None]


@dataclass(frozen=True)
class TokenPage:
    tokens: list[SavedToken]
    values: list[bytes]
    """The stored value of each of tokens."""
    has_more: bool
    """The store may hold further tokens of the reply."""
    is_cancelled: bool


def get_page_size(request: StreamRequest | None) -> int:
    """Return the number of tokens per read. request is None until it has been read."""
    return TRACED_PAGE_TOKEN_COUNT if request is None or request.return_trace else PAGE_TOKEN_COUNT


def _get_block_start(sequence_number: int) -> int:
    return sequence_number - sequence_number % BLOCK_TOKEN_COUNT


def _list_block_starts(first_number: int, end_number: int) -> range:
    """Return the first numbers of the blocks from that of first_number until before end_number."""
    return range(_get_block_start(first_number), end_number, BLOCK_TOKEN_COUNT)


class StreamEntries:
    """Each transaction may be repeated after an unknown outcome. Decoding raises DamagedValueError."""

    def __init__(self, stream_id: str) -> None:
        self.stream_id = stream_id
        self.prefix = f"streams/{stream_id}/"
        self.activity_key = self.prefix + "active"
        self.first_choice_key = self.prefix + "first-choice"
        self.claim_key = self.prefix + "claim"
        self.request_key = self.prefix + "request"
        self.pending_usage_key = PENDING_PREFIX + stream_id
        self.counted_usage_key = self.prefix + "counted"
        self._status_key = self.prefix + "status"
        self._token_prefix = self.prefix + "tokens/"
        self._pack_prefix = self.prefix + "packs/"

    def get_token_key(self, sequence_number: int) -> str:
        return f"{self._token_prefix}{sequence_number:08d}"

    def get_pack_key(self, sequence_number: int) -> str:
        """Return the key of the pack that may hold token sequence_number."""
        return f"{self._pack_prefix}{sequence_number // BLOCK_TOKEN_COUNT:05d}"

    def build_create(
        self, record: StreamRecord, key_conditions: Conditions, active_until: int
    ) -> Transaction:
        """Save the request if its Idempotency-Key can be claimed. Reads the keys of key_conditions."""
        retention_key = get_retention_key(self.stream_id, active_until)
        first_choice_id, key = record.request.first_choice_id, self.first_choice_key
        return Transaction(
            conditions={self._status_key: None, **key_conditions},
            writes={
                self.request_key: encode_struct(self.request_key, record),
                self._status_key: _OPEN,
                retention_key: encode_text(retention_key, ""),
                **self._encode_activity(active_until),
                **({key: encode_text(key, first_choice_id)} if first_choice_id else {}),
            },
            read_prefixes=tuple(key_conditions),
        )

    def build_claim(
        self, idempotency_key: str, key_conditions: Conditions, attempt_id: bytes, active_until: int
    ) -> Transaction:
        """Bind idempotency_key to the saved stream, pending its confirmation. Reads the key and the claim."""
        retention_key = get_retention_key(self.stream_id, active_until)
        return Transaction(
            conditions={self._status_key: _OPEN, **key_conditions},
            writes={
                **{
                    key: encode_text(key, self.stream_id)
                    for key in (idempotency_key, get_copy_key(idempotency_key))
                },
                self.claim_key: attempt_id,
                retention_key: encode_text(retention_key, idempotency_key),
                **self._encode_activity(active_until),
            },
            read_prefixes=(idempotency_key, self.claim_key),
        )

    def build_confirmation(self) -> Transaction:
        return Transaction(delete_prefixes=(self.claim_key,))

    def build_rollback(self, active_until: int) -> Transaction:
        """Remove a refused request, unless a claim has ever named it. A later claim then fails."""
        retention_key = get_retention_key(self.stream_id, active_until)
        return Transaction(
            conditions={retention_key: encode_text(retention_key, "")},
            delete_prefixes=(self.prefix, retention_key),
        )

    def build_read_claim(self, idempotency_key: str) -> Transaction:
        keys = (idempotency_key, self.request_key, self._status_key, self.claim_key, self.get_token_key(0))
        return Transaction(read_prefixes=keys)

    def find_pending_claim(self, idempotency_key: str, values: Mapping[str, bytes]) -> Conditions | None:
        """Return the conditions that the claim in the result of build_read_claim is still pending.

        Return None if it is confirmed. A token, a pack or a DELETE confirms it too.
        """
        if self.claim_key not in values or self.get_token_key(0) in values:
            return None
        return {key: values.get(key) for key in (idempotency_key, self.claim_key, self.get_token_key(0))}

    def build_read_request(self) -> Transaction:
        return Transaction(read_prefixes=(self.request_key, self._status_key))

    def build_read_page(
        self, first_number: int, page_size: int, includes_request: bool = False
    ) -> Transaction:
        request_keys = (self.request_key, self.claim_key) if includes_request else ()
        usage_keys = (self.pending_usage_key, self.counted_usage_key)
        pack_keys = map(self.get_pack_key, _list_block_starts(first_number, first_number + page_size))
        return Transaction(
            read_prefixes=(*request_keys, *usage_keys, *pack_keys, self._status_key, self._token_prefix),
            read_start_key=self.get_token_key(first_number),
            read_limit=page_size,
        )

    def build_append(
        self,
        saved_values: Sequence[bytes],
        new_entries: Mapping[str, bytes],
        is_finished: bool,
        usage: PendingUsage,
        active_until: int | None,
    ) -> Transaction:
        """Save new_entries, from encode_tokens, if the stream is open and its tokens are saved_values."""
        check = self.build_check(saved_values, active_until)
        usage_value = encode_struct(self.pending_usage_key, usage)
        append = replace(check, writes={**new_entries, **check.writes, self.pending_usage_key: usage_value})
        token_count = len(saved_values) + len(new_entries)
        end = token_count if is_finished else _get_block_start(token_count - 1)
        for start in _list_block_starts(max(0, len(saved_values) - 1), end):
            values = [*saved_values, *new_entries.values()][start : min(end, start + BLOCK_TOKEN_COUNT)]
            append = self._add_pack(append, start, values)
        return append

    def build_packing(self, saved_values: Sequence[bytes]) -> Transaction | None:
        """Pack an unfinished stream if its tokens are still saved_values. None means nothing to pack."""
        if (last_number := len(saved_values) - 1) < 0:
            return None
        start = _get_block_start(last_number)
        last_entry = {self.get_token_key(last_number): saved_values[-1]}
        rewrite = Transaction(conditions=self._build_position(saved_values), writes=last_entry)
        packing = self._add_pack(rewrite, start, list(saved_values[start:last_number]))
        return packing if packing.delete_prefixes else None

    def build_check(self, saved_values: Sequence[bytes], active_until: int | None) -> Transaction:
        """Succeed if the stream is open, and its tokens are saved_values."""
        conditions = {self._status_key: _OPEN, **self._build_position(saved_values)}
        return Transaction(conditions=conditions, writes=self._encode_activity(active_until))

    def build_renewals(self, active_until: int) -> list[Transaction]:
        """One of these succeeds if the stream exists."""
        writes = self._encode_activity(active_until)
        return [
            Transaction(conditions={self._status_key: each}, writes=writes) for each in (_OPEN, _CANCELLED)
        ]

    def build_release(self, request: StreamRequest, active_until: int) -> Transaction:
        """Move the retention entry from request.retained_until to active_until."""
        old_key, new_key = (
            get_retention_key(self.stream_id, time) for time in (request.retained_until, active_until)
        )
        idempotency_key = get_idempotency_key(request) or ""
        return Transaction(
            conditions={old_key: encode_text(old_key, idempotency_key)},
            delete_prefixes=(old_key,),
            writes={new_key: encode_text(new_key, idempotency_key), **self._encode_activity(active_until)},
        )

    def build_cancel(self) -> Transaction:
        return Transaction(
            conditions={self._status_key: _OPEN},
            writes={self._status_key: _CANCELLED},
            delete_prefixes=(self.claim_key,),
        )

    def build_erase(self, saved_request: bytes, record: StreamRecord) -> Transaction:
        """Delete the prompt and the reply. The rest retains the Idempotency-Key, and stops late writes."""
        request = StreamRequest(
            prompt_token_ids=(),
            max_tokens=1,
            scope=record.request.scope,
            body_digest=record.request.body_digest,
        )
        remainder = replace(record, format_version=FORMAT_VERSION, request=request)
        return Transaction(
            conditions={self.request_key: saved_request},
            writes={self.request_key: encode_struct(self.request_key, remainder), self._status_key: _ERASED},
            delete_prefixes=(self._token_prefix, self._pack_prefix, self.claim_key),
        )

    def is_erased(self, values: Mapping[str, bytes]) -> bool:
        return values.get(self._status_key) == _ERASED

    def encode_tokens(self, tokens: Sequence[SavedToken]) -> dict[str, bytes]:
        keys = (self.get_token_key(saved.token.sequence_number) for saved in tokens)
        return {key: encode_struct(key, saved) for key, saved in zip(keys, tokens, strict=True)}

    def decode_record(self, values: Mapping[str, bytes]) -> StreamRecord | None:
        """Return None if the stream does not exist."""
        value = values.get(self.request_key)
        if value is None and self._status_key in values:
            raise DamagedValueError(f"{self.request_key} is missing")
        return None if value is None else decode_record(self.request_key, value)

    def decode_page(self, values: Mapping[str, bytes], first_number: int, page_size: int) -> TokenPage | None:
        """Decode the result of build_read_page. Return None if the stream is absent or erased."""
        status = values.get(self._status_key)
        if status == _ERASED:
            return None
        if values.keys() <= {self.pending_usage_key, self.counted_usage_key}:  # These outlast an expiry.
            return None
        if status not in (_OPEN, _CANCELLED):
            raise DamagedValueError(f"{self._status_key} is missing or malformed")
        tokens, token_values = [], []
        for key, value in self.iterate_token_entries(values, first_number, page_size):
            tokens.append(decode_token(key, value))
            token_values.append(value)
            if tokens[-1].finish_reason is not None:
                return TokenPage(tokens, token_values, has_more=False, is_cancelled=False)
        has_more, next_number = len(tokens) == page_size, first_number + len(tokens)
        if not has_more and next_number < self._decode_billed_token_count(values):
            raise DamagedValueError(f"{self.get_token_key(next_number)} is missing")
        return TokenPage(tokens, token_values, has_more, status == _CANCELLED)

    def decode_announced_page(self, values: Sequence[bytes], first_number: int) -> TokenPage:
        """values are those that another station has saved, from token first_number on."""
        tokens = [
            decode_token(self.get_token_key(key), value) for key, value in enumerate(values, first_number)
        ]
        return TokenPage(tokens, list(values), has_more=False, is_cancelled=False)

    def iterate_token_entries(
        self, values: Mapping[str, bytes], first_number: int, page_size: int
    ) -> Iterator[tuple[str, bytes]]:
        """Yield the keys and values of the tokens that build_read_page has read, which must have no gap."""
        end = first_number + page_size
        entries = {key: value for key, value in values.items() if key.startswith(self._token_prefix)}
        for start in _list_block_starts(first_number, end):
            if (pack_key := self.get_pack_key(start)) in values:
                pack = decode_struct(pack_key, values[pack_key], TokenPack)
                for number in range(max(start, first_number), min(start + len(pack.values), end)):
                    entries[self.get_token_key(number)] = pack.values[number - start]
        for number in range(first_number, min(first_number + len(entries), end)):
            if (key := self.get_token_key(number)) not in entries:
                raise DamagedValueError(f"{key} is missing")
            yield key, entries[key]

    def _build_position(self, saved_values: Sequence[bytes]) -> Conditions:
        """Return the conditions that the stream's last token is the last of saved_values.

        A pack of the next token also deletes its predecessor, unless that is in another block.
        """
        token_count = len(saved_values)
        conditions: Conditions = {self.get_token_key(token_count): None}
        if token_count > 0:
            conditions[self.get_token_key(token_count - 1)] = saved_values[-1]
        if token_count % BLOCK_TOKEN_COUNT == 0:
            conditions[self.get_pack_key(token_count)] = None
        return conditions

    def _add_pack(self, transaction: Transaction, start: int, values: list[bytes]) -> Transaction:
        """Make transaction replace the keys of the block at start with a pack of values, if they fit."""
        if not 0 < sum(map(len, values)) <= MAX_PACK_BYTES:
            return transaction
        pack_key, start_key = self.get_pack_key(start), self.get_token_key(start)
        end_key = self.get_token_key(start + len(values))
        writes = {key: value for key, value in transaction.writes.items() if not start_key <= key < end_key}
        writes[pack_key] = encode_struct(pack_key, TokenPack(values))
        # The key of token 0 confirmed a pending claim.
        prefixes = (start_key[:-_BLOCK_DIGIT_COUNT], *([self.claim_key] if start == 0 else []))
        return replace(transaction, writes=writes, delete_prefixes=transaction.delete_prefixes + prefixes)

    def _decode_billed_token_count(self, values: Mapping[str, bytes]) -> int:
        """Return a lower bound of the saved tokens, from the usage that is written with each of them."""
        with suppress(DamagedValueError):  # The settlement reports it.
            if (key := self.pending_usage_key) in values:
                return decode_struct(key, values[key], PendingUsage).usage.completion_tokens
            if (key := self.counted_usage_key) in values:
                return decode_struct(key, values[key], TokenUsage).completion_tokens
        return 0

    def _encode_activity(self, active_until: int | None) -> dict[str, bytes]:
        if active_until is None:
            return {}
        return {self.activity_key: encode_text(self.activity_key, str(active_until))}
