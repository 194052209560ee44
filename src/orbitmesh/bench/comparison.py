"""Simulates variants of a scenario on the same seeds, so that their differences can be paired."""

import multiprocessing
import signal
import sys
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

from orbitmesh.bench.history import write_history
from orbitmesh.bench.reports.report import Report
from orbitmesh.bench.reports.results import Results
from orbitmesh.bench.simulated_run import simulate_workload
from orbitmesh.bench.workload import Workload
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.runtime.host.forking import set_parent_death_signal
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.scenario.settings import Scenario

MAX_RUN_COUNT = 1000


@dataclass(frozen=True)
class Variant:
    name: str
    scenario: Scenario
    placement: str


def run_variants(
    variants: Sequence[Variant],
    workloads: Sequence[Workload],
    model_directory: Path,
    directory: Path,
    job_count: int,
) -> list[list[Report]]:
    """Return the reports by variant and workload. That of a variant that cannot run has only "error"."""
    pool = ProcessPoolExecutor(
        job_count, multiprocessing.get_context("spawn"), set_parent_death_signal, (signal.SIGKILL,)
    )
    try:
        futures = [
            [
                pool.submit(_run_variant, variant, workload, model_directory, directory / f"variant-{index}")
                for workload in workloads
            ]
            for index, variant in enumerate(variants)
        ]
        for finished_count, _ in enumerate(as_completed(chain(*futures)), start=1):
            print(f"{finished_count} of {len(variants) * len(workloads)} runs finished", file=sys.stderr)
        return [[future.result() for future in row] for row in futures]
    except BrokenProcessPool as error:
        raise UsageError(
            f"a simulation was killed, possibly for lack of memory; lower --jobs {job_count}"
        ) from error
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
        for process in multiprocessing.active_children():
            process.kill()  # Otherwise an interrupted command would wait for the queued runs.


def _run_variant(variant: Variant, workload: Workload, model_directory: Path, directory: Path) -> Report:
    checkpoint = load_checkpoint(model_directory)
    try:
        simulation = Simulation(variant.scenario, checkpoint, variant.placement, workload.seed)
        history = simulate_workload(simulation, checkpoint, workload)
    except UsageError as error:
        return {"error": str(error)}
    results = Results(directory / f"seed-{workload.seed}")
    history_path = results.get_history_path(variant.placement)
    write_history(history_path, history)
    return results.add_history(history_path)
