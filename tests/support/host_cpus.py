"""Gives groups of simulated satellites a limited CPU, so that their events run late as on a starved host."""

import heapq
import math
from collections import deque
from itertools import count

import numpy as np

from orbitmesh.emulation.environment import EmulatedEnvironment
from orbitmesh.protocol.chunk_format import is_chunk
from orbitmesh.protocol.link_messages import Starvation
from orbitmesh.runtime.drivers.process_driver import PAUSE_THRESHOLD_S
from orbitmesh.runtime.host.cpu_shortage import SAMPLE_INTERVAL_S, PauseController
from orbitmesh.runtime.host.lateness import LATENESS_WEIGHT, MAX_LATENESS_SAMPLE_S
from orbitmesh.runtime.host.starvation import StarvationDetector

# The CPU times are rounded from journal/relay-slack.md.
COMPILED_EVENT_S = 25e-6
INTERPRETED_EVENT_S = 185e-6
TIME_SLICE_S = 300e-6
MAX_QUEUED_EVENT_COUNT = 512
"""A satellite loses further frames, as with a full inbox and socket buffer."""


class SimulatedHost:
    """Runs its satellites in turn, each for at most TIME_SLICE_S of CPU time."""

    def __init__(self, satellites):
        self.satellites = satellites
        self.nodes = list(satellites)
        """Those that read the host's state. A ground node among them takes no CPU time."""
        self.core_count = math.inf
        self.cpu_time_s = 0.0
        self.controller = PauseController()
        self.starvation = StarvationDetector()
        self.runnable = deque()
        self.is_busy = False


class HostCpus:
    """Replaces the event loop of a simulation of bands."""

    def __init__(self, simulation, satellite_groups):
        self.hosts = [SimulatedHost(list(group)) for group in satellite_groups]
        self._simulation, self._loop = simulation, simulation._loop
        self._hosts_by_node = {node: host for host in self.hosts for node in host.satellites}
        self._queues = {node: [] for node in self._hosts_by_node}
        self._resume_times = dict.fromkeys(self._hosts_by_node, -math.inf)
        self._sequence_numbers = count()
        self._payload_count = 0
        for node in filter(None, map(simulation.get_node, self._hosts_by_node)):
            self._count_payloads(node.network)
        simulation.run_until = self.run_until
        self._end_interval()

    def run_until(self, time):
        loop = self._loop
        while timer := loop.timers.pop_due_timer(time):
            clock = timer.clock
            if not clock.is_running:
                loop.paused_events.get(clock, []).append(timer)
                continue
            loop.now = max(loop.now, timer.time)
            node = clock.node_id if type(clock) is EmulatedEnvironment else None
            if (host := self._hosts_by_node.get(node)) is None:
                borrower = None if node is None else loop.borrowers[node]
                if not (borrower and borrower.handle_event(timer)):
                    clock.advance_time(timer.time)
                    timer.callback(*timer.arguments)
            elif host.is_busy or host.core_count < math.inf:
                self._queue_event(host, timer)
            else:
                self._run_event(host, timer)
        loop.now = max(loop.now, time)

    def _end_interval(self):
        """Do what each host's CpuMonitor does."""
        now = self._loop.now
        self._simulation.call_at(now + SAMPLE_INTERVAL_S, self._end_interval)
        for host in self.hosts:
            controller, detector = host.controller, host.starvation
            delays_s = [
                now - queue[0][0] if (queue := self._queues[node]) else 0.0 for node in host.satellites
            ]
            controller.record_sample(np.array(delays_s), SAMPLE_INTERVAL_S)
            environments = list(filter(None, map(self._loop.environments.__getitem__, host.nodes)))
            for environment in environments:
                environment.pause_s, environment.reply_delay_s = controller.pause_s, controller.reply_delay_s
            if detector.record_sample(controller, SAMPLE_INTERVAL_S):
                state = Starvation(tuple(host.satellites), detector.is_late) if detector.is_starved else None
                for environment in environments:
                    environment.add_timer(self._loop.now, environment.set_starvation, (state,))

    def _count_payloads(self, network):
        intercept_payload = network.intercept_payload

        def count_payload(payload):
            self._payload_count += not is_chunk(payload)
            return intercept_payload(payload)

        network.intercept_payload = count_payload

    def _queue_event(self, host, timer):
        queue = self._queues[timer.clock.node_id]
        if len(queue) >= MAX_QUEUED_EVENT_COUNT and timer.callback is timer.clock.receive_frame:
            return
        if not queue:
            host.runnable.append(queue)
        heapq.heappush(queue, (timer.time, next(self._sequence_numbers), timer))
        if not host.is_busy:
            host.is_busy = True
            self._simulation.call_at(self._loop.now, self._run_time_slice, host)

    def _run_time_slice(self, host):
        host.is_busy = bool(host.runnable)
        if not host.is_busy:
            return
        queue, start_s = host.runnable.popleft(), host.cpu_time_s
        while queue and host.cpu_time_s < start_s + TIME_SLICE_S:
            timer = heapq.heappop(queue)[2]
            if not timer.clock.is_running:
                self._loop.paused_events.get(timer.clock, []).append(timer)
            elif not timer.is_cancelled:
                self._run_event(host, timer)
            # The event's own timers may precede the rest of queue.
            while (due := self._loop.timers.get_next_timer()) and due.clock is timer.clock:
                if self._loop.timers.pop_due_timer(self._loop.now) is None:
                    break
                heapq.heappush(queue, (due.time, next(self._sequence_numbers), due))
        if queue:
            host.runnable.append(queue)
        end_time = self._loop.now + (host.cpu_time_s - start_s) / host.core_count
        self._simulation.call_at(end_time, self._run_time_slice, host)

    def _run_event(self, host, timer):
        """Run timer as a process driver would, and charge its CPU time."""
        environment, now = timer.clock, self._loop.now
        node, counters = environment.node_id, environment.node.network._counters
        lateness_s = now - max(timer.time, self._resume_times[node])
        sample_s = min(lateness_s, MAX_LATENESS_SAMPLE_S)
        environment.lateness_s += LATENESS_WEIGHT * (sample_s - environment.lateness_s)
        if lateness_s > PAUSE_THRESHOLD_S:
            self._resume_times[node] = now
        timer.time = max(timer.time, self._resume_times[node], environment.time)
        callback, start_count = timer.callback, self._count_interpreted_calls(counters)
        is_compiled = self._loop.borrowers[node].handle_event(timer)
        if not is_compiled:
            environment.advance_time(timer.time)
            callback(*timer.arguments)
            owner = type(getattr(callback, "__self__", None)).__name__
            is_compiled = callback is environment.receive_frame or owner in (
                "Channel",
                "BulkQueue",
                "StopBorrower",
            )
        call_count = self._count_interpreted_calls(counters) - start_count + (not is_compiled)
        host.cpu_time_s += COMPILED_EVENT_S + call_count * INTERPRETED_EVENT_S

    def _count_interpreted_calls(self, counters):
        routing_count = counters.retransmitted_frames + counters.relayed_packets + counters.rerouted_packets
        return self._payload_count + routing_count
