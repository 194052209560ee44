"""Retries that outlast an etcd election, for callers without a retry loop of their own."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from orbitmesh.store.interface import StoreRefusedError, StoreUnavailableError

RETRY_TIMEOUT_S = 10.0
"""A call is repeated for this long after its first failure."""
RETRY_DELAY_S = 0.1
Result = TypeVar("Result")


async def retry_store_call(call: Callable[[], Awaitable[Result]]) -> Result:
    """call must be idempotent, because a failed attempt may have applied. A refusal is not retried."""
    deadline = None
    while True:
        try:
            return await call()
        except StoreUnavailableError as error:
            deadline = deadline or time.monotonic() + RETRY_TIMEOUT_S
            if isinstance(error, StoreRefusedError) or time.monotonic() > deadline:
                raise
        await asyncio.sleep(RETRY_DELAY_S)
