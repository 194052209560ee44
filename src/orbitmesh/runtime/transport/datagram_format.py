"""The datagrams between the processes of one host."""

import struct
from typing import Final

import numpy as np

FRAME_KIND: Final = 0
TERRESTRIAL_KIND: Final = 1
FAULT_NOTICE_KIND: Final = 2
PASSIVE_FRAME_KIND: Final = 3
"""A frame with only acknowledgements, which wakes no satellite. It has no effect before the receiver's next
event, which is its retransmission timeout at the latest, and it is handled before that event."""
MAX_FRAGMENT_BYTES: Final = 60_000
MAX_DATAGRAM_BYTES: Final = 65_536
HEADER_DTYPE: Final = np.dtype(
    [
        ("kind", np.uint32),
        ("source", np.uint32),
        ("time", np.float64),  # Of the arrival.
        ("slack_s", np.float64),  # How much later the wait loop may handle a frame (loop_slack.py).
        ("payload_number", np.uint32),
        ("fragment_index", np.uint16),
        ("fragment_count", np.uint16),
    ]
)
HEADER: Final = struct.Struct("".join(HEADER_DTYPE[name].char for name in HEADER_DTYPE.names or ()))
