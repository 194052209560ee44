"""What the store's back ends have in common."""

import time
from collections.abc import AsyncIterator
from typing import NamedTuple, Protocol

from orbitmesh.protocol.transactions import Transaction, TransactionResult

ACCEPT_OPTION = "--accept-stale-store"


class StoreVersion(NamedTuple):
    generation: int = 0
    """Names a history, which supersedes all earlier ones. A new or accepted stale store starts one."""
    revision: int = 0
    """Increases with every write."""

    def choose_next_generation(self) -> int:
        """Use the Unix time, which also orders histories that have no witness in common."""
        return max(self.generation + 1, int(time.time()))

    def __str__(self) -> str:
        return f"{self.revision} of generation {self.generation}"


class StoreUnavailableError(Exception):
    """The request failed or timed out. Each of its transactions may or may not apply, even later."""


class StoreRefusedError(StoreUnavailableError):
    """A lasting refusal. Its message names the cause and no address, so clients of the API may see it."""


class StoreFullError(StoreRefusedError):
    """etcd has reached its quota. It still serves reads and deletions."""


class StaleStoreError(StoreRefusedError):
    """The store lacks writes that it has confirmed, and did not run the request."""

    def __init__(self, version: StoreVersion, witnessed_version: StoreVersion) -> None:
        super().__init__(
            f"the store was rolled back or emptied: it is at revision {version}, and has confirmed "
            f"{witnessed_version}; put its current disk back, or stop every host and start with "
            f"{ACCEPT_OPTION} to accept the loss of the later writes"
        )


class StoreClient(Protocol):
    async def execute(self, transactions: list[Transaction]) -> list[TransactionResult]:
        """Run the transactions in order, and return their results once they are durable.

        Calls may overlap, and overlapping calls have no order. Raises StoreUnavailableError.
        """

    def read_snapshot(self) -> AsyncIterator[dict[str, bytes]]:
        """Yield all entries as of one moment, in pages. Raises StoreUnavailableError."""

    async def accept_stale_store(self) -> None:
        """Start a new generation with the store's present data, if it is new or behind the witnesses."""

    async def close(self) -> None: ...


def get_key_range(prefix: str) -> tuple[bytes, bytes]:
    """Return the half-open range of the UTF-8 keys that start with prefix."""
    start = prefix.encode()
    return start, start + b"\xff"  # The byte 0xff never occurs in UTF-8.
