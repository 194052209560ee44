"""The ids, names and roles of a scenario's nodes."""

from collections.abc import Iterable
from random import Random
from typing import Literal

from orbitmesh.errors import UsageError
from orbitmesh.scenario.settings import Scenario

Role = Literal["satellite", "station", "controller", "store"]
STORE_COUNT = 3
SATELLITES_PER_WORKER = 1100
"""The default cell. A smaller service.cell_size adds no load, and so no workers."""
MAX_DEFAULT_WORKER_COUNT = 8
"""With more workers, the relay in the station's main process is the limit (journal/station-workers.md)."""


def get_worker_count(scenario: Scenario) -> int:
    """Return the most workers of one station. One process can serve the streams of a single cell."""
    if scenario.service.station_worker_count is not None:
        return scenario.service.station_worker_count
    count = round(scenario.constellation.satellite_count / SATELLITES_PER_WORKER)
    return min(count, MAX_DEFAULT_WORKER_COUNT) if count > 1 else 0


class NodeDirectory:
    """Consecutive id ranges: satellites (by plane, then by slot), then the ground nodes.

    A station's id is that of its main process. Its subprocesses, the workers and the scheduler, have others.
    """

    def __init__(self, scenario: Scenario) -> None:
        self.coordinates = scenario.constellation.list_coordinates()
        """The plane and the slot of each satellite."""
        self.satellites = range(scenario.constellation.satellite_count)
        self.stations = _create_next_range(self.satellites, len(scenario.ground.stations))
        self.worker_count = get_worker_count(scenario)
        """Per station."""
        self.workers = _create_next_range(self.stations, len(self.stations) * self.worker_count)
        self.schedulers = _create_next_range(self.workers, len(self.stations) if self.workers else 0)
        self.subprocesses = range(self.workers.start, self.schedulers.stop)
        self.controllers = _create_next_range(self.subprocesses, scenario.service.controller_count)
        self.stores = _create_next_range(self.controllers, STORE_COUNT)
        station_names = [f"station-{index:02}" for index in range(len(self.stations))]
        self._names = [
            *(f"sat-{plane:02}-{slot:02}" for plane, slot in self.coordinates),
            *station_names,
            *(f"{name}.worker-{index + 1}" for name in station_names for index in range(self.worker_count)),
            *(f"{name}.scheduler" for name in station_names if self.schedulers),
            *(f"controller-{index}" for index in range(len(self.controllers))),
            *(f"store-{index}" for index in range(len(self.stores))),
        ]
        self._ids = {name: node for node, name in enumerate(self._names)}
        self.dead_satellites = self._select_satellites(scenario.constellation.dead_satellites)
        """The satellites that never start."""

    def get_name(self, node: int) -> str:
        return self._names[node]

    def join_names(self, nodes: Iterable[int]) -> str:
        return " ".join(map(self.get_name, nodes))

    def get_id(self, name: str) -> int:
        if name not in self._ids:
            groups = (self.satellites, self.stations, self.controllers, self.stores)
            valid = ", ".join(f"{self._names[ids[0]]} to {self._names[ids[-1]]}" for ids in groups if ids)
            raise UsageError(f"node {name!r} does not exist; use {valid}")
        return self._ids[name]

    def find_ids(self, names: Iterable[str]) -> frozenset[int]:
        """Omit the names that this scenario lacks."""
        return frozenset(self._ids[name] for name in names if name in self._ids)

    def get_role(self, node: int) -> Role:
        if node in self.satellites:
            return "satellite"
        if node < self.controllers.start:
            return "station"
        return "controller" if node in self.controllers else "store"

    def get_station(self, node: int) -> int:
        """Return the station of a subprocess, and any other node itself."""
        if node not in self.subprocesses:
            return node
        if node in self.workers:
            return self.stations[self.workers.index(node) // self.worker_count]
        return self.stations[self.schedulers.index(node)]

    def list_workers(self, station: int) -> range:
        start = self.stations.index(station) * self.worker_count
        return self.workers[start : start + self.worker_count]

    def get_scheduler(self, station: int) -> int:
        """Return the process in which the station runs schedulers."""
        return (self.schedulers or self.stations)[self.stations.index(station)]

    def list_subprocesses(self, node: int) -> list[int]:
        """A node that is no station has none."""
        has_subprocesses = self.subprocesses and node in self.stations
        return [*self.list_workers(node), self.get_scheduler(node)] if has_subprocesses else []

    def _select_satellites(self, selection: tuple[str, ...] | float) -> frozenset[int]:
        """A share always selects the same satellites of a shell, and a larger one adds to them."""
        if not isinstance(selection, tuple):
            order = Random(0).sample(self.satellites, len(self.satellites))
            return frozenset(order[: round(selection * len(order))])
        for name in selection:
            if self._ids.get(name, -1) not in self.satellites:
                raise UsageError(
                    f"constellation.dead_satellites has {name!r:.80}, which is no satellite; "
                    f"use {self._names[0]} to {self._names[self.satellites[-1]]}"
                )
        return frozenset(map(self.get_id, selection))


def _create_next_range(previous: range, count: int) -> range:
    return range(previous.stop, previous.stop + count)
