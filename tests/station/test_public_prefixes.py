"""Every key reuses a public prefix and nothing else of other keys, and the prefix stays cached."""

from datetime import datetime
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from orbitmesh.bench.public_prefix import add_simulated_prefix
from orbitmesh.errors import UsageError
from orbitmesh.model.text.vocabulary import create_prompt
from orbitmesh.protocol.public_prefix_messages import PrefixRefresh
from orbitmesh.protocol.public_prefixes import PREFIX_ENTRY_PREFIX, PublicPrefix
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.public_prefixes import (
    MAX_PREFIX_COUNT,
    READ_PREFIXES,
    create_addition,
    create_removal,
    describe_prefixes,
)
from orbitmesh.station.public_prefixes import REFRESH_INTERVAL_S, PublicPrefixes
from tests.control.test_rollouts import BANDS, wait_for_end
from tests.station.test_prefix_cache import list_caching_satellites
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import start_mesh

PUBLIC_ROW_COUNT = 64


def create_prefix(seed=0, word_count=30):
    return PublicPrefix([{"role": "system", "content": create_prompt(0, word_count, Random(seed))}])


def create_sized_prefix(tokenizer, token_count, seed=0):
    """Return the shortest prefix with at least token_count tokens."""
    prefixes = (create_prefix(seed, word_count) for word_count in range(token_count + 1))
    return next(prefix for prefix in prefixes if len(prefix.encode_tokens(tokenizer)) >= token_count)


@pytest.fixture(scope="module")
def prefix(tiny_model):
    return create_sized_prefix(tiny_model.tokenizer, PUBLIC_ROW_COUNT)


@pytest.fixture(scope="module")
def prompt(tiny_model, prefix):
    return (*prefix.encode_tokens(tiny_model.tokenizer), *create_token_ids(40))


@pytest.fixture(params=["lanes", "bands"])
def cluster(request, tiny_model, prefix):
    cluster = start_mesh(tiny_model, None, f"service.layout={request.param}", "service.prefix_cache_s=60")
    add_simulated_prefix(cluster, prefix)
    return cluster


def count_cached_tokens(cluster, prompt, scope, station_index=0, **fields):
    stream = open_stream(cluster, prompt, 3, station_index, scope=scope, **fields)
    stream.check_reply()
    cluster.run_for(1)
    return stream.cached_count


def read_values(cluster):
    return cluster.store.execute([READ_PREFIXES])[0].values


def test_keys_share_only_the_public_prefix(cluster, prompt):
    assert count_cached_tokens(cluster, prompt, "a") == PUBLIC_ROW_COUNT
    assert count_cached_tokens(cluster, prompt, "b", 1) == PUBLIC_ROW_COUNT
    assert count_cached_tokens(cluster, prompt, "a", 2) == len(prompt) - 1
    assert count_cached_tokens(cluster, prompt, "a", cache_salt="x") == 0
    diverging_prompt = (*prompt[:40], *create_token_ids(40, 1))
    assert [count_cached_tokens(cluster, diverging_prompt, scope) for scope in "cd"] == [32, 32]


def test_removed_prefix_is_neither_shared_nor_refreshed(cluster, prefix, prompt, monkeypatch):
    cluster.store.execute([create_removal(read_values(cluster), prefix.compute_id())])
    cluster.run_for(2)
    refreshes = record_messages(monkeypatch, PrefixRefresh)
    assert count_cached_tokens(cluster, prompt, "a") == 0
    cluster.run_for(2 * REFRESH_INTERVAL_S)
    assert not refreshes and not cluster.find_leaks()


@pytest.mark.parametrize("layout", ["lanes", "bands"])
@pytest.mark.parametrize("private_count", [4, 40])
def test_conversation_keeps_its_rows_across_changes_of_its_prefix(
    tiny_model, prefix, prompt, layout, private_count
):
    cluster = start_mesh(tiny_model, None, f"service.layout={layout}")
    context = list(prompt[: PUBLIC_ROW_COUNT + private_count])

    def count_recomputed_rows():
        stream = open_stream(cluster, (*context, 300), 2, len(context) % 3, scope="a")
        stream.check_reply()
        cluster.run_for(20)
        count = len(context) - 1 - stream.cached_count
        context.extend((300, *(token.token_id for token in stream.tokens)))
        return count

    count_recomputed_rows()
    add_simulated_prefix(cluster, prefix)
    assert count_recomputed_rows() == 0
    assert count_cached_tokens(cluster, context, "b") == PUBLIC_ROW_COUNT
    cluster.store.execute([create_removal(read_values(cluster), prefix.compute_id())])
    cluster.run_for(2)
    assert count_recomputed_rows() == 0
    assert count_cached_tokens(cluster, context, "c") == 0
    index = cluster.get_node(cluster.nodes.stations[0])._generator._prefixes
    request = StreamRequest(prompt_token_ids=tuple(context), max_tokens=1, scope="a")
    last_id = index.find_prefix(request, context, bool).location.stream_id
    public_request = replace(request, scope="d", public_row_count=PUBLIC_ROW_COUNT)
    assert not index.find_prefix(public_request, context, lambda location: location.stream_id == last_id)


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_conversation_keeps_its_rows_while_its_prefix_is_pending(
    tiny_model, prefix, prompt, layout, monkeypatch
):
    cluster = start_mesh(tiny_model, None, f"service.layout={layout}")
    first = open_stream(cluster, prompt[: PUBLIC_ROW_COUNT + 4], 2, scope="a")
    first.check_reply()
    context = (*prompt[: PUBLIC_ROW_COUNT + 4], *(token.token_id for token in first.tokens), 300)
    monkeypatch.setattr(PublicPrefixes, "_start_refresh", lambda *_: None)
    cluster.store.execute([create_addition(read_values(cluster), prefix, cluster.context)])
    cluster.run_for(3)
    index = cluster.get_node(cluster.nodes.stations[0])._generator._prefixes
    request = StreamRequest(
        prompt_token_ids=context, max_tokens=1, scope="b", public_row_count=PUBLIC_ROW_COUNT
    )
    assert not index.find_prefix(request, context, bool)
    assert count_cached_tokens(cluster, context, "a") == len(context) - 2
    assert count_cached_tokens(cluster, context, "b") <= PUBLIC_ROW_COUNT


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Only the last public block has a scoped digest"
)
def test_prompt_reuses_a_part_of_a_removed_prefix(tiny_model, prefix, prompt):
    cluster = start_mesh(tiny_model, None)
    add_simulated_prefix(cluster, prefix)
    count_cached_tokens(cluster, prompt, "a")
    cluster.store.execute([create_removal(read_values(cluster), prefix.compute_id())])
    cluster.run_for(2)
    assert count_cached_tokens(cluster, (*prompt[:48], *create_token_ids(5, seed=1)), "a") == 48


def test_prefix_follows_the_date_that_its_template_inserts(tiny_model, prefix, monkeypatch):
    tokenizer, clock = tiny_model.tokenizer, Mock(now=Mock(return_value=datetime(2030, 1, 1)))
    monkeypatch.setattr("transformers.utils.chat_template_utils.datetime", clock)
    template = "{{ strftime_now('%A') }} " + tokenizer._tokenizer.chat_template
    monkeypatch.setattr(tokenizer._tokenizer, "chat_template", template)
    cluster = start_mesh(tiny_model, None)
    add_simulated_prefix(cluster, prefix)
    clock.now.return_value = datetime(2030, 1, 2)
    cluster.run_for(REFRESH_INTERVAL_S / 2)
    prompt = (*prefix.encode_tokens(tokenizer), *create_token_ids(8))
    assert count_cached_tokens(cluster, prompt, "a") == PUBLIC_ROW_COUNT


def test_unused_prefix_outlasts_the_cache_lifetime_with_one_refresh_per_interval(
    cluster, prompt, monkeypatch
):
    refreshes = record_messages(monkeypatch, PrefixRefresh)
    cluster.run_for(3.5 * REFRESH_INTERVAL_S)
    assert sum(message.is_complete for message in refreshes) == 3 * (len(cluster.nodes.stations) - 1)
    assert count_cached_tokens(cluster, prompt, "a") == PUBLIC_ROW_COUNT
    assert cluster.sum_statuses("prefix_hit_tokens", cluster.nodes.stations) == PUBLIC_ROW_COUNT


@pytest.mark.parametrize("station_index", [0, 1, 2])
def test_prefix_is_computed_again_after_its_holders_and_any_station_are_lost(cluster, prompt, station_index):
    cluster.inject("kill", list_caching_satellites(cluster), 1)
    cluster.inject("kill", [cluster.nodes.stations[station_index]])
    cluster.run_for(1.5 * REFRESH_INTERVAL_S)
    assert count_cached_tokens(cluster, prompt, "a", (station_index + 1) % 3) == PUBLIC_ROW_COUNT


def test_prefix_is_cached_for_the_model_of_a_rollout(tiny_model, next_model, prefix, prompt):
    cluster = start_mesh(tiny_model, None, *BANDS)
    add_simulated_prefix(cluster, prefix)
    cluster.deploy_model(next_model)
    wait_for_end(cluster)
    stream = open_stream(cluster, prompt, 3, scope="a")
    stream.check_reply()
    assert (stream.request.model, stream.cached_count) == (
        next_model.identity.weights_digest,
        PUBLIC_ROW_COUNT,
    )


def test_limits_of_count_and_size(tiny_model):
    cluster = start_mesh(tiny_model, None, "service.context_limit=256")

    def add_prefix(prefix):
        return cluster.store.execute([create_addition(read_values(cluster), prefix, cluster.context)])

    tokenizer = tiny_model.tokenizer
    for prefix, message in [
        (create_prefix(word_count=0), "multiples of 16"),
        (create_prefix(word_count=300), "leaves room for 254"),
        (create_prefix(word_count=40_000), "the limit is 131072"),
    ]:
        with pytest.raises(UsageError, match=message):
            add_prefix(prefix)
    prefixes = [create_sized_prefix(tokenizer, 52, seed) for seed in range(MAX_PREFIX_COUNT + 1)]
    for prefix in prefixes[: MAX_PREFIX_COUNT - 1]:
        add_prefix(prefix)
    with pytest.raises(UsageError, match="the limit is 1024"):
        add_prefix(create_sized_prefix(tokenizer, 245))
    add_prefix(prefixes[-2])
    add_prefix(prefixes[0])
    with pytest.raises(UsageError, match="16 public prefixes"):
        add_prefix(prefixes[-1])


def test_damaged_prefix_is_reported_and_repaired_by_adding_it_again(tiny_model, prefix, prompt):
    cluster = start_mesh(tiny_model, None)
    cluster.store.execute([create_addition({}, prefix, cluster.context)])
    cluster.store.execute([Transaction(writes={PREFIX_ENTRY_PREFIX + prefix.compute_id(): b"damaged"})])
    cluster.run_for(5)
    (description,) = describe_prefixes(read_values(cluster), cluster.context, [])
    assert description["state"] == "failed" and "damaged" in description["error"]
    assert count_cached_tokens(cluster, prompt, "a") == 0
    add_simulated_prefix(cluster, prefix)
    assert count_cached_tokens(cluster, prompt, "b") == PUBLIC_ROW_COUNT


@pytest.mark.parametrize("added_count", [0, 20], ids=["same prompt", "next turn"])
def test_stream_whose_own_rows_are_lost_still_reuses_the_prefix(cluster, prompt, added_count):
    count_cached_tokens(cluster, prompt, "a")
    cluster.inject("kill", list_caching_satellites(cluster), 1)
    cluster.run_for(1.5 * REFRESH_INTERVAL_S)
    assert count_cached_tokens(cluster, (*prompt, *create_token_ids(added_count, 1)), "a") == PUBLIC_ROW_COUNT
