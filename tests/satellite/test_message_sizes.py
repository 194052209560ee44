"""Messages are charged at the cost model's size, and none exceeds a frame."""

import msgspec
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.codec import encode_message
from orbitmesh.protocol.kv_messages import Mirror, RowsReply
from orbitmesh.protocol.lane_messages import ExpertReply, ExpertRequest, Handoff, Partial
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import MeshCluster, create_lane, start_mesh

STATE_BYTES = 4096 * 2
ROW_BYTES = 2 * STATE_BYTES
MAX_METADATA_BYTES = 600


def test_messages_are_charged_at_full_size(tiny_model, monkeypatch):
    group_count = tiny_model.config.shape.head_group_count
    tensor_sizes = {
        Handoff: lambda item: len(item.header.token_ids) * STATE_BYTES if item.state else 0,
        Mirror: lambda item: len(item.rows) * len(item.token_ids) * ROW_BYTES,
        Partial: lambda item: (item.step < 9) * (STATE_BYTES + ROW_BYTES * item.group_count // group_count),
        ExpertRequest: lambda item: len(item.gates) * STATE_BYTES,
        ExpertReply: lambda item: item.row_count * STATE_BYTES,
        RowsReply: lambda item: item.row_count * ROW_BYTES,
    }
    plan = msgspec.structs.replace(create_lane(), expert_hosts=(((16, 17),) * 8,) * 4)
    cluster = start_mesh(tiny_model, (plan,))
    messages = {message_type: record_messages(monkeypatch, message_type) for message_type in tensor_sizes}
    stream = open_stream(cluster, create_token_ids(10), 60)
    stream.wait_for_tokens(3)
    cluster.inject("kill", [0], 0.1)
    stream.check_reply()
    for message_type, get_tensor_size in tensor_sizes.items():
        assert any(map(get_tensor_size, messages[message_type])), message_type
        for message in messages[message_type]:
            charged_bytes = len(encode_message(message)) + message.get_extra_bytes(cluster.context.costs)
            assert 0 < charged_bytes - get_tensor_size(message) < MAX_METADATA_BYTES, message_type


def test_mirror_is_split_into_frames(tiny_model, monkeypatch):
    """Each KV row has 512 KiB, so the two layers of a stage exceed a frame of 1 MiB."""
    plan = create_lane(decode_mode="alternate", chunk_size=1)
    cluster = start_mesh(tiny_model, (plan,), "cost_model.activation_bytes=64", "service.context_limit=2048")
    mirrors = record_messages(monkeypatch, Mirror)
    open_stream(cluster, create_token_ids(3), 10).check_reply()
    layers = {tuple(mirror.rows) for mirror in mirrors if mirror.position == 8 and mirror.rows}
    assert layers == {(0,), (1,), (2,), (3,)}
    assert cluster.sum_statuses("restart_total", cluster.nodes.stations) == 0


def test_planner_bounds_the_chunk_size(tiny_model):
    memory_bound = ["board.gflops=100000", "board.memory_bandwidth_gb_s=10"]
    assert MeshCluster(tiny_model, memory_bound).initial_plan[0].prefill_chunk_size > 4
    cluster = start_mesh(tiny_model, None, *memory_bound, "cost_model.activation_bytes=16")
    assert cluster.initial_plan[0].prefill_chunk_size <= 4
    open_stream(cluster, create_token_ids(40), 3).check_reply()


@pytest.mark.parametrize(
    ("overrides", "subject"),
    [
        (["service.prefill_chunk_size=32", "links.max_frame_bytes=524288"], "prefill_chunk_size = 32"),
        (["cost_model.activation_bytes=128"], "KV row"),
        (["service.context_limit=300000"], "context_limit = 300000"),
    ],
)
def test_planner_refuses_messages_that_exceed_a_frame(tiny_model, overrides, subject):
    with pytest.raises(UsageError, match=f"links.max_frame_bytes = .*{subject}.*raise it"):
        MeshCluster(tiny_model, [*overrides, "board.kv_memory_mb=10000"])
