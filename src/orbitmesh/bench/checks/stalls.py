"""The waits of a stream with a saved token that ended in neither a token nor a refusal within 10 s."""

import math
from collections.abc import Iterator
from itertools import islice

from orbitmesh.bench.history import ConnectionRecord, History, RequestRecord
from orbitmesh.scenario.nodes import NodeDirectory

MAX_GAP_S = 10.0
MAX_RESTART_S = 10.0
"""A killed station may take this long after the end of its fault to answer again."""


def find_stalls(history: History, request: RequestRecord) -> Iterator[str]:
    """A wait begins at a token or a connection's start, and ends at a token or a refusal.

    It continues across a silent or broken connection, unless a recorded fault of that station explains it.
    """
    arrival_times_s = iter(request.arrival_times_s)
    has_saved_token, start_s = request.is_replay, math.inf
    for index, connection in enumerate(request.connections):
        if has_saved_token:
            start_s = min(start_s, connection.opened_s)
        times_s = list(islice(arrival_times_s, connection.token_count))
        has_saved_token |= bool(times_s)
        starts_s = [start_s, *times_s]
        for start_s, end_s in zip(starts_s, [*times_s, connection.ended_s], strict=True):
            if (wait_s := end_s - start_s) > MAX_GAP_S:
                yield f"connection {index} had no token or error for {wait_s:.2f} s after {start_s:.2f} s"
                return
        if connection.ending == "stalled" and not any(
            _has_station_fault(history, connection, ("pause",), time_s, time_s)
            for time_s in (max(start_s, connection.opened_s), connection.ended_s)
        ):
            yield f"connection {index} stalled, and its running station sent no error"
        if not _is_unexplained_loss(history, connection):
            start_s = math.inf


def _is_unexplained_loss(history: History, connection: ConnectionRecord) -> bool:
    start_s, end_s = connection.opened_s, connection.ended_s
    return connection.ending in ("silent", "broken") and not (
        _has_station_fault(history, connection, ("pause",), max(start_s, end_s - MAX_GAP_S), end_s)
        or _has_station_fault(history, connection, ("kill", "wipe"), end_s - MAX_RESTART_S, end_s)
    )


def _has_station_fault(
    history: History, connection: ConnectionRecord, actions: tuple[str, ...], start_s: float, end_s: float
) -> bool:
    """Return whether one of actions was in effect at the connection's station between start_s and end_s.

    That includes a fault of one of its workers, because a client cannot see which process it has.
    """
    nodes = NodeDirectory(history.scenario)
    station = nodes.stations[connection.station]
    names = set(map(nodes.get_name, (station, *nodes.list_workers(station))))
    return any(
        fault["action"] in actions and not names.isdisjoint(fault["nodes"])
        for fault in history.list_faults(start_s, end_s)
    )
