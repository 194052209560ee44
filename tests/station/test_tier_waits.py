"""A short priority prompt's first token behind a full backlog, against that on an idle cluster."""

from statistics import median

import pytest

from tests.station.test_fair_admission import start_slow_mesh
from tests.support.mesh_client import create_token_ids, open_stream

MAX_WAIT_RATIO = 1.5
BACKLOGS = {"prompts": (300, 1, 2), "replies": (2, 500, 20)}
"""By name: the prompt length, max_tokens, and the number of new requests before each priority request."""
NO_SPARES = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Without spares, a priority prompt gets only the lanes' idle time",
)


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


@pytest.mark.parametrize(
    ("layout", "backlog"),
    [
        ("lanes", "prompts"),
        ("lanes", "replies"),
        ("bands", "prompts"),
        pytest.param("bands", "replies", marks=NO_SPARES),
    ],
)
def test_priority_wait_behind_a_full_backlog(tiny_model, layout, backlog):
    cluster, streams, waits_s = start_slow_mesh(tiny_model, layout), [], []
    idle_s = median(measure_priority_wait(cluster, seed) for seed in range(1000, 1003))
    while not any(stream.error for stream in streams):
        add_backlog(cluster, streams, backlog)
    for seed in range(2000, 2005):
        add_backlog(cluster, streams, backlog)
        waits_s.append(measure_priority_wait(cluster, seed))
    assert median(waits_s) <= MAX_WAIT_RATIO * idle_s
