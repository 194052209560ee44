"""The metrics of a station with workers, which are the same whichever process renders them.

Every process publishes its samples. A scrape adds up only published values, so no counter decreases between
two scrapes. A restarted process continues the counters of its predecessor.
"""

import asyncio
import time
from collections.abc import Callable
from typing import Protocol

import msgspec
from prometheus_client import Metric
from prometheus_client.samples import Sample

from orbitmesh.api.metrics import KV_USAGE_NAME, OPEN_REQUESTS_NAME, RUNNING_NAME, WAITING_NAME

PUBLISH_INTERVAL_S = 1.0
GAUGE_LIFETIME_S = 3 * PUBLISH_INTERVAL_S
SLOTS_PER_PROCESS = 2
"""Written in turn, so that a reader finds a whole snapshot even while the writer is paused or killed."""
_SUMMED_GAUGES = (RUNNING_NAME, WAITING_NAME, KV_USAGE_NAME, OPEN_REQUESTS_NAME)
"""Any other gauge has the main process's value."""


class MetricSnapshot(msgspec.Struct, frozen=True):
    number: int = 0
    time: float = 0.0
    """By the host's monotonic clock."""
    values: dict[str, float] = {}


class SnapshotSlots(Protocol):
    def write_value(self, slot: int, value: MetricSnapshot) -> None: ...

    def decode_value(self, slot: int) -> MetricSnapshot | None: ...


class SharedMetrics:
    def __init__(self, slots: SnapshotSlots, process_count: int, process_index: int) -> None:
        """The main process has the index 0."""
        self._slots = slots
        self._process_count = process_count
        self._process_index = process_index
        previous = self._read_snapshot(process_index)
        self._number, self._initial_values = previous.number, previous.values

    async def publish_periodically(self, collect_families: Callable[[], list[Metric]]) -> None:
        while True:
            self._publish_families(collect_families())
            await asyncio.sleep(PUBLISH_INTERVAL_S)

    def merge_families(self, families: list[Metric]) -> list[Metric]:
        """Replace the values of this process's families by those of the station."""
        self._publish_families(families)
        snapshots = list(map(self._read_snapshot, range(self._process_count)))
        recent = [item for item in snapshots if time.monotonic() < item.time + GAUGE_LIFETIME_S]
        for family in families:
            for index, sample in enumerate(family.samples):
                other_sources = recent if family.name in _SUMMED_GAUGES else snapshots[:1]
                sources, key = snapshots if _is_counter(family, sample) else other_sources, _get_key(sample)
                family.samples[index] = sample._replace(
                    value=sum(item.values.get(key, 0) for item in sources)
                )
        return families

    def _publish_families(self, families: list[Metric]) -> None:
        values = {}
        for family in families:
            for sample in family.samples:
                key = _get_key(sample)
                initial_value = self._initial_values.get(key, 0.0) if _is_counter(family, sample) else 0.0
                values[key] = initial_value + sample.value
        self._number += 1
        slot = SLOTS_PER_PROCESS * self._process_index + self._number % SLOTS_PER_PROCESS
        self._slots.write_value(slot, MetricSnapshot(self._number, time.monotonic(), values))

    def _read_snapshot(self, process_index: int) -> MetricSnapshot:
        slots = range(SLOTS_PER_PROCESS * process_index, SLOTS_PER_PROCESS * (process_index + 1))
        snapshots = (self._slots.decode_value(slot) or MetricSnapshot() for slot in slots)
        return max(snapshots, key=lambda snapshot: snapshot.number)


def _is_counter(family: Metric, sample: Sample) -> bool:
    return family.type in ("counter", "histogram") and not sample.name.endswith("_created")


def _get_key(sample: Sample) -> str:
    return " ".join([sample.name, *sample.labels.values()])
