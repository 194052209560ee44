"""The messages with which stations share the mesh's capacity between API keys and service tiers."""

from orbitmesh.protocol.message import Message
from orbitmesh.protocol.tiers import DEFAULT_TIER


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
    tier: int = DEFAULT_TIER
    """That of the waiting request. Higher tiers are neither ended nor deferred."""


class CandidateRequest(Message):
    """The sender has a priority request, and so needs the PreemptionCandidates of the default tier too."""


class PreemptionCandidates(Message):
    """The (tier, seconds since admission) of the generations that the sender would end first."""

    ages: list[tuple[int, float]]


class SeatRequest(Message):
    """Makes station end one generation of a lower tier than tier, and every station defer those tiers."""

    station: int
    tier: int
    request_id: int


class LimitedScopes(Message):
    """The scopes that have a request in the sender's queue, and have reached their max_streams."""

    scopes: list[str]


class CapacityShortage(Message):
    """A request at the sender waits for capacity."""


class LockRequest(Message):
    """To the station's main process, for the right to admit requests of keys that have max_streams."""


class LockGrant(Message):
    """The receiver admits what it can, and replies with a LockRelease."""


class LockRelease(Message):
    """Follows the sender's KeyUsage to the other processes of its station."""


AdmissionMessage = (
    KeyUsage
    | PreemptionRequest
    | CandidateRequest
    | PreemptionCandidates
    | SeatRequest
    | LimitedScopes
    | CapacityShortage
    | LockRequest
    | LockGrant
    | LockRelease
)
