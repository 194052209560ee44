"""Choice of stage count, band width, decode mode and prefill chunk size from the cost model."""

import math
from dataclasses import dataclass

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.design_load import STREAMS_PER_SATELLITE
from orbitmesh.placement.lanes.forecast import get_hop_delays
from orbitmesh.placement.lanes.grid import ShellGrid
from orbitmesh.placement.lanes.template import LaneTemplate
from orbitmesh.placement.lanes.tiling import Tiling
from orbitmesh.placement.lanes.timing import LaneTiming
from orbitmesh.placement.paths import PathFinder
from orbitmesh.placement.step_times import (
    LONG_CONTEXT_LENGTH,
    TYPICAL_CONTEXT_LENGTH,
    StepTimes,
    get_chunk_compute_time,
)
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import Scenario

_TIME_COUNT = 48
_SAMPLED_LANE_COUNT = 4
_DRAWS_PER_LANE = 4
_DRAINED_SHARES = (0.0, 0.25, 1 / 3)
_TAIL_QUANTILES = (0.98, 0.985, 0.99, 0.995)
"""Their mean estimates p99 with less sampling noise than the single quantile."""
_MAX_VISIT_COUNT = 1200
"""Bounds the search for a satellite that failures have cut off, which would visit the whole shell."""
_MIN_IDLE_SHARE = 0.1
_CHUNK_SIZES = (1, 2, 4, 8, 16, 32)
_CHUNK_TOLERANCE = 1.1
_SCORE_TOLERANCE = 1.03
"""Scores within this factor of the best are within the model's error, and the most regular lane wins."""


@dataclass(frozen=True)
class LaneShape:
    template: LaneTemplate
    band_width: int
    is_regular: bool
    """Whether all lanes are the same rectangle. Otherwise the sampled lanes may miss the worst one."""
    prefill_chunk_size: int
    median_token_time_s: float
    tail_token_time_s: float
    prefill_ratio: float
    """The prefill time of a long prompt divided by its on-time allowance."""

    @property
    def score(self) -> float:
        return self.tail_token_time_s * max(self.prefill_ratio, 1.0)


def choose_shape(shapes: list[LaneShape]) -> LaneShape:
    limit = min(shape.score for shape in shapes) * _SCORE_TOLERANCE
    return min(
        (shape for shape in shapes if shape.score <= limit),
        key=lambda shape: (not shape.is_regular, shape.template.pair_count, shape.score),
    )


def choose_chunk_size(costs: CostModel, board_count: int) -> int:
    """Return the smallest chunk size that prefills a typical prompt nearly as fast as any."""
    durations = {
        size: _get_prefill_time(costs, TYPICAL_CONTEXT_LENGTH, size, board_count)
        for size in _CHUNK_SIZES
        if size <= costs.frame_row_count
    }
    return min(size for size in durations if durations[size] <= min(durations.values()) * _CHUNK_TOLERANCE)


def _get_prefill_time(costs: CostModel, token_count: int, chunk_size: int, board_count: int) -> float:
    """Return the time to pipeline a prompt through board_count idle boards.

    It omits the pace of slow links, because a longer lane sends more hidden states over them.
    """
    return get_chunk_compute_time(costs, chunk_size) * (
        1 + max(token_count / chunk_size - 1, 0) / board_count
    )


class ShapeEvaluator:
    """Estimates token times at the design load, over orbit times and synthetic link failures."""

    def __init__(
        self,
        scenario: Scenario,
        contact_plan: ContactPlan,
        costs: CostModel,
        grid: ShellGrid,
        probabilities: FloatArray,
    ) -> None:
        self._service = scenario.service
        self._costs = costs
        self._grid = grid
        self._probabilities = probabilities
        self._times = StepTimes(costs)
        self._paths = PathFinder(contact_plan, _MAX_VISIT_COUNT)
        # Link delays repeat every half orbit.
        times = np.arange(_TIME_COUNT) * contact_plan.period_s / 2 / _TIME_COUNT
        scheduled = np.array([get_hop_delays(contact_plan, costs, float(time)) for time in times])
        draws = np.random.default_rng(0).random((_DRAWS_PER_LANE, *scheduled.shape))
        with_failures = np.where(draws < scenario.links.failure_probability, np.inf, scheduled)
        self._link_delays = np.concatenate([scheduled, *with_failures])

    def evaluate_shapes(self, template: LaneTemplate) -> list[LaneShape]:
        """Evaluate template at each plausible band width."""
        length, column_count = template.pair_count, self._grid.column_count
        narrowest = 1 if length <= 3 else min(2, column_count)
        widest = min(max(math.isqrt(length), 2), column_count, 4)
        timing = LaneTiming(
            template.plan, self._probabilities, self._costs.shape.top_k, self._service.overlap
        )
        return [self._evaluate_shape(template, timing, width) for width in range(narrowest, widest + 1)]

    def _evaluate_shape(self, template: LaneTemplate, timing: LaneTiming, band_width: int) -> LaneShape:
        tiling = Tiling(self._grid, template.pair_count, band_width)
        lanes = np.unique(np.linspace(0, tiling.lane_count - 1, _SAMPLED_LANE_COUNT).astype(int))
        results = [
            timing.get_pass_times(self._times, self._paths, self._link_delays, tiling.get_chain(lane).ravel())
            for lane in lanes.tolist()
        ]
        # samples is [quantity, draw, lane and time]. Draw 0 has no failures: it is the stations' forecast.
        samples = np.concatenate([np.reshape(result[:3], (3, -1, _TIME_COUNT)) for result in results], axis=2)
        tail_s, median_s, stream_count = min(
            self._estimate_load(samples, tiling.lane_count, int(tiling.lane_count * share))
            for share in _DRAINED_SHARES
        )
        board_count = len(template.plan.stage_indexes)
        idle_share = max(1 - stream_count * self._times.pass_s / median_s / board_count, _MIN_IDLE_SHARE)
        chunk_size = self._service.prefill_chunk_size or choose_chunk_size(self._costs, board_count)
        token_count = min(self._service.context_limit, LONG_CONTEXT_LENGTH) // 2
        prefill_s = _get_prefill_time(self._costs, token_count, chunk_size, board_count) / idle_share
        allowance_s = self._service.get_allowance(token_count)
        return LaneShape(
            template, band_width, tiling.is_regular, chunk_size, median_s, tail_s, prefill_s / allowance_s
        )

    def _estimate_load(
        self, samples: FloatArray, lane_count: int, drained_count: int
    ) -> tuple[float, float, float]:
        """Return the tail and median token times and the streams per lane, with the worst lanes drained."""
        active_count = lane_count - drained_count
        stream_count = STREAMS_PER_SATELLITE * self._grid.satellite_count / active_count
        ranking = np.argsort(samples[0, 0], kind="stable")
        active = samples[:, 1:, ranking[: len(ranking) * active_count // lane_count]].reshape(3, -1)
        # A lane with an unreachable member depends on failover, which the shape does not change.
        token_s, bottleneck_s, longest_stage_s = active[:, np.isfinite(active[0])]
        if not token_s.size:
            return math.inf, math.inf, stream_count
        saturated_s = math.ceil(stream_count) * bottleneck_s
        loaded_s = np.maximum(token_s, saturated_s)
        # A slow token also waits for one pass ahead of it, in proportion to the bottleneck's utilization.
        tail_s = np.quantile(loaded_s + longest_stage_s * saturated_s / loaded_s / 2, _TAIL_QUANTILES).mean()
        return float(tail_s), float(np.median(loaded_s)), stream_count
