"""A conversation's next turn reuses the rows of its previous one."""

import pytest

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import start_mesh


@pytest.mark.parametrize("memory_mb", [30, 12])
def test_next_turns_keep_their_prefix_on_an_idle_cluster(tiny_model, memory_mb):
    """12 MB hold one copy of a member's rows, and not two."""
    overrides = ("service.layout=bands", "service.context_limit=256", f"board.kv_memory_mb={memory_mb}")
    cluster, prompt, cached_counts = start_mesh(tiny_model, None, *overrides), create_token_ids(200), []
    for turn_index in range(4):
        stream = open_stream(cluster, prompt, 3)
        stream.wait_for_end()
        cached_counts.append(stream.cached_count)
        prompt = (*prompt, *(token.token_id for token in stream.tokens), *create_token_ids(7, turn_index))
        cluster.run_for(20)
    assert cached_counts == [0, 202, 212, 222]


def test_questions_on_fixed_lanes_keep_their_document(tiny_model):
    """25 MB hold one copy of a member's rows, and not two."""
    cluster = start_mesh(tiny_model, None, "service.context_limit=350", "board.kv_memory_mb=25")
    document, cached_counts = create_token_ids(280), []
    for question_index in range(4):
        stream = open_stream(cluster, (*document, *create_token_ids(7, question_index + 1)), 3)
        stream.check_reply()
        cached_counts.append(stream.cached_count)
        cluster.run_for(2)
    assert cached_counts == [0, 272, 272, 272]
