"""The arithmetic of each step on this satellite's verified blocks, with its cost in board seconds.

Results are computed at once and must stay private until the board has spent that time.
"""

from collections import Counter
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model import steps
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.lane_messages import HeadResult
from orbitmesh.satellite.lanes.state import Visit
from orbitmesh.satellite.weights.block_store import MissingBlockError
from orbitmesh.satellite.weights.inventory import Inventory

Array = NDArray[Any]
ExpertJob = tuple[int, int, int]
"""(expert, first slice, end slice)."""


@cache
def _list_expert_block_ids(layer_count: int, expert_count: int) -> list[str]:
    return [
        steps.get_expert_block_id(layer, expert)
        for layer in range(layer_count)
        for expert in range(expert_count)
    ]


class StepComputer:
    def __init__(self, context: NodeContext, inventory: Inventory) -> None:
        self._kernels = context.kernels
        self._costs = context.costs
        self._find_block = inventory.get_block
        shape = context.model.shape
        self._group_count: int = shape.head_group_count
        self._expert_count: int = shape.expert_count
        self._last_attention_step: int = steps.get_attention_step(shape.layer_count - 1)
        step_range = range(steps.get_step_count(shape.layer_count))
        self.step_kinds = [steps.get_step_kind(step, shape.layer_count) for step in step_range]
        self._block_ids = [steps.get_step_block_id(step, shape.layer_count) for step in step_range]
        self._expert_block_ids = _list_expert_block_ids(shape.layer_count, shape.expert_count)

    def run_embedding(self, visit: Visit) -> float:
        token_ids = visit.header.token_ids
        visit.state = self._kernels.embed_tokens(self._get_block(self._block_ids[0]), token_ids)
        return self._costs.get_duration(self._costs.get_embedding_work(len(token_ids)))

    def run_attention(
        self, visit: Visit, first_group: int, end_group: int, partial: Array | None = None
    ) -> tuple[Array, float]:
        """Return the groups' sum, added to partial if given, and the cost."""
        block = self._get_block(self._block_ids[visit.step])
        layer = visit.run.stream.layers[steps.get_step_layer(visit.step)]
        position = visit.header.position
        partial = self._kernels.run_attention(
            block,
            visit.state,
            position,
            layer.rows,
            first_group,
            end_group,
            partial,
            layer.page_table_address,
        )
        work = self._costs.get_attention_work(
            position, len(partial), (end_group - first_group) / self._group_count
        )
        return partial, self._costs.get_duration(work)

    def apply_attention(self, visit: Visit) -> float:
        """Add the whole attention step to the visit's state, and return the cost.

        A position whose final state is unused needs only its KV row from the last layer. Its state becomes
        zero there, so that it cannot overflow: bands and the reference do not compute it.
        """
        header, count = visit.header, len(visit.state)
        sampler = visit.run.sampler
        is_scored = sampler is not None and header.position < sampler.scored_count
        unused_count = count - int(header.produces_token)
        if visit.step != self._last_attention_step or is_scored or not unused_count:
            partial, duration = self.run_attention(visit, 0, self._group_count)
            visit.state = visit.state + partial
            return duration
        block = self._get_block(self._block_ids[visit.step])
        layer = visit.run.stream.layers[steps.get_step_layer(visit.step)]
        self._kernels.write_rows(block, visit.state[:unused_count], header.position, layer.rows)
        used_state = visit.state[unused_count:]
        visit.state = self._kernels.allocate_partial(count)
        visit.state[unused_count:] = used_state + self._kernels.run_attention(
            block,
            used_state,
            header.position + unused_count,
            layer.rows,
            0,
            self._group_count,
            None,
            layer.page_table_address,
        )
        return self._costs.get_duration(self._costs.get_attention_work(header.position, count, 1.0))

    def run_router(self, visit: Visit) -> tuple[Array, Array, list[int], float]:
        """Return the normalized states, the gates, the experts that any position chose, and the cost."""
        normalized, gates = self._kernels.run_router(
            self._get_block(self._block_ids[visit.step]), visit.state
        )
        count = len(gates)
        max_gates: list[float] = gates.tolist()[0] if count == 1 else gates.max(axis=0).tolist()
        experts = [expert for expert, gate in enumerate(max_gates) if gate]
        return normalized, gates, experts, self._costs.get_duration(self._costs.get_router_work(count))

    def run_experts(
        self, layer: int, normalized: Array, gates: Array, jobs: list[ExpertJob], partial: Array | None = None
    ) -> tuple[Array, float]:
        """Return the jobs' sum, added to partial if given, and the cost."""
        count = len(gates)
        if partial is None:
            partial = self._kernels.allocate_partial(count)
        duration = 0.0
        for expert, first_slice, end_slice in jobs:
            block = self._get_block(self._expert_block_ids[layer * self._expert_count + expert])
            self._kernels.run_expert(block, normalized, gates, expert, first_slice, end_slice, partial)
            row_count = 1 if count == 1 else int(np.count_nonzero(gates[:, expert]))
            work = self._costs.get_expert_work(row_count, (end_slice - first_slice) / EXPERT_SLICE_COUNT)
            duration += self._costs.get_duration(work)
        return partial, duration

    def run_head(self, visit: Visit, first_shard: int, end_shard: int) -> tuple[HeadResult, float]:
        """Return the shards' result for the visit's last position, and the cost."""
        block = self._get_block(self._block_ids[-1])
        if visit.run.sampler is None:
            logit, token_id = self._kernels.run_head(block, visit.state, first_shard, end_shard)
            result = HeadResult(float(logit), int(token_id), visit.next_turn)
        else:
            logits = self._kernels.compute_logits(block, visit.state, first_shard, end_shard)
            result = HeadResult(0.0, 0, visit.next_turn, logits.tobytes())
        work = self._costs.get_head_work((end_shard - first_shard) / HEAD_SHARD_COUNT)
        return result, self._costs.get_duration(work)

    def score_prompt(self, visit: Visit) -> float:
        """Set the visit's prompt_logprobs if its run needs any, and return the cost."""
        sampler, position = visit.run.sampler, visit.header.position
        if sampler is None or position >= sampler.scored_count:
            return 0.0
        end = min(position + len(visit.state), sampler.scored_count)
        token_ids = visit.run.stream.token_ids[position + 1 : end + 1].tolist()
        logprobs = sampler.score_tokens(self._get_block(self._block_ids[-1]), visit.state, token_ids)
        visit.prompt_logprobs = logprobs
        return self._costs.get_duration(self._costs.get_head_work(1.0, len(logprobs)))

    def compute_batch_duration(self, visits: list[Visit], chosen_experts: list[list[list[int]]]) -> float:
        """Return the cost of one stage for decode visits, with chosen_experts [visit, expert step]."""
        costs, count, stage = self._costs, len(visits), visits[0].run.stage
        step_works = {
            "embedding": costs.get_embedding_work(count),
            "attention": costs.get_batch_attention_work([visit.header.position for visit in visits]),
            "experts": costs.get_router_work(count),
            "head": costs.get_head_work(1.0, count),
        }
        works = [step_works[kind] for kind in self.step_kinds[stage.first_step : stage.end_step]]
        for step_experts in zip(*chosen_experts, strict=True):
            row_counts = Counter(expert for experts in step_experts for expert in experts)
            works += [costs.get_expert_work(row_count) for row_count in row_counts.values()]
        return sum(costs.get_duration(work) for work in works)

    def _get_block(self, block_id: str) -> Array:
        block = self._find_block(block_id)
        if block is None:
            raise MissingBlockError(block_id)
        return block
