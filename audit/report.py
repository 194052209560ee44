"""Prints what a run exercised, and the result of each check."""

from collections import Counter
from itertools import pairwise

from audit.checks import CHECKS, MAX_GAP_S
from audit.mutations import MUTATIONS, find_undetected_mutations
from audit.records import Record, Stream

MAX_EXAMPLE_COUNT = 5


def print_report(record: Record) -> bool:
    """Return whether every check passed and detected its mutations."""
    for name, value in collect_figures(record).items():
        print(f"{name}: {value}")
    results = {check.__name__: list(check(record)) for check in CHECKS}
    results[f"{len(MUTATIONS)} mutations"] = list(find_undetected_mutations(record))
    for name, violations in results.items():
        print(f"{name}: {f'FAILED, {len(violations)} violations' if violations else 'passed'}")
        for violation in violations[:MAX_EXAMPLE_COUNT]:
            print(f"    {violation}")
    return not any(results.values())


def collect_figures(record: Record) -> dict[str, object]:
    connections = [connection for _, connection in record.iterate_connections()]
    traced_streams = [stream for stream in record.streams if stream.body["return_trace"]]
    last_sample = [sample for sample in record.samples if sample.time_s < record.killed_s][-1]
    connection_gaps_s = [
        end_s - start_s
        for stream, item in record.iterate_connections()
        for start_s, end_s in pairwise([*(t.time_s for t in stream.list_new_tokens(item)), item.ended_s])
    ]
    stream_gaps_s = [max(_list_stream_gaps(stream), default=0.0) for stream in record.streams]
    recovery_times_s = [item.recovered_s - item.returned_s for item in record.disk_rounds if item.recovered_s]
    return {
        "faults": len(record.faults),
        "disk rounds": len(record.disk_rounds),
        "disk rounds with a stale store": sum(item.plan.is_store_stale for item in record.disk_rounds),
        "longest recovery from a disk round, s": round(max(recovery_times_s, default=0), 1),
        "streams": len(record.streams),
        "streams by model": dict(Counter(item.fingerprint for item in record.streams if item.fingerprint)),
        "acknowledged tokens": sum(stream.count_tokens("read") for stream in record.streams),
        "replayed tokens": sum(stream.count_tokens("replay") for stream in record.streams),
        "traced tokens": sum(stream.count_tokens("read") for stream in traced_streams),
        **{
            f"tokens with {field}": sum(s.count_tokens("read") for s in record.streams if field in s.body)
            for field in ("temperature", "logprobs", "response_format")
        },
        "epochs of all tokens": _count_epochs(record.streams),
        "epochs of traced tokens": _count_epochs(traced_streams),
        "traced streams that changed epoch": sum(_count_epochs([stream]) > 1 for stream in traced_streams),
        "continued streams": sum(bool(stream.list_connections("continue")) for stream in record.streams),
        "endings": dict(Counter(f"{item.purpose} {item.ending}" for item in connections).most_common()),
        "error codes": dict(Counter(item.error.get("code") for item in connections if item.error)),
        "longest gap within a connection, s": round(max(connection_gaps_s, default=0), 2),
        "longest gap across connections, s": round(max(stream_gaps_s, default=0), 2),
        "streams with a gap over 10 s across connections": sum(gap > MAX_GAP_S for gap in stream_gaps_s),
        "migrated bytes": last_sample.migrated_bytes,
        "emulator lateness p99, ms": last_sample.lateness_p99_ms,
        "emulator lateness p99 after the restart, ms": record.samples[-1].lateness_p99_ms,
        "highest load average": round(max(sample.load_average for sample in record.samples)),
    }


def _count_epochs(streams: list[Stream]) -> int:
    return len({token.epoch for stream in streams for item in stream.connections for token in item.tokens})


def _list_stream_gaps(stream: Stream) -> list[float]:
    """Return the gaps between the first arrivals of consecutive tokens during the load."""
    tokens = [token for connection in stream.list_connections("read") for token in connection.tokens]
    times_s = {token.index: token.time_s for token in sorted(tokens, key=lambda token: -token.time_s)}
    return [end_s - start_s for start_s, end_s in pairwise(sorted(times_s.values()))]
