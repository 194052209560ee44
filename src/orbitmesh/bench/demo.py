"""Sizes the demonstration for the host."""

import math

from orbitmesh.bench.workload import LogNormal, Turns, Workload

FULL_SESSION_COUNT = 400
FULL_CORE_COUNT = 32
IDLE_CORE_COUNT = 5
"""Reserved for the satellites' timers and heartbeats, the launcher and the client."""
MIN_SESSION_COUNT = 4
WALL_DURATION_S = 60.0
MIN_DURATION_S = 25.0


def choose_time_scale(core_count: int) -> int:
    return math.ceil((IDLE_CORE_COUNT + 1) / core_count)


def create_demo_workload(core_count: int) -> Workload:
    """Return the main job with turns short enough to complete within the run."""
    time_scale = choose_time_scale(core_count)
    capacity_share = (core_count - IDLE_CORE_COUNT) / (FULL_CORE_COUNT - IDLE_CORE_COUNT)
    duration_s = max(MIN_DURATION_S, WALL_DURATION_S / time_scale)
    return Workload(
        name="demo",
        sessions=max(MIN_SESSION_COUNT, round(FULL_SESSION_COUNT * min(1, capacity_share))),
        duration_s=duration_s,
        ramp_s=duration_s / 2,
        trace_share=0.01,
        turns=Turns(
            prompt_tokens=LogNormal(mean=8, sigma=0.5),
            output_tokens=LogNormal(mean=50, sigma=0.5),
            pause_s=LogNormal(mean=5, sigma=0.5),
        ),
    )
