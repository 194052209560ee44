"""Placements of many identical lanes: `mesh`, and the `pipeline` baseline."""

import math

import msgspec
import numpy as np

from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.activations import get_probabilities
from orbitmesh.placement.lanes.backups import BackupFinder
from orbitmesh.placement.lanes.experts import add_replicas
from orbitmesh.placement.lanes.grid import ShellGrid
from orbitmesh.placement.lanes.lane_shape import LaneShape, ShapeEvaluator, choose_shape
from orbitmesh.placement.lanes.partition import find_partitions, get_stage_times
from orbitmesh.placement.lanes.template import LaneTemplate, create_template
from orbitmesh.placement.lanes.tiling import Tiling
from orbitmesh.placement.memory import create_capacity_error
from orbitmesh.placement.plan import DecodeMode, LanePlan, Plan
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import Scenario

_STAGE_COUNTS = frozenset({2, 3, 4, 6, 8, 10, 12, 16, 24, 32})
"""The candidates, beside the lowest count that fits. journal/lane-shape.md says why none is higher."""
_EXTRA_CANDIDATE_COUNT = 2
"""How many longer lanes are evaluated after the best one so far."""


class LanePlanner:
    def __init__(
        self, scenario: Scenario, contact_plan: ContactPlan, costs: CostModel, activations: IntArray
    ) -> None:
        self._scenario = scenario
        self._costs = costs
        self._grid = ShellGrid(scenario, contact_plan)
        self._probabilities = get_probabilities(costs.shape, activations)
        self._evaluator = ShapeEvaluator(scenario, contact_plan, costs, self._grid, self._probabilities)

    def evaluate_mesh_shapes(self) -> list[LaneShape]:
        modes: list[DecodeMode] = ["alternate"]
        if self._scenario.service.decode_mode:
            modes = [self._scenario.service.decode_mode]
        elif self._grid.member_count == 2 and self._costs.shape.head_group_count > 1:
            modes.append("sharded")
        return self._evaluate_shapes({mode: self._get_stage_times(mode) for mode in modes})

    def evaluate_pipeline_shapes(self) -> list[LaneShape]:
        """Evaluate unsharded lanes. They divide a layer only if no satellite can hold a whole one."""
        costs = self._costs
        stage_times = self._get_stage_times("alternate")
        layer_bytes = (
            costs.attention_bytes + costs.router_bytes + costs.shape.expert_count * costs.expert_bytes
        )
        if layer_bytes <= costs.weight_capacity_bytes:
            stage_times[2::2] = np.inf
        return self._evaluate_shapes({"alternate": stage_times})

    def create_lanes(self, shapes: list[LaneShape]) -> Plan:
        """Tile the shell with the best of shapes."""
        shape = choose_shape(shapes)
        if math.isinf(shape.tail_token_time_s):
            constellation = self._scenario.constellation
            raise UsageError(
                f"the links of constellation.plane_count = {constellation.plane_count} and "
                f"satellites_per_plane = {constellation.satellites_per_plane} never connect a lane; "
                "add satellites, raise altitude_km or lower links.failure_probability"
            )
        plan = msgspec.structs.replace(shape.template.plan, prefill_chunk_size=shape.prefill_chunk_size)
        template = LaneTemplate(plan, shape.template.pair_count)
        loads = self._probabilities.diagonal(axis1=1, axis2=2)
        tiling = Tiling(self._grid, template.pair_count, shape.band_width)
        chains = [tiling.get_chain(lane).ravel().tolist() for lane in range(tiling.lane_count)]
        lanes = [template.create_lane(lane, chain) for lane, chain in enumerate(chains)]
        self._add_spare_replicas(lanes, set(range(self._grid.satellite_count)).difference(*chains), loads)
        if not self._scenario.service.frequency_placement:
            random = np.random.default_rng(0)
            lanes = [_shuffle_experts(lane, random) for lane in lanes]
        finder = BackupFinder(tuple(lanes), self._grid)
        return tuple(msgspec.structs.replace(lane, backup_hosts=finder.find_backups(lane)) for lane in lanes)

    def _get_stage_times(self, mode: DecodeMode) -> FloatArray:
        return get_stage_times(self._scenario, self._costs, self._grid, mode)

    def _evaluate_shapes(self, stage_times: dict[DecodeMode, FloatArray]) -> list[LaneShape]:
        shapes: list[LaneShape] = []
        required_counts = []
        for mode, times in stage_times.items():
            scores: list[float] = []
            for boundaries in self._select_partitions(find_partitions(times)):
                template = create_template(boundaries, mode, self._grid, self._costs, self._probabilities)
                required_counts.append(template.pair_count)
                if template.pair_count > self._grid.pair_count:
                    break
                candidates = self._evaluator.evaluate_shapes(template)
                shapes += candidates
                scores.append(min(shape.score for shape in candidates))
                if min(scores) not in scores[-_EXTRA_CANDIDATE_COUNT:]:
                    break
        if not shapes:
            raise create_capacity_error(
                self._scenario,
                f"one lane needs {min(required_counts)} pairs and the shell has {self._grid.pair_count}",
            )
        return shapes

    def _select_partitions(self, partitions: dict[int, list[int]]) -> list[list[int]]:
        """Return the boundaries to evaluate, shortest lane first. The smallest ring has two pairs."""
        lowest_count = max(min(partitions), min(2, self._grid.pair_count))
        stage_count = self._scenario.service.stage_count
        if stage_count is None:
            return [partitions[count] for count in partitions if count in _STAGE_COUNTS | {lowest_count}]
        if not lowest_count <= stage_count <= max(partitions):
            raise UsageError(
                f"service.stage_count = {stage_count} does not fit the model and the memory; "
                f"use a value from {lowest_count} to {max(partitions)}"
            )
        return [partitions[stage_count]]

    def _add_spare_replicas(self, lanes: list[LanePlan], unused: set[int], loads: FloatArray) -> None:
        """Copy experts that have one host to unused satellites next to their stage, highest load first.

        Every second unused satellite stays empty, so that it can replace a failed member. A single lane has
        no backup hosts, so it uses unused satellites at any distance until every expert has two hosts.
        """
        capacity = int(self._costs.weight_capacity_bytes // self._costs.expert_bytes)
        reach_s = max(self._grid.in_plane_delay_s, self._grid.cross_plane_delay_s)
        spares = np.array(sorted(unused)[1::2], dtype=np.int64)
        if len(lanes) == 1:
            reach_s, spares = math.inf, np.array(sorted(unused), dtype=np.int64)
        for index, lane in enumerate(lanes):
            expert_hosts = list(lane.expert_hosts)
            for layer, stage_index in enumerate(lane.layer_stage_indexes):
                if not spares.size or min(map(len, expert_hosts[layer])) > 1:
                    continue
                distances = self._grid.get_distances(spares[:, None], lane.stages[stage_index].members).min(
                    axis=1
                )
                if distances.min() <= reach_s:
                    hosts = [list(replicas) for replicas in expert_hosts[layer]]
                    add_replicas(hosts, loads[layer], {int(spares[distances.argmin()]): capacity})
                    expert_hosts[layer] = tuple(map(tuple, hosts))
                    spares = np.delete(spares, distances.argmin())
            lanes[index] = msgspec.structs.replace(lane, expert_hosts=tuple(expert_hosts))


def _shuffle_experts(lane: LanePlan, random: np.random.Generator) -> LanePlan:
    """Return lane with the host sets of each layer given to its experts at random."""
    expert_hosts = tuple(
        tuple(layer[index] for index in random.permutation(len(layer))) for layer in lane.expert_hosts
    )
    return msgspec.structs.replace(lane, expert_hosts=expert_hosts)
