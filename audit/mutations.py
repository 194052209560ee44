"""Defects that are planted in a copy of a real record, to show that each check can fail on that record."""

import math
from collections.abc import Callable, Iterator
from copy import copy
from functools import partial

import msgspec

from audit import checks
from audit.rates import MIN_STEADY_GAP_COUNT
from audit.records import Connection, DiskRound, Fault, Record, RoundPlan, Stream, Token

Mutation = Callable[[Record, Stream], None]
"""Modifies a record and its only stream."""
Selector = Callable[[Stream], object]


def is_plain(stream: Stream) -> bool:
    """Return whether stream is traced, and was read to its end and then replayed in one connection."""
    endings = [(connection.purpose, connection.ending) for connection in stream.connections]
    is_long = len(stream.connections[0].tokens) > 3
    return endings[:2] == [("read", "done"), ("replay", "done")] and is_long and stream.body["return_trace"]


def is_deleted(stream: Stream) -> bool:
    return any(item.finish_reason == "cancelled" for item in stream.list_connections("replay"))


def is_prefill(stream: Stream) -> bool:
    return stream.key.startswith("prefill") and stream.connections[0].accepted_s is not None


def is_continued(stream: Stream) -> bool:
    return any(stream.list_new_tokens(item) for item in stream.list_connections("continue"))


def is_traced_and_continued(stream: Stream) -> bool:
    return bool(stream.body["return_trace"]) and is_continued(stream)


def is_constrained(stream: Stream) -> bool:
    """Return whether stream also has log probabilities, and ended its object."""
    is_complete = any("}" in token.text for token in stream.list_tokens()[:-1])
    return (
        is_complete
        and "logprobs" in stream.body
        and "response_format" in stream.body
        and len(stream.connections[0].tokens) > 1
    )


def keep_first_epoch(record: Record, stream: Stream) -> None:
    record.has_new_deployment = True
    stream.connections[-1].tokens[-1].epoch = 1


def set_token(connection_index: int, **fields: object) -> Mutation:
    def mutate_token(_record: Record, stream: Stream) -> None:
        tokens = stream.connections[connection_index].tokens
        tokens[1] = msgspec.structs.replace(tokens[1], **fields)

    return mutate_token


def set_connection(connection_index: int, **fields: object) -> Mutation:
    def mutate_connection(_record: Record, stream: Stream) -> None:
        connections = stream.connections
        connections[connection_index] = msgspec.structs.replace(connections[connection_index], **fields)

    return mutate_connection


def set_trace_entry(**fields: object) -> Mutation:
    def mutate_trace(_record: Record, stream: Stream) -> None:
        token: Token = stream.connections[0].tokens[1]
        first, *others = msgspec.json.decode(token.trace)
        token.trace = msgspec.Raw(msgspec.json.encode([first | fields, *others]))

    return mutate_trace


def remove_token(connection_index: int, token_index: int) -> Mutation:
    def mutate_tokens(_record: Record, stream: Stream) -> None:
        del stream.connections[connection_index].tokens[token_index]

    return mutate_tokens


def delay_ending(_record: Record, stream: Stream) -> None:
    stream.connections[0].ended_s += 13


def add_hung_resume(record: Record, stream: Stream) -> None:
    start_s = max(connection.ended_s for _, connection in record.iterate_connections())
    stream.connections.append(Connection("read", 0, 1, start_s, start_s, start_s + 11))


def accept_other_body(_record: Record, stream: Stream) -> None:
    stream.connections.append(Connection("conflict", 0, 0, 0.0, status=200))


def set_samples(**fields: object) -> Mutation:
    def mutate_samples(record: Record, _stream: Stream) -> None:
        record.samples = [msgspec.structs.replace(sample, **fields) for sample in record.samples]

    return mutate_samples


def add_surviving_process(record: Record, _stream: Stream) -> None:
    record.surviving_pids = [*record.surviving_pids, 0]


def add_stale_round(**fields: object) -> Mutation:
    """Add a round whose store is stale during the whole run if restored_s is math.inf."""

    def mutate_rounds(record: Record, _stream: Stream) -> None:
        disk_round = DiskRound(0.0, RoundPlan((), True), {}, {}, stale_health_statuses=[503], recovered_s=0.0)
        record.disk_rounds = [msgspec.structs.replace(disk_round, **fields)]

    return mutate_rounds


def start_stale_launcher(record: Record, _stream: Stream) -> None:
    record.has_started_stale = True


def cancel_rollout(record: Record, _stream: Stream) -> None:
    record.rollout_state = "cancelled"


def refuse_retired_replay(_record: Record, stream: Stream) -> None:
    stream.connections.append(Connection("retired", 0, 0, 0.0, status=410, ending="status"))


def refuse_served_model(record: Record, stream: Stream) -> None:
    set_samples(served_fingerprints=[stream.fingerprint])(record, stream)
    set_connection(0, ending="error", error=ERROR | {"code": "model_changed"})(record, stream)


def preempt_priority_stream(record: Record, stream: Stream) -> None:
    stream.body["service_tier"] = "priority"
    for connection in stream.connections:
        connection.tokens = []
    set_connection(0, error=ERROR | {"message": "A request of a higher service_tier"})(record, stream)


def leave_unfinished(record: Record, stream: Stream) -> None:
    record.finish_deadline_s, stream.key = record.killed_s, "turn-0"
    stream.connections[0].ending = "error"


def set_usage(record: Record, stream: Stream, extra_token_count: int = 0) -> None:
    counts = {"requests": 1, "prompt_tokens": len(stream.prompt_token_ids)}
    counts["completion_tokens"] = stream.count_tokens() + extra_token_count
    record.usage = [{"name": stream.account, **counts}]


def delay_every_tenth_token(record: Record, stream: Stream) -> None:
    start_s = record.started_s + record.ramp_s + 1
    stream.connections[0].tokens = [
        msgspec.structs.replace(token, index=index, time_s=start_s + 0.01 * index + 0.006 * (index // 10))
        for index, token in enumerate(stream.connections[0].tokens[:1] * 2 * MIN_STEADY_GAP_COUNT)
    ]


def ignore_deletion(_record: Record, stream: Stream) -> None:
    """Every reading gets one more token, long after the DELETE."""
    time_s = max(connection.ended_s for connection in stream.connections) + 2 * checks.MAX_GAP_S
    for connection in stream.list_connections("read", "replay"):
        connection.tokens.append(Token(time_s, connection.end_index, 0, "", 1, "", msgspec.Raw(b"null")))


def add_run_error(record: Record, _stream: Stream) -> None:
    record.run_errors = [*record.run_errors, "planted"]


def add_unexposed_fault(record: Record, _stream: Stream) -> None:
    record.faults, record.disk_rounds = [Fault("planted", record.started_s, record.started_s, {})], []


ERROR = {"message": "m", "type": "t", "code": "overloaded"}
MUTATIONS: list[tuple[checks.Check, Selector, Mutation]] = [
    (checks.check_reference_output, is_plain, set_token(0, token_id=-1)),
    (checks.check_reference_output, is_plain, set_token(1, state_digest="00")),
    (checks.check_reference_output, is_constrained, set_token(0, logprobs=[-1.0])),
    (checks.check_single_model, is_plain, set_token(1, fingerprint="fp_other")),
    (checks.check_rollout, is_plain, cancel_rollout),
    (checks.check_rollout, is_plain, refuse_retired_replay),
    (checks.check_errors, is_plain, refuse_served_model),
    (checks.check_schema, is_constrained, set_token(0, text="]")),
    (checks.check_immutability, is_plain, set_token(1, logprobs=[-1.0])),
    (checks.check_epoch_change, is_traced_and_continued, keep_first_epoch),
    (checks.check_order, is_plain, remove_token(0, 1)),
    (checks.check_order, is_plain, set_token(0, index=0)),
    (checks.check_immutability, is_plain, set_token(1, epoch=0)),
    (checks.check_immutability, is_plain, set_token(1, trace=msgspec.Raw(b"[]"))),
    (checks.check_durability, is_plain, remove_token(1, -1)),
    (checks.check_durability, is_plain, set_connection(1, ending="error")),
    (checks.check_single_epoch, is_plain, set_token(0, epoch=0)),
    (checks.check_single_epoch, is_plain, set_trace_entry(epoch=0)),
    (checks.check_single_epoch, is_plain, set_trace_entry(block="expert-9")),
    (checks.check_single_epoch, is_plain, set_trace_entry(satellite="sat-99-99")),
    (checks.check_no_truncation, is_plain, remove_token(0, -1)),
    (checks.check_no_truncation, is_plain, set_connection(0, ending="truncated")),
    (checks.check_gaps, is_plain, delay_ending),
    (checks.check_gaps, is_plain, add_hung_resume),
    (checks.check_responsiveness, is_plain, set_connection(1, ending="silent")),
    (checks.check_responsiveness, is_plain, set_connection(1, ending="broken", ended_s=0.0)),
    (checks.check_prefill_timeout, is_prefill, delay_ending),
    (checks.check_errors, is_plain, set_connection(0, ending="status", status=503, error=ERROR)),
    (
        checks.check_errors,
        is_plain,
        set_connection(0, ending="error", error=ERROR | {"code": "token_conflict"}),
    ),
    (checks.check_idempotency, is_plain, set_connection(1, stream_id="other")),
    (checks.check_idempotency, is_plain, accept_other_body),
    (checks.check_deletion, is_deleted, remove_token(-1, -1)),
    (checks.check_deletion, is_deleted, ignore_deletion),
    (checks.check_continuation, is_continued, set_connection(-1, ending="disconnected", tokens=[])),
    (checks.check_recovery, is_plain, set_samples(leaders=[])),
    (checks.check_recovery, is_plain, set_samples(stopped_nodes=["sat-99-99"])),
    (checks.check_disk_recovery, is_plain, add_stale_round(recovered_s=None)),
    (checks.check_stale_store, is_plain, add_stale_round(stale_health_statuses=[503, 200])),
    (checks.check_stale_store, is_plain, add_stale_round(restored_s=math.inf)),
    (checks.check_stale_store, is_plain, start_stale_launcher),
    (checks.check_process_exit, is_plain, add_surviving_process),
    (checks.check_tiers, is_plain, set_token(1, service_tier="scale")),
    (checks.check_tiers, is_plain, preempt_priority_stream),
    (checks.check_completion, is_plain, leave_unfinished),
    (checks.check_usage, is_plain, partial(set_usage, extra_token_count=1)),
    (checks.check_usage, is_plain, partial(set_usage, extra_token_count=-1)),
    (checks.check_slowdown, is_plain, delay_every_tenth_token),
    (checks.check_run, is_plain, add_run_error),
    (checks.check_run, is_plain, add_unexposed_fault),
]


def merge_reads(stream: Stream) -> Stream:
    """Return stream with one "read" connection, and none after "continue", as the mutations index them."""
    reads = stream.list_connections("read")
    tokens = stream.list_tokens()[: stream.count_tokens("read")]
    last_read = next((item for item in reads if item.ending == "done"), reads[-1])
    read = msgspec.structs.replace(last_read, first_index=0, tokens=tokens)
    return msgspec.structs.replace(
        stream, connections=[read, *stream.list_connections("delete", "replay", "continue")]
    )


def find_undetected_mutations(record: Record) -> Iterator[str]:
    """Also yield a mutation for which the record has no suitable stream, since its check proved nothing."""
    streams = [merge_reads(stream) for stream in record.streams if stream.list_connections("read")]
    for index, (check, is_suitable, mutate) in enumerate(MUTATIONS):
        stream = next((stream for stream in streams if is_suitable(stream)), None)
        if stream is None:
            yield f"mutation {index} of {check.__name__}: no stream satisfies {is_suitable.__name__}"
            continue
        mutated = copy(record)
        mutated.streams = [msgspec.json.decode(msgspec.json.encode(stream), type=Stream)]
        mutated.faults = []  # A fault at the stream's station would excuse some defects.
        set_usage(mutated, mutated.streams[0])
        violations = set(check(mutated))
        mutate(mutated, mutated.streams[0])
        if set(check(mutated)) <= violations:
            yield f"mutation {index} was not detected by {check.__name__}"
