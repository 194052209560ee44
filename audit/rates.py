"""Arrival times, rates and gaps of the tokens that clients received during the load."""

from bisect import bisect_left
from itertools import pairwise

from audit.records import Record, Stream

MIN_STEADY_GAP_COUNT = 100


def list_token_times(stream: Stream) -> list[float]:
    """Return the time of each token's first arrival, ascending."""
    tokens = [token for connection in stream.list_connections("read") for token in connection.tokens]
    times_s = {token.index: token.time_s for token in sorted(tokens, key=lambda token: -token.time_s)}
    return sorted(times_s.values())


def list_arrival_times(record: Record) -> list[float]:
    return sorted(time_s for stream in record.streams for time_s in list_token_times(stream))


def get_token_rate(arrival_times_s: list[float], start_s: float, end_s: float) -> float:
    token_count = bisect_left(arrival_times_s, end_s) - bisect_left(arrival_times_s, start_s)
    return token_count / (end_s - start_s) if end_s > start_s else 0.0


def get_steady_quantiles(record: Record) -> tuple[float, float] | None:
    """Return the p50 and p99 of the gaps that begin between the end of the ramp and the first fault.

    Flex streams have no claim to a seat, and are left out.
    """
    first_fault_s = min((fault.start_s for fault in record.faults), default=record.killed_s)
    gaps_s = sorted(
        min(end_s, first_fault_s) - start_s
        for stream in record.streams
        if stream.service_tier != "flex"
        for start_s, end_s in pairwise(list_token_times(stream))
        if record.started_s + record.ramp_s < start_s < first_fault_s
    )
    if len(gaps_s) < MIN_STEADY_GAP_COUNT:
        return None
    return gaps_s[len(gaps_s) // 2], gaps_s[len(gaps_s) * 99 // 100]
