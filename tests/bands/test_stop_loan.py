"""A stop loan runs most operations, and changes no chunk, report or time."""

from random import Random

import pytest

from orbitmesh.protocol.prefill_messages import PrefillChunk, list_owners
from orbitmesh.protocol.run_messages import PrefillProgress
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.simulator.impairments import Impairments
from orbitmesh.satellite.bands.prefill import stop_lender
from orbitmesh.scenario.loading import load_scenario
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import SLICED_BANDS, LoanCluster
from tests.support.pipelines import draw_workers, override_workers


def run_prompts(deployment, monkeypatch, impairments, depth, has_moves, take_loans):
    """Return the messages, their times and the boards' work, and the share of operations that were lent."""
    cluster = LoanCluster(deployment, impairments, take_loans=take_loans)
    random, messages, times = Random(0), [], []
    pipelines = [draw_workers(cluster, depth, random)]

    def record_message(network, destination, message):
        if isinstance(message, PrefillChunk | PrefillProgress):
            messages.append((network._node_id, destination, repr(message)))
            times.append(cluster.now)
        return True

    with monkeypatch.context() as patch:
        override_workers(patch, lambda *_: pipelines[-1])
        filter_messages(patch, record_message)
        cluster.run_for(3)
        streams = []
        for seed, count in enumerate([150, 20, 60, 7, 90]):
            streams.append(open_stream(cluster, create_token_ids(count, seed), 8))
            cluster.run_for(0.4)
            if has_moves:
                pipelines.append(draw_workers(cluster, depth, random))
        for stream in streams:
            stream.check_reply()
    nodes = cluster.get_status()["nodes"]
    loads = [nodes[node][key] for node in cluster.nodes.satellites for key in ("busy_s", "utilization")]
    lent_count, total_count = (
        cluster.sum_statuses(key, cluster.nodes.satellites)
        for key in ("lent_prefill_pass_total", "prefill_pass_total")
    )
    return messages, times + loads, lent_count / total_count


@pytest.mark.parametrize(
    ("impairments", "depth", "has_moves", "position_count"),
    [
        (None, 2, False, stop_lender.LOAN_POSITION_COUNT),
        (None, 4, True, stop_lender.LOAN_POSITION_COUNT),
        (None, 1, True, stop_lender.LOAN_POSITION_COUNT),
        (Impairments(max_clock_skew_s=0.05), 2, True, 8),
    ],
    ids=["standing", "deep", "moving", "skewed and full"],
)
def test_loans_give_the_results_of_the_interpreter(
    tiny_model, monkeypatch, impairments, depth, has_moves, position_count
):
    """Lost frames reorder chunks, and decode passes take some of the boards."""
    monkeypatch.setattr(stop_lender, "LOAN_POSITION_COUNT", position_count)
    scenario = load_scenario("small", [*SLICED_BANDS, "links.frame_loss_probability=0.005"])
    arguments = (create_deployment(scenario, tiny_model, "mesh"), monkeypatch, impairments, depth, has_moves)
    messages, numbers, lent_share = run_prompts(*arguments, take_loans=True)
    expected_messages, expected_numbers, _ = run_prompts(*arguments, take_loans=False)
    assert messages == expected_messages
    assert numbers == pytest.approx(expected_numbers, abs=1e-6)
    assert lent_share > 0.3


def test_lost_layer_ends_only_the_loans_of_its_own_stops(tiny_model, monkeypatch):
    deployment = create_deployment(load_scenario("small", SLICED_BANDS), tiny_model, "mesh")

    def run_prompt(take_loans):
        cluster = LoanCluster(deployment, None, take_loans=take_loans)
        workers = draw_workers(cluster, 2, Random(0))
        owner, pipelines = list_owners(workers)[1], [workers]
        spare = next(key for key in range(owner % 16, 72, 16) if key not in workers)
        with monkeypatch.context() as patch:
            override_workers(patch, lambda *_: pipelines[-1])
            cluster.run_for(3)
            stream = open_stream(cluster, create_token_ids(400), 2)
            cluster.run_for(2)
            cluster.inject("kill", [owner])
            pipelines.append(tuple(spare if key == owner else key for key in workers))
            cluster.run_for(1.5)
            lent_count = cluster.sum_statuses("lent_prefill_pass_total", workers[-1:])
            stream.check_reply()
        return stream.end_time, cluster.sum_statuses("lent_prefill_pass_total", workers[-1:]) - lent_count

    (end_time, lent_count), (expected_time, _) = run_prompt(take_loans=True), run_prompt(take_loans=False)
    assert end_time == pytest.approx(expected_time, abs=1e-6) and lent_count > 10
