"""Verifies a history and combines the result with its figures."""

from collections.abc import Sequence
from dataclasses import asdict
from typing import Any

from orbitmesh.bench.checks.checkers import Violation, check_history
from orbitmesh.bench.checks.outages import find_outages
from orbitmesh.bench.checks.verdict import Coverage, list_failures, measure_coverage
from orbitmesh.bench.history import History
from orbitmesh.bench.reports.figures import compute_figures
from orbitmesh.bench.rollouts import summarize_rollout
from orbitmesh.model.checkpoint.loading import Checkpoint

REPORT_VERSION = 2
MAX_EXAMPLE_COUNT = 10

Report = dict[str, Any]


def create_report(
    history: History,
    checkpoint: Checkpoint,
    baseline: History | None = None,
    others: Sequence[Checkpoint] = (),
) -> Report:
    violations = check_history(history, checkpoint, baseline, others)
    all_violations = [violation for found in violations.values() for violation in found]
    outages = find_outages(history)
    failures = list(list_failures(history, violations, outages))
    header, scenario, workload = history.header, history.scenario, history.workload
    return {
        "version": REPORT_VERSION,
        "passed": not failures,
        "failures": failures,
        "driver": header.driver,
        "scenario": scenario.name,
        "placement": header.placement,
        "workload": workload.name,
        "sessions": 0 if workload.arrivals else workload.sessions,
        "arrival_count": len(workload.arrivals),
        "shortened_arrival_count": sum(
            item.prompt_tokens + item.output_tokens > scenario.service.context_limit
            for item in workload.arrivals
        ),
        "duration_s": workload.duration_s,
        "warmup_s": workload.warmup_s,
        "seed": workload.seed,
        "time_scale": scenario.emulation.time_scale,
        "failure_probability": scenario.links.failure_probability,
        "orbit_time_s": header.orbit_time_s,
        "wrong_token_count": sum(violation.token_count for violation in all_violations),
        "traced_token_count": sum(len(request.traces) for request in history.requests),
        **compute_figures(history, {violation.request_id for violation in all_violations}),
        "outages": list(map(asdict, outages)),
        "rollout": summarize_rollout(history),
        "promises": {
            name: _describe_promise(violations.get(name, []), coverage)
            for name, coverage in measure_coverage(history, violations, outages).items()
        },
    }


def _describe_promise(violations: list[Violation], coverage: Coverage) -> dict[str, Any]:
    return {
        "status": "violated" if violations else "holds" if coverage.checked_token_count else "not_checked",
        **asdict(coverage),
        "violation_count": len(violations),
        "examples": list(map(asdict, violations[:MAX_EXAMPLE_COUNT])),
    }
