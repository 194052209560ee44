"""One checker per promise. Each takes a history and yields the violations that it finds."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice, pairwise

from orbitmesh.bench.gaps import collect_gaps, compute_percentile
from orbitmesh.bench.history import ConnectionRecord, History, RequestRecord
from orbitmesh.bench.stream_client import REPLAY_WINDOW_S
from orbitmesh.bench.traces import TraceValidator
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint import Checkpoint
from orbitmesh.model.reference import decode_requests
from orbitmesh.scenario.nodes import NodeDirectory

PROMISES = {
    "reference_output": "Tokens equal the reference",
    "saved_in_order": "In order, and never changed",
    "single_epoch": "One epoch per token",
    "resume_or_refuse": "Resumed or refused within 10 s",
    "bounded_slowdown": "p99 ITL within 1.5x of no failures",
}
MAX_GAP_S = 10.0
MAX_SLOWDOWN = 1.5


@dataclass(frozen=True)
class Violation:
    request_id: int | None
    message: str
    token_count: int = 0
    """The number of tokens that differ from the reference."""


Violations = dict[str, list[Violation]]
"""By the name of the promise. A promise that was not checked has no entry."""


def check_history(history: History, checkpoint: Checkpoint, baseline: History | None = None) -> Violations:
    if checkpoint.digest != history.header.model_digest:
        raise UsageError(
            f"model {checkpoint.directory} has digest {checkpoint.digest[:12]}, and the history was "
            f"recorded with {history.header.model_digest[:12]}; give that model with --model"
        )
    slowdown = {} if baseline is None else {"bounded_slowdown": list(check_slowdown(history, baseline))}
    return {
        "reference_output": list(check_reference_output(history, checkpoint)),
        "saved_in_order": list(check_saved_in_order(history)),
        "single_epoch": list(check_single_epoch(history, checkpoint)),
        "resume_or_refuse": list(check_resume_or_refuse(history)),
    } | slowdown


def check_reference_output(history: History, checkpoint: Checkpoint) -> Iterator[Violation]:
    """Every token id and state digest equals that of single-machine decoding."""
    requests = [request for request in history.requests if request.token_ids]
    replies = decode_requests(
        checkpoint, [(request.prompt_token_ids, len(request.token_ids), True) for request in requests]
    )
    for request, (token_ids, digests) in zip(requests, replies, strict=True):
        received = list(zip(request.token_ids, request.state_digests, strict=True))
        expected = list(zip(token_ids, digests, strict=True))
        if indexes := [index for index, token in enumerate(received) if token != expected[index]]:
            first = indexes[0]
            message = f"token {first} is {received[first]}, and the reference has {expected[first]}"
            yield Violation(request.request_id, message, len(indexes))


def check_saved_in_order(history: History) -> Iterator[Violation]:
    """Streams have no gap or duplicate, and a later reading returns the same tokens."""
    for request in (*history.requests, *history.replays):
        for index, sequence_number in enumerate(request.sequence_numbers):
            if sequence_number != index:
                yield Violation(request.request_id, f"token {index} has sequence_number {sequence_number}")
                break
        last_connection = request.connections[-1]
        if request.stream_id is not None and last_connection.ending == "rejected":
            yield Violation(request.request_id, f"a saved stream was rejected: {last_connection.code}")
    requests = {request.request_id: request for request in history.requests}
    for replay in history.replays:
        expected, received = _list_tokens(requests[replay.request_id]), _list_tokens(replay)
        if received != (expected if replay.outcome == "completed" else expected[: len(received)]):
            message = f"the {len(received)} replayed tokens differ from the {len(expected)} acknowledged ones"
            yield Violation(replay.request_id, message)


def check_single_epoch(history: History, checkpoint: Checkpoint) -> Iterator[Violation]:
    """Every token has a committed epoch, and its trace, if any, follows one plan of that epoch."""
    validator = TraceValidator(history.footer.plans, checkpoint.config.shape)
    for request in history.requests:
        for index, epoch in enumerate(request.epochs):
            if error := validator.find_error(epoch, request.traces[index] if request.traces else None):
                yield Violation(request.request_id, f"token {index}: {error}")
                break


def check_resume_or_refuse(history: History) -> Iterator[Violation]:
    """No stream ends early without an error, and no connection stalls for more than 10 s without one."""
    for request in history.requests:
        if request.outcome == "completed" and len(request.token_ids) != request.max_tokens:
            message = f"[DONE] followed {len(request.token_ids)} tokens; max_tokens = {request.max_tokens}"
            yield Violation(request.request_id, message)
        arrival_times_s = iter(request.arrival_times_s)
        for index, connection in enumerate(request.connections):
            times_s = list(islice(arrival_times_s, connection.token_count))
            if error := _find_connection_error(connection, times_s, index > 0 or request.is_replay):
                yield Violation(request.request_id, f"connection {index} {error}")
            elif connection.ending == "stalled" and not _is_station_paused(history, connection):
                message = f"connection {index} stalled, and its running station sent no error"
                yield Violation(request.request_id, message)


def check_slowdown(history: History, baseline: History) -> Iterator[Violation]:
    """The p99 inter-token latency is within 1.5 times that of the same workload without link failures."""
    if (probability := baseline.scenario.links.failure_probability) != 0:
        raise UsageError(
            f"--baseline has links.failure_probability = {probability}; "
            "record it with --set links.failure_probability=0"
        )
    if baseline.workload != history.workload:
        raise UsageError("--baseline has another workload or seed; record both with the same options")
    p99_ms, baseline_p99_ms = (
        compute_percentile(collect_gaps(run).durations_ms, 99) for run in (history, baseline)
    )
    if p99_ms is None or baseline_p99_ms is None or p99_ms > MAX_SLOWDOWN * baseline_p99_ms:
        yield Violation(None, f"p99 ITL is {p99_ms} ms, and the baseline's is {baseline_p99_ms} ms")


def _list_tokens(request: RequestRecord) -> list[tuple[int, str, int]]:
    return list(zip(request.token_ids, request.state_digests, request.epochs, strict=True))


def _is_station_paused(history: History, connection: ConnectionRecord) -> bool:
    """Return whether a recorded pause of the connection's station was in effect at connection.ended_s."""
    nodes = NodeDirectory(history.scenario)
    name = nodes.get_name(nodes.stations[connection.station])
    return any(
        0 <= connection.ended_s - record.time_s <= (record.fault["duration_s"] or math.inf)
        for record in history.faults
        if record.error is None and record.fault["action"] == "pause" and name in record.fault["nodes"]
    )


def _find_connection_error(
    connection: ConnectionRecord, times_s: list[float], is_resumed: bool
) -> str | None:
    if connection.ending == "truncated":
        return "ended with neither [DONE] nor an error"
    if is_resumed and connection.started_s is not None:
        times_s = [time_s for time_s in times_s if time_s > connection.started_s + REPLAY_WINDOW_S]
    for start_s, end_s in pairwise([*times_s, connection.ended_s]):
        if end_s - start_s > MAX_GAP_S:
            return f"had no token or error for {end_s - start_s:.2f} s after time {start_s:.2f} s"
    return None
