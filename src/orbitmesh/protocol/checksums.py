"""The checksum of a stored value. It covers the key too, so a value under another key is damaged."""

import zlib

_MARKER = b"\xc1"
"""Starts neither MessagePack nor UTF-8, and so no value that was saved without a checksum."""
_HEADER_LENGTH = 5


class DamagedValueError(Exception):
    """A stored value is corrupt, missing or unreadable. The message holds none of its content."""


def add_checksum(key: str, payload: bytes) -> bytes:
    return _MARKER + zlib.crc32(payload, zlib.crc32(key.encode())).to_bytes(4) + payload


def has_checksum(value: bytes) -> bool:
    return value.startswith(_MARKER)


def verify_checksum(key: str, value: bytes) -> bytes:
    """Return the payload of value. Raises DamagedValueError."""
    payload = value[_HEADER_LENGTH:]
    if add_checksum(key, payload) != value:
        raise DamagedValueError(f"the checksum of {key} does not match")
    return payload
