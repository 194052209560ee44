"""What the store's back ends have in common."""

from collections.abc import AsyncIterator
from typing import Protocol

from orbitmesh.protocol.transactions import Transaction, TransactionResult

ACCEPT_OPTION = "--accept-stale-store"
ACCEPT_LOSS_OPTION = "--accept-data-loss"
RECOVERY_ADVICE = (
    "put a current disk back, or accept the loss of the later writes: stop every host, and run `orbitmesh "
    f"backup --offline` and `orbitmesh restore`, or on a single host start with {ACCEPT_OPTION}"
)
MIGRATED_ID_PREFIX = "v1-"
"""A store of an earlier release has the id v1-NAME-GENERATION. Its generation never changes again."""
EXTERNAL_STORE_NAME = "external"
"""The NAME of any such store in an external etcd, which holds only one."""
STORE_NAME_PATTERN = "[a-z0-9-]{1,40}"
STORE_ID_PATTERN = f"[0-9a-f]{{8,32}}|{MIGRATED_ID_PREFIX}{STORE_NAME_PATTERN}-[0-9]{{1,19}}"


class StoreUnavailableError(Exception):
    """The request failed or timed out. Each of its transactions may or may not apply, even later."""


class StoreRefusedError(StoreUnavailableError):
    """A lasting refusal. Its message names the cause and no address, so clients of the API may see it."""


class StoreFullError(StoreRefusedError):
    """etcd has reached its quota. It still serves reads and deletions."""


class StaleStoreError(StoreRefusedError):
    """The store lacks writes that it has confirmed, and did not run the request."""

    def __init__(self, revision: int, witnessed_revision: int) -> None:
        super().__init__(
            f"the store was rolled back or emptied: it is at revision {revision}, and has confirmed "
            f"{witnessed_revision}; {RECOVERY_ADVICE}"
        )


class StoreClient(Protocol):
    async def execute(self, transactions: list[Transaction]) -> list[TransactionResult]:
        """Run the transactions in order, and return their results once they are durable.

        Calls may overlap, and overlapping calls have no order. Raises StoreUnavailableError.
        """

    def read_snapshot(self) -> AsyncIterator[dict[str, bytes]]:
        """Yield all entries as of one moment, in pages. Raises StoreUnavailableError."""

    async def close(self) -> None: ...


def get_key_range(prefix: str) -> tuple[bytes, bytes]:
    """Return the half-open range of the UTF-8 keys that start with prefix."""
    start = prefix.encode()
    return start, start + b"\xff"  # The byte 0xff never occurs in UTF-8.


def get_read_range(transaction: Transaction, prefix: str) -> tuple[bytes, bytes]:
    """Return the half-open range of the keys that transaction reads under prefix."""
    start, end = get_key_range(prefix)
    if transaction.read_start_key.startswith(prefix):
        start = transaction.read_start_key.encode()
    if transaction.read_end_key and transaction.read_end_key.startswith(prefix):
        end = transaction.read_end_key.encode()
    return start, end


def get_migrated_generation(store_id: str) -> int | None:
    """Return None for a store that was created with its id."""
    return int(store_id.rpartition("-")[2]) if store_id.startswith(MIGRATED_ID_PREFIX) else None
