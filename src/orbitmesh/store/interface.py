"""What the store's back ends have in common."""

from typing import Protocol

from orbitmesh.protocol.transactions import Transaction, TransactionResult


class StoreUnavailableError(Exception):
    """The request failed or timed out. Each of its transactions may or may not apply, even later."""


class StoreClient(Protocol):
    async def execute(self, transactions: list[Transaction]) -> list[TransactionResult]:
        """Run the transactions in order, and return their results once they are durable.

        Calls may overlap, and overlapping calls have no order. Raises StoreUnavailableError.
        """

    async def close(self) -> None: ...


def get_key_range(prefix: str) -> tuple[bytes, bytes]:
    """Return the half-open range of the UTF-8 keys that start with prefix."""
    start = prefix.encode()
    return start, start + b"\xff"  # The byte 0xff never occurs in UTF-8.
