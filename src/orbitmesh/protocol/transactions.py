"""The store's one operation: conditional transactions on an ordered key-value map."""

from collections.abc import Callable

import msgspec

STORE_TIMEOUT_S = 3.0
"""A request without a reply after this time fails with an unknown outcome."""
MAX_BULK_USED_SHARE = 0.5
"""The rest of the store's quota is left to transactions without bulk_bytes, such as those of tokens."""


class Transaction(msgspec.Struct, frozen=True, kw_only=True):
    """An atomic, linearizable unit. Transactions of one request succeed or fail independently."""

    conditions: dict[str, bytes | None] = {}
    """The value that each key must have for the writes to apply. None means absent."""
    writes: dict[str, bytes] = {}
    delete_prefixes: tuple[str, ...] = ()
    read_prefixes: tuple[str, ...] = ()
    """Read whether or not the conditions hold, before the writes apply."""
    read_limit: int = 0
    """The most entries to read under each prefix, lowest keys first. 0 means all."""
    read_start_key: str = ""
    """Under a prefix of this key, lower keys are not read."""
    read_end_key: str = ""
    """Under a prefix of this key, only lower keys are read. read_limit does not bound etcd's work."""
    bulk_bytes: int | None = None
    """A further condition: the store has space for this much data that ranks below tokens."""


class StoreSpace(msgspec.Struct, frozen=True):
    quota_bytes: int
    """etcd's quota, or the size to which the embedded store's file can grow on its disk."""
    used_bytes: int
    """It includes etcd's history, and so deleted entries until their compaction."""

    def can_hold(self, transaction: Transaction) -> bool:
        byte_count = transaction.bulk_bytes
        return byte_count is None or self.used_bytes + byte_count <= MAX_BULK_USED_SHARE * self.quota_bytes


class TransactionResult(msgspec.Struct, frozen=True):
    succeeded: bool
    values: dict[str, bytes]
    """The entries under read_prefixes, in key order."""
    space: StoreSpace | None = None
    """The measurement that decided the condition of bulk_bytes, if the transaction has one."""


StoreCallback = Callable[[list[TransactionResult] | None], None]
"""Receives one result per transaction once they are durable, or None if the outcome is unknown."""
