"""The interpreter's access to stop_function.py, and the embedding and scores at a pipeline's two ends."""

from array import array
from bisect import bisect_left
from functools import cache, lru_cache
from typing import Any, Final

import numba
import numpy as np
from msgspec.structs import replace

from orbitmesh.errors import NumericRangeError
from orbitmesh.model import steps
from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.model.kernels.arithmetic import Block
from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.placement.bands.pipeline_shape import TASKS_PER_LAYER, TaskTimes
from orbitmesh.pointers import create_struct, get_address
from orbitmesh.protocol.chunk_format import CHUNK_HEADER_BYTES, encode_chunk, read_chunk
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.step_loan import BYTES_TYPE, compile_loan_function
from orbitmesh.satellite.bands.prefill import stop_function
from orbitmesh.satellite.bands.prefill.prefill_run import PrefillRun, get_attention_task, get_next_layer
from orbitmesh.satellite.run_sampler import RunSampler
from orbitmesh.satellite.weights.block_store import MissingBlockError
from orbitmesh.satellite.weights.inventory import Inventory
from orbitmesh.scenario.costs import CostModel

_STOP_BYTES: Final[int] = stop_function.STOP_DTYPE.itemsize
_pack_stop: Final = create_struct(stop_function.STOP_DTYPE).pack_into
_OVERFLOW_NAMES: Final = {
    stop_function.ATTENTION_OVERFLOW: "attention",
    stop_function.ROUTER_OVERFLOW: "router",
    stop_function.EXPERT_OVERFLOW: "expert",
}


@cache
def compile_stop_function(block_dtype: np.dtype[Any]) -> tuple[Any, Any]:
    """Return the C function, and the interpreter's entry point. A launcher calls this before it forks."""
    is_float32 = block_dtype == np.float32
    function = stop_function.compute_float32_stop if is_float32 else stop_function.compute_bfloat16_stop
    entry_point = specialize_operation(stop_function.call_stop_function, numba.int64, BYTES_TYPE)
    return compile_loan_function(function), entry_point


@lru_cache(maxsize=1)
def _list_quarter_positions(costs: CostModel, position_count: int) -> list[int]:
    times, positions = TaskTimes(costs), range(position_count)
    return [
        bisect_left(positions, -count, key=lambda position: -times.count_attention_quarters(position))
        for count in range(1, steps.QUARTER_COUNT - 1)
    ]


def _create_worker_record(context: NodeContext) -> Any:
    costs, model, board = context.costs, context.model, context.scenario.board
    record = np.zeros(1, stop_function.WORKER_DTYPE)
    for name, value in {
        "function": compile_stop_function(model.block_dtype)[0].address,
        "parameters": context.kernels.parameters.ctypes.data,
        "frequencies": context.kernels.frequencies.ctypes.data,
        "layer_count": model.shape.layer_count,
        "quarter_positions": _list_quarter_positions(costs, model.max_position_count),
        "rows_work": costs.get_projection_work("key", "value"),
        "query_work": costs.get_projection_work("query"),
        "output_work": costs.get_projection_work("output"),
        "core_work": costs.get_attention_core_work(1),
        "router_work": costs.get_router_work(1),
        "expert_work": costs.get_expert_work(1),
        "flops_per_s": board.gflops * 1e9,
        "memory_bytes_per_s": board.memory_bandwidth_gb_s * 1e9,
        "link_interval_s": costs.get_prefill_interval(1),
        "full_state_bytes": costs.state_bytes,
        "full_row_bytes": costs.kv_row_bytes,
        "state_bytes": context.kernels.allocate_partial(1).nbytes,
        "row_bytes": context.kernels.allocate_rows(1).nbytes,
    }.items():
        record[name] = value
    return record


class StopResult:
    """It stays private until the operation ends."""

    def __init__(self, output: PrefillChunk, duration_s: float) -> None:
        self.output: Final = output
        self.duration_s = duration_s
        self.logprobs: list[TokenLogprobs] | None = None


class StopComputer:
    def __init__(self, environment: Environment, context: NodeContext, inventory: Inventory) -> None:
        self._environment = environment
        self._node_id: int = environment.node_id
        self._context = context
        self._costs = context.costs
        self._inventory = inventory
        self._layer_count: int = context.model.shape.layer_count
        self._call_function: Any = compile_stop_function(context.model.block_dtype)[1]
        self._block_masks = array("q", [0] * self._layer_count)
        self._block_change_count = -1
        self._catalog: BlockCatalog | None = None
        """Keeps the record's weights alive."""
        self._record = _create_worker_record(context)
        self._record["block_masks"] = get_address(self._block_masks)
        self._worker_address: int = self._record.ctypes.data
        state_bytes, row_bytes = self._record[["state_bytes", "row_bytes"]].item()
        self.position_bytes: Final[int] = state_bytes + max(state_bytes, row_bytes)
        """The most that one position of a chunk has."""
        self._memory = bytearray()
        """A stop's record and its output."""
        self._address = 0

    def compute_stop(self, run: PrefillRun, chunk: PrefillChunk, end_task: int) -> StopResult:
        """Compute the tasks from chunk.task to end_task. Raise MissingBlockError or NumericRangeError."""
        costs, count, embedding_s = self._costs, chunk.end_position - chunk.position, 0.0
        if not chunk.task:
            token_ids = run.held.request.token_ids[chunk.position : chunk.end_position]
            states = self._context.kernels.embed_tokens(self._get_block("embedding"), token_ids)
            chunk = replace(chunk, states=states.tobytes())
            embedding_s = costs.get_duration(costs.get_embedding_work(count))
        byte_count = _STOP_BYTES + CHUNK_HEADER_BYTES + count * self.position_bytes
        if byte_count > len(self._memory):
            self._memory = bytearray(byte_count)
            self._address = get_address(self._memory)
        self.write_stop(self._memory, 0, run, chunk.task, end_task, self._address + _STOP_BYTES)
        outcome: tuple[int, float] = self._call_function(self._address, encode_chunk(chunk))
        status, duration_s = outcome
        if status in _OVERFLOW_NAMES:
            raise NumericRangeError(_OVERFLOW_NAMES[status])
        if status:
            raise MissingBlockError(f"a block of the tasks {chunk.task} to {end_task - 1}")
        result = StopResult(read_chunk(self._memory, _STOP_BYTES), embedding_s + duration_s)
        if end_task == TASKS_PER_LAYER * self._layer_count:
            self._score_chunk(run, result)
        return result

    def write_stop(
        self, memory: Any, offset: int, run: PrefillRun, task: int, end_task: int, output_address: int
    ) -> None:
        """Write a STOP_DTYPE record, which is valid until the next change of the plan or of a block."""
        self._follow_blocks()
        layer = get_next_layer(task)
        receiver: int = run.plan.workers[end_task] if end_task < run.end_task else -1
        rows = run.held.stream.layers[layer] if end_task > get_attention_task(layer) else None
        _pack_stop(
            memory,
            offset,
            self._worker_address,
            run.plan.version,
            end_task,
            run.end_task,
            -1 if receiver == self._node_id else receiver,
            0 if rows is None else rows.address,
            0 if rows is None else rows.page_table_address,
            output_address,
            0.0,
        )

    def holds_quarters(self, layer: int, first: int, end: int) -> bool:
        self._follow_blocks()
        mask = (1 << end) - (1 << first)
        return self._block_masks[layer] & mask == mask

    def _follow_blocks(self) -> None:
        inventory = self._inventory
        if self._block_change_count == inventory.block_change_count:
            return
        self._block_change_count, self._catalog = inventory.block_change_count, inventory.catalog
        if (catalog := self._catalog) is not None:
            self._record["weights"] = catalog.weights.ctypes.data
            self._record["offsets"] = catalog.offsets.ctypes.data
        for layer in range(self._layer_count):
            bits = {
                steps.get_quarter_block_id(layer, index): 1 << index for index in range(steps.QUARTER_COUNT)
            }
            bits[steps.get_attention_block_id(layer)] = stop_function.ATTENTION_BLOCK
            bits[steps.get_router_block_id(layer)] = stop_function.ROUTER_BLOCK
            held_bits = [bit for block_id, bit in bits.items() if inventory.get_block(block_id) is not None]
            self._block_masks[layer] = sum(held_bits)

    def _score_chunk(self, run: PrefillRun, result: StopResult) -> None:
        request, output = run.held.request, result.output
        assert request.sampling is not None
        token_ids = (*request.token_ids[1:], run.plan.next_token_id)[output.position : output.end_position]
        states = np.frombuffer(output.states, np.int64).reshape(len(token_ids), -1)
        sampler = RunSampler(self._environment, self._context, request.sampling, run.held.stream)
        result.logprobs = sampler.score_tokens(self._get_block("head"), states, token_ids)
        result.duration_s += self._costs.get_duration(self._costs.get_head_work(1.0, len(token_ids)))

    def _get_block(self, block_id: str) -> Block:
        block = self._inventory.get_block(block_id)
        if block is None:
            raise MissingBlockError(block_id)
        return block
