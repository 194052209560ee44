"""`orbitmesh compare`: simulate variants of a scenario over several seeds."""

import json
import math
import os
import sys
from itertools import product
from typing import Annotated

import typer

from orbitmesh.cli.run_options import RunOptions, expand_run_options
from orbitmesh.cli.scenario_choice import choose_scenario
from orbitmesh.errors import UsageError

MAX_DEFAULT_JOB_COUNT = 4


def register_commands(app: typer.Typer) -> None:
    app.command("compare")(expand_run_options(compare_variants))


def compare_variants(
    options: RunOptions,
    variations: Annotated[
        list[str] | None,
        typer.Option(
            "--vary", metavar="KEY=A,B", help="Values of a scenario key. Repeat it to combine keys."
        ),
    ] = None,
    other_scenarios: Annotated[
        list[str] | None, typer.Option("--against", metavar="SCENARIO", help="Another scenario. Repeatable.")
    ] = None,
    seed_count: Annotated[int, typer.Option("--seeds", min=1, help="Runs per variant, from --seed on.")] = 3,
    job_count: Annotated[
        int | None, typer.Option("--jobs", min=1, help="Parallel runs. Default: one per core, at most 4.")
    ] = None,
    as_csv: Annotated[bool, typer.Option("--csv", help="Print one CSV row per variant.")] = False,
) -> None:
    """Simulate variants of a scenario on the same seeds, and show which differences exceed the noise."""
    from orbitmesh.bench.comparison import MAX_RUN_COUNT, Variant, run_variants
    from orbitmesh.bench.reports.comparison_report import (
        COMPARISON_VERSION,
        print_table,
        summarize_variant,
        write_csv,
    )
    from orbitmesh.bench.reports.results import Results
    from orbitmesh.model.checkpoint.loading import load_checkpoint
    from orbitmesh.scenario.loading import load_scenario

    if as_csv and options.as_json:
        raise UsageError("--csv and --json both set the output format; give one of them")
    names = [choose_scenario(options.scenario_name, options.model), *(other_scenarios or ())]
    keys = [variation.partition("=")[0].strip() for variation in variations or ()]
    for key in keys:
        if keys.count(key) > 1:
            raise UsageError(f"--vary {key} is repeated; list all its values in one option, as {key}=A,B")
    axes = [names, options.list_placements(), *map(parse_variation, variations or ())]
    if (run_count := seed_count * math.prod(map(len, axes))) > MAX_RUN_COUNT:
        raise UsageError(f"--seeds and the variants give {run_count} runs; use at most {MAX_RUN_COUNT}")
    variants = [
        Variant(
            " ".join([name, placement, *overrides]),
            load_scenario(name, [*(options.overrides or ()), *overrides]),
            placement,
        )
        for name, placement, *overrides in product(*axes)
    ]
    workload = options.load_workload()
    seeds = list(range(workload.seed, workload.seed + seed_count))
    workloads = [workload.model_copy(update={"seed": seed}) for seed in seeds]
    model_directory = load_checkpoint(options.model).directory
    directory = Results(options.output_directory).directory
    job_count = job_count or min(len(os.sched_getaffinity(0)), MAX_DEFAULT_JOB_COUNT)
    rows = run_variants(variants, workloads, model_directory, directory, min(job_count, run_count))
    baseline = next((row for row in rows if not any("error" in report for report in row)), [])
    summaries = [
        summarize_variant(variant.name, row, [] if row is baseline else baseline)
        for variant, row in zip(variants, rows, strict=True)
    ]
    if not baseline:
        raise UsageError(f"no variant can run: {summaries[0]['error']}")
    text = json.dumps({"version": COMPARISON_VERSION, "seeds": seeds, "variants": summaries}, indent=2)
    (directory / "comparison.json").write_text(text + "\n", encoding="utf-8")
    if options.as_json:
        print(text)
    elif as_csv:
        write_csv(summaries, sys.stdout)
    else:
        print_table(summaries, f"workload {workload.name}, seeds {seeds[0]} to {seeds[-1]}, simulated")
        print(f"Reports: {directory}")
    raise typer.Exit(0 if all(summary["passed"] or summary["error"] for summary in summaries) else 1)


def parse_variation(variation: str) -> list[str]:
    """Return one KEY=VALUE override per value."""
    key, _, text = variation.partition("=")
    values = [value.strip() for value in text.split(",")]
    if not all(values):
        raise UsageError(f"--vary {variation}: a value is missing; write it as board.gflops=7.28,15")
    return [f"{key}={value}" for value in dict.fromkeys(values)]
