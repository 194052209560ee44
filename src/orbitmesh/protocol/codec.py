"""Encoding and decoding of every wire message."""

import msgspec

from orbitmesh.protocol.admission_messages import AdmissionMessage
from orbitmesh.protocol.control_messages import ControlMessage
from orbitmesh.protocol.decode_messages import DecodeMessage
from orbitmesh.protocol.holder_messages import HolderMessage
from orbitmesh.protocol.kv_messages import KvMessage
from orbitmesh.protocol.lane_messages import LaneMessage
from orbitmesh.protocol.link_messages import LinkMessage
from orbitmesh.protocol.message import Bundle
from orbitmesh.protocol.prefill_messages import PrefillMessage
from orbitmesh.protocol.prefix_messages import PrefixMessage
from orbitmesh.protocol.run_messages import RunMessage
from orbitmesh.protocol.scheduler_messages import SchedulerMessage
from orbitmesh.protocol.stream_messages import StreamMessage

encode_message = msgspec.msgpack.Encoder().encode
decode_message = msgspec.msgpack.Decoder(
    AdmissionMessage
    | ControlMessage
    | DecodeMessage
    | HolderMessage
    | KvMessage
    | LaneMessage
    | LinkMessage
    | PrefillMessage
    | PrefixMessage
    | RunMessage
    | SchedulerMessage
    | StreamMessage
    | Bundle
).decode
"""Raises msgspec.DecodeError for a truncated or malformed payload."""
