"""The fixed encoding of a PrefillChunk, which compiled code reads and writes: header, states and rows."""

from typing import Any, Final

import msgspec
import numpy as np

from orbitmesh.pointers import create_struct
from orbitmesh.protocol.prefill_messages import PrefillChunk

CHUNK_MARKER: Final = 0xC1
"""MessagePack never uses this byte, so it tells a chunk from all other payloads."""
CHUNK_DTYPE: Final = np.dtype(
    [
        *[(name, np.int64) for name in ("marker", "run_id", "version", "position", "end_position", "task")],
        ("yield_s", np.float64),
        *[(name, np.int64) for name in ("first_quarter", "end_quarter", "return_count")],
        ("state_bytes", np.uint32),
        ("row_bytes", np.uint32),
    ]
)
CHUNK_HEADER_BYTES: Final[int] = CHUNK_DTYPE.itemsize
_HEADER: Final = create_struct(CHUNK_DTYPE)
_pack_header: Final = _HEADER.pack
_unpack_header: Final = _HEADER.unpack_from


def is_chunk(payload: bytes) -> bool:
    return len(payload) > 0 and payload[0] == CHUNK_MARKER


def encode_chunk(chunk: PrefillChunk) -> bytes:
    header: bytes = _pack_header(
        CHUNK_MARKER,
        chunk.run_id,
        chunk.version,
        chunk.position,
        chunk.end_position,
        chunk.task,
        chunk.yield_s,
        chunk.first_quarter,
        chunk.end_quarter,
        chunk.return_count,
        len(chunk.states),
        len(chunk.rows),
    )
    return b"".join([header, chunk.states, chunk.rows])


def decode_chunk(payload: bytes) -> PrefillChunk:
    if len(payload) >= CHUNK_HEADER_BYTES:
        header = _unpack_header(payload)
        if len(payload) == CHUNK_HEADER_BYTES + header[-2] + header[-1]:
            return read_chunk(payload, 0)
    raise msgspec.DecodeError(f"the header of a chunk of {len(payload)} bytes has other sizes")


def read_chunk(data: Any, offset: int) -> PrefillChunk:
    """Return the chunk at offset in the buffer data, without checking its sizes."""
    header: tuple[int, int, int, int, int, int, float, int, int, int, int, int] = _unpack_header(data, offset)
    _, run_id, version, position, end_position, task, yield_s, first, end, return_count, size, row_bytes = (
        header
    )
    start = offset + CHUNK_HEADER_BYTES
    states, rows = bytes(data[start : start + size]), bytes(data[start + size : start + size + row_bytes])
    return PrefillChunk(
        run_id, version, position, end_position, task, yield_s, first, end, return_count, states, rows
    )
