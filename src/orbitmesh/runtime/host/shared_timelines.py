"""The stations' latest timelines, in memory that the launcher reads and that outlasts a station's process."""

import asyncio
import mmap
import os
from collections import deque
from collections.abc import Sequence
from weakref import WeakKeyDictionary

import msgspec
import numpy as np

from orbitmesh.runtime.host.shared_memory import SharedSlots
from orbitmesh.station.timeline import Timeline, TimelineRecorder

TIMELINES_PER_STATION = 2048
TIMELINE_SLOT_BYTES = 16 * 1024
"""Holds MAX_EVENT_COUNT events with MAX_DETAIL_BYTES each."""
PUBLISH_INTERVAL_S = 0.5
STREAM_ID_DTYPE = np.dtype("S32")


class PublishedTimeline(msgspec.Struct, frozen=True):
    timeline: Timeline
    pid: int


class SharedTimelines:
    """One ring buffer for each of a host's processes that serve streams."""

    def __init__(self, stations: Sequence[int]) -> None:
        ring_count = max(len(stations), 1)  # A mapping cannot be empty.
        slot_count = ring_count * TIMELINES_PER_STATION
        self._stations = stations
        self._slots = SharedSlots(slot_count, PublishedTimeline, TIMELINE_SLOT_BYTES)
        self._stream_ids = np.frombuffer(
            mmap.mmap(-1, slot_count * STREAM_ID_DTYPE.itemsize), STREAM_ID_DTYPE
        )
        self._next_numbers = memoryview(mmap.mmap(-1, ring_count * 8)).cast("q")
        self._numbers: WeakKeyDictionary[TimelineRecorder, int] = WeakKeyDictionary()

    async def publish_changes(self, changed_recorders: deque[TimelineRecorder]) -> None:
        """Run in a station's process until canceled."""
        while True:
            await asyncio.sleep(PUBLISH_INTERVAL_S)
            for recorder in dict.fromkeys(changed_recorders):
                self.write_timeline(recorder)
            changed_recorders.clear()

    def write_timeline(self, recorder: TimelineRecorder) -> None:
        station_index = self._stations.index(recorder.timeline.station)
        number, next_number = self._numbers.get(recorder), self._next_numbers[station_index]
        if number is None or next_number - number > TIMELINES_PER_STATION:
            number = self._numbers[recorder] = next_number
            self._next_numbers[station_index] += 1
        slot = station_index * TIMELINES_PER_STATION + number % TIMELINES_PER_STATION
        self._slots.write_value(slot, PublishedTimeline(recorder.timeline, os.getpid()))
        self._stream_ids[slot] = recorder.timeline.stream_id

    def find_timelines(self, id_prefix: str) -> list[PublishedTimeline]:
        slots = np.flatnonzero(np.char.startswith(self._stream_ids, id_prefix.encode()))
        entries = map(self._slots.decode_value, slots.tolist())
        return [entry for entry in entries if entry and entry.timeline.stream_id.startswith(id_prefix)]
