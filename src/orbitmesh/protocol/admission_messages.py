"""The messages with which stations share the mesh's capacity between API keys."""

from orbitmesh.protocol.message import Message


class KeyUsage(Message):
    """The number of generations that the sender runs, by scope."""

    running_counts: dict[str, int]
    placed_counts: dict[str, int]
    """Those that hold capacity, and do not wait for the scheduler."""


class PreemptionRequest(Message):
    """Makes station end a generation of scope, and every station reserve its capacity for waiting_scope."""

    scope: str
    waiting_scope: str
    station: int
    observed_count: int
    """Nothing is ended if station has fewer placed generations of scope, so a duplicate has no effect."""


class LimitedScopes(Message):
    """The scopes that have a request in the sender's queue, and have reached their max_streams."""

    scopes: list[str]


class CapacityShortage(Message):
    """A request at the sender waits for capacity."""


AdmissionMessage = KeyUsage | PreemptionRequest | LimitedScopes | CapacityShortage
