"""Reading and decoding of JSON request bodies within the size and nesting limits."""

import codecs
import re
from collections.abc import AsyncIterator
from typing import Any, TypeVar

import msgspec
import numpy as np
from fastapi import Request
from starlette.requests import ClientDisconnect

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError

Schema = TypeVar("Schema")

_DEPTH_CHANGES = np.zeros(256, np.int8)
_DEPTH_CHANGES[list(b"[{")] = 1
_DEPTH_CHANGES[list(b"]}")] = -1


def get_max_body_size(request: Request, max_bytes: int) -> int:
    """Return the most bytes that iterate_body can yield, or refuse the body by its headers."""
    encoding = request.headers.get("content-encoding", "identity")
    if encoding.lower() not in ("identity", ""):
        message = f"Content-Encoding is {encoding!r}; send the body uncompressed."
        raise ApiError("unsupported_encoding", message, "Content-Encoding")
    if "transfer-encoding" in request.headers:
        return max_bytes
    byte_count = int(request.headers.get("content-length", 0))
    _check_body_size(byte_count, max_bytes)
    return byte_count


async def iterate_body(request: Request, max_bytes: int) -> AsyncIterator[bytes]:
    get_max_body_size(request, max_bytes)
    byte_count = 0
    try:
        async for data in request.stream():
            byte_count += len(data)
            _check_body_size(byte_count, max_bytes)
            yield data
    except ClientDisconnect:
        raise ApiError("invalid_json", "The connection closed before the end of the body.") from None


async def read_body(request: Request) -> bytes:
    body = bytearray()
    async for data in iterate_body(request, limits.MAX_BODY_BYTES):
        body += data
    if body.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        raise ApiError("invalid_json", "The body is encoded in UTF-16; send UTF-8.")
    return bytes(body).removeprefix(codecs.BOM_UTF8)


def _check_body_size(byte_count: int, max_bytes: int) -> None:
    if byte_count > max_bytes:
        raise ApiError("body_too_large", f"The body exceeds the limit of {max_bytes} bytes.")


def measure_containers(body: bytes) -> tuple[int, int]:
    """Return the nesting depth and the number of arrays and objects in JSON text, without parsing it."""
    characters = np.frombuffer(body.replace(b"\\\\", b"").replace(b'\\"', b""), np.uint8)
    is_in_string = np.logical_xor.accumulate(characters == ord('"'))
    depth_changes = _DEPTH_CHANGES[characters[~is_in_string]]
    return int(depth_changes.cumsum(dtype=np.int32).max(initial=0)), int(np.count_nonzero(depth_changes > 0))


def decode_fields(body: bytes) -> dict[str, Any]:
    """Return the fields of a JSON object. A null field counts as absent."""
    return {name: value for name, value in decode_object(body).items() if value is not None}


def decode_object(body: bytes) -> dict[str, Any]:
    depth, container_count = measure_containers(body)
    if depth > limits.MAX_NESTING_DEPTH or container_count > limits.MAX_CONTAINER_COUNT:
        message = (
            f"The body has {container_count} arrays and objects, nested {depth} deep; "
            f"the limits are {limits.MAX_CONTAINER_COUNT} and {limits.MAX_NESTING_DEPTH}."
        )
        raise ApiError("invalid_json", message)
    try:
        return msgspec.json.decode(body, type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ApiError("invalid_json", f"The body is not a valid JSON object: {error}") from None


def convert_fields(fields: dict[str, Any], schema: type[Schema]) -> Schema:
    try:
        return msgspec.convert(fields, schema)
    except msgspec.ValidationError as error:
        match = re.search(r"`\$\.(\w+)", str(error)) or re.search(r"field `(\w+)`", str(error))
        raise ApiError("invalid_value", str(error).replace("`$.", "`"), match[1] if match else None) from None
