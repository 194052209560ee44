"""The baselines with one lane, whose gateways send every expert's work to another satellite."""

from itertools import compress, pairwise

import numpy as np

from orbitmesh.model import steps
from orbitmesh.model.steps import get_attention_step, get_expert_layers, get_step_count
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.activations import get_probabilities
from orbitmesh.placement.lanes.grid import ShellGrid
from orbitmesh.placement.lanes.lane_shape import choose_chunk_size
from orbitmesh.placement.lanes.tiling import get_pairs
from orbitmesh.placement.memory import (
    MemoryLedger,
    create_capacity_error,
    get_kv_layer_limit,
    get_stage_block_ids,
)
from orbitmesh.placement.plan import FIRST_EPOCH, LanePlan, Plan, Stage
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import Scenario


class SingleLanePlanner:
    """Builds one plan. A stage is one layer's gateway and its standby, or the head, or the embedding."""

    def __init__(self, scenario: Scenario, contact_plan: ContactPlan, costs: CostModel) -> None:
        self._scenario = scenario
        self._costs = costs
        self._grid = ShellGrid(scenario, contact_plan)
        self._ledger = MemoryLedger(costs, self._grid.satellite_count)
        self._pairs = get_pairs(self._grid, 1)
        self._boundaries = self._get_boundaries()

    def create_spacemoe_plan(self, activations: IntArray) -> Plan:
        """Cut the shell along the flight direction into one subnet per gateway, in a loop around the Earth.

        Experts in order of falling frequency take the subnet's satellites in order of rising delay.
        """
        grid, shape = self._grid, self._costs.shape
        ranges = list(pairwise(self._boundaries))
        is_gateway = [bool(get_expert_layers(*step_range)) for step_range in ranges]
        slot_subnets = grid.slots * sum(is_gateway) // grid.slot_count
        central_satellite = np.sort(self._pairs[:, 0])[grid.column_count // 2 * grid.slot_count]
        subnets = np.maximum(np.cumsum(is_gateway) - 1, 0)
        central_slots = ((subnets + 0.5) * grid.slot_count / sum(is_gateway)).astype(int)
        distances = grid.get_distances(central_satellite + central_slots[:, None], self._pairs[:, 0])
        pair_indexes = [0] * len(ranges)
        for index in sorted(range(len(ranges)), key=lambda index: not is_gateway[index]):
            pair_indexes[index] = int(distances[index].argmin())
            distances[:, pair_indexes[index]] = np.inf
        stages = self._create_stages(pair_indexes)
        satellites = np.arange(grid.satellite_count)
        ranks = []
        for stage in stages:
            delays = grid.get_distances(stage.members[0], satellites)
            is_outside = slot_subnets != slot_subnets[stage.members[0]]
            ranks += [delays + is_outside * delays.max()] * len(
                get_expert_layers(stage.first_step, stage.end_step)
            )
        loads = get_probabilities(shape, activations).diagonal(axis1=1, axis2=2)
        # The paper has neither standbys nor a head stage, so their satellites stay free for experts.
        ignored_bytes = self._ledger.used_bytes.copy()
        ignored_bytes[[stage.members[0] for stage in compress(stages, is_gateway)]] = 0
        return self._create_plan(
            stages, np.array(ranks), np.argsort(-loads, axis=1, kind="stable"), ignored_bytes
        )

    def create_random_plan(self) -> Plan:
        random, shape = np.random.default_rng(0), self._costs.shape
        stages = self._create_stages(
            random.permutation(len(self._pairs))[: len(self._boundaries) - 1].tolist()
        )
        ranks = random.random((shape.layer_count, self._grid.satellite_count))
        return self._create_plan(
            stages, ranks, np.tile(np.arange(shape.expert_count), (shape.layer_count, 1))
        )

    def _get_boundaries(self) -> list[int]:
        """Give each layer a stage, or several layers if the shell has too few pairs, and the head its own."""
        costs, layer_count = self._costs, self._costs.shape.layer_count
        for has_embedding_stage in (False, True):
            gateway_count = min(layer_count, self._grid.pair_count - 1 - has_embedding_stage)
            if gateway_count < 1:
                break
            layers = [index * layer_count // gateway_count for index in range(gateway_count + 1)]
            boundaries = [
                0,
                *map(get_attention_step, layers[not has_embedding_stage :]),
                get_step_count(layer_count),
            ]
            if max(np.diff(layers)) <= get_kv_layer_limit(self._scenario, costs) and all(
                self._ledger.can_hold(0, get_stage_block_ids(*step_range, layer_count))
                for step_range in pairwise(boundaries)
            ):
                return boundaries
        raise create_capacity_error(
            self._scenario,
            f"{self._grid.pair_count} pairs cannot hold the gateways of {layer_count} layers and the head",
        )

    def _create_stages(self, pair_indexes: list[int]) -> tuple[Stage, ...]:
        stages = tuple(
            Stage(first_step, end_step, tuple(self._pairs[index].tolist()))
            for (first_step, end_step), index in zip(pairwise(self._boundaries), pair_indexes, strict=True)
        )
        for stage in stages:
            block_ids = get_stage_block_ids(stage.first_step, stage.end_step, self._costs.shape.layer_count)
            for member in stage.members:
                self._ledger.add_blocks(member, block_ids)
        return stages

    def _create_plan(
        self,
        stages: tuple[Stage, ...],
        ranks: FloatArray,
        expert_orders: IntArray,
        ignored_bytes: FloatArray | float = 0.0,
    ) -> Plan:
        """Give each expert one host, then a second in another plane where memory allows.

        ranks [layer, satellite] orders the hosts, and expert_orders [layer, index] the experts. The
        emptiest satellites come first, so experts share a satellite only when the shell is too small.
        ignored_bytes [satellite] do not count for that order.
        """
        grid, shape = self._grid, self._costs.shape
        planes = grid.failure_domains
        hosts: list[list[list[int]]] = [
            [[] for _ in range(shape.expert_count)] for _ in range(shape.layer_count)
        ]
        for _ in range(grid.member_count):
            for layer, expert_order in enumerate(expert_orders.tolist()):
                for expert in expert_order:
                    replicas, block_id = hosts[layer][expert], steps.get_expert_block_id(layer, expert)
                    is_full = (
                        self._ledger.used_bytes + self._costs.expert_bytes > self._costs.weight_capacity_bytes
                    )
                    is_excluded = is_full | np.isin(planes, planes[replicas])
                    used_bytes = np.where(is_excluded, np.inf, self._ledger.used_bytes - ignored_bytes)
                    host = int(np.where(used_bytes == used_bytes.min(), ranks[layer], np.inf).argmin())
                    if not is_excluded[host]:
                        self._ledger.add_blocks(host, {block_id})
                        replicas.append(host)
                    elif not replicas:
                        raise create_capacity_error(self._scenario, f"no satellite has room for {block_id}")
        lane = LanePlan(
            lane=0,
            epoch=FIRST_EPOCH,
            stages=stages,
            expert_hosts=tuple(tuple(map(tuple, layer)) for layer in hosts),
            backup_hosts=(((),) * shape.expert_count,) * shape.layer_count,
            decode_mode="primary",
            prefill_chunk_size=self._scenario.service.prefill_chunk_size
            or choose_chunk_size(self._costs, len(stages) * grid.member_count),
            exchange_delay_s=grid.exchange_delay_s,
        )
        return (lane,)
