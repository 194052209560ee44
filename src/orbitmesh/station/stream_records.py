"""The stored format of a stream, and the transactions on it.

streams/ID/request      StreamRecord, written once
streams/ID/status       "open", or "cancelled" after a DELETE
streams/ID/tokens/N     Token number N, written once, and only after token N - 1 is known to be saved
streams/ID/active       the wall time of recent activity, for retention
streams/ID/shared       present once a repeated Idempotency-Key has returned the stream
idempotency/DIGEST      the stream id of a scope's Idempotency-Key
retention/TIME/ID       the streams in order of activity; the value is the idempotency entry's key
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from orbitmesh.protocol.streams import StreamRequest, Token
from orbitmesh.protocol.transactions import Transaction

FORMAT_VERSION = 1
RETENTION_PREFIX = "retention/"
_OPEN = b"open"
_CANCELLED = b"cancelled"


class StreamRecord(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    model_digest: str
    tokenizer_digest: str
    request: StreamRequest


class _VersionHeader(msgspec.Struct):
    format_version: int


@dataclass(frozen=True)
class SavedStream:
    record: StreamRecord
    tokens: list[Token]
    is_cancelled: bool


class StreamFormatError(Exception):
    """The stored entries are damaged or have another format version."""


_encode = msgspec.msgpack.encode
_decode_token = msgspec.msgpack.Decoder(Token).decode


def get_idempotency_key(request: StreamRequest) -> str | None:
    """Return the key of the request's idempotency entry."""
    if request.idempotency_key is None:
        return None
    return "idempotency/" + hashlib.sha256(_encode((request.scope, request.idempotency_key))).hexdigest()


def get_retention_key(stream_id: str, wall_time: float) -> str:
    return f"{RETENTION_PREFIX}{max(0, int(wall_time)):012d}/{stream_id}"


def parse_retention_key(key: str) -> tuple[str, int]:
    """Return the stream id and the wall time."""
    _, wall_time, stream_id = key.split("/")
    return stream_id, int(wall_time)


class StreamEntries:
    """Builds the transactions on one stream. Each one may be repeated after an unknown outcome."""

    def __init__(self, stream_id: str) -> None:
        self.stream_id = stream_id
        self.prefix = f"streams/{stream_id}/"
        self.activity_key = self.prefix + "active"
        self._request_key = self.prefix + "request"
        self._status_key = self.prefix + "status"
        self._shared_key = self.prefix + "shared"
        self._token_prefix = self.prefix + "tokens/"

    def build_create(self, record: StreamRecord, wall_time: float) -> Transaction:
        """Save the request, unless its Idempotency-Key is taken. Reads that key's stream id."""
        idempotency_key = get_idempotency_key(record.request)
        writes = {
            self._request_key: _encode(record),
            self._status_key: _OPEN,
            get_retention_key(self.stream_id, wall_time): (idempotency_key or "").encode(),
            **self._encode_activity(wall_time),
        }
        if idempotency_key is None:
            return Transaction(conditions={self._status_key: None}, writes=writes)
        writes[idempotency_key] = self.stream_id.encode()
        return Transaction(
            conditions={idempotency_key: None}, writes=writes, read_prefixes=(idempotency_key,)
        )

    def build_rollback(self, request: StreamRequest, created_at: float) -> Transaction:
        """Remove a refused request, unless it was never saved or another client has received it."""
        prefixes = (self.prefix, get_retention_key(self.stream_id, created_at), get_idempotency_key(request))
        return Transaction(
            conditions={self._status_key: _OPEN, self._shared_key: None},
            delete_prefixes=tuple(prefix for prefix in prefixes if prefix),
        )

    def build_share(self, idempotency_key: str) -> Transaction:
        """Load the stream and prevent its rollback. Fails if the rollback came first."""
        return Transaction(
            conditions={idempotency_key: self.stream_id.encode()},
            writes={self._shared_key: b"true"},
            read_prefixes=(self.prefix,),
        )

    def build_load(self) -> Transaction:
        return Transaction(read_prefixes=(self.prefix,))

    def build_load_request(self) -> Transaction:
        return Transaction(read_prefixes=(self._request_key,))

    def build_append(self, tokens: Sequence[Token], wall_time: float | None) -> Transaction:
        """Save consecutive tokens if the stream is open and none is saved yet. wall_time records activity."""
        writes = {self._get_token_key(token): _encode(token) for token in tokens}
        return Transaction(
            conditions={self._status_key: _OPEN, self._get_token_key(tokens[0]): None},
            writes=writes | self._encode_activity(wall_time),
        )

    def build_check(self, tokens: Sequence[Token], wall_time: float | None) -> Transaction:
        """Succeed if the stream is open, and read the saved tokens that have the numbers of tokens."""
        return Transaction(
            conditions={self._status_key: _OPEN},
            writes=self._encode_activity(wall_time),
            read_prefixes=tuple(self._get_token_key(token) for token in tokens),
        )

    def build_cancel(self) -> Transaction:
        return Transaction(conditions={self._status_key: _OPEN}, writes={self._status_key: _CANCELLED})

    def decode_tokens(self, values: dict[str, bytes], first_number: int) -> list[Token]:
        """Return the tokens among values. Raises StreamFormatError unless they follow first_number."""
        try:
            tokens = [
                _decode_token(value) for key, value in values.items() if key.startswith(self._token_prefix)
            ]
        except msgspec.DecodeError as error:
            raise StreamFormatError(f"a saved token is damaged: {error}") from error
        if any(token.sequence_number != number for number, token in enumerate(tokens, first_number)):
            raise StreamFormatError("the saved tokens have a gap")
        return tokens

    def decode_stream(self, values: dict[str, bytes]) -> SavedStream | None:
        """Return the stream among values, or None if it does not exist. Raises StreamFormatError."""
        data = values.get(self._request_key)
        if data is None:
            return None
        try:
            version = msgspec.msgpack.decode(data, type=_VersionHeader).format_version
            if version != FORMAT_VERSION:
                raise StreamFormatError(f"format_version is {version}, expected {FORMAT_VERSION}")
            record = msgspec.msgpack.decode(data, type=StreamRecord)
        except msgspec.DecodeError as error:
            raise StreamFormatError(f"the saved request is damaged: {error}") from error
        return SavedStream(record, self.decode_tokens(values, 0), values.get(self._status_key) == _CANCELLED)

    def _get_token_key(self, token: Token) -> str:
        return f"{self._token_prefix}{token.sequence_number:08d}"

    def _encode_activity(self, wall_time: float | None) -> dict[str, bytes]:
        return {} if wall_time is None else {self.activity_key: b"%d" % wall_time}
