"""How groups of each size divide a pass and how long it takes, by link delay and context length."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.bands.layer_search import LastStepSearch, LayerSearch, get_fractions
from orbitmesh.placement.bands.step_timing import (
    COPY_COUNT,
    DEFERRED,
    FOR_HUB,
    PORTION_COUNT,
    SHARED,
    STEP_DTYPE,
    Steps,
)
from orbitmesh.placement.bands.units import (
    FIRST_CLASS_MEMBERS,
    SKIPPED,
    assign_units,
    count_expert_units,
    get_shares,
    get_unit_mask,
    list_expert_counts,
    list_unit_counts,
)
from orbitmesh.placement.step_times import LONG_CONTEXT_LENGTH, TYPICAL_CONTEXT_LENGTH
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import ServiceSettings

KIND_COUNT = 5
ATTENTION, EXPERTS, LAST_EXPERTS, FIRST_HEAD, LAST_HEAD = range(KIND_COUNT)
"""The kinds of step. LAST_EXPERTS ends a stage's layers. The first and the last ring share the head."""
FIRST_RING_SHARD_COUNT = HEAD_SHARD_COUNT // 2
GROUP_SIZES = (2, 3)
DELAY_COUNT = 8
MAX_CONTEXT_COUNT = 16
"""Schedules and times cover contexts of up to 7,680 tokens, which exceeds what two rings of `lumara` hold."""
DETOUR_FACTOR = 2.0
"""How much longer a layer takes when a pair exchanges over the next ring."""
_SAMPLE_STAGE = [ATTENTION, EXPERTS, ATTENTION, EXPERTS, ATTENTION, LAST_EXPERTS]
"""Enough steps for the members to reach their steady phases."""


class Transfer(NamedTuple):
    """A portion that a member sends to an adjacent one."""

    portion: int
    receiver: int
    """An index into the group."""
    relayed_mask: int
    """The units of the other end that the hub adds first, or 0."""


@dataclass(frozen=True)
class MemberSchedule:
    """Each field is indexed by step kind."""

    steps: Steps
    transfers: list[list[Transfer]]
    expected_masks: list[list[int]]
    """The units of the shares that complete the member's own."""


class GroupModel:
    """Every member derives its schedule from the route and the position, so a group needs no agreement."""

    def __init__(
        self,
        costs: CostModel,
        service: ServiceSettings,
        link_delays: FloatArray,
        ring_delay_s: float,
        has_schedules: bool = True,
    ) -> None:
        """link_delays samples the delays within the rings, and ring_delay_s spans all the rings.

        Without has_schedules the model only predicts the times of pairs, and is ready 20 times sooner.
        It then omits the link time, for which the choice of a shape has its own condition.
        """
        self.ring_delay_s = ring_delay_s
        self._typical_delay_s = float(np.median(link_delays))
        self._costs = costs
        self._service = service
        self.delays = np.linspace(link_delays.min(), link_delays.max() + 1e-6, DELAY_COUNT)
        self.context_step = -(-min(service.context_limit, LONG_CONTEXT_LENGTH) // 4)
        self._context_count = min(-(-service.context_limit // self.context_step) + 1, MAX_CONTEXT_COUNT)
        self.layer_times = np.full((len(GROUP_SIZES), DELAY_COUNT, self._context_count), np.nan)
        """[size - 2, delay index, context length / context_step]"""
        self.pair_link_s = 0.0
        """The longest time for which one layer of a pair occupies their link."""
        self.last_exchange_s = self._head_s = 0.0
        """For a pair on a median link: a stage's time beyond that of its steady layers, and the head's."""
        self._schedules: dict[tuple[int, int, int, bool], list[MemberSchedule]] = {}
        for size in GROUP_SIZES if has_schedules else GROUP_SIZES[:1]:
            self._optimize_size(size, has_schedules)

    def get_delay_index(self, delay_s: float) -> int:
        first_s, last_s = self.delays.item(0), self.delays.item(-1)
        fraction: float = (min(max(delay_s, first_s), last_s) - first_s) / (last_s - first_s)
        return round(fraction * (DELAY_COUNT - 1))

    def get_schedule(
        self, missing_quarters: list[int], member: int, delay_index: int, position: int
    ) -> MemberSchedule:
        """Return the schedule of one member of a group whose members lack missing_quarters."""
        size = len(missing_quarters)
        context_index = min(round(position / self.context_step), self._context_count - 1)
        is_reversed = missing_quarters[FIRST_CLASS_MEMBERS[size]] == 0
        return self._schedules[size, delay_index, context_index, is_reversed][member]

    def get_token_link_time(self) -> float:
        """Return the time for which a token on pairs occupies their links, one after the other."""
        return self._costs.shape.layer_count * self.pair_link_s

    def get_hop_time(self) -> float:
        """Return the longest time in which a state reaches an adjacent member."""
        return float(self.delays[-1]) + self._costs.get_transmission_time(self._costs.state_bytes)

    def get_fixed_time(self) -> float:
        """Return the time that a token spends outside its layers: in the head, and between the rings."""
        return self._head_s + 2 * self.ring_delay_s

    def get_typical_token_time(self, size: int = 2, context_length: int = TYPICAL_CONTEXT_LENGTH) -> float:
        """Return the token time of groups of size on a median link."""
        layer_s = self.get_layer_time(size, self._typical_delay_s, context_length)
        return self._costs.shape.layer_count * layer_s + self.get_fixed_time()

    def get_layer_time(self, size: int, delay_s: float, context_length: int) -> float:
        """An infinite delay_s stands for a detour."""
        layer_times = self.layer_times[size - 2, self.get_delay_index(delay_s)]
        layer_s = np.interp(context_length / self.context_step, np.arange(self._context_count), layer_times)
        return float(layer_s) * (1.0 if delay_s < np.inf else DETOUR_FACTOR)

    def _optimize_size(self, size: int, has_schedules: bool) -> None:
        search = LayerSearch(size, self._costs.shape, self._service)
        has_overlap, typical_index = self._service.overlap, self.get_delay_index(self._typical_delay_s)
        last_search = LastStepSearch(size, list_expert_counts(size, self._costs.shape.top_k, has_overlap))
        # Three members would repeat half of the shards, which cost the host more than any other unit.
        head_counts = list_unit_counts(size, FIRST_RING_SHARD_COUNT, False, has_overlap and size == 2)
        head_search = LastStepSearch(size, head_counts)
        piece_s = self._costs.get_transmission_time(self._costs.state_bytes / 2)
        for delay_index, context_index in np.ndindex(DELAY_COUNT, self._context_count):
            steps = self._create_steps(size)
            position, delay_s = context_index * self.context_step, self.delays.item(delay_index) + piece_s
            time_s, (attention, experts), layer_steps = search.find_solution(
                steps[:, :LAST_EXPERTS], (delay_index, context_index), position, delay_s
            )
            link_s = (
                self._costs.get_transmission_time(_count_link_bytes(layer_steps)) if has_schedules else 0.0
            )
            if size == 2:
                self.pair_link_s = max(self.pair_link_s, link_s)
            self.layer_times[size - 2, delay_index, context_index] = max(time_s, link_s)
            steps[:, :LAST_EXPERTS] = layer_steps
            stage_s, last_experts = last_search.find_solution(steps[:, _SAMPLE_STAGE], position, delay_s)
            half_head = steps[:, [FIRST_HEAD]]
            half_head["input_s"] /= 2
            head_s, head = head_search.find_solution(half_head, 0, self.delays.item(delay_index))
            if (size, delay_index, context_index) == (2, typical_index, 0):
                self.last_exchange_s = max(stage_s - time_s * len(_SAMPLE_STAGE) / 2, 0.0) + piece_s
                self._head_s = head_s
            padding = np.full((size, FIRST_RING_SHARD_COUNT), SKIPPED, np.int8)
            for is_reversed in (False, True) if has_schedules else ():
                portions = [
                    assign_units(size, attention),
                    assign_units(size, experts)[:, :: -1 if is_reversed else 1],
                    assign_units(size, last_experts)[:, :: -1 if is_reversed else 1],
                    np.hstack([assign_units(size, head), padding]),
                    np.hstack([padding, assign_units(size, head)]),
                ]
                self._schedules[size, delay_index, context_index, is_reversed] = [
                    _create_schedule(steps[member].copy(), portions, member) for member in range(size)
                ]

    def _create_steps(self, size: int) -> Steps:
        costs = self._costs
        steps = np.zeros((size, KIND_COUNT), STEP_DTYPE)
        attention, experts, head = steps[:, ATTENTION], steps[:, EXPERTS:FIRST_HEAD], steps[:, FIRST_HEAD:]
        attention["input_s"] = costs.get_duration(costs.get_projection_work("query", "key", "value"))
        attention["kv_input_s"] = costs.get_duration(costs.get_projection_work("key", "value"))
        attention["output_s"] = costs.get_duration(costs.get_projection_work("output"))
        attention["row_s"] = costs.get_duration(costs.get_attention_core_work(1))
        experts_s = costs.shape.top_k * costs.get_duration(costs.get_expert_work(1))
        experts["input_s"], experts["output_s"] = experts_s * 2 / 3, experts_s / 3
        experts["slice_unit_count"] = count_expert_units(costs.shape.top_k) // EXPERT_SLICE_COUNT
        experts["router_s"] = costs.get_duration(costs.get_router_work(1))
        attention["router_s"] = costs.get_duration(costs.get_preview_work())
        attention["row_bytes"], attention["preview_bytes"] = costs.kv_row_bytes, 4 * costs.shape.expert_count
        steps[:, :FIRST_HEAD]["state_bytes"] = costs.state_bytes
        head["input_s"] = costs.get_duration(costs.get_head_work())
        steps["fractions"] = get_fractions([1.0])
        return steps


def _count_link_bytes(layer_steps: Steps) -> float:
    """Return the most bytes that a member sends over one link in a layer. layer_steps is [member, kind]."""
    shares = layer_steps["shares"][..., [SHARED, FOR_HUB]]
    state_bytes = (shares > 0).sum(axis=-1) * layer_steps["state_bytes"]
    row_bytes = (shares.sum(axis=-1) + layer_steps["deferred_share"]) * layer_steps["row_bytes"]
    return COPY_COUNT * float((state_bytes + row_bytes).sum(axis=-1).max())


def list_sampled_shards(size: int, member: int, ring: int) -> range:
    """Return a member's shards of the head in a run that samples, whose logits leave without an exchange.

    The ends of three members get a quarter each, because their logits cross two links.
    """
    quarters = (0, 2, 4) if size == 2 else (0, 1, 3, 4)
    first, end = (FIRST_RING_SHARD_COUNT * quarter // 4 for quarter in quarters[member : member + 2])
    offset = FIRST_RING_SHARD_COUNT if ring else 0
    return range(offset + first, offset + end)


def _create_schedule(steps: Steps, portions: list[NDArray[np.int8]], member: int) -> MemberSchedule:
    """portions is by step kind [member, unit]."""
    steps["portions"] = SKIPPED
    schedule = MemberSchedule(steps, [], [])
    for kind, group_portions in enumerate(portions):
        steps["portions"][kind, : group_portions.shape[1]] = group_portions[member]
        own_shares = get_shares(group_portions[member])
        steps["shares"][kind], steps["deferred_share"][kind] = own_shares[:DEFERRED], own_shares[DEFERRED]
        steps["unit_masks"][kind] = [
            get_unit_mask(group_portions[member], item) for item in range(PORTION_COUNT)
        ]
        shares = _list_shares(group_portions)
        schedule.transfers.append([transfer for sender, transfer, _ in shares if sender == member])
        schedule.expected_masks.append([mask for _, transfer, mask in shares if transfer.receiver == member])
    return schedule


def _list_shares(portions: NDArray[np.int8]) -> list[tuple[int, Transfer, int]]:
    """Return the sender, the transfer and the units of every share that a step sends."""
    size, shares = len(portions), []
    for sender, receiver in np.argwhere(abs(np.subtract.outer(range(size), range(size))) == 1).tolist():
        other_end = 2 * sender - receiver
        for portion in (SHARED, FOR_HUB):
            is_relay = portion == SHARED and 0 <= other_end < size
            relayed_mask = get_unit_mask(portions[other_end], SHARED) if is_relay else 0
            if mask := get_unit_mask(portions[sender], portion):
                shares.append((sender, Transfer(portion, receiver, relayed_mask), mask | relayed_mask))
    return shares
