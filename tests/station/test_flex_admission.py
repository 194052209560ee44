"""Flex streams leave a simulated cluster room for other requests."""

import pytest

from tests.station.test_fair_admission import start_slow_mesh
from tests.support.mesh_client import create_token_ids, open_stream


@pytest.mark.parametrize("layout", ["lanes", "bands"])
@pytest.mark.parametrize("prompt_length", [2, 400])
def test_requests_of_the_same_key_are_served_behind_unlimited_flex_work(tiny_model, layout, prompt_length):
    cluster = start_slow_mesh(tiny_model, layout)
    flex_streams = []
    for second in range(10):
        for seed in range(10 * second, 10 * second + 10):
            flex_streams.append(
                open_stream(cluster, create_token_ids(prompt_length, seed), 500, service_tier="flex")
            )
        cluster.run_for(1)
    for stream in [open_stream(cluster, create_token_ids(3, seed), 2, 1) for seed in range(4)]:
        stream.check_reply()
    assert {stream.error.code for stream in flex_streams if stream.error} == {"overloaded"}
    assert any(stream.error is None for stream in flex_streams)
