"""Verifies a history and combines the result with its figures."""

from dataclasses import asdict
from typing import Any

from orbitmesh.bench.checkers import check_history
from orbitmesh.bench.figures import compute_figures
from orbitmesh.bench.history import History
from orbitmesh.model.checkpoint import Checkpoint

REPORT_VERSION = 1
MAX_EXAMPLE_COUNT = 10

Report = dict[str, Any]


def create_report(history: History, checkpoint: Checkpoint, baseline: History | None = None) -> Report:
    violations = check_history(history, checkpoint, baseline)
    all_violations = [violation for found in violations.values() for violation in found]
    header, scenario, workload = history.header, history.scenario, history.workload
    return {
        "version": REPORT_VERSION,
        "passed": not all_violations,
        "driver": header.driver,
        "scenario": scenario.name,
        "placement": header.placement,
        "workload": workload.name,
        "sessions": workload.sessions,
        "duration_s": workload.duration_s,
        "warmup_s": workload.warmup_s,
        "seed": workload.seed,
        "time_scale": scenario.emulation.time_scale,
        "failure_probability": scenario.links.failure_probability,
        "orbit_time_s": header.orbit_time_s,
        "wrong_token_count": sum(violation.token_count for violation in all_violations),
        "traced_token_count": sum(len(request.traces) for request in history.requests),
        **compute_figures(history, {violation.request_id for violation in all_violations}),
        "promises": {
            name: {"violation_count": len(found), "examples": list(map(asdict, found[:MAX_EXAMPLE_COUNT]))}
            for name, found in violations.items()
        },
    }
