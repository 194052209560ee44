"""Does for one simulated satellite what its process's wait loop does with a stop loan."""

import ctypes
from collections.abc import Callable
from math import inf
from typing import Any, Final

from orbitmesh.emulation.clock import Timer
from orbitmesh.emulation.environment import EmulatedEnvironment
from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.protocol import step_loan, stop_loan
from orbitmesh.protocol.chunk_format import decode_chunk, is_chunk
from orbitmesh.runtime.simulator.piece_check import PhysicsViolationError
from orbitmesh.runtime.simulator.stop_check import StopCheck
from orbitmesh.satellite.bands.node import BandSatellite
from orbitmesh.scenario.costs import CostModel

_CONTINUE: Final = step_loan.CONTINUE
_REJECT: Final = step_loan.REJECT


class StopBorrower:
    """It takes the loan when a chunk arrives, and keeps it across frames that have nothing else for the node.

    Outputs leave through Network.send, where tests can see and drop them.
    """

    def __init__(
        self, environment: EmulatedEnvironment, node: BandSatellite, costs: CostModel, check: StopCheck | None
    ) -> None:
        self._environment = environment
        self._node = node
        self._costs = costs
        self._check = check
        self._loan = 0
        self._timer: Timer | None = None
        self._timer_callback: Final[Callable[[], None]] = self._handle_timer
        self._run_event: Any = specialize_operation(stop_loan.run_stop_event, *step_loan.CALL_SIGNATURE)
        node.network.intercept_payload = self._handle_payload

    def prepare_event(self, timer: Timer) -> None:
        """Return the loan, unless the event is its timer or a frame that changes no link's state."""
        if self._loan and timer is not self._timer:
            is_frame = timer.callback is self._environment.receive_frame
            if not is_frame or self._node.network.is_neighbor_silent(timer.arguments[0]):
                self.return_stops()

    def return_stops(self) -> None:
        if self._loan:
            self._loan = 0
            self._set_timer(inf)
            self._node.return_stops()

    def _handle_payload(self, payload: bytes) -> bool:
        if not is_chunk(payload):
            self.return_stops()
            return False
        if self._check is not None:
            self._check.record_payload(payload)
        self._loan = self._loan or self._node.lend_stops()
        return bool(self._loan) and self._run_loan(payload) != _REJECT

    def _handle_timer(self) -> None:
        self._timer = None
        self._run_loan(b"")

    def _run_loan(self, chunk: bytes) -> int:
        result: tuple[int, float, int, int, int, int] = self._run_event(
            self._loan, chunk, self._environment.time
        )
        status, wake_time, address, size, extra_bytes, receiver = result
        if address:
            output = decode_chunk(ctypes.string_at(address, size))
            if extra_bytes != output.get_extra_bytes(self._costs):
                raise PhysicsViolationError(f"a lent stop charges its output extra_bytes={extra_bytes}")
            self._node.network.send(receiver, output)
        if status == _CONTINUE:
            self._set_timer(wake_time)
        else:
            self.return_stops()
        return status

    def _set_timer(self, time: float) -> None:
        if self._timer is not None:
            if self._timer.time == time:
                return
            self._timer.cancel()
        self._timer = self._environment.add_timer(time, self._timer_callback) if time < inf else None
