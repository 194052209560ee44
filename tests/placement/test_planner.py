"""First placements: lane shapes, expert assignment, baselines and infeasible scenarios."""

from dataclasses import replace
from itertools import combinations

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.placement.plan import LanePlan
from orbitmesh.placement.planner import PLACEMENTS
from orbitmesh.scenario.costs import ModelShape
from tests.support.planning import (
    GRANITE_SHAPE,
    MIXTRAL_SHAPE,
    TINY_SHAPE,
    create_inputs,
    get_collision_share,
)

SMALL_MEMORY = "board.weight_memory_mb=150"


def get_extent(lane: LanePlan) -> tuple[int, int]:
    """Return the numbers of planes and slots that a lane of a 32-slot shell covers."""
    return len({member // 32 for member in lane.stage_indexes}), len(
        {member % 32 for member in lane.stage_indexes}
    )


def test_slow_boards_get_sharded_rectangles_with_single_hops() -> None:
    inputs = create_inputs("lumara", "service.layout=lanes")
    plan = inputs.create_plan()
    inputs.check_plan(plan)
    assert len({member for lane in plan for member in lane.stage_indexes}) == 1024
    for lane in plan:
        assert (lane.epoch, lane.decode_mode, lane.prefill_chunk_size, get_extent(lane)) == (
            1,
            "sharded",
            1,
            (4, 4),
        )
        for stage, successor in zip(lane.stages, lane.stages[1:] + lane.stages[:1], strict=True):
            assert stage.members[1] in inputs.contact_plan.get_neighbors(stage.members[0])
            assert abs(stage.members[0] - successor.members[0]) in (1, 64)
        for layer, index in enumerate(lane.layer_stage_indexes):
            assert set(lane.expert_hosts[layer]) == {lane.stages[index].members}


def test_shape_follows_the_board_and_not_the_scenario_name() -> None:
    lane = create_inputs("strip", "board.gflops=500.0", "board.memory_bandwidth_gb_s=25.0").create_plan()[0]
    assert lane.decode_mode == "alternate"
    assert len(lane.stages) <= 4
    assert 8 <= lane.prefill_chunk_size <= 32


def test_service_keys_override_the_shape() -> None:
    overrides = ("service.stage_count=5", "service.decode_mode=alternate", "service.prefill_chunk_size=4")
    lane = create_inputs("strip", *overrides).create_plan()[0]
    assert (len(lane.stages), lane.decode_mode, lane.prefill_chunk_size) == (5, "alternate", 4)


def test_small_memory_splits_experts_and_names_backups_in_other_planes() -> None:
    inputs = create_inputs("lumara-small-memory")
    plan = inputs.create_plan()
    inputs.check_plan(plan)
    assert (len(plan), len(plan[0].stages), plan[0].decode_mode) == (15, 34, "sharded")
    assert any(len(hosts) == 2 for lane in plan for layer in lane.expert_hosts for hosts in layer)
    for lane in plan:
        for layer, index in enumerate(lane.layer_stage_indexes):
            assert sorted(hosts[0] for hosts in lane.expert_hosts[layer]) == sorted(
                lane.stages[index].members * 4
            )
            for expert, backups in enumerate(lane.backup_hosts[layer]):
                holders = {
                    host for other in plan if other is not lane for host in other.expert_hosts[layer][expert]
                }
                assert backups and holders.issuperset(backups)
                assert inputs.get_plane(lane.expert_hosts[layer][expert][0]) not in map(
                    inputs.get_plane, backups
                )


def test_frequency_placement_separates_experts_that_fire_together() -> None:
    inputs = create_inputs("strip", SMALL_MEMORY)
    informed = inputs.create_plan()[0]
    blind = create_inputs("strip", SMALL_MEMORY, "service.frequency_placement=false").create_plan()[0]
    assert informed.stages == blind.stages
    best_count = sum(
        min(
            sum(counts[pair] for pair in combinations(range(8), 2) if (pair[0] in half) == (pair[1] in half))
            for half in combinations(range(8), 4)
        )
        for counts in inputs.activations
    )
    best_share = 2 * best_count / inputs.activations.trace(axis1=1, axis2=2).sum()
    assert get_collision_share(informed, inputs.activations) <= best_share * 1.02
    assert get_collision_share(blind, inputs.activations) > best_share * 1.3


def test_spare_memory_holds_replicas_of_the_most_frequent_experts() -> None:
    inputs = create_inputs("strip", "board.weight_memory_mb=170", "service.stage_count=34")
    lane = inputs.create_plan()[0]
    for layer, index in enumerate(lane.layer_stage_indexes):
        hottest = inputs.activations[layer].diagonal().argmax()
        assert set(lane.expert_hosts[layer][hottest]) >= set(lane.stages[index].members)


def test_experts_that_a_pair_cannot_hold_go_to_further_satellites() -> None:
    inputs = create_inputs("strip", SMALL_MEMORY, shape=replace(TINY_SHAPE, expert_count=24))
    plan = inputs.create_plan()
    inputs.check_plan(plan)
    assert plan[0].satellite_blocks.keys() > plan[0].stage_indexes.keys()


@pytest.mark.parametrize("placement", PLACEMENTS)
@pytest.mark.parametrize(
    ("name", "overrides", "shape"),
    [
        ("small", [], TINY_SHAPE),
        ("small", [], MIXTRAL_SHAPE),
        ("granite", [], GRANITE_SHAPE),
        (
            "small",
            ["constellation.plane_count=5"],
            replace(TINY_SHAPE, layer_count=1, expert_count=3, top_k=1),
        ),
        ("small", ["constellation.plane_count=1"], replace(TINY_SHAPE, top_k=3, head_group_count=1)),
        (
            "strip",
            [
                "constellation.plane_count=12",
                "constellation.raan_spread_deg=360.0",
                "constellation.inclination_deg=53.0",
                "constellation.phasing=1",
            ],
            TINY_SHAPE,
        ),
    ],
)
def test_any_shell_and_model_get_a_valid_repeatable_plan(
    placement: str, name: str, overrides: list[str], shape: ModelShape
) -> None:
    inputs = create_inputs(name, *overrides, shape=shape)
    plan = inputs.create_plan(placement)
    inputs.check_plan(plan)
    assert plan == inputs.create_plan(placement)


def test_pipeline_keeps_layers_whole() -> None:
    for lane in create_inputs("strip").create_plan("pipeline"):
        assert lane.decode_mode == "alternate"
        assert all(stage.first_step % 2 == 1 and len(stage.members) == 2 for stage in lane.stages[1:])


def test_spacemoe_gives_frequent_experts_the_nearest_satellites_of_the_subnet() -> None:
    inputs = create_inputs("lumara")
    (lane,) = inputs.create_plan("spacemoe")
    all_hosts = [host for layer in lane.expert_hosts for hosts in layer for host in hosts]
    assert len(set(all_hosts)) == 2 * 32 * 8
    assert (lane.decode_mode, lane.stages[-1].first_step) == ("primary", 65)
    for layer, index in enumerate(lane.layer_stage_indexes):
        gateway = lane.stages[index].members[0]
        order = (-inputs.activations[layer].diagonal()).argsort(kind="stable")
        hosts = [lane.expert_hosts[layer][expert][0] for expert in order]
        assert {satellite % 32 for satellite in (gateway, *hosts)} == {layer}
        assert [abs(host - gateway) // 32 for host in hosts] == [1, 1, 2, 2, 3, 3, 4, 4]


@pytest.mark.parametrize(
    ("placement", "override", "message"),
    [
        (
            "mesh",
            "board.weight_memory_mb=100",
            r"weight_memory_mb = 100 cannot hold the output head.*at least 132",
        ),
        ("mesh", "board.kv_memory_mb=10", r"kv_memory_mb = 10 cannot hold one layer's KV rows"),
        ("mesh", SMALL_MEMORY, r"one lane needs 34 pairs and the shell has 24"),
        ("mesh", "service.stage_count=70", r"stage_count = 70 does not fit.*from 2 to 66"),
        ("mesh", "links.failure_probability=1.0", r"never connect a lane"),
        ("spacemoe", SMALL_MEMORY, r"no satellite has room for layer-"),
        ("nearest", "links.snapshot_s=10.0", r"'nearest' is unknown; use one of mesh"),
    ],
)
def test_infeasible_scenario_names_what_does_not_fit(placement: str, override: str, message: str) -> None:
    with pytest.raises(UsageError, match=message):
        create_inputs("small", override).create_plan(placement)
