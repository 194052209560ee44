"""The simulator's events: timers, arrivals, and the step loans of satellites."""

import ctypes
from collections.abc import Callable
from math import inf
from random import Random
from typing import Any, Final

import numba

from orbitmesh.emulation.clock import NodeClock, Timer, TimerQueue
from orbitmesh.emulation.environment import EmulatedEnvironment
from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.pointers import get_address
from orbitmesh.protocol import step_loan
from orbitmesh.runtime.common import loan_bursts
from orbitmesh.runtime.simulator.calendar_queue import CalendarQueue
from orbitmesh.runtime.simulator.impairments import Impairments
from orbitmesh.runtime.simulator.piece_check import PieceCheck
from orbitmesh.runtime.simulator.stop_borrower import StopBorrower
from orbitmesh.satellite.bands.decode import step
from orbitmesh.satellite.bands.node import BandSatellite

MAX_PAUSED_EVENT_COUNT: Final = 8192
"""A paused node loses further payloads, as a full socket buffer does."""
_SHARE_MARKER: Final = step.SHARE_MARKER
_CONTINUE: Final = step_loan.CONTINUE
_REJECT: Final = step_loan.REJECT


class EventLoop:
    def __init__(self, node_count: int, start_time: float, random: Random) -> None:
        self.now = start_time
        self.timers: Final[TimerQueue] = CalendarQueue()
        self.impairments: Impairments | None = None
        self.environments: Final[list[EmulatedEnvironment | None]] = [None] * node_count
        """By node id, or None while the node is killed."""
        self.borrowers: Final[list[PassBorrower | None]] = [None] * node_count
        self.paused_events: Final[dict[NodeClock, list[Timer]]] = {}
        self._random = random

    def run_until(self, time: float) -> None:
        while timer := self.timers.pop_due_timer(time):
            clock = timer.clock
            if clock.is_running:
                self.now = timer.time
                borrower = self.borrowers[clock.node_id] if isinstance(clock, EmulatedEnvironment) else None
                if borrower is None or not borrower.handle_event(timer):
                    clock.advance_time(timer.time)
                    callback = timer.callback
                    callback(*timer.arguments)
            elif clock in self.paused_events:
                self.paused_events[clock].append(timer)
        self.now = max(self.now, time)

    def enter_node(self, environment: EmulatedEnvironment) -> None:
        """Call this before any use of a node outside its own events."""
        if borrower := self.borrowers[environment.node_id]:
            borrower.return_pass()
            if borrower.stops is not None:
                borrower.stops.return_stops()
        environment.advance_time(self.now)

    def deliver_frame(self, source: int, destination: int, time: float, payload: bytes) -> None:
        if receiver := self.environments[destination]:
            borrower = self.borrowers[destination]
            is_burst = borrower is not None and len(payload) > 0 and payload[0] == _SHARE_MARKER
            handler = borrower.burst_callback if borrower and is_burst else receiver.receive_frame
            self._schedule_arrival(receiver, handler, source, time, payload)

    def deliver_terrestrial(self, source: int, destination: int, time: float, payload: bytes) -> None:
        if receiver := self.environments[destination]:
            self._schedule_arrival(receiver, receiver.receive_terrestrial, source, time, payload)

    def is_backlog_full(self, clock: NodeClock) -> bool:
        return not clock.is_running and len(self.paused_events.get(clock, ())) >= MAX_PAUSED_EVENT_COUNT

    def _schedule_arrival(
        self, receiver: NodeClock, handler: Callable[..., None], source: int, time: float, payload: bytes
    ) -> None:
        if self.is_backlog_full(receiver):
            return
        if self.impairments is None:
            receiver.add_timer(time, handler, (source, payload))
        else:
            for arrival_time, data in self.impairments.impair_payload(time, payload, self._random):
                receiver.add_timer(arrival_time, handler, (source, data))


class PassBorrower:
    """Does for one satellite what its process's wait loop does with a step loan.

    It takes the loan when a burst arrives, and returns it before any other event of the satellite.
    """

    def __init__(
        self,
        loop: EventLoop,
        environment: EmulatedEnvironment,
        node: BandSatellite,
        check: PieceCheck | None,
        takes_loans: bool,
    ) -> None:
        self.stops: StopBorrower | None = None
        self.event_count = 0
        """The calls of a loan's function."""
        self.burst_callback: Final[Callable[[int, bytes], None]] = self._deliver_burst
        self._timer_callback: Final[Callable[[], None]] = self.return_pass
        self._loop = loop
        self._environment = environment
        self._node = node
        self._check = check
        self._takes_loans = takes_loans
        self._loan = 0
        self._neighbors = (-1, -1)
        self._due_time = inf
        self._timer: Timer | None = None
        """It fires at the loan's _due_time or earlier. Replacing it after each step would cost more."""
        self._burst = bytearray(node.step_kernels.burst_bytes)
        self._burst_address: int = get_address(self._burst)
        self._counts_address: int = ctypes.addressof(environment.links.counts)
        self._transmitters: dict[int, int] = {}
        address, time = numba.int64, numba.float64
        self._run_event: Any = specialize_operation(loan_bursts.run_loan_event, *step_loan.CALL_SIGNATURE)
        self._send_burst: Any = specialize_operation(
            loan_bursts.send_loan_burst, address, address, address, time, time, address
        )

    def handle_event(self, timer: Timer) -> bool:
        """Return True if the event was the borrower's. For any other event, return the loan first."""
        if self.stops is not None:
            self.stops.prepare_event(timer)
        if timer is self._timer:
            self._handle_timer(timer.time)
        elif timer.callback is self.burst_callback and len(timer.arguments[1]) == len(self._burst):
            self._handle_burst(timer.arguments[0], timer.arguments[1], timer.time)
        else:
            self.return_pass()
            return False
        return True

    def return_pass(self) -> None:
        if self._loan:
            self._loan = 0
            self._node.return_pass()

    def _deliver_burst(self, neighbor: int, burst: bytes) -> None:
        self._environment.receive_frame(neighbor, burst)

    def _handle_burst(self, neighbor: int, burst: bytes, time: float) -> None:
        environment = self._environment
        environment.advance_time(time)
        if self._check is not None:
            self._check.record_share(neighbor, burst)
        if not self._loan and self._takes_loans and not environment.links.counts.has_faults:
            terms = self._node.lend_pass()
            if terms is not None:
                self._loan, self._neighbors = terms[0], (terms[1], terms[2])
        if not self._loan or self._run_loan(burst) == _REJECT:
            self._deliver_burst(neighbor, burst)

    def _handle_timer(self, time: float) -> None:
        self._timer = None
        if self._loan and time < self._due_time:
            self._set_timer(self._due_time)
        elif self._loan:
            self._environment.advance_time(time)
            self._run_loan(b"")
            if self._loan and self._due_time <= time:
                self.return_pass()

    def _run_loan(self, burst: bytes) -> int:
        """Call the function and send its shares. Return the loan unless both went as usual."""
        environment = self._environment
        result: tuple[int, int, float] = self._run_event(self._loan, burst, environment.now)
        status, side, due_time = result
        self.event_count += 1
        while side >= 0:
            neighbor = self._neighbors[1] if side else self._neighbors[0]
            if neighbor not in self._transmitters:
                self._transmitters[neighbor] = environment.links.get_transmitter(neighbor).address
            sent: tuple[float, int] = self._send_burst(
                self._loan,
                self._counts_address,
                self._transmitters[neighbor],
                environment.time,
                environment.skew_s,
                self._burst_address,
            )
            if sent[0] == inf:
                break
            self._loop.deliver_frame(environment.node_id, neighbor, sent[0], bytes(self._burst))
            side = sent[1]
        if status != _CONTINUE or side >= 0:
            self.return_pass()
        else:
            self._set_timer(environment.get_true_time(due_time))
        return status

    def _set_timer(self, time: float) -> None:
        self._due_time = time
        if self._timer is None or self._timer.time > time:
            if self._timer is not None:
                self._timer.cancel()
            self._timer = self._environment.add_timer(time, self._timer_callback)
