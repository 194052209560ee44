"""Groups that run satellite/bands/step.py without links, timers or a cluster."""

from copy import copy

import numpy as np

from orbitmesh.model import steps
from orbitmesh.model.checkpoint import Checkpoint
from orbitmesh.model.packing import pack_tensors, unpack_matrix
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.placement.bands.group_model import ATTENTION, MemberSchedule
from orbitmesh.protocol.context import NodeContext
from orbitmesh.runtime.deployment import create_deployment
from orbitmesh.satellite.bands import step
from orbitmesh.satellite.bands.pass_memory import (
    HEADER_BYTES,
    TIMES_BYTES,
    PassMemory,
    StepKernels,
    add_arrival_time,
    get_share_key,
)
from orbitmesh.scenario.loading import load_scenario
from tests.support.models import ForwardPass, create_chat_prompt

BFLOAT16_NAN = 0x7FC0
BAND_SETTINGS = ("service.layout=bands", "board.gflops=7.28", "board.memory_bandwidth_gb_s=12.8")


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
    kernels.model = (*kernels.model[:2], weights, *kernels.model[3:])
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
        self.memories = [PassMemory(item, 1, position, 1, index, state) for index, item in enumerate(kernels)]
        self.rows: list[np.ndarray] = []
        self._kernels = kernels

    def run_step(
        self, step_number: int, kind: int, rows: np.ndarray, share_offset_s: float = 0.0
    ) -> list[float]:
        """Compute, exchange and join one step, and return the members' end times.

        All shares are complete at time 0, and their other frames arrive share_offset_s earlier.
        """
        if kind == ATTENTION or not self.rows:
            self.rows = [rows.copy() for _ in self.memories]
        members = list(zip(self.memories, self.schedules, self.rows, strict=True))
        end_times = [
            memory.run_step(item.steps, own, step_number, kind, -1.0) for memory, item, own in members
        ]
        assert np.isfinite(end_times).all()
        offsets = np.array([share_offset_s] * (TIMES_BYTES // 8 - 1) + [0.0]).tobytes()
        inboxes: list[dict[int, bytes]] = [{} for _ in members]
        transfers = [
            (sender, *item) for sender, own in enumerate(self.schedules) for item in own.transfers[kind]
        ]
        for sender, slot, receiver, relayed_mask in sorted(transfers, key=lambda transfer: transfer[3]):
            if relayed_mask:
                self.memories[sender].relay_share(inboxes[sender][relayed_mask])
            share = self.memories[sender].get_share(step.RELAY_SLOT if relayed_mask else slot)[0]
            inboxes[receiver][get_share_key(share)[4]] = add_arrival_time(share + offsets, 0.0)
        for (memory, schedule, own), inbox in zip(members, inboxes, strict=True):
            assert sorted(inbox) == sorted(schedule.expected_masks[kind])
            memory.join_step(own, kind, list(inbox.values()))
        return end_times

    def get_state(self) -> bytes:
        (state,) = {memory.get_state() for memory in self.memories}
        return state

    def get_preview(self, member: int) -> np.ndarray:
        kernels, share = self._kernels[member], self.memories[member].get_share(step.STATE_SLOT)[0]
        return np.frombuffer(share, np.float32, kernels.expert_count, HEADER_BYTES + kernels.state_bytes)
