"""One check per promise. Each yields a description of every violation in a record."""

from collections.abc import Callable, Iterator
from itertools import pairwise, takewhile

import msgspec

from audit.client import HEADER_TIMEOUT_S, SILENCE_TIMEOUT_S
from audit.rates import get_steady_quantiles, get_token_rate, list_arrival_times
from audit.records import Connection, Record, Stream, Token
from audit.sampling import Report
from audit.traces import TraceChecker

MAX_GAP_S = 10.0
MAX_LEADERLESS_S = 15.0
MAX_RESTART_S = 10.0
STATUS_DELAY_S = 2.0
MAX_SLOWDOWN = 1.5
EXPOSURE_WINDOW_S = 15.0

Check = Callable[[Record], Iterator[str]]


def check_reference_output(record: Record) -> Iterator[str]:
    """Every token id, state digest and log probability equals that of `orbitmesh reference`."""
    for stream, connection in record.iterate_connections():
        for token in connection.tokens:
            if stream.expected[token.index : token.index + 1] != [(token.token_id, token.state_digest)]:
                yield f"{stream.key}: token {token.index} differs from the reference"
            elif token.logprobs != (
                stream.expected_logprobs[token.index] if "logprobs" in stream.body else []
            ):
                yield f"{stream.key}: the log probabilities of token {token.index} differ from the reference"


def check_single_model(record: Record) -> Iterator[str]:
    """All readings of a stream name one model, the one against whose reference it is checked."""
    for stream in record.streams:
        fingerprints = {token.fingerprint for item in stream.connections for token in item.tokens}
        if len(fingerprints) > 1:
            yield f"{stream.key}: it has the fingerprints {sorted(fingerprints)}"


def check_rollout(record: Record) -> Iterator[str]:
    """A rollout completes, new streams then get its model, and the retired model's saved tokens replay."""
    if record.rollout_state not in (None, "complete"):
        yield f"the rollout's state is {record.rollout_state}"
    for stream, connection in record.iterate_connections():
        if connection.purpose != "retired" or not stream.fingerprint:
            continue
        if not stream.list_connections("read"):
            if [stream.fingerprint] != record.samples[-1].served_fingerprints:
                yield f"{stream.key}: it began after the rollout, with the model {stream.fingerprint}"
        elif connection.end_index < stream.count_tokens("read", "replay", "continue") or not (
            connection.ending == "done"
            or (connection.error.get("code") == "model_changed" and not _has_done(stream.connections))
        ):
            yield f"{_describe(record, stream, connection)} replayed {connection.end_index} tokens"


def check_schema(record: Record) -> Iterator[str]:
    """The text before a constrained stream's first EOS token satisfies its schema."""
    for stream in record.streams:
        tokens = stream.list_tokens()
        reply = list(takewhile(lambda token: token.token_id != record.eos_token_id, tokens))
        if "response_format" in stream.body and len(reply) < len(tokens):
            try:
                msgspec.json.decode("".join(token.text for token in reply), type=Report)
            except msgspec.DecodeError as error:
                yield f"{stream.key}: {error}"


def check_order(record: Record) -> Iterator[str]:
    """A connection's tokens begin at the requested index, and have no gap or duplicate."""
    for stream, connection in record.iterate_connections():
        indexes = [token.index for token in connection.tokens]
        if indexes != list(range(connection.first_index, connection.end_index)):
            yield f"{stream.key}: expected indexes from {connection.first_index}, received {indexes}"


def check_immutability(record: Record) -> Iterator[str]:
    """Every reading of a token has the same id, digest, epoch, text, trace and log probabilities."""
    for stream in record.streams:
        first_readings: dict[int, Token] = {}
        for token in (token for connection in stream.connections for token in connection.tokens):
            first = first_readings.setdefault(token.index, token)
            for field in ("token_id", "state_digest", "epoch", "text", "trace", "logprobs"):
                if getattr(token, field) != getattr(first, field):
                    yield f"{stream.key}: the {field} of token {token.index} changed"


def check_durability(record: Record) -> Iterator[str]:
    """After SIGKILL and a restart, the store alone returns every acknowledged token and finish reason."""
    for stream in record.streams:
        reads = [item for item in stream.list_connections("read") if item.opened_s < record.killed_s]
        count = max((connection.end_index for connection in reads if connection.tokens), default=0)
        if (replayed_count := stream.count_tokens("replay")) < count:
            yield f"{stream.key}: {count} tokens were acknowledged, and {replayed_count} were replayed"
        elif count and _has_done(reads) and not _has_done(stream.list_connections("replay")):
            yield f"{stream.key}: it had finished, and its replay did not"


def check_single_epoch(record: Record) -> Iterator[str]:
    """Each token has a committed epoch, and its trace is complete and follows one plan of that epoch."""
    checker = TraceChecker(record)
    for stream in record.streams:
        for token in stream.list_tokens():
            if error := checker.find_error(token, stream.body["return_trace"]):
                yield f"{stream.key}: token {token.index}: {error}"


def check_epoch_change(record: Record) -> Iterator[str]:
    """After a restart with other settings, new tokens have a later epoch than every earlier plan."""
    last_epoch = max(sample.epoch for sample in record.samples if sample.time_s < record.killed_s)
    for stream in record.streams if record.has_new_deployment else ():
        for connection in stream.list_connections("continue"):
            if any(token.epoch <= last_epoch for token in stream.list_new_tokens(connection)):
                yield f"{_describe(record, stream, connection)} has a token of an epoch up to {last_epoch}"


def check_no_truncation(record: Record) -> Iterator[str]:
    """A response ends with an error, or with [DONE] after max_tokens tokens or a DELETE."""
    for stream, connection in record.iterate_connections():
        is_deleted = connection.finish_reason == "cancelled" and stream.list_connections("delete", "close")
        is_complete = is_deleted or connection.end_index == stream.body["max_tokens"]
        if connection.ending == "truncated" or (connection.ending == "done" and not is_complete):
            yield f"{_describe(record, stream, connection)} ended after {connection.end_index} tokens"


def check_gaps(record: Record) -> Iterator[str]:
    """Once a stream has a token, no connection waits for over 10 s, unless its station is paused."""
    for stream, connection in record.iterate_connections():
        times_s, opened_s = [token.time_s for token in connection.tokens], connection.opened_s
        if any(item.tokens and item.tokens[0].time_s < opened_s for item in stream.connections):
            is_paused = _has_station_fault(record, connection, "pause", opened_s, opened_s)
            times_s.insert(0, (connection.accepted_s or connection.ended_s) if is_paused else opened_s)
        for start_s, end_s in pairwise([*times_s, connection.ended_s]):
            due_s = start_s + MAX_GAP_S
            if end_s > due_s and not _has_station_fault(record, connection, "pause", due_s, due_s):
                yield f"{_describe(record, stream, connection)} had a gap of {end_s - start_s:.2f} s"


def check_responsiveness(record: Record) -> Iterator[str]:
    """Only a paused station is silent, and only a killed one breaks a connection."""
    for stream, connection in record.iterate_connections():
        end_s = connection.ended_s
        if connection.ending == "silent":
            start_s = end_s - (SILENCE_TIMEOUT_S if connection.accepted_s else HEADER_TIMEOUT_S)
            is_explained = _has_station_fault(record, connection, "pause", start_s, end_s)
        elif connection.ending == "broken" and not record.killed_s < end_s <= record.stopped_s:
            is_explained = _has_station_fault(record, connection, "kill", end_s - MAX_RESTART_S, end_s)
        else:
            continue
        if not is_explained:
            yield f"{_describe(record, stream, connection)} had no fault at its station"


def check_prefill_timeout(record: Record) -> Iterator[str]:
    """A connection that is open when all satellites are lost ends in an error within 10 s."""
    if record.outage is None:
        yield "the run ended before the outage"
        return
    for stream, connection in record.iterate_connections():
        if connection.accepted_s and connection.accepted_s < record.outage.start_s < connection.ended_s:
            delay_s = connection.ended_s - record.outage.start_s
            if connection.ending not in ("error", "done") or delay_s > MAX_GAP_S:
                yield f"{_describe(record, stream, connection)} waited {delay_s:.1f} s without satellites"


def check_errors(record: Record) -> Iterator[str]:
    """A refusal is a 429 or 503 with Retry-After. Errors are complete, and none reports a defect."""
    for stream, connection in record.iterate_connections():
        expected_status = {"conflict": 422, "delete": 200, "close": 200}.get(connection.purpose)
        if connection.error.get("code") == "model_changed":
            if not _is_retired(record, stream, connection):
                yield f"{_describe(record, stream, connection)} has a model that is still served"
        elif connection.ending == "status" and connection.status != expected_status:
            if connection.status not in (429, 503) or not connection.retry_after:
                yield f"{_describe(record, stream, connection)} is not a retryable refusal"
        elif connection.ending != "error":
            continue
        is_complete = all(connection.error.get(key) for key in ("message", "type", "code"))
        if not is_complete or connection.error["code"] in (
            "token_conflict",
            "internal_error",
            "stream_damaged",
        ):
            yield f"{_describe(record, stream, connection)} received {connection.error}"


def check_idempotency(record: Record) -> Iterator[str]:
    """One Idempotency-Key gives one stream, and is never accepted with another body."""
    for stream in record.streams:
        if len(stream_ids := {item.stream_id for item in stream.connections if item.stream_id}) > 1:
            yield f"{stream.key}: it has the ids {sorted(stream_ids)}"
        if any(connection.status == 200 for connection in stream.list_connections("conflict")):
            yield f"{stream.key}: it was accepted with another body"


def check_deletion(record: Record) -> Iterator[str]:
    """After a successful DELETE, every reading ends at the same token."""
    for stream in record.streams:
        deleted_s = [
            item.ended_s for item in stream.list_connections("delete", "close") if item.status == 200
        ]
        if not deleted_s:
            continue
        counts = {item.end_index for item in stream.connections if item.ending == "done"}
        if len(counts) > 1 or (counts and stream.count_tokens() > max(counts)):
            yield f"{stream.key}: its readings end after {sorted(counts)} tokens, or continue beyond them"
        # A slow replay can repeat these tokens at any later time.
        due_s = deleted_s[0] + MAX_GAP_S
        known = {token.index for item in stream.connections for token in item.tokens if token.time_s <= due_s}
        for connection in stream.list_connections("read", "replay"):
            if any(token.index not in known for token in stream.list_new_tokens(connection)):
                yield f"{_describe(record, stream, connection)} generated tokens after the DELETE"


def check_continuation(record: Record) -> Iterator[str]:
    """After the restart, an unfinished stream generates again."""
    for stream in record.streams:
        connections = stream.list_connections("continue")
        if not connections or _is_retired(record, stream, connections[-1]):
            continue
        if not (_has_done(connections) or stream.list_new_tokens(connections[-1])):
            yield f"{stream.key}: it has no new token after {len(connections)} connections"


def check_recovery(record: Record) -> Iterator[str]:
    """A standby controller takes over, nodes return after their faults, and committed epochs persist."""
    samples = [sample for sample in record.samples if sample.time_s < record.killed_s]
    leader_times_s = [record.started_s, *(sample.time_s for sample in samples if sample.leaders)]
    # A disk round stops every store member, so there is no lease, and members wait for each other.
    outages = [(item.start_s, item.returned_s) for item in record.disk_rounds]
    leader_times_s += [time_s for outage in outages for time_s in outage]
    for start_s, end_s in pairwise([*sorted(leader_times_s), record.killed_s]):
        if any(first_s <= start_s < last_s for first_s, last_s in outages):
            continue
        if end_s - start_s > MAX_LEADERLESS_S:
            yield f"no controller led for {end_s - start_s:.0f} s from {start_s - record.started_s:.0f} s"
    for sample in samples:
        faults = [fault for fault in record.faults if sample.time_s < fault.end_s + MAX_RESTART_S]
        names = set(sample.stopped_nodes)
        if any(first_s <= sample.time_s < last_s + MAX_RESTART_S for first_s, last_s in outages):
            names = {name for name in names if not name.startswith("store")}
        if names := names.difference(*(item.body.get("nodes", ()) for item in faults)):
            yield f"{sorted(names)} did not run at {sample.time_s - record.started_s:.0f} s"
    if record.samples[-1].epoch < samples[-1].epoch:
        yield f"the epoch fell from {samples[-1].epoch} to {record.samples[-1].epoch} in the restart"


def check_disk_recovery(record: Record) -> Iterator[str]:
    """Service returns without an operator once a current store disk is present."""
    for disk_round in record.disk_rounds:
        if disk_round.recovered_s is None:
            yield f"service did not return after {disk_round.disks}"


def check_stale_store(record: Record) -> Iterator[str]:
    """A store without any current disk serves nothing, and a launcher does not become ready with it."""
    if record.has_started_stale:
        yield "the launcher became ready with old store disks"
    for disk_round in (item for item in record.disk_rounds if item.plan.is_store_stale):
        if set(disk_round.stale_health_statuses) != {503}:
            yield f"GET /health returned {disk_round.stale_health_statuses} with {disk_round.disks}"
        for stream, connection in record.iterate_connections():
            if connection.opened_s > disk_round.stopped_s and any(
                token.time_s < disk_round.restored_s for token in connection.tokens
            ):
                yield f"{_describe(record, stream, connection)} received a token with {disk_round.disks}"


def check_process_exit(record: Record) -> Iterator[str]:
    """No process outlives the launcher, after SIGKILL or SIGTERM."""
    return (f"process {pid} outlived the launcher" for pid in record.surviving_pids)


def check_tiers(record: Record) -> Iterator[str]:
    """Every chunk repeats the request's service_tier, and no priority stream loses its seat to a tier."""
    for stream, connection in record.iterate_connections():
        if tiers := {token.service_tier for token in connection.tokens} - {stream.service_tier}:
            yield f"{_describe(record, stream, connection)} has the tiers {tiers}, not {stream.service_tier}"
        if connection.is_preempted and stream.service_tier == "priority":
            yield f"{_describe(record, stream, connection)} was preempted at the priority tier"


def check_completion(record: Record) -> Iterator[str]:
    """Once no new request arrives, every stream whose client retries finishes, also after a preemption."""
    for stream in record.streams if record.finish_deadline_s is not None else ():
        if stream.key.startswith("turn") and not _has_done(stream.list_connections("read")):
            yield f"{stream.key}: it is unfinished at the tier {stream.service_tier}"


def check_usage(record: Record) -> Iterator[str]:
    """GET /usage counts each saved token once, and a request and its prompt with its first token."""
    for account in sorted({stream.account for stream in record.streams}) if record.usage is not None else ():
        streams = [item for item in record.streams if item.account == account and item.count_tokens()]
        expected = {
            "requests": len(streams),
            "prompt_tokens": sum(len(stream.prompt_token_ids) for stream in streams),
            "completion_tokens": sum(stream.count_tokens() for stream in streams),
        }
        entry = next((item for item in record.usage or () if item["name"] == account), {})
        if (reported := {field: entry.get(field, 0) for field in expected}) != expected:
            yield f"{account}: the clients counted {expected}, and GET /usage has {reported}"


def check_slowdown(record: Record) -> Iterator[str]:
    """Between the ramp and the first fault, the p99 time between tokens is within 1.5 times the median.

    The median token meets no failed link, so it is a lower estimate of the p99 without link failures. A
    higher ratio is therefore inconclusive, and only `orbitmesh verify --baseline` can show a violation.
    """
    if (quantiles_s := get_steady_quantiles(record)) is None:
        yield "too few tokens arrived between the ramp and the first fault"
    elif quantiles_s[1] > MAX_SLOWDOWN * quantiles_s[0]:
        yield f"the p99 is {quantiles_s[1] / quantiles_s[0]:.2f} times the median"


def check_run(record: Record) -> Iterator[str]:
    """The run itself is valid: each step succeeded, and new tokens arrived before each scheduled fault."""
    yield from record.run_errors
    times_s = list_arrival_times(record)
    for fault in record.faults if not record.disk_rounds else ():
        is_after_load = fault.start_s > (record.finish_deadline_s or record.killed_s)
        if not is_after_load and not get_token_rate(
            times_s, fault.start_s - EXPOSURE_WINDOW_S, fault.start_s
        ):
            yield f"no token arrived before {fault.name} at {fault.start_s - record.started_s:.0f} s"


CHECKS: list[Check] = [
    check_reference_output,
    check_single_model,
    check_rollout,
    check_schema,
    check_order,
    check_immutability,
    check_durability,
    check_single_epoch,
    check_epoch_change,
    check_no_truncation,
    check_gaps,
    check_responsiveness,
    check_prefill_timeout,
    check_errors,
    check_idempotency,
    check_deletion,
    check_continuation,
    check_recovery,
    check_disk_recovery,
    check_stale_store,
    check_process_exit,
    check_tiers,
    check_completion,
    check_usage,
    check_slowdown,
    check_run,
]
INCONCLUSIVE_CHECKS = (check_slowdown,)
"""A result of these checks is no violation, and does not fail the audit."""


def _has_done(connections: list[Connection]) -> bool:
    return any(connection.ending == "done" for connection in connections)


def _is_retired(record: Record, stream: Stream, connection: Connection) -> bool:
    """Return whether the first sample after a model_changed error shows no lane of the stream's model."""
    samples = (sample for sample in record.samples if sample.time_s > connection.ended_s + STATUS_DELAY_S)
    served = next(samples, record.samples[-1]).served_fingerprints
    return connection.error.get("code") == "model_changed" and stream.fingerprint not in served


def _has_station_fault(
    record: Record, connection: Connection, action: str, start_s: float, end_s: float
) -> bool:
    """Return whether a fault with action on the connection's station overlaps start_s to end_s."""
    return any(
        fault.start_s <= end_s and start_s <= fault.end_s
        for fault in record.faults
        if fault.body["action"] == action and f"station-{connection.station:02d}" in fault.body["nodes"]
    )


def _describe(record: Record, stream: Stream, connection: Connection) -> str:
    start_s, end_s = connection.opened_s - record.started_s, connection.ended_s - record.started_s
    ending = f"{connection.ending} {connection.status} {connection.error.get('code', '')}".strip()
    interval = f"at station {connection.station}, {start_s:.1f} to {end_s:.1f} s"
    return f"{stream.key}: {connection.purpose} {interval} ({ending})"
