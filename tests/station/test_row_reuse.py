"""KV rows are reused by a resume at another station, and by later prompts of the same API key."""

import pytest

from orbitmesh.protocol.lane_messages import Handoff
from orbitmesh.station.prefix_index import PrefixIndex
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import start_mesh

PROMPT = create_token_ids(40)


@pytest.fixture
def cluster(tiny_model):
    return start_mesh(tiny_model, None)


def get_first_position(handoffs: list[Handoff]) -> int:
    return min(handoff.header.position for handoff in handoffs)


def test_resume_at_another_station_reuses_the_rows(cluster, monkeypatch):
    stream = open_stream(cluster, PROMPT, 60)
    stream.wait_for_tokens(10)
    cluster.inject("kill", [stream.station])
    handoffs = record_messages(monkeypatch, Handoff)
    stream.resume(2).check_reply()
    assert get_first_position(handoffs) >= len(PROMPT) + 9


@pytest.mark.parametrize(
    ("common_count", "scope", "delay_s", "expected_position"),
    [(50, "a", 0, 49), (25, "a", 0, 16), (50, "b", 0, 0), (50, "a", 610, 0)],
    ids=["next turn", "edited prompt", "other key", "expired"],
)
def test_prefix_cache_is_exact_and_scoped(
    cluster, monkeypatch, common_count, scope, delay_s, expected_position
):
    first_turn = open_stream(cluster, PROMPT, 10, scope="a")
    first_turn.check_reply()
    cluster.run_for(1 + delay_s)
    handoffs = record_messages(monkeypatch, Handoff)
    context = [*PROMPT, *(token.token_id for token in first_turn.tokens)]
    open_stream(cluster, [*context[:common_count], *create_token_ids(9, 1)], 10, scope=scope).check_reply()
    assert get_first_position(handoffs) == expected_position
    assert cluster.sum_statuses("prefix_hit_tokens", cluster.nodes.stations) == expected_position


@pytest.mark.parametrize(
    ("prompt", "scope", "expected_position"),
    [(PROMPT, "a", 39), (PROMPT, "b", 0), ((7, *PROMPT[1:]), "a", 0)],
    ids=["right", "other key", "other tokens"],
)
def test_satellites_verify_the_hint_of_a_station(cluster, monkeypatch, prompt, scope, expected_position):
    first = open_stream(cluster, PROMPT, 10, scope="a")
    first.check_reply()
    find_rows = PrefixIndex.find_rows
    monkeypatch.setattr(
        PrefixIndex, "find_rows", lambda index, *_: find_rows(index, "", first.request, PROMPT)
    )
    cluster.run_for(1)
    handoffs = record_messages(monkeypatch, Handoff)
    open_stream(cluster, prompt, 10, scope=scope).check_reply()
    assert get_first_position(handoffs) == expected_position
