"""The performance model, by which the planner and the scheduler decide, against the simulator."""

from statistics import median

import pytest

from orbitmesh.placement.bands.forecast import BandForecaster
from orbitmesh.protocol.decode_messages import RouteUpdate
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import PAIR_PRICE, STRIP_SHELL, start_mesh

TOLERANCE = 0.05


@pytest.mark.parametrize(
    ("direction", "ring_count", "group_size", "context_length"),
    [
        ("across_planes", 2, 2, 100),
        ("across_planes", 2, 2, 1000),
        ("across_planes", 2, 2, 2000),
        ("across_planes", 2, 3, 100),
        ("across_planes", 2, 3, 2000),
        ("across_planes", 4, 2, 100),
        ("along_planes", 2, 2, 100),
    ],
)
def test_model_predicts_the_simulated_token_time(
    tiny_model, monkeypatch, direction, ring_count, group_size, context_length
):
    overrides = (
        f"service.ring_direction={direction}",
        f"service.ring_count={ring_count}",
        f"service.spare_price={PAIR_PRICE if group_size == 2 else 0}",
    )
    cluster = start_mesh(tiny_model, None, *STRIP_SHELL, *overrides)
    stream = open_stream(cluster, create_token_ids(context_length - 80), 100)
    stream.wait_for_tokens(60, timeout_s=600)
    updates = record_messages(monkeypatch, RouteUpdate)
    stream.wait_for_end()
    ((band, groups),) = {(update.route.lane.band, update.route.lane.groups) for update in updates}
    assert {len(group) for group in groups} == {group_size}

    context, plan = cluster.context, cluster.initial_plan
    forecaster = BandForecaster(
        plan, context.scenario, context.contact_plan, context.costs, context.group_model
    )
    home, link_delays = (
        plan[band].stages[0].members.index(groups[0][0]),
        context.contact_plan.get_link_delays(cluster.now),
    )
    predicted_s = forecaster.predict_token_time(plan[band], home, link_delays, group_size, context_length)
    # The store releases tokens in batches, so each sample spans several.
    simulated_s = median((stream.times[index + 20] - stream.times[index]) / 20 for index in range(60, 80))
    assert predicted_s == pytest.approx(simulated_s, rel=TOLERANCE)
