from dataclasses import replace

import pytest

from orbitmesh.model.steps import get_expert_block_id, get_step_block_id, get_step_count
from orbitmesh.scenario.costs import CostModel, ModelShape
from orbitmesh.scenario.loading import BUNDLED_DIRECTORY, list_bundled_scenarios, load_scenario

STAND_IN_SHAPE = ModelShape(32, 8, 2, 4, 64, 96, 1000, 64, 64)
GRANITE_SHAPE = ModelShape(24, 32, 8, 8, 1024, 512, 49_155, 1024, 512)
COSTS = CostModel(load_scenario("lumara"), STAND_IN_SHAPE)


@pytest.mark.parametrize(
    ("work", "expected_ms"),
    [
        (COSTS.get_attention_work(0, 1), 18.44),
        (COSTS.get_attention_work(999, 1), 18.44 + 2.25),
        (COSTS.get_router_work(1), 0.01),
        (COSTS.get_expert_work(1), 4.65),
        (COSTS.get_expert_work(4, 0.25), 4.65),
        (COSTS.get_head_work(), 36.01),
        (COSTS.get_head_work(0.5), 18.0),
        (COSTS.get_embedding_work(1), 0),
    ],
)
def test_operation_times_on_lumara(work, expected_ms):
    assert COSTS.get_duration(work) * 1000 == pytest.approx(expected_ms, abs=0.01)


def test_batch_adds_flops_and_kv_reads_and_reads_weights_once():
    flops, bytes_read = zip(
        *(COSTS.get_attention_work(position, 1) for position in range(10, 15)), strict=True
    )
    assert COSTS.get_attention_work(10, 5) == (sum(flops), sum(bytes_read) - 4 * COSTS.attention_bytes)


def test_fast_board_is_memory_bound():
    costs = CostModel(load_scenario("lumara-fast"), STAND_IN_SHAPE)
    assert costs.get_duration(costs.get_expert_work(1)) == costs.expert_bytes / 25e9


def test_full_sizes_and_transmission_times():
    block_ids = [get_step_block_id(step, 32) for step in range(get_step_count(32))]
    block_ids += [get_expert_block_id(layer, expert) for layer in range(32) for expert in range(8)]
    assert sum(map(COSTS.get_block_bytes, block_ids)) == pytest.approx(6.74e9, rel=0.001)
    assert (COSTS.state_bytes, COSTS.kv_row_bytes, COSTS.expert_bytes) == (8192, 16_384, 16_908_288)
    assert COSTS.get_transmission_time(125_000) == pytest.approx(0.001)
    assert COSTS.get_transmission_time(125_000, is_ground=True) == pytest.approx(0.005)


def test_checkpoint_source_charges_the_served_shape():
    costs = CostModel(load_scenario("granite"), GRANITE_SHAPE)
    attention_weight_count = 2 * 1024 * 1024 + 2 * 1024 * 512
    assert (costs.state_bytes, costs.kv_row_bytes, costs.expert_bytes) == (2048, 2048, 3 * 1024 * 512)
    assert costs.get_attention_work(9, 1) == (
        2 * attention_weight_count + 4 * 1024 * 10,
        attention_weight_count + 2048 * 10,
    )
    assert costs.weight_capacity_bytes < 24 * 32 * costs.expert_bytes


@pytest.mark.parametrize("name", sorted(set(list_bundled_scenarios()) - {"granite"}))
def test_only_the_stand_in_is_charged_the_bundled_dimensions(name, tiny_model, load_model):
    assert CostModel(load_scenario(name), tiny_model.config.shape).expert_bytes == 3 * 4096 * 1376
    assert CostModel(load_scenario(name), load_model("qwen3").config.shape).expert_bytes == 3 * 48 * 32


@pytest.mark.parametrize(
    ("text", "overrides", "expected_size"),
    [
        ('extends = "small"\n[cost_model]\nweight_bytes = 2', [], 1024),
        ('extends = "small"\n[cost_model]\nhidden_size = 2048', [], 2048),
        ('extends = "small"\n[cost_model]\nhidden_size = 2048\nsource = "auto"', [], 1024),
        ('extends = "small"', ["cost_model.expert_size=64"], 4096),
        ('extends = "small"', ["cost_model.source=scenario"], 4096),
        ('extends = "granite"', ["cost_model.hidden_size=2048"], 1024),
        ((BUNDLED_DIRECTORY / "lumara.toml").read_text().replace('source = "auto"', ""), [], 4096),
    ],
    ids=range(7),
)
def test_dimensions_that_a_scenario_sets_apply_to_any_model(tmp_path, text, overrides, expected_size):
    (tmp_path / "custom.toml").write_text(text)
    scenario = load_scenario(str(tmp_path / "custom.toml"), overrides)
    assert CostModel(scenario, replace(GRANITE_SHAPE, is_full_size=True)).state_bytes == 2 * expected_size


@pytest.mark.parametrize(
    ("key", "expected_flops"),
    [("has_input_bias", 2 * 2048), ("has_output_bias", 2 * 1024), ("has_head_norms", 4 * 1536)],
)
def test_biases_and_head_norms_are_charged(key, expected_flops):
    shapes = (GRANITE_SHAPE, replace(GRANITE_SHAPE, **{key: True}))
    plain, extended = (CostModel(load_scenario("granite"), shape) for shape in shapes)
    assert extended.get_attention_work(9, 1)[0] - plain.get_attention_work(9, 1)[0] == expected_flops
    assert extended.get_projection_work("query", "key", "value", "output")[1] == extended.attention_bytes
