"""The messages with which stations share the mesh's capacity between API keys."""

from orbitmesh.protocol.message import Message


class KeyUsage(Message):
    """The number of generations that the sender runs, by scope."""

    running_counts: dict[str, int]


class PreemptionRequest(Message):
    """Makes every station defer the requests of scope, and makes station end one of its generations."""

    scope: str
    station: int
    observed_count: int
    """Nothing is ended if station runs fewer generations of scope, so that a duplicate has no effect."""


AdmissionMessage = KeyUsage | PreemptionRequest
