"""The stored format of a stream.

streams/ID/request      StreamRecord
streams/ID/status       "open", "cancelled", or "erased": without tokens, and with an empty request
streams/ID/tokens/N     SavedToken number N, written once, and only while token N - 1 is present
streams/ID/packs/B      TokenPack: replaces the first tokens of block B, which are N = 1000 B and later
streams/ID/active       the wall time until which the stream may be in use, for retention
streams/ID/first-choice in a later choice, the stream id of choice 0, whose lease retains this stream too
streams/ID/claim        the attempt that claimed the Idempotency-Key, until a client has the stream's id
idempotency/DIGEST      the stream id of a scope's Idempotency-Key
retention/TIME/ID       the streams in order of activity; the value is the idempotency entry's key
satellite-names/v1      the names for the traces of tokens that have no satellite_names

usage_records.py lists the keys of usage.

A value has a checksum, unless it is a constant or is never decoded. The structs are MessagePack, and can gain
fields with defaults without a new version: anywhere in StreamRequest, and at the end of Token.
"""

import hashlib
import re
from typing import TypeVar

import msgspec

from orbitmesh.protocol.checksums import DamagedValueError, add_checksum, has_checksum, verify_checksum
from orbitmesh.protocol.streams import FinishReason, StreamRequest, Token

FORMAT_VERSION = 2
SATELLITE_NAMES_KEY = "satellite-names/v1"
RETENTION_PREFIX = "retention/"
STREAM_ID_PATTERN = "[0-9a-f]{32}"
MALFORMED_STREAM_ID = "malformed"
IDEMPOTENCY_KEY_PATTERN = "idempotency/[0-9a-f]{64}"

Record = TypeVar("Record")


class StreamRecord(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    model_digest: str
    """ModelIdentity.weights_digest."""
    tokenizer_digest: str
    request: StreamRequest
    has_format_1_text: bool = False
    """The reply began under the decoding rules of format 1, and continues under them."""


class SavedToken(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """All that a replay sends, so that it depends on no decoder."""

    token: Token
    text: str
    finish_reason: FinishReason | None
    held_text: str
    """The text after this token's that could begin a stop string. A DELETE releases it."""
    arithmetic_version: int


class TokenPack(msgspec.Struct, frozen=True, array_like=True, gc=False):
    values: list[bytes]
    """The values of consecutive tokens, exactly as their own keys had them."""


class _VersionHeader(msgspec.Struct):
    format_version: int


_encode = msgspec.msgpack.encode


def encode_struct(key: str, value: msgspec.Struct) -> bytes:
    return add_checksum(key, _encode(value))


def decode_payload(key: str, payload: bytes, record_type: type[Record]) -> Record:
    try:
        return msgspec.msgpack.decode(payload, type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DamagedValueError(f"{key} is not a valid {record_type.__name__}") from error


def decode_struct(key: str, value: bytes, record_type: type[Record]) -> Record:
    return decode_payload(key, verify_checksum(key, value), record_type)


def decode_token(key: str, value: bytes) -> SavedToken:
    return decode_struct(key, value, SavedToken)


def decode_record(key: str, value: bytes) -> StreamRecord:
    """Decode a record of this format, or one of format 1, which has no checksum."""
    payload, expected_version = (
        (verify_checksum(key, value), FORMAT_VERSION) if has_checksum(value) else (value, 1)
    )
    version = decode_payload(key, payload, _VersionHeader).format_version
    if version != expected_version:
        raise DamagedValueError(f"{key} has format_version {version}, expected {expected_version}")
    return decode_payload(key, payload, StreamRecord)


def encode_text(key: str, text: str) -> bytes:
    return add_checksum(key, text.encode())


def decode_text(key: str, value: bytes, pattern: str) -> str:
    """Return text that matches pattern. Format 1 saved it without a checksum."""
    text = (verify_checksum(key, value) if has_checksum(value) else value).decode("latin-1")
    if not re.fullmatch(pattern, text):
        raise DamagedValueError(f"the value of {key} is malformed")
    return text


def get_idempotency_key(request: StreamRequest) -> str | None:
    """Return the key of the request's idempotency entry."""
    if request.idempotency_key is None:
        return None
    return get_idempotency_entry_key(request.scope, request.idempotency_key)


def get_idempotency_entry_key(scope: str, idempotency_key: str) -> str:
    return "idempotency/" + hashlib.sha256(_encode((scope, idempotency_key))).hexdigest()


def get_copy_key(idempotency_key: str) -> str:
    """A damaged key looks absent, so the entry has a copy. A read or a deletion of its prefix covers both."""
    return idempotency_key + "/copy"


def get_retention_key(stream_id: str, wall_time: float) -> str:
    return f"{RETENTION_PREFIX}{max(0, int(wall_time)):012d}/{stream_id}"


def parse_retention_key(key: str) -> tuple[str, int]:
    """Return the stream id and the wall time. A damaged key names no stream, and has expired."""
    match = re.fullmatch(f"{RETENTION_PREFIX}([0-9]+)/({STREAM_ID_PATTERN})", key)
    return (match[2], int(match[1])) if match else (MALFORMED_STREAM_ID, 0)
