"""Writes a GroupPass into a step loan, and reads back how far the loan has taken it."""

import struct
from functools import cache
from math import inf
from typing import Any, Final

import numba
import numpy as np

from orbitmesh.placement.bands.group_model import MemberSchedule
from orbitmesh.pointers import get_address
from orbitmesh.protocol import step_loan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.satellite.bands import lent_steps, step
from orbitmesh.satellite.bands.group_pass import COPY_COUNT, GroupPass, ShareExchange
from orbitmesh.satellite.bands.pass_memory import (
    HEADER_BYTES,
    TIMES_BYTES,
    WORD_BYTES,
    StepKernels,
    read_share,
)

OUTBOX_SIZE: Final = step_loan.OUTBOX_SIZE
_FIELDS: Final[Any] = lent_steps.LOAN_DTYPE.fields
_PROGRESS_OFFSET: Final[int] = _FIELDS["outbox_sides"][1]
_PASS_OFFSET: Final[int] = _FIELDS["stop_step"][1]
_PROGRESS: Final = struct.Struct(f"{OUTBOX_SIZE}q2q3d4q")
"""The fields from outbox_sides to relay_flags."""
_pack_progress: Final = _PROGRESS.pack_into
_unpack_progress: Final = _PROGRESS.unpack_from
_pack_pass: Final = struct.Struct("4q").pack
"""The fields from stop_step to row_capacity."""


@cache
def compile_loan_function(block_dtype: np.dtype[Any]) -> Any:
    """A launcher calls this before it forks."""
    function = (
        lent_steps.advance_float32_loan if block_dtype == np.float32 else lent_steps.advance_bfloat16_loan
    )
    signature = numba.int64(numba.int64, numba.int64, numba.float64)
    return numba.cfunc(signature, cache=True, error_model="numpy")(function)


def _pack_schedule(schedule: MemberSchedule, member: int) -> bytes:
    """Return the fields from steps to transfers."""
    masks = np.zeros(_FIELDS["expected_masks"][0].shape, np.int64)
    transfers = np.tile([-1, 0, 0], (*_FIELDS["transfers"][0].shape[:2], 1))
    for kind in range(len(masks)):
        masks[kind, : len(schedule.expected_masks[kind])] = schedule.expected_masks[kind]
        for index, transfer in enumerate(schedule.transfers[kind]):
            transfers[kind, index] = (transfer.portion, transfer.receiver > member, transfer.relayed_mask)
    return struct.pack("q", schedule.steps.ctypes.data) + masks.tobytes() + transfers.tobytes()


class PassLoan:
    def __init__(
        self,
        node_id: int,
        context: NodeContext,
        kernels: StepKernels,
        exchange: ShareExchange,
        timeout_s: float,
    ) -> None:
        self._node_id = node_id
        self._kernels = kernels
        self._exchange = exchange
        self._layer_count: int = context.model.shape.layer_count
        self._inbound_bytes: int = kernels.share_bytes + TIMES_BYTES + WORD_BYTES
        self._inbox = bytearray(lent_steps.MAX_SHARE_COUNT * self._inbound_bytes)
        self._outbox = bytearray(OUTBOX_SIZE * kernels.slot_bytes)
        self._data = bytearray(lent_steps.LOAN_DTYPE.itemsize)
        self._schedules: dict[int, bytes] = {}
        """By the id of a MemberSchedule, all of which the GroupModel keeps alive."""
        self._pass: GroupPass | None = None
        self._terms = (get_address(self._data), -1, -1)
        self._layer_rows = bytearray(WORD_BYTES * self._layer_count)
        self._layer_rows_address = get_address(self._layer_rows)
        arrays = ("parameters", "frequencies", "weights", "offsets", "previews")
        values = dict(
            zip(arrays, (np.asarray(array).ctypes.data for array in kernels.model), strict=True)
        ) | {
            "function": compile_loan_function(context.model.block_dtype).address,
            "burst_bytes": kernels.share_bytes + TIMES_BYTES,
            "marker": step.SHARE_MARKER,
            "metadata_bytes": HEADER_BYTES,
            "copy_count": COPY_COUNT,
            "outbox": get_address(self._outbox),
            "inbox": get_address(self._inbox),
            "timeout_s": timeout_s,
            "layer_count": self._layer_count,
        }
        for name, value in values.items():
            np.frombuffer(self._data, lent_steps.LOAN_DTYPE)[name] = value

    def lend_pass(self, current: GroupPass, stop_step: int, deadline: float) -> tuple[int, int, int]:
        """current must have started a layer's step, and have none of its shares."""
        if current is not self._pass:
            self._describe_pass(current, stop_step)
        relay_flags, free_time = 0, current.step_end_time
        for index, transfer in enumerate(current.list_transfers()):
            relay_flags |= (transfer.relayed_mask != 0) << index
        _pack_progress(
            self._data,
            _PROGRESS_OFFSET,
            0,
            0,
            0,
            0,
            0,
            0,
            inf,
            deadline,
            free_time,
            current.step,
            1,
            0,
            relay_flags,
        )
        return self._terms

    def return_pass(self) -> float:
        """Return the time at which the step's shares are overdue."""
        current = self._pass
        assert current is not None
        values = _unpack_progress(self._data, _PROGRESS_OFFSET)
        written_count: int = values[OUTBOX_SIZE]
        sent_count: int = values[OUTBOX_SIZE + 1]
        deadline, free_time, step_number, is_started, received_flags, relay_flags = values[OUTBOX_SIZE + 3 :]
        for number in range(max(written_count - OUTBOX_SIZE, 0), written_count):
            index = number % OUTBOX_SIZE
            share = read_share(self._outbox, index, self._kernels)
            self._exchange.send_share(
                self._terms[1 + values[index]], share, is_transmitted=number < sent_count
            )
        for index in range(int(received_flags).bit_length()):
            if received_flags >> index & 1:
                self._exchange.add_share(
                    bytes(self._inbox[index * self._inbound_bytes : (index + 1) * self._inbound_bytes])
                )
        current.skip_to_step(step_number, bool(is_started), free_time, relay_flags)
        return float(deadline)

    def release_pass(self) -> None:
        """Let go of the last pass's memory and KV rows."""
        self._pass = None

    def _describe_pass(self, current: GroupPass, stop_step: int) -> None:
        self._pass, group, stream = current, current.group, current.stream
        member = group.index(self._node_id)
        lower, upper = (
            group[member - 1] if member else -1,
            group[member + 1] if member + 1 < len(group) else -1,
        )
        self._terms = (self._terms[0], lower, upper)
        schedule = self._schedules.get(id(current.schedule))
        if schedule is None:
            schedule = self._schedules[id(current.schedule)] = _pack_schedule(current.schedule, member)
        self._layer_rows[:] = stream.get_layer_addresses(self._layer_count)
        fields = _pack_pass(
            stop_step, current.memory.get_address(), self._layer_rows_address, len(stream.token_ids)
        )
        self._data[_PASS_OFFSET : _PASS_OFFSET + len(fields) + len(schedule)] = fields + schedule
