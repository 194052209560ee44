"""Limits the time that a station spends in garbage collections, each of which pauses all its streams."""

import asyncio
import gc
import time

import psutil

COLLECTION_SHARE = 0.0002
"""Of the wall-clock time. It bounds the share of tokens that a collection delays."""
MIN_INTERVAL_S = 10.0
MAX_GROWTH_BYTES = 128 * 2**20
"""This much more resident memory than after the last collection starts the next one early."""
CHECK_INTERVAL_S = 0.25


async def pace_collections() -> None:
    """Replace CPython's collections, which follow allocations and not garbage, until canceled."""
    process = psutil.Process()
    gc.disable()
    try:
        while True:
            start_time = time.thread_time()
            gc.collect()
            duration_s = time.thread_time() - start_time
            end_time = time.monotonic() + max(duration_s / COLLECTION_SHARE, MIN_INTERVAL_S)
            max_bytes = process.memory_info().rss + MAX_GROWTH_BYTES
            while time.monotonic() < end_time and process.memory_info().rss < max_bytes:
                await asyncio.sleep(CHECK_INTERVAL_S)
    finally:
        gc.enable()
