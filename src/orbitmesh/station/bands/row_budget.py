"""The scheduler's account of the KV memory that its streams pin, on their holders and their workers."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

import numpy as np

from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.band_messages import StreamRequirements, Workers
from orbitmesh.protocol.context import NodeContext

MIRROR_MEMORY_SHARE = 0.9
"""Mirrors leave the rest of the KV memory to new members and to prefill."""


def count_member_layers(plan: LanePlan) -> int:
    return max(len(plan.get_attention_layers(stage)) for stage in plan.stages)


@dataclass
class _Reservation:
    holders: set[int] = field(default_factory=set)
    job_number: int = 0
    workers: Workers = ()
    worker_layers: set[tuple[int, int]] = field(default_factory=set)
    """Each (satellite, layer) of the job. A replaced worker keeps its rows until the job is closed."""
    row_count: int = 0
    layer_counts: dict[int, int] = field(default_factory=dict)
    """By satellite, the layers in which it reserves row_count rows."""


class RowBudget:
    def __init__(self, context: NodeContext, plan: LanePlan, satellite_count: int) -> None:
        self._layer_count = count_member_layers(plan)
        self._capacity = context.costs.kv_capacity_bytes // context.costs.kv_row_bytes
        self._free_rows = np.full(satellite_count, self._capacity, np.int64)
        """By satellite, in rows of one layer."""
        self._reservations: defaultdict[int, _Reservation] = defaultdict(_Reservation)
        """By StreamRequirements.key."""

    def count_fitting_layers(self, requirements: StreamRequirements) -> IntArray:
        """Return how many more of the stream's layers fit each satellite. A holder has room for any."""
        counts: IntArray = self._free_rows // requirements.reserved_count
        counts[list(self._reservations[requirements.key].holders)] = np.iinfo(counts.dtype).max
        counts[list(requirements.full_satellites)] = 0
        return counts

    def find_room(self, requirements: StreamRequirements) -> np.ndarray:
        """Return whether each satellite can be a member for the stream."""
        return self.count_fitting_layers(requirements) >= self._layer_count

    def can_mirror(self, requirements: StreamRequirements, satellite: int) -> bool:
        if satellite in self._reservations[requirements.key].holders:
            return bool(self._free_rows[satellite] >= 0)
        remaining_count = self._free_rows[satellite] - self._layer_count * requirements.reserved_count
        return bool(remaining_count >= (1 - MIRROR_MEMORY_SHARE) * self._capacity)

    def record_requirements(self, requirements: StreamRequirements) -> None:
        """Follow the stream's growth, and release the workers of a job that its station has closed."""
        reservation = self._reservations[requirements.key]
        is_closed = (
            requirements.ready_holders is not None or requirements.job_number != reservation.job_number
        )
        if is_closed and reservation.workers:
            reservation.workers, reservation.worker_layers = (), set()
        elif requirements.reserved_count == reservation.row_count:
            return
        self._update_rows(reservation, requirements.reserved_count)

    def set_holders(self, requirements: StreamRequirements, holders: set[int]) -> None:
        reservation = self._reservations[requirements.key]
        if holders != reservation.holders:
            reservation.holders = holders
            self._update_rows(reservation, requirements.reserved_count)

    def add_workers(self, requirements: StreamRequirements, workers: Workers) -> None:
        reservation = self._reservations[requirements.key]
        if workers != reservation.workers:
            reservation.workers, reservation.job_number = workers, requirements.job_number
            for pipeline in workers:
                reservation.worker_layers.update((key, layer) for layer, key in enumerate(pipeline[::2]))
            self._update_rows(reservation, requirements.reserved_count)

    def remove_stream(self, key: int) -> None:
        if reservation := self._reservations.pop(key, None):
            self._update_rows(reservation, 0)

    def _update_rows(self, reservation: _Reservation, row_count: int) -> None:
        for satellite, layer_count in reservation.layer_counts.items():
            self._free_rows[satellite] += layer_count * reservation.row_count
        layer_counts = dict(Counter(satellite for satellite, _ in reservation.worker_layers))
        reservation.layer_counts = layer_counts | dict.fromkeys(reservation.holders, self._layer_count)
        reservation.row_count = row_count
        for satellite, layer_count in reservation.layer_counts.items():
            self._free_rows[satellite] -= layer_count * row_count
