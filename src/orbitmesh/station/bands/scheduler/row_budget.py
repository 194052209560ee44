"""The scheduler's account of the KV memory that its streams pin, on their holders and their workers."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.holder_messages import RELEASE_DELAY_S
from orbitmesh.protocol.prefill_messages import Workers, list_owners
from orbitmesh.protocol.scheduler_messages import SEGMENT_ROW_COUNT, StreamRequirements
from orbitmesh.station.bands.scheduler.shared_segments import SharedSegments

CLOSE_DELAY_S = 0.7
"""A CloseRun visits a job's workers in turn, and reaches the last within about this time."""
MIRROR_MEMORY_SHARE = 0.9
"""Mirrors leave the rest of the KV memory to new members and to prefill."""


def count_member_layers(plan: LanePlan) -> int:
    return max(len(plan.get_attention_layers(stage)) for stage in plan.stages)


def get_row_limit(context: NodeContext, plan: LanePlan) -> int:
    """Return the number of positions whose rows fit a member's KV memory."""
    return context.costs.kv_capacity_bytes // (count_member_layers(plan) * context.costs.kv_row_bytes)


@dataclass
class _Reservation:
    holders: set[int] = field(default_factory=set)
    job_number: int = 0
    pipeline: Workers = ()
    workers: set[int] = field(default_factory=set)
    """They include the replaced ones, which keep their rows until the job is closed."""
    layers: defaultdict[int, set[int]] = field(default_factory=lambda: defaultdict(set))
    """By satellite, every layer that it has held. Any later run of the stream pins them all again."""
    pinned_layers: dict[int, int] = field(default_factory=dict)
    """By satellite, the number of layers that the budget counts."""
    segment_digests: tuple[int, ...] = ()
    row_count: int = 0
    """The reserved rows after the segments."""
    stream_digest: int | None = None


class RowBudget:
    def __init__(self, context: NodeContext, plan: LanePlan, satellite_count: int) -> None:
        self._layer_count = count_member_layers(plan)
        self._capacity = context.costs.kv_capacity_bytes // context.costs.kv_row_bytes
        self._free_rows = np.full(satellite_count, self._capacity, np.int64)
        """By satellite, in rows of one layer."""
        self._segments = SharedSegments(self._layer_count, satellite_count)
        self._reservations: defaultdict[int, _Reservation] = defaultdict(_Reservation)
        """By StreamRequirements.key."""
        self._release_times: dict[tuple[int, int], float] = {}
        """By key and satellite."""
        self._time = 0.0

    def count_fitting_layers(self, requirements: StreamRequirements) -> IntArray:
        """Return how many more of the stream's layers fit each satellite. A holder has room for any."""
        counts: IntArray = self._free_rows // self._count_new_rows(requirements)
        counts[list(self._reservations[requirements.key].holders)] = np.iinfo(counts.dtype).max
        counts[list(requirements.full_satellites)] = 0
        return counts

    def count_free_positions(self) -> FloatArray:
        """Return how many more positions fit each satellite, in all layers of its ring."""
        return self._free_rows / self._layer_count

    def find_room(self, *streams: StreamRequirements) -> np.ndarray:
        """Return whether each satellite can be a member for all the streams together."""
        total_counts, is_full = np.zeros_like(self._free_rows), np.zeros(len(self._free_rows), bool)
        for requirements in streams:
            counts = self._count_new_rows(requirements)
            counts[list(self._reservations[requirements.key].holders)] = 0
            total_counts += self._layer_count * counts
            is_full[list(requirements.full_satellites)] = True
        has_room: np.ndarray = (total_counts <= np.maximum(self._free_rows, 0)) & ~is_full
        return has_room

    def can_mirror(self, requirements: StreamRequirements, satellite: int) -> bool:
        if satellite in self._reservations[requirements.key].holders:
            return bool(self._free_rows.item(satellite) >= 0)
        shared_count = self._segments.count_satellite_rows(requirements.segment_digests, satellite)
        required_count = self._layer_count * (requirements.reserved_count - shared_count)
        remaining_count = self._free_rows[satellite] - required_count
        return bool(remaining_count >= (1 - MIRROR_MEMORY_SHARE) * self._capacity)

    def record_requirements(self, requirements: StreamRequirements) -> None:
        """Follow the stream's growth, and release the workers of a job that its station has closed."""
        key, reservation = requirements.key, self._reservations[requirements.key]
        if requirements.ready_holders is not None or requirements.job_number != reservation.job_number:
            self._release_later(key, reservation.workers, CLOSE_DELAY_S)
            reservation.pipeline, reservation.workers = (), set()
        self._pin_rows(requirements, ())

    def set_holders(self, requirements: StreamRequirements, holders: set[int]) -> None:
        reservation = self._reservations[requirements.key]
        added, removed = holders - reservation.holders, reservation.holders - holders
        if not (added or removed):
            return
        reservation.holders = holders
        for satellite in added:
            reservation.layers[satellite].update(range(self._layer_count))
        self._pin_rows(requirements, added)
        self._release_later(requirements.key, removed, RELEASE_DELAY_S + CLOSE_DELAY_S)

    def add_workers(self, requirements: StreamRequirements, pipeline: Workers) -> None:
        reservation = self._reservations[requirements.key]
        if pipeline != reservation.pipeline:
            reservation.pipeline, reservation.job_number = pipeline, requirements.job_number
            reservation.workers.update(pipeline)
            for layer, satellite in enumerate(list_owners(pipeline)):
                reservation.layers[satellite].add(layer)
            self._pin_rows(requirements, reservation.workers)

    def remove_stream(self, key: int) -> None:
        reservation = self._reservations[key]
        reservation.holders, reservation.pipeline, reservation.workers = set(), (), set()
        self._release_later(key, reservation.pinned_layers, CLOSE_DELAY_S)
        if not reservation.pinned_layers:
            del self._reservations[key]

    def release_earlier_generations(self, requirements: StreamRequirements) -> None:
        """Free at once the rows that the stream is releasing, which a slot on their holders would reuse."""
        if (digest := requirements.stream_digest) is not None:
            keys = {key for key, _ in self._release_times}
            self.release_streams({key for key in keys if self._reservations[key].stream_digest == digest})

    def release_streams(self, keys: Collection[int]) -> None:
        """Free at once the rows that the streams are releasing."""
        for key, satellite in self._release_times:
            if key in keys:
                self._release_times[key, satellite] = self._time
        self._free_released_rows()

    def list_ended_keys(self) -> list[int]:
        """Return the streams that have been removed, and still pin rows."""
        items = ((key, self._reservations[key]) for key in {key for key, _ in self._release_times})
        return [key for key, item in items if not (item.holders or item.workers)]

    @contextmanager
    def exclude_streams(self, keys: Iterable[int]) -> Iterator[None]:
        """Count the streams' rows as free within the context, which must change no reservation."""
        reservations = [self._reservations[key] for key in keys]
        for sign in (-1, 1):
            for reservation in reservations:
                for satellite, layer_count in reservation.pinned_layers.items():
                    self._add_layers(reservation, satellite, sign * layer_count)
            if sign < 0:
                yield

    def advance_time(self, now: float) -> None:
        """Free the rows that their satellites have released by now."""
        if now != self._time:
            self._time = now
            self._free_released_rows()

    def _count_new_rows(self, requirements: StreamRequirements) -> IntArray:
        """Return the rows that each satellite would add for one of the stream's layers, at least 1."""
        shared_counts = self._segments.count_rows(requirements.segment_digests)
        counts: IntArray = np.maximum(requirements.reserved_count - shared_counts, 1)
        return counts

    def _free_released_rows(self) -> None:
        for key, satellite in [item for item, time in self._release_times.items() if time <= self._time]:
            del self._release_times[key, satellite]
            reservation = self._reservations[key]
            if satellite not in reservation.holders and satellite not in reservation.workers:
                self._add_layers(reservation, satellite, -reservation.pinned_layers.pop(satellite))
                if not reservation.pinned_layers:
                    del self._reservations[key]

    def _release_later(self, key: int, satellites: Iterable[int], delay_s: float) -> None:
        for satellite in satellites:
            self._release_times[key, satellite] = self._time + delay_s

    def _pin_rows(self, requirements: StreamRequirements, satellites: Iterable[int]) -> None:
        reservation = self._reservations[requirements.key]
        if not reservation.pinned_layers:
            reservation.segment_digests = requirements.segment_digests
        reservation.stream_digest = requirements.stream_digest
        row_count = max(requirements.reserved_count - SEGMENT_ROW_COUNT * len(reservation.segment_digests), 0)
        if row_count != reservation.row_count:
            for satellite, layer_count in reservation.pinned_layers.items():
                self._free_rows[satellite] -= layer_count * (row_count - reservation.row_count)
            reservation.row_count = row_count
        for satellite in satellites:
            layer_count = min(len(reservation.layers[satellite]), self._layer_count)
            self._add_layers(
                reservation, satellite, layer_count - reservation.pinned_layers.get(satellite, 0)
            )
            reservation.pinned_layers[satellite] = layer_count

    def _add_layers(self, reservation: _Reservation, satellite: int, layer_count: int) -> None:
        shared_count = self._segments.add_layers(reservation.segment_digests, satellite, layer_count)
        self._free_rows[satellite] -= shared_count + layer_count * reservation.row_count
