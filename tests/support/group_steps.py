"""Groups that run satellite/bands/decode/step.py without links, timers or a cluster."""

import ctypes
from copy import copy

import numpy as np

from orbitmesh.model import steps
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.model.checkpoint.packing import pack_tensors, unpack_matrix
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.placement.bands.group_model import ATTENTION, EXPERTS, MemberSchedule
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.step_loan import CONTINUE, STOP
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.satellite.bands.decode import step
from orbitmesh.satellite.bands.decode.pass_memory import (
    HEADER_BYTES,
    TIMES_BYTES,
    PassMemory,
    StepKernels,
)
from orbitmesh.satellite.kv.kv_cache import StreamRows
from orbitmesh.satellite.kv.layer_rows import LayerRows
from orbitmesh.scenario.loading import load_scenario
from tests.support.models import ForwardPass, create_chat_prompt

BFLOAT16_NAN = 0x7FC0
BAND_SETTINGS = (
    "service.ring_direction=across_planes",
    "board.gflops=7.28",
    "board.memory_bandwidth_gb_s=12.8",
)


def create_band_context(checkpoint: Checkpoint, *overrides: str) -> NodeContext:
    return create_deployment(load_scenario("small", [*BAND_SETTINGS, *overrides]), checkpoint, "mesh").context


def create_member_kernels(context: NodeContext, missing_quarter: int) -> StepKernels:
    """Return kernels whose weights are NaN in that quarter of every expert."""
    shape, catalog = context.model.shape, context.catalog
    weights, width = catalog.weights.copy(), shape.expert_size // steps.QUARTER_COUNT
    columns = slice(missing_quarter * width, (missing_quarter + 1) * width)
    for index, block_id in enumerate(catalog.block_ids):
        if "-expert-" in block_id:
            block = weights[catalog.offsets[index] : catalog.offsets[index + 1]]
            sizes = (shape.hidden_size, shape.hidden_size, shape.expert_size)
            gate, up, down = map(copy, map(unpack_matrix, np.split(block, 3), sizes))
            gate[columns] = up[columns] = down[:, columns] = (
                BFLOAT16_NAN if block.dtype == np.uint16 else np.nan
            )
            block[:] = pack_tensors(gate, up, down)
    weights.flags.writeable = False
    kernels = StepKernels(context)
    kernels.set_fields(weights=weights)
    return kernels


class LastPosition:
    """The inputs and the expected results of the pass for a prompt's last token."""

    def __init__(self, checkpoint, seed):
        prompt = create_chat_prompt(checkpoint, seed % 8, 5 + seed, seed)
        forward_pass = ForwardPass(checkpoint, len(prompt))
        forward_pass.run_tokens(prompt)
        self.position = len(prompt) - 1
        self.state = forward_pass.kernels.embed_tokens(
            checkpoint.get_block("embedding"), prompt[-1:]
        ).tobytes()
        self.expected_rows = np.array(forward_pass.rows)
        self.rows = self.expected_rows.copy()
        self.rows[:, -1] = np.nan
        self.reply = ReferenceDecoder(checkpoint).decode(prompt, 1, True)


class StepGroup:
    """Each member has its own kernels, schedule, memory and KV rows."""

    def __init__(
        self, kernels: list[StepKernels], schedules: list[MemberSchedule], position: int, state: bytes
    ) -> None:
        self.schedules = schedules
        self.memories = [
            PassMemory(item, (1, position, 1), index, state) for index, item in enumerate(kernels)
        ]
        self.rows: list[np.ndarray] = []
        self._kernels = kernels
        self._streams: list[StreamRows] = []
        """The passes have the addresses of their page tables."""

    def start_step(self, step_number: int, kind: int, rows: np.ndarray) -> list[float]:
        """Return the members' end times, on boards that are free from the time -1 on."""
        if kind == ATTENTION or not self.rows:
            self.rows = [rows.copy() for _ in self.memories]
        end_step = step_number + (3 if kind == EXPERTS else 1)
        for memory, schedule, own_rows in zip(self.memories, self.schedules, self.rows, strict=True):
            stream = StreamRows(b"", len(rows))
            stream.layers[steps.get_step_layer(step_number)] = LayerRows(own_rows)
            self._streams.append(stream)
            memory.assign_work(
                step_number, end_step, kind, tuple(range(len(self.memories))), schedule, stream
            )
            memory.free_time = -1.0
            memory.call_function(b"", -1.0, step_number + 1)
        return [memory.free_time for memory in self.memories]

    def run_step(
        self, step_number: int, kind: int, rows: np.ndarray, share_offset_s: float = 0.0
    ) -> list[float]:
        """Compute, exchange and join one step, and return the members' end times.

        All shares are complete at time 0, and their other frames arrive share_offset_s earlier.
        """
        end_times = self.start_step(step_number, kind, rows)
        assert not any(memory.has_overflowed for memory in self.memories)
        offsets = np.array([share_offset_s] * (TIMES_BYTES // 8 - 1) + [0.0]).tobytes()
        while shares := [share for memory in self.memories for share in memory.take_unsent_shares()]:
            for receiver, share, _, _ in shares:
                assert self.memories[receiver].call_function(share + offsets, 0.0, 0) == CONTINUE
        for memory in self.memories:
            assert memory.call_function(b"", max(memory.free_time, 0.0), step_number + 1) == STOP
        return end_times

    def get_state(self) -> bytes:
        (state,) = {memory.get_state() for memory in self.memories}
        return state

    def get_preview(self, member: int) -> np.ndarray:
        return view_preview(self._kernels[member], self.memories[member].address).copy()


def view_bytes(address: int, byte_count: int):
    return (ctypes.c_char * byte_count).from_address(address)


def view_preview(kernels: StepKernels, pass_address: int) -> np.ndarray:
    offset = kernels.slots_offset + step.STATE_SLOT * kernels.slot_bytes + HEADER_BYTES + kernels.state_bytes
    return np.frombuffer(view_bytes(pass_address + offset, 4 * kernels.expert_count), np.float32)
