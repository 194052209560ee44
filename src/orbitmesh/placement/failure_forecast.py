"""The percentiles of one stream's token time over seeded draws of link failures."""

from dataclasses import dataclass
from math import ceil
from typing import Protocol

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.paths import BoolArray, find_dead_links
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.scenario.settings import Scenario

_SAMPLE_COUNT = 2048


class Forecaster(Protocol):
    def sample_token_times(self, lane: LanePlan, time: float, is_link_down: BoolArray, /) -> FloatArray: ...


@dataclass(frozen=True)
class FailureForecast:
    failure_probability: float
    cut_share: float
    """The share of draws that cut a satellite of the lane off. The percentiles cover the other draws."""
    p50_token_time_s: float | None
    p99_token_time_s: float | None


def forecast_failures(
    lanes: Plan, scenario: Scenario, contact_plan: ContactPlan, forecaster: Forecaster
) -> FailureForecast:
    """Sample the lanes at emulation.start_time_s."""
    random, probability = np.random.default_rng(0), scenario.links.failure_probability
    is_link_dead, start_s = find_dead_links(scenario, contact_plan), scenario.emulation.start_time_s
    shape = (ceil(_SAMPLE_COUNT / len(lanes)), len(is_link_dead))
    times = np.concatenate(
        [
            forecaster.sample_token_times(lane, start_s, is_link_dead | (random.random(shape) < probability))
            for lane in lanes
        ]
    )
    finite_times = times[np.isfinite(times)]
    p50_s, p99_s = np.quantile(finite_times, (0.5, 0.99)).tolist() if finite_times.size else (None, None)
    return FailureForecast(probability, 1 - finite_times.size / times.size, p50_s, p99_s)
