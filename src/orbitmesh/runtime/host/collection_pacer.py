"""Limits the time that a station spends in full garbage collections, each of which pauses all its streams."""

import asyncio
import gc
import time

FULL_COLLECTION_SHARE = 0.0002
"""Of the wall-clock time. It bounds the share of tokens that a collection delays."""
MIN_INTERVAL_S = 10.0
_NEVER = 2**31 - 1


async def pace_full_collections() -> None:
    """Replace CPython's full collections, which follow allocations and not garbage, until canceled."""
    thresholds = gc.get_threshold()
    gc.set_threshold(thresholds[0], thresholds[1], _NEVER)
    try:
        while True:
            start_time = time.thread_time()
            gc.collect()
            duration_s = time.thread_time() - start_time
            await asyncio.sleep(max(duration_s / FULL_COLLECTION_SHARE, MIN_INTERVAL_S))
    finally:
        gc.set_threshold(*thresholds)
