"""A short priority prompt's first token behind a full backlog, against that on an idle cluster."""

from statistics import median

import pytest

from orbitmesh.protocol.tiers import URGENT_POSITION_COUNT
from orbitmesh.protocol.timeouts import PREEMPTION_TIMEOUT_S
from tests.station.test_fair_admission import start_slow_mesh
from tests.support.mesh_client import create_token_ids, open_stream

MAX_WAIT_RATIO = 1.5
BACKLOGS = {"prompts": (300, 1, 2), "replies": (2, 500, 20)}
"""By name: the prompt length, max_tokens, and the number of new requests before each priority request."""


def add_backlog(cluster, streams, backlog):
    prompt_length, max_tokens, count = BACKLOGS[backlog]
    for _ in range(count):
        prompt = create_token_ids(prompt_length, len(streams))
        streams.append(open_stream(cluster, prompt, max_tokens, len(streams) % 3))
    cluster.run_for(0.3)


def measure_priority_wait(cluster, seed):
    stream = open_stream(cluster, create_token_ids(20, seed), 1, seed % 3, service_tier="priority")
    stream.check_reply()
    return stream.times[0] - stream.open_time


@pytest.mark.parametrize("backlog", BACKLOGS)
@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_priority_wait_behind_a_full_backlog(tiny_model, layout, backlog):
    cluster, streams, waits_s = start_slow_mesh(tiny_model, layout), [], []
    idle_s = median(measure_priority_wait(cluster, seed) for seed in range(1000, 1003))
    while not any(stream.error for stream in streams):
        add_backlog(cluster, streams, backlog)
    for seed in range(2000, 2005):
        add_backlog(cluster, streams, backlog)
        waits_s.append(measure_priority_wait(cluster, seed))
    assert median(waits_s) <= MAX_WAIT_RATIO * idle_s


def test_urgent_prompts_delay_other_streams_within_the_preemption_timeout(tiny_model):
    """The prompts' work on each board is several times PREEMPTION_TIMEOUT_S, and no board is spare."""
    cluster = start_slow_mesh(
        tiny_model, "bands", "constellation.plane_count=2", "service.ring_direction=along_planes"
    )
    streams = [open_stream(cluster, create_token_ids(2, seed), 24) for seed in range(6)]
    for stream in streams:
        stream.wait_for_tokens(2)
    prompts = [create_token_ids(URGENT_POSITION_COUNT, seed) for seed in range(10, 12)]
    for stream in [open_stream(cluster, prompt, 1, service_tier="priority") for prompt in prompts]:
        stream.check_reply()
    for stream in streams:
        stream.check_reply()
    assert 1.5 < max(stream.get_max_gap() for stream in streams) < PREEMPTION_TIMEOUT_S + 1
    assert cluster.sum_statuses("restart_total", cluster.nodes.stations) == 0
