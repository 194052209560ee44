"""The compiled step gives the reference's bits for Qwen models too, for any group and class split."""

from random import Random

import numpy as np
import pytest

from orbitmesh.placement.bands.group_model import ATTENTION, EXPERTS, FIRST_HEAD, _create_schedule
from orbitmesh.placement.bands.units import FIRST_CLASS_MEMBERS, assign_units
from orbitmesh.satellite.bands.decode.pass_memory import StepKernels
from tests.bands.test_step import MISSING_QUARTERS, get_experts_time, list_schedules, list_splits, run_layer
from tests.support.group_steps import LastPosition, StepGroup, create_band_context, create_member_kernels
from tests.support.random_models import QWEN_MODELS

SETTINGS = ("cost_model.source=scenario", "board.weight_memory_mb=9000")


def draw_schedules(context, quarters, random):
    size = len(quarters)
    direction = -1 if quarters[FIRST_CLASS_MEMBERS[size]] == 0 else 1
    attention, experts = (
        assign_units(size, random.choice(splits)) for splits in list_splits(context, size, True)
    )
    portions = [attention, experts[:, ::direction]]
    return [
        _create_schedule(schedule.steps[:FIRST_HEAD].copy(), portions, member)
        for member, schedule in enumerate(list_schedules(context, quarters))
    ]


@pytest.mark.parametrize("name", QWEN_MODELS)
def test_random_groups_and_splits_give_the_reference_state(load_model, name):
    checkpoint = load_model(name)
    context = create_band_context(checkpoint, *SETTINGS)
    member_kernels = {quarter: create_member_kernels(context, quarter) for quarter in (0, 3)}
    for seed in range(24):
        random, last = Random(seed), LastPosition(checkpoint, seed)
        state = last.state
        for layer in range(len(last.rows)):
            quarters = random.choice(MISSING_QUARTERS)
            kernels = [member_kernels[quarter] for quarter in quarters]
            group = StepGroup(kernels, draw_schedules(context, quarters, random), last.position, state)
            run_layer(group, last, layer)
            state = group.get_state()
        assert [
            context.kernels.get_state_digest(np.frombuffer(state, np.int64)[None])
        ] == last.reply.state_digests


@pytest.mark.parametrize("name", ["qwen2", "qwen3"])
def test_preview_lets_the_experts_start_before_the_whole_input(load_model, name):
    """The shared expert's logit has no part in the choice, and so must not make the preview wrong."""
    checkpoint = load_model(name)
    context = create_band_context(checkpoint, *SETTINGS)
    kernels, schedules = StepKernels(context), list_schedules(context, [0, 3])
    for seed in range(8):
        last = LastPosition(checkpoint, seed)
        group = StepGroup([kernels] * 2, schedules, last.position, last.state)
        group.run_step(1, ATTENTION, last.rows[0], share_offset_s=0.5)
        end_time = group.run_step(2, EXPERTS, last.rows[0])[0]
        assert end_time < get_experts_time(schedules[0])
