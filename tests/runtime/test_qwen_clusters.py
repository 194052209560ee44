"""Qwen models give the reference's tokens through clusters of both layouts."""

import pytest

from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.protocol.control_messages import REPORT_INTERVAL_S
from tests.runtime.test_band_processes import TOKEN_COUNT, request_tokens
from tests.runtime.test_band_shapes import BANDS, check_concurrent_streams
from tests.support.cluster import start_cluster
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import MEMORY_BOUND_BOARD, start_mesh
from tests.support.random_models import create_qwen_model, save_model

FULL_SIZE = "cost_model.expert_size=256"
QUARTER_MEMORY_MB = {"qwen2": 380, "qwen3": 1000, "qwen3-bias-yarn": 355}
"""At FULL_SIZE, a satellite then has room for three quarters of its experts."""


@pytest.mark.parametrize("name", QUARTER_MEMORY_MB)
def test_bands_serve_from_quarters(load_model, name):
    cluster = start_mesh(
        load_model(name), None, *BANDS, FULL_SIZE, f"board.weight_memory_mb={QUARTER_MEMORY_MB[name]}"
    )
    assert [stage.missing_quarters[0] for stage in cluster.initial_plan[0].stages] == [0, 0]
    check_concurrent_streams(cluster)


@pytest.mark.parametrize("name", ["qwen2", "qwen3"])
@pytest.mark.parametrize(
    "overrides",
    [
        (),
        BANDS,
        (FULL_SIZE, "service.decode_mode=sharded"),
        (FULL_SIZE, "service.decode_mode=alternate", *MEMORY_BOUND_BOARD),
    ],
    ids=["own dimensions", "bands with own dimensions", "sharded", "batched"],
)
def test_layout_serves(load_model, name, overrides):
    check_concurrent_streams(start_mesh(load_model(name), None, *overrides))


@pytest.mark.parametrize(("name", "weight_memory_mb"), [("qwen2", 140), ("qwen3", 600)])
def test_lane_serves_experts_that_exceed_a_pair(load_model, name, weight_memory_mb):
    cluster = start_mesh(
        load_model(name), None, "cost_model.expert_size=1376", f"board.weight_memory_mb={weight_memory_mb}"
    )
    plan = cluster.initial_plan[0]
    members = plan.stages[plan.layer_stage_indexes[0]].members
    assert any(set(hosts).isdisjoint(members) for hosts in plan.expert_hosts[0])
    check_concurrent_streams(cluster)


@pytest.mark.parametrize("layout", ["bands", "lanes"])
def test_stream_survives_the_loss_of_a_member(load_model, layout):
    cluster = start_mesh(
        load_model("qwen2"), None, f"service.layout={layout}", "board.gflops=7.28", FULL_SIZE
    )
    stream = open_stream(cluster, create_token_ids(20), 30)
    stream.wait_for_tokens(10)
    cluster.inject("kill", [min(stream.get_satellites())])
    stream.check_reply()


def test_activations_of_128_experts_in_many_layers_reach_the_controller(tiny_model_directory, tmp_path):
    """A matrix of counts for each of a satellite's 18 layers would exceed a frame."""
    model = create_qwen_model("qwen3", num_hidden_layers=36, moe_intermediate_size=16, hidden_size=16)
    checkpoint = load_checkpoint(save_model(model, tmp_path, tiny_model_directory))
    cluster = start_mesh(checkpoint, None, "service.stage_count=2")
    open_stream(cluster, create_token_ids(4), 5).check_reply()
    cluster.run_for(REPORT_INTERVAL_S + 1)
    leader = next(node for node in cluster.get_status()["nodes"] if node.get("leader"))
    assert [sum(counts) for counts in leader["details"]["activations"]] == [4 * 8] * 36  # After the prefill.


@pytest.mark.parametrize(("name", "overrides"), [("qwen3", ()), ("qwen2", (*BANDS, FULL_SIZE))])
def test_real_processes_give_the_reference_tokens(load_model, tmp_path, name, overrides):
    """Untraced passes on bands run in the compiled loop, which the simulator does not use."""
    checkpoint, prompt = load_model(name), list(create_token_ids(10))
    with start_cluster(tmp_path, checkpoint.directory, *(f"--set={item}" for item in overrides)) as cluster:
        reply = request_tokens(cluster.station_urls[0], prompt)
    expected = ReferenceDecoder(checkpoint).decode(prompt, TOKEN_COUNT, True)
    assert reply == (expected.token_ids, expected.state_digests)
