"""Formats reports as tables of text, for the terminal and the HTML page."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from rich.console import Console
from rich.table import Table

from orbitmesh.bench.checks.checkers import PROMISES
from orbitmesh.bench.reports.report import Report

DRIVER_LABELS = {"processes": "measured on real processes", "simulator": "simulated in virtual time"}


@dataclass(frozen=True)
class TextTable:
    headings: Sequence[str]
    rows: Sequence[Sequence[str]]


def describe_run(report: Report) -> str:
    load = f"{report['sessions']} sessions"
    if report["arrival_count"]:
        load = f"{report['arrival_count']} requests ({report['shortened_arrival_count']} shortened)"
    return (
        f"{report['scenario']}, workload {report['workload']}: {load}, "
        f"{report['duration_s']:g} s, seed {report['seed']}, {report['failure_probability']:.0%} of links "
        f"down, time_scale {report['time_scale']:g}, {DRIVER_LABELS[report['driver']]}"
    )


def describe_verdict(report: Report) -> str:
    sentences = [f"{report['placement']}: {'PASSED' if report['passed'] else 'FAILED'}.", *report["failures"]]
    if names := [
        PROMISES[name] for name, item in report["promises"].items() if item["status"] == "not_checked"
    ]:
        sentences.append(f"Not checked: {'; '.join(names)}.")
    return " ".join(sentences)


def create_tables(reports: Sequence[Report]) -> list[TextTable]:
    """Return the figures and promises, with a column per report, then the faults and violations."""
    placements = [report["placement"] for report in reports]
    columns = [_format_figures(report) for report in reports]
    tables = [
        TextTable(
            ["Figure", *placements], [[name, *(column[name] for column in columns)] for name in columns[0]]
        ),
        TextTable(
            ["Promise", *placements],
            [
                [text, *(_format_promise(report["promises"][name]) for report in reports)]
                for name, text in PROMISES.items()
            ],
        ),
    ]
    for report in reports:
        tables += [_create_tier_table(report), _create_fault_table(report), _create_violation_table(report)]
    return [table for table in tables if table.rows]


def print_reports(reports: Sequence[Report]) -> None:
    console = Console(markup=False, highlight=False)
    console.print(describe_run(reports[0]), style="bold", soft_wrap=True)
    for text_table in create_tables(reports):
        table = Table(*text_table.headings)
        for row in text_table.rows:
            table.add_row(*row)
        console.print(table)
    for report in reports:
        console.print(describe_verdict(report), style="bold", soft_wrap=True)


def _format_number(value: float | None, unit: str = "", scale: float = 1, digits: int = 0) -> str:
    return "n/a" if value is None else f"{value * scale:,.{digits}f}{unit}"


def _format_percentiles(summary: dict[str, float | None], *names: str) -> str:
    return " / ".join(_format_number(summary[name]) for name in names)


def _format_rollout(rollout: dict[str, Any]) -> str:
    duration = _format_number(rollout["duration_s"], " s")
    return (
        f"{rollout['state']}, {duration}, {' + '.join(map(str, rollout['stream_counts'].values()))} streams"
    )


def _format_figures(report: Report) -> dict[str, str]:
    minute, station, memory = report["worst_minute"], report["worst_station"], report["memory"]
    busiest, median = report["busiest_satellite_utilization"], report["median_satellite_utilization"]
    failures = ", ".join(f"{count} {name}" for name, count in report["connection_failures"].items())
    role_costs = ", ".join(
        f"{role} {_format_number(cpu_ms, digits=1)}"
        for role, cpu_ms in report["cpu_ms_per_token_by_role"].items()
    )
    outages = [f"{outage['start_s']:.0f} to {outage['end_s']:.0f} s" for outage in report["outages"]]
    hits = f"{report['returning_hit_count']:,} of {report['returning_turn_count']:,}"
    return {
        "p99 ITL": _format_number(report["itl_ms"]["p99"], " ms"),
        "On-time share": f"{_format_number(report['on_time_share'], '%', 100, 1)} "
        f"of {report['offered_request_count']:,} requests",
        "ITL p50 / p90 / p99.9 (ms)": _format_percentiles(report["itl_ms"], "p50", "p90", "p99.9"),
        "Longest stall": _format_number(report["longest_stall_ms"], " ms"),
        "First token p50 / p99 (ms)": _format_percentiles(report["time_to_first_token_ms"], "p50", "p99"),
        "Output tokens/s": _format_number(report["output_tokens_per_s"], digits=1),
        "Cache hits after an absence": hits if report["returning_turn_count"] else "n/a",
        "Wrong tokens": f"{report['wrong_token_count']:,} of {report['token_count']:,}",
        "Refusals / resumes": f"{report['refusal_count']:,} / {report['resume_count']:,}",
        "Connection failures": failures or "none",
        "Outages": ", ".join(outages) or "none",
        "Worst minute, p99 ITL": f"{_format_number(minute['itl_p99_ms'], ' ms')} at {minute['start_s']:g} s",
        "Worst station, p99 ITL": f"{_format_number(station['itl_p99_ms'], ' ms')} at {station['name']}",
        "Busiest / median satellite": f"{_format_number(busiest, '%', 100)} / "
        f"{_format_number(median, '%', 100)}",
        "Migrated / epochs seen": f"{_format_number(report['migrated_bytes'], ' MB', 1e-6)} / "
        f"{len(report['epochs_seen'])}",
        **({"Rollout": _format_rollout(report["rollout"])} if report.get("rollout") else {}),
        "Emulator lateness p99": _format_number(report["lateness_p99_ms"], " ms", digits=2)
        + (" (host-limited)" if report["is_host_limited"] else ""),
        "Client lateness p99": _format_number(report["client_lateness_p99_ms"], " ms", digits=2),
        "Host CPU": _format_number(report["host_cpu_cores"], " cores", digits=1),
        "Hypervisor steal": _format_number(report["steal_cores"], " cores", digits=2),
        "CPU per token": _format_number(report["cpu_ms_per_token"], " ms", digits=1),
        "CPU per token by role (ms)": role_costs or "n/a",
        "Peak memory (PSS)": _format_number(
            max((sample["pss_bytes"] for sample in memory), default=None), " GB", 1e-9, 2
        ),
    }


def _format_promise(promise: dict[str, Any]) -> str:
    if promise["status"] == "violated":
        return f"VIOLATED ({promise['violation_count']})"
    return f"{promise['status'].replace('_', ' ')} ({promise['detail']})"


def _create_tier_table(report: Report) -> TextTable:
    rows = [
        [
            name,
            f"{tier['refusal_count']:,} / {tier['offered_request_count']:,}",
            _format_percentiles(tier["itl_ms"], "p50", "p99"),
            _format_percentiles(tier["time_to_first_token_ms"], "p50", "p99"),
            _format_number(tier["output_tokens_per_s"], digits=1),
        ]
        for name, tier in report["tiers"].items()
    ]
    headings = ["Refusals / requests", "ITL p50 / p99 (ms)", "First token p50 / p99 (ms)", "Output tokens/s"]
    return TextTable([f"Tier ({report['placement']})", *headings], rows if len(rows) > 1 else [])


def _create_fault_table(report: Report) -> TextTable:
    rows = [
        [
            f"{fault['description']} (not injected: {fault['error']})"
            if fault["error"]
            else fault["description"],
            _format_number(fault["time_s"], " s"),
            f"{fault['resumed_count']} of {fault['affected_count']}",
            _format_percentiles(fault["resume_gap_ms"], "p50", "p99"),
            " / ".join(_format_number(share, "%", 100, 1) for share in fault["recovered_shares"].values())
            + f" of {fault['exposed_count']}",
            f"{_format_number(fault['lowest_output_tokens_per_s'], ' tokens/s')} "
            f"({_format_number(fault['lowest_output_share'], '%', 100)})",
        ]
        for fault in report["faults"]
    ]
    headings = ["Time", "Resumed", "Gap p50 / p99 (ms)", "Token within 10 / 30 s", "Lowest output in 20 s"]
    return TextTable([f"Fault ({report['placement']})", *headings], rows)


def _create_violation_table(report: Report) -> TextTable:
    rows = [
        [name, _format_number(example["request_id"]), example["message"]]
        for name, promise in report["promises"].items()
        for example in promise["examples"]
    ]
    return TextTable([f"Violation ({report['placement']})", "Request", "Detail"], rows)
