"""The counters that a node's routing layer reports."""

from typing import Any


class RoutingCounters:
    """The interpreter's counts. Each ChannelState has those of the compiled functions."""

    def __init__(self) -> None:
        self.retransmitted_frames = 0
        self.malformed_frames = 0
        self.relayed_packets = 0
        self.rerouted_packets = 0
        self.dropped_packets = 0

    def get_totals(self, channel_states: list[Any]) -> dict[str, int]:
        """sent_frames counts data frames, retransmissions included."""
        return {
            "sent_frames": sum(state.sent_frames for state in channel_states),
            "retransmitted_frames": self.retransmitted_frames,
            "acknowledgement_frames": sum(state.acknowledgement_frames for state in channel_states),
            "duplicate_frames": sum(state.duplicate_frames for state in channel_states),
            "malformed_frames": self.malformed_frames,
            "relayed_packets": self.relayed_packets + sum(state.relayed_packets for state in channel_states),
            "rerouted_packets": self.rerouted_packets
            + sum(state.rerouted_packets for state in channel_states),
            "dropped_packets": self.dropped_packets,
        }
