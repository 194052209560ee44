"""The steps of a pass for one model configuration.

States and partial sums are int64 fixed point, [count, hidden_size]. The next state is the state plus
all partial sums, for any split into head groups and expert slices. Arrays must be C-contiguous and
have the documented dtype and dimension count, which the compiled code does not check. A step raises
NumericRangeError if a value is not finite or exceeds the fixed-point range.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import asdict
from functools import cache
from typing import Any, Final

import numba
import numpy as np

from orbitmesh.errors import NumericRangeError
from orbitmesh.model.config import ModelConfig
from orbitmesh.model.kernels import operations
from orbitmesh.model.kernels.arithmetic import Block, FixedArray, FloatArray
from orbitmesh.model.kernels.operations import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT, PARAMETER_DTYPE
from orbitmesh.model.kernels.rope import compute_frequencies

__all__ = ["EXPERT_SLICE_COUNT", "HEAD_SHARD_COUNT", "Kernels", "specialize_operation"]

# mypyc reads a Final from a C variable, and any other global from the module's dictionary.
FIXED_DTYPE: Final = np.dtype(np.int64)
FLOAT_DTYPE: Final = np.dtype(np.float32)
FLOAT_BYTES: Final = 4
_allocate_zeros: Final = np.zeros
_allocate_empty: Final = np.empty


@cache
def specialize_operation(operation: Any, *signature: Any) -> Any:
    """Compile exactly one signature, now, and return its entry point, which skips Numba's type dispatch."""
    return numba.njit(signature, cache=True, error_model="numpy")(operation.py_func).get_overload(signature)


class Kernels:
    def __init__(self, config: ModelConfig) -> None:
        shape = config.shape
        self._hidden_size: int = shape.hidden_size
        self._expert_count: int = shape.expert_count
        self._row_shape = (2 * config.head_size, shape.head_group_count)
        values = asdict(shape) | asdict(config) | {"group_count": shape.head_group_count}
        self.parameters = np.array(
            [tuple(values[name] for name in PARAMETER_DTYPE.names or ())], PARAMETER_DTYPE
        )
        self.frequencies: FloatArray = compute_frequencies(config.rope_theta, config.head_size, config.yarn)

        index, floats, fixed = numba.int64, numba.float32[:, ::1], numba.int64[:, ::1]
        block = numba.from_dtype(config.block_dtype)[::1].copy(readonly=True)
        state, inputs = fixed.copy(readonly=True), floats.copy(readonly=True)
        frequencies, rows = numba.float32[::1], numba.float32[:, :, ::1]
        parameters = numba.from_dtype(PARAMETER_DTYPE)[::1]
        self._embed_tokens = specialize_operation(operations.embed_tokens, parameters, block, index[::1])
        self._run_attention = specialize_operation(
            operations.run_attention,
            parameters,
            frequencies,
            block,
            state,
            index,
            rows,
            index,
            index,
            fixed,
            index,
        )
        self._write_rows = specialize_operation(
            operations.write_rows, parameters, frequencies, block, state, index, rows
        )
        self._run_router = specialize_operation(
            operations.run_router, parameters, block, state, floats, floats
        )
        self._run_expert = specialize_operation(
            operations.run_expert, parameters, block, inputs, inputs, index, index, index, fixed
        )
        self._run_head = specialize_operation(operations.run_head, parameters, block, state, index, index)
        self._compute_logits = specialize_operation(
            operations.compute_logits, parameters, block, state, index, index
        )
        data, buffer = numba.typeof(b""), numba.typeof(bytearray())  # type: ignore[no-untyped-call]
        self._add_share = specialize_operation(operations.add_share, fixed, state, data)
        self._read_groups = specialize_operation(operations.read_groups, rows, index, index, index, buffer)
        self._write_groups = specialize_operation(operations.write_groups, rows, index, index, index, data)

    def embed_tokens(self, block: Block, token_ids: Sequence[int]) -> FixedArray:
        result: tuple[FixedArray, bool] = self._embed_tokens(
            self.parameters, block, np.array(token_ids, np.int64)
        )
        state, is_valid = result
        if not is_valid:
            raise NumericRangeError("embedding")
        return state

    def allocate_rows(self, capacity: int) -> FloatArray:
        """Return uninitialized KV rows of one layer: [capacity, key then value, head group]."""
        return np.empty((capacity, *self._row_shape), np.float32)

    def allocate_partial(self, count: int) -> FixedArray:
        return _allocate_zeros((count, self._hidden_size), FIXED_DTYPE)

    def add_share(self, total: FixedArray, state: FixedArray, data: bytes) -> None:
        """Add state to total, and also the partial sum that data encodes unless it is empty."""
        self._add_share(total, state, data)

    def read_groups(self, rows: FloatArray, position: int, first_group: int, end_group: int) -> bytes:
        """Return the bytes of rows[position, :, first_group:end_group]."""
        data = bytearray(self._row_shape[0] * (end_group - first_group) * FLOAT_BYTES)
        self._read_groups(rows, position, first_group, end_group, data)
        return bytes(data)

    def write_groups(
        self, rows: FloatArray, position: int, first_group: int, end_group: int, data: bytes
    ) -> None:
        """Store data, a result of read_groups, in rows[position, :, first_group:end_group]."""
        self._write_groups(rows, position, first_group, end_group, data)

    def write_rows(self, block: Block, state: FixedArray, position: int, rows: FloatArray) -> None:
        """Write the rows that run_attention would. This needs no earlier row."""
        self._write_rows(self.parameters, self.frequencies, block, state, position, rows)

    def run_attention(
        self,
        block: Block,
        state: FixedArray,
        position: int,
        rows: FloatArray,
        first_group: int,
        end_group: int,
        partial: FixedArray | None = None,
        page_table: int = 0,
    ) -> FixedArray:
        """Write the groups' rows from position onward, and return their sum, added to partial if given.

        page_table is as in operations.attend_groups.
        """
        if partial is None:
            partial = self.allocate_partial(len(state))
        if not self._run_attention(
            self.parameters,
            self.frequencies,
            block,
            state,
            position,
            rows,
            first_group,
            end_group,
            partial,
            page_table,
        ):
            raise NumericRangeError("attention")
        return partial

    def run_router(self, block: Block, state: FixedArray) -> tuple[FloatArray, FloatArray]:
        """Return the experts' input and gates [count, expert_count], positive for the top_k experts only."""
        count = len(state)
        normalized = _allocate_empty((count, self._hidden_size + 1), FLOAT_DTYPE)
        gates = _allocate_empty((count, self._expert_count), FLOAT_DTYPE)
        if not self._run_router(self.parameters, block, state, normalized, gates):
            raise NumericRangeError("router")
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
        if not self._run_expert(
            self.parameters, block, normalized, gates, expert, first_slice, end_slice, partial
        ):
            raise NumericRangeError("expert")

    def run_head(
        self, block: Block, state: FixedArray, first_shard: int, end_shard: int
    ) -> tuple[float, int]:
        """Return the last row's highest logit in the shards, and the lowest token id that has it."""
        best: tuple[float, int] = self._run_head(self.parameters, block, state, first_shard, end_shard)
        if best[1] < 0:
            raise NumericRangeError("output head")
        return best

    def compute_logits(self, block: Block, state: FixedArray, first_shard: int, end_shard: int) -> FloatArray:
        """Return the last row's logits in the shards, before their division by logit_divisor."""
        logits: FloatArray = self._compute_logits(self.parameters, block, state, first_shard, end_shard)
        if not np.isfinite(logits).all():
            raise NumericRangeError("output head")
        return logits

    @staticmethod
    def get_state_digest(state: FixedArray) -> str:
        return hashlib.blake2b(state[-1].tobytes(), digest_size=16).hexdigest()
