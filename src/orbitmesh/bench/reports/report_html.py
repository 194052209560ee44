"""Renders reports as one HTML page that needs no script and no other file."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

import jinja2
import numpy as np
from numpy.typing import NDArray

from orbitmesh.bench.gaps import collect_gaps, compute_percentile
from orbitmesh.bench.history import History
from orbitmesh.bench.reports.charts import Chart, Marker, Point, Series, compute_layout
from orbitmesh.bench.reports.figures import collect_first_token_delays, count_tokens
from orbitmesh.bench.reports.report import Report
from orbitmesh.bench.reports.report_text import create_tables, describe_run, describe_verdict

PERCENTILE_TICKS = [(0, "0"), (0.30103, "50"), (1, "90"), (2, "99"), (3, "99.9"), (4, "99.99")]
"""The axis is -log10(1 - quantile), which gives the tail as much width as the body."""
MAX_INTERVAL_COUNT = 120
MIN_INTERVAL_S = 5.0


@dataclass(frozen=True)
class ChartData:
    """What the page needs from a history, which is too large to keep for every placement."""

    itl_distribution: list[Point]
    first_token_distribution: list[Point]
    itl_timeline: list[Series]
    throughput: list[Point]
    epoch_markers: list[Marker]


def collect_chart_data(history: History) -> ChartData:
    gaps = collect_gaps(history)
    warmup_s, ended_s = history.workload.warmup_s, history.footer.ended_s
    interval_count = min(MAX_INTERVAL_COUNT, max(1, int((ended_s - warmup_s) / MIN_INTERVAL_S)))
    width_s = (ended_s - warmup_s) / interval_count
    indexes = np.minimum((gaps.ends_s - warmup_s) // width_s, interval_count - 1)
    intervals = [
        (warmup_s + (index + 0.5) * width_s, gaps.durations_ms[indexes == index])
        for index in range(interval_count)
    ]
    token_counts = count_tokens(history, np.linspace(warmup_s, ended_s, interval_count + 1).tolist())
    return ChartData(
        itl_distribution=_compute_distribution(gaps.durations_ms),
        first_token_distribution=_compute_distribution(collect_first_token_delays(history) / 1000),
        itl_timeline=[
            Series(
                f"p{percent}",
                [
                    (time_s, latency_ms)
                    for time_s, values in intervals
                    if (latency_ms := compute_percentile(values, percent)) is not None
                ],
            )
            for percent in (50, 99)
        ],
        throughput=[
            (time_s, count / width_s) for (time_s, _), count in zip(intervals, token_counts, strict=True)
        ],
        epoch_markers=[
            Marker(sample.time_s, f"epoch {sample.epoch}", "epoch")
            for previous, sample in pairwise(history.samples)
            if sample.epoch != previous.epoch
        ],
    )


def describe_overall_verdict(reports: Sequence[Report]) -> str:
    passed_count = sum(report["passed"] for report in reports)
    wrong_count, token_count = (
        sum(report[key] for report in reports) for key in ("wrong_token_count", "token_count")
    )
    return (
        f"{'PASSED' if passed_count == len(reports) else 'FAILED'}: {passed_count} of {len(reports)} runs "
        f"passed, and {wrong_count:,} of {token_count:,} tokens are wrong"
    )


def render_html(reports: Sequence[Report], chart_data: Sequence[ChartData]) -> str:
    runs = {report["placement"]: data for report, data in zip(reports, chart_data, strict=True)}
    charts = [
        Chart(
            "Inter-token latency (ms)",
            "percentile",
            [Series(name, data.itl_distribution) for name, data in runs.items()],
            x_ticks=PERCENTILE_TICKS,
        ),
        Chart(
            "Time to first token (s)",
            "percentile",
            [Series(name, data.first_token_distribution) for name, data in runs.items()],
            x_ticks=PERCENTILE_TICKS,
        ),
    ]
    memory_series = []
    for report in reports:
        name = report["placement"]
        markers = runs[name].epoch_markers + [
            Marker(fault["time_s"], fault["description"], "fault") for fault in report["faults"]
        ]
        charts.append(
            Chart(f"Inter-token latency over time (ms), {name}", "s", runs[name].itl_timeline, markers)
        )
        points = [(sample["time_s"], sample["pss_bytes"] / 1e9) for sample in report["memory"]]
        memory_series.append(Series(name, points))
    charts += [
        Chart("Output tokens/s", "s", [Series(name, data.throughput) for name, data in runs.items()]),
        Chart("Memory (PSS, GB)", "s", memory_series),
    ]
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("orbitmesh.bench.reports"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
    )
    return environment.get_template("report.html").render(
        description=describe_run(reports[0]),
        has_passed=all(report["passed"] for report in reports),
        overall_verdict=describe_overall_verdict(reports),
        verdicts=[(report["passed"], describe_verdict(report)) for report in reports],
        tables=create_tables(reports),
        charts=[compute_layout(chart) for chart in charts if any(series.points for series in chart.series)],
    )


def _compute_distribution(values: NDArray[np.float64]) -> list[Point]:
    if not len(values):
        return []
    positions = np.linspace(0, min(PERCENTILE_TICKS[-1][0], np.log10(len(values) + 1)), 100)
    quantiles = np.quantile(values, 1 - 10**-positions, method="inverted_cdf")
    return list(zip(positions.tolist(), quantiles.tolist(), strict=True))
