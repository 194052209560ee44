"""A station's garbage collections follow their own duration and its memory, and not its allocations."""

import asyncio
import gc
from types import SimpleNamespace

import pytest

from orbitmesh.runtime.host import collection_pacer


@pytest.mark.parametrize(
    ("duration_s", "growth_bytes_per_s", "expected_interval_s"),
    [(0.0001, 0, 10), (0.1, 0, 500), (0.1, 2**22, 32)],
)
def test_interval_between_collections(monkeypatch, duration_s, growth_bytes_per_s, expected_interval_s):
    state, collection_times = SimpleNamespace(now=0.0), []

    async def sleep(interval_s):
        assert not gc.isenabled()
        state.now += interval_s
        if len(collection_times) == 3:
            raise asyncio.CancelledError

    process = SimpleNamespace(memory_info=lambda: SimpleNamespace(rss=state.now * growth_bytes_per_s))
    clock = SimpleNamespace(
        monotonic=lambda: state.now, thread_time=lambda: len(collection_times) * duration_s
    )
    monkeypatch.setattr(collection_pacer, "time", clock)
    monkeypatch.setattr(collection_pacer, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(collection_pacer, "psutil", SimpleNamespace(Process=lambda: process))
    monkeypatch.setattr(gc, "collect", lambda: collection_times.append(state.now))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(collection_pacer.pace_collections())

    assert collection_times == pytest.approx([0, expected_interval_s, 2 * expected_interval_s], abs=0.5)
    assert gc.isenabled()
