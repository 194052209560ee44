"""Which process of a station takes a new client connection, and how many workers the station needs.

Workers start only when the load needs them, because each costs the other processes its broadcasts, and
splits the station's store requests (journal/station-workers.md).
"""

import math
from collections.abc import Container, Mapping

RELAY_SHARE = 0.3
"""A worker's connection costs the main process this share of one of its own."""
OVERLOAD_FACTOR = 1.25
"""Above this multiple of connections_per_process, a connection waits for a worker that is starting."""


class ProcessLoads:
    def __init__(self, station: int, connection_counts: Mapping[int, int], limit: int) -> None:
        """connection_counts has the main process and the workers that can run, in the order of their ids.

        limit is service.connections_per_process.
        """
        self._station = station
        self._limit = limit
        self._loads: dict[int, float] = dict(connection_counts)
        workers = [node for node in connection_counts if node != station]
        self._loads[station] += RELAY_SHARE * sum(connection_counts[worker] for worker in workers)
        total_count = sum(connection_counts.values())
        excess_count = total_count - limit
        worker_count = math.ceil(min(excess_count / (1 - RELAY_SHARE), total_count) / limit)
        self.needed_workers = workers[: max(worker_count, 0)]

    @property
    def is_main_process_overloaded(self) -> bool:
        return self._loads[self._station] > self._limit

    def choose_process(self, ready_workers: Container[int]) -> int:
        ready = [self._station, *(worker for worker in self.needed_workers if worker in ready_workers)]
        process = min(ready, key=self._loads.__getitem__)
        if self._loads[process] < OVERLOAD_FACTOR * self._limit:
            return process
        return min([process, *self.needed_workers], key=self._loads.__getitem__)
