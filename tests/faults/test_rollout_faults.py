"""A workload with a rollout, random faults and failing links keeps the promises, and `verify` can tell."""

import os
from copy import copy
from dataclasses import replace

import pytest

from orbitmesh.bench.checks.checkers import check_history
from orbitmesh.bench.reports.report import create_report
from orbitmesh.bench.simulated_run import simulate_workload
from orbitmesh.bench.workload import Workload
from tests.control.test_rollouts import LAYOUTS, list_held_models, wait_for_end
from tests.support.mesh_cluster import MeshCluster

SEEDS = range(*map(int, os.environ.get("ORBITMESH_ROLLOUT_SEEDS", "0:1").split(":")))
FAULTS = [
    {"at_s": 6, "action": "kill", "select": "busiest", "count": 2, "duration_s": 5, "interval_s": 11},
    {"at_s": 8, "action": "wipe", "select": "random", "count": 2, "duration_s": 2, "interval_s": 13},
    {"at_s": 9, "action": "pause", "select": "random", "count": 2, "duration_s": 20, "interval_s": 31},
    {
        "at_s": 12,
        "action": "kill",
        "select": "leader",
        "role": "controller",
        "duration_s": 8,
        "interval_s": 29,
    },
    {"at_s": 15, "action": "kill", "select": "busiest", "role": "station", "duration_s": 4, "interval_s": 37},
    {"at_s": 25, "action": "pause", "select": "random", "role": "station", "duration_s": 20},
]


@LAYOUTS
@pytest.mark.parametrize("seed", SEEDS)
def test_rollout_under_faults(tiny_model, next_model, overrides, seed):
    cluster = MeshCluster(tiny_model, overrides, seed=seed)
    turns = {
        "prompt_tokens": {"mean": 20},
        "output_tokens": {"mean": 60, "sigma": 0.9},
        "pause_s": {"mean": 3},
    }
    rollouts = [{"at_s": 5, "model": str(next_model.directory)}]
    workload = Workload(
        sessions=6, duration_s=120, seed=seed, trace_share=0.2, turns=turns, faults=FAULTS, rollouts=rollouts
    )
    history = simulate_workload(cluster, tiny_model, workload)
    report = create_report(history, tiny_model)
    assert report["passed"], (report["failures"], report["promises"])
    assert len(report["rollout"]["stream_counts"]) == 2
    wait_for_end(cluster)
    cluster.run_for(45)
    assert list_held_models(cluster) == {next_model.identity.weights_digest}
    assert not cluster.find_leaks()

    old, new = (checkpoint.identity.get_fingerprint() for checkpoint in (tiny_model, next_model))
    for fingerprints in ([old], [new, old], ["fp_unknown"]):
        mutated = copy(next(request for request in history.requests if request.fingerprints == [new]))
        mutated.fingerprints = fingerprints
        violations = check_history(replace(history, requests=[mutated], replays=[]), tiny_model)
        assert violations["reference_output"]
