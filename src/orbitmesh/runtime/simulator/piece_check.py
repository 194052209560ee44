"""The simulator's check that a band's satellites charge every piece, and none before its inputs exist.

It shares no timing code with the executor. From the cost model, the units that a step computed and the
arrival times that the links delivered, it derives the earliest time at which any schedule could complete each
frame and the step. The times that the node charges and sends must not be earlier (journal/piece-check.md).
"""

import struct
from array import array
from functools import cache
from math import inf
from typing import Any, Final

import numba
import numpy as np

from orbitmesh.emulation.environment import EmulatedEnvironment
from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.pointers import get_address
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.decode_messages import RoutedShare
from orbitmesh.protocol.step_loan import BYTES_TYPE, compile_loan_function
from orbitmesh.runtime.simulator import piece_bounds, piece_rules
from orbitmesh.satellite.bands.decode.pass_memory import HEADER_BYTES
from orbitmesh.satellite.bands.node import BandSatellite

TOLERANCE: Final = piece_bounds.TOLERANCE
_list_block_ids: Final = piece_bounds.list_block_ids
_NO_STEP: Final = 1 << 30
_STATE: Final = struct.Struct("qd2qdq")
"""The fields of CHECK_DTYPE from violation to is_held."""
_unpack_state: Final = _STATE.unpack_from
_pack_state: Final = _STATE.pack_into


class PhysicsViolationError(Exception):
    pass


@cache
def compile_check_function() -> Any:
    return compile_loan_function(piece_rules.advance_checked_pass)


class PieceCheck:
    """Intercepts one satellite's calls of its environment and its pass function. Times are the node's own."""

    def __init__(
        self, environment: EmulatedEnvironment, context: NodeContext, checks: dict[int, "PieceCheck"]
    ) -> None:
        """Construct it before the node, which binds the environment's methods. checks is by node id."""
        self._environment = environment
        self._checks = checks
        self._step_costs: list[Any] = piece_bounds.list_step_costs(context.costs)
        self._cost_table = piece_bounds.create_cost_table(context.costs)
        self._unit_masks = array("q", [0] * len(self._step_costs))
        self._data = bytearray(piece_rules.CHECK_DTYPE.itemsize)
        self.address: Final[int] = get_address(self._data)
        self._record: Any = np.frombuffer(self._data, piece_rules.CHECK_DTYPE)
        self._record["costs"], self._record["unit_masks"] = (
            self._cost_table.ctypes.data,
            get_address(self._unit_masks),
        )
        self._record["skew_s"], self._record["burst_time"] = environment.skew_s, -inf
        self._write_state(-inf, False)
        index, time = numba.int64, numba.float64
        self._check_sent_burst = specialize_operation(piece_rules.check_sent_burst, index, BYTES_TYPE, index)
        self._record_delivery = specialize_operation(
            piece_rules.record_delivery, index, index, BYTES_TYPE, time, numba.boolean
        )
        self._is_held = False
        self._charged_time = -inf
        self._hold_board: Any = environment.hold_board
        self._charge_board: Any = environment.charge_board
        self._release_board: Any = environment.release_board
        self._reserve_burst: Any = environment.reserve_burst
        hooks: Any = environment
        hooks.hold_board, hooks.release_board = self._handle_hold, self._handle_release
        hooks.charge_board, hooks.reserve_burst = self._handle_charge, self._check_burst

    @property
    def step_count(self) -> int:
        return int(self._record["step_count"].item())

    def attach_node(self, node: BandSatellite) -> None:
        kernels = node.step_kernels
        self._get_block: Any = node.inventory.get_block
        self._burst_bytes: int = kernels.burst_bytes
        self._call_function: Any = kernels.call_function
        self._record["function"] = kernels.get_field("function")
        kernels.set_fields(function=compile_check_function().address, wrapper_data=self.address)
        kernels.call_function = self._check_call
        node.network.subscribe(RoutedShare, self._handle_routed_share)

    def record_share(self, sender: int, burst: bytes, is_routed: bool = False) -> None:
        """Call this when a burst of the right size arrives, before the node or its loan gets it."""
        sender_address = self._checks.get(sender, self).address
        self._record_delivery(self.address, sender_address, burst, self._environment.now, is_routed)

    def _create_error(self, problem: str) -> PhysicsViolationError:
        environment = self._environment
        return PhysicsViolationError(f"node {environment.node_id} at {environment.now:.6f} s: {problem}")

    def _check_time(self, subject: str, time: float, earliest_time: float) -> None:
        if time < earliest_time - TOLERANCE:
            raise self._create_error(f"{subject} {(earliest_time - time) * 1e3:.4f} ms too early")

    def _write_state(self, work_end_time: float, is_held: bool) -> None:
        self._is_held = is_held
        _pack_state(self._data, 0, 0, 0.0, _NO_STEP, 0, work_end_time, int(is_held))

    def _check_steps(self) -> float:
        """Raise for the steps since the last _write_state, and return the end of the board's work."""
        state: tuple[int, float, int, int, float, int] = _unpack_state(self._data)
        violation, amount, first_step, end_step, work_end_time, _ = state
        if violation:
            template = piece_rules.VIOLATIONS[violation]
            raise self._create_error(template.format(amount=amount, milliseconds=f"{amount * 1e3:.4f} ms"))
        for step in range(first_step, end_step):
            unit_mask, self._unit_masks[step] = self._unit_masks[step], 0
            for block_id in _list_block_ids(self._step_costs[step], unit_mask) if unit_mask else ():
                if self._get_block(block_id) is None:
                    raise self._create_error(
                        f"step {step} reads {block_id}, which the satellite does not hold"
                    )
        return work_end_time

    def _handle_hold(self) -> float:
        free_time: float = self._hold_board()
        self._write_state(max(self._check_steps(), free_time), True)
        self._charged_time = max(self._charged_time, free_time)
        return free_time

    def _handle_charge(self, end_time: float) -> None:
        self._check_time("the board's charge ends", end_time, self._check_steps())
        self._write_state(end_time, self._is_held)
        self._charged_time = end_time
        self._charge_board(end_time)

    def _handle_release(self) -> None:
        work_end_time = self._check_steps()
        self._check_time("the board's charge ends", self._charged_time, work_end_time)
        self._write_state(work_end_time, False)
        self._release_board()

    def _handle_routed_share(self, sender: int, message: RoutedShare) -> None:
        if len(message.payload) == self._burst_bytes:
            self.record_share(sender, message.payload, True)

    def _check_call(self, address: int, burst: bytes, time: float) -> int:
        """The rules trust time. The node passes an earlier one only with a share that it has kept."""
        self._check_time("the pass function runs", self._environment.now, time)
        if not burst:
            self._check_time("the pass function's clock is", time, self._environment.now)
        status: int = self._call_function(address, burst, time)
        return status

    def _check_burst(
        self,
        neighbor: int,
        payload: bytes,
        metadata_bytes: int,
        times: tuple[float, ...],
        sizes: tuple[float, ...],
        copy_count: int,
    ) -> None:
        slot = payload[:HEADER_BYTES] + array("d", times + sizes).tobytes()
        self._check_sent_burst(self.address, slot, metadata_bytes)
        self._reserve_burst(neighbor, payload, metadata_bytes, times, sizes, copy_count)
