"""Full satellites exchange experts while their lane keeps serving."""

from orbitmesh.controller.activations import ActivationHistory
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, split_experts, start_mesh
from tests.support.planning import create_activations, get_collision_share


def test_exchange_moves_no_stream(tiny_model, monkeypatch):
    activations = create_activations(tiny_model.config.shape, routing_seed=1)
    monkeypatch.setattr(ActivationHistory, "get_counts", lambda _history: activations)
    initial = split_experts(create_lane(boundaries=(0, 1, 3, 5, 7, 9, 10)))
    cluster = start_mesh(tiny_model, (initial,), "board.weight_memory_mb=150")
    cluster.run_for(25)
    stream = open_stream(cluster, create_token_ids(4), 80)
    stream.check_reply()
    plans = {plan.epoch: plan for plan in cluster.get_lane_plans() if plan.epoch > 1}
    interim, final = [plans[epoch] for epoch in sorted({token.epoch for token in stream.tokens} - {1})][:2]
    assert interim.home.expert_hosts == final.expert_hosts
    assert get_collision_share(final, activations) < get_collision_share(initial, activations)
    assert cluster.sum_statuses("copied_row_count", cluster.nodes.satellites) == 0
    assert stream.get_max_gap() < 2 * (stream.times[-1] - stream.times[-2])
