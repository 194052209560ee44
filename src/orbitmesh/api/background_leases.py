"""Lists a process's background responses in the store, so that another continues them if it is lost.

background/v1//OWNER    the BackgroundLease of one process
"""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Mapping
from typing import ClassVar

from msgspec.structs import replace

from orbitmesh.api import limits
from orbitmesh.api.batch.record_store import STATION_CLIENT, RecordStore
from orbitmesh.api.batch.records import Record, encode_entries
from orbitmesh.protocol.transactions import Transaction


class BackgroundLease(Record, frozen=True, kw_only=True):
    key_prefix: ClassVar[str] = "background/v1/"
    renewal_count: int
    streams: tuple[tuple[str, str], ...]
    """The id and the scope of each."""


class BackgroundLeases:
    """Two processes that keep one stream generating are harmless: one follows the other."""

    def __init__(self, store: RecordStore) -> None:
        self._store = store
        self._lease = BackgroundLease(id=secrets.token_hex(8), scope="", renewal_count=0, streams=())
        self._lock = asyncio.Lock()
        self._first_seen_times: dict[BackgroundLease, float] = {}

    async def renew_lease(self, scopes: Mapping[str, str]) -> None:
        """scopes is by stream id, and is read when the previous renewal has ended. Raises ApiError."""
        async with self._lock:
            if scopes or self._lease.streams:
                count = self._lease.renewal_count + 1
                lease = replace(self._lease, renewal_count=count, streams=tuple(scopes.items()))
                await self._store.execute(_build_write(lease, {}), STATION_CLIENT)
                self._lease = lease

    async def take_expired_leases(self) -> AsyncIterator[BackgroundLease]:
        """Yield the leases that this process has seen expire, and has been the first to renew."""
        leases = [lease async for lease in self._store.iterate_records(BackgroundLease)]
        now = time.monotonic()
        self._first_seen_times = {lease: self._first_seen_times.get(lease, now) for lease in leases}
        for lease, seen_time in self._first_seen_times.items():
            if lease.id != self._lease.id and now - seen_time >= limits.BACKGROUND_LEASE_TIMEOUT_S:
                renewed = replace(lease, renewal_count=lease.renewal_count + 1)
                if await self.replace_lease(lease, renewed):
                    yield renewed

    async def replace_lease(self, previous: BackgroundLease, lease: BackgroundLease) -> bool:
        transaction = _build_write(lease, previous.get_conditions())
        return (await self._store.execute(transaction, STATION_CLIENT)).succeeded


def _build_write(lease: BackgroundLease, conditions: dict[str, bytes | None]) -> Transaction:
    if lease.streams:
        return Transaction(conditions=conditions, writes=encode_entries(lease))
    return Transaction(conditions=conditions, delete_prefixes=(lease.key,))
