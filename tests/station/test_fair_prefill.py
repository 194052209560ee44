"""On the bands, API keys share the prefill workers, and a key's short prompts precede its long ones."""

import pytest

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import start_mesh


def measure_first_token_time(checkpoint, backlog_count, scope, prompt_length, delay_s) -> float:
    """Send one prompt delay_s after key a has sent backlog_count long ones to two other stations."""
    cluster = start_mesh(checkpoint, None, "service.layout=bands", "board.gflops=3")
    cluster.run_for(2)
    for seed in range(1, backlog_count + 1):
        open_stream(cluster, create_token_ids(120, seed), 2, seed % 2, scope="a")
    cluster.run_for(delay_s)
    stream = open_stream(cluster, create_token_ids(prompt_length), 2, 2, scope=scope)
    stream.check_reply()
    return stream.times[0] - stream.open_time


@pytest.mark.parametrize(
    ("backlog_count", "scope", "prompt_length", "delay_s"),
    [(16, "b", 120, 1), (16, "b", 120, 5), (30, "b", 20, 5), (6, "a", 20, 1)],
    ids=["full backlog", "older backlog", "no free seat", "short prompt of the same key"],
)
def test_long_prompts_at_most_double_the_first_token_time(
    tiny_model, backlog_count, scope, prompt_length, delay_s
):
    idle_s = measure_first_token_time(tiny_model, 0, scope, prompt_length, delay_s)
    assert measure_first_token_time(tiny_model, backlog_count, scope, prompt_length, delay_s) < 2 * idle_s
