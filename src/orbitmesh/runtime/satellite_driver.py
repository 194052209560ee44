"""The driver of a satellite's process, which waits, and runs a lent pass's steps, in a compiled loop."""

import ctypes
import math
import struct
from typing import Any, Final

import numba
import numpy as np

from orbitmesh.emulation.burst_timing import time_burst
from orbitmesh.model.kernels import specialize_operation
from orbitmesh.placement.bands.step_timing import FRAME_COUNT
from orbitmesh.pointers import get_address
from orbitmesh.protocol.environment import Disk
from orbitmesh.protocol.step_loan import LOAN_HEADER_DTYPE, PassLender
from orbitmesh.runtime import wait_loop
from orbitmesh.runtime.datagram_format import HEADER
from orbitmesh.runtime.datagrams import DatagramEndpoint
from orbitmesh.runtime.deployment import Deployment
from orbitmesh.runtime.process_driver import (
    MAX_RECEIVE_BATCH,
    PAUSE_THRESHOLD_S,
    ProcessDriver,
    compile_lateness_recorder,
)
from orbitmesh.runtime.shared_memory import SharedMemory
from orbitmesh.satellite.bands.node import BandSatellite
from orbitmesh.satellite.bands.pass_loan import compile_loan_function

_LOOP_BYTES: Final[int] = wait_loop.LOOP_DTYPE.itemsize
_LINK_BYTES: Final[int] = wait_loop.LINK_DTYPE.itemsize
_NODE_STATE: Final = struct.Struct("q2d2q")
"""The fields of LOOP_DTYPE from loan to frame_count."""
_pack_node_state: Final = _NODE_STATE.pack_into
_unpack_node_state: Final = _NODE_STATE.unpack_from
_pack_link: Final = struct.Struct("6d3q").pack_into
_unpack_link_times: Final = struct.Struct("3d").unpack_from


def compile_wait_loop(deployment: Deployment) -> Any:
    """A launcher calls this before it forks."""
    compile_lateness_recorder()
    if deployment.context.group_model is not None:
        compile_loan_function(deployment.context.model.block_dtype)
        time_burst(
            (0.0, 0.0, 0.0), 0.0, 0.0, 0, (0.0,) * FRAME_COUNT, (0.0,) * FRAME_COUNT, 1, np.empty(FRAME_COUNT)
        )
    return specialize_operation(wait_loop.wait_for_event, numba.int64, numba.float64)


class SatelliteDriver(ProcessDriver):
    def __init__(
        self,
        node_id: int,
        deployment: Deployment,
        shared: SharedMemory,
        endpoint: DatagramEndpoint,
        disk: Disk,
    ) -> None:
        super().__init__(node_id, deployment, shared, endpoint, disk)
        node = self.environment.node
        self._lender: PassLender | None = node if isinstance(node, BandSatellite) else None
        self._wait_for_event = compile_wait_loop(deployment)
        self._state = bytearray(_LOOP_BYTES + 2 * _LINK_BYTES)
        self._address = get_address(self._state)
        self._pending = bytearray(1)
        self._neighbors = (-1, -1)
        self._is_lent = False
        self._write_fields(
            node_id=node_id,
            time_scale=self._time_scale,
            pause_threshold_s=PAUSE_THRESHOLD_S / self._time_scale,
            clock_origin=shared.clock.origin_address,
            lateness_counts=self._lateness_address,
            pending_times=math.inf,
            marker=-1,
            **endpoint.get_loop_fields(),
        )

    def run_event_loop(self) -> None:
        while True:
            self.run_next_events()

    def run_next_events(self) -> None:
        """Wait until the interpreter has events to run, and run them."""
        self._lend_pass()
        for _ in range(MAX_RECEIVE_BATCH):
            result: int = self._wait_for_event(self._address, self.get_next_time())
            if result > 0:
                self._schedule_arrival(self._endpoint.decode_datagram(result))
                continue
            if self._endpoint.has_transport:
                for arrival in self._endpoint.receive_remote_payloads(MAX_RECEIVE_BATCH):
                    self._schedule_arrival(arrival)
            if not result:
                break
        if self._is_lent:
            self._return_pass()
        self.run_due_timers()

    def _write_fields(self, **values: float) -> None:
        for name, value in values.items():
            np.frombuffer(self._state, wait_loop.LOOP_DTYPE, 1)[name] = value

    def _lend_pass(self) -> None:
        terms = None if self._lender is None else self._lender.lend_pass()
        if terms is None:
            return
        environment, links = self.environment, self.environment.links
        self._is_lent, self._neighbors = True, (terms[1], terms[2])
        _pack_node_state(
            self._state, 0, terms[0], environment.time, environment.lateness_s, links.lossless_count, 0
        )
        if len(self._pending) == 1:
            self._allocate_pending(terms[0])
        for side, neighbor in enumerate((terms[1], terms[2])):
            if neighbor >= 0:
                link, inbox = links.get_transmitter(neighbor), self._endpoint.get_inbox_handles(neighbor)
                expiry_time = links.get_expiry_time(neighbor, link) if inbox else -math.inf
                inbox = inbox or (-1, -1, 0)
                _pack_link(
                    self._state,
                    _LOOP_BYTES + side * _LINK_BYTES,
                    link.idle_time,
                    link.reserved_start_time,
                    link.reserved_end_time,
                    link.seconds_per_byte,
                    link.delay_s,
                    expiry_time,
                    inbox[0],
                    inbox[1],
                    inbox[2],
                )

    def _return_pass(self) -> None:
        assert self._lender is not None
        environment, links = self.environment, self.environment.links
        state: tuple[int, float, float, int, int] = _unpack_node_state(self._state)
        _, time, environment.lateness_s, links.lossless_count, frame_count = state
        _pack_node_state(self._state, 0, 0, 0.0, 0.0, 0, 0)
        links.frame_count += frame_count
        for side, neighbor in enumerate((self._neighbors[0], self._neighbors[1])):
            if neighbor >= 0 and frame_count:
                link = links.get_transmitter(neighbor)
                times: tuple[float, float, float] = _unpack_link_times(
                    self._state, _LOOP_BYTES + side * _LINK_BYTES
                )
                link.idle_time, link.reserved_start_time, link.reserved_end_time = times
        self._is_lent = False
        environment.advance_time(time)
        self._lender.return_pass()

    def _allocate_pending(self, loan_address: int) -> None:
        """The first loan tells what a burst looks like."""
        loan = np.frombuffer(ctypes.string_at(loan_address, LOAN_HEADER_DTYPE.itemsize), LOAN_HEADER_DTYPE)[0]
        self._pending = bytearray(wait_loop.PENDING_COUNT * (HEADER.size + int(loan["burst_bytes"])))
        self._write_fields(
            marker=loan["marker"], burst_bytes=loan["burst_bytes"], pending=get_address(self._pending)
        )
