"""Every satellite caches a long prefix that is public or in use, so its streams copy only their own rows."""

import pytest

from orbitmesh.bench.public_prefix import add_simulated_prefix
from orbitmesh.protocol.prefix_messages import SpreadState
from orbitmesh.protocol.scheduler_messages import StationRequirements
from orbitmesh.runtime.common.public_prefixes import create_addition, create_removal
from orbitmesh.station.bands.generation import backend
from orbitmesh.station.bands.kv.spread_table import MIN_USE_COUNT
from orbitmesh.station.prefix_index import BLOCK_TOKEN_COUNT
from orbitmesh.station.public_prefixes import REFRESH_INTERVAL_S
from tests.station.test_prefix_cache import list_caching_satellites
from tests.station.test_public_prefixes import create_sized_prefix, read_values
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh

ROW_COUNT = 320


@pytest.fixture(scope="module")
def prefix(tiny_model):
    return create_sized_prefix(tiny_model.tokenizer, ROW_COUNT)


@pytest.fixture
def cluster(tiny_model):
    return start_mesh(tiny_model, None, *BANDS, "service.prefix_cache_s=60")


def list_members(cluster):
    return sorted(key for plan in cluster.get_lane_plans() for key in plan.stage_indexes)


def count_copied_rows(cluster):
    return cluster.sum_statuses("copied_row_count", cluster.nodes.satellites)


def list_complete_satellites(cluster):
    plan, row_bytes = cluster.get_lane_plans()[0], cluster.context.costs.kv_row_bytes
    byte_count = ROW_COUNT * len(plan.get_attention_layers(plan.stages[0])) * row_bytes
    statuses = cluster.get_statuses(key for key in cluster.nodes.satellites if cluster.get_node(key))
    return [key for key, status in statuses.items() if status["kv_cache_bytes"] >= byte_count]


def test_streams_of_a_spread_prefix_copy_only_their_own_rows(cluster, tiny_model, prefix, monkeypatch):
    add_simulated_prefix(cluster, prefix)
    cluster.run_for(1)
    assert list_complete_satellites(cluster) == list_members(cluster)
    copied_count, reports = count_copied_rows(cluster), record_messages(monkeypatch, StationRequirements)
    token_ids = prefix.encode_tokens(tiny_model.tokenizer)[:ROW_COUNT]
    prompts = [(*token_ids, *create_token_ids(8, index)) for index in range(6)]
    streams = [
        open_stream(cluster, prompt, 3, index % 3, scope=str(index)) for index, prompt in enumerate(prompts)
    ]
    for stream in streams:
        stream.check_reply()
        assert stream.cached_count == ROW_COUNT
    assert count_copied_rows(cluster) - copied_count < ROW_COUNT * cluster.context.model.shape.layer_count
    requirements = [item for report in reports for item in report.streams]
    assert {item.spread_count for item in requirements} == {ROW_COUNT}
    assert {item.anchor for item in requirements if item.placement is None} == {-1}


def test_streams_of_a_private_prefix_in_constant_use_copy_only_their_own_rows(cluster):
    prompts = [(*create_token_ids(ROW_COUNT), *create_token_ids(8, index + 1)) for index in range(12)]
    for prompt in prompts[:6]:
        open_stream(cluster, prompt, 1).wait_for_end()
        cluster.run_for(REFRESH_INTERVAL_S / 3)
    copied_count = count_copied_rows(cluster)
    for stream in [open_stream(cluster, prompt, 3, index % 3) for index, prompt in enumerate(prompts[6:])]:
        stream.wait_for_end()
    assert count_copied_rows(cluster) - copied_count < ROW_COUNT * cluster.context.model.shape.layer_count


def use_prefix(cluster, token_ids, count, scope=""):
    """Send count simultaneous prompts that begin with token_ids, and return each one's cached_count."""
    prompts = [(*token_ids, *create_token_ids(8, f"{cluster.now}/{index}")) for index in range(count)]
    streams = [open_stream(cluster, item, 2, index % 3, scope) for index, item in enumerate(prompts)]
    for stream in streams:
        stream.check_reply()
    cluster.run_for(1)
    return [stream.cached_count for stream in streams]


def test_private_prefix_is_spread_once_for_its_key_alone_and_only_while_in_use(cluster, monkeypatch):
    token_ids, states = create_token_ids(ROW_COUNT), record_messages(monkeypatch, SpreadState)
    use_prefix(cluster, token_ids, MIN_USE_COUNT - 1, "a")
    use_prefix(cluster, token_ids, 1, "a")
    assert not states
    use_prefix(cluster, token_ids, 3, "a")
    cluster.run_for(10)
    assert list_complete_satellites(cluster) == list_members(cluster)
    assert sum(state.is_complete for state in states) == len(cluster.nodes.stations) - 1
    reports = record_messages(monkeypatch, StationRequirements)
    assert use_prefix(cluster, token_ids, 1, "b") == [0]
    assert {item.spread_count for report in reports for item in report.streams if item.scope == "b"} == {0}
    assert use_prefix(cluster, token_ids, 1, "a") == [ROW_COUNT]
    assert ROW_COUNT in {item.spread_count for report in reports for item in report.streams}
    cluster.run_for(75)
    assert not list_caching_satellites(cluster) and not cluster.find_leaks()


def test_prefixes_in_use_share_one_limit(tiny_model, monkeypatch):
    monkeypatch.setattr(backend, "get_spread_limit", lambda *_: ROW_COUNT)
    cluster, states = start_mesh(tiny_model, None, *BANDS), record_messages(monkeypatch, SpreadState)
    for seed in range(2):
        for count in (MIN_USE_COUNT, 1):
            use_prefix(cluster, create_token_ids(ROW_COUNT + 32, seed), count)
    assert len({digest for state in states for digest in state.digests}) * BLOCK_TOKEN_COUNT == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the rows within MEMORY_SHARE are spread")
def test_prefix_in_use_above_the_memory_share_is_not_copied_by_each_stream(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS, "service.context_limit=512", "board.kv_memory_mb=30")
    for count in (MIN_USE_COUNT, 1):
        use_prefix(cluster, create_token_ids(ROW_COUNT), count)
    cluster.run_for(10)
    assert list_complete_satellites(cluster) == list_members(cluster)


def test_refresh_copies_the_prefix_only_to_a_satellite_that_lacks_it(cluster, prefix):
    members = list_members(cluster)
    absent = members[len(members) // 2]
    cluster.inject("kill", [absent], 40)
    add_simulated_prefix(cluster, prefix)
    cluster.run_for(1)
    assert list_complete_satellites(cluster) == [key for key in members if key != absent]
    cluster.run_for(40 + 1.5 * REFRESH_INTERVAL_S)
    assert list_complete_satellites(cluster) == members
    copied_count = count_copied_rows(cluster)
    cluster.run_for(1.5 * REFRESH_INTERVAL_S)
    assert count_copied_rows(cluster) == copied_count


def test_prefix_that_is_removed_during_its_spread_leaves_nothing(cluster, prefix):
    cluster.store.execute([create_addition({}, prefix, cluster.context)])
    satellites = cluster.nodes.satellites

    def is_spreading():
        stream_ids = (
            run.request.stream_id for key in satellites for run in cluster.get_node(key).held.runs.values()
        )
        return any(stream_id.startswith("spread/") for stream_id in stream_ids)

    cluster.wait_until(is_spreading, 120)
    cluster.store.execute([create_removal(read_values(cluster), prefix.compute_id())])
    cluster.run_for(75)
    assert not list_caching_satellites(cluster) and not cluster.find_leaks()


@pytest.mark.parametrize(
    "overrides",
    [("board.kv_memory_mb=30",), ("service.prefix_cache_s=10", "links.rate_mbit_s=50")],
    ids=["above the memory share", "would expire during the spread"],
)
def test_prefix_above_the_limit_is_not_spread(tiny_model, prefix, overrides):
    cluster = start_mesh(tiny_model, None, *BANDS, "service.context_limit=512", *overrides)
    add_simulated_prefix(cluster, prefix)
    cluster.run_for(1)
    assert 0 < len(list_complete_satellites(cluster)) < len(list_members(cluster)) / 2
