"""Watches how long a host's satellites wait for a core, and sets its pause, priorities and starvation."""

import logging
import os
import time
from collections.abc import Collection

import numpy as np

from orbitmesh.protocol.environment import MAX_STARVED_SHARE
from orbitmesh.protocol.link_messages import Starvation
from orbitmesh.runtime.host.cpu_shortage import SAMPLE_INTERVAL_S, PauseController
from orbitmesh.runtime.host.starvation import StarvationDetector
from orbitmesh.runtime.launcher.node_programs import NodePrograms
from orbitmesh.runtime.launcher.priorities import GroundPriority
from orbitmesh.runtime.transport.datagrams import send_fault_notice
from orbitmesh.runtime.transport.inbox import WakeTimes

logger = logging.getLogger(__name__)

MAX_SAMPLE_DURATION_S = 0.5
"""A longer time between two samples was a stop of the whole host, which leaves no lasting load."""
MAX_GROUND_WAIT_S = 0.5
"""Satellites get a lower priority only once a ground node has waited this long."""


class CpuMonitor:
    """It runs in the supervisor, which needs too little CPU time to be starved, unlike the launcher."""

    def __init__(self, programs: NodePrograms) -> None:
        self._shared = programs.shared
        self._inboxes = programs.ports.address_book.inboxes
        self._wake_times = WakeTimes(self._inboxes)
        local_nodes, satellites = programs.ports.local_nodes, programs.deployment.context.nodes.satellites
        self._satellites = tuple(sorted(local_nodes.intersection(satellites)))
        self._ground_nodes = sorted(local_nodes.difference(satellites))
        self._is_satellite = np.isin(self._wake_times.nodes, self._satellites)
        self._may_count_as_lost = 0 < len(self._satellites) < MAX_STARVED_SHARE * len(satellites)
        self._start_times = np.zeros(len(programs.shared.pids))
        """By node, when its process last started or continued, or inf while that is stopped."""
        self._controller = PauseController()
        self._starvation = StarvationDetector()
        self._priority = GroundPriority()
        self._sample_time = time.monotonic()

    def prepare_process(self, node: int) -> None:
        """Call before the fork. The process must not inherit an old wake time or a raised priority."""
        if inbox := self._inboxes.get(node):
            inbox.state["wake_time"] = -1.0
        self._priority.raise_processes(())
        self.record_state(node, is_running=True)

    def record_state(self, node: int, is_running: bool) -> None:
        self._start_times[node] = time.monotonic() if is_running else np.inf

    def take_sample(self) -> None:
        """Call at least every SAMPLE_INTERVAL_S. The start saturates any host briefly, and is ignored."""
        now, shared, controller = time.monotonic(), self._shared, self._controller
        if now < self._sample_time + SAMPLE_INTERVAL_S or not shared.is_ready[0]:
            return
        duration_s, self._sample_time = min(now - self._sample_time, MAX_SAMPLE_DURATION_S), now
        nodes, delays_s = self._wake_times.nodes, self._wake_times.get_delays()
        delays_s = np.minimum(delays_s, now - self._start_times[nodes])
        delays_s[np.asarray(shared.pids)[nodes] == 0] = 0.0
        time_scale = shared.clock.time_scale
        controller.record_sample(delays_s[self._is_satellite] / time_scale, duration_s / time_scale)
        shared.shortage[0], shared.shortage[1] = controller.pause_s, controller.reply_delay_s
        self._update_priorities(float(delays_s[~self._is_satellite].max(initial=0.0)), now)
        has_changed = self._starvation.record_sample(controller, duration_s)
        if has_changed and self._may_count_as_lost:
            self._report_starvation()

    def _update_priorities(self, ground_wait_s: float, now: float) -> None:
        priority, has_shortage = self._priority, self._controller.pause_s > 0
        ground_pids = [os.getpid(), os.getppid(), *self._list_pids(self._ground_nodes)]
        priority.raise_processes(ground_pids if has_shortage else ())
        if has_shortage and ground_wait_s > MAX_GROUND_WAIT_S:
            priority.lower_satellites(self._list_pids(self._satellites), now)
        priority.restore_satellites_if_due(now)

    def _list_pids(self, nodes: Collection[int]) -> list[int]:
        return [pid for node in nodes if (pid := self._shared.pids[node])]

    def _report_starvation(self) -> None:
        """Have the local satellites tell the schedulers."""
        is_starved, is_late = self._starvation.is_starved, self._starvation.is_late
        if is_late:
            logger.warning("this host is starved of CPU time, and asks to count as lost")
        elif not is_starved:
            logger.info("this host takes work again")
        self._shared.starvation.write_value(0, Starvation(self._satellites if is_starved else (), is_late))
        for node in self._satellites:
            send_fault_notice(self._inboxes[node], self._shared.clock.get_time())
