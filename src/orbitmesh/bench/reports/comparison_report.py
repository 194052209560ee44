"""Summarizes the runs of `orbitmesh compare`, as JSON, CSV or a table."""

import csv
import math
from collections.abc import Callable, Sequence
from statistics import mean, median, stdev
from typing import Any, NamedTuple, TextIO

from rich.console import Console
from rich.table import Table
from scipy.special import stdtrit

from orbitmesh.bench.reports.report import Report

COMPARISON_VERSION = 1
CONFIDENCE = 0.95
Summary = dict[str, Any]


class Figure(NamedTuple):
    heading: str
    number_format: str
    get_value: Callable[[Report], float | None]


FIGURES = {
    "itl_p99_ms": Figure("p99 ITL (ms)", ".1f", lambda report: report["itl_ms"]["p99"]),
    "itl_p50_ms": Figure("p50 ITL (ms)", ".1f", lambda report: report["itl_ms"]["p50"]),
    "first_token_p50_ms": Figure(
        "p50 first token (ms)", ".0f", lambda report: report["time_to_first_token_ms"]["p50"]
    ),
    "on_time_share": Figure("On-time share", ".1%", lambda report: report["on_time_share"]),
    "output_tokens_per_s": Figure("Output tokens/s", ".1f", lambda report: report["output_tokens_per_s"]),
    "refusal_count": Figure("Refusals", ".0f", lambda report: report["refusal_count"]),
}
STATISTICS = ("median", "min", "max", "difference", "margin")


def summarize_variant(name: str, reports: Sequence[Report], baseline_reports: Sequence[Report]) -> Summary:
    """baseline_reports is empty, or has the same seeds in the same order."""
    error = next((report["error"] for report in reports if "error" in report), None)
    return {
        "variant": name,
        "passed": not error and all(report["passed"] for report in reports),
        "error": error,
        "figures": {}
        if error
        else {
            key: summarize_figure(
                list(map(figure.get_value, reports)), list(map(figure.get_value, baseline_reports))
            )
            for key, figure in FIGURES.items()
        },
    }


def summarize_figure(values: Sequence[float | None], baseline_values: Sequence[float | None]) -> Summary:
    """difference ± margin is the paired t confidence interval of the mean difference from the baseline."""
    known = [value for value in values if value is not None]
    differences = [
        a - b for a, b in zip(values, baseline_values, strict=False) if a is not None and b is not None
    ]
    margin = None
    if (count := len(differences)) > 1:
        margin = float(stdtrit(count - 1, (1 + CONFIDENCE) / 2)) * stdev(differences) / math.sqrt(count)
    return {
        "values": values,
        "median": median(known) if known else None,
        "min": min(known, default=None),
        "max": max(known, default=None),
        "difference": mean(differences) if differences else None,
        "margin": margin,
    }


def write_csv(summaries: Sequence[Summary], file: TextIO) -> None:
    columns = [(key, statistic) for key in FIGURES for statistic in STATISTICS]
    writer = csv.writer(file, lineterminator="\n")
    writer.writerow(["variant", "passed", "error", *map("_".join, columns)])
    for summary in summaries:
        values = [summary["figures"].get(key, {}).get(statistic) for key, statistic in columns]
        cells = ["" if value is None else round(value, 4) for value in values]
        writer.writerow([summary["variant"], summary["passed"], summary["error"], *cells])


def print_table(summaries: Sequence[Summary], title: str) -> None:
    table = Table("Variant", "Figure", "Median (range)", "Difference")
    table.columns[0].overflow = "fold"
    for summary in summaries:
        rows = [_format_figure(FIGURES[key], values) for key, values in summary["figures"].items()]
        cells = ["\n".join(column) for column in zip(*rows, strict=True)]
        verdict = "" if summary["passed"] else "\ncannot run" if summary["error"] else "\nFAILED"
        table.add_row(summary["variant"] + verdict, *cells, end_section=True)
    for column in table.columns[1:]:
        column.no_wrap = True
    console = Console(markup=False, highlight=False, emoji=False)
    console.width = console.width if console.is_terminal else 160
    console.print(title, style="bold", soft_wrap=True)
    console.print(table)
    print(f"Difference: from the first variant that ran, by seed, with {CONFIDENCE:.0%} CI. * excludes 0.")
    for summary in summaries:
        if summary["error"]:
            print(f"{summary['variant']}: {summary['error']}")


def _format_figure(figure: Figure, values: Summary) -> tuple[str, str, str]:
    if values["median"] is None:
        return figure.heading, "n/a", ""
    middle, lowest, highest = (format(values[name], figure.number_format) for name in STATISTICS[:3])
    difference, margin = values["difference"], values["margin"]
    text = "" if difference is None else f"{difference:+{figure.number_format}}"
    if margin is not None:
        text += f" ± {margin:{figure.number_format}}{' *' if abs(difference) > margin else ''}"
    return figure.heading, f"{middle} ({lowest} to {highest})", text
