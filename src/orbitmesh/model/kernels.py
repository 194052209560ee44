"""The steps of a pass for one model configuration.

States and partial sums are int64 fixed point, [count, hidden_size]. The next state is the state plus
all partial sums, for any split into head groups and expert slices. Arrays must be C-contiguous.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import asdict
from decimal import Decimal
from functools import cache
from typing import Any

import numba
import numpy as np

from orbitmesh.model import operations
from orbitmesh.model.arithmetic import Block, FixedArray, FloatArray
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.operations import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT, PARAMETER_DTYPE

__all__ = ["EXPERT_SLICE_COUNT", "HEAD_SHARD_COUNT", "Kernels"]


@cache
def _specialize_operation(operation: Any, *argument_types: Any) -> Any:
    """Compile exactly one signature, now. A read-only array type in it also accepts a writable array."""
    signature = (numba.from_dtype(PARAMETER_DTYPE)[::1], *argument_types)
    return numba.njit(signature, cache=True, error_model="numpy")(operation.py_func)


class Kernels:
    def __init__(self, config: ModelConfig) -> None:
        shape = self._shape = config.shape
        self._row_shape = (2 * config.head_size, shape.head_group_count)
        values = asdict(shape) | asdict(config) | {"group_count": shape.head_group_count}
        self.parameters = np.array(
            [tuple(values[name] for name in PARAMETER_DTYPE.names or ())], PARAMETER_DTYPE
        )
        # Decimal's power function, unlike the C library's, gives the same digits on every host.
        exponents = [Decimal(index) / config.head_size for index in range(0, config.head_size, 2)]
        powers = [float(Decimal(config.rope_theta) ** exponent) for exponent in exponents]
        self.frequencies: FloatArray = np.reciprocal(np.array(powers, np.float32))

        index, floats, fixed = numba.int64, numba.float32[:, ::1], numba.int64[:, ::1]
        block = numba.from_dtype(config.block_dtype)[::1].copy(readonly=True)
        state, inputs = fixed.copy(readonly=True), floats.copy(readonly=True)
        frequencies, rows = numba.float32[::1], numba.float32[:, :, ::1]
        self._embed_tokens = _specialize_operation(operations.embed_tokens, block, index[::1])
        self._run_attention = _specialize_operation(
            operations.run_attention, frequencies, block, state, index, rows, index, index, fixed
        )
        self._run_router = _specialize_operation(operations.run_router, block, state, floats, floats)
        self._run_expert = _specialize_operation(
            operations.run_expert, block, inputs, inputs, index, index, index, fixed
        )
        self._run_head = _specialize_operation(operations.run_head, block, state, index, index)

    def embed_tokens(self, block: Block, token_ids: Sequence[int]) -> FixedArray:
        state: FixedArray = self._embed_tokens(self.parameters, block, np.array(token_ids, np.int64))
        return state

    def allocate_rows(self, capacity: int) -> FloatArray:
        """Return uninitialized KV rows of one layer: [capacity, key then value, head group]."""
        return np.empty((capacity, *self._row_shape), np.float32)

    def run_attention(
        self,
        block: Block,
        state: FixedArray,
        position: int,
        rows: FloatArray,
        first_group: int,
        end_group: int,
    ) -> FixedArray:
        """Write the groups' rows from position onward, and return their partial sum."""
        partial = np.zeros(state.shape, np.int64)
        self._run_attention(
            self.parameters, self.frequencies, block, state, position, rows, first_group, end_group, partial
        )
        return partial

    def run_router(self, block: Block, state: FixedArray) -> tuple[FloatArray, FloatArray]:
        """Return the experts' input and gates [count, expert_count], positive for the top_k experts only."""
        normalized = np.empty(state.shape, np.float32)
        gates = np.empty((len(state), self._shape.expert_count), np.float32)
        self._run_router(self.parameters, block, state, normalized, gates)
        return normalized, gates

    def run_expert(
        self,
        block: Block,
        normalized: FloatArray,
        gates: FloatArray,
        expert: int,
        first_slice: int,
        end_slice: int,
        partial: FixedArray,
    ) -> None:
        """Add the slices' gated output to partial, in the rows that chose the expert."""
        self._run_expert(self.parameters, block, normalized, gates, expert, first_slice, end_slice, partial)

    def run_head(
        self, block: Block, state: FixedArray, first_shard: int, end_shard: int
    ) -> tuple[float, int]:
        """Return the last row's highest logit in the shards, and the lowest token id that has it."""
        best: tuple[float, int] = self._run_head(self.parameters, block, state, first_shard, end_shard)
        return best

    @staticmethod
    def get_state_digest(state: FixedArray) -> str:
        return hashlib.blake2b(state[-1].tobytes(), digest_size=16).hexdigest()
