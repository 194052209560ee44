"""The messages with which stations share the mesh's capacity between API keys."""

from orbitmesh.protocol.message import Message


class KeyUsage(Message):
    """The number of generations that the sender runs, by scope."""

    running_counts: dict[str, int]
    placed_counts: dict[str, int]
    """Those that hold capacity, and do not wait for the scheduler."""


class PreemptionRequest(Message):
    """Makes every station defer the requests of scope, and makes station end one of its generations."""

    scope: str
    station: int
    observed_count: int
    """Nothing is ended if station has fewer placed generations of scope, so a duplicate has no effect."""


AdmissionMessage = KeyUsage | PreemptionRequest
