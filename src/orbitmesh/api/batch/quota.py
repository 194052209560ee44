"""The limits of stored files and unfinished batches, as a condition of the transactions that add to them."""

import asyncio
import random
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from typing import Literal, NamedTuple

from msgspec.structs import replace

from orbitmesh.api.batch import limits
from orbitmesh.api.batch.record_store import STATION_CLIENT, RecordStore
from orbitmesh.api.batch.records import LEDGER_KEY, Amounts, Ledger, Resource
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.fair_sharing import exceeds_fair_share
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.records import decode_struct, encode_struct

MAX_LEDGER_LENGTH = 512
"""A longer ledger, as after many changes of the API keys, is replaced by an empty one."""
MAX_JITTER_S = 0.01
"""Without it, the writer that has just won the ledger would also be the first in each later round."""

Bound = Literal["share", "cluster", "none"]
"""What a charge must fit: the API key's share, the cluster's limit, or nothing."""


class _Count(NamedTuple):
    start_time: float
    ledger: Ledger
    """As of start_time."""
    amounts: Amounts
    max_bytes: int


class Quota:
    """The last count of the records, plus the ledger's growth since its start, bounds what is held.

    A deletion needs no write, so it only loosens that bound. A refusal therefore follows a new count.
    """

    def __init__(self, store: RecordStore, count_amounts: Callable[[], Awaitable[Amounts]]) -> None:
        self._store = store
        self._count_amounts = count_amounts
        self._ledger_value: bytes | None = None
        self._ledger = Ledger(secrets.token_hex(8), {})
        self._count: _Count | None = None
        self._count_lock = asyncio.Lock()
        self._scope_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def execute_charged(
        self, transaction: Transaction, scope: str, charge: Mapping[Resource, int], bound: Bound = "share"
    ) -> TransactionResult:
        """Run a transaction that adds charge to what scope holds. Raises ApiError if that exceeds bound."""
        try:
            return await self._write_within_bound(transaction, scope, charge, bound)
        except ApiError as error:
            if error.code == "store_unavailable":
                raise
            # A refusal can be due to transaction itself, if it has applied and its reply was lost.
            check = Transaction(conditions=transaction.conditions, read_prefixes=transaction.read_prefixes)
            if (result := await self._store.execute(check, scope)).succeeded:
                raise
            return result

    async def _write_within_bound(
        self, transaction: Transaction, scope: str, charge: Mapping[Resource, int], bound: Bound
    ) -> TransactionResult:
        arrival_time = time.monotonic()
        async with self._scope_locks[scope]:
            while True:
                if (count := self._count) is None or count.ledger.id != self._ledger.id:
                    await self._update_count(count)
                elif (error := self._find_excess(count, scope, charge, bound)) is None:
                    if result := await self._write_charge(transaction, scope, charge):
                        await asyncio.sleep(random.uniform(0, MAX_JITTER_S))
                        return result
                elif count.start_time < arrival_time:
                    await self._update_count(count)
                else:
                    raise error

    async def _write_charge(
        self, transaction: Transaction, scope: str, charge: Mapping[Resource, int]
    ) -> TransactionResult | None:
        """Return None if the ledger has changed."""
        previous_value, totals = self._ledger_value, Counter(self._ledger.totals)
        totals.update({(scope, resource): amount for resource, amount in charge.items()})
        is_too_long = len(totals) > MAX_LEDGER_LENGTH
        ledger = Ledger(secrets.token_hex(8), {}) if is_too_long else Ledger(self._ledger.id, dict(totals))
        value = encode_struct(LEDGER_KEY, ledger)
        charged = replace(
            transaction,
            conditions=transaction.conditions | {LEDGER_KEY: previous_value},
            writes=transaction.writes | {LEDGER_KEY: value},
            read_prefixes=(*transaction.read_prefixes, LEDGER_KEY),
        )
        result = await self._store.execute(charged, scope)
        read_value = result.values.get(LEDGER_KEY)
        self._record_ledger(value if result.succeeded else read_value)
        return result if read_value == previous_value else None

    def _record_ledger(self, value: bytes | None) -> None:
        """A missing or damaged ledger gets a new id, which invalidates every earlier count."""
        if value != self._ledger_value:
            self._ledger_value, self._ledger = value, Ledger(secrets.token_hex(8), {})
            with suppress(DamagedValueError):
                self._ledger = decode_struct(LEDGER_KEY, value or b"", Ledger)

    async def _update_count(self, outdated: _Count | None) -> None:
        async with self._count_lock:
            if self._count is outdated:
                start_time = time.monotonic()
                read = Transaction(read_prefixes=(LEDGER_KEY,), bulk_bytes=0)
                result = await self._store.send_transaction(read, STATION_CLIENT)
                assert result.space is not None
                max_bytes = min(
                    limits.MAX_STORED_BYTES, int(limits.MAX_QUOTA_SHARE * result.space.quota_bytes)
                )
                self._record_ledger(result.values.get(LEDGER_KEY))
                self._count = _Count(start_time, self._ledger, await self._count_amounts(), max_bytes)

    def _find_excess(
        self, count: _Count, scope: str, charge: Mapping[Resource, int], bound: Bound
    ) -> ApiError | None:
        held = Counter(count.amounts) + (Counter(self._ledger.totals) - Counter(count.ledger.totals))
        max_amounts: dict[Resource, int] = {
            "bytes of files": count.max_bytes,
            "files": limits.MAX_FILE_COUNT,
            "unfinished batches": limits.MAX_UNFINISHED_BATCH_COUNT,
        }
        for resource, amount in charge.items() if bound != "none" else ():
            own_amount, max_amount = held[scope, resource], max_amounts[resource]
            free_amount = max_amount - sum(each for (_, name), each in held.items() if name == resource)
            # One charge can be large, so the share is that of what remains free after it.
            exceeds_share = bound == "share" and exceeds_fair_share(own_amount, amount, free_amount - amount)
            if exceeds_share or amount > free_amount:
                message = (
                    f"This API key has {own_amount} {resource}, and {amount} more would exceed its share of "
                    f"the cluster's {max_amount}; "
                )
                if resource == "unfinished batches":
                    return ApiError("rate_limit_exceeded", message + "retry when one has ended.")
                return ApiError("storage_limit_exceeded", message + "delete files.")
        return None
