"""The GroupModel's schedules are complete."""

from itertools import product

import numpy as np
import pytest

from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.placement.bands.group_model import (
    ATTENTION,
    DELAY_COUNT,
    EXPERTS,
    FIRST_HEAD,
    FIRST_RING_SHARD_COUNT,
    LAST_EXPERTS,
    LAST_HEAD,
)
from orbitmesh.placement.bands.step_timing import TRAILING_SHIFT
from orbitmesh.placement.bands.units import count_expert_units
from tests.support.group_steps import create_band_context


def list_units(masks):
    return sorted(unit for mask in masks for unit in range(63) if mask >> unit & 1)


@pytest.mark.parametrize(
    "override", ["service.overlap=true", "service.overlap=false", "service.piece_count=1", "board.gflops=500"]
)
def test_every_schedule_covers_each_unit_once_with_held_quarters(tiny_model, override):
    context = create_band_context(tiny_model, override)
    expert_unit_count = count_expert_units(context.model.shape.top_k)
    model, quarter_size = context.group_model, expert_unit_count // 4
    expected_units = {
        ATTENTION: range(context.model.shape.head_group_count),
        EXPERTS: range(expert_unit_count),
        LAST_EXPERTS: range(expert_unit_count),
        FIRST_HEAD: range(FIRST_RING_SHARD_COUNT),
        LAST_HEAD: range(FIRST_RING_SHARD_COUNT, HEAD_SHARD_COUNT),
    }
    groups = ([0, 3], [3, 0], [0, 3, 0], [3, 0, 3])
    for quarters, delay_index, context_index in product(
        groups, range(DELAY_COUNT), range(model.layer_times.shape[-1])
    ):
        for member, (kind, units) in product(range(len(quarters)), expected_units.items()):
            schedule = model.get_schedule(quarters, member, delay_index, context_index * model.context_step)
            step = schedule.steps[kind]
            own = np.flatnonzero(step["portions"] >= 0).tolist()
            masks = [*step["unit_masks"].tolist(), *schedule.expected_masks[kind]]
            leading_masks = [mask % (1 << TRAILING_SHIFT) for mask in masks]
            trailing_masks = [mask % (1 << TRAILING_SHIFT) ^ mask >> TRAILING_SHIFT for mask in masks]
            assert list_units(leading_masks) == list_units(trailing_masks) == list(units)
            assert list_units(leading_masks[: len(step["unit_masks"])]) == own
            assert kind not in (EXPERTS, LAST_EXPERTS) or quarters[member] not in {
                unit // quarter_size for unit in own
            }
            unit_count = HEAD_SHARD_COUNT if kind >= FIRST_HEAD else len(units)
            assert step["shares"].sum() == pytest.approx(len(own) / unit_count)
            assert step["fractions"].sum() == pytest.approx(1)
