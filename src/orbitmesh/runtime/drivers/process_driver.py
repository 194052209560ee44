"""The driver of one node in its own process: real time, datagrams and a state directory."""

import math
import os
import time
from pathlib import Path
from random import SystemRandom
from typing import Any, Final

import numba

from orbitmesh.emulation.clock import NodeClock, Timer, TimerQueue
from orbitmesh.emulation.environment import EmulatedEnvironment
from orbitmesh.emulation.faults import LinkFaults
from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.pointers import get_address
from orbitmesh.protocol.environment import Disk
from orbitmesh.protocol.transactions import StoreCallback, Transaction
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.common.status import NodeStatus
from orbitmesh.runtime.host.heap import trim_heap
from orbitmesh.runtime.host.lateness import record_lateness
from orbitmesh.runtime.host.shared_memory import SharedMemory
from orbitmesh.runtime.transport.datagram_format import FAULT_NOTICE_KIND, FRAME_KIND, TERRESTRIAL_KIND
from orbitmesh.runtime.transport.datagrams import Arrival, DatagramEndpoint

PAUSE_THRESHOLD_S: Final = 0.5
"""After an event that is this late in real time, the node's clock jumps to the present."""
MAX_RECEIVE_BATCH: Final = 4096
TRIM_INTERVAL_S: Final = 60.0
"""Without trimming, each satellite would keep the memory of the most KV rows that it has ever held."""


def compile_lateness_recorder() -> Any:
    """A launcher calls this before it forks."""
    return specialize_operation(record_lateness, numba.int64, numba.float64, numba.float64)


class ProcessDriver:
    """Runs each event at its scheduled emulated time, once real time has reached it."""

    status_interval_s = 2.0

    def __init__(
        self,
        node_id: int,
        deployment: Deployment,
        shared: SharedMemory,
        endpoint: DatagramEndpoint,
        disk: Disk,
    ) -> None:
        self.timers = TimerQueue()
        self._node_id = node_id
        self._shared = shared
        self._shortage = shared.shortage
        self._endpoint = endpoint
        self._clock = shared.clock
        self._time_scale = shared.clock.time_scale
        self._lateness_address = get_address(shared.get_lateness_counts(node_id))
        self._record_lateness = compile_lateness_recorder()
        self._resume_time = -math.inf
        self._incarnation = time.time_ns()
        self.environment = EmulatedEnvironment(
            node_id,
            deployment.context,
            self,
            deployment.failure_draw,
            disk,
            SystemRandom(),
            self._clock.get_time(),
        )
        self._read_host_state()
        self.environment.attach_node(deployment.create_node(self.environment))
        self._publish_status(self.environment.random.random())
        self._trim_heap(self.environment.random.random())

    def deliver_frame(self, source: int, destination: int, time: float, payload: bytes) -> None:
        self._endpoint.send_payload(FRAME_KIND, destination, time, payload)

    def deliver_terrestrial(self, source: int, destination: int, time: float, payload: bytes) -> None:
        self._endpoint.send_payload(TERRESTRIAL_KIND, destination, time, payload)

    def execute_transactions(
        self, source: int, transactions: list[Transaction], callback: StoreCallback
    ) -> None:
        raise ValueError(f"node {source} has no connection to the store")

    def get_wall_time(self, clock: NodeClock) -> float:
        return time.time()

    def get_uptime(self, clock: NodeClock) -> tuple[str, float]:
        try:
            boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
        except OSError:
            boot_id = ""
        return boot_id, time.clock_gettime(time.CLOCK_BOOTTIME)

    def is_node_ready(self) -> bool:
        return True

    def get_next_time(self) -> float:
        timer = self.timers.get_next_timer()
        assert timer is not None, "the status timer is always pending"
        return timer.time

    def receive_datagrams(self) -> None:
        """Turn waiting datagrams into timers."""
        for _ in range(MAX_RECEIVE_BATCH):
            events = self._endpoint.list_readable_sockets()
            if not events:
                return
            for descriptor, _events in events:
                self._schedule_arrival(self._endpoint.receive_datagram(descriptor))

    def run_due_timers(self, limit_time: float = math.inf) -> float:
        """Run the timers that are due on entry, except those after limit_time. Return the time of entry."""
        end_time = self._clock.get_time()
        environment = self.environment
        self._read_shortage()
        is_first_event = True
        while timer := self.timers.pop_due_timer(min(end_time, limit_time)):
            event_time = max(timer.time, self._resume_time)
            present = end_time if is_first_event else self._clock.get_time()
            is_first_event = False
            lateness_s = present - event_time
            environment.lateness_s = self._record_lateness(
                self._lateness_address, environment.lateness_s, lateness_s
            )
            if lateness_s * self._time_scale > PAUSE_THRESHOLD_S:
                event_time = self._resume_time = present
            environment.advance_time(event_time)
            callback = timer.callback
            callback(*timer.arguments)
        return end_time

    def _schedule_arrival(self, arrival: Arrival | None) -> None:
        if arrival is None:
            return
        environment = self.environment
        kind, source, arrival_time, payload = arrival
        if kind == FAULT_NOTICE_KIND:
            environment.add_timer(arrival_time, self._read_host_state)
        else:
            handler = (
                environment.receive_terrestrial if kind == TERRESTRIAL_KIND else environment.receive_frame
            )
            self.timers.add_timer(Timer(arrival_time, environment, handler, (source, payload)))

    def _read_shortage(self) -> None:
        self.environment.pause_s, self.environment.reply_delay_s = self._shortage[0], self._shortage[1]

    def _read_host_state(self) -> None:
        self.environment.set_link_faults(self._shared.link_faults.read_value(self._node_id) or LinkFaults())
        starvation = self._shared.starvation.read_value(0)
        self.environment.set_starvation(starvation if starvation and starvation.satellites else None)

    def _trim_heap(self, interval_share: float = 1.0) -> None:
        self.environment.add_timer(self.environment.time + interval_share * TRIM_INTERVAL_S, self._trim_heap)
        trim_heap()

    def _publish_status(self, interval_share: float = 1.0) -> None:
        environment = self.environment
        delay_s = interval_share * self.status_interval_s / self._time_scale
        environment.add_timer(environment.time + delay_s, self._publish_status)
        self._read_host_state()  # The notice is lost if the socket buffer is full.
        status = NodeStatus(
            "running", os.getpid(), self._incarnation, environment.get_report(), self.is_node_ready()
        )
        self._shared.statuses.write_value(self._node_id, status)
