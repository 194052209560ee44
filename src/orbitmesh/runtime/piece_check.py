"""The simulator's check that a band's satellites charge every piece, and none before its inputs exist.

It shares no timing code with the executor. From the cost model, the units that a kernel call computed and the
arrival times that the links delivered, it derives the earliest time at which any schedule could complete each
frame and the step. The times that the node charges and sends must not be earlier (journal/piece-check.md).
"""

import struct
from math import inf, isnan
from typing import Any, Final

from orbitmesh.emulation.environment import EmulatedEnvironment
from orbitmesh.protocol.band_messages import RoutedShare
from orbitmesh.protocol.context import NodeContext
from orbitmesh.runtime.piece_bounds import (
    TOLERANCE,
    Arrival,
    Frames,
    StepBounds,
    StepCost,
    get_relay_time,
    list_arrivals,
    list_step_costs,
)
from orbitmesh.satellite.bands import step as layout
from orbitmesh.satellite.bands.node import BandSatellite
from orbitmesh.satellite.bands.pass_memory import HEADER_BYTES, TIMES_BYTES, WORD_BYTES, get_share_key

MAX_RECORD_COUNT: Final = 128
"""The size of each table of one satellite, which keeps fewer shares and passes than this."""
_KEPT_SLOT: Final = layout.STATE_SLOT - 1
_STATE_SLOT: Final = layout.STATE_SLOT
_RELAY_SLOT: Final = layout.RELAY_SLOT
_SHARE_MARKER: Final = layout.SHARE_MARKER
_unpack_frames: Final = struct.Struct(f"{TIMES_BYTES // WORD_BYTES}d").unpack_from
_unpack_mask: Final = struct.Struct(f"{layout.UNIT_MASK * WORD_BYTES}xq").unpack_from


class PhysicsViolationError(Exception):
    pass


class PassRecord:
    def __init__(self, memory: bytearray, time: float) -> None:
        self.memory = memory
        self.arrivals = [Arrival(time, 1.0, 0)]
        """The next step's input."""
        self.unit_mask = 0
        self.end_time = -inf


class ShareRecord:
    def __init__(self, ready_times: Frames, sizes: Frames, completion_time: float) -> None:
        self.ready_times = ready_times
        self.sizes = sizes
        self.completion_time = completion_time
        """The true time of its first completion. A step may be repeated after a change of group."""


def _store_record(table: dict[Any, Any], key: Any, value: Any) -> None:
    table[key] = value
    if len(table) > MAX_RECORD_COUNT:
        del table[next(iter(table))]


def _read_mask(data: Any, offset: int) -> int:
    mask: int = _unpack_mask(data, offset)[0]
    return mask


class PieceCheck:
    """Intercepts one satellite's calls of its environment and its step kernels. Times are the node's own."""

    def __init__(
        self, environment: EmulatedEnvironment, context: NodeContext, checks: dict[int, "PieceCheck"]
    ) -> None:
        """Construct it before the node, which binds the environment's methods. checks is by node id."""
        self.step_count = 0
        self.shares: dict[bytes, ShareRecord] = {}
        """This satellite's latest checked shares, by header."""
        self._environment = environment
        self._checks = checks
        self._costs = context.costs
        self._step_costs: list[StepCost] = list_step_costs(context.costs)
        shape = context.model.shape
        preview_format = f"{HEADER_BYTES + shape.hidden_size * WORD_BYTES}x{shape.routed_expert_count}f"
        self._unpack_preview: Any = struct.Struct(preview_format).unpack_from
        self._passes: dict[int, PassRecord] = {}
        self._arrivals: dict[bytes, list[Arrival]] = {}
        self._burst_time = -inf
        self._is_held = False
        self._work_end_time = -inf
        self._charged_time = -inf
        self._hold_board: Any = environment.hold_board
        self._charge_board: Any = environment.charge_board
        self._release_board: Any = environment.release_board
        self._reserve_burst: Any = environment.reserve_burst
        self._receive_frame: Any = environment.receive_frame
        hooks: Any = environment
        hooks.hold_board, hooks.release_board = self._handle_hold, self._handle_release
        hooks.charge_board, hooks.reserve_burst = self._handle_charge, self._check_burst
        hooks.receive_frame = self._handle_frame

    def attach_node(self, node: BandSatellite) -> None:
        kernels = node.step_kernels
        self._get_block: Any = node.inventory.get_block
        self._share_bytes: int = kernels.share_bytes
        self._slot_bytes: int = kernels.slot_bytes
        self._run_step: Any = kernels.run_step
        self._join_step: Any = kernels.join_step
        self._relay_share: Any = kernels.relay_share
        kernels.run_step, kernels.join_step = self._check_step, self._check_join
        kernels.relay_share = self._check_relay
        node.network.subscribe(RoutedShare, self._handle_routed_share)

    def _create_error(self, problem: str) -> PhysicsViolationError:
        environment = self._environment
        return PhysicsViolationError(f"node {environment.node_id} at {environment.now:.6f} s: {problem}")

    def _check_time(self, subject: str, time: float, earliest_time: float) -> None:
        if time < earliest_time - TOLERANCE:
            raise self._create_error(f"{subject} {(earliest_time - time) * 1e3:.4f} ms too early")

    def _handle_hold(self) -> float:
        free_time: float = self._hold_board()
        self._is_held = True
        self._work_end_time = max(self._work_end_time, free_time)
        self._charged_time = max(self._charged_time, free_time)
        return free_time

    def _handle_charge(self, end_time: float) -> None:
        self._check_time("the board's charge ends", end_time, self._work_end_time)
        self._work_end_time = self._charged_time = end_time
        self._charge_board(end_time)

    def _handle_release(self) -> None:
        self._check_time("the board's charge ends", self._charged_time, self._work_end_time)
        self._is_held = False
        self._release_board()

    def _find_share(self, sender: int, header: bytes) -> ShareRecord | None:
        check = self._checks.get(sender)
        return None if check is None else check.shares.get(header)

    def _handle_frame(self, neighbor: int, frame: bytes) -> None:
        if len(frame) == self._share_bytes + TIMES_BYTES and frame[0] == _SHARE_MARKER:
            header, now = frame[:HEADER_BYTES], self._environment.now
            share, self._burst_time = self._find_share(neighbor, header), now
            if share is None:
                # The sender has restarted or moved on, so only the last piece's time is known.
                self._record_arrivals(header, [Arrival(now, 0.0, 0)])
            else:
                offsets: Frames = _unpack_frames(frame, self._share_bytes)
                self._record_arrivals(header, list_arrivals(now, offsets, share.sizes, self._costs))
        self._receive_frame(neighbor, frame)

    def _handle_routed_share(self, sender: int, message: RoutedShare) -> None:
        header = message.payload[:HEADER_BYTES]
        if share := self._find_share(sender, header):
            self._check_time("a routed share arrives", self._environment.time, share.completion_time)
        self._record_arrivals(header, self._get_arrivals(header))

    def _record_arrivals(self, header: bytes, arrivals: list[Arrival]) -> None:
        if header not in self._arrivals:
            _store_record(self._arrivals, header, arrivals)

    def _get_arrivals(self, header: bytes) -> list[Arrival]:
        """The node handles a routed share, which is one piece, before _handle_routed_share does."""
        return self._arrivals.get(header) or [Arrival(self._environment.now, 1.0, 0)]

    def _check_step(self, *arguments: Any) -> float:
        memory: bytearray = arguments[6]
        preview: tuple[float, ...] = self._unpack_preview(memory, _STATE_SLOT * self._slot_bytes)
        end_time: float = self._run_step(*arguments)
        if isnan(end_time):
            return end_time
        self.step_count += 1
        run_id, position, _, step, _ = get_share_key(bytes(memory[:HEADER_BYTES]))
        now, cost, record = self._environment.now, self._step_costs[step], self._passes.get(run_id)
        if record is None or record.memory is not memory:
            record = PassRecord(memory, now)
            _store_record(self._passes, run_id, record)
        if not self._is_held:
            raise self._create_error(f"step {step} runs on a board that is not held")
        self._check_time("the board's charge ends", self._charged_time, self._work_end_time)
        self._check_time("a step runs", now, self._work_end_time)

        # Only the wake-up for a burst may time work from the arrival of an earlier frame.
        start_time = self._work_end_time if self._burst_time == now else now
        if cost.quarter_block_ids and not self._is_preview_right(preview, memory):
            for arrival in record.arrivals:
                start_time = max(start_time, arrival.time)
        bounds = StepBounds(cost, position, start_time, record.arrivals)
        record.unit_mask, record.end_time = 0, end_time
        for slot in range(_STATE_SLOT):
            mask = _read_mask(memory, slot * self._slot_bytes)
            record.unit_mask |= mask
            bounds.add_units(mask)
            if mask and slot != _KEPT_SLOT:
                share = self._record_share(memory, slot, cost)
                for frame in range(len(share.sizes)):
                    size = share.sizes[frame]
                    if size >= 0:
                        if frame:
                            bounds.add_piece(size / self._costs.state_bytes)
                        self._check_time("a frame is ready", share.ready_times[frame], bounds.get_time())
        bounds.add_output(1.0)
        self._check_time("a step ends", end_time, bounds.get_time())
        for block_id in cost.list_block_ids(record.unit_mask):
            if self._get_block(block_id) is None:
                raise self._create_error(f"step {step} reads {block_id}, which the satellite does not hold")
        self._work_end_time = end_time
        return end_time

    def _is_preview_right(self, preview: tuple[float, ...], memory: bytearray) -> bool:
        gates: tuple[float, ...] = self._unpack_preview(memory, _STATE_SLOT * self._slot_bytes)
        lowest_chosen, highest_other = inf, -inf
        for expert in range(len(gates)):
            if gates[expert] > 0:
                lowest_chosen = min(lowest_chosen, preview[expert])
            else:
                highest_other = max(highest_other, preview[expert])
        return lowest_chosen > highest_other

    def _record_share(self, memory: bytearray, slot: int, cost: StepCost) -> ShareRecord:
        """Check the sizes of the slot's frames."""
        start = slot * self._slot_bytes
        header = bytes(memory[start : start + HEADER_BYTES])
        ready_times: Frames = _unpack_frames(memory, start + self._share_bytes)
        sizes: Frames = _unpack_frames(memory, start + self._share_bytes + TIMES_BYTES)
        row_bytes = cost.row_bytes * cost.get_share(_read_mask(memory, start))
        if max(sizes[0], 0.0) < row_bytes + cost.preview_bytes - TOLERANCE:
            raise self._create_error(f"the KV rows and the preview are charged only {sizes[0]} bytes")
        sum_bytes = 0.0
        for frame in range(1, len(sizes)):
            sum_bytes += max(sizes[frame], 0.0)
        if sum_bytes < cost.sum_bytes - TOLERANCE:
            raise self._create_error(f"a partial sum is charged only {sum_bytes} bytes")
        previous = self.shares.pop(header, None)
        time = ready_times[-1] - self._environment.skew_s
        share = ShareRecord(ready_times, sizes, time if previous is None else previous.completion_time)
        _store_record(self.shares, header, share)
        return share

    def _check_relay(self, parameters: Any, memory: bytearray, inbound: bytes) -> None:
        self._relay_share(parameters, memory, inbound)
        own_times: Frames = _unpack_frames(memory, self._share_bytes)
        share = self._record_share(memory, _RELAY_SLOT, self._step_costs[get_share_key(inbound)[3]])
        arrivals, fraction = self._get_arrivals(inbound[:HEADER_BYTES]), 0.0
        for frame in range(len(share.sizes)):
            if share.sizes[frame] >= 0:
                fraction += share.sizes[frame] / self._costs.state_bytes if frame else 0.0
                earliest_time = max(own_times[frame], get_relay_time(arrivals, fraction))
                self._check_time("a relayed frame is ready", share.ready_times[frame], earliest_time)

    def _check_burst(
        self,
        neighbor: int,
        payload: bytes,
        metadata_bytes: int,
        times: Frames,
        sizes: Frames,
        copy_count: int,
    ) -> None:
        share = self.shares.get(payload[:HEADER_BYTES])
        if share is None:
            raise self._create_error("a burst has a share that no step computed")
        if sizes != share.sizes or metadata_bytes < HEADER_BYTES:
            raise self._create_error(f"a burst is charged {metadata_bytes} + {sizes} bytes for {share.sizes}")
        for frame in range(len(times)):
            self._check_time("a frame is sent", times[frame], share.ready_times[frame])
        self._reserve_burst(neighbor, payload, metadata_bytes, times, sizes, copy_count)

    def _check_join(self, parameters: Any, memory: bytearray, rows: Any, kind: int, inbound: bytes) -> None:
        record = self._passes[get_share_key(bytes(memory[:HEADER_BYTES]))[0]]
        self._check_time("a step's result is used", self._environment.now, record.end_time)
        record.arrivals, mask = [], record.unit_mask
        for offset in range(0, len(inbound), self._share_bytes + TIMES_BYTES + WORD_BYTES):
            header, share_mask = inbound[offset : offset + HEADER_BYTES], _read_mask(inbound, offset)
            record.arrivals.extend(self._get_arrivals(header))
            self._arrivals.pop(header, None)
            if mask & share_mask:
                raise self._create_error(f"a join adds the units {mask & share_mask:#x} twice")
            mask |= share_mask
        self._join_step(parameters, memory, rows, kind, inbound)
