"""Memory that the launcher maps before it forks, through which nodes report without a system call."""

import mmap
import struct
import zlib
from collections.abc import Callable
from typing import Any, Generic, TypeVar

import msgspec
import numpy as np

from orbitmesh.emulation.faults import LinkFaults
from orbitmesh.protocol.accounts import Account
from orbitmesh.protocol.link_messages import Starvation
from orbitmesh.runtime.common.host_clock import HostClock
from orbitmesh.runtime.common.status import NodeStatus
from orbitmesh.runtime.host.lateness import BIN_COUNT, Histogram
from orbitmesh.scenario.settings import Scenario

SLOT_BYTES = 256 * 1024
"""Only the pages that a value touches use memory."""
SLOT_HEADER = struct.Struct("<II")
"""(length, CRC-32)"""
CACHE_SLOT_COUNT = 64
Value = TypeVar("Value")


class SharedSlots(Generic[Value]):
    """One value per slot, with one writer each. No lock is used, since a writer may stop at any point."""

    def __init__(self, slot_count: int, value_type: type[Value], slot_bytes: int = SLOT_BYTES) -> None:
        self._slot_bytes = slot_bytes
        self._memory = mmap.mmap(-1, slot_count * slot_bytes)
        self._decoder = msgspec.msgpack.Decoder(value_type)
        self._last_values: dict[int, Value] = {}

    def write_value(self, slot: int, value: Value) -> None:
        data = msgspec.msgpack.encode(value)
        record = SLOT_HEADER.pack(len(data), zlib.crc32(data)) + data
        if len(record) > self._slot_bytes:
            raise ValueError(f"value of {len(record)} bytes exceeds slot_bytes={self._slot_bytes}")
        start = slot * self._slot_bytes
        self._memory[start : start + len(record)] = record

    def decode_value(self, slot: int) -> Value | None:
        """Return None if the slot is empty or a write is incomplete."""
        length, checksum = SLOT_HEADER.unpack_from(self._memory, slot * self._slot_bytes)
        start = slot * self._slot_bytes + SLOT_HEADER.size
        data = self._memory[start : start + min(length, self._slot_bytes)]
        return self._decoder.decode(data) if data and zlib.crc32(data) == checksum else None

    def read_value(self, slot: int) -> Value | None:
        """Return the slot's value, or the one last read if a write is incomplete."""
        if (value := self.decode_value(slot)) is not None:
            self._last_values[slot] = value
        return self._last_values.get(slot)


def create_shared_cache(value_type: Any, function: Callable[[int], Value]) -> Callable[[int], Value]:
    """Return the pure function with a cache of recent results that all processes forked later share.

    Concurrent writers of a slot at worst invalidate its checksum, and the result is then computed again.
    """
    slots: SharedSlots[tuple[int, Value]] = SharedSlots(CACHE_SLOT_COUNT, tuple[int, value_type])

    def get_result(key: int) -> Value:
        entry = slots.decode_value(key % CACHE_SLOT_COUNT)
        if entry is None or entry[0] != key:
            entry = (key, function(key))
            slots.write_value(key % CACHE_SLOT_COUNT, entry)
        return entry[1]

    return get_result


class SharedMemory:
    def __init__(self, scenario: Scenario, node_count: int) -> None:
        self.clock = HostClock(scenario)
        self.statuses = SharedSlots(node_count, NodeStatus)
        """Written by each node."""
        self.link_faults = SharedSlots(node_count, LinkFaults)
        """Written by the launcher."""
        self.accounts = SharedSlots(1, dict[str, Account])
        """Written by the launcher, unless no API key is required."""
        self.starvation = SharedSlots(1, Starvation)
        """Written by the supervisor. It names no satellites after the end of a starvation."""
        self.shortage = memoryview(mmap.mmap(-1, 16)).cast("d")
        """Environment.pause_s and reply_delay_s. Written by the supervisor."""
        self.is_ready = memoryview(mmap.mmap(-1, 1)).cast("?")
        """Whether the start has ended, as its only item. Written by the launcher."""
        self.pids = memoryview(mmap.mmap(-1, node_count * 8)).cast("q")
        """Written by the supervisor; 0 while a node has no process."""
        self._lateness_counts = memoryview(mmap.mmap(-1, node_count * BIN_COUNT * 8)).cast("q")

    def get_lateness_counts(self, node: int) -> "memoryview[int]":
        return self._lateness_counts[node * BIN_COUNT : (node + 1) * BIN_COUNT]

    def get_lateness_histogram(self) -> Histogram:
        histogram: Histogram = np.asarray(self._lateness_counts).reshape(-1, BIN_COUNT).sum(axis=0)
        return histogram
