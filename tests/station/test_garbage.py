"""A station's full garbage collection stalls all its streams, so tokens must leave no reference cycles."""

import gc

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh


def test_garbage_does_not_grow_with_the_token_count(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(),))
    stream = open_stream(cluster, create_token_ids(4), 300)
    stream.wait_for_tokens(10)
    gc.collect()
    gc.disable()
    try:
        stream.wait_for_end(100)
        cluster.run_for(5)
        assert gc.collect() < 100
    finally:
        gc.enable()
    stream.check_reply()
