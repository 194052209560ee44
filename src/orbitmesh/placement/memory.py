"""Accounting of weight and KV memory."""

from collections import defaultdict
from collections.abc import Iterable, Set

import numpy as np

from orbitmesh.errors import UsageError
from orbitmesh.model import steps
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import Scenario


class MemoryLedger:
    """The blocks on each satellite. A block that several lanes assign to one satellite counts once."""

    def __init__(self, costs: CostModel, satellite_count: int, lanes: Iterable[LanePlan] = ()) -> None:
        self.used_bytes = np.zeros(satellite_count)
        self._costs = costs
        self._blocks: list[Set[str]] = [frozenset()] * satellite_count
        self._lane_blocks: defaultdict[int, dict[int, set[str]]] = defaultdict(dict)
        """By satellite and lane."""
        for lane in lanes:
            self.add_lane(lane)

    def add_lane(self, lane: LanePlan) -> None:
        for satellite, block_ids in lane.satellite_blocks.items():
            self._lane_blocks[satellite][lane.lane] = block_ids
            self.add_blocks(satellite, block_ids)

    def remove_lane(self, lane: LanePlan) -> None:
        """Leave only the blocks of the other lanes on the lane's satellites."""
        for satellite in lane.satellite_blocks:
            del self._lane_blocks[satellite][lane.lane]
            self._blocks[satellite] = frozenset().union(*self._lane_blocks[satellite].values())
            self.used_bytes[satellite] = get_total_bytes(self._blocks[satellite], self._costs)

    def copy_blocks(self) -> "MemoryLedger":
        """Return a ledger with the same blocks and no lanes, for tentative reservations."""
        ledger = MemoryLedger(self._costs, 0)
        ledger.used_bytes, ledger._blocks = self.used_bytes.copy(), self._blocks.copy()
        return ledger

    def add_blocks(self, satellite: int, block_ids: set[str]) -> None:
        self.used_bytes[satellite] += get_total_bytes(block_ids - self._blocks[satellite], self._costs)
        self._blocks[satellite] = block_ids | self._blocks[satellite]  # A copy may share the previous set.

    def can_hold(self, satellite: int, block_ids: set[str]) -> bool:
        added_bytes = get_total_bytes(block_ids - self._blocks[satellite], self._costs)
        return bool(self.used_bytes[satellite] + added_bytes <= self._costs.weight_capacity_bytes)


def get_total_bytes(block_ids: Iterable[str], costs: CostModel) -> float:
    return sum(costs.get_block_bytes(block_id) for block_id in block_ids)


def get_stage_block_ids(first_step: int, end_step: int, layer_count: int) -> set[str]:
    """Return the blocks that every member of a stage holds: all but the experts."""
    return {steps.get_step_block_id(step, layer_count) for step in range(first_step, end_step)}


def fits_during_move(plan: Plan, new_lane_plan: LanePlan, costs: CostModel) -> bool:
    """Return whether each satellite of new_lane_plan can hold its new blocks beside all those of plan."""
    return all(
        get_total_bytes(block_ids.union(*(lane.satellite_blocks.get(satellite, ()) for lane in plan)), costs)
        <= costs.weight_capacity_bytes
        for satellite, block_ids in new_lane_plan.satellite_blocks.items()
    )


def get_kv_layer_limit(scenario: Scenario, costs: CostModel) -> int:
    """Return how many layers of one stream at the context limit fit a satellite's KV memory."""
    return int(costs.kv_capacity_bytes // (costs.kv_row_bytes * scenario.service.context_limit))


def check_blocks_fit(scenario: Scenario, costs: CostModel) -> None:
    """Raise UsageError if one block, or one layer's KV rows, exceeds a satellite's memory."""
    sizes = {
        "the output head": costs.head_bytes,
        "the embedding": costs.embedding_bytes,
        "one attention block": costs.attention_bytes,
        "one router and one expert": costs.router_bytes + costs.expert_bytes,
    }
    name = max(sizes, key=sizes.__getitem__)
    if sizes[name] > costs.weight_capacity_bytes:
        raise UsageError(
            f"board.weight_memory_mb = {scenario.board.weight_memory_mb:g} cannot hold {name} "
            f"({sizes[name] / 1e6:.1f} MB); raise it to at least {np.ceil(sizes[name] / 1e6):.0f}"
        )
    if get_kv_layer_limit(scenario, costs) == 0:
        required_mb = np.ceil(costs.kv_row_bytes * scenario.service.context_limit / 1e6)
        raise UsageError(
            f"board.kv_memory_mb = {scenario.board.kv_memory_mb:g} cannot hold one layer's KV rows at "
            f"service.context_limit = {scenario.service.context_limit}; "
            f"raise it to at least {required_mb:.0f}"
        )


def create_capacity_error(scenario: Scenario, problem: str) -> UsageError:
    constellation = scenario.constellation
    return UsageError(
        f"the model does not fit {constellation.plane_count} x {constellation.satellites_per_plane} "
        f"satellites with board.weight_memory_mb = {scenario.board.weight_memory_mb:g} and "
        f"board.kv_memory_mb = {scenario.board.kv_memory_mb:g}: {problem}; raise the memory or add satellites"
    )
