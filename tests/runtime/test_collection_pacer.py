"""A station's full garbage collections follow their own duration, and not its allocations."""

import asyncio
import gc
from types import SimpleNamespace

import pytest

from orbitmesh.runtime.host import collection_pacer


def test_allocations_start_no_full_collection_and_a_longer_one_is_rarer(monkeypatch):
    thresholds, intervals_s, full_counts = gc.get_threshold(), [], []
    clock = SimpleNamespace(thread_time=iter([0.0, 0.0001, 1.0, 1.1]).__next__)

    async def allocate_during_sleep(interval_s):
        intervals_s.append(interval_s)
        count = gc.get_stats()[2]["collections"]
        survivors = [[] for _ in range(len(gc.get_objects()))]
        full_counts.append(gc.get_stats()[2]["collections"] - count)
        if survivors and len(intervals_s) == 2:
            raise asyncio.CancelledError

    monkeypatch.setattr(collection_pacer, "time", clock)
    monkeypatch.setattr(collection_pacer, "asyncio", SimpleNamespace(sleep=allocate_during_sleep))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(collection_pacer.pace_full_collections())

    assert full_counts == [0, 0]
    assert intervals_s == pytest.approx([10, 500])
    assert gc.get_threshold() == thresholds
