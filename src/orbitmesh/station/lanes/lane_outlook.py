"""Each lane's predicted speed over the next minutes of the contact plan."""

import numpy as np
from numpy.typing import NDArray

from orbitmesh.placement.estimate import LaneEstimate
from orbitmesh.placement.lanes.forecast import LaneForecaster
from orbitmesh.placement.plan import LanePlan
from orbitmesh.placement.step_times import get_chunk_time
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.network import Network

SAMPLE_INTERVAL_S = 30.0
SAMPLE_COUNT = 7
NEAR_SAMPLE_COUNT = 3
"""The samples that decide whether a stream must leave its lane. A stream enters only if all are good."""
REFRESH_LANE_COUNT = 4
MAX_ROUTE_DELAY_S = 1.0
MAX_TOKEN_TIME_S = 100.0
"""Replaces the infinite times of a lane that the scheduled links do not connect."""


class LaneOutlook:
    """Arrays are indexed by lane. A few lanes are refreshed per call, so no call delays a token."""

    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, plans: dict[int, LanePlan]
    ) -> None:
        self._environment = environment
        self._context = context
        self._network = network
        self._plans = plans
        self._forecaster = LaneForecaster(
            context.contact_plan, context.costs, has_overlap=context.scenario.service.overlap
        )
        self._estimates: list[dict[tuple[int, int], LaneEstimate]] = [{} for _ in plans]
        self._next_lane = 0
        lane_count = len(plans)
        self.token_time = np.zeros((lane_count, SAMPLE_COUNT))
        self.bottleneck = np.zeros((lane_count, SAMPLE_COUNT))
        self.prefill_board_time = np.zeros(lane_count)
        """Per position."""
        self.prefill_chunk_size = np.zeros(lane_count)
        self.decode_board_time = np.zeros(lane_count)
        """Includes the redundant work during exchanges."""
        self._coordinates = np.zeros((lane_count, 2))
        self.stage_time = np.zeros(lane_count)
        """How long a pass can delay the next one in a stage."""
        self.board_count = np.zeros(lane_count)
        self.row_capacity = np.zeros(lane_count)
        self.row_copy_time = np.zeros(lane_count)
        self.route_delay = np.zeros(lane_count)
        self.refresh_lanes(lane_count)

    def get_model_mask(self, model: str) -> NDArray[np.bool_]:
        return np.array([self._plans[lane].model == model for lane in range(len(self._plans))])

    def refresh_lanes(self, lane_count: int = REFRESH_LANE_COUNT) -> None:
        for _ in range(min(lane_count, len(self._plans))):
            self._refresh_lane(self._plans[self._next_lane])
            self._next_lane = (self._next_lane + 1) % len(self._plans)

    def count_samples(self, duration_s: float) -> int:
        """Return the number of leading samples that cover the next duration_s."""
        return round((self._environment.now % SAMPLE_INTERVAL_S + duration_s) / SAMPLE_INTERVAL_S) + 1

    def get_prefill_board_times(self, position: int) -> NDArray[np.float64]:
        """Return each lane's board time for the prompt position, which reads all earlier KV rows."""
        sizes, indexes = np.unique(self.prefill_chunk_size, return_inverse=True)
        times = [get_chunk_time(self._context.costs, int(size), position) / size for size in sizes]
        return np.array(times)[indexes]

    def get_hop_counts(self, lane: int) -> NDArray[np.float64]:
        """Return the grid distance from lane to every lane."""
        planes, slots = np.abs(self._coordinates - self._coordinates[lane]).T
        slot_count = self._context.scenario.constellation.satellites_per_plane
        hop_counts: NDArray[np.float64] = planes + np.minimum(slots, slot_count - slots)
        return hop_counts

    def _refresh_lane(self, plan: LanePlan) -> None:
        lane, costs, scenario = plan.lane, self._context.costs, self._context.scenario
        first_sample = int(self._environment.now // SAMPLE_INTERVAL_S)
        if not scenario.service.replacement:
            first_sample = int(scenario.emulation.start_time_s // SAMPLE_INTERVAL_S)
        previous_estimates = self._estimates[lane]
        self._estimates[lane] = {
            (plan.epoch, sample): previous_estimates.get((plan.epoch, sample))
            or self._forecaster.estimate_lane(plan, sample * SAMPLE_INTERVAL_S)
            for sample in range(first_sample, first_sample + SAMPLE_COUNT)
        }
        estimates = list(self._estimates[lane].values())
        self.token_time[lane] = [min(estimate.token_time_s, MAX_TOKEN_TIME_S) for estimate in estimates]
        self.bottleneck[lane] = [min(estimate.bottleneck_s, MAX_TOKEN_TIME_S) for estimate in estimates]
        self.prefill_chunk_size[lane] = chunk_size = plan.prefill_chunk_size
        self.prefill_board_time[lane] = get_chunk_time(costs, chunk_size) / chunk_size
        self.stage_time[lane] = estimates[0].bottleneck_s
        self.decode_board_time[lane] = (
            estimates[0].board_time_s + scenario.service.overlap * plan.overlap_time_s
        )
        self._coordinates[lane] = self._context.nodes.coordinates[plan.stages[0].members[0]]
        self.board_count[lane] = sum(
            len(stage.members) for stage in plan.stages if plan.get_attention_layers(stage)
        )
        row_bytes = costs.kv_row_bytes * max(len(plan.get_attention_layers(stage)) for stage in plan.stages)
        self.row_capacity[lane] = costs.kv_capacity_bytes // row_bytes
        self.row_copy_time[lane] = costs.get_transmission_time(costs.kv_row_bytes * len(plan.expert_hosts))
        route_delay = min(self._network.get_route_delay(member) for member in plan.stages[-1].members)
        self.route_delay[lane] = min(route_delay, MAX_ROUTE_DELAY_S)
