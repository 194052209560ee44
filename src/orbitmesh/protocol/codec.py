"""Encoding and decoding of every wire message."""

from typing import Final

import msgspec

from orbitmesh.protocol.admission_messages import AdmissionMessage
from orbitmesh.protocol.chunk_format import decode_chunk, encode_chunk, is_chunk
from orbitmesh.protocol.control_messages import ControlMessage
from orbitmesh.protocol.decode_messages import DecodeMessage
from orbitmesh.protocol.holder_messages import HolderMessage
from orbitmesh.protocol.kv_messages import KvMessage
from orbitmesh.protocol.lane_messages import LaneMessage
from orbitmesh.protocol.link_messages import LinkMessage
from orbitmesh.protocol.message import Bundle, Message, MessageBatch
from orbitmesh.protocol.prefill_messages import PrefillChunk, PrefillMessage
from orbitmesh.protocol.prefix_messages import PrefixMessage
from orbitmesh.protocol.public_prefix_messages import PrefixRefresh
from orbitmesh.protocol.run_messages import RunMessage
from orbitmesh.protocol.scheduler_messages import SchedulerMessage
from orbitmesh.protocol.stream_messages import StreamMessage
from orbitmesh.protocol.worker_messages import WorkerMessage

_encode: Final = msgspec.msgpack.Encoder().encode
_decode: Final = msgspec.msgpack.Decoder(
    AdmissionMessage
    | ControlMessage
    | DecodeMessage
    | HolderMessage
    | KvMessage
    | LaneMessage
    | LinkMessage
    | PrefillMessage
    | PrefixMessage
    | PrefixRefresh
    | RunMessage
    | SchedulerMessage
    | StreamMessage
    | WorkerMessage
    | Bundle
    | MessageBatch
).decode


def encode_message(message: Message) -> bytes:
    return encode_chunk(message) if isinstance(message, PrefillChunk) else _encode(message)


def decode_message(payload: bytes) -> Message:
    """Raises msgspec.DecodeError for a truncated or malformed payload."""
    return decode_chunk(payload) if is_chunk(payload) else _decode(payload)
