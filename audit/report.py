"""Prints what a run exercised, and the result of each check."""

from collections import Counter
from itertools import pairwise

from audit.checks import CHECKS, EXPOSURE_WINDOW_S, INCONCLUSIVE_CHECKS, MAX_GAP_S
from audit.mutations import MUTATIONS, find_undetected_mutations
from audit.rates import get_steady_quantiles, get_token_rate, list_arrival_times, list_token_times
from audit.records import Record, Stream

MAX_EXAMPLE_COUNT = 5


def print_report(record: Record) -> bool:
    """Return whether every check passed and detected its mutations."""
    for name, value in collect_figures(record).items():
        print(f"{name}: {value}")
    print_faults(record)
    results = {check.__name__: list(check(record)) for check in CHECKS}
    results[f"{len(MUTATIONS)} mutations"] = list(find_undetected_mutations(record))
    inconclusive_names = {check.__name__ for check in INCONCLUSIVE_CHECKS}
    for name, violations in results.items():
        verdict = "inconclusive" if name in inconclusive_names else f"FAILED, {len(violations)} violations"
        print(f"{name}: {verdict if violations else 'passed'}")
        for violation in violations[:MAX_EXAMPLE_COUNT]:
            print(f"    {violation}")
    failed_names = [name for name, items in results.items() if items and name not in inconclusive_names]
    print(f"RESULT: FAILED ({', '.join(failed_names)})" if failed_names else "RESULT: passed")
    return not failed_names


def print_faults(record: Record) -> None:
    """Print the output around each scheduled fault, and the connections that failed during it."""
    times_s = list_arrival_times(record)
    for fault in record.faults if not record.disk_rounds else ():
        start_s, end_s = fault.start_s, min(fault.end_s, record.killed_s)
        windows = (
            (start_s - EXPOSURE_WINDOW_S, start_s),
            (start_s, end_s),
            (end_s, end_s + EXPOSURE_WINDOW_S),
        )
        rates = " / ".join(f"{get_token_rate(times_s, *window):.0f}" for window in windows)
        failures = Counter(
            item.error.get("code") or item.ending
            for _, item in record.iterate_connections()
            if item.ending in ("error", "broken", "silent")
            and item.accepted_s
            and start_s < item.ended_s < end_s
        )
        interval = f"{start_s - record.started_s:.0f} to {end_s - record.started_s:.0f} s"
        print(f"{fault.name}, {interval}: {rates} tokens/s before / during / after; ended {dict(failures)}")


def collect_figures(record: Record) -> dict[str, object]:
    connections = [connection for _, connection in record.iterate_connections()]
    traced_streams = [stream for stream in record.streams if stream.body["return_trace"]]
    last_sample = [sample for sample in record.samples if sample.time_s < record.killed_s][-1]
    connection_gaps_s = [
        end_s - start_s
        for stream, item in record.iterate_connections()
        for start_s, end_s in pairwise([*(t.time_s for t in stream.list_new_tokens(item)), item.ended_s])
    ]
    stream_gaps_s = [
        max((end_s - start_s for start_s, end_s in pairwise(list_token_times(stream))), default=0.0)
        for stream in record.streams
    ]
    recovery_times_s = [item.recovered_s - item.returned_s for item in record.disk_rounds if item.recovered_s]
    preempted = [stream for stream in record.streams if any(item.is_preempted for item in stream.connections)]
    quantiles_s = get_steady_quantiles(record) or ()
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
        "streams by tier": dict(Counter(stream.service_tier for stream in record.streams)),
        "preemptions": sum(item.is_preempted for item in connections),
        "preempted streams by tier": dict(Counter(stream.service_tier for stream in preempted)),
        "preempted streams that resumed": sum(map(_has_resumed, preempted)),
        "p50 and p99 time between tokens before the faults, ms": [round(1000 * item) for item in quantiles_s],
        "endings": dict(Counter(f"{item.purpose} {item.ending}" for item in connections).most_common()),
        "error codes": dict(Counter(item.error.get("code") for item in connections if item.error)),
        "longest gap within a connection, s": round(max(connection_gaps_s, default=0), 2),
        "longest gap across connections, s": round(max(stream_gaps_s, default=0), 2),
        "streams with a gap over 10 s across connections": sum(gap > MAX_GAP_S for gap in stream_gaps_s),
        "migrated bytes": last_sample.migrated_bytes,
        "emulator lateness p99, ms": last_sample.lateness_p99_ms,
        "emulator lateness p99 after the restart, ms": record.samples[-1].lateness_p99_ms,
        "longest delay of the audit's client, s": round(record.max_client_delay_s, 2),
        "highest load average": round(max(sample.load_average for sample in record.samples)),
    }


def _has_resumed(stream: Stream) -> bool:
    """Return whether stream received a further token after its first preemption."""
    preempted = next(item for item in stream.connections if item.is_preempted)
    return any(token.time_s > preempted.ended_s for token in stream.list_tokens())


def _count_epochs(streams: list[Stream]) -> int:
    return len({token.epoch for stream in streams for item in stream.connections for token in item.tokens})
