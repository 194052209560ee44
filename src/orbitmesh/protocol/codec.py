"""Encoding and decoding of every wire message."""

import msgspec

from orbitmesh.protocol.control_messages import ControlMessage
from orbitmesh.protocol.data_messages import DataMessage

encode_message = msgspec.msgpack.Encoder().encode
decode_message = msgspec.msgpack.Decoder(DataMessage | ControlMessage).decode
"""Raises msgspec.DecodeError for a truncated or malformed payload."""
