"""Bounds the share of the store's time that the files and batches of one process take."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from orbitmesh.api.http.fair_sharing import FairQueue
from orbitmesh.protocol.transactions import StoreCallback, Transaction, TransactionResult

WINDOW_BYTES = 2**20
"""The requests in flight, behind which the save of a token can be queued."""
DELAY_MULTIPLE = 3.0
"""A request stays in the window for this multiple of its queueing delay after its reply.

All processes then leave a busy store idle for part of the time, as LEDBAT's senders do with a link.
"""
MAX_PAUSE_S = 1.0


class _Request(NamedTuple):
    transaction: Transaction
    byte_count: int
    reply: asyncio.Future[TransactionResult | None]


class RequestWindow:
    """The waiting client that has sent the fewest bytes is next."""

    def __init__(self, request_store: Callable[[list[Transaction], StoreCallback], None]) -> None:
        self._request_store = request_store
        self._queue: FairQueue[_Request] = FairQueue()
        self._used_bytes = 0
        self._min_duration_s = math.inf

    async def send_request(
        self, client: str, transaction: Transaction, byte_count: int
    ) -> TransactionResult | None:
        """Return None for an unknown outcome. A request that is canceled before its turn is not sent."""
        request = _Request(transaction, byte_count, asyncio.Future())
        self._queue.push_item(client, request)
        self._send_queued_requests()
        return await request.reply

    def _send_queued_requests(self) -> None:
        while self._queue and self._used_bytes < WINDOW_BYTES:
            client, request = self._queue.pop_item()
            if not request.reply.cancelled():
                self._queue.charge_time(client, request.byte_count)
                self._used_bytes += request.byte_count
                self._request_store(
                    [request.transaction], partial(self._handle_reply, request, time.monotonic())
                )

    def _handle_reply(
        self, request: _Request, start_time: float, results: list[TransactionResult] | None
    ) -> None:
        if not request.reply.cancelled():
            request.reply.set_result(results[0] if results else None)
        duration_s = time.monotonic() - start_time
        self._min_duration_s = min(self._min_duration_s, duration_s)
        pause_s = min(MAX_PAUSE_S, DELAY_MULTIPLE * (duration_s - self._min_duration_s))
        asyncio.get_running_loop().call_later(pause_s, self._release_bytes, request.byte_count)

    def _release_bytes(self, byte_count: int) -> None:
        self._used_bytes -= byte_count
        self._send_queued_requests()
