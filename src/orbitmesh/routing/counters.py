"""The counters that a node's routing layer reports."""

from dataclasses import dataclass


@dataclass(slots=True)
class RoutingCounters:
    sent_frames: int = 0
    """Data frames, retransmissions included."""
    retransmitted_frames: int = 0
    acknowledgement_frames: int = 0
    duplicate_frames: int = 0
    malformed_frames: int = 0
    relayed_packets: int = 0
    rerouted_packets: int = 0
    dropped_packets: int = 0
