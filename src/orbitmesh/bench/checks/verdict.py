"""What the checkers covered in a history, and the reasons for which its run fails."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from orbitmesh.bench.checks.checkers import PROMISES, Violations, has_current_arithmetic
from orbitmesh.bench.checks.outages import (
    Outage,
    count_hung_prefills,
    count_unanswered_requests,
    find_collapse,
)
from orbitmesh.bench.checks.stalls import MAX_RESTART_S
from orbitmesh.bench.clients.sessions import REPLAY_TIMEOUT_S, get_emulated_retention
from orbitmesh.bench.history import History

PROMISED_FAILURE_PROBABILITY = 0.05
MAX_OUTAGE_SHARE = 0.5


@dataclass(frozen=True)
class Coverage:
    checked_token_count: int
    """0 if the history has no evidence for the promise."""
    detail: str


def measure_coverage(history: History, violations: Violations, outages: list[Outage]) -> dict[str, Coverage]:
    token_count = sum(len(request.token_ids) for request in history.requests)
    if not token_count:
        return dict.fromkeys(PROMISES, Coverage(0, "no token arrived"))
    token_counts = {request.request_id: len(request.token_ids) for request in history.requests}
    replayed_count = sum(min(len(item.token_ids), token_counts[item.request_id]) for item in history.replays)
    traced_count = sum(len(request.traces) for request in history.requests)

    compared = ["ids"]
    compared += ["digests"] if has_current_arithmetic(history) else []
    compared += ["text"] if all(request.text is not None for request in history.requests) else []
    unanswered_count = count_unanswered_requests(history)
    exception = f"; not {unanswered_count} overdue prefills at the end" if unanswered_count else ""
    resume_coverage = Coverage(token_count, f"{token_count:,} tokens{exception}")
    if silent_count := sum(outage.silent_request_count for outage in outages):
        resume_coverage = Coverage(
            0, f"{silent_count} overdue prefills got no error; their progress is unknown"
        )
    slowdown_coverage = Coverage(token_count, "against the baseline")
    if "bounded_slowdown" not in violations:
        slowdown_coverage = Coverage(0, "needs verify --baseline")
    elif (probability := history.scenario.links.failure_probability) < PROMISED_FAILURE_PROBABILITY:
        slowdown_coverage = Coverage(0, f"links.failure_probability is only {probability}")
    return {
        "reference_output": Coverage(token_count, f"{token_count:,} tokens: {', '.join(compared)}"),
        "saved_in_order": Coverage(replayed_count, f"{replayed_count:,} of {token_count:,} tokens replayed"),
        "single_epoch": Coverage(traced_count, f"{traced_count:,} of {token_count:,} tokens traced"),
        "resume_or_refuse": resume_coverage,
        "bounded_slowdown": slowdown_coverage,
    }


def list_failures(history: History, violations: Violations, outages: list[Outage]) -> Iterator[str]:
    """Yield one sentence per reason. A cluster that serves nothing breaks no promise, and still fails."""
    for name, found in violations.items():
        if found:
            yield f'The promise "{PROMISES[name]}" is violated.'
    requests, ended_s = history.requests, history.footer.ended_s
    outage_s = sum(outage.end_s - outage.start_s for outage in outages)
    if not any(request.token_ids for request in requests):
        yield "No token arrived."
    elif outages and outages[-1].is_open:
        yield f"No token arrived from {outages[-1].start_s:.0f} s until the end, although requests waited."
    elif outage_s > MAX_OUTAGE_SHARE * ended_s:
        yield f"No token arrived for {outage_s:.0f} of {ended_s:.0f} s, although requests waited."
    elif rates := find_collapse(history):
        yield f"Output ended at {rates[0]:.1f} of {rates[1]:.1f} tokens/s, although requests waited."
    if hung_count := count_hung_prefills(history):
        yield f"{hung_count} requests got neither a first token nor an error for too long."
    if abandoned_count := sum(
        request.outcome == "failed"
        and len(request.connections) > 1
        and (request.service_tier, request.connections[-1].code) != ("flex", "overloaded")
        and not history.list_faults(request.ended_s - MAX_RESTART_S, request.ended_s)
        for request in requests
    ):
        yield f"The client stopped retrying {abandoned_count} requests while no fault was in effect."
    rejection_codes = Counter(
        request.connections[-1].code
        for request in requests
        if request.stream_id is None and request.connections[-1].ending == "rejected"
    )
    for code, count in rejection_codes.items():
        yield f"{count} requests of the workload were rejected with {code}."
    for record in history.rollouts:
        if record.error:
            yield f"The rollout request at {record.time_s:.0f} s failed: {record.error}."
    oldest_s = ended_s + 2 * REPLAY_TIMEOUT_S - get_emulated_retention(history.scenario)
    has_saved_stream = any(item.outcome == "completed" and item.sent_s > oldest_s for item in requests)
    if has_saved_stream and not any(replay.token_ids for replay in history.replays):
        yield "No completed stream was read again, so the saved tokens are not checked."
