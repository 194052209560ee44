"""The store's one operation: conditional transactions on an ordered key-value map."""

from collections.abc import Callable

import msgspec

STORE_TIMEOUT_S = 3.0
"""A request without a reply after this time fails with an unknown outcome."""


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


class TransactionResult(msgspec.Struct, frozen=True):
    succeeded: bool
    values: dict[str, bytes]
    """The entries under read_prefixes, in key order."""


StoreCallback = Callable[[list[TransactionResult] | None], None]
"""Receives one result per transaction once they are durable, or None if the outcome is unknown."""
