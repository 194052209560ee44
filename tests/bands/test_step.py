"""The compiled step gives the reference's bits for any group, class split and change of group."""

from itertools import product
from random import Random

import numpy as np
import pytest

from orbitmesh.placement.bands.group_model import (
    ATTENTION,
    DELAY_COUNT,
    EXPERTS,
    FIRST_HEAD,
    GROUP_SIZES,
    LAST_EXPERTS,
    LAST_HEAD,
    _create_schedule,
)
from orbitmesh.placement.bands.step_timing import KEPT, LEADING_FRACTION
from orbitmesh.placement.bands.units import (
    FIRST_CLASS_MEMBERS,
    assign_units,
    list_deferring_counts,
    list_expert_counts,
    list_unit_counts,
)
from orbitmesh.satellite.bands.decode.pass_memory import TIMES_BYTES, StepKernels
from orbitmesh.scenario.costs import PIECE_OVERHEAD_S
from tests.support.group_steps import LastPosition, StepGroup, create_band_context, create_member_kernels

MISSING_QUARTERS = ([0, 3], [3, 0], [0, 3, 0], [3, 0, 3])


@pytest.fixture(scope="module")
def context(tiny_model):
    return create_band_context(tiny_model)


@pytest.fixture(scope="module")
def member_kernels(context):
    return {quarter: create_member_kernels(context, quarter) for quarter in (0, 3)}


def list_schedules(context, quarters, delay_index=0, position=0):
    get_schedule = context.group_model.get_schedule
    return [get_schedule(quarters, member, delay_index, position) for member in range(len(quarters))]


def list_splits(context, size, has_overlap):
    """Return those of attention and those of the experts."""
    shape = context.model.shape
    attention = list_unit_counts(size, shape.head_group_count, False, has_overlap)
    experts = list_expert_counts(size, shape.top_k, has_overlap)
    return [splits + (list_deferring_counts(splits) if size == 2 else []) for splits in (attention, experts)]


def get_experts_time(schedule):
    """Return the member's work in that step, without the router and the pieces' overheads."""
    step = schedule.steps[EXPERTS]
    omitted_share = (
        (step["shares"][KEPT] - step["deferred_share"]) * (1 - LEADING_FRACTION)
        if step["deferred_share"]
        else 0
    )
    return step["shares"].sum() * (step["input_s"] + step["output_s"]) - omitted_share * step["output_s"]


def run_layer(group, last, layer, experts_kind=EXPERTS):
    group.run_step(2 * layer + 1, ATTENTION, last.rows[layer])
    assert all(rows.tobytes() == last.expected_rows[layer].tobytes() for rows in group.rows)
    group.run_step(2 * layer + 2, experts_kind, last.rows[layer])


@pytest.mark.parametrize("seed", range(24))
def test_groups_that_change_between_layers_give_the_reference_token(
    tiny_model, context, member_kernels, seed
):
    random, last = Random(seed), LastPosition(tiny_model, seed)

    def create_group(state):
        quarters = random.choice(MISSING_QUARTERS)
        position = random.randrange(context.scenario.service.context_limit)
        schedules = list_schedules(context, quarters, random.randrange(DELAY_COUNT), position)
        return StepGroup([member_kernels[quarter] for quarter in quarters], schedules, last.position, state)

    group = create_group(last.state)
    for layer in range(len(last.rows)):
        run_layer(group, last, layer, random.choice((EXPERTS, LAST_EXPERTS)))
        group = create_group(group.get_state()) if random.random() < 0.5 else group
    digest = context.kernels.get_state_digest(group.memories[0].get_state_array())
    candidates = []
    for kind, head_group in ((FIRST_HEAD, create_group(group.get_state())), (LAST_HEAD, group)):
        head_group.run_step(2 * len(last.rows) + 1, kind, last.rows[0])
        (candidate,) = {memory.get_candidate() for memory in head_group.memories}
        candidates.append(candidate)
    assert ([max(candidates, key=lambda candidate: candidate[1])[0]], [digest]) == last.reply[:2]


@pytest.mark.parametrize("size", GROUP_SIZES)
def test_every_class_split_gives_the_bits_of_one_board(tiny_model, context, member_kernels, size):
    last, kernels, get_block = LastPosition(tiny_model, 0), context.kernels, tiny_model.get_block
    state = np.frombuffer(last.state, np.int64).reshape(1, -1)
    state = state + kernels.run_attention(
        get_block("layer-0-attention"), state, last.position, last.rows[0].copy(), 0, 16
    )
    normalized, gates = kernels.run_router(get_block("layer-0-router"), state)
    for expert in np.flatnonzero(gates).tolist():
        kernels.run_expert(get_block(f"layer-0-expert-{expert}"), normalized, gates, expert, 0, 16, state)
    for has_overlap, quarters in product(
        (True, False), [item for item in MISSING_QUARTERS if len(item) == size]
    ):
        attention_splits, expert_splits = list_splits(context, size, has_overlap)
        assert min(len(attention_splits), len(expert_splits)) > 1
        direction = -1 if quarters[FIRST_CLASS_MEMBERS[size]] == 0 else 1
        for index in range(max(len(attention_splits), len(expert_splits))):
            counts = attention_splits[index % len(attention_splits)]
            expert_counts = expert_splits[index % len(expert_splits)]
            portions = [assign_units(size, counts), assign_units(size, expert_counts)[:, ::direction]]
            schedules = [
                _create_schedule(schedule.steps[:FIRST_HEAD].copy(), portions, member)
                for member, schedule in enumerate(list_schedules(context, quarters))
            ]
            group = StepGroup(
                [member_kernels[item] for item in quarters], schedules, last.position, last.state
            )
            run_layer(group, last, 0)
            assert group.get_state() == state.tobytes(), (counts, expert_counts)


def test_a_member_that_reads_its_missing_quarter_fails(tiny_model, context, member_kernels):
    last = LastPosition(tiny_model, 0)
    kernels = [member_kernels[3], member_kernels[0]]
    group = StepGroup(kernels, list_schedules(context, [0, 3]), last.position, last.state)
    group.run_step(1, ATTENTION, last.rows[0])
    group.start_step(2, EXPERTS, last.rows[0])
    assert group.memories[0].has_overflowed


def test_preview_chooses_the_experts_of_the_router(stand_in):
    context, results = create_band_context(stand_in), []
    kernels, top_k = StepKernels(context), context.model.shape.top_k
    for seed in range(16):
        last, quarters = LastPosition(stand_in, seed), MISSING_QUARTERS[seed % len(MISSING_QUARTERS)]
        group = StepGroup(
            [kernels] * len(quarters), list_schedules(context, quarters), last.position, last.state
        )
        for layer, rows in enumerate(last.rows):
            group.run_step(2 * layer + 1, ATTENTION, rows)
            previews = [group.get_preview(member) for member in range(len(quarters))]
            group.run_step(2 * layer + 2, EXPERTS, rows)
            expected = group.memories[0].list_chosen_experts(layer)
            results += [sorted(np.argsort(preview)[-top_k:]) == expected for preview in previews]
    assert np.mean(results) > 0.995


def test_wrong_preview_costs_the_overlap_and_changes_no_bit(tiny_model, context):
    last, results = LastPosition(tiny_model, 1), []
    for sign in (1, -1):
        kernels = StepKernels(context)
        kernels.set_fields(previews=sign * context.previews)
        group = StepGroup([kernels] * 2, list_schedules(context, [0, 3]), last.position, last.state)
        group.run_step(1, ATTENTION, last.rows[0], share_offset_s=0.5)
        results.append((group.run_step(2, EXPERTS, last.rows[0])[0], group.get_state()))
    (right_time, right_state), (wrong_time, wrong_state) = results
    assert wrong_state == right_state
    assert right_time < get_experts_time(group.schedules[0]) < wrong_time


def test_share_with_other_piece_sizes_counts_as_one_piece(tiny_model, context):
    last, kernels, end_times = LastPosition(tiny_model, 1), StepKernels(context), []
    for fractions in (None, [0.01] * 6 + [0.94]):
        schedules = list_schedules(context, [0, 3])
        if fractions:
            steps = schedules[1].steps.copy()
            steps["fractions"][ATTENTION] = fractions
            schedules[1] = type(schedules[1])(steps, schedules[1].transfers, schedules[1].expected_masks)
        group = StepGroup([kernels] * 2, schedules, last.position, last.state)
        group.run_step(1, ATTENTION, last.rows[0], share_offset_s=0.5)
        end_times.append(group.run_step(2, EXPERTS, last.rows[0])[0])
    assert end_times[0] < get_experts_time(schedules[0]) < end_times[1]


def test_borrowed_groups_attend_with_the_keys_and_values_of_the_share(tiny_model, context):
    """The host's projection also yields them, but the board is charged only for the queries."""
    last, kernels = LastPosition(tiny_model, 1), StepKernels(context)
    portions = [assign_units(2, (7, 1, 1, 7))]
    schedules = [
        _create_schedule(schedule.steps[:FIRST_HEAD].copy(), portions, member)
        for member, schedule in enumerate(list_schedules(context, [0, 3]))
    ]
    states = []
    for factor in (1, 2):
        group = StepGroup([kernels] * 2, schedules, last.position, last.state)
        end_time = max(group.start_step(3, ATTENTION, last.rows[1]))
        share = bytearray(group.memories[1].take_unsent_shares()[0][1])
        row = np.frombuffer(share, np.float32)[-last.rows[0][0].size :].reshape(-1, 16)
        row[:, 8] *= factor
        group.memories[0].call_function(bytes(share) + bytes(TIMES_BYTES), end_time, 4)
        states.append(np.frombuffer(group.memories[0].get_state(), np.int64))
    changed_columns = np.flatnonzero(states[0] != states[1])
    assert changed_columns.size and changed_columns.max() < LEADING_FRACTION * len(states[0])


def test_share_with_more_pieces_than_the_own_is_charged_their_overheads(tiny_model):
    context = create_band_context(tiny_model, "service.piece_count=1")
    last, kernels, end_times = LastPosition(tiny_model, 1), StepKernels(context), []
    for piece_count in (1, 7):
        schedules = list_schedules(context, [0, 3])
        steps = schedules[1].steps.copy()
        steps["fractions"][ATTENTION] = [0] * (7 - piece_count) + [1 / piece_count] * piece_count
        schedules[1] = type(schedules[1])(steps, schedules[1].transfers, schedules[1].expected_masks)
        group = StepGroup([kernels] * 2, schedules, last.position, last.state)
        group.run_step(1, ATTENTION, last.rows[0])
        end_times.append(group.run_step(2, EXPERTS, last.rows[0])[0])
    assert end_times[1] - end_times[0] == pytest.approx(6 * PIECE_OVERHEAD_S)
