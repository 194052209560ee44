"""The messages with which stations share the mesh's capacity between API keys and service tiers."""

from orbitmesh.protocol.message import Message


class KeyUsage(Message):
    """The (scope, tier, count) of the generations that the sender runs."""

    counts: list[tuple[str, int, int]]
    delegated_groups: list[tuple[str, int]]
    """The scope and tier of each stream in counts that is between two generations."""


class PreemptionRequest(Message):
    """Makes the receiver end its newest flex generation of scope, whose max_streams is exceeded."""

    scope: str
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
    KeyUsage | PreemptionRequest | LimitedScopes | CapacityShortage | LockRequest | LockGrant | LockRelease
)
