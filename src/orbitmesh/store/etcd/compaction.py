"""Discards etcd's history. Each compaction scans all keys, so only one client per interval starts one.

A client compacts only if nobody has written COMPACTION_KEY for a whole interval, and then writes it.
"""

import asyncio
import time
from contextlib import aclosing, suppress

from orbitmesh.store.etcd.channel import EtcdChannel
from orbitmesh.store.interface import StoreUnavailableError

COMPACTION_INTERVAL_S = 60.0
COMPACTION_KEY = b"orbitmesh/compaction"
"""All stores of an etcd cluster share it, as they share the history. Its value is empty."""
_PUT = {"request_put": {"key": COMPACTION_KEY}}


async def compact_periodically(channel: EtcdChannel, revision: int) -> None:
    """Run until cancelled, and close channel. revision is the current one.

    Every revision stays readable for at least one interval.
    """
    async with aclosing(channel):
        while True:
            await asyncio.sleep(COMPACTION_INTERVAL_S)
            with suppress(StoreUnavailableError):
                revision = await _compact_if_due(channel, revision)


async def _compact_if_due(channel: EtcdChannel, previous_revision: int) -> int:
    """Compact to previous_revision unless COMPACTION_KEY is later. Return the current revision."""
    comparison = {
        "key": COMPACTION_KEY,
        "target": "MOD",
        "result": "LESS",
        "mod_revision": previous_revision + 1,
    }
    reply = await channel.call_method("KV/Txn", {"compare": [comparison], "success": [_PUT]})
    if reply.succeeded:
        with suppress(StoreUnavailableError):  # A compaction continues after a timeout.
            await channel.call_method("KV/Compact", {"revision": previous_revision})
    return int(reply.header.revision)


class CompactionPostponement:
    """Keeps the current revision readable for as long as a snapshot makes progress."""

    def __init__(self, channel: EtcdChannel) -> None:
        self._channel = channel
        self._renewal_time = time.monotonic()

    async def renew_if_due(self) -> None:
        if time.monotonic() - self._renewal_time >= COMPACTION_INTERVAL_S / 4:
            self._renewal_time = time.monotonic()
            with suppress(StoreUnavailableError):  # A full store refuses the compactors' writes too.
                await self._channel.call_method("KV/Txn", {"success": [_PUT]})
