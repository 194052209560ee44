"""The memory of one host's processes."""

import contextlib
import random
from collections import defaultdict
from typing import Final

import psutil

MAX_SAMPLE_SIZE: Final = 64
"""The kernel walks a process's page tables for about 14 ms, so a full shell would take 15 s of CPU."""


def estimate_memory(roles_by_pid: dict[int, str]) -> int:
    """Return the total proportional set size in bytes, from a random sample of each role's processes."""
    pids_by_role: dict[str, list[int]] = defaultdict(list)
    for pid, role in roles_by_pid.items():
        pids_by_role[role].append(pid)
    byte_count = 0.0
    for pids in pids_by_role.values():
        sample = random.sample(pids, min(len(pids), MAX_SAMPLE_SIZE))
        for pid in sample:
            with contextlib.suppress(psutil.Error):
                byte_count += psutil.Process(pid).memory_full_info().pss * len(pids) / len(sample)
    return round(byte_count)
