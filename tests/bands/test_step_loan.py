"""Step loans and the piece check change no token and no time."""

import pytest

from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.simulator.impairments import Impairments
from orbitmesh.scenario.loading import load_scenario
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import PAIR_PRICE, SLICED_BANDS, LoanCluster

STREAM_COUNT = 6
TOKEN_COUNT = 40


def run_streams(deployment, impairments, **options):
    """Return the cluster and the times of all tokens. A traced pass is returned after each step."""
    cluster = LoanCluster(deployment, impairments, **options)
    cluster.run_for(3)
    streams = [
        open_stream(cluster, create_token_ids(10, seed), TOKEN_COUNT, return_trace=seed == 0)
        for seed in range(STREAM_COUNT)
    ]
    for stream in streams:
        stream.check_reply()
    return cluster, [time for stream in streams for time in stream.times]


@pytest.mark.parametrize("impairments", [None, Impairments(max_clock_skew_s=0.05)], ids=["exact", "skewed"])
@pytest.mark.parametrize("spare_price", [PAIR_PRICE, 0], ids=["pairs", "triples"])
def test_loans_give_the_times_of_the_decoder(tiny_model, spare_price, impairments):
    """Frames are lost, so some shares are left to the decoder and some are overdue."""
    settings = [*SLICED_BANDS, f"service.spare_price={spare_price}", "links.frame_loss_probability=0.02"]
    deployment = create_deployment(load_scenario("small", settings), tiny_model, "mesh")
    cluster, times = run_streams(deployment, impairments)
    _, expected_times = run_streams(deployment, impairments, take_loans=False, check_pieces=False)
    assert times == pytest.approx(expected_times, abs=1e-6)
    step_count = sum(check.step_count for check in cluster.piece_checks.values())
    assert sum(borrower.event_count for borrower in cluster.borrowers if borrower) > 0.8 * step_count
