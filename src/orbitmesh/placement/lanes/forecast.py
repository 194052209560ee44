"""Predicted token times of lanes, from the contact plan alone."""

from functools import lru_cache

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.activations import get_probabilities
from orbitmesh.placement.estimate import LaneEstimate
from orbitmesh.placement.lanes.timing import LaneTiming
from orbitmesh.placement.paths import BoolArray, PathFinder
from orbitmesh.placement.plan import LanePlan
from orbitmesh.placement.step_times import TYPICAL_CONTEXT_LENGTH, StepTimes
from orbitmesh.scenario.costs import FRAME_HEADER_BYTES, CostModel

_CACHED_TIME_COUNT = 64
_CACHED_PLAN_COUNT = 2048


def get_hop_delays(contact_plan: ContactPlan, costs: CostModel, time: float) -> FloatArray:
    """Return [link], the time for one hidden state to cross each link; inf if it is not scheduled."""
    transmission_s = costs.get_transmission_time(FRAME_HEADER_BYTES + costs.state_bytes)
    return contact_plan.get_link_delays(time) + transmission_s


class LaneForecaster:
    """Routing is assumed uniform without activations. has_overlap is the scenario's service.overlap."""

    def __init__(
        self,
        contact_plan: ContactPlan,
        costs: CostModel,
        activations: IntArray | None = None,
        has_overlap: bool = True,
    ) -> None:
        probabilities = get_probabilities(costs.shape, activations)
        self._costs = costs
        self._paths = PathFinder(contact_plan)
        self._get_link_delays = lru_cache(_CACHED_TIME_COUNT)(
            lambda time: get_hop_delays(contact_plan, costs, time)[None]
        )
        self._get_timing = lru_cache(_CACHED_PLAN_COUNT)(
            lambda plan: LaneTiming(plan, probabilities, costs.shape.top_k, has_overlap)
        )

    def sample_token_times(self, lane_plan: LanePlan, time: float, is_link_down: BoolArray) -> FloatArray:
        """Return the token time for each row of is_link_down [sample, link]; inf if that cuts the lane."""
        link_delays = np.where(is_link_down, np.inf, self._get_link_delays(time))
        return (
            self._get_timing(lane_plan)
            .get_pass_times(StepTimes(self._costs), self._paths, link_delays)
            .token_time_s
        )

    def estimate_lane(
        self, lane_plan: LanePlan, time: float, context_length: int = TYPICAL_CONTEXT_LENGTH
    ) -> LaneEstimate:
        times = StepTimes(self._costs, context_length)
        result = self._get_timing(lane_plan).get_pass_times(times, self._paths, self._get_link_delays(time))
        return LaneEstimate(
            token_time_s=float(result.token_time_s[0]),
            bottleneck_s=float(result.bottleneck_s[0]),
            board_time_s=times.pass_s,
            solo_stage_count=int(result.solo_stage_count[0]),
        )
