"""The driver of a satellite's process, which waits, relays and runs its loans in a compiled loop."""

import ctypes
import math
from array import array
from functools import partial
from typing import Any, Final

import numba
import numpy as np

from orbitmesh.emulation.burst_timing import time_burst
from orbitmesh.emulation.transmitter import compile_transmitter_functions
from orbitmesh.model.grammar.grammar_pool import GrammarPool
from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.placement.bands.step_timing import FRAME_COUNT
from orbitmesh.protocol.environment import Disk
from orbitmesh.protocol.step_loan import BYTES_TYPE
from orbitmesh.routing.link_functions import compile_link_functions
from orbitmesh.routing.relay import ChannelTable
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.drivers import loop_relay, wait_loop
from orbitmesh.runtime.drivers.loop_state import LoopState
from orbitmesh.runtime.drivers.process_driver import (
    MAX_RECEIVE_BATCH,
    PAUSE_THRESHOLD_S,
    ProcessDriver,
    compile_lateness_recorder,
)
from orbitmesh.runtime.host.shared_memory import SharedMemory
from orbitmesh.runtime.transport.datagrams import DatagramEndpoint
from orbitmesh.runtime.transport.host_transport import compile_packet_functions
from orbitmesh.satellite.bands.decode.pass_memory import compile_pass_function
from orbitmesh.satellite.bands.node import BandSatellite
from orbitmesh.satellite.bands.prefill.stop_compute import compile_stop_function
from orbitmesh.satellite.bands.prefill.stop_lender import compile_queue_function
from orbitmesh.satellite.lanes.node import Satellite

_DEADLINE_DUE: Final = wait_loop.DEADLINE_DUE
_PACKET_RECEIVED: Final = wait_loop.PACKET_RECEIVED
_EMPTY_TABLE: Final = ChannelTable()
_NO_LOAN: Final = (0, -1, -1)


def _compile_packet_sender() -> Any:
    return specialize_operation(loop_relay.send_packet, numba.int64, numba.int64, BYTES_TYPE, numba.float64)


def _compile_share_sender() -> Any:
    return specialize_operation(wait_loop.send_loan_shares, *[numba.int64] * 4, numba.float64)


def compile_wait_loop(deployment: Deployment) -> Any:
    """A launcher calls this before it forks."""
    compile_lateness_recorder()
    compile_link_functions()
    compile_packet_functions()
    _compile_packet_sender()
    _compile_share_sender()
    compile_transmitter_functions()
    if deployment.context.group_model is not None:
        compile_pass_function(deployment.context.model.block_dtype)
        compile_stop_function(deployment.context.model.block_dtype)
        compile_queue_function()
        time_burst(
            (0.0, 0.0, 0.0), 0.0, 0.0, 0, (0.0,) * FRAME_COUNT, (0.0,) * FRAME_COUNT, 1, np.empty(FRAME_COUNT)
        )
    loan_type = numba.typeof(_NO_LOAN)  # type: ignore[no-untyped-call]
    return specialize_operation(
        wait_loop.wait_for_event, numba.int64, loan_type, numba.int64, *[numba.float64] * 4
    )


class SatelliteDriver(ProcessDriver):
    def __init__(
        self,
        node_id: int,
        deployment: Deployment,
        shared: SharedMemory,
        endpoint: DatagramEndpoint,
        disk: Disk,
    ) -> None:
        self._state: Any = LoopState()
        self._ports = array("q")
        self._port_neighbors: set[int] = set()
        super().__init__(node_id, deployment, shared, endpoint, disk)
        self.environment.create_mask_source = GrammarPool().create_mask_source
        node = self.environment.node
        self._lender = node if isinstance(node, BandSatellite) else None
        self._network = node.network if isinstance(node, BandSatellite | Satellite) else None
        self._wait_for_event = compile_wait_loop(deployment)
        self._address: int = ctypes.addressof(self._state)
        self.environment.send_loan_shares = partial(_compile_share_sender(), self._address)
        table = ctypes.addressof(_EMPTY_TABLE)
        if self._network is not None:
            table = self._network.delegate_link_layer(partial(_compile_packet_sender(), self._address))
        fields = endpoint.delegate_inbox() | {
            "node_id": node_id,
            "channel_table": table,
            "route_cache": 0 if self._network is None else self._network.route_cache.address,
            "unrouted_receiver": -1,
            "link_counts": ctypes.addressof(self.environment.links.counts),
            "time_scale": self._time_scale,
            "pause_threshold_s": PAUSE_THRESHOLD_S / self._time_scale,
            "clock_origin": shared.clock.origin_address,
            "lateness_counts": self._lateness_address,
        }
        for name, value in fields.items():
            setattr(self._state, name, value)

    def deliver_frame(self, source: int, destination: int, time: float, payload: bytes) -> None:
        if destination not in self._port_neighbors:
            self._add_port(destination)
        super().deliver_frame(source, destination, time, payload)

    def run_event_loop(self) -> None:
        while True:
            self.run_next_events()

    def run_next_events(self) -> None:
        """Wait until the interpreter has events to run, and run them."""
        environment, lender, network = self.environment, self._lender, self._network
        loan, limit_time = None if lender is None else lender.lend_pass(), -math.inf
        stop_loan = lender.lend_stops() if lender is not None and loan is None else 0
        for _ in range(MAX_RECEIVE_BATCH):
            results: tuple[int, int, float, float, float] = self._wait_for_event(
                self._address,
                _NO_LOAN if loan is None else loan,
                stop_loan,
                self.get_next_time(),
                environment.time,
                self._resume_time,
                environment.lateness_s,
            )
            reason, source, time, environment.lateness_s, limit_time = results
            environment.advance_time(time)
            if source >= 0:
                payload = self._endpoint.copy_buffer(reason)
            elif reason > 0:
                self._schedule_arrival(self._endpoint.decode_datagram(reason))
            elif reason == _DEADLINE_DUE and network is not None:
                environment.add_timer(self._state.deadline, network.handle_deadlines)
            elif reason == _PACKET_RECEIVED:
                self._schedule_arrival(self._endpoint.decode_remote_packet())
            if limit_time > -math.inf:
                break
        self._read_shortage()
        if lender is not None and loan is not None:
            lender.return_pass()
        elif lender is not None and stop_loan:
            lender.return_stops()
            if self._state.unrouted_receiver >= 0:
                lender.network.cache_route(self._state.unrouted_receiver)
                self._state.unrouted_receiver = -1
        if source >= 0 and network is not None:
            network.deliver_payload(source, payload)
        # Only the timers of one instant run, because each event can give the loop an earlier deadline.
        next_time = max(self.get_next_time(), environment.time)
        if next_time == environment.time or (source < 0 and next_time <= limit_time):
            self.run_due_timers(next_time)

    def _add_port(self, neighbor: int) -> None:
        """Let the loop send to neighbor."""
        self._port_neighbors.add(neighbor)
        inbox, peer = self._endpoint.get_port_addresses(neighbor)
        if inbox or peer:
            self._ports.extend(
                (neighbor, self.environment.links.get_transmitter(neighbor).address, inbox, peer)
            )
            self._state.ports = self._ports.buffer_info()[0]
            self._state.port_count += 1
