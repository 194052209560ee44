"""The predictions for a whole plan at emulation.start_time_s, in either layout."""

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.forecast import BandForecaster
from orbitmesh.placement.estimate import LaneEstimate
from orbitmesh.placement.failure_forecast import forecast_failures
from orbitmesh.placement.lanes.forecast import LaneForecaster
from orbitmesh.placement.memory import MemoryLedger
from orbitmesh.placement.planner import create_plan_with_choice
from orbitmesh.placement.step_times import TYPICAL_CONTEXT_LENGTH
from orbitmesh.scenario.costs import CostModel, ModelShape
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario

_DRAIN_SLOWDOWN = 1.05
"""A fixed lane counts as draining while its forecast exceeds the median lane's by this factor."""


class PlanForecast:
    """Plans the scenario and predicts its token times. Raises UsageError if the model does not fit."""

    def __init__(self, placement: str, scenario: Scenario, shape: ModelShape, activations: IntArray) -> None:
        self.placement, self.scenario, self.activations = placement, scenario, activations
        self.costs = costs = CostModel(scenario, shape)
        self.contact_plan = contact_plan = ContactPlan(scenario)
        self.nodes = NodeDirectory(scenario)
        plan, self.layout_choice = create_plan_with_choice(
            placement, scenario, contact_plan, costs, activations
        )
        self.plan = plan
        self.has_bands = plan[0].decode_mode == "band"
        self.layout = "bands" if self.has_bands else "lanes"
        self.forecaster = (
            BandForecaster(plan, scenario, contact_plan, costs)
            if self.has_bands
            else LaneForecaster(contact_plan, costs, activations, scenario.service.overlap)
        )
        self.used_bytes = MemoryLedger(costs, len(self.nodes.satellites), plan).used_bytes
        """The weights on each satellite, and 0 for a dead one."""
        self.used_bytes[list(self.nodes.dead_satellites)] = 0
        self.used_satellite_count = int(np.count_nonzero(self.used_bytes))
        self.estimates = self.estimate_lanes(scenario.emulation.start_time_s)
        self.median_token_time_s = float(np.median([estimate.token_time_s for estimate in self.estimates]))
        draining_lanes = self.find_draining_lanes(self.estimates)
        self._open_lanes = tuple(lane for lane in plan if lane.lane not in draining_lanes) or plan
        self.with_failures = forecast_failures(self._open_lanes, scenario, contact_plan, self.forecaster)

    def estimate_lanes(self, time: float) -> list[LaneEstimate]:
        return [self.forecaster.estimate_lane(lane, time) for lane in self.plan]

    def find_draining_lanes(self, estimates: list[LaneEstimate]) -> set[int]:
        """A band's lanes slide away from the poles, so it drains only when it has no pair left."""
        times = np.array([estimate.token_time_s for estimate in estimates])
        is_slow = np.isinf(times) if self.has_bands else times > np.median(times) * _DRAIN_SLOWDOWN
        return set(np.flatnonzero(is_slow).tolist()) if len(times) > 1 else set()

    def estimate_longest_token_time(self) -> float | None:
        """Return the p99 token time of one stream at service.context_limit, or None if no lane works."""
        if self.with_failures.p99_token_time_s is None:
            return None
        typical_s, longest_s = map(
            self._estimate_token_time, (TYPICAL_CONTEXT_LENGTH, self.scenario.service.context_limit)
        )
        return self.with_failures.p99_token_time_s + longest_s - typical_s

    def _estimate_token_time(self, context_length: int) -> float:
        if isinstance(self.forecaster, BandForecaster):
            return self.forecaster.get_typical_token_time(2, context_length)
        lane = min(self._open_lanes, key=lambda lane: self.estimates[lane.lane].token_time_s)
        start_s = self.scenario.emulation.start_time_s
        return self.forecaster.estimate_lane(lane, start_s, context_length).token_time_s
