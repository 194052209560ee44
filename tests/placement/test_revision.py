"""Repair, recovery and expert moves."""

from dataclasses import replace
from random import Random

import msgspec
import pytest

from orbitmesh.placement.lanes.forecast import LaneForecaster
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.placement.planner import PLACEMENTS, fits_during_move
from tests.support.planning import (
    MIXTRAL_SHAPE,
    TINY_SHAPE,
    PlannerInputs,
    create_activations,
    create_inputs,
    get_collision_share,
    replace_lane,
)

PlannedShell = tuple[PlannerInputs, Plan]


@pytest.fixture(scope="module")
def small_memory() -> PlannedShell:
    inputs = create_inputs(
        "lumara-small-memory",
        "constellation.plane_count=7",
        "constellation.raan_spread_deg=38.0",
        "constellation.phasing=3",
    )
    return inputs, inputs.create_plan()


@pytest.mark.parametrize("placement", PLACEMENTS)
def test_repairs_are_valid_stable_and_undone_by_recovery(placement: str) -> None:
    inputs = create_inputs("small", shape=TINY_SHAPE)
    initial = plan = inputs.create_plan(placement)
    random = Random(0)
    assert inputs.revise_lane(plan, 0) is None
    for failed_count in (1, 2, 5, 3, 6, 1, 0):
        failed = random.sample(sorted(set(plan[0].satellite_blocks) | set(range(12))), failed_count)
        for lane in range(len(plan)):
            plan = replace_lane(plan, inputs.revise_lane(plan, lane, *failed) or plan[lane])
            assert plan[lane].satellite_blocks.keys().isdisjoint(failed)
            assert all(len(stage.members) == 2 for stage in plan[lane].stages)
            assert inputs.revise_lane(plan, lane, *failed) is None
        inputs.check_plan(plan)
    for lane, initial_lane in zip(plan, initial, strict=True):
        assert (lane.stages, lane.expert_hosts, lane.home) == (
            initial_lane.stages,
            initial_lane.expert_hosts,
            None,
        )


def test_second_failure_keeps_the_first_substitute() -> None:
    inputs = create_inputs("strip", "service.layout=lanes")
    plan = inputs.create_plan()
    first, second = plan[0].stages[5].members[0], plan[0].stages[4].members[0]
    plan = replace_lane(plan, inputs.revise_lane(plan, 0, first))
    revised = inputs.revise_lane(plan, 0, first, second)
    assert revised is not None
    assert revised.stages[5] == plan[0].stages[5]
    assert fits_during_move(plan, revised, inputs.costs)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(revised), type=LanePlan) == revised


def test_unused_satellite_takes_the_whole_role(small_memory: PlannedShell) -> None:
    inputs, plan = small_memory
    failed, survivor = plan[1].stages[9].members
    repaired = replace_lane(plan, inputs.revise_lane(plan, 1, failed))
    inputs.check_plan(repaired)
    substitute, partner = repaired[1].stages[9].members
    assert partner == survivor
    assert all(substitute not in lane.satellite_blocks for lane in plan)
    assert repaired[1].satellite_blocks[substitute] == plan[1].satellite_blocks[failed]


def test_lane_is_kept_when_no_satellite_has_the_memory() -> None:
    inputs = create_inputs("strip", "board.weight_memory_mb=150")
    (lane,) = inputs.create_plan()
    unused = set(range(128)) - lane.stage_indexes.keys()
    assert inputs.revise_lane((lane,), 0, *lane.stages[3].members, *unused) is None


@pytest.mark.parametrize("token_count", [0, 20, 300, 20000])
def test_sampling_noise_moves_nothing(small_memory: PlannedShell, token_count: int) -> None:
    inputs, plan = small_memory
    noisy = replace(inputs, activations=create_activations(MIXTRAL_SHAPE, 0, token_count, draw_seed=1))
    assert [noisy.revise_lane(plan, lane) for lane in range(len(plan))] == [None] * len(plan)


def test_experts_follow_a_changed_distribution_and_backups_follow_them(small_memory: PlannedShell) -> None:
    inputs, initial = small_memory
    drifted = replace(inputs, activations=create_activations(MIXTRAL_SHAPE, routing_seed=1))
    plan = initial
    while revised_lanes := [lane for lane in range(len(plan)) if drifted.revise_lane(plan, lane)]:
        for lane in revised_lanes:
            revised = drifted.revise_lane(plan, lane) or plan[lane]
            assert fits_during_move(plan, revised, inputs.costs)
            assert revised.stages == initial[lane].stages
            plan = replace_lane(plan, revised)
            assert sum(item.home is not None for item in plan) <= 2
    for old_lane, new_lane in zip(initial, plan, strict=True):
        assert new_lane.satellite_blocks.keys() == old_lane.satellite_blocks.keys()
        old_share, new_share = (
            get_collision_share(lane, drifted.activations) for lane in (old_lane, new_lane)
        )
        assert new_share < 0.7 * old_share
    drifted.check_plan(plan)
    for lane in plan:
        assert drifted.revise_lane(plan, lane.lane) is None
        for layer, layer_hosts in enumerate(lane.expert_hosts):
            for expert, hosts in enumerate(layer_hosts):
                holders = {host for other in plan for host in other.expert_hosts[layer][expert]}
                assert len(holders.intersection(hosts + lane.backup_hosts[layer][expert])) >= 2


def test_small_gain_moves_nothing(small_memory: PlannedShell) -> None:
    inputs, plan = small_memory
    activations = 100 * inputs.activations + 15 * create_activations(MIXTRAL_SHAPE, routing_seed=1)
    drifted = replace(inputs, activations=activations)
    best_share = get_collision_share(drifted.create_plan()[0], activations)
    assert best_share < get_collision_share(plan[0], activations)
    assert drifted.revise_lane(plan, 0) is None


def test_single_lane_keeps_distant_replicas_through_an_exchange() -> None:
    inputs = create_inputs("strip", "board.weight_memory_mb=150")
    drifted = replace(inputs, activations=create_activations(MIXTRAL_SHAPE, routing_seed=1))
    initial = plan = inputs.create_plan()
    for _ in range(2):
        plan = replace_lane(plan, drifted.revise_lane(plan, 0))
    inputs.check_plan(plan)
    assert plan[0].expert_hosts != initial[0].expert_hosts
    assert {len(hosts) for layer in plan[0].expert_hosts for hosts in layer} == {2}


def test_interim_hosts_slow_a_lane_by_little(small_memory: PlannedShell) -> None:
    inputs, plan = small_memory
    drifted = replace(inputs, activations=create_activations(MIXTRAL_SHAPE, routing_seed=1))
    interim = drifted.revise_lane(plan, 0)
    assert interim is not None and interim.home is not None
    forecaster = LaneForecaster(inputs.contact_plan, inputs.costs, drifted.activations)
    old_s, interim_s = (forecaster.estimate_lane(lane, 0.0).token_time_s for lane in (plan[0], interim))
    assert old_s < interim_s < 1.08 * old_s


def test_failure_of_an_interim_host_or_a_member_completes_the_move(small_memory: PlannedShell) -> None:
    inputs, initial = small_memory
    drifted = replace(inputs, activations=create_activations(MIXTRAL_SHAPE, routing_seed=1))
    plan = replace_lane(initial, drifted.revise_lane(initial, 0))
    home = plan[0].home
    interim_host = min(plan[0].satellite_blocks.keys() - initial[0].satellite_blocks.keys())
    completed = drifted.revise_lane(plan, 0, interim_host)
    assert home is not None and completed is not None
    assert (completed.expert_hosts, completed.home) == (home.expert_hosts, None)
    repaired = replace_lane(plan, drifted.revise_lane(plan, 0, plan[0].stages[9].members[0]))
    inputs.check_plan(repaired)
    assert repaired[0].home == home


@pytest.mark.parametrize(("lost_plane", "expected_planes"), [(1, {2, 3}), (2, {0, 1})])
def test_lanes_move_to_one_side_of_a_lost_plane(lost_plane: int, expected_planes: set[int]) -> None:
    inputs = create_inputs("strip")
    plan = inputs.create_plan()
    for lane in range(len(plan)):
        plan = replace_lane(
            plan, inputs.revise_lane(plan, lane, *range(32 * lost_plane, 32 * lost_plane + 32))
        )
    inputs.check_plan(plan)
    assert {
        inputs.get_plane(satellite) for lane in plan for satellite in lane.satellite_blocks
    } == expected_planes
