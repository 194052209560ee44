"""Runs a range of fault seeds on several cores: python -m tests.support.run_seeds bands 0:10000 --jobs 32

It prints the report of each failing seed, then a summary, and exits with status 1 if a seed has failed.
"""

import argparse
import gc
import logging
import multiprocessing
import os
import resource
import sys
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from functools import partial
from multiprocessing.connection import Connection, wait
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

import orbitmesh
from orbitmesh.model.checkpoint.loading import Checkpoint, load_checkpoint
from orbitmesh.model.checkpoint.stand_in import create_stand_in
from tests.support.band_coverage import CELL_SITUATIONS, REPLICA_SITUATIONS, SITUATIONS, BandCoverage
from tests.support.cell_faults import CellFaultRun, WorkerFaultRun
from tests.support.fault_simulation import BandFaultRun, FaultRun
from tests.support.replica_faults import ReplicaFaultRun
from tests.support.targeted_faults import list_targeted_overrides, use_targeted_faults
from tests.support.tier_faults import TierFaultRun

RUN_TYPES = {
    "bands": BandFaultRun,
    "cells": CellFaultRun,
    "lanes": FaultRun,
    "replicas": ReplicaFaultRun,
    "tiers": TierFaultRun,
    "workers": WorkerFaultRun,
}
LAYOUT_SITUATIONS = {"bands": SITUATIONS, "cells": CELL_SITUATIONS, "replicas": REPLICA_SITUATIONS}
CPU_LIMIT_S = 900
"""A seed that needs more has stopped advancing virtual time."""

SeedResult = tuple[str | None, Counter[str]]
"""The report of a failure, and the count of each situation."""


def run_seed(run: FaultRun, counts_situations: bool, targets: Collection[str] = ()) -> SeedResult:
    """targets has the situations that get targeted faults, which need counts_situations."""
    if not counts_situations:
        return run.find_failure(), Counter()
    with pytest.MonkeyPatch.context() as monkeypatch:
        coverage = BandCoverage(monkeypatch, run)
        if targets:
            use_targeted_faults(run, targets, coverage.counts)
        return run.find_failure(), +coverage.counts


def run_seeds(
    options: argparse.Namespace, create_run: Callable[..., FaultRun]
) -> Iterator[tuple[int, SeedResult]]:
    """Fork a process for each seed, so that a crash of compiled code fails only that seed."""

    def send_result(seed: int, connection: Connection) -> None:
        resource.setrlimit(resource.RLIMIT_CPU, (CPU_LIMIT_S, CPU_LIMIT_S))
        targets = LAYOUT_SITUATIONS[options.layout] if options.targeted else ()
        run = create_run(seed, list_targeted_overrides(seed) if targets else ())
        connection.send(run_seed(run, options.coverage, targets))

    context, pending_seeds = multiprocessing.get_context("fork"), list(reversed(options.seeds))
    running = {}
    while pending_seeds or running:
        while pending_seeds and len(running) < options.jobs:
            seed, (receiver, sender) = pending_seeds.pop(), context.Pipe(duplex=False)
            process = context.Process(target=send_result, args=(seed, sender), daemon=True)
            process.start()
            sender.close()
            running[receiver] = (seed, process)
        for receiver in wait(running):
            seed, process = running.pop(receiver)
            try:
                result = receiver.recv()
            except EOFError:
                result = None
            process.join()
            yield seed, result or (f"seed {seed}: the process exited with {process.exitcode}", Counter())


def parse_seeds(text: str) -> list[int]:
    ranges = [[int(number) for number in item.split(":")] for item in text.split(",")]
    return [seed for bounds in ranges for seed in (range(*bounds) if len(bounds) > 1 else bounds)]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", choices=RUN_TYPES)
    parser.add_argument("seeds", type=parse_seeds, help="seeds or FIRST:END[:STEP], separated by commas")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--coverage", action="store_true", help="count the seeds that reach each situation")
    parser.add_argument("--targeted", action="store_true", help="use targeted faults; implies --coverage")
    options = parser.parse_args()
    options.coverage |= options.targeted
    if options.coverage and (orbitmesh.IS_COMPILED or options.layout not in LAYOUT_SITUATIONS):
        parser.error("--coverage needs bands, cells or replicas, and ORBITMESH_INTERPRETED=1")
    return options


def create_checkpoint(parent_directory: Path, seed: int) -> Checkpoint:
    directory = parent_directory / f"model-{seed}"
    directory.mkdir()
    create_stand_in(directory, seed=seed, layer_count=4)
    return load_checkpoint(directory)


def main() -> int:
    options, failed_seeds, seed_counts = parse_options(), [], Counter()
    logging.disable(logging.WARNING)
    with TemporaryDirectory() as directory:
        create_run = partial(RUN_TYPES[options.layout], create_checkpoint(Path(directory), 0))
        if options.layout in ("replicas", "tiers"):
            create_run = partial(create_run, next_checkpoint=create_checkpoint(Path(directory), 1))
        # One run loads or compiles the Numba functions, which the forked processes then share.
        create_run(2).find_failure()
        gc.disable()
        for index, (seed, (failure, counts)) in enumerate(run_seeds(options, create_run), 1):
            seed_counts.update(counts.keys())
            if failure:
                failed_seeds.append(seed)
                print(f"{failure}\n", flush=True)
            if index % 100 == 0:
                print(f"{index} seeds done, {len(failed_seeds)} failed", file=sys.stderr, flush=True)
    for situation in sorted(SITUATIONS | CELL_SITUATIONS | REPLICA_SITUATIONS) if options.coverage else ():
        print(f"{seed_counts[situation]:6} seeds reach: {situation}")
    usage, seed_count = resource.getrusage(resource.RUSAGE_CHILDREN), len(options.seeds)
    cpu_s = (usage.ru_utime + usage.ru_stime) / seed_count
    print(f"{seed_count} seeds, {cpu_s:.1f} s of CPU each, compiled={orbitmesh.IS_COMPILED}")
    print(f"failed seeds: {','.join(map(str, sorted(failed_seeds))) or 'none'}")
    return int(bool(failed_seeds))


if __name__ == "__main__":
    sys.exit(main())
