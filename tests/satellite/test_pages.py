"""Streams on one satellite share the pages of a common prefix, which count once."""

import pytest

from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.satellite.kv.kv_cache import KvCache
from tests.support.kv_pages import count_leaked_pages
from tests.support.mesh_client import create_token_ids
from tests.support.mesh_cluster import start_mesh

PREFIX = create_token_ids(100)
CAPACITY = 110
"""The rows of each stream. The KV memory has 244."""


@pytest.fixture(scope="module")
def context(tiny_model):
    return start_mesh(tiny_model, None).context


@pytest.fixture
def cache(context):
    cache = KvCache(context)
    cache._capacity = 244
    yield cache
    assert not count_leaked_pages(cache)


def acquire_stream(cache, stream_id, source_id=None, scope="a", prefix=PREFIX, public_row_count=0):
    token_ids = (*prefix, *create_token_ids(5, stream_id))
    source = RowSource(source_id, len(prefix), {0: ()}) if source_id else None
    request = HoldRows(1, 1, stream_id, scope, token_ids, CAPACITY, True, False, (0,), source, None)
    request.public_row_count = public_row_count
    return cache.acquire_stream(request, [0])


def fill_rows(stream, value=1) -> bytes:
    rows = stream.layers[0]
    data = b"".join(bytes([value, row]) * (rows.rows[0].nbytes // 2) for row in range(len(PREFIX)))
    rows.write_rows(0, data)
    return data


def count_rows(cache, context) -> tuple[int, ...]:
    return tuple(count // context.costs.kv_row_bytes for count in cache.get_status().values())


def test_prefix_counts_once_and_is_not_copied(cache, context):
    data = fill_rows(acquire_stream(cache, "first"))
    streams = [acquire_stream(cache, f"next-{index}", "first") for index in range(9)]
    assert count_rows(cache, context) == (96 + 10 * (CAPACITY - 96), 0)
    assert acquire_stream(cache, "too-many", "first") is None
    for stream in streams:
        assert stream.layers[0].read_rows(0, 100) == data
        assert stream.layers[0]._page_table[5] == cache.get_stream("first").layers[0].address


def test_pages_outlast_the_stream_that_filled_them(cache, context):
    first = acquire_stream(cache, "first")
    data = fill_rows(first)
    second = acquire_stream(cache, "second", "first")
    cache.release_stream(first, 0)
    assert count_rows(cache, context) == (CAPACITY, 105 - 96)
    cache.expire_streams(1)
    third = acquire_stream(cache, "third", "first")
    assert third.layers[0].row_count == 96
    assert third.layers[0].read_rows(3, 96) == data[len(data) * 3 // 100 : len(data) * 96 // 100]
    for stream in (second, third):
        cache.release_stream(stream, 0)
    cache.expire_streams(1)
    assert count_rows(cache, context) == (0, 0)


def test_write_does_not_change_a_filled_page(cache):
    first = acquire_stream(cache, "first")
    data = fill_rows(first)
    second = acquire_stream(cache, "second", "first")
    fill_rows(first, 2)
    assert second.layers[0].read_rows(0, 100) == data


@pytest.mark.parametrize("public_row_count", [0, 48])
def test_scopes_share_only_a_public_prefix(cache, context, public_row_count):
    fill_rows(acquire_stream(cache, "first", public_row_count=public_row_count))
    other = acquire_stream(cache, "second", "first", "b", public_row_count=public_row_count)
    assert other.layers[0].row_count == public_row_count
    assert count_rows(cache, context) == (2 * CAPACITY - public_row_count, 0)


def test_equal_tokens_after_another_first_page_are_not_shared(cache):
    fill_rows(acquire_stream(cache, "first"))
    assert acquire_stream(cache, "second", "first", prefix=(1, *PREFIX[1:])).layers[0].row_count == 0


def test_eviction_keeps_the_pages_of_a_remaining_stream(cache):
    for stream_id, seed, expiry_time in (("old", 0, 1), ("other", 1, 2), ("new", 0, 3)):
        stream = acquire_stream(cache, stream_id, prefix=create_token_ids(100, seed))
        fill_rows(stream)
        cache.release_stream(stream, expiry_time)
    acquire_stream(cache, "large", prefix=create_token_ids(100, 2))
    assert list(cache.streams) == ["new", "large"]
    assert acquire_stream(cache, "next", "old").layers[0].row_count == 96


def test_leak_check_finds_a_page_that_no_stream_references(context):
    cache = KvCache(context)
    acquire_stream(cache, "first")
    assert not count_leaked_pages(cache)
    del cache.streams["first"]
    assert count_leaked_pages(cache)
