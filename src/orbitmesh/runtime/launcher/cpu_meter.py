"""The CPU time of one host's processes by role, and the time that a hypervisor took from its cores."""

import contextlib
import os
import time
from collections import defaultdict, deque

import msgspec
import psutil

WINDOW_SAMPLE_COUNT = 5


class CpuUsage(msgspec.Struct, frozen=True):
    seconds_by_role: dict[str, float]
    """Cumulative, including the processes that have exited."""
    steal_s: float
    """Cumulative, over the cores that the launcher may use."""
    recent_cores: float


class CpuMeter:
    def __init__(self) -> None:
        self.usage = CpuUsage({}, 0.0, 0.0)
        self._process_times_s: dict[int, float] = {}
        self._samples = deque([(time.monotonic(), 0.0)], maxlen=WINDOW_SAMPLE_COUNT)
        self._initial_steal_s = _read_steal_time()

    def sample_processes(self, roles_by_pid: dict[int, str]) -> None:
        previous_times_s, self._process_times_s = self._process_times_s, {}
        totals_s = defaultdict(float, self.usage.seconds_by_role)
        for pid, role in roles_by_pid.items():
            with contextlib.suppress(OSError):
                # The clock id that clock_getcpuclockid(3) returns; far cheaper than parsing /proc.
                self._process_times_s[pid] = time.clock_gettime(~pid << 3 | 2)
                totals_s[role] += self._process_times_s[pid] - previous_times_s.get(pid, 0.0)
        self._samples.append((time.monotonic(), sum(totals_s.values())))
        (first_time, first_cpu_s), (last_time, last_cpu_s) = self._samples[0], self._samples[-1]
        recent_cores = (last_cpu_s - first_cpu_s) / (last_time - first_time)
        self.usage = CpuUsage(dict(totals_s), _read_steal_time() - self._initial_steal_s, recent_cores)


def summarize_usages(usages: list[CpuUsage]) -> dict[str, object]:
    """Return the cumulative fields of GET /status."""
    totals_s: dict[str, float] = defaultdict(float)
    for usage in usages:
        for role, cpu_s in usage.seconds_by_role.items():
            totals_s[role] += cpu_s
    return {
        "host_cpu_s": sum(totals_s.values()),
        "host_cpu_s_by_role": dict(totals_s),
        "host_steal_s": sum(usage.steal_s for usage in usages),
    }


def _read_steal_time() -> float:
    cores = os.sched_getaffinity(0)
    return sum(times.steal for core, times in enumerate(psutil.cpu_times(percpu=True)) if core in cores)
