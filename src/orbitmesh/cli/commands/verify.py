"""`orbitmesh verify`: check a recorded history against each promise."""

import json
from pathlib import Path
from typing import Annotated

import typer

from orbitmesh.cli import options


def register_commands(app: typer.Typer) -> None:
    app.command("verify")(verify_history)


def verify_history(
    history_path: Annotated[
        Path, typer.Argument(metavar="HISTORY", help="The history.jsonl of `bench` or `simulate`.")
    ],
    baseline_path: Annotated[
        Path | None,
        typer.Option(
            "--baseline",
            metavar="HISTORY",
            help="The same run with links.failure_probability=0, for the 1.5x promise.",
        ),
    ] = None,
    models: Annotated[
        list[str] | None,
        typer.Option(
            "--model",
            metavar="DIR_OR_HUB_ID",
            help="The model at the start; repeat it for those of a rollout. Default: those in the history.",
        ),
    ] = None,
    as_json: options.JsonOption = False,
) -> None:
    """Check a recorded history against each promise. The exit status is 1 if the run fails."""
    from orbitmesh.bench.history import read_history
    from orbitmesh.bench.reports.report import create_report
    from orbitmesh.bench.reports.report_text import print_reports
    from orbitmesh.model.checkpoint.loading import load_checkpoint

    history = read_history(history_path)
    baseline = read_history(baseline_path) if baseline_path else None
    first, *others = map(load_checkpoint, models or [history.header.model_directory])
    report = create_report(history, first, baseline, others)
    if as_json:
        print(json.dumps(report, indent=2))
    else:
        print_reports([report])
    raise typer.Exit(0 if report["passed"] else 1)
