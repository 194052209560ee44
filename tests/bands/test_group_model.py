"""The GroupModel's schedules are complete, and its times are the simulator's."""

from itertools import pairwise, product

import numpy as np
import pytest

from orbitmesh.model.kernels import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT
from orbitmesh.placement.bands.group_model import (
    ATTENTION,
    DELAY_COUNT,
    EXPERTS,
    FIRST_HEAD,
    FIRST_RING_SHARD_COUNT,
    LAST_HEAD,
)
from tests.support.group_steps import BAND_SETTINGS, create_band_context
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import RELIABLE_LINKS, MeshCluster


@pytest.mark.parametrize(
    "override", ["service.overlap=true", "service.overlap=false", "service.piece_count=1", "board.gflops=500"]
)
def test_every_schedule_covers_each_unit_once_with_held_quarters(tiny_model, override):
    context = create_band_context(tiny_model, override)
    model, quarter_size = context.group_model, EXPERT_SLICE_COUNT // 4
    expected_units = {
        ATTENTION: range(context.model.shape.head_group_count),
        EXPERTS: range(EXPERT_SLICE_COUNT),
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
            received = [
                unit for mask in schedule.expected_masks[kind] for unit in range(63) if mask >> unit & 1
            ]
            assert sorted(own + received) == list(units)
            assert kind != EXPERTS or quarters[member] not in {unit // quarter_size for unit in own}
            unit_count = HEAD_SHARD_COUNT if kind >= FIRST_HEAD else len(units)
            assert step["shares"].sum() == pytest.approx(len(own) / unit_count)
            assert step["fractions"].sum() == pytest.approx(1)


@pytest.mark.parametrize("context_length", [100, 700, 2000])
@pytest.mark.parametrize(("spare_price", "group_size"), [(0, 3), (1e12, 2)], ids=["three", "pair"])
def test_predicted_token_time_is_within_five_percent_of_the_simulator(
    tiny_model, context_length, spare_price, group_size
):
    # Short links between the rings, as on `lumara`, leave most of the time to the layers.
    shell = (
        "constellation.satellites_per_plane=24",
        "constellation.plane_count=4",
        "constellation.raan_spread_deg=20",
    )
    cluster = MeshCluster(
        tiny_model, [*BAND_SETTINGS, *RELIABLE_LINKS, *shell, f"service.spare_price={spare_price}"]
    )
    cluster.run_for(3)
    connection = open_stream(cluster, create_token_ids(context_length), 30)
    connection.wait_for_end(600)
    model, contact_plan = cluster.context.group_model, cluster.context.contact_plan
    errors, sizes = [], set()
    for token, (start_time, end_time) in zip(connection.tokens[1:], pairwise(connection.times), strict=True):
        predicted_s = model.get_fixed_time()
        for layer in range(tiny_model.config.shape.layer_count):
            group = sorted({entry.satellite for entry in token.trace if entry.layer == layer})
            delay_s = max(contact_plan.get_delay(*link, end_time) for link in pairwise(group))
            predicted_s += model.get_layer_time(len(group), delay_s, context_length)
            sizes.add(len(group))
        errors.append(predicted_s / (end_time - start_time) - 1)
    assert group_size in sizes
    assert abs(np.median(errors)) < 0.05
