"""Encoding and decoding of every wire message."""

import msgspec

from orbitmesh.protocol.admission_messages import AdmissionMessage
from orbitmesh.protocol.band_messages import BandMessage
from orbitmesh.protocol.control_messages import ControlMessage
from orbitmesh.protocol.data_messages import DataMessage
from orbitmesh.protocol.message import Bundle
from orbitmesh.protocol.prefix_messages import PrefixMessage

encode_message = msgspec.msgpack.Encoder().encode
decode_message = msgspec.msgpack.Decoder(
    DataMessage | BandMessage | ControlMessage | AdmissionMessage | PrefixMessage | Bundle
).decode
"""Raises msgspec.DecodeError for a truncated or malformed payload."""
