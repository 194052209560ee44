"""Every shape of bands that the planner offers serves the reference's tokens, also around dead satellites."""

import shutil

import pytest
import torch
import transformers

from orbitmesh.cli.commands.status import create_summary
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.protocol.control_messages import REPORT_INTERVAL_S
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory
from tests.model.test_transformers import GRANITE_OPTIONS, SMALL_SHAPE
from tests.support.cluster import start_cluster
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import start_mesh

BANDS = ("service.layout=bands", "board.gflops=7.28")
QUARTERS = "board.weight_memory_mb=640"
WALKER_DELTA = (
    "constellation.plane_count=8",
    "constellation.raan_spread_deg=360.0",
    "constellation.altitude_km=3000.0",
)


def check_concurrent_streams(cluster):
    streams = [open_stream(cluster, create_token_ids(9, seed), 8, seed % 3) for seed in range(5)]
    for stream in streams:
        stream.check_reply()
    return streams


@pytest.mark.parametrize(
    "overrides",
    [
        (),
        (QUARTERS,),
        ("service.ring_count=3",),
        ("service.ring_count=4", "service.mirror_count=3"),
        ("service.piece_count=1", "service.mirror_count=0", "service.overlap=false", QUARTERS),
        ("service.spare_price=0", "constellation.satellites_per_plane=9"),
        ("constellation.plane_count=2", "constellation.raan_spread_deg=10.0", QUARTERS),
        WALKER_DELTA,
    ],
    ids=" ".join,
)
def test_band_shape_serves(tiny_model, overrides):
    cluster = start_mesh(tiny_model, None, *BANDS, *overrides)
    assert bool(cluster.initial_plan[0].stages[0].missing_quarters[0] >= 0) == (QUARTERS in overrides)
    check_concurrent_streams(cluster)


@pytest.mark.parametrize(
    ("kv_head_count", "expert_count", "top_k", "expert_size", "weight_memory_mb"),
    [(3, 20, 5, 48, 910), (2, 3, 1, 16, 374), (6, 32, 8, 64, 1294)],
)
def test_granite_shape_serves_from_quarters(
    tiny_model_directory, tmp_path, kv_head_count, expert_count, top_k, expert_size, weight_memory_mb
):
    config = transformers.GraniteMoeConfig(
        **SMALL_SHAPE
        | {"num_key_value_heads": kv_head_count, "intermediate_size": expert_size}
        | {"num_local_experts": expert_count, "num_experts_per_tok": top_k},
        **GRANITE_OPTIONS,
    )
    torch.manual_seed(0)
    transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).save_pretrained(tmp_path)
    shutil.copy(tiny_model_directory / "tokenizer.json", tmp_path)
    overrides = ("cost_model.source=scenario", f"board.weight_memory_mb={weight_memory_mb}")
    cluster = start_mesh(load_checkpoint(tmp_path), None, *BANDS, *overrides)
    assert (
        len(cluster.initial_plan[0].stages) == 2
        and cluster.initial_plan[0].stages[0].missing_quarters[0] == 0
    )
    check_concurrent_streams(cluster)


def test_status_has_the_decoding_lanes_and_sampled_activations(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    stream = open_stream(cluster, create_token_ids(10), 30)
    stream.wait_for_tokens(20)
    status = cluster.get_status()
    ((first_group, last_group),) = status["band_lanes"]
    assert {*first_group, *last_group} == set(map(cluster.nodes.get_name, stream.get_satellites()))
    assert "1 lanes decoding" in dict(create_summary(status))["layout"]
    workers = [name for pipeline in status["prefill_pipelines"] for name in pipeline]
    assert len(workers) == len(set(workers)) >= 24 and {*first_group, *last_group}.isdisjoint(workers)
    assert f"prefill pipelines on {len(workers)} satellites" in dict(create_summary(status))["layout"]
    stream.check_reply()
    cluster.run_for(REPORT_INTERVAL_S + 1)
    status = cluster.get_status()
    assert status["band_lanes"] == []
    leader = next(node for node in status["nodes"] if node.get("leader"))
    expected_counts = [[0] * 8 for _ in range(4)]
    for position in (16, 32):
        for layer, block in {(entry.layer, entry.block) for entry in stream.tokens[position - 9].trace}:
            if block.startswith("expert"):
                expected_counts[layer][int(block.removeprefix("expert-"))] += 1
    assert leader["details"]["activations"] == expected_counts


def test_wiped_member_fetches_its_quarters_from_satellites(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS, QUARTERS, "service.controller_count=1")
    satellite = cluster.initial_plan[1].stages[0].members[2]
    block_ids = cluster.initial_plan[1].satellite_blocks[satellite]
    cluster.inject("wipe", [satellite], 0.1)
    cluster.run_for(0.2)
    assert cluster.sum_statuses("block_count", [satellite]) == 0
    cluster.wait_until(lambda: cluster.sum_statuses("block_count", [satellite]) == len(block_ids), 60)
    assert cluster.sum_statuses("sent_chunk_count", cluster.nodes.stations) == 0
    assert cluster.get_status()["epoch"] == 1
    check_concurrent_streams(cluster)


@pytest.mark.parametrize("layout", ["bands", "lanes"])
def test_dead_satellites_never_start_and_get_no_work(tiny_model, layout):
    overrides = (f"service.layout={layout}", "board.gflops=7.28", "constellation.dead_satellites=0.2")
    cluster = start_mesh(tiny_model, None, *overrides)
    dead_satellites = cluster.nodes.dead_satellites
    assert len(dead_satellites) == 10
    cluster.inject("pause", dead_satellites, 0.1)
    streams = check_concurrent_streams(cluster)
    assert max(stream.get_max_gap() for stream in streams) < 0.5
    cluster.run_for(50)
    status = cluster.get_status()
    assert {node["name"] for node in status["nodes"] if node["state"] != "running"} == set(
        map(cluster.nodes.get_name, dead_satellites)
    )
    assert not cluster.get_statuses(dead_satellites)
    assert (status["epoch"], status["migrated_bytes"]) == (1, 0)


def test_launcher_starts_no_process_for_a_dead_satellite(tmp_path, tiny_model_directory):
    arguments = ('--set=constellation.dead_satellites=["sat-02-03"]', "--set=service.layout=bands")
    with start_cluster(tmp_path, tiny_model_directory, *arguments) as cluster:
        status = cluster.get_status()
    assert status["layout"] == "bands"
    assert [node["name"] for node in status["nodes"] if node["pid"] is None] == ["sat-02-03"]


def test_larger_share_of_dead_satellites_includes_the_smaller():
    smaller, larger = (
        NodeDirectory(load_scenario("lumara", [f"constellation.dead_satellites={share}"])).dead_satellites
        for share in (0.05, 0.1)
    )
    assert len(smaller) == 53 and smaller < larger


@pytest.mark.parametrize(
    "value", ["1", "-0.1", "nan", "true", "sat-00-01", "[3]", '["sat-09-00"]', '["store-0"]']
)
def test_invalid_dead_satellites_name_the_key(value):
    with pytest.raises(UsageError, match=r"constellation\.dead_satellites"):
        NodeDirectory(load_scenario("small", [f"constellation.dead_satellites={value}"]))
