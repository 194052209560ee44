"""The arithmetic of a stop's tasks, and their board time."""

from typing import Final

import numpy as np

from orbitmesh.model import steps
from orbitmesh.model.kernels.arithmetic import Block, FixedArray
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT
from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.placement.bands.pipeline_shape import QUARTER_TASK, ROWS_TASK, TASKS_PER_LAYER, TaskTimes
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.satellite.bands.prefill.prefill_run import PrefillRun
from orbitmesh.satellite.run_sampler import RunSampler
from orbitmesh.satellite.weights.block_store import MissingBlockError
from orbitmesh.satellite.weights.inventory import Inventory

QUARTER_COUNT: Final = steps.QUARTER_COUNT


class StopResult:
    """It stays private until the operation ends."""

    def __init__(self, task: int, state: FixedArray) -> None:
        self.task = task
        """The next one."""
        self.state = state
        """As PrefillChunk.states."""
        self.first_quarter = 0
        self.end_quarter = 0
        self.rows = b""
        """The KV rows that a ROWS_TASK has made."""
        self.logprobs: list[TokenLogprobs] | None = None
        self.duration_s = 0.0


class StopComputer:
    def __init__(self, environment: Environment, context: NodeContext, inventory: Inventory) -> None:
        self._environment = environment
        self._context = context
        self._kernels = context.kernels
        self._costs = context.costs
        self._inventory = inventory
        self._task_times = TaskTimes(context.costs)

    def compute_stop(self, run: PrefillRun, chunk: PrefillChunk, end_task: int) -> StopResult:
        """Compute the tasks from chunk.task to end_task. Raise MissingBlockError or NumericRangeError."""
        costs, shape, count = self._costs, self._context.model.shape, chunk.end_position - chunk.position
        if chunk.task:
            state = np.frombuffer(chunk.states, np.int64).reshape(-1, shape.hidden_size)
            result = StopResult(chunk.task, state)
        else:
            token_ids = run.held.request.token_ids[chunk.position : chunk.end_position]
            result = StopResult(0, self._kernels.embed_tokens(self._get_block("embedding"), token_ids))
            result.duration_s = costs.get_duration(costs.get_embedding_work(count))
        while result.task < end_task:
            layer, kind = divmod(result.task, TASKS_PER_LAYER)
            result.task += 1
            if kind == ROWS_TASK:
                self._make_rows(result, layer, chunk.position)
            elif kind == QUARTER_TASK:
                self._add_quarters(result, layer, chunk.first_quarter, chunk.end_quarter)
            elif result.task < run.end_task:
                self._run_attention(run, result, layer, chunk.position, result.task < end_task)
        if result.task == TASKS_PER_LAYER * shape.layer_count:
            self._score_chunk(run, result, chunk)
        return result

    def holds_quarters(self, layer: int, first: int, end: int) -> bool:
        for quarter in range(first, end):
            if self._inventory.get_block(steps.get_quarter_block_id(layer, quarter)) is None:
                return False
        return True

    def _make_rows(self, result: StopResult, layer: int, position: int) -> None:
        costs, count = self._costs, len(result.state)
        block = self._get_block(steps.get_attention_block_id(layer))
        rows = self._kernels.allocate_rows(position + count)
        self._kernels.write_rows(block, result.state, position, rows)
        result.rows = rows[position:].tobytes()
        result.duration_s += costs.get_duration(costs.get_projection_work("key", "value", count=count))

    def _run_attention(
        self, run: PrefillRun, result: StopResult, layer: int, position: int, has_quarter_task: bool
    ) -> None:
        """The host projects the keys and values again, to the bits that the board has from ROWS_TASK."""
        costs, count = self._costs, len(result.state)
        block, rows = self._get_block(steps.get_attention_block_id(layer)), run.held.stream.layers[layer].rows
        group_count = self._context.model.shape.head_group_count
        output = self._kernels.run_attention(block, result.state, position, rows, 0, group_count)
        state = result.state + output
        core_work = costs.get_attention_core_work(count * (position + (count + 1) / 2))
        result.duration_s += costs.get_duration(costs.get_projection_work("query", "output", count=count))
        result.duration_s += costs.get_duration(core_work)
        if has_quarter_task:
            result.state = state + self._run_quarters(result, state, layer, 0, QUARTER_COUNT)
            result.task += 1
            return
        own_count = self._task_times.count_attention_quarters(position)
        if self.holds_quarters(layer, 0, 1):
            total = self._run_quarters(result, state, layer, 0, own_count)
            result.first_quarter, result.end_quarter = own_count, QUARTER_COUNT
        else:
            total = self._run_quarters(result, state, layer, QUARTER_COUNT - own_count, QUARTER_COUNT)
            result.first_quarter, result.end_quarter = 0, QUARTER_COUNT - own_count
        result.state = np.concatenate([state, total])

    def _add_quarters(self, result: StopResult, layer: int, first: int, end: int) -> None:
        count = len(result.state) // 2
        state = result.state[:count]
        result.state = state + result.state[count:] + self._run_quarters(result, state, layer, first, end)

    def _score_chunk(self, run: PrefillRun, result: StopResult, chunk: PrefillChunk) -> None:
        request = run.held.request
        assert request.sampling is not None
        token_ids = (*request.token_ids[1:], run.plan.next_token_id)[chunk.position : chunk.end_position]
        sampler = RunSampler(self._environment, self._context, request.sampling, run.held.stream)
        result.logprobs = sampler.score_tokens(self._get_block("head"), result.state, token_ids)
        result.duration_s += self._costs.get_duration(self._costs.get_head_work(1.0, len(token_ids)))

    def _run_quarters(
        self, result: StopResult, state: FixedArray, layer: int, first: int, end: int
    ) -> FixedArray:
        """Return the sum of those quarters of the chosen experts, and add its board time to result."""
        for quarter in range(first, end):
            self._get_block(steps.get_quarter_block_id(layer, quarter))
        kernels, costs, size = self._kernels, self._costs, EXPERT_SLICE_COUNT // QUARTER_COUNT
        normalized, gates = kernels.run_router(self._get_block(steps.get_router_block_id(layer)), state)
        total = kernels.allocate_partial(len(state))
        result.duration_s += costs.get_duration(costs.get_router_work(len(state)))
        catalog = self._inventory.catalog
        assert catalog is not None
        for expert, row_count in enumerate(kernels.count_expert_rows(gates)):
            if row_count:
                block = catalog.get_block(steps.get_expert_block_id(layer, expert))
                kernels.run_expert(block, normalized, gates, expert, first * size, end * size, total)
                work = costs.get_expert_work(row_count, (end - first) / QUARTER_COUNT)
                result.duration_s += costs.get_duration(work)
        return total

    def _get_block(self, block_id: str) -> Block:
        block = self._inventory.get_block(block_id)
        if block is None:
            raise MissingBlockError(block_id)
        return block
