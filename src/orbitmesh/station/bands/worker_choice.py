"""The choice of the satellites that compute a prompt's layers."""

from collections.abc import Iterable

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.plan import NO_QUARTER, LanePlan
from orbitmesh.protocol.band_messages import Workers
from orbitmesh.station.bands.fleet_view import FleetView

POSITIONS_PER_PIPELINE = 300
"""A prompt gets one more pipeline for this many positions. Each one sends its rows to all the others."""
MAX_PIPELINE_COUNT = 4
REACH_S = 0.03
"""A worker this much further from the previous one costs as much as one that takes twice the time."""
SHORT_LOAD = 48
"""Fewer positions than this spend most of their time filling the pipeline, so they prefer near workers."""
ORIGIN_WEIGHT = 0.25
"""The weight of the distance from the lane, over which each row travels once, in frames of many rows."""
MIN_IDLE_SHARE = 0.02
"""What a board that decodes all the time still gives to prefill."""


class WorkerChooser:
    """A pipeline runs at the rate of its slowest worker, so each layer takes one that would finish soon."""

    def __init__(
        self, view: FleetView, plan: LanePlan, idle_shares: FloatArray, jobs: Iterable[tuple[Workers, int]]
    ) -> None:
        """idle_shares is by satellite. jobs has the workers and the remaining positions of every prefill."""
        self._view = view
        self._rings = plan.layer_stage_indexes
        self._idle_shares = np.where(
            view.get_usable(), np.maximum(idle_shares, MIN_IDLE_SHARE), MIN_IDLE_SHARE**3
        )
        self._backlogs = np.zeros(view.satellite_count)
        """In positions of one layer."""
        for workers, position_count in jobs:
            np.add.at(self._backlogs, np.array(workers)[:, ::2].ravel(), position_count / len(workers))

    def choose_workers(self, position_count: int, origin: int, pipeline_count: int = 0) -> Workers:
        """origin is near the satellites to which the rows will go. A running job keeps its pipeline_count."""
        pipeline_count = pipeline_count or min(
            1 + position_count // POSITIONS_PER_PIPELINE, MAX_PIPELINE_COUNT
        )
        pipelines: list[list[int]] = [[] for _ in range(pipeline_count)]
        load, origin_delays = position_count / pipeline_count, self._view.get_route_delays(origin)
        for layer, ring in enumerate(self._rings):
            is_first = self._rings[max(layer - 1, 0) : layer] != (ring,)
            is_last = self._rings[layer + 1 : layer + 2] != (ring,)
            # The first pipeline stays near the origin, and the others near the first, which needs their rows.
            pulls = ORIGIN_WEIGHT * origin_delays
            for workers in pipelines:
                if is_first or self._get_quarter(workers[-1]) == NO_QUARTER:
                    first = self._choose_worker(ring, workers[-1] if workers else origin, None, load, pulls)
                else:
                    first = workers[-1]
                second, quarter = first, self._get_quarter(first)
                if quarter != NO_QUARTER:
                    second = self._choose_worker(ring, first, quarter, load / 8 if is_last else load, pulls)
                workers += [first, second]
                if workers is pipelines[0] and pipeline_count > 1:
                    pulls = self._view.get_route_delays(second)
        return tuple(map(tuple, pipelines))

    def replace_workers(self, workers: Workers, position_count: int) -> Workers:
        """Replace each worker that is lost, or that a full lane has taken, by one with the same blocks."""
        replacements: dict[int, int] = {}
        for worker in sorted({worker for pipeline in workers for worker in pipeline}):
            if self._idle_shares[worker] <= MIN_IDLE_SHARE:
                quarters = set(self._view.missing_quarters.ravel().tolist()) - {self._get_quarter(worker)}
                ring, load = self._view.coordinates[worker][1], position_count / len(workers)
                candidate = self._choose_worker(ring, worker, min(quarters, default=None), load, 0.0)
                if self._idle_shares[candidate] > self._idle_shares[worker]:
                    replacements[worker] = candidate
        return tuple(tuple(replacements.get(worker, worker) for worker in pipeline) for pipeline in workers)

    def _get_quarter(self, satellite: int) -> int:
        return int(self._view.missing_quarters[self._view.coordinates[satellite]])

    def _choose_worker(
        self, ring: int, previous: int, needed_quarter: int | None, load: float, pulls: FloatArray | float
    ) -> int:
        """pulls adds to each satellite's delay from previous."""
        candidates = self._view.members[:, ring].ravel()
        if needed_quarter is not None:
            candidates = candidates[self._view.missing_quarters[:, ring].ravel() != needed_quarter]
        slowdowns = (
            (load + self._backlogs[candidates]) / self._idle_shares[candidates] / max(load, SHORT_LOAD)
        )
        distances = np.minimum(
            (self._view.get_route_delays(previous) + pulls)[candidates] / REACH_S, 1 / MIN_IDLE_SHARE**2
        )
        worker = int(candidates[(slowdowns + distances).argmin()])
        self._backlogs[worker] += load
        return worker
