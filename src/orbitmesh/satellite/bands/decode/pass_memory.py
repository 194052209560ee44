"""The interpreter's access to a pass's record and arrays, which pass_function.py works on."""

import struct
from functools import cache, partial
from math import inf
from typing import Any, Final

import numpy as np

from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.model.kernels.arithmetic import FixedArray, FloatArray
from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.model.steps import get_preview_block_id
from orbitmesh.placement.bands.group_model import MemberSchedule
from orbitmesh.placement.bands.step_timing import COPY_COUNT, FRAME_COUNT, PIECE_COUNT
from orbitmesh.pointers import create_struct, get_address
from orbitmesh.protocol import step_loan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.satellite.bands.decode import pass_function, step
from orbitmesh.satellite.kv.kv_cache import StreamRows

WORD_BYTES: Final = 8
HEADER_BYTES: Final = step.HEADER_WORD_COUNT * WORD_BYTES
TIMES_BYTES: Final = FRAME_COUNT * WORD_BYTES
SHARE_TIMEOUT_HOP_COUNT: Final = 10
"""A share is requested this many link delays after the end of the own work, which allows for a detour."""
_OUTBOX_SIZE: Final = step_loan.OUTBOX_SIZE
_STATE_SLOT: Final = step.STATE_SLOT
_SHARE_MARKER: Final = step.SHARE_MARKER
_FIELDS: Final[Any] = pass_function.PASS_DTYPE.fields
_create_struct: Final = partial(create_struct, pass_function.PASS_DTYPE)
_PROGRESS_OFFSET: Final[int] = _FIELDS["written_count"][1]
_unpack_progress: Final = _create_struct(
    *("written_count", "sent_count", "wake_time", "deadline", "free_time", "stop_step"),
    *("step", "is_step_started", "has_overflowed", "received_flags"),
).unpack_from
_LIMITS_OFFSET: Final[int] = _FIELDS["wake_time"][1]
_pack_limits: Final = _create_struct("wake_time", "deadline", "free_time", "stop_step").pack_into
_PASS_OFFSET: Final[int] = _FIELDS["head_kind"][1]
_pack_pass: Final = _create_struct(
    "head_kind", "end_step", "row_capacity", "schedule", "layer_rows", "gates", "slots", "inbox"
).pack_into
_OUTBOX_OFFSET: Final[int] = _FIELDS["outbox"][1]
_SIDES_OFFSET: Final[int] = _FIELDS["outbox_sides"][1]
_SENT_COUNT_OFFSET: Final[int] = _FIELDS["sent_count"][1]
_STEP_OFFSET: Final[int] = _FIELDS["step"][1]
_RESUME_TIME_OFFSET: Final[int] = _FIELDS["resume_time"][1]
_TIMEOUT_OFFSET: Final[int] = _FIELDS["timeout_s"][1]
_ROWS_OFFSET: Final[int] = pass_function.PASS_DTYPE.itemsize
_pack_integer: Final = struct.Struct("q").pack_into
_pack_time: Final = struct.Struct("d").pack_into
_pack_header: Final = struct.Struct("9qd").pack_into
_pack_input_times: Final = struct.Struct(f"{PIECE_COUNT}d").pack_into
_unpack_time: Final = struct.Struct("d").unpack_from
_unpack_frames: Final = struct.Struct(f"{FRAME_COUNT}d").unpack_from
_unpack_key: Final = struct.Struct("8x5q").unpack_from
_unpack_authors: Final = struct.Struct(f"{step.AUTHOR * WORD_BYTES}x2q").unpack_from
_unpack_token: Final = struct.Struct(f"{step.TOKEN_ID * WORD_BYTES}xqd").unpack_from

Share = tuple[int, bytes, tuple[float, ...], tuple[float, ...]]
"""(receiver, a slot's share, the time at which each frame is ready, the frames' full sizes)"""
Arrival = tuple[bytes, float]
"""A burst, and the time at which its last frame arrived."""
ShareKey = tuple[int, int, int, int, int]
"""(run id, position, epoch, step, unit mask)"""


def get_share_key(share: bytes) -> ShareKey:
    key: ShareKey = _unpack_key(share)
    return key


def get_share_authors(share: bytes) -> list[int]:
    return [author for author in _unpack_authors(share) if author >= 0]


@cache
def compile_pass_function(block_dtype: np.dtype[Any]) -> Any:
    is_float32 = block_dtype == np.float32
    return step_loan.compile_loan_function(
        pass_function.advance_float32_pass if is_float32 else pass_function.advance_bfloat16_pass
    )


def _create_schedule_record(schedule: MemberSchedule, member: int) -> Any:
    records = np.zeros(1, pass_function.SCHEDULE_DTYPE)
    records["steps"], masks, transfers = (
        schedule.steps.ctypes.data,
        records["expected_masks"],
        records["transfers"],
    )
    transfers[..., 0] = -1
    for kind in range(len(schedule.transfers)):
        masks[0, kind, : len(schedule.expected_masks[kind])] = schedule.expected_masks[kind]
        for index, transfer in enumerate(schedule.transfers[kind]):
            transfers[0, kind, index] = (transfer.portion, transfer.receiver > member, transfer.relayed_mask)
    return records


class StepKernels:
    """What a satellite's passes share. Constructing one compiles, so a launcher does that before it forks."""

    def __init__(self, context: NodeContext) -> None:
        assert context.group_model is not None
        shape = context.model.shape
        word_count = step.count_share_words(shape.hidden_size, shape.expert_count, shape.kv_size)
        self.layer_count: int = shape.layer_count
        self.expert_count: int = shape.expert_count
        self.timeout_s: float = SHARE_TIMEOUT_HOP_COUNT * context.group_model.get_hop_time()
        self.state_bytes: int = shape.hidden_size * WORD_BYTES
        self.share_bytes: int = word_count * WORD_BYTES
        self.burst_bytes: int = self.share_bytes + TIMES_BYTES
        self.slot_bytes: int = self.burst_bytes + TIMES_BYTES
        gates_word_count = ((self.layer_count + 1) * self.expert_count + 1) // 2
        self.gates_offset: int = _ROWS_OFFSET + (self.layer_count + 1) * 2 * WORD_BYTES
        self.slots_offset: int = self.gates_offset + gates_word_count * WORD_BYTES
        self.inbox_offset: int = self.slots_offset + step.SLOT_COUNT * self.slot_bytes
        self.outbox_offset: int = self.inbox_offset + pass_function.INBOX_SIZE * (
            self.burst_bytes + WORD_BYTES
        )
        self.memory_bytes: int = self.outbox_offset + _OUTBOX_SIZE * self.slot_bytes
        self.call_function = specialize_operation(step_loan.call_loan_function, *step_loan.CALL_SIGNATURE)
        self.record = bytearray(_ROWS_OFFSET)
        """The first value of each pass's record."""
        self._arrays: dict[str, Any] = {}
        self._schedules: dict[int, tuple[int, MemberSchedule, Any]] = {}
        """By the id of a schedule: the address of its record, and the objects that this keeps alive."""
        self.set_fields(
            function=compile_pass_function(context.model.block_dtype).address,
            burst_bytes=self.burst_bytes,
            marker=_SHARE_MARKER,
            metadata_bytes=HEADER_BYTES,
            copy_count=COPY_COUNT,
            wake_time=inf,
            last_share_time=-inf,
            resume_time=-inf,
            timeout_s=self.timeout_s,
            layer_count=self.layer_count,
            parameters=context.kernels.parameters,
            frequencies=context.kernels.frequencies,
        )
        self.set_catalog(context.catalog)

    def set_catalog(self, catalog: BlockCatalog) -> None:
        """Have later passes read the blocks of catalog, whose previews are adjacent in memory."""
        previews = catalog.get_block(get_preview_block_id(0))
        self.set_fields(weights=catalog.weights, offsets=catalog.offsets, previews=previews)

    def get_field(self, name: str) -> Any:
        return np.frombuffer(self.record, pass_function.PASS_DTYPE)[name].item()

    def set_fields(self, **values: Any) -> None:
        """Set fields of the record. An array is kept alive, and its field gets its address."""
        for name, value in values.items():
            if isinstance(value, np.ndarray):
                self._arrays[name] = value
            number = value.ctypes.data if isinstance(value, np.ndarray) else value
            np.frombuffer(self.record, pass_function.PASS_DTYPE)[name] = number

    def get_schedule_address(self, schedule: MemberSchedule, member: int) -> int:
        entry = self._schedules.get(id(schedule))
        if entry is None:
            records = _create_schedule_record(schedule, member)
            entry = self._schedules[id(schedule)] = (records.ctypes.data, schedule, records)
        return entry[0]


class PassMemory:
    """The attributes that are named like fields of the record have their values at the last read_progress."""

    def __init__(self, kernels: StepKernels, key: tuple[int, int, int], author: int, state: bytes) -> None:
        """key is (run id, position, epoch)."""
        self._kernels = kernels
        self._data = data = bytearray(kernels.memory_bytes)
        self._state_offset = start = kernels.slots_offset + _STATE_SLOT * kernels.slot_bytes
        data[:_ROWS_OFFSET] = kernels.record
        _pack_header(data, start, _SHARE_MARKER, key[0], key[1], key[2], 0, 0, author, -1, -1, 0.0)
        data[start + HEADER_BYTES : start + HEADER_BYTES + len(state)] = state
        self.key: Final = key
        self.address: Final[int] = get_address(data)
        self.neighbors = (-1, -1)
        """The lower and the upper adjacent member, or -1 for none."""
        self._author = author
        self._written_count = self._sent_count = 0
        self.wake_time = self.deadline = inf
        self.free_time = -inf
        self.step = 0
        self.is_step_started = self.has_overflowed = False
        self._received_flags = 0

    def assign_work(
        self,
        first_step: int,
        end_step: int,
        head_kind: int,
        group: tuple[int, ...],
        schedule: MemberSchedule,
        stream: StreamRows,
    ) -> None:
        """The caller keeps stream alive while it advances the pass."""
        kernels, data, address, member = self._kernels, self._data, self.address, group.index(self._author)
        self.step = first_step
        self.neighbors = (
            group[member - 1] if member else -1,
            group[member + 1] if member + 1 < len(group) else -1,
        )
        row_addresses = stream.get_layer_addresses(kernels.layer_count)
        data[_ROWS_OFFSET : _ROWS_OFFSET + len(row_addresses)] = row_addresses
        _pack_integer(data, _STEP_OFFSET, first_step)
        _pack_integer(data, _OUTBOX_OFFSET, address + kernels.outbox_offset)
        _pack_pass(
            data,
            _PASS_OFFSET,
            head_kind,
            end_step,
            stream.capacity,
            kernels.get_schedule_address(schedule, member),
            address + _ROWS_OFFSET,
            address + kernels.gates_offset,
            address + kernels.slots_offset,
            address + kernels.inbox_offset,
        )

    def set_input_time(self, time: float) -> None:
        """Record that the whole state has been there since time."""
        _pack_input_times(self._data, self._state_offset + self._kernels.share_bytes, *[time] * PIECE_COUNT)

    def set_timeout(self, timeout_s: float) -> None:
        _pack_time(self._data, _TIMEOUT_OFFSET, timeout_s)

    def set_resume_time(self, time: float) -> None:
        """Record that the board may have run other work until time."""
        _pack_time(self._data, _RESUME_TIME_OFFSET, time)

    def write_limits(self, stop_step: int) -> None:
        """Write stop_step, and the attributes wake_time, deadline and free_time, to the record."""
        _pack_limits(self._data, _LIMITS_OFFSET, self.wake_time, self.deadline, self.free_time, stop_step)

    def call_function(self, burst: bytes, now: float, stop_step: int) -> int:
        """Advance the pass and return the function's status. An empty burst stands for the timer."""
        self.write_limits(stop_step)
        status: int = self._kernels.call_function(self.address, burst, now)
        self.read_progress()
        return status

    def read_progress(self) -> None:
        values: tuple[int, int, float, float, float, int, int, int, int, int] = _unpack_progress(
            self._data, _PROGRESS_OFFSET
        )
        self._written_count, self._sent_count = values[0], values[1]
        self.wake_time, self.deadline, self.free_time = values[2], values[3], values[4]
        self.step, self.is_step_started, self.has_overflowed = values[6], values[7] != 0, values[8] != 0
        self._received_flags = values[9]

    @property
    def has_unsent_shares(self) -> bool:
        return self._sent_count < self._written_count

    def count_sent_shares(self, count: int) -> None:
        """The driver has already counted them in the record."""
        self._sent_count += count

    def take_unsent_shares(self) -> list[Share]:
        shares = [self._read_share(number) for number in range(self._sent_count, self._written_count)]
        if shares:
            self._sent_count = self._written_count
            _pack_integer(self._data, _SENT_COUNT_OFFSET, self._sent_count)
        return shares

    def list_recent_shares(self) -> list[Share]:
        """Return those of the last two steps at least. No member is further behind."""
        count = self._written_count
        return [self._read_share(number) for number in range(max(count - _OUTBOX_SIZE, 0), count)]

    def list_arrivals(self) -> list[Arrival]:
        """Return the shares that have arrived for the last started step."""
        arrivals: list[Arrival] = []
        size = self._kernels.burst_bytes
        for index in range(self._received_flags.bit_length()):
            if self._received_flags >> index & 1:
                start = self._kernels.inbox_offset + index * (size + WORD_BYTES)
                arrivals.append(
                    (bytes(self._data[start : start + size]), _unpack_time(self._data, start + size)[0])
                )
        return arrivals

    def get_state(self, slot: int = _STATE_SLOT) -> bytes:
        start = self._kernels.slots_offset + slot * self._kernels.slot_bytes + HEADER_BYTES
        return bytes(self._data[start : start + self._kernels.state_bytes])

    def get_state_array(self) -> FixedArray:
        return np.frombuffer(self.get_state(), np.int64).reshape(1, -1)

    def get_candidate(self) -> tuple[int, float]:
        """Return the best token id and its logit, after the head's join."""
        candidate: tuple[int, float] = _unpack_token(self._data, self._state_offset)
        return candidate

    def copy_gates(self) -> FloatArray:
        """Return [layer, 1, expert]. They are 0 in the layers whose router has not run."""
        kernels = self._kernels
        count = kernels.layer_count * kernels.expert_count
        gates = np.frombuffer(self._data, np.float32, count, kernels.gates_offset)
        return gates.reshape(kernels.layer_count, 1, -1).copy()

    def list_chosen_experts(self, layer: int) -> list[int]:
        count = self._kernels.expert_count
        gates = struct.unpack_from(f"{count}f", self._data, self._kernels.gates_offset + layer * count * 4)
        return [expert for expert in range(count) if gates[expert]]

    def _read_share(self, number: int) -> Share:
        data, index = self._data, number % _OUTBOX_SIZE
        start = self._kernels.outbox_offset + index * self._kernels.slot_bytes
        end = start + self._kernels.share_bytes
        receiver = self.neighbors[1] if data[_SIDES_OFFSET + index * WORD_BYTES] else self.neighbors[0]
        ready_times: tuple[float, ...] = _unpack_frames(data, end)
        byte_counts: tuple[float, ...] = _unpack_frames(data, end + TIMES_BYTES)
        return receiver, bytes(data[start:end]), ready_times, byte_counts
