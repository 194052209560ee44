"""Full garbage collections are rare and stall all streams, so serving must leave no reference cycles."""

import gc

import pytest

from orbitmesh.protocol.kv_messages import Mirror, RowsReply
from orbitmesh.satellite.kv.kv_cache import StreamRows
from orbitmesh.station.bands.generation.generation import BandGeneration
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import BANDS, create_lane, start_mesh


@pytest.fixture
def disable_collection():
    gc.collect()
    gc.disable()
    yield
    gc.enable()


def count_stream_rows():
    return sum(type(instance) is StreamRows for instance in gc.get_objects())


def test_garbage_does_not_grow_with_the_token_count(tiny_model, disable_collection):
    cluster = start_mesh(tiny_model, (create_lane(),))
    stream = open_stream(cluster, create_token_ids(4), 300)
    stream.wait_for_tokens(10)
    gc.collect()
    stream.wait_for_end(100)
    cluster.run_for(5)
    assert gc.collect() < 100
    stream.check_reply()


@pytest.mark.parametrize("lost_types", [(), (Mirror, RowsReply)], ids=["copied", "blocked"])
def test_expired_rows_are_freed_without_a_collection(tiny_model, monkeypatch, disable_collection, lost_types):
    """Member 0 restarts without its rows. It then copies them, or waits for them until the run ends."""
    cluster = start_mesh(tiny_model, (create_lane(),), "service.prefix_cache_s=1")
    stream = open_stream(cluster, create_token_ids(30), 120)
    stream.wait_for_tokens(3)
    filter_messages(monkeypatch, lambda _network, _destination, message: not isinstance(message, lost_types))
    cluster.inject("kill", [0], 0.5)
    cluster.run_for(0.4)
    gc.collect()
    expected_count = count_stream_rows() - 3
    stream.check_reply()
    assert count_stream_rows() == expected_count + 5  # The four members' rows, and one backup.
    cluster.run_for(45)
    assert count_stream_rows() == expected_count


def test_ended_stream_on_bands_is_freed_without_a_collection(tiny_model, disable_collection):
    cluster = start_mesh(tiny_model, None, *BANDS, "service.ring_count=2")
    open_stream(cluster, create_token_ids(70), 30).check_reply()
    cluster.run_for(2)
    assert not any(type(instance) is BandGeneration for instance in gc.get_objects())
