"""Predicted token times of one stream in a band: GroupModel, applied to the links of one time."""

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.group_model import GroupModel
from orbitmesh.placement.bands.planner import create_group_model, get_ring_links
from orbitmesh.placement.estimate import LaneEstimate
from orbitmesh.placement.paths import BoolArray, PathFinder, find_dead_links
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.placement.step_times import TYPICAL_CONTEXT_LENGTH, StepTimes
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import Scenario


class BandForecaster:
    """A lane's home is the index of its pair's link, which is the same in every ring."""

    def __init__(
        self,
        plan: Plan,
        scenario: Scenario,
        contact_plan: ContactPlan,
        costs: CostModel,
        model: GroupModel | None = None,
    ) -> None:
        self.model = model or create_group_model(plan, scenario, contact_plan, costs)
        self._contact_plan = contact_plan
        self._paths = PathFinder(contact_plan)
        self._links = get_ring_links(plan, contact_plan)
        self._is_link_dead = find_dead_links(scenario, contact_plan)
        self._mirror_count = scenario.service.mirror_count
        self._board_time_s = StepTimes(costs).pass_s
        self._ring_count = len(plan[0].stages)

    def get_typical_token_time(self, group_size: int, context_length: int) -> float:
        """Return the token time on a median link."""
        token_time_s = self.model.get_typical_token_time(group_size, context_length)
        return token_time_s + self._ring_count * self.model.last_exchange_s

    def estimate_lane(self, band: LanePlan, time: float) -> LaneEstimate:
        """Describe a pair at the band's median home. The times are inf if the band has no home."""
        delays = self._get_ring_delays(band, self._get_link_delays(time))
        stage_times = [self._get_stage_times(band, delays[:, home]) for home in _list_homes(delays)]
        stage_times.sort(key=sum)
        median = stage_times[len(stage_times) // 2] if stage_times else [np.inf]
        return LaneEstimate(sum(median) + self.model.get_fixed_time(), max(median), self._board_time_s, 0)

    def sample_token_times(self, band: LanePlan, time: float, is_link_down: BoolArray) -> FloatArray:
        """Return the token time for each row of is_link_down [sample, link], at each home in turn."""
        link_delays = self._get_link_delays(time)
        homes = _list_homes(self._get_ring_delays(band, link_delays))
        if not homes.size:
            return np.full(len(is_link_down), np.inf)
        return np.array(
            [
                self.predict_token_time(band, int(home), np.where(is_down, np.inf, link_delays))
                for home, is_down in zip(np.resize(homes, len(is_link_down)), is_link_down, strict=True)
            ]
        )

    def predict_token_time(
        self,
        band: LanePlan,
        home: int,
        live_delays: FloatArray,
        group_size: int = 2,
        context_length: int = TYPICAL_CONTEXT_LENGTH,
    ) -> float:
        """Each pair slides to the nearest working link among its mirrors, or exchanges over a detour."""
        delays = self._get_ring_delays(band, live_delays)
        distances = np.abs(np.arange(delays.shape[1]) - home)
        is_usable = np.isfinite(delays) & (distances <= self._mirror_count)
        columns = np.where(is_usable.any(axis=1), np.where(is_usable, distances, np.inf).argmin(axis=1), home)
        stages_s = sum(
            self._get_stage_times(band, delays[np.arange(len(delays)), columns], group_size, context_length)
        )
        detours_s = self._get_hops_time(band, columns, live_delays) - 2 * self.model.ring_delay_s
        return stages_s + self.model.get_fixed_time() + detours_s

    def _get_stage_times(
        self,
        band: LanePlan,
        delays: FloatArray,
        group_size: int = 2,
        context_length: int = TYPICAL_CONTEXT_LENGTH,
    ) -> list[float]:
        return [
            len(band.get_attention_layers(stage))
            * self.model.get_layer_time(group_size, delay_s, context_length)
            + self.model.last_exchange_s
            for stage, delay_s in zip(band.stages, delays.tolist(), strict=True)
        ]

    def _get_hops_time(self, band: LanePlan, columns: IntArray, link_delays: FloatArray) -> float:
        """Return the delay around the rings. Each member gets the state from the nearest sender."""
        stages, firsts = band.stages, columns.tolist()
        pairs = [
            (stages[ring - 1].members[firsts[ring - 1] + (column > firsts[ring - 1])], stage.members[column])
            for ring, stage in enumerate(stages)
            for column in (firsts[ring], firsts[ring] + 1)
        ]
        delays = self._paths.get_path_delays(link_delays[None], np.array(pairs))
        return float(delays.reshape(-1, 2).max(axis=1).sum())

    def _get_link_delays(self, time: float) -> FloatArray:
        return np.where(self._is_link_dead, np.inf, self._contact_plan.get_link_delays(time))

    def _get_ring_delays(self, band: LanePlan, link_delays: FloatArray) -> FloatArray:
        delays: FloatArray = np.append(link_delays, np.inf)[self._links[band.lane]]
        return delays


def _list_homes(ring_delays: FloatArray) -> IntArray:
    return np.flatnonzero(np.isfinite(ring_delays).all(axis=0))
