"""The base class of wire messages."""

import msgspec

from orbitmesh.scenario.costs import CostModel


class Message(msgspec.Struct, tag=True, array_like=True, gc=False):
    def get_extra_bytes(self, costs: CostModel) -> int:
        """Return the full size of the tensors in this message minus their real size."""
        return 0


class LazyMessage(Message):
    """Acknowledged late, so that one acknowledgement covers many. A loss takes longer to repair."""


class MessageBatch(Message):
    """Encoded messages from one station to another, in the order of their sending."""

    payloads: list[bytes]


class Bundle(LazyMessage):
    """Encoded messages without tensors, by destination. The receiver sends them on for the source."""

    payloads: dict[int, bytes]
