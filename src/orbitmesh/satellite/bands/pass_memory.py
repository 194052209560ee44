"""The interpreted side of step.py: its entry points for one model, and access to a pass's memory."""

import struct
from typing import Any, Final

import numba
import numpy as np

from orbitmesh.model.arithmetic import FixedArray, FloatArray
from orbitmesh.model.kernels import specialize_operation
from orbitmesh.placement.bands.step_timing import FRAME_COUNT, PIECE_COUNT, STEP_DTYPE, Steps
from orbitmesh.pointers import get_address
from orbitmesh.protocol.context import NodeContext
from orbitmesh.satellite.bands import step

WORD_BYTES: Final = 8
HEADER_BYTES: Final = step.HEADER_WORD_COUNT * WORD_BYTES
TIMES_BYTES: Final = FRAME_COUNT * WORD_BYTES
_STATE_SLOT: Final = step.STATE_SLOT
_pack_header: Final = struct.Struct("9qd").pack_into
_pack_input_times: Final = struct.Struct(f"{PIECE_COUNT}d").pack_into
_unpack_frames: Final = struct.Struct(f"{FRAME_COUNT}d").unpack_from
_unpack_key: Final = struct.Struct("8x5q").unpack_from
_unpack_authors: Final = struct.Struct(f"{step.AUTHOR * WORD_BYTES}x2q").unpack_from
_unpack_token: Final = struct.Struct(f"{step.TOKEN_ID * WORD_BYTES}xqd").unpack_from
_pack_time: Final = struct.Struct("d").pack

Share = tuple[bytes, tuple[float, ...], tuple[float, ...]]
"""A slot's share, the time at which each frame is ready, and the frames' full sizes."""
ShareKey = tuple[int, int, int, int, int]
"""(run id, position, epoch, step, unit mask)"""


def get_share_key(share: bytes) -> ShareKey:
    key: ShareKey = _unpack_key(share)
    return key


def get_share_authors(share: bytes) -> list[int]:
    return [author for author in _unpack_authors(share) if author >= 0]


def add_arrival_time(burst: bytes, time: float) -> bytes:
    """Return the share that the kernels read, for a burst whose last frame arrived at time."""
    suffix: bytes = _pack_time(time)
    return burst + suffix


class StepKernels:
    """Constructing one compiles the step, so a launcher does that before it forks."""

    def __init__(self, context: NodeContext) -> None:
        shape, kernels, catalog = context.model.shape, context.kernels, context.catalog
        word_count = step.count_share_words(shape.hidden_size, shape.expert_count, shape.kv_size)
        self.state_bytes: int = shape.hidden_size * WORD_BYTES
        self.share_bytes: int = word_count * WORD_BYTES
        self.slot_bytes: int = self.share_bytes + 2 * TIMES_BYTES
        self.expert_count: int = shape.expert_count
        self.parameters = kernels.parameters
        self.model = (
            kernels.parameters,
            kernels.frequencies,
            catalog.weights,
            catalog.offsets,
            context.previews,
        )
        types: list[Any] = [numba.typeof(value) for value in (*self.model, bytearray(), b"")]  # type: ignore[no-untyped-call]
        *model, memory, data = types
        index, rows, steps = numba.int64, numba.float32[:, :, ::1], numba.from_dtype(STEP_DTYPE)[::1]
        self.run_step = specialize_operation(
            step.run_step, *model, steps, memory, rows, index, index, numba.float64
        )
        self.join_step = specialize_operation(step.join_step, model[0], memory, rows, index, data)
        self.relay_share = specialize_operation(step.relay_share, model[0], memory, data)


def read_share(slots: bytearray, index: int, kernels: StepKernels) -> Share:
    start = index * kernels.slot_bytes
    end = start + kernels.share_bytes
    ready_times: tuple[float, ...] = _unpack_frames(slots, end)
    byte_counts: tuple[float, ...] = _unpack_frames(slots, end + TIMES_BYTES)
    return bytes(slots[start:end]), ready_times, byte_counts


class PassMemory:
    def __init__(
        self, kernels: StepKernels, run_id: int, position: int, epoch: int, author: int, state: bytes
    ) -> None:
        self._kernels = kernels
        self._data = bytearray(step.SLOT_COUNT * kernels.slot_bytes)
        start = _STATE_SLOT * kernels.slot_bytes
        _pack_header(self._data, start, step.SHARE_MARKER, run_id, position, epoch, 0, 0, author, -1, -1, 0.0)
        self._data[start + HEADER_BYTES : start + HEADER_BYTES + len(state)] = state

    def set_input_time(self, time: float) -> None:
        """Record that the whole state has been there since time."""
        offset = _STATE_SLOT * self._kernels.slot_bytes + self._kernels.share_bytes
        _pack_input_times(self._data, offset, *[time] * PIECE_COUNT)

    def run_step(
        self, steps: Steps, rows: FloatArray, step_number: int, kind: int, free_time: float
    ) -> float:
        parameters, frequencies, weights, offsets, previews = self._kernels.model
        end_time: float = self._kernels.run_step(
            parameters,
            frequencies,
            weights,
            offsets,
            previews,
            steps,
            self._data,
            rows,
            step_number,
            kind,
            free_time,
        )
        return end_time

    def join_step(self, rows: FloatArray, kind: int, shares: list[bytes]) -> None:
        self._kernels.join_step(self._kernels.parameters, self._data, rows, kind, b"".join(shares))

    def relay_share(self, share: bytes) -> None:
        self._kernels.relay_share(self._kernels.parameters, self._data, share)

    def get_share(self, slot: int) -> Share:
        return read_share(self._data, slot, self._kernels)

    def get_address(self) -> int:
        return get_address(self._data)

    def get_state(self, slot: int = _STATE_SLOT) -> bytes:
        start = slot * self._kernels.slot_bytes + HEADER_BYTES
        return bytes(self._data[start : start + self._kernels.state_bytes])

    def get_state_array(self) -> FixedArray:
        return np.frombuffer(self.get_state(), np.int64).reshape(1, -1)

    def get_candidate(self) -> tuple[int, float]:
        """Return the best token id and its logit, after the head's join."""
        candidate: tuple[int, float] = _unpack_token(self._data, _STATE_SLOT * self._kernels.slot_bytes)
        return candidate

    def copy_gates(self) -> FloatArray:
        """Return [1, expert]. Valid from the start of an experts step to the start of the next step."""
        offset = _STATE_SLOT * self._kernels.slot_bytes + HEADER_BYTES + self._kernels.state_bytes
        gates = np.frombuffer(self._data, np.float32, self._kernels.expert_count, offset)
        return gates[None].copy()

    def list_chosen_experts(self) -> list[int]:
        experts: list[int] = np.flatnonzero(self.copy_gates()).tolist()
        return experts
