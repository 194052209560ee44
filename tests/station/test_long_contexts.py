"""Contexts up to the default limit are served, and a stream's KV reservation grows with it."""

import pytest

from orbitmesh.protocol.kv_messages import RESERVED_REPLY_ROW_COUNT
from orbitmesh.scenario.settings import ServiceSettings
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh

FAST_BOARD = ("board.gflops=5000", "board.memory_bandwidth_gb_s=5000")


def get_max_memory(cluster) -> int:
    statuses = cluster.get_statuses(cluster.nodes.satellites).values()
    return max(status["kv_bytes"] + status["kv_cache_bytes"] for status in statuses)


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_reservation_does_not_depend_on_a_distant_max_tokens(tiny_model, layout):
    cluster = start_mesh(tiny_model, None, f"service.layout={layout}")
    stream = open_stream(cluster, create_token_ids(20), 4076)
    stream.wait_for_tokens(3)
    layer_bytes = (30 + RESERVED_REPLY_ROW_COUNT) * cluster.context.costs.kv_row_bytes
    assert 0 < get_max_memory(cluster) <= tiny_model.config.shape.layer_count * layer_bytes


def test_band_stream_grows_beyond_its_first_reservation(tiny_model):
    cluster = start_mesh(tiny_model, None, "service.layout=bands", *FAST_BOARD)
    stream = open_stream(cluster, create_token_ids(20), RESERVED_REPLY_ROW_COUNT + 60)
    stream.wait_for_tokens(3)
    first_byte_count = get_max_memory(cluster)
    stream.check_reply()
    assert get_max_memory(cluster) > first_byte_count


def test_stream_that_outgrows_the_memory_gets_a_retryable_error_and_resumes(tiny_model):
    """A member holds 1,098 rows: the first reservations of both streams, and not all their 619 rows."""
    overrides = ("board.kv_memory_mb=36", "service.context_limit=1024", *FAST_BOARD)
    cluster = start_mesh(tiny_model, (create_lane(),), *overrides)
    streams = [open_stream(cluster, create_token_ids(20, seed), 600) for seed in range(2)]
    for stream in streams:
        stream.wait_for_tokens(500)
    cluster.wait_until(
        lambda: get_max_memory(cluster) > 36_000_000 or all(stream.end_time for stream in streams), 120
    )
    assert get_max_memory(cluster) <= 36_000_000
    (failed,) = [stream for stream in streams if stream.error]
    assert failed.error.code == "overloaded"
    cluster.run_for(1)
    failed.resume(1).check_reply()


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_prompt_fills_the_default_limit(tiny_model, layout):
    limit = ServiceSettings().context_limit
    cluster = start_mesh(
        tiny_model, None, f"service.layout={layout}", *FAST_BOARD, f"service.context_limit={limit}"
    )
    open_stream(cluster, create_token_ids(limit - 3), 3).check_reply()


def test_predicted_token_time_grows_up_to_the_default_limit(tiny_model):
    limit = ServiceSettings().context_limit
    model = start_mesh(
        tiny_model, None, "service.layout=bands", f"service.context_limit={limit}"
    ).context.group_model
    assert model.get_typical_token_time(2, limit) > model.get_typical_token_time(2, limit - 256)
