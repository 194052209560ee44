"""The choice of a prompt's chunk size."""

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import MEMORY_BOUND_BOARD, create_lane, start_mesh


def test_short_prompt_finishes_sooner_than_in_chunks_of_the_configured_size(tiny_model):
    lane = create_lane(decode_mode="alternate", chunk_size=32)
    first_token_delays = []
    for overrides in ((), ("service.prefill_chunk_size=32",)):
        cluster = start_mesh(tiny_model, (lane,), *MEMORY_BOUND_BOARD, *overrides)
        stream = open_stream(cluster, create_token_ids(32), 2)
        stream.check_reply()
        first_token_delays.append(stream.times[0] - stream.open_time)
    assert first_token_delays[0] < first_token_delays[1] - 0.005
