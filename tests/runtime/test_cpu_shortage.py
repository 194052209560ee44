"""What a host's supervisor concludes from its satellites' wake times, and the priorities that it sets."""

import os
import signal
import subprocess
import time
from itertools import pairwise
from types import SimpleNamespace

import numpy as np
import psutil
import pytest

from orbitmesh.protocol.timeouts import MAX_PAUSE_S
from orbitmesh.runtime.host.cpu_shortage import PauseController
from orbitmesh.runtime.host.shared_memory import SharedMemory
from orbitmesh.runtime.host.starvation import StarvationDetector
from orbitmesh.runtime.launcher.cpu_monitor import CpuMonitor
from orbitmesh.runtime.launcher.priorities import LOWERED_DURATION_S, MAX_NICENESS, MIN_NICENESS
from orbitmesh.runtime.launcher.supervisor import Supervisor
from orbitmesh.runtime.transport.inbox import create_inboxes
from orbitmesh.scenario.loading import load_scenario

STEP_S = 0.125
SATELLITES = range(20)
STATION = 100
FIRST_PID = 1000


def record_samples(controller, overdue_count, duration_s, satellite_count=100, wait_s=0.1):
    delays_s = np.where(np.arange(satellite_count) < overdue_count, wait_s, -1.0)
    for _ in range(round(duration_s / STEP_S)):
        controller.record_sample(delays_s, STEP_S)


def test_pause_follows_a_lasting_shortage_and_ignores_a_burst():
    controller = PauseController()
    record_samples(controller, 100, 0.5)
    assert (controller.pause_s, controller.reply_delay_s) == (0.0, 0.2)
    record_samples(controller, 100, 2)
    assert (pause_s := controller.pause_s) == pytest.approx(2.0, abs=0.1)
    record_samples(controller, 10, 10)
    assert controller.pause_s == pause_s
    record_samples(controller, 100, 10)
    assert controller.pause_s == MAX_PAUSE_S
    record_samples(controller, 0, 15)
    assert (controller.pause_s, controller.reply_delay_s) == (0.0, 0.0)


def test_a_few_satellites_that_wait_for_other_programs_cause_no_pause():
    controller = PauseController()
    record_samples(controller, 4, 60, satellite_count=12)
    assert controller.pause_s == 0.0


def list_starved_seconds(overdue_counts, wait_s=0.1):
    controller, detector, seconds = PauseController(), StarvationDetector(), []
    for second, overdue_count in enumerate(overdue_counts):
        for _ in range(round(1 / STEP_S)):
            record_samples(controller, overdue_count, STEP_S, wait_s=wait_s)
            detector.record_sample(controller, STEP_S)
        seconds += [second] * detector.is_starved
    return seconds


def test_short_stops_and_a_few_late_satellites_are_no_starvation():
    assert not list_starved_seconds([100, 100, 0, 0] * 10)
    assert not list_starved_seconds([7] * 60, wait_s=1.0)
    assert not list_starved_seconds([100] * 60, wait_s=0.005)


@pytest.mark.parametrize("wait_s", [0.02, 4.0])
def test_hold_time_doubles_after_a_failed_trial_and_is_reset_by_a_long_calm(wait_s):
    burst, times = [100] * 4, (0, 60, 620, 724)
    seconds = list_starved_seconds(burst + [0] * 56 + burst + [0] * 556 + burst + [0] * 100, wait_s)
    holds = [[second for second in seconds if start <= second < end] for start, end in pairwise(times)]
    assert [hold[0] for hold in holds] == pytest.approx([3, 63, 623], abs=1)
    assert list(map(len, holds)) == pytest.approx([33, 63, 33], abs=1)


class FakeHost:
    """A CpuMonitor with real inboxes, a clock that the test advances, and no processes."""

    def __init__(self, monkeypatch, is_privileged=True):
        self.now, self.niceness = 1000.0, {}
        self._is_privileged = is_privileged
        monkeypatch.setattr(time, "monotonic", lambda: self.now)
        monkeypatch.setattr(os, "getpriority", lambda *_: 0)
        monkeypatch.setattr(os, "setpriority", self._set_priority)
        monkeypatch.setattr(
            psutil, "Process", lambda pid: SimpleNamespace(threads=lambda: [SimpleNamespace(id=pid)])
        )
        self.inboxes = create_inboxes([*SATELLITES, STATION])
        self.shared = SharedMemory(load_scenario("small"), STATION + 1)
        self.shared.is_ready[0] = True
        for node in self.inboxes:
            self.shared.pids[node] = FIRST_PID + node
        ports = SimpleNamespace(local_nodes=frozenset(self.inboxes), address_book=self)
        deployment = SimpleNamespace(
            context=SimpleNamespace(nodes=SimpleNamespace(satellites=range(STATION)))
        )
        self.programs = SimpleNamespace(shared=self.shared, ports=ports, deployment=deployment)
        self.monitor = CpuMonitor(self.programs)

    def take_samples(self, duration_s, satellite_wait_s, station_wait_s=0.0):
        for _ in range(round(duration_s / STEP_S)):
            self.now += STEP_S
            for node, inbox in self.inboxes.items():
                inbox.state["wake_time"] = self.now - (
                    station_wait_s if node == STATION else satellite_wait_s
                )
            self.monitor.take_sample()

    def get_niceness(self, node):
        return self.niceness.get(FIRST_PID + node, 0)

    def _set_priority(self, _kind, pid, niceness):
        if pid == FIRST_PID + SATELLITES[-1]:
            raise ProcessLookupError
        if niceness < self.niceness.get(pid, 0) and not self._is_privileged:
            raise PermissionError
        self.niceness[pid] = niceness


def test_host_whose_satellites_wait_for_seconds_is_starved(monkeypatch):
    """Their clocks jump to the present, after which most of their events count as punctual."""
    host = FakeHost(monkeypatch)
    host.take_samples(4, 2.0)
    assert host.shared.shortage[0] > 2
    assert host.shared.starvation.read_value(0).satellites == tuple(SATELLITES)


def test_satellites_that_another_program_stops_are_no_shortage(monkeypatch):
    host = FakeHost(monkeypatch)
    supervisor = Supervisor(host.programs, host.shared.pids, None)
    supervisor._monitor = host.monitor
    processes = [subprocess.Popen(["sleep", "60"]) for _ in SATELLITES]
    supervisor._nodes_by_pid = {process.pid: node for node, process in enumerate(processes)}

    def send_signal(signal_number, event):
        for process in processes:
            process.send_signal(signal_number)
            os.waitid(os.P_PID, process.pid, event | os.WNOWAIT)
        supervisor._record_stops()

    try:
        send_signal(signal.SIGSTOP, os.WSTOPPED)
        host.take_samples(4, 2.0)
        assert list(host.shared.shortage) == [0.0, 0.0]
        send_signal(signal.SIGCONT, os.WCONTINUED)
        host.take_samples(STEP_S, 4.0)
        assert list(host.shared.shortage) == [0.0, 2 * STEP_S]
    finally:
        for process in processes:
            process.kill()
            process.wait()


def test_station_has_precedence_during_a_shortage_and_satellites_keep_their_niceness(monkeypatch):
    host = FakeHost(monkeypatch)
    host.take_samples(1, 0.1)
    assert (host.get_niceness(STATION), host.get_niceness(0)) == (MIN_NICENESS, 0)
    host.take_samples(5, 0.0)
    assert not any(host.niceness.values())


@pytest.mark.parametrize(("is_privileged", "final_niceness"), [(True, 0), (False, MAX_NICENESS)])
def test_satellites_yield_only_while_a_station_waits(monkeypatch, is_privileged, final_niceness):
    """Beside other programs, their low priority would keep them late."""
    host = FakeHost(monkeypatch, is_privileged)
    host.take_samples(5, 0.1)
    assert host.get_niceness(0) == 0
    host.take_samples(STEP_S, 0.1, station_wait_s=1.0)
    assert host.get_niceness(0) == MAX_NICENESS
    host.take_samples(LOWERED_DURATION_S, 0.1)
    assert host.get_niceness(0) == final_niceness
