"""The protocol between the embedded store and its clients: a handshake, then length-prefixed frames."""

import asyncio
import hmac
import secrets
from typing import Literal

import msgspec

from orbitmesh.protocol.transactions import Transaction, TransactionResult

PROTOCOL_NAME = b"orbitmesh-store-3"
MAX_FRAME_BYTES = 256 * 2**20
_NONCE_BYTES = 16
_LENGTH_BYTES = 4

CONNECTION_ERRORS = (OSError, EOFError, msgspec.DecodeError)
"""Every error that ends a connection, including timeouts and a failed handshake."""


class Request(msgspec.Struct, array_like=True):
    request_id: int
    transactions: list[Transaction]
    min_revision: int
    """A store that is behind it runs nothing, and replies with its own revision."""
    should_read_snapshot: bool = False
    """The result is then the next page of the connection's snapshot. The last page is empty."""


class Reply(msgspec.Struct, array_like=True):
    request_id: int
    results: list[TransactionResult]
    revision: int = 0
    error: str | None = None


async def authenticate_peer(
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
    key: bytes | None,
    role: Literal["client", "server"],
) -> None:
    """Prove knowledge of key, and check the peer's proof. Raises PermissionError if they differ."""
    nonce = secrets.token_bytes(_NONCE_BYTES)
    writer.write(nonce)
    peer_nonce = await reader.readexactly(_NONCE_BYTES)
    peer_role = "client" if role == "server" else "server"
    writer.write(_compute_proof(key, role, nonce + peer_nonce))
    expected_proof = _compute_proof(key, peer_role, peer_nonce + nonce)
    if not hmac.compare_digest(await reader.readexactly(len(expected_proof)), expected_proof):
        raise PermissionError(f"the store {peer_role} has another cluster key, store id or protocol version")


def _compute_proof(key: bytes | None, role: str, nonces: bytes) -> bytes:
    return hmac.digest(key or b"", PROTOCOL_NAME + role.encode() + nonces, "sha256")


def write_frame(writer: asyncio.StreamWriter, message: Request | Reply) -> None:
    if not writer.is_closing():
        payload = msgspec.msgpack.encode(message)
        writer.write(len(payload).to_bytes(_LENGTH_BYTES) + payload)


async def read_frame(reader: asyncio.StreamReader) -> bytes:
    length = int.from_bytes(await reader.readexactly(_LENGTH_BYTES))
    if length > MAX_FRAME_BYTES:
        raise ConnectionError(f"frame length {length} exceeds the limit of {MAX_FRAME_BYTES} bytes")
    return await reader.readexactly(length)
