"""The seeded fault simulation.

ORBITMESH_FAULT_SEEDS=FIRST:END selects the seeds FIRST <= seed < END on fixed lanes, and ORBITMESH_BAND_SEEDS
those on bands.
"""

import os
import subprocess
import sys
from functools import partial

import pytest

from orbitmesh.native import get_build_directory
from orbitmesh.satellite.kv.kv_cache import KvCache
from orbitmesh.satellite.kv.layer_rows import LayerRows
from orbitmesh.station.lanes import generation
from orbitmesh.station.lanes.lane_chooser import LaneChooser
from tests.support.band_coverage import CELL_SITUATIONS, REPLICA_SITUATIONS, SITUATIONS
from tests.support.cell_faults import CellFaultRun, WorkerFaultRun
from tests.support.fault_simulation import BandFaultRun, FaultRun
from tests.support.replica_faults import ReplicaFaultRun
from tests.support.run_seeds import run_seed
from tests.support.targeted_faults import list_targeted_overrides

SEEDS = range(*map(int, os.environ.get("ORBITMESH_FAULT_SEEDS", "0:24").split(":")))
BAND_SEEDS = range(*map(int, os.environ.get("ORBITMESH_BAND_SEEDS", "0:12").split(":")))
TARGETED_SEEDS = range(6)
"""A coverage test ends once it has reached every situation, and fails after the last of these."""


@pytest.mark.parametrize("seed", SEEDS)
def test_promises_hold_under_random_faults(tiny_model, seed):
    if failure := FaultRun(tiny_model, seed).find_failure():
        pytest.fail(failure, pytrace=False)


@pytest.mark.parametrize("seed", SEEDS[::4])
def test_promises_hold_on_a_memory_bound_board(tiny_model, seed):
    overrides = (
        "board.memory_bandwidth_gb_s=2",
        "board.weight_memory_mb=3000",
        "service.decode_mode=alternate",
    )
    if failure := FaultRun(tiny_model, seed, overrides).find_failure():
        pytest.fail(failure, pytrace=False)


@pytest.mark.parametrize("seed", SEEDS[::6])
def test_promises_hold_while_streams_change_lanes_continually(tiny_model, monkeypatch, seed):
    """The other runs have few handovers, so their faults rarely coincide with one."""

    def choose_other_lane(chooser, lane, demand, _moving_share):
        lanes = [other for other in chooser._get_usable_lanes(demand).nonzero()[0].tolist() if other != lane]
        return chooser._environment.random.choice(lanes) if lanes else None

    monkeypatch.setattr(generation, "MIGRATION_INTERVAL_S", 0.7)
    monkeypatch.setattr(LaneChooser, "find_better_lane", choose_other_lane)
    if failure := FaultRun(tiny_model, seed).find_failure():
        pytest.fail(failure, pytrace=False)


@pytest.mark.parametrize("seed", BAND_SEEDS)
def test_promises_hold_on_bands(tiny_model, seed):
    if failure := BandFaultRun(tiny_model, seed).find_failure():
        pytest.fail(failure, pytrace=False)


def check_coverage(create_run, situations, random_seeds):
    """Run random_seeds, and then targeted faults for the situations that no earlier run has reached."""
    missing = set(situations)

    def check_run(run, targets=()):
        failure, counts = run_seed(run, counts_situations=True, targets=targets)
        if failure:
            pytest.fail(failure, pytrace=False)
        missing.difference_update(counts)

    for seed in random_seeds:
        check_run(create_run(seed))
    for seed in TARGETED_SEEDS:
        if missing:
            check_run(create_run(seed, list_targeted_overrides(seed)), frozenset(missing))
    assert not missing, f"no seed in {random_seeds} or {TARGETED_SEEDS} reaches {sorted(missing)}"


def test_band_seeds_reach_every_rare_situation(tiny_model):
    check_coverage(partial(BandFaultRun, tiny_model), SITUATIONS, range(3, 5))


def test_replica_seeds_keep_the_promises_in_every_kind_of_loss(tiny_model, next_model):
    check_coverage(
        partial(ReplicaFaultRun, tiny_model, next_checkpoint=next_model), REPLICA_SITUATIONS, range(3)
    )


def test_cell_seeds_keep_the_promises_in_every_situation(tiny_model):
    check_coverage(partial(CellFaultRun, tiny_model), CELL_SITUATIONS, range(3))


@pytest.mark.parametrize("seed", range(2))
def test_promises_hold_with_workers(tiny_model, seed):
    run = WorkerFaultRun(tiny_model, seed)
    if failure := run.find_failure():
        pytest.fail(failure, pytrace=False)
    assert run.cluster.sum_statuses("saved_token_count", run.cluster.nodes.workers) > 0


def test_lane_seeds_decode_in_every_mode(tiny_model):
    """Only fixed lanes have groups of one: in alternate and primary mode, one member computes a pass."""
    missing = {"sharded", "alternate", "primary"}
    for seed in range(24):
        run = FaultRun(tiny_model, seed)
        if (mode := run.cluster.initial_plan[0].decode_mode) in missing:
            assert run.find_failure() is None
            missing -= {mode for request in run.history.requests if request.token_ids}
        if not missing:
            return
    pytest.fail(f"no seed decodes in {sorted(missing)}")


@pytest.mark.skipif(not get_build_directory().exists(), reason="the compiled modules are not built")
def test_promises_hold_on_compiled_bands():
    """Compiled modules check their annotations at run time, on paths that only faults take."""
    environment = {**os.environ, "ORBITMESH_INTERPRETED": "0", "ORBITMESH_BAND_SEEDS": "12:16"}
    command = [sys.executable, "-m", "pytest", "-q", f"{__file__}::test_promises_hold_on_bands"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout


def test_simulation_reports_wrong_rows_and_leaks(tiny_model, monkeypatch):
    write_rows = LayerRows.write_rows
    monkeypatch.setattr(
        LayerRows, "write_rows", lambda rows, at, data: write_rows(rows, at, bytes(len(data)))
    )
    monkeypatch.setattr(KvCache, "release_stream", lambda *_: None)
    failure = FaultRun(tiny_model, 0).find_failure()
    assert failure.startswith("seed 0: ")
    assert all(text in failure for text in ("reference_output", "has kv_bytes=", "timeline:", "fault 1: "))
